#include "pool/integrity/page_sums_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "pool/integrity/content_checksum.h"
#include "pool/integrity/dirty_flag.h"
#include "pool/integrity/replica_record.h"

namespace poolfs {
namespace {

constexpr uint64_t kAbsentStopTime = 0;
constexpr uint64_t kRestoredStopTime = 1;
// With this bit, the other bits are a generation that the replica's dirty flag has reached. Any
// other stop time is the ctime of the replica's file in nanoseconds, which no program can set.
constexpr uint64_t kRunningBit = uint64_t{1} << 63;

uint64_t make_running_stop_time(const MappedPool& replica) {
  return kRunningBit | load_dirty_generation(replica);
}

Result<struct stat> load_file_status(const FileDescriptor& file, const std::string& path) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0) return make_system_error(path);
  return status;
}

uint64_t get_change_time(const struct stat& status) {
  return status.st_ctim.tv_sec * uint64_t{1'000'000'000} + status.st_ctim.tv_nsec;
}

}  // namespace

Result<std::unique_ptr<PageSumsFile>> PageSumsFile::open_file(const MappedPool& replica,
                                                              bool is_expected) {
  const std::string& location = replica.get_location();
  const struct stat replica_status = TRY(load_file_status(replica.get_file(), location));
  std::error_code error;
  const std::filesystem::path replica_path = std::filesystem::canonical(location, error);
  if (error) return make_error(error.value(), "{}: {}", location, error.message());
  const std::string path =
      replica_path.parent_path() / ("." + replica_path.filename().string() + ".sums");
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!file.is_valid()) return make_system_error(path);
  const struct stat status = TRY(load_file_status(file, path));
  // Any user can create a file in /dev/shm.
  if (!S_ISREG(status.st_mode) || status.st_nlink != 1 ||
      (status.st_uid != geteuid() && status.st_uid != replica_status.st_uid)) {
    return make_error(EPERM, "{}: is not a regular file of this user with one link; remove it",
                      path);
  }
  const size_t count = 1 + ContentChecksum::compute_storage_size(replica.get_size());
  const auto size = static_cast<off_t>(count * sizeof(uint64_t));
  // A store to a hole would raise SIGBUS on a full file system.
  errno = ftruncate(file.get(), size) == 0 ? posix_fallocate(file.get(), 0, size) : errno;
  if (errno != 0) return make_system_error(fmt::format("{}: cannot allocate {} bytes", path, size));
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return make_system_error(path);
  auto sums =
      std::make_unique<PageSumsFile>(replica, std::span(static_cast<uint64_t*>(address), count));

  // The dirty flag of a file whose server was killed identifies that file. A copy from an earlier
  // run has a lower generation.
  uint64_t& stop_time = sums->get_stop_time();
  const uint64_t running_stop_time = make_running_stop_time(replica);
  const bool is_unchanged = (stop_time & kRunningBit) != 0
                                ? is_dirty_flag_set(replica) && stop_time <= running_stop_time
                                : stop_time == get_change_time(replica_status);
  // A replica without the feature bit, but with a record, is a copy from before an upgrade.
  const bool is_former_replica =
      stop_time != kAbsentStopTime &&
      load_replica_record(replica.get_memory()).state != FileState::kUnreplicated;
  sums->is_replica_restored_ = !is_unchanged && (is_expected || is_former_replica);
  stop_time = sums->is_replica_restored_ ? kRestoredStopTime : running_stop_time;
  return sums;
}

PageSumsFile::~PageSumsFile() { munmap(mapping_.data(), mapping_.size_bytes()); }

void PageSumsFile::confirm_replica() {
  is_replica_restored_ = false;
  get_stop_time() = make_running_stop_time(replica_);
}

Result<void> PageSumsFile::record_stop() {
  if (!is_replica_restored()) {
    get_stop_time() =
        get_change_time(TRY(load_file_status(replica_.get_file(), replica_.get_location())));
  }
  // After a power loss, the disk must have both this record and that ctime.
  if (fsync(replica_.get_file().get()) == 0 &&
      msync(mapping_.data(), mapping_.size_bytes(), MS_SYNC) == 0) {
    return {};
  }
  return make_system_error(replica_.get_location() + ": cannot write its page sums to storage");
}

}  // namespace poolfs
