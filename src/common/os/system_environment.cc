#include <fcntl.h>
#include <immintrin.h>
#include <sys/file.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <unistd.h>

#include <string>
#include <system_error>
#include <thread>

#include "common/os/boot_id.h"
#include "common/os/environment.h"
#include "common/os/file_descriptor.h"
#include "common/os/standard_streams.h"

namespace poolfs {
namespace {

// A shorter sleep would take longer to schedule than to spin.
constexpr std::chrono::microseconds kMaxSpinDuration{20};

// /dev/shm is machine-local, empty after a boot, and sticky: no other user can replace the file.
std::string get_state_file_path(uint64_t incarnation) {
  return fmt::format("/dev/shm/poolfs-host-{:016x}", incarnation);
}

// A state file holds this text. A copy of the file, or one from another boot, does not match it.
Result<std::string> describe_state_file(int descriptor) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return make_system_error("host state file");
  return fmt::format("{} {} {}", TRY(read_boot_id()), status.st_dev, status.st_ino);
}

class StateFileLock final : public LivenessLock {
 public:
  explicit StateFileLock(int descriptor) : descriptor_(descriptor) {}

 private:
  FileDescriptor descriptor_;
};

class SystemEnvironment final : public Environment {
 public:
  Timestamp get_wall_time() override {
    return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
  }

  std::chrono::nanoseconds get_monotonic_time() override {
    return std::chrono::steady_clock::now().time_since_epoch();
  }

  uint64_t generate_random() override {
    // getrandom() needs no descriptor, and 8 bytes are never cut short.
    uint64_t value = 0;
    while (getrandom(&value, sizeof(value), 0) < 0) {
      if (errno != EINTR) throw std::system_error(errno, std::generic_category(), "getrandom");
    }
    return value;
  }

  void sleep_for(std::chrono::nanoseconds duration) override {
    if (duration > kMaxSpinDuration) return std::this_thread::sleep_for(duration);
    const auto deadline = get_monotonic_time() + duration;
    while (get_monotonic_time() < deadline) _mm_pause();
  }

  Result<std::unique_ptr<LivenessLock>> acquire_liveness_lock(uint64_t incarnation) override {
    const std::string path = get_state_file_path(incarnation);
    TRY(reserve_standard_streams());
    const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644);
    if (descriptor < 0) return make_system_error(path);
    auto lock = std::make_unique<StateFileLock>(descriptor);
    const std::string text = TRY(describe_state_file(descriptor));
    if (flock(descriptor, LOCK_EX) != 0 ||
        write(descriptor, text.data(), text.size()) != std::ssize(text)) {
      auto error = make_system_error(path);
      unlink(path.c_str());
      return error;
    }
    return lock;
  }

  Liveness probe_liveness(uint64_t incarnation) override {
    const std::string path = get_state_file_path(incarnation);
    const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK);
    if (descriptor < 0) return Liveness::kUnknown;
    const FileDescriptor owner(descriptor);
    std::string text(128, '\0');
    text.resize(std::max<ssize_t>(read(descriptor, text.data(), text.size()), 0));
    if (describe_state_file(descriptor) != text) return Liveness::kUnknown;
    return flock(descriptor, LOCK_SH | LOCK_NB) == 0 ? Liveness::kGone : Liveness::kRunning;
  }

  void remove_liveness_evidence(uint64_t incarnation) override {
    unlink(get_state_file_path(incarnation).c_str());
  }
};

}  // namespace

Environment& get_system_environment() {
  static SystemEnvironment environment;
  return environment;
}

}  // namespace poolfs
