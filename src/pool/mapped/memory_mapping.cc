#include "pool/mapped/memory_mapping.h"

#include <sys/mman.h>

#include <memory>

#include "common/thread/thread_sanitizer.h"
#include "pool/mapped/backing_store.h"

namespace poolfs {

Result<MemoryMapping> MemoryMapping::map_file(int descriptor, uint64_t size, uint64_t alignment,
                                              bool is_copy_on_write) {
  size_t reserved_size = size + alignment;
  const std::string error_context = fmt::format("cannot map {} bytes", size);
  MemoryMapping mapping(TRY(MappedMemory::create(
      reserved_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, error_context)));
  void* address = mapping.reservation_.get_address();

  std::align(alignment, size, address, reserved_size);
  const int flags = is_copy_on_write ? MAP_PRIVATE | MAP_NORESERVE : MAP_SHARED;
  if (mmap(address, size, PROT_READ | PROT_WRITE, flags | MAP_FIXED, descriptor, 0) == MAP_FAILED) {
    return make_system_error(error_context);
  }
  mapping.bytes_ = {static_cast<std::byte*>(address), size};
  // A reader copies pool bytes while they may be reused, and validates them afterwards.
  ignore_data_races(mapping.bytes_);
  // Both are hints. On a disk, a fault would read and dirty a whole huge page. A core dump must not
  // contain every user's files.
  madvise(address, size, TRY(is_on_disk(descriptor)) ? MADV_RANDOM : MADV_HUGEPAGE);
  madvise(address, size, MADV_DONTDUMP);
  return mapping;
}

}  // namespace poolfs
