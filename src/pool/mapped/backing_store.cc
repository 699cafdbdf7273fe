#include "pool/mapped/backing_store.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <tuple>

#include "common/bits.h"
#include "common/thread/parallel_tasks.h"
#include "pool/mapped/memory_mapping.h"

namespace poolfs {
namespace {

// Clearing pages is limited by memory bandwidth beyond this many threads.
constexpr unsigned kMaxThreadCount = 8;

// A default tmpfs ignores MADV_HUGEPAGE but honours MADV_COLLAPSE, and every process that maps the
// file later gets the huge pages too. See journal/core/huge-pages.md. Stops at the first refusal:
// small pages cost only speed.
void allocate_huge_pages(int descriptor, std::span<std::byte> bytes, uint64_t start) {
  const uint64_t first_index =
      std::min(divide_up(start, kHugePageSize), bytes.size() / kHugePageSize);
  const auto collapse_page = [&](size_t index) -> Result<void> {
    const uint64_t offset = (first_index + index) * kHugePageSize;
    // The kernel collapses only a range that has at least one page.
    if (fallocate(descriptor, 0, static_cast<off_t>(offset), 1) != 0 ||
        (madvise(&bytes[offset], kHugePageSize, MADV_COLLAPSE) != 0 && errno != EAGAIN)) {
      return make_error(errno);
    }
    return {};
  };
  std::ignore = run_parallel_tasks(bytes.size() / kHugePageSize - first_index,
                                   std::min(std::thread::hardware_concurrency(), kMaxThreadCount),
                                   collapse_page);
}

Result<struct statfs> check_free_space(int descriptor, uint64_t size, const std::string& context) {
  struct statfs file_system {};
  if (fstatfs(descriptor, &file_system) != 0) return make_system_error(context);
  const uint64_t available_size = file_system.f_bavail * static_cast<uint64_t>(file_system.f_bsize);
  // A tmpfs without a size limit reports no blocks.
  if (file_system.f_blocks != 0 && size > available_size) {
    return make_error(ENOSPC, "{}: the file system has only {} bytes free", context,
                      available_size);
  }
  return file_system;
}

}  // namespace

Result<void> allocate_backing_store(int descriptor, uint64_t size, uint64_t old_size) {
  const uint64_t added_size = size - old_size;
  const std::string context = fmt::format("cannot allocate {} bytes", added_size);
  const auto file_system = TRY(check_free_space(descriptor, added_size, context));
  if (ftruncate(descriptor, static_cast<off_t>(size)) != 0) return make_system_error(context);
  if (file_system.f_type == TMPFS_MAGIC && size >= kHugePageSize) {
    const MemoryMapping mapping = TRY(MemoryMapping::map_file(descriptor, size, kHugePageSize));
    allocate_huge_pages(descriptor, mapping.get_bytes(), old_size);
  }
  if (fallocate(descriptor, 0, static_cast<off_t>(old_size), static_cast<off_t>(added_size)) != 0)
    return make_system_error(context);
  return {};
}

Result<void> allocate_holes(int descriptor, const std::string& location) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return make_system_error(location);
  const off_t hole_size = status.st_size - status.st_blocks * S_BLKSIZE;
  // A file without a name is a memfd, whose file system has no size limit.
  if (hole_size <= 0 || status.st_nlink == 0) return {};
  const std::string context = fmt::format(
      "{}: cannot allocate the {} bytes that this sparse file lacks", location, hole_size);
  TRY(check_free_space(descriptor, static_cast<uint64_t>(hole_size), context));
  if (fallocate(descriptor, 0, 0, status.st_size) == 0 || errno == EOPNOTSUPP) return {};
  return make_system_error(context);
}

Result<bool> is_on_disk(int descriptor) {
  struct stat status {};
  struct statfs file_system {};
  if (fstat(descriptor, &status) != 0 || fstatfs(descriptor, &file_system) != 0)
    return make_system_error("cannot read the status of the pool file");
  return S_ISREG(status.st_mode) && file_system.f_type != TMPFS_MAGIC &&
         file_system.f_type != HUGETLBFS_MAGIC && file_system.f_type != RAMFS_MAGIC;
}

}  // namespace poolfs
