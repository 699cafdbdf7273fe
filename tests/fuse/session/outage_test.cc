// A mount while its memory server is killed or paused.
#include <dirent.h>
#include <gmock/gmock.h>
#include <sys/file.h>
#include <sys/statvfs.h>

#include <csignal>
#include <list>
#include <thread>

#include "frontend/mount_api/ioctl.h"
#include "fuse/fixtures.h"
#include "poolfs/admin.h"
#include "support/asynchronous_io.h"
#include "support/shared_mapping.h"
#include "support/test_cluster.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

// What a process has open in a directory of its own when the outage begins.
struct Descriptors {
  explicit Descriptors(const Path& path)
      : directory(open_file(path, O_RDONLY)), file(open_file(path / "file", O_RDWR)) {}

  FileDescriptor directory;
  FileDescriptor file;
  int directory_fd = directory.get();
  int file_fd = file.get();
  Mapping mapping{file, kPageSize, PROT_READ, MAP_PRIVATE};
  std::array<char, kPageSize> buffer{};
  struct stat status {};
  struct statvfs space {};
};

struct Call {
  const char* name;
  int64_t (*run)(Descriptors& own);  // Returns -1 and sets errno after a failure.
  bool needs_lock = false;
};

int64_t set_errno(int64_t negated_errno) {
  errno = static_cast<int>(-negated_errno);
  return negated_errno < 0 ? -1 : 0;
}

#define CALL(name, expression, ...)                                           \
  Call {                                                                      \
    name, [](Descriptors& own) -> int64_t { return expression; }, __VA_ARGS__ \
  }

const std::array kCalls{
    CALL("lookup", fstatat(own.directory_fd, "missing", &own.status, 0)),
    CALL("fstat", fstat(own.file_fd, &own.status)),
    CALL("statfs", fstatvfs(own.file_fd, &own.space)),
    CALL("access", faccessat(own.directory_fd, ".", W_OK, 0)),
    CALL("opendir", openat(own.directory_fd, ".", O_RDONLY)),
    CALL("readdir", getdents64(own.directory_fd, own.buffer.data(), own.buffer.size())),
    CALL("open", open(fmt::format("/proc/self/fd/{}", own.file_fd).c_str(), O_WRONLY | O_TRUNC)),
    CALL("create", openat(own.directory_fd, "new", O_WRONLY | O_CREAT, 0644)),
    CALL("mkdir", mkdirat(own.directory_fd, "new", 0755)),
    CALL("rename", renameat(own.directory_fd, "file", own.directory_fd, "new")),
    CALL("unlink", unlinkat(own.directory_fd, "file", 0)),
    CALL("chmod", fchmod(own.file_fd, 0600)),
    CALL("truncate", ftruncate(own.file_fd, 1)),
    CALL("fallocate", fallocate(own.file_fd, 0, 0, 4 * kMebibyte)),
    CALL("lseek", lseek(own.file_fd, 0, SEEK_HOLE)),
    CALL("read", read(own.file_fd, own.buffer.data(), 1)),
    CALL("write", write(own.file_fd, "x", 1)),
    CALL("aio_write", set_errno(write_through(IoInterface::kAio, own.file, 0, "x"))),
    CALL("io_uring_read", set_errno(read_through(IoInterface::kIoUring, own.file, 0, own.buffer))),
    CALL("page_fault",
         set_errno(try_access([&] { own.buffer[0] = *own.mapping.get_data(); }) ? 0 : -EIO)),
    CALL("ioctl", fuse::get_space_usage(own.directory_fd) ? 0 : -1),
    CALL("flock", flock(own.file_fd, LOCK_EX)),
    CALL("getlk", set_errno(-set_record_lock(own.file, F_GETLK, F_WRLCK))),
    CALL("unlock", set_errno(-set_record_lock(own.file, F_SETLK, F_UNLCK)), true),
    CALL("close_with_lock", close(dup(own.file_fd)), true),
    CALL("write_with_lock", write(own.file_fd, "x", 1), true),
};

class OutageTest : public MountTest {
 protected:
  void start_with_timeout(const std::string& timeout) {
    cluster_ = &start_cluster({.extra_arguments = {"--mount-option=--reconnect-timeout=" + timeout,
                                                   "--mount-option=--metrics-listen=127.0.0.1:0"}});
    mount_ = cluster_->get_mount(0);
  }

  // Each process stops before its call, and exits with the call's errno.
  void prepare_calls() {
    for (const Call& call : kCalls) {
      const Path directory = mount_ / call.name;
      create_directory(directory);
      write_file(directory / "file", "content");
      const ForkedProcess& process = processes_.emplace_back([&] {
        Descriptors own(directory);
        if (call.needs_lock) set_lock(own.file, LockKind::kRecord, F_WRLCK);
        raise(SIGSTOP);
        _exit(get_call_errno(call.run(own)));
        return 0;
      });
      ASSERT_TRUE(wait_until([&] { return process.read_state() == 'T'; })) << call.name;
    }
  }

  void begin_outage(int signal_number) {
    is_paused_ = signal_number == SIGSTOP;
    is_paused_ ? cluster_->pause_server() : cluster_->kill_server();
    for (const ForkedProcess& process : processes_) process.send_signal(SIGCONT);
  }

  void end_outage() {
    is_paused_ ? cluster_->resume_server() : cluster_->restart_server();
    for (const int host_index : {0, 1}) {
      ASSERT_TRUE(wait_until([&] { return try_stat(cluster_->get_mount(host_index)) == 0; }));
    }
  }

  void wait_for_blocked_calls() {
    for (const ForkedProcess& process : processes_) {
      EXPECT_TRUE(wait_until([&] { return std::strchr("SD", process.read_state()); }));
    }
    // The kernel itself drops a request that the daemon has not read yet.
    std::this_thread::sleep_for(std::chrono::milliseconds(700));
  }

  bool wait_for_exits() {
    const auto has_exited = [](const auto& process) { return process.read_state() == 'Z'; };
    return wait_until([&] { return std::ranges::all_of(processes_, has_exited); });
  }

  // Ends the outage before it reaps, so that a process in state D fails the test instead of
  // hanging.
  void expect_exits(int expected_status) {
    std::ignore = wait_for_exits();
    for (size_t index = 0; const ForkedProcess& process : processes_) {
      SCOPED_TRACE(kCalls.at(index++).name);
      EXPECT_EQ(process.read_state(), 'Z');
    }
    end_outage();
    for (size_t index = 0; ForkedProcess & process : processes_) {
      SCOPED_TRACE(kCalls.at(index++).name);
      EXPECT_EQ(process.wait_for_exit(), expected_status);
    }
    expect_no_lock_or_open_file();
  }

  void expect_no_lock_or_open_file() {
    const auto pool = open_pool(cluster_->get_pool_location()).value();
    EXPECT_TRUE(wait_until([&] {
      return std::ranges::none_of(read_pool_status(pool).value().hosts,
                                  &HostStatus::open_file_count);
    }));
    for (const Call& call : kCalls) {
      const FileDescriptor file = open_file(cluster_->get_mount(1) / call.name / "file", O_RDWR);
      EXPECT_EQ(set_record_lock(file, F_SETLK, F_WRLCK), 0) << call.name;
      EXPECT_EQ(try_flock(file, LOCK_EX), 0) << call.name;
    }
  }

  void expect_killable_calls(int server_signal) {
    start_with_timeout("never");
    prepare_calls();
    begin_outage(server_signal);
    wait_for_blocked_calls();
    for (const ForkedProcess& process : processes_) process.send_signal(SIGKILL);
    expect_exits(128 + SIGKILL);
  }

  void expect_failing_calls(int server_signal) {
    start_with_timeout("3s");
    prepare_calls();
    begin_outage(server_signal);
    expect_exits(EIO);
  }

  std::string read_log() const { return read_file(Path(mount_) += ".log"); }

  std::string read_metrics() const {
    const std::string url =
        wait_for_match([this] { return read_log(); }, R"((http://\S+/metrics))");
    return run_shell_checked("curl -fsS --noproxy '*' \"$1\" | sed 's/{server=.*}//'", {url});
  }

  TestCluster* cluster_ = nullptr;
  Path mount_;
  bool is_paused_ = false;
  std::list<ForkedProcess> processes_;
};

TEST_P(OutageTest, EveryCallIsKillableWithAKilledServer) { expect_killable_calls(SIGKILL); }

TEST_P(OutageTest, EveryCallIsKillableWithAPausedServer) { expect_killable_calls(SIGSTOP); }

TEST_P(OutageTest, EveryCallTimesOutWithAKilledServer) { expect_failing_calls(SIGKILL); }

TEST_P(OutageTest, EveryCallTimesOutWithAPausedServer) { expect_failing_calls(SIGSTOP); }

// The first fault holds the file's mutex in the daemon while it waits for the server.
TEST_P(OutageTest, FaultBehindAnotherFaultIsKillable) {
  start_with_timeout("never");
  write_file(mount_ / "file", std::string(2 * kPageSize, 'x'));
  const Mapping mapping(open_file(mount_ / "file", O_RDWR), 2 * kPageSize, PROT_READ, MAP_PRIVATE);
  // Without read-ahead, the faulting thread itself waits for the READ.
  ASSERT_EQ(madvise(mapping.get_data(), 2 * kPageSize, MADV_RANDOM), 0);
  begin_outage(SIGKILL);
  for (const off_t offset : {off_t{0}, kPageSize}) {
    processes_.emplace_back([&] { return mapping.get_data()[offset] == 'x' ? 0 : 1; });
    wait_for_blocked_calls();
  }
  processes_.back().send_signal(SIGKILL);
  EXPECT_TRUE(wait_until([&] { return processes_.back().read_state() == 'Z'; }));
  end_outage();
  EXPECT_EQ(processes_.front().wait_for_exit(), 0);
}

// The daemon gets no request from a call that waits for the kernel's directory lock.
TEST_P(OutageTest, CallsBehindTheDirectoryLockShareOneTimeout) {
  start_with_timeout("3s");
  begin_outage(SIGKILL);
  for (int index = 0; index < 40; ++index) {
    processes_.emplace_back([&] { return get_call_errno(mkdir((mount_ / "new").c_str(), 0755)); });
  }
  EXPECT_TRUE(wait_for_exits());
  end_outage();
  for (ForkedProcess& process : processes_) EXPECT_EQ(process.wait_for_exit(), EIO);
}

// The child closes the inherited descriptor, which releases no lock.
TEST_P(OutageTest, LockHolderStartsPrograms) {
  start_with_timeout("never");
  // Closing a lock file also saves the stores of the mount's mappings.
  write_file(mount_ / "mapped", "x");
  const Mapping mapping(open_file(mount_ / "mapped", O_RDWR), 1, PROT_READ, MAP_PRIVATE);
  ASSERT_EQ(mapping.get_content(), "x");
  for (const LockKind kind : {LockKind::kFlock, LockKind::kOpenFileDescription}) {
    SCOPED_TRACE(get_lock_name(kind));
    const auto try_lock = [&](const Path& mount) {
      const FileDescriptor file = open_file(mount / "file", O_RDWR);
      return kind == LockKind::kFlock ? try_flock(file, LOCK_EX)
                                      : set_record_lock(file, F_OFD_SETLK, F_WRLCK);
    };
    const auto run_during_outage = [&](const ForkedProcess& process) {
      ASSERT_TRUE(wait_until([&] { return process.read_state() == 'T'; }));
      begin_outage(SIGKILL);
      process.send_signal(SIGCONT);
      EXPECT_TRUE(wait_until([&] { return process.read_state() == 'T'; }));
      end_outage();
    };
    const ForkedProcess holder([&] {
      FileDescriptor file = open_file(mount_ / "file", O_RDWR | O_CREAT | O_CLOEXEC);
      set_lock(file, kind, F_WRLCK);
      raise(SIGSTOP);
      run_shell_checked("true");
      raise(SIGSTOP);
      file.reset();
      return raise(SIGSTOP);
    });
    run_during_outage(holder);
    EXPECT_EQ(try_lock(cluster_->get_mount(1)), EAGAIN);
    run_during_outage(holder);
    EXPECT_EQ(try_lock(mount_), 0);
  }
}

TEST_P(OutageTest, KnownDirectoryGivesEioOnlyIfAFurtherRequestIsCertain) {
  start_with_timeout("3s");
  const Path known = mount_ / "known";
  create_directories(known / "known");
  create_directory(mount_ / "sibling");
  const Path link = cluster_->get_directory() / "link";
  create_directory_symlink(known / ".", link);
  const auto try_rename = [](const Path& source, const Path& target, unsigned flags) {
    return get_call_errno(renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), flags));
  };
  begin_outage(SIGKILL);
  EXPECT_EQ(try_stat(known), EIO);
  EXPECT_EQ(try_open(known, O_RDONLY), EIO);
  EXPECT_EQ(try_open(known / "./file", O_RDONLY), EIO);
  EXPECT_EQ(try_open(known / "file.tmp", O_WRONLY | O_CREAT | O_EXCL), EIO);
  EXPECT_EQ(get_call_errno(utimensat(AT_FDCWD, (known / "file").c_str(), nullptr, 0)), EIO);
  EXPECT_EQ(get_call_errno(unlink((known / "known/file").c_str())), EIO);
  EXPECT_EQ(try_rename(known / "file.tmp", mount_ / "sibling/file", RENAME_NOREPLACE), EIO);
  EXPECT_EQ(try_rename(known, mount_ / "sibling/new", 0), EIO);
  EXPECT_EQ(try_rename(known, mount_ / "sibling", RENAME_EXCHANGE), EIO);

  EXPECT_EQ(try_open(known / ".", O_PATH), ENOMEM);
  EXPECT_EQ(try_open(known / "..", O_PATH), ENOMEM);
  EXPECT_EQ(try_open(link, O_PATH), ENOMEM);
  EXPECT_EQ(try_rename(known, mount_ / "sibling", RENAME_NOREPLACE), ENOMEM);
  EXPECT_EQ(try_rename(known, known / "known", 0), ENOMEM);
  end_outage();
}

TEST_P(OutageTest, IsReportedAndKeepsOpenFilesAndLocks) {
  start_with_timeout("3s");
  const FileDescriptor file = open_file(mount_ / "file", O_RDWR | O_CREAT);
  ASSERT_EQ(try_flock(file, LOCK_EX), 0);
  create_directory(mount_ / "known");
  begin_outage(SIGKILL);
  for (int count = 0; count < 200; ++count) ASSERT_EQ(try_stat(mount_ / "missing"), EIO);
  std::string metrics = read_metrics();
  EXPECT_THAT(metrics, HasSubstr("\npoolfs_mount_server_connected 0\n"));
  EXPECT_THAT(metrics, HasSubstr("\npoolfs_mount_server_timed_out 1\n"));
  EXPECT_THAT(metrics, HasSubstr("\npoolfs_mount_server_outages_total 1\n"));
  EXPECT_THAT(metrics, testing::ContainsRegex("\npoolfs_mount_timed_out_requests_total 20[0-9]\n"));
  EXPECT_GE(
      std::stod(wait_for_match([&] { return metrics; }, R"(\n\w+outage_seconds_total (\S+))")), 3);
  EXPECT_EQ(get_call_errno(mkdir((mount_ / "known/").c_str(), 0755)), ENOMEM);
  EXPECT_EQ(get_call_errno(mkdir((mount_ / "known/new").c_str(), 0755)), EIO);

  end_outage();
  write_all(file, "content");
  EXPECT_EQ(try_flock(open_file(cluster_->get_mount(1) / "file", O_RDWR), LOCK_EX), EAGAIN);
  EXPECT_THAT(read_metrics(), HasSubstr("\npoolfs_mount_server_connected 1\n"));
  const std::string log = read_log();
  EXPECT_THAT(log, HasSubstr("calls wait for the server for up to 3 s"));
  EXPECT_THAT(log, HasSubstr("calls fail until the server is back"));
  EXPECT_THAT(log, HasSubstr("reconnected after"));
  EXPECT_LT(std::ranges::count(log, '\n'), 20) << log;
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(OutageTest, get_remote_transports());

}  // namespace
}  // namespace poolfs::test
