# The library that `poolfs run` preloads. Every process loads it, so it depends on libc alone, and
# cannot use a sanitizer's runtime. Unoptimized, std::string_view would need libstdc++.
file(GLOB client_sources CONFIGURE_DEPENDS ../client/*.cc)
add_library(poolfs_preload MODULE ${preload_sources} ${client_sources})
target_include_directories(poolfs_preload PRIVATE
  ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
target_compile_options(poolfs_preload PRIVATE
  -O2 -fno-exceptions -fno-rtti -fno-sanitize=all -U_GLIBCXX_ASSERTIONS -fcf-protection=none
  -fvisibility=hidden -fvisibility-inlines-hidden -ftls-model=initial-exec)
# Lazy binding needs more stack than a signal handler may have.
target_link_options(poolfs_preload PRIVATE
  -fno-sanitize=all LINKER:--as-needed,--no-undefined,-z,now,-z,noseparate-code
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(poolfs_preload PROPERTIES OUTPUT_NAME poolfs-preload
                                                LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

include(GNUInstallDirs)
install(TARGETS poolfs_preload DESTINATION ${CMAKE_INSTALL_LIBDIR}/poolfs)
file(RELATIVE_PATH module_directory ${CMAKE_INSTALL_FULL_BINDIR} ${CMAKE_INSTALL_FULL_LIBDIR}/poolfs)
target_compile_definitions(poolfs_cli PRIVATE POOLFS_INSTALLED_MODULE_DIRECTORY="${module_directory}")
set_source_files_properties(${PROJECT_SOURCE_DIR}/src/frontend/grpc/transport/load_module.cc
  TARGET_DIRECTORY poolfs_services
  PROPERTIES COMPILE_DEFINITIONS POOLFS_INSTALLED_MODULE_DIRECTORY="${module_directory}")
target_sources(poolfs_cli PRIVATE confinement.cc)
add_dependencies(poolfs_cli poolfs_preload)
