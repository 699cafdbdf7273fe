#include "pool/durable/log_file.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include "pool/durable/log_recovery.h"
#include "pool/integrity/dirty_flag.h"
#include "pool/integrity/page_sums_file.h"
#include "pool/mapped/file_lock.h"
#include "pool/mapped/side_file.h"

namespace poolfs {
namespace {

constexpr uint64_t kFillBlockCount = 1024;

Result<DurableFiles> attach_pool_files(const MappedPool& pool, std::unique_ptr<DiskFile> log,
                                       bool has_page_sums) {
  std::unique_ptr<DiskFile> sums;
  if (has_page_sums) {
    const std::string path = TRY(get_side_file_path(pool, kSumsSuffix));
    sums = make_disk_file(TRY(open_side_file(pool, path, 0)), path, PageSumsFile::kStorageOffset);
  }
  return DurableFiles::attach_files(make_disk_file(TRY(pool.reopen_file()), pool.get_location()),
                                    std::move(log), std::move(sums));
}

// A write to a block that is only allocated would also have to synchronize the file's extents.
Result<void> fill_log(DiskFile& log, uint64_t size) {
  const LogBlocks blocks(kFillBlockCount);
  const std::span<const std::byte> zeros = std::as_bytes(std::span(blocks));
  for (uint64_t offset = 0; offset < size; offset += zeros.size())
    TRY(log.write_bytes(offset, zeros.first(std::min(zeros.size(), size - offset))));
  return log.sync_file();
}

Result<void> replay_log(const MappedPool& pool) {
  const std::string path = TRY(get_side_file_path(pool, kLogSuffix));
  auto log = make_disk_file(TRY(open_side_file(pool, path, O_DIRECT)), path);
  // A replica rebuilds a missing sums file.
  const bool has_page_sums = access(TRY(get_side_file_path(pool, kSumsSuffix)).c_str(), F_OK) == 0;
  return recover_image(TRY(attach_pool_files(pool, std::move(log), has_page_sums)), [&] {
    return has_page_sums ? PageSumsFile::check_added_blocks(pool) : Result<void>();
  });
}

}  // namespace

Result<DurableFiles> create_durable_files(const MappedPool& pool, uint64_t capacity,
                                          bool has_page_sums) {
  const std::string path = TRY(get_side_file_path(pool, kLogSuffix));
  FileDescriptor file = TRY(open_side_file(pool, path, O_CREAT | O_DIRECT));
  const int descriptor = file.get();
  auto log = make_disk_file(std::move(file), path);
  const uint64_t size = kLogHeaderCount * kLogBlockSize + capacity;
  if (std::cmp_not_equal(lseek(descriptor, 0, SEEK_END), size)) {
    TRY(pool.sync_prefix(kLogBlockSize));  // The stored flag may still name this log.
    if (ftruncate(descriptor, 0) != 0) return make_system_error(path);
    if (const Result<void> result = fill_log(*log, size); !result) {
      unlink(path.c_str());
      return make_error(result.error().code, "{}: cannot create its log of {} bytes: {}",
                        pool.get_location(), size, describe_error(result.error()));
    }
  }
  TRY(sync_directory_of(path));
  return attach_pool_files(pool, std::move(log), has_page_sums);
}

Result<std::function<Result<void>()>> make_log_check(const MappedPool& pool) {
  const std::filesystem::path path = TRY(get_side_file_path(pool, kLogSuffix));
  // The directory may be renamed while its pool is served.
  const auto directory = std::make_shared<FileDescriptor>(
      open(path.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory->is_valid()) return make_system_error(path.parent_path().string());
  // A query of the timestamps would make the next write update the inode.
  const auto load_inode_and_size =
      [directory, name = path.filename().string()]() -> Result<std::pair<uint64_t, uint64_t>> {
    struct statx status {};
    if (statx(directory->get(), name.c_str(), 0, STATX_INO | STATX_SIZE, &status) != 0)
      return make_system_error(fmt::format("cannot find its log {}", name));
    return std::pair<uint64_t, uint64_t>(status.stx_ino, status.stx_size);
  };
  const auto expected = TRY(load_inode_and_size());
  return [=]() -> Result<void> {
    if (TRY(load_inode_and_size()) == expected) return {};
    return make_error(ENOENT, "its log {} was replaced or truncated", path.filename().string());
  };
}

Result<void> recover_pool_file(const MappedPool& pool) {
  Word flag;
  // A load would allocate a page of a sparse file. The read fails for a device.
  const auto offset = static_cast<off_t>(kDirtyFlagOffset);
  if (pread(pool.get_file().get(), &flag, sizeof(flag), offset) != sizeof(flag) || !names_log(flag))
    return {};
  TRY(pool.acquire_exclusive_lock());
  Result<void> result = replay_log(pool);
  TRY(try_set_file_lock(pool.get_file(), F_RDLCK, LockByte::kMapping));
  const int code = result ? 0 : result.error().code;
  if (code != EUCLEAN && code != ENODATA && code != ENOENT) return result;
  spdlog::warn("{}: cannot be recovered: {}", pool.get_location(), describe_error(result.error()));
  return {};
}

}  // namespace poolfs
