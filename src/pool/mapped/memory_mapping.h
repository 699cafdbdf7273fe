#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "common/os/mapped_memory.h"
#include "pool/pool.h"

namespace poolfs {

inline constexpr uint64_t kHugePageSize = uint64_t{2} << 20;

// Owns a writable mapping that asks for huge pages, unless its file is on a disk.
class MemoryMapping {
 public:
  // Maps the first `size` bytes of `descriptor` at a multiple of `alignment`. Reserves the
  // addresses for `max_size` bytes, if that is larger.
  static Result<MemoryMapping> map_file(int descriptor, uint64_t size, uint64_t alignment,
                                        bool is_copy_on_write = false, uint64_t max_size = 0);

  // Also maps the bytes of `descriptor` up to `size`, which is at most the reserved size.
  Result<void> extend_mapping(int descriptor, uint64_t size, bool is_copy_on_write);

  // Replaces the mapping by a private one of `descriptor` at the same address. Only the
  // page-aligned and ascending `paged_regions` stay backed by the file. The rest is read into
  // memory now. With `has_page_sums`, which will show the damage, an unreadable block gives zeros.
  Result<void> make_private(int descriptor, std::span<const Region> paged_regions,
                            bool has_page_sums);

  std::span<std::byte> get_bytes() const { return bytes_; }

 private:
  explicit MemoryMapping(MappedMemory reservation) : reservation_(std::move(reservation)) {}

  MappedMemory reservation_;  // `bytes_` and the inaccessible padding around it.
  std::span<std::byte> bytes_;
};

}  // namespace poolfs
