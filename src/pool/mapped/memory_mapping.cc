#include "pool/mapped/memory_mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <memory>

#include "common/bits.h"
#include "common/thread/thread_sanitizer.h"
#include "pool/durable/disk_file.h"
#include "pool/mapped/backing_store.h"

namespace poolfs {
namespace {

// Pages of zeros are not touched, so that an unused part of the pool takes no memory.
Result<void> read_into_memory(int descriptor, off_t offset, std::span<std::byte> output,
                              bool has_page_sums) {
  constexpr size_t kPageSize = 4096;
  const std::vector<std::byte> zeros(kPageSize);
  std::vector<std::byte> buffer(kHugePageSize);
  const auto file =
      make_disk_file(FileDescriptor(fcntl(descriptor, F_DUPFD_CLOEXEC, 0)), "the file");
  while (!output.empty()) {
    const auto size = static_cast<ssize_t>(std::min(buffer.size(), output.size()));
    const auto bytes = std::span(buffer).first(size);
    if (Result<void> result = file->read_bytes(offset, bytes); !result) {
      if (!has_page_sums) return result;
      // A readahead has put several blocks into one folio, whose read fails as a whole.
      posix_fadvise(descriptor, offset, size, POSIX_FADV_DONTNEED);
      posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
      if (TRY(read_available_blocks(*file, offset, bytes)).size() * kPageSize >= bytes.size())
        return result;
      posix_fadvise(descriptor, 0, 0, POSIX_FADV_NORMAL);
    }
    posix_fadvise(descriptor, offset, size, POSIX_FADV_DONTNEED);
    for (ssize_t start = 0; start < size; start += kPageSize) {
      const auto page = std::span(buffer).subspan(start, std::min<size_t>(kPageSize, size - start));
      if (std::memcmp(page.data(), zeros.data(), page.size()) != 0)
        copy_bytes(page, output.subspan(start));
    }
    offset += size;
    output = output.subspan(size);
  }
  return {};
}

}  // namespace

Result<void> MemoryMapping::make_private(int descriptor, std::span<const Region> paged_regions,
                                         bool has_page_sums) {
  const auto map_range = [&](uint64_t start, uint64_t end, bool is_paged) -> Result<void> {
    if (start == end) return {};
    const std::span<std::byte> bytes = bytes_.subspan(start, end - start);
    const int flags = MAP_PRIVATE | MAP_NORESERVE | MAP_FIXED | (is_paged ? 0 : MAP_ANONYMOUS);
    if (mmap(bytes.data(), bytes.size(), PROT_READ | PROT_WRITE, flags, is_paged ? descriptor : -1,
             static_cast<off_t>(is_paged ? start : 0)) == MAP_FAILED) {
      return make_system_error(fmt::format("cannot map {} bytes", bytes.size()));
    }
    madvise(bytes.data(), bytes.size(), is_paged ? MADV_RANDOM : MADV_HUGEPAGE);
    madvise(bytes.data(), bytes.size(), MADV_DONTDUMP);
    return is_paged ? Result<void>()
                    : read_into_memory(descriptor, static_cast<off_t>(start), bytes, has_page_sums);
  };
  uint64_t start = 0;
  for (const Region& region : paged_regions) {
    if (to_integer(region.offset) >= bytes_.size()) break;
    TRY(map_range(start, to_integer(region.offset), false));
    start = std::min(to_integer(region.offset + region.size), bytes_.size());
    TRY(map_range(to_integer(region.offset), start, true));
  }
  return map_range(start, bytes_.size(), false);
}

Result<MemoryMapping> MemoryMapping::map_file(int descriptor, uint64_t size, uint64_t alignment,
                                              bool is_copy_on_write, uint64_t max_size) {
  size_t reserved_size = std::max(size, max_size) + alignment;
  const std::string error_context = fmt::format("cannot map {} bytes", size);
  MemoryMapping mapping(TRY(MappedMemory::create(
      reserved_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, error_context)));
  void* address = mapping.reservation_.get_address();

  std::align(alignment, size, address, reserved_size);
  mapping.bytes_ = {static_cast<std::byte*>(address), 0};
  TRY(mapping.extend_mapping(descriptor, size, is_copy_on_write));
  return mapping;
}

Result<void> MemoryMapping::extend_mapping(int descriptor, uint64_t size, bool is_copy_on_write) {
  const std::span<std::byte> added = std::span(bytes_.data(), size).subspan(bytes_.size());
  const bool is_disk_file = TRY(is_on_disk(descriptor));
  const int flags = is_copy_on_write ? MAP_PRIVATE | MAP_NORESERVE : MAP_SHARED;
  if (mmap(added.data(), added.size(), PROT_READ | PROT_WRITE, flags | MAP_FIXED, descriptor,
           static_cast<off_t>(bytes_.size())) == MAP_FAILED) {
    return make_system_error(fmt::format("cannot map {} bytes", size));
  }
  bytes_ = {bytes_.data(), size};
  // A reader copies pool bytes while they may be reused, and validates them afterwards.
  ignore_data_races(added);
  // Both are hints. On a disk, a fault would read and dirty a whole huge page. A core dump must not
  // contain every user's files.
  madvise(added.data(), added.size(), is_disk_file ? MADV_RANDOM : MADV_HUGEPAGE);
  madvise(added.data(), added.size(), MADV_DONTDUMP);
  return {};
}

}  // namespace poolfs
