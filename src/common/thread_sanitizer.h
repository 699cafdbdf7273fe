// Describes to ThreadSanitizer the synchronization that it cannot observe. These functions are
// empty in every other build.
#pragma once

#include <cstddef>
#include <span>

#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>

extern "C" void AnnotateBenignRaceSized(const char* file, int line, const volatile void* address,
                                        size_t size, const char* description);
#endif

namespace poolfs {

inline void ignore_data_races([[maybe_unused]] std::span<std::byte> bytes) {
#ifdef __SANITIZE_THREAD__
  AnnotateBenignRaceSized(__FILE__, __LINE__, bytes.data(), bytes.size(), "ignored range");
#endif
}

// What precedes annotate_release(key) happens before what follows a later annotate_acquire(key).
inline void annotate_release([[maybe_unused]] void* key) {
#ifdef __SANITIZE_THREAD__
  __tsan_release(key);
#endif
}

inline void annotate_acquire([[maybe_unused]] void* key) {
#ifdef __SANITIZE_THREAD__
  __tsan_acquire(key);
#endif
}

}  // namespace poolfs
