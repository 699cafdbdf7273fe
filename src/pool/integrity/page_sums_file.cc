#include "pool/integrity/page_sums_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "pool/durable/disk_file.h"
#include "pool/integrity/content_checksum.h"
#include "pool/integrity/dirty_flag.h"
#include "pool/integrity/replica_record.h"
#include "pool/integrity/word_sum.h"
#include "pool/mapped/side_file.h"
#include "pool/member_label.h"

namespace poolfs {
namespace {

constexpr uint64_t kAbsentStartTime = 0;
constexpr uint64_t kRestoredStartTime = 1;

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

Result<void> remove_start_file(const std::string& path) {
  if (unlink(path.c_str()) == 0 || errno == ENOENT) return {};
  return make_system_error(path);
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

}  // namespace

Result<void> PageSumsFile::check_added_blocks(const MappedPool& replica) {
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
  if (TRY(load_file_id(replica)) == header[kFileId] &&
      has_matching_header(replica, header, TRY(get_side_file_path(replica, "start")))) {
    return {};
  }
  return compare_added_pages(*make_disk_file(TRY(replica.reopen_file()), replica.get_location()),
                             *sums, initial_size, replica.get_size());
}

Result<std::unique_ptr<PageSumsFile>> PageSumsFile::open_file(const MappedPool& replica,
                                                              bool is_expected) {
  const std::string path = TRY(get_side_file_path(replica, kSumsSuffix));
  FileDescriptor file = TRY(open_side_file(replica, path, O_CREAT));
  const auto size = static_cast<off_t>(compute_file_size(replica, replica.get_size()));
  const size_t max_size = compute_file_size(replica, replica.get_memory().get_max_size());
  const size_t count = max_size / sizeof(uint64_t);
  // A store to a hole would raise SIGBUS on a full file system.
  errno = ftruncate(file.get(), size) == 0 ? posix_fallocate(file.get(), 0, size) : errno;
  if (errno != 0) return make_system_error(fmt::format("{}: cannot allocate {} bytes", path, size));
  void* address = mmap(nullptr, max_size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return make_system_error(path);
  auto sums =
      std::make_unique<PageSumsFile>(replica, std::span(static_cast<uint64_t*>(address), count),
                                     TRY(get_side_file_path(replica, "start")), std::move(file));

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
  errno = posix_fallocate(file_.get(), 0, size);
  if (errno == 0) return {};
  return make_system_error(
      fmt::format("{}: cannot allocate {} bytes for its page sums", replica_.get_location(), size));
}

PageSumsFile::~PageSumsFile() { munmap(mapping_.data(), mapping_.size_bytes()); }

bool PageSumsFile::has_matching_header(const MappedPool& replica, std::span<const uint64_t> header,
                                       const std::string& start_path) {
  return (load_birth_time(start_path) == header[kStartTime] ||
          load_birth_time(start_path + kSecondStartSuffix) == header[kStartTime]) &&
         load_dirty_generation(replica) >= header[kGeneration];
}

Result<void> PageSumsFile::create_start_file(const std::string& path) {
  TRY(remove_start_file(path));
  start_file_.reset(open(path.c_str(), O_RDONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!start_file_.is_valid()) return make_system_error(path);
  confirmed_header_[kStartTime] = TRY(load_birth_time(path));
  confirmed_header_[kFileId] = TRY(load_file_id(replica_));
  confirmed_header_[kGeneration] = load_dirty_generation(replica_);
  return {};
}

Result<void> PageSumsFile::confirm_replica() {
  TRY(create_start_file(start_path_));
  std::ranges::copy(confirmed_header_, mapping_.begin());
  is_replica_restored_ = false;
  return remove_start_file(get_second_start_path());
}

// Earlier releases know only `start_path_`.
Result<void> PageSumsFile::replace_start_file_durably() {
  const auto switch_start_file = [this](const std::string& path) -> Result<void> {
    TRY(create_start_file(path));
    TRY(sync_directory_of(path));
    return sync_files();
  };
  const std::string second_path = get_second_start_path();
  if (load_birth_time(start_path_) == mapping_[kStartTime]) TRY(switch_start_file(second_path));
  TRY(switch_start_file(start_path_));
  return remove_start_file(second_path);
}

Result<void> PageSumsFile::confirm_replica_durably() {
  if (is_confirmed_durably_) return {};
  TRY(replace_start_file_durably());
  is_replica_restored_ = false;
  is_confirmed_durably_ = true;
  return {};
}

Result<void> PageSumsFile::invalidate_copies() {
  return is_confirmed_durably_ ? replace_start_file_durably() : Result<void>();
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
