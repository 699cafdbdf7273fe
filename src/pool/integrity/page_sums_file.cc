#include "pool/integrity/page_sums_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <numeric>

#include "common/bits.h"
#include "pool/durable/disk_file.h"
#include "pool/integrity/content_checksum.h"
#include "pool/integrity/dirty_flag.h"
#include "pool/integrity/replica_record.h"
#include "pool/integrity/word_sum.h"
#include "pool/mapped/backing_store.h"
#include "pool/mapped/side_file.h"
#include "pool/member_label.h"
#include "pool/partitioned/member_connection.h"

namespace poolfs {
namespace {

constexpr uint64_t kAbsentStartTime = 0;
constexpr uint64_t kRestoredStartTime = 1;
constexpr uint64_t kReadSize = uint64_t{8} << 20;

Result<struct stat> load_file_status(const FileDescriptor& file, const std::string& path) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0) return make_system_error(path);
  return status;
}

// No program can set the result. A file system without birth times gives the ctime.
Result<uint64_t> load_birth_time(const std::string& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_BTIME | STATX_CTIME, &status) != 0)
    return make_system_error(path);
  const statx_timestamp time =
      (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : status.stx_ctime;
  return time.tv_sec * uint64_t{1'000'000'000} + time.tv_nsec;
}

std::string get_second_start_path(const std::string& start_path) {
  return start_path + std::string(kSecondStartSuffix.substr(kStartSuffix.size()));
}

Result<void> remove_start_file(const std::string& path) {
  if (unlink(path.c_str()) == 0 || errno == ENOENT) return {};
  return make_system_error(path);
}

// A store to a hole would raise SIGBUS on a full file system. XFS needs free space for the whole
// range of an allocation, so the existing part is left out.
Result<void> extend_allocation(const FileDescriptor& file, off_t size, const std::string& context) {
  const off_t old_size = TRY(load_file_status(file, context)).st_size;
  errno = old_size < size ? posix_fallocate(file.get(), old_size, size - old_size) : 0;
  if (errno == 0) return {};
  return make_system_error(
      fmt::format("{}: cannot allocate {} bytes for its page sums", context, size));
}

// Generations are comparable only between the states of one inode with one trailer ID.
Result<uint64_t> load_file_id(const MappedPool& replica) {
  return TRY(load_file_status(replica.get_file(), replica.get_location())).st_ino ^
         replica.get_memory().load_word(kTrailerReferenceOffset).value_or(Word{}).tag;
}

// `sums` has the layout of the ContentChecksum's storage. See its invariant 6.
Result<void> compare_added_pages(DiskFile& image, DiskFile& sums, uint64_t initial_size,
                                 uint64_t size) {
  constexpr uint64_t kPageSize = ContentChecksum::kDefaultPageSize;
  static constexpr std::array<std::byte, kPageSize> kZeros{};
  std::array<std::byte, kPageSize> page{};
  const uint64_t sums_size = TRY(sums.load_size());
  uint64_t sum_offset = PageSumsFile::kStorageOffset +
                        ContentChecksum::compute_storage_size(initial_size) * sizeof(uint64_t);
  for (uint64_t offset = initial_size; offset + kPageSize <= size; offset += kPageSize) {
    uint64_t expected_sum = 0;  // An unfinished growth may not have extended `sums`.
    if (sum_offset < sums_size) TRY(sums.read_bytes(sum_offset, get_writable_bytes(expected_sum)));
    sum_offset += sizeof(expected_sum);
    TRY(image.read_bytes(offset, page));
    const PoolOffset address{offset};
    if (compute_sum(address, page) - compute_sum(address, kZeros) != expected_sum) {
      return make_error(EUCLEAN, "its log is older than the file, or the block at {} is damaged",
                        offset);
    }
  }
  return {};
}

// Invariant 2 of the ContentChecksum. A replay ends between two changes.
Result<bool> has_current_sums(const MappedPool& replica, const MemberLabel& label, DiskFile& sums) {
  constexpr uint64_t kPageSize = ContentChecksum::kDefaultPageSize;
  const uint64_t initial_size = label.get_file_size();
  const std::array<std::pair<uint64_t, uint64_t>, 2> ranges{
      {{0, initial_size / kPageSize},
       {ContentChecksum::compute_storage_size(initial_size),
        (replica.get_size() - initial_size) / kPageSize}}};
  const uint64_t stored_count =
      (TRY(sums.load_size()) - PageSumsFile::kStorageOffset) / sizeof(uint64_t);
  uint64_t total = 0;
  std::vector<uint64_t> values;
  for (const auto& [first_index, count] : ranges) {
    const uint64_t end_index = std::min(first_index + count, stored_count);
    for (uint64_t index = first_index; index < end_index; index += values.size()) {
      values.resize(std::min(kReadSize / sizeof(uint64_t), end_index - index));
      TRY(sums.read_bytes(PageSumsFile::kStorageOffset + index * sizeof(uint64_t),
                          std::as_writable_bytes(std::span(values))));
      total = std::reduce(values.begin(), values.end(), total);
    }
  }
  return TRY(replica.get_memory().load_word(get_high_water_mark_address(label.member_index)))
             .value == total;
}

}  // namespace

Result<void> PageSumsFile::erase_unreadable_blocks(const MappedPool& replica) {
  const std::string path = TRY(get_side_file_path(replica, kSumsSuffix));
  FileDescriptor file = TRY(open_side_file(replica, path, O_CREAT));
  if (!TRY(is_on_disk(file.get()))) return {};
  // A readahead would put several blocks into one folio, whose read fails as a whole.
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  const auto sums = make_disk_file(std::move(file), path);
  const uint64_t size = TRY(sums->load_size());
  std::vector<std::byte> buffer(std::min(size, kReadSize));
  for (uint64_t start = 0; start < size; start += kReadSize) {
    const auto bytes = std::span(buffer).first(std::min(kReadSize, size - start));
    for (const uint64_t offset : TRY(read_available_blocks(*sums, start, bytes))) {
      spdlog::warn("{}: replaces the unreadable block at offset {}", path, offset);
      TRY(sums->write_bytes(offset, std::array<std::byte, kDiskBlockSize>{}));
      TRY(sums->sync_file());
    }
  }
  return {};
}

Result<bool> PageSumsFile::may_have_added_sums(const MappedPool& replica, uint64_t initial_size,
                                               uint64_t replica_size) {
  const uint64_t count = ContentChecksum::compute_storage_size(initial_size) +
                         (replica_size - initial_size) / ContentChecksum::kDefaultPageSize;
  std::error_code error;
  return std::filesystem::file_size(TRY(get_side_file_path(replica, kSumsSuffix)), error) !=
         kStorageOffset + count * sizeof(uint64_t);
}

Result<void> PageSumsFile::check_added_blocks(const MappedPool& replica, bool is_overwritten) {
  MemberLabel label;
  replica.get_memory().try_read(kMemberLabelOffset, get_writable_bytes(label));
  const uint64_t initial_size = label.get_file_size();
  const ReplicaRecord record = load_replica_record(replica.get_memory());
  if (!label.is_valid() || replica.get_size() <= initial_size || !record.is_complete() ||
      record.state == FileState::kUnreplicated) {
    return {};
  }
  const std::string path = TRY(get_side_file_path(replica, kSumsSuffix));
  const auto sums = make_disk_file(TRY(open_side_file(replica, path, 0)), path);
  std::array<uint64_t, kHeaderCount> header{};
  if (TRY(sums->load_size()) >= sizeof(header))
    TRY(sums->read_bytes(0, get_writable_bytes(header)));
  // A new sums file may have no sums yet. The server then verifies the whole replica.
  if (header[kStartTime] == kAbsentStartTime) return {};
  if (!is_overwritten && TRY(load_file_id(replica)) == header[kFileId] &&
      has_matching_header(replica, header, TRY(get_side_file_path(replica, kStartSuffix)))) {
    return {};
  }
  // The server verifies the whole replica after damage to the sums, too.
  if (!TRY(has_current_sums(replica, label, *sums))) return {};
  return compare_added_pages(*make_disk_file(TRY(replica.reopen_file()), replica.get_location()),
                             *sums, initial_size, replica.get_size());
}

Result<std::unique_ptr<PageSumsFile>> PageSumsFile::open_file(const MappedPool& replica,
                                                              bool is_expected) {
  const std::string path = TRY(get_side_file_path(replica, kSumsSuffix));
  TRY(erase_unreadable_blocks(replica));
  FileDescriptor file = TRY(open_side_file(replica, path, O_CREAT));
  const auto size = static_cast<off_t>(compute_file_size(replica, replica.get_size()));
  const size_t max_size = compute_file_size(replica, replica.get_memory().get_max_size());
  const size_t count = max_size / sizeof(uint64_t);
  TRY(extend_allocation(file, size, replica.get_location()));
  if (ftruncate(file.get(), size) != 0) return make_system_error(path);
  TRY(allocate_holes(file.get(), path));
  void* address = mmap(nullptr, max_size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return make_system_error(path);
  auto sums = std::make_unique<PageSumsFile>(
      replica, std::span(static_cast<uint64_t*>(address), count),
      TRY(get_side_file_path(replica, kStartSuffix)), std::move(file));

  // A replica without the feature bit, but with a header, is a copy from before an upgrade.
  uint64_t& start_time = sums->mapping_[kStartTime];
  const bool is_former_replica =
      start_time != kAbsentStartTime &&
      load_replica_record(replica.get_memory()).state != FileState::kUnreplicated;
  if (!is_expected && !is_former_replica) {
    start_time = kAbsentStartTime;
    return sums;
  }
  const bool is_same_file = TRY(load_file_id(replica)) == sums->mapping_[kFileId];
  sums->is_replica_restored_ =
      !is_same_file || !has_matching_header(replica, sums->mapping_, sums->start_path_);
  // The generation of an overwritten file will reach the recorded one. Another file leaves the
  // header unchanged, so that the original can be moved back.
  if (is_same_file && sums->is_replica_restored_) start_time = kRestoredStartTime;
  return sums;
}

size_t PageSumsFile::compute_file_size(const MappedPool& replica, uint64_t replica_size) {
  return kStorageOffset +
         ContentChecksum::compute_storage_size(replica.get_memory(), replica_size) *
             sizeof(uint64_t);
}

Result<void> PageSumsFile::extend_file(uint64_t replica_size) const {
  const auto size = static_cast<off_t>(compute_file_size(replica_, replica_size));
  return extend_allocation(file_, size, replica_.get_location());
}

PageSumsFile::~PageSumsFile() { munmap(mapping_.data(), mapping_.size_bytes()); }

bool PageSumsFile::has_matching_header(const MappedPool& replica, std::span<const uint64_t> header,
                                       const std::string& start_path) {
  return (load_birth_time(start_path) == header[kStartTime] ||
          load_birth_time(get_second_start_path(start_path)) == header[kStartTime]) &&
         load_dirty_generation(replica) >= header[kGeneration];
}

Result<void> PageSumsFile::record_start_file(const std::string& path, int open_flags) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC | open_flags, 0600));
  if (!file.is_valid()) return make_system_error(path);
  TRY(sync_directory_of(path));
  confirmed_header_ = {TRY(load_birth_time(path)), TRY(load_file_id(replica_)),
                       load_dirty_generation(replica_)};
  start_file_ = std::move(file);
  return sync_files();
}

// Earlier releases know only `start_path_`.
Result<void> PageSumsFile::replace_start_file() {
  const std::string second_path = get_second_start_path(start_path_);
  const uint64_t start_time =
      start_file_.is_valid() ? confirmed_header_[kStartTime] : mapping_[kStartTime];
  std::vector paths{start_path_};
  if (load_birth_time(start_path_) == start_time) paths.insert(paths.begin(), second_path);
  for (const std::string& path : paths) {
    TRY(remove_start_file(path));
    Result<void> result = record_start_file(path, O_CREAT | O_EXCL);
    if (result) continue;
    const std::string& kept_path = path == start_path_ ? second_path : start_path_;
    if ((result.error().code != ENOSPC && result.error().code != EDQUOT) ||
        !record_start_file(kept_path, 0)) {
      return result;
    }
    spdlog::warn("{}; it keeps {}, and would miss a restore of both the replica and its sums",
                 describe_error(result.error()), kept_path);
    return {};
  }
  return remove_start_file(second_path);
}

Result<void> PageSumsFile::confirm_replica() {
  if (is_confirmed_) return {};
  TRY(replace_start_file());
  is_replica_restored_ = false;
  is_confirmed_ = true;
  return {};
}

Result<void> PageSumsFile::invalidate_copies() {
  return is_confirmed_ ? replace_start_file() : Result<void>();
}

Result<void> PageSumsFile::sync_files() const {
  // After a truncation, the mapping is no longer backed by the file.
  constexpr ssize_t kHeaderSize = sizeof(confirmed_header_);
  if ((!start_file_.is_valid() ||
       (pwrite(file_.get(), confirmed_header_.data(), kHeaderSize, 0) == kHeaderSize &&
        fsync(start_file_.get()) == 0)) &&
      fdatasync(file_.get()) == 0) {
    return {};
  }
  return make_system_error(replica_.get_location() + ": cannot write its page sums to storage");
}

}  // namespace poolfs
