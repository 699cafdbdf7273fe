// Linux 6.1 and 6.12 treat a failed revalidation as a removed name: they unhash the directory,
// which breaks getcwd(), and detach the mounts below it. No failure of one caller may have that
// effect.
#include <sys/mount.h>
#include <sys/syscall.h>

#include <csignal>

#include "fuse/fixtures.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

// A process works in private/work on the first host, and a tmpfs is mounted below that.
class FailedLookupTest : public MultiUserTest {
 protected:
  void SetUp() override {
    MultiUserTest::SetUp();
    if (IsSkipped()) return;
    work_ = first_ / "private/work";
    create_directories(work_ / "mounted");
    ASSERT_EQ(chmod((first_ / "private").c_str(), 0700), 0);
    ASSERT_EQ(mount("tmpfs", (work_ / "mounted").c_str(), "tmpfs", 0, nullptr), 0);
    resident_.emplace([&] {
      current_path(work_);
      return static_cast<int>(syscall(SYS_ppoll, nullptr, 0, nullptr, nullptr, 0));
    });
    ASSERT_TRUE(wait_until([&] { return resident_->is_in_system_call(SYS_ppoll); }));
  }

  void TearDown() override {
    resident_.reset();
    umount2((work_ / "mounted").c_str(), MNT_DETACH);
  }

  // Sends no request. The link ends in " (deleted)" if getcwd() fails.
  void expect_directory_is_intact() {
    EXPECT_EQ(std::filesystem::read_symlink(fmt::format("/proc/{}/cwd", resident_->get_pid())),
              work_);
    EXPECT_TRUE(read_file("/proc/self/mounts").find((work_ / "mounted ").native()) !=
                std::string::npos)
        << "the mount below " << work_ << " is detached";
  }

  // Returns once the process has received SIGKILL during a lookup of `work_`.
  std::unique_ptr<ForkedProcess> start_killed_caller() {
    auto caller = std::make_unique<ForkedProcess>([&] { return try_open(work_, O_PATH); });
    EXPECT_TRUE(wait_until([&] { return caller->is_in_system_call(SYS_openat); }));
    caller->send_signal(SIGKILL);
    return caller;
  }

  Path work_;

 private:
  std::optional<ForkedProcess> resident_;
};

TEST_P(FailedLookupTest, DeniedLookupChangesNothing) {
  EXPECT_EQ(run_as_user({}, [&] { return try_stat(work_); }), EACCES);
  expect_directory_is_intact();
}

TEST_P(FailedLookupTest, LookupsThatRaceWithAChangeOfModeChangeNothing) {
  const ForkedProcess changer([&] {
    for (mode_t mode = 0700;; mode ^= 0055) chmod((second_ / "private").c_str(), mode);
    return 0;
  });
  const auto look_up_directory = [&] {
    int previous_code = 0;
    for (int change_count = 0; change_count < 200;) {
      const int code = try_stat(work_);
      if (code != 0 && code != EACCES) return code;
      if (std::exchange(previous_code, code) != code) ++change_count;
    }
    return 0;
  };
  EXPECT_EQ(run_as_user({}, look_up_directory), 0);
  expect_directory_is_intact();
}

POOLFS_INSTANTIATE_MOUNT_TEST(FailedLookupTest);

// Without --allow-other, no permission check precedes the lookup, so the lookup is what fails.
class SingleUserFailedLookupTest : public FailedLookupTest {
 protected:
  TestClusterOptions get_cluster_options() override {
    return {.host_count = 1, .extra_arguments = {kNoReconnectTimeout}};
  }

  // The host can never use the pool again, like one that was fenced and cannot rejoin.
  void replace_pool() {
    const Path pool = cluster_->get_directory() / "pool";
    cluster_->kill_server();
    remove_host_state_files(pool);
    remove(pool);
    run_poolfs_checked({"mkfs", pool, "--size=128M"});
    cluster_->restart_server();
  }
};

TEST_P(SingleUserFailedLookupTest, CallerThatIsKilledWhileTheDaemonIsPausedChangesNothing) {
  cluster_->pause_host(0);
  const auto caller = start_killed_caller();
  cluster_->resume_host(0);
  EXPECT_EQ(caller->wait_for_exit(), 128 + SIGKILL);
  expect_directory_is_intact();
}

TEST_P(SingleUserFailedLookupTest, CallerThatIsKilledWhileTheServerIsDownChangesNothing) {
  cluster_->kill_server();
  EXPECT_EQ(start_killed_caller()->wait_for_exit(), 128 + SIGKILL);
  cluster_->restart_server();
  expect_directory_is_intact();
}

TEST_P(SingleUserFailedLookupTest, LookupThatFailsWithEioChangesNothing) {
  replace_pool();
  EXPECT_EQ(try_stat(work_), EIO);
  expect_directory_is_intact();
}

TEST_P(SingleUserFailedLookupTest, HostWithoutItsPoolConfirmsNoDirectory) {
  create_directory(first_ / "known");
  const FileDescriptor known = open_file(first_ / "known", O_PATH);
  replace_pool();
  EXPECT_EQ(get_call_errno(mkdir((first_ / "known").c_str(), 0755)), EIO);
  EXPECT_EQ(get_call_errno(mkdir(work_.c_str(), 0755)), ENOMEM);
  expect_directory_is_intact();
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(SingleUserFailedLookupTest, get_remote_transports());

}  // namespace
}  // namespace poolfs::test
