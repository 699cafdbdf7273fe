#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <span>

#include "common/bits.h"
#include "common/os/mapped_memory.h"

namespace poolfs::fuse {

// Page-aligned memory that is resident only where it was touched. Most requests use one page of
// the megabyte that the kernel requires for each.
class PayloadBuffer {
 public:
  static Result<PayloadBuffer> allocate(size_t size) {
    MappedMemory memory = TRY(MappedMemory::create(size, PROT_READ | PROT_WRITE,
                                                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1,
                                                   "cannot allocate FUSE request buffers"));
    madvise(memory.get_address(), size, MADV_NOHUGEPAGE);
    return PayloadBuffer(std::move(memory));
  }

  std::span<std::byte> get_bytes() const { return memory_.get_bytes(); }
  // Discards the pages that lie wholly after the first `retained_size` bytes.
  void release_pages(size_t retained_size) const {
    const auto pages = get_bytes().subspan(round_up(retained_size, getpagesize()));
    madvise(pages.data(), pages.size(), MADV_DONTNEED);
  }

 private:
  explicit PayloadBuffer(MappedMemory memory) : memory_(std::move(memory)) {}

  MappedMemory memory_;
};

}  // namespace poolfs::fuse
