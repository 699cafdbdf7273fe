#pragma once

#include <sys/mman.h>

#include "support/system_calls.h"

namespace poolfs::test {

// Returns true from Linux 6.6 on. Before that, expects MAP_SHARED to fail with ENODEV in `mount`.
bool check_shared_mapping_support(const Path& mount);

// Returns false if `access` raised SIGBUS. Only one thread may call this at a time.
bool try_access(const std::function<void()>& access);

// A writable MAP_SHARED mapping that reports a failed page fault instead of ending the process.
class SharedMapping : public Mapping {
 public:
  SharedMapping(const FileDescriptor& file, size_t size)
      : Mapping(file, size, PROT_READ | PROT_WRITE, MAP_SHARED) {}

  // Returns 0, or SIGBUS.
  [[nodiscard]] int try_store(size_t offset, char value) const;
  // These throw after SIGBUS.
  void store_byte(size_t offset, char value) const;
  char load_byte(size_t offset) const;
  // Calls msync(MS_SYNC). Returns 0 or the errno.
  [[nodiscard]] int try_sync() const;
};

}  // namespace poolfs::test
