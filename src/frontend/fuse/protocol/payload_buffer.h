#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <span>

#include "common/bits.h"
#include "common/os/mapped_memory.h"

namespace poolfs::fuse {

// Memory that is resident only where it was touched. Most requests use one page of the megabyte
// that the kernel requires for each.
class PayloadBuffer {
 public:
  static Result<PayloadBuffer> allocate(size_t size) {
    return PayloadBuffer(
        TRY(MappedMemory::allocate_pages(round_up(kPageOffset + size, getpagesize()))));
  }

  std::span<std::byte> get_bytes() const { return memory_.get_bytes().subspan(kPageOffset); }
  // Discards the pages that lie wholly after the first `retained_size` bytes.
  void release_pages(size_t retained_size) const {
    const auto pages =
        memory_.get_bytes().subspan(round_up(kPageOffset + retained_size, getpagesize()));
    madvise(pages.data(), pages.size(), MADV_DONTNEED);
  }

 private:
  // The kernel copies a reply with `rep movsb`. On AMD Zen 3, that is 5 to 17 times slower if the
  // destination's page offset exceeds the source's by less than 32, and a large malloc() returns
  // page offset 16. See journal/testing/regression-check.md.
  static constexpr size_t kPageOffset = 2048;

  explicit PayloadBuffer(MappedMemory memory) : memory_(std::move(memory)) {}

  MappedMemory memory_;
};

}  // namespace poolfs::fuse
