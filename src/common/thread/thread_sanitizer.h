// Describes to ThreadSanitizer the synchronization that it cannot observe. In every other build
// this compiles to nothing.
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

// For a thread with a descriptor table of its own. ThreadSanitizer assumes one table, and so
// confuses this thread's descriptors with those of others. Its races on memory are still reported.
void ignore_descriptor_races();

// Declares that a scope happens after each scope with the same `key` that has already ended. Scopes
// that overlap in time remain concurrent.
class ExternallyOrderedScope {
 public:
#ifdef __SANITIZE_THREAD__
  explicit ExternallyOrderedScope(void* key) : key_(key) { __tsan_acquire(key_); }
  ~ExternallyOrderedScope() { __tsan_release(key_); }

 private:
  void* key_;
#else
  explicit ExternallyOrderedScope(void* /*key*/) {}
#endif
};

}  // namespace poolfs
