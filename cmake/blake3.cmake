# Debian 12 has no libblake3. Its package of the Rust crate includes the authors' C library as
# source, and depends on no Rust compiler. See journal/cache/bazel-over-http.md.
enable_language(C ASM)
file(GLOB blake3_directories /usr/share/cargo/registry/blake3-*/c)
find_path(BLAKE3_SOURCE_DIRECTORY blake3_dispatch.c HINTS ${blake3_directories} REQUIRED
          DOC "The directory c/ of a BLAKE3 release")
file(GLOB blake3_sources ${BLAKE3_SOURCE_DIRECTORY}/blake3_*_x86-64_unix.S)
foreach(name blake3 blake3_dispatch blake3_portable)
  list(APPEND blake3_sources ${BLAKE3_SOURCE_DIRECTORY}/${name}.c)
endforeach()
add_library(blake3 STATIC ${blake3_sources})
set_target_properties(blake3 PROPERTIES COMPILE_OPTIONS -O2 POSITION_INDEPENDENT_CODE ON)
target_include_directories(blake3 SYSTEM PUBLIC ${BLAKE3_SOURCE_DIRECTORY})
