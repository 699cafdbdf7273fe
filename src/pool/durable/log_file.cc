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

// A write to a block that is only allocated would also have to synchronize the file's extents.
Result<void> fill_log(DiskFile& log, uint64_t start, uint64_t size) {
  const LogBlocks blocks(kFillBlockCount);
  const std::span<const std::byte> zeros = std::as_bytes(std::span(blocks));
  for (uint64_t offset = start; offset < size; offset += zeros.size())
    TRY(log.write_bytes(offset, zeros.first(std::min(zeros.size(), size - offset))));
  return log.sync_file();
}

bool is_mount_point(const std::string& path) {
  struct statx status {};
  return statx(AT_FDCWD, path.c_str(), 0, 0, &status) == 0 &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

// A restore that replaces the image's stamp also sets the modification times. A server's write
// leaves that time equal to the change time, which no program can set.
Result<bool> has_restored_log_attributes(const MappedPool& pool) {
  const std::string path = TRY(get_side_file_path(pool, kLogSuffix));
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return make_system_error(path);
  return status.st_mtim.tv_sec != status.st_ctim.tv_sec ||
         status.st_mtim.tv_nsec != status.st_ctim.tv_nsec;
}

Result<void> replay_log(const MappedPool& pool) {
  // A replica rebuilds a missing sums file.
  const bool has_page_sums = access(TRY(get_side_file_path(pool, kSumsSuffix)).c_str(), F_OK) == 0;
  if (has_page_sums) TRY(PageSumsFile::erase_unreadable_blocks(pool));
  const DurableFiles files = TRY(open_durable_files(pool, has_page_sums));
  return recover_image(files, [&]() -> Result<void> {
    if (!has_page_sums) return {};
    return PageSumsFile::check_added_blocks(
        pool, TRY(files.has_had_later_trailer()) || TRY(has_restored_log_attributes(pool)));
  });
}

}  // namespace

Result<uint64_t> allocate_log(const MappedPool& pool, uint64_t capacity) {
  const std::string path = TRY(get_side_file_path(pool, kLogSuffix));
  if (is_mount_point(pool.get_location()) && !is_mount_point(path)) {
    return make_error(EXDEV,
                      "{}: is bind-mounted as a single file, so its log {} would not be on its "
                      "disk; mount its directory instead",
                      pool.get_location(), path);
  }
  FileDescriptor file = TRY(open_side_file(pool, path, O_CREAT | O_DIRECT));
  const int descriptor = file.get();
  const auto log = make_disk_file(std::move(file), path);
  const uint64_t size = kRingOffset + capacity;
  if (const uint64_t old_size = TRY(log->load_size()); old_size != size) {
    TRY(pool.sync_prefix(kLogBlockSize));  // The stored flag may still name this log.
    const uint64_t kept_size = std::min(size, old_size - old_size % kLogBlockSize);
    const auto truncate_log = [&]() -> Result<void> {
      if (ftruncate(descriptor, static_cast<off_t>(kept_size)) == 0) return {};
      return make_system_error(path);
    };
    TRY(truncate_log());
    if (const Result<void> result = fill_log(*log, kept_size, size); !result) {
      const std::string message =
          fmt::format("{}: cannot create its log of {} bytes: {}", pool.get_location(), size,
                      describe_error(result.error()));
      if (kept_size < kRingOffset + kMinLogCapacity) {
        unlink(path.c_str());
        return make_error(result.error().code, "{}", message);
      }
      spdlog::warn("{}; it keeps the log of {} bytes", message, kept_size);
      TRY(truncate_log());
      capacity = kept_size - kRingOffset;
    }
  }
  TRY(sync_directory_of(path));
  return capacity;
}

Result<DurableFiles> open_durable_files(const MappedPool& pool, bool has_page_sums) {
  const std::string log_path = TRY(get_side_file_path(pool, kLogSuffix));
  auto log = make_disk_file(TRY(open_side_file(pool, log_path, O_DIRECT)), log_path);
  std::unique_ptr<DiskFile> sums;
  if (has_page_sums) {
    const std::string path = TRY(get_side_file_path(pool, kSumsSuffix));
    sums = make_disk_file(TRY(open_side_file(pool, path, 0)), path, PageSumsFile::kStorageOffset);
  }
  return DurableFiles::attach_files(make_disk_file(TRY(pool.reopen_file()), pool.get_location()),
                                    std::move(log), std::move(sums));
}

Result<std::function<Result<void>()>> make_log_check(const MappedPool& pool) {
  const std::filesystem::path path = TRY(resolve_location(pool));
  const std::string image_name = path.filename();
  const std::string log_name =
      std::filesystem::path(TRY(get_side_file_path(pool, kLogSuffix))).filename();
  // The directory may be renamed while its pool is served.
  const auto directory = std::make_shared<FileDescriptor>(
      open(path.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory->is_valid()) return make_system_error(path.parent_path().string());
  // A query of the timestamps would make the next write update the inode.
  const auto load_inode_and_size =
      [directory](const char* kind,
                  const std::string& name) -> Result<std::pair<uint64_t, uint64_t>> {
    struct statx status {};
    if (statx(directory->get(), name.c_str(), 0, STATX_INO | STATX_SIZE, &status) != 0)
      return make_system_error(fmt::format("cannot find its {} {}", kind, name));
    return std::pair<uint64_t, uint64_t>(status.stx_ino, status.stx_size);
  };
  const auto expected_log = TRY(load_inode_and_size("log", log_name));
  struct stat image {};
  if (fstat(pool.get_file().get(), &image) != 0) return make_system_error(pool.get_location());
  return [=, image_inode = image.st_ino]() -> Result<void> {
    if (TRY(load_inode_and_size("log", log_name)) != expected_log)
      return make_error(ENOENT, "its log {} was replaced or truncated", log_name);
    if (TRY(load_inode_and_size("image", image_name)).first != image_inode)
      return make_error(ENOENT, "its image {} was replaced", image_name);
    return {};
  };
}

Result<Word> read_stored_word(const MappedPool& pool, PoolOffset address) {
  Word word;
  if (to_integer(address) < pool.get_size() &&
      pread(pool.get_file().get(), &word, sizeof(word), static_cast<off_t>(address)) < 0) {
    const Error error = make_system_error(fmt::format("{}: cannot read offset {}",
                                                      pool.get_location(), to_integer(address)))
                            .value();
    return make_error(error.code == EIO ? kUnreadableHeader : error.code, "{}", error.message);
  }
  return word;
}

Result<void> check_log_is_detached(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOCTTY | O_NONBLOCK));
  Word flag;
  if (pread(file.get(), &flag, sizeof(flag), static_cast<off_t>(kDirtyFlagOffset)) <= 0 ||
      !names_log(flag))
    return {};
  return make_error(EIO,
                    "{}: the stop was not clean, and the file lacks the latest changes; keep its "
                    "log beside it, which the next start replays",
                    path.string());
}

Result<void> recover_pool_file(const MappedPool& pool) {
  if (TRY(pool.is_device())) return {};
  TRY(check_side_file_versions(pool));
  const Word trailer_reference = TRY(read_stored_word(pool, kTrailerReferenceOffset));
  TRY(read_stored_word(pool, PoolOffset{trailer_reference.value}));
  if (!names_log(TRY(read_stored_word(pool, kDirtyFlagOffset)))) return {};
  TRY(pool.acquire_exclusive_lock());
  Result<void> result = replay_log(pool);
  TRY(try_set_file_lock(pool.get_file(), F_RDLCK, LockByte::kMapping));
  if (result) return {};
  const int code = result.error().code;
  if (code != EUCLEAN && code != ENODATA && code != ENOENT)
    return add_error_context(pool.get_location(), result.error());
  spdlog::warn("{}: cannot be recovered: {}", pool.get_location(), describe_error(result.error()));
  return {};
}

}  // namespace poolfs
