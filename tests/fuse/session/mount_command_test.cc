#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>

#include "frontend/fuse/session/kernel_session.h"
#include "frontend/fuse/uring/buffer_budget.h"
#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

class MountCommandTest : public MountTest {
 protected:
  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped()) return;
    const TestCluster& cluster = start_cluster({.host_count = 1});
    location_ = cluster.get_pool_location();
    write_file(cluster.get_mount(0) / "file", "content");
    create_directory(mount_point_);
  }

  void TearDown() override { unmount(); }

  std::vector<std::string> make_command(const std::vector<std::string>& options = {}) {
    std::vector<std::string> command = {"mount", location_, mount_point_ / "", "--fuse-transport",
                                        GetParam().fuse};
    command.insert(command.end(), options.begin(), options.end());
    return command;
  }

  std::unique_ptr<ChildProcess> mount_in_foreground() {
    auto daemon = spawn_poolfs(make_command({"--foreground"}));
    EXPECT_TRUE(wait_until(
        [&] { return daemon->read_standard_error().find("mounted") != std::string::npos; }));
    return daemon;
  }

  void unmount() { run_shell(R"(fusermount3 -u -z "$1")", {mount_point_}); }

  int count_mounts() {
    std::ifstream table("/proc/self/mounts");
    int mount_count = 0;
    for (std::string line; std::getline(table, line);) {
      if (line.find(directory_.get_path()) != std::string::npos) ++mount_count;
    }
    return mount_count;
  }

  TemporaryDirectory directory_;
  Path mount_point_ = directory_.get_path() / "mount, \"point\"\n\xff";
  std::string location_;
};

TEST_P(MountCommandTest, ReturnsOnceTheMountIsReady) {
  run_poolfs_checked(make_command({"--read-only"}));
  EXPECT_EQ(read_file(mount_point_ / "file"), "content");
  EXPECT_EQ(try_open(mount_point_ / "file", O_WRONLY), EROFS);
  struct statvfs status {};
  ASSERT_EQ(statvfs(mount_point_.c_str(), &status), 0);
  EXPECT_EQ(status.f_flag & (ST_NODEV | ST_NOSUID), ST_NODEV | ST_NOSUID);
  EXPECT_EQ(status.f_namemax, kMaxNameLength);

  const ProcessResult second_mount = run_poolfs(make_command());
  EXPECT_EQ(second_mount.exit_status, 1);
  EXPECT_THAT(second_mount.standard_error, HasSubstr("already a poolfs mount"));
}

TEST_P(MountCommandTest, NamesItsTransportInTheLogAndInStatus) {
  const auto daemon = mount_in_foreground();
  const std::string transport = GetParam().fuse == "uring" ? "io_uring" : "/dev/fuse";
  EXPECT_THAT(daemon->read_standard_error(), HasSubstr("over " + transport));
  EXPECT_THAT(run_poolfs_checked({"status", location_}),
              HasSubstr(transport + " on " + directory_.get_path().native()));
}

using UringMountCommandTest = MountCommandTest;
POOLFS_INSTANTIATE_MOUNT_TEST_ON(UringMountCommandTest, (std::vector<MountTransports>{
                                                            {"mmap", "uring"}, {"tcp", "uring"}}));

TEST_P(UringMountCommandTest, NamesTheRemedyIfIoUringIsRefused) {
  std::optional<ProcessResult> result;
  // A seccomp filter applies to the calling thread and its children.
  std::jthread([&] {
    auto filter =
        std::to_array<sock_filter>({BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_uring_setup, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)});
    const sock_fprog program{filter.size(), filter.data()};
    if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0) return;
    result = run_poolfs({"mount", location_, mount_point_});
  }).join();
  if (!result) GTEST_SKIP() << "a seccomp filter that permits fusermount3 needs CAP_SYS_ADMIN";
  ASSERT_EQ(result->exit_status, 0) << result->standard_error;
  const auto has_remedy = AllOf(HasSubstr("/dev/fuse (the faster io_uring transport is off"),
                                HasSubstr("seccomp profile"));
  EXPECT_THAT(result->standard_error, has_remedy);
  EXPECT_THAT(run_poolfs_checked({"status", location_}), has_remedy);
}

TEST_P(UringMountCommandTest, FailsUnlessEveryPossibleCpuHasAQueue) {
  if (geteuid() != 0) GTEST_SKIP() << "a bind mount needs root";
  const auto expect_error = [&](const std::string& cpu_list, const std::string& cause) {
    const Path list_path = directory_.get_path() / "possible";
    write_file(list_path, cpu_list);
    const ProcessResult result =
        run_shell(R"(exec unshare --mount sh -ec '
        mount --bind "$1" /sys/devices/system/cpu/possible
        "$2" mount "$3" "$4" --fuse-transport uring
        umount --lazy "$4"' sh "$@")",
                  {list_path, get_poolfs_binary(), location_, mount_point_});
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.standard_error, HasSubstr(cause));
  };
  expect_error("", "cannot read the CPU list");
  const int64_t cpu_count = sysconf(_SC_NPROCESSORS_CONF);
  expect_error(fmt::format("0,1-{}\n", cpu_count),
               fmt::format("cannot register the io_uring queue of CPU {}:", cpu_count));
}

TEST(UringRequirementTest, NamesTheCommandOnlyIfTheKernelHasTheParameter) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "enable_uring";
  EXPECT_THAT(fuse::describe_uring_requirement(path), HasSubstr("needs Linux 6.14"));
  write_file(path, "N\n");
  EXPECT_THAT(fuse::describe_uring_requirement(path), HasSubstr("sudo tee " + path.native()));
}

TEST_P(MountCommandTest, SigtermUnmountsDespiteOpenFilesAndWaiters) {
  const auto daemon = mount_in_foreground();
  const FileDescriptor file = open_file(mount_point_ / "file", O_RDWR);
  ASSERT_EQ(set_record_lock(file, F_SETLK, F_WRLCK), 0);
  ForkedProcess waiter(
      [&] { return set_record_lock(open_file(mount_point_ / "file", O_RDWR), F_SETLKW, F_WRLCK); });
  ASSERT_TRUE(wait_until([&] { return waiter.is_in_system_call(SYS_fcntl); }));

  daemon->send_signal(SIGTERM);
  EXPECT_EQ(daemon->wait_for_exit(kCommandTimeout).value().exit_status, 0);
  EXPECT_EQ(count_mounts(), 0);
  EXPECT_THAT(waiter.wait_for_exit(), testing::AnyOf(ENOTCONN, ECONNABORTED));
  const auto next_daemon = mount_in_foreground();
  EXPECT_EQ(set_record_lock(open_file(mount_point_ / "file", O_RDWR), F_SETLK, F_WRLCK), 0);
}

TEST_P(MountCommandTest, DaemonExitsAfterAnUnmount) {
  const auto daemon = mount_in_foreground();
  unmount();
  EXPECT_EQ(daemon->wait_for_exit(kCommandTimeout).value().exit_status, 0);
}

TEST_P(MountCommandTest, DetachedDaemonLeavesItsSuccessorMounted) {
  const auto daemon = mount_in_foreground();
  const FileDescriptor file = open_file(mount_point_ / "file", O_RDONLY);
  unmount();
  const auto successor = mount_in_foreground();
  daemon->send_signal(SIGTERM);
  EXPECT_EQ(daemon->wait_for_exit(kCommandTimeout).value().exit_status, 0);
  EXPECT_EQ(read_file(mount_point_ / "file"), "content");
}

TEST_P(MountCommandTest, RestartClearsTheStaleMount) {
  mount_in_foreground().reset();
  EXPECT_THAT(try_stat(mount_point_), testing::AnyOf(ENOTCONN, ECONNABORTED, ECANCELED));
  const auto daemon = mount_in_foreground();
  EXPECT_EQ(read_file(mount_point_ / "file"), "content");
  EXPECT_EQ(count_mounts(), 1);
}

POOLFS_INSTANTIATE_MOUNT_TEST(MountCommandTest);

using DaemonMemoryTest = MountTest;

TEST_P(DaemonMemoryTest, IdleBuffersShrinkToTheBudget) {
  const TestCluster& cluster = start_cluster({.host_count = 1});
  const Path path = cluster.get_mount(0) / "file";
  const std::string content(fuse::kMaxPayloadSize, 'x');
  // Counts the payload buffers: the mappings without huge pages whose size is a few megabytes.
  const auto get_buffer_size = [&] {
    const char* script = R"(awk '/^Size/ { size = $2 } /^Anonymous/ { resident = $2 }
        /^VmFlags.* nr .*nh/ && size < 262144 { sum += resident }
        END { print sum + 0 }' "/proc/$1/smaps")";
    return std::stoull(run_shell(script, {std::to_string(cluster.get_host_pid(0))}).standard_output)
           << 10;
  };
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(run_in_process([&] {
                for (unsigned index = 0; index < std::thread::hardware_concurrency(); ++index) {
                  cpu_set_t cpus{};
                  CPU_SET(index, &cpus);
                  sched_setaffinity(0, sizeof(cpus), &cpus);
                  write_file(path, content);
                  if (read_range(open_file(path, O_RDONLY), 0, content.size()) != content) return 1;
                }
                return 0;
              }),
              0);
    EXPECT_TRUE(wait_until([&] {
      return get_buffer_size() <= fuse::BufferBudget::kRetainedSize + fuse::kMaxPayloadSize;
    }));
    EXPECT_GT(get_buffer_size(), fuse::kMaxPayloadSize / 2);
  }
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(DaemonMemoryTest,
                                 (std::vector<MountTransports>{{"mmap", "uring"}}));

TEST(MountErrorTest, NamesTheCause) {
  const TemporaryDirectory directory;
  const Path& root = directory.get_path();
  write_file(root / "text", std::string(1 << 20, 'x'));
  const auto expect_error = [](const std::vector<std::string>& command, int exit_status,
                               const std::string& cause) {
    const ProcessResult result = run_poolfs(command);
    EXPECT_EQ(result.exit_status, exit_status);
    EXPECT_THAT(result.standard_error, HasSubstr(cause));
  };
  expect_error({"mount", root / "absent", root}, 1, "absent");
  expect_error({"mount", root / "text", root}, 1, "not a poolfs");
  expect_error({"mount", root / "text", root / "absent"}, 1, "mount point");
  expect_error({"mount", root / "text", root / "text"}, 1, "Not a directory");
  expect_error({"mount", root / "text", root, "--fuse-transport", "fast"}, 2, "uring");
  expect_error({"pin", root}, 1, "not on a poolfs mount");
}

}  // namespace
}  // namespace poolfs::test
