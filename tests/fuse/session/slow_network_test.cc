// Signals and locks on a host whose memory server answers late, or not at all.
#include <dirent.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <csignal>
#include <thread>

#include "fuse/fixtures.h"
#include "remote/fault_proxy.h"
#include "support/result_assertions.h"
#include "support/shared_mapping.h"

namespace poolfs::test {
namespace {

using std::chrono::milliseconds;

// A third host at `slow_`, which reaches the memory server through `proxy_`.
class SlowNetworkTest : public TwoMountTest {
 protected:
  void SetUp() override {
    TwoMountTest::SetUp();
    if (IsSkipped()) return;
    proxy_.emplace(cluster_->get_pool_location());
    slow_ = cluster_->get_directory() / "slow";
    create_directory(slow_);
    // The daemon must not outlive a test process that crashes.
    daemon_ = REQUIRE(ChildProcess::spawn({"setpriv", "--pdeathsig=TERM", get_poolfs_binary(),
                                           "mount", proxy_->get_url(), slow_, "--foreground",
                                           "--fuse-transport", GetParam().fuse}));
    ASSERT_TRUE(wait_until([&] {
      return get_status(slow_).st_dev != get_status(slow_.parent_path()).st_dev;
    })) << daemon_->read_standard_error();
  }

  void TearDown() override {
    if (!daemon_) return;
    proxy_->set_delay({});
    daemon_->send_signal(SIGTERM);
    EXPECT_OK(daemon_->wait_for_exit(kCommandTimeout));
    umount2(slow_.c_str(), MNT_DETACH);
  }

  // Runs each call in a process of its own under a stream of signals, and expects all to succeed.
  static void expect_calls_survive(const std::vector<int>& signal_numbers,
                                   const std::map<std::string, std::function<int64_t()>>& calls) {
    install_signal_handler();
    std::map<std::string, ForkedProcess> processes;
    std::vector<ProcessHandle> handles;
    for (const auto& entry : calls) {
      const auto body = [&] { return get_call_errno(entry.second()); };
      const ForkedProcess& process = processes.try_emplace(entry.first, body).first->second;
      handles.push_back(REQUIRE(ProcessHandle::open(process.get_pid())));
    }
    const std::jthread sender([&](const std::stop_token& stop_token) {
      for (size_t round = 0; !stop_token.stop_requested(); ++round) {
        for (const ProcessHandle& handle : handles) {
          handle.send_signal(signal_numbers[round % signal_numbers.size()]);
        }
        std::this_thread::sleep_for(milliseconds(10));
      }
    });
    for (auto& [name, process] : processes) EXPECT_EQ(process.wait_for_exit(), 0) << name;
  }

  // Each call has a directory of its own, because the kernel serializes changes in one.
  std::map<std::string, std::function<int64_t()>> prepare_calls() {
    std::map<std::string, std::function<int64_t()>> calls;
    const auto add_call = [&](const char* name, int64_t (*call)(int directory, int file)) {
      create_directory(first_ / name);
      write_file(first_ / name / "file", "content");
      calls[name] = [path = slow_ / name, call]() -> int64_t {
        const int directory = open(path.c_str(), O_RDONLY);
        const int file = directory < 0 ? -1 : openat(directory, "file", O_RDWR);
        return file < 0 || call(directory, file) < 0 ? -1 : close(file);
      };
    };
    static std::array<char, 4096> buffer{};
    add_call("read", [](int, int file) -> int64_t { return read(file, buffer.data(), 10); });
    add_call("write", [](int, int file) -> int64_t { return write(file, "data", 4); });
    add_call("ftruncate", [](int, int file) -> int64_t { return ftruncate(file, 1); });
    add_call("fallocate", [](int, int file) -> int64_t { return fallocate(file, 0, 0, 10'000); });
    add_call("flock", [](int, int file) -> int64_t { return flock(file, LOCK_EX | LOCK_NB); });
    add_call("lockf", [](int, int file) -> int64_t { return lockf(file, F_TLOCK, 0); });
    add_call("mkdir", [](int parent, int) -> int64_t { return mkdirat(parent, "new", 0755); });
    add_call("unlink", [](int parent, int) -> int64_t { return unlinkat(parent, "file", 0); });
    add_call("create", [](int parent, int) -> int64_t {
      return openat(parent, "new", O_WRONLY | O_CREAT | O_EXCL, 0644);
    });
    add_call("rename",
             [](int parent, int) -> int64_t { return renameat(parent, "file", parent, "new"); });
    add_call("getdents", [](int directory, int) -> int64_t {
      return getdents64(directory, buffer.data(), buffer.size());
    });
    return calls;
  }

  // Calls `try_lock` on the first host, right after the slow host has closed a locked descriptor.
  void expect_close_releases_lock(LockKind kind,
                                  const std::function<int(const FileDescriptor&)>& try_lock) {
    write_file(first_ / "lock", "");
    for (const int delay : {4, 100}) {
      for (const auto& [flags, type] : {std::pair{O_RDWR, F_WRLCK}, {O_RDONLY, F_RDLCK}}) {
        SCOPED_TRACE(fmt::format("delay {} ms, access mode {}", delay, flags));
        const FileDescriptor contender = open_file(first_ / "lock", O_RDWR);
        proxy_->set_delay({});
        FileDescriptor holder = open_file(slow_ / "lock", flags);
        set_lock(holder, kind, type);
        EXPECT_EQ(try_lock(contender), EAGAIN);
        proxy_->set_delay(milliseconds(delay));
        holder.reset();
        EXPECT_EQ(try_lock(contender), 0);
      }
    }
  }

  std::optional<FaultProxy> proxy_;
  Path slow_;

 private:
  std::unique_ptr<ChildProcess> daemon_;
};

TEST_P(SlowNetworkTest, HandledSignalFailsNoCall) {
  const auto calls = prepare_calls();
  proxy_->set_delay(milliseconds(600));
  expect_calls_survive({SIGUSR1}, calls);
}

TEST_P(SlowNetworkTest, StopAndContinueFailNoCall) {
  const auto calls = prepare_calls();
  proxy_->set_delay(milliseconds(600));
  expect_calls_survive({SIGSTOP, SIGCONT}, calls);
}

TEST_P(SlowNetworkTest, GlobMatchesEveryFileWhileChildrenExit) {
  create_directory(first_ / "directory");
  for (int index = 0; index < 300; ++index) {
    write_file(first_ / "directory" / std::to_string(index), "");
  }
  proxy_->set_delay(milliseconds(300));
  EXPECT_EQ(run_shell_checked(R"(
      for duration in $(seq 0.1 0.1 3); do sleep "$duration" & done
      set -- "$1"/directory/*
      wait
      echo $#)",
                              {slow_}),
            "300\n");
}

TEST_P(SlowNetworkTest, CloseReleasesAFlockLock) {
  expect_close_releases_lock(LockKind::kFlock,
                             [](const FileDescriptor& file) { return try_flock(file, LOCK_EX); });
}

TEST_P(SlowNetworkTest, CloseReleasesRecordAndOpenFileDescriptionLocks) {
  for (const LockKind kind : {LockKind::kRecord, LockKind::kOpenFileDescription}) {
    for (const int command : {F_SETLK, F_OFD_SETLK}) {
      SCOPED_TRACE(fmt::format("{}, then command {}", get_lock_name(kind), command));
      expect_close_releases_lock(kind, [&](const FileDescriptor& file) {
        return set_record_lock(file, command, F_WRLCK);
      });
    }
  }
}

TEST_P(SlowNetworkTest, QueryFindsNoLockAfterClose) {
  for (const int command : {F_GETLK, F_OFD_GETLK}) {
    SCOPED_TRACE(fmt::format("command {}", command));
    expect_close_releases_lock(LockKind::kOpenFileDescription, [&](const FileDescriptor& file) {
      struct flock query {};
      query.l_type = F_WRLCK;
      check_call(fcntl(file.get(), command, &query), "fcntl");
      return query.l_type == F_UNLCK ? 0 : EAGAIN;
    });
  }
}

TEST_P(SlowNetworkTest, ExitReleasesAFlockLock) {
  const FileDescriptor contender = open_file(first_ / "lock", O_RDWR | O_CREAT);
  proxy_->set_delay(milliseconds(100));
  ASSERT_EQ(run_in_process([&] { return flock(open((slow_ / "lock").c_str(), O_RDWR), LOCK_EX); }),
            0);
  EXPECT_EQ(try_flock(contender, LOCK_EX), 0);
}

TEST_P(SlowNetworkTest, CloseOfADuplicateKeepsAFlockLock) {
  const FileDescriptor holder = open_file(slow_ / "lock", O_RDWR | O_CREAT);
  ASSERT_EQ(try_flock(holder, LOCK_EX), 0);
  proxy_->set_delay(milliseconds(100));
  close(dup(holder.get()));
  EXPECT_EQ(try_flock(open_file(first_ / "lock", O_RDWR), LOCK_EX), EWOULDBLOCK);
}

TEST_P(SlowNetworkTest, AnotherHostMapsAFileRightAfterItWasUnmapped) {
  if (!check_shared_mapping_support(first_)) return;
  write_file(first_ / "file", "..");
  proxy_->set_delay(milliseconds(100));
  // munmap() waits for the proxy while it locks the address space, so they need two processes.
  ForkedProcess writer(
      [&] { return SharedMapping(open_file(slow_ / "file", O_RDWR), 2).try_store(0, 'a'); });
  ASSERT_EQ(writer.wait_for_exit(), 0);
  SharedMapping(open_file(first_ / "file", O_RDWR), 2).store_byte(1, 'b');
  EXPECT_EQ(read_file(second_ / "file"), "ab");
}

TEST_P(SlowNetworkTest, FaultWaitsForTheMappingLockOfASlowHost) {
  if (!check_shared_mapping_support(first_)) return;
  write_file(first_ / "file", "..");
  const SharedMapping holder(open_file(slow_ / "file", O_RDWR), 2);
  // A fault may lock the address space while it waits for the proxy, so each has its own process.
  ASSERT_EQ(run_in_process([&] { return holder.try_store(0, 'a'); }), 0);
  proxy_->set_delay(milliseconds(400));
  const auto load_first_byte = [&] {
    const char value = SharedMapping(open_file(first_ / "file", O_RDWR), 2).load_byte(0);
    return value == 'a' ? 0 : 1;
  };
  EXPECT_EQ(run_in_process(load_first_byte), 0);
  proxy_->set_delay({});
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(SlowNetworkTest, get_remote_transports());

class ServerOutageTest : public TwoMountTest {
 protected:
  TestClusterOptions get_cluster_options() override {
    return {.extra_arguments = {kNoReconnectTimeout}};
  }

  // Returns once the process waits in mkdirat() for the killed server. It exits with 0 or the
  // errno.
  std::unique_ptr<ForkedProcess> start_caller(const std::string& name) {
    auto caller = std::make_unique<ForkedProcess>([&] {
      install_signal_handler();
      const rlimit no_core_dump{};
      setrlimit(RLIMIT_CORE, &no_core_dump);
      // A shell starts its background jobs with SIGQUIT ignored.
      signal(SIGQUIT, SIG_DFL);
      return get_call_errno(mkdirat(AT_FDCWD, (first_ / name).c_str(), 0755));
    });
    EXPECT_TRUE(wait_until([&] { return caller->is_in_system_call(SYS_mkdirat); }));
    return caller;
  }

  static void send_handled_signal(const ForkedProcess& caller) {
    caller.send_signal(SIGUSR1);
    EXPECT_TRUE(wait_until([&] { return caller.is_uninterruptible(); }));
  }

  static bool wait_for_exit(const ForkedProcess& caller, milliseconds timeout) {
    return REQUIRE(ProcessHandle::open(caller.get_pid())).wait_for_exit(timeout);
  }

  // SIGQUIT dumps core, so the kernel does not turn it into SIGKILL.
  void expect_fatal_signals_end_calls(bool follows_handled_signal) {
    for (const int signal_number : {SIGKILL, SIGTERM, SIGQUIT}) {
      cluster_->kill_server();
      const auto caller = start_caller(std::to_string(signal_number));
      if (follows_handled_signal) send_handled_signal(*caller);
      caller->send_signal(signal_number);
      EXPECT_TRUE(wait_for_exit(*caller, std::chrono::seconds(30))) << "signal " << signal_number;
      cluster_->restart_server();
      EXPECT_EQ(caller->wait_for_exit(), 128 + signal_number);
    }
  }
};

TEST_P(ServerOutageTest, CallOutlastsAHandledSignal) {
  cluster_->kill_server();
  const auto caller = start_caller("directory");
  send_handled_signal(*caller);
  EXPECT_FALSE(wait_for_exit(*caller, std::chrono::seconds(2)));
  cluster_->restart_server();
  EXPECT_EQ(caller->wait_for_exit(), 0);
  EXPECT_TRUE(is_directory(second_ / "directory"));
}

TEST_P(ServerOutageTest, CloseOfAFileThatWasReadDoesNotWait) {
  write_file(second_ / "file", "content");
  // A recent write counts as a use, and then a read has no time to store.
  std::this_thread::sleep_for(milliseconds(1100));
  const FileDescriptor file = open_file(first_ / "file", O_RDONLY);
  EXPECT_EQ(read_range(file, 0, 100), "content");
  cluster_->kill_server();
  // It closes the descriptor that it inherits.
  ForkedProcess child([] { return 0; });
  EXPECT_TRUE(wait_for_exit(child, std::chrono::seconds(20)));
  cluster_->restart_server();
  EXPECT_EQ(child.wait_for_exit(), 0);
}

TEST_P(ServerOutageTest, FatalSignalEndsACall) { expect_fatal_signals_end_calls(false); }

// The kernel sends only one INTERRUPT for a request.
TEST_P(ServerOutageTest, FatalSignalAfterAHandledOneEndsACall) {
  expect_fatal_signals_end_calls(true);
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(ServerOutageTest, get_remote_transports());

}  // namespace
}  // namespace poolfs::test
