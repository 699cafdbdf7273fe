#include <gmock/gmock.h>

#include "frontend/run/server/call_counts.h"
#include "support/system_calls.h"
#include "support/test_cluster.h"

namespace poolfs::test {
namespace {

using run::CallRoute;
using run::Operation;
using testing::HasSubstr;

run::CallCounts get_call_counts(const Path& mount) {
  return run::get_call_counts(open_file(mount, O_RDONLY).get()).value();
}

uint64_t count_served_calls(const Path& mount, Operation operation) {
  return get_call_counts(mount).get_count(CallRoute::kChannel, operation);
}

// The daemon leaves the open of an existing file to the mount.
uint64_t count_declined_opens(const Path& mount) {
  return get_call_counts(mount).get_count(CallRoute::kFallback, Operation::kCheckAbsence);
}

class RunTest : public MountTest {
 protected:
  using MinimumCounts = std::map<Operation, uint64_t>;

  void SetUp() override {
    MountTest::SetUp();
    setenv("POOLFS_RUN_THRESHOLD", "0", 1);
    setenv("POOLFS_RUN_TIMEOUT_MS", "3600000", 1);
    if (geteuid() != 0)
      GTEST_SKIP() << "the scenarios change users and mounts, which requires root";
    cluster_ =
        &start_cluster({.host_count = 1, .extra_arguments = {"--mount-option=--allow-other"}});
    mount_ = cluster_->get_mount(0);
  }

  // The scenario must print the same as without the library, which must serve `minimum_counts`.
  void check_scenario(const std::string& name, MinimumCounts minimum_counts) {
    SCOPED_TRACE(name);
    const Path directory = mount_ / "scenario";
    const auto reset_directory = [&] {
      std::filesystem::remove_all(directory);
      std::filesystem::create_directory(directory);
    };
    reset_directory();
    const std::string expected =
        run_shell_checked(R"(exec "$@")", {SCENARIO_PROGRAM, name, directory});
    reset_directory();
    for (auto& entry : minimum_counts) entry.second += count_served_calls(mount_, entry.first);
    EXPECT_EQ(run_poolfs_checked({"run", SCENARIO_PROGRAM, name, directory}), expected);
    for (const auto& [operation, count] : minimum_counts) {
      EXPECT_GE(count_served_calls(mount_, operation), count) << static_cast<int>(operation);
    }
  }

  // The daemon must serve the open of a missing file, and decline that of an existing file, for
  // each sample. That shows that the process is attached.
  void check_samples(const std::string& name, uint64_t sample_count) {
    const uint64_t declined_count = count_declined_opens(mount_);
    check_scenario(name, {{Operation::kCheckAbsence, sample_count}});
    EXPECT_GE(count_declined_opens(mount_), declined_count + sample_count) << name;
  }

  TestCluster* cluster_ = nullptr;
  Path mount_;
};
POOLFS_INSTANTIATE_MOUNT_TEST_ON(RunTest, get_pool_transports());

TEST_P(RunTest, ServesPaths) {
  check_scenario(
      "paths",
      {{Operation::kGetStatus, 15}, {Operation::kCheckAccess, 12}, {Operation::kReadLink, 4}});
  check_scenario("times", {{Operation::kGetStatus, 6}});
  check_scenario("relative_paths", {{Operation::kCheckAbsence, 3}, {Operation::kCheckAccess, 2}});
  check_samples("invalid_buffers", 2);
  check_scenario("invalid_paths", {{Operation::kCheckAccess, 1}});
}

TEST_P(RunTest, ServesOnlyMissesOfOpenAndFopen) {
  check_samples("transfers", 6);
  check_samples("streams", 5);
}

TEST_P(RunTest, DescriptorsReachTheKernel) {
  check_samples("duplication", 3);
  check_samples("unserved_calls", 7);
  check_samples("changed_names", 3);
  check_samples("children", 6);
  check_samples("socket_transfer", 1);
  check_samples("record_locks", 1);
  check_samples("private_descriptors", 3);
  check_samples("descriptor_limit", 1);
}

TEST_P(RunTest, CallsMayBypassTheLibrary) {
  check_samples("inline_system_calls", 4);
  check_samples("handler_mask_set_inline", 1);
  check_samples("trap_signal", 2);
  check_samples("dynamic_loading", 2);
}

TEST_P(RunTest, OpenFileOutlivesItsDirectory) { check_samples("removed_directory", 3); }

TEST_P(RunTest, ProcShowsNoInternalNames) {
  check_samples("names_changed_by_child", 1);
  check_samples("unusual_removed_names", 2);
  check_samples("descriptor_listing", 1);
}

TEST_P(RunTest, SignalHandlersShareDescriptors) { check_samples("signal_handlers", 800); }

TEST_P(RunTest, ForkHandlerMayWaitForAnotherThread) { check_samples("fork_handlers", 1); }

TEST_P(RunTest, ThreadMayBlockSignalsWithoutLibc) {
  check_samples("thread_blocks_signals_inline", 1);
}

TEST_P(RunTest, KeepsCancellationPoints) { check_samples("cancellation", 3); }

using DeviceRunTest = RunTest;
POOLFS_INSTANTIATE_MOUNT_TEST_ON(DeviceRunTest, (std::vector{MountTransports{"mmap", "dev"}}));

TEST_P(DeviceRunTest, PluginConstructorMayWaitForAnotherThread) {
  check_samples("plugin_constructor", 1);
}

// Over io_uring, a process cannot exit while its daemon is paused.
TEST_P(DeviceRunTest, KilledProgramChangesNothingAfterItsExit) {
  write_file(mount_ / "daemon_pid", std::to_string(cluster_->get_host_pid(0)));
  run_poolfs_checked({"run", SCENARIO_PROGRAM, "killed_rename", mount_});
  ASSERT_TRUE(wait_until([&] { return get_call_counts(mount_).session_count == 0; }));
  EXPECT_GE(count_served_calls(mount_, Operation::kCheckAbsence), 1);
  EXPECT_EQ(try_stat(mount_ / "renamed"), ENOENT);
}

TEST_P(RunTest, FollowsTheStateOfTheProcess) {
  check_samples("mounts", 2);
  check_samples("changed_root", 1);
  check_samples("changed_user", 2);
  check_samples("limits", 1);
}

TEST_P(RunTest, GrantsNothingThatASandboxDenies) {
  check_samples("dropped_capabilities", 1);
  check_samples("seccomp", 1);
  check_samples("landlock", 5);
}

TEST_P(RunTest, ServesAMountThatItHasNotBeenToldOf) {
  run_poolfs_checked({"run", "env", "-u", "POOLFS_RUN_MOUNTS", "bash", "-c",
                      "for _ in {1..300}; do [[ ! -e $0/missing ]]; done", mount_});
  EXPECT_GE(count_served_calls(mount_, Operation::kGetStatus), 44);
}

TEST_P(RunTest, FirstCallsUseTheMount) {
  unsetenv("POOLFS_RUN_THRESHOLD");
  run_poolfs_checked(
      {"run", "bash", "-c", "for _ in {1..20}; do [[ ! -e $0/missing ]]; done", mount_});
  EXPECT_EQ(count_served_calls(mount_, Operation::kGetStatus), 8);
}

TEST_P(RunTest, DeadDaemonFailsCallsOnAnOpenFile) {
  write_file(mount_ / "daemon_pid", std::to_string(cluster_->get_host_pid(0)));
  const std::string output = run_poolfs_checked({"run", SCENARIO_PROGRAM, "dead_daemon", mount_});
  EXPECT_THAT(output, HasSubstr("futimens(fd, nullptr) = ENOTCONN"));
  EXPECT_THAT(output, HasSubstr("fchown(fd, 0, 0) = ENOTCONN"));
  EXPECT_THAT(output, HasSubstr("read(fd, bytes, 3) = ENOTCONN"));
  EXPECT_THAT(output, HasSubstr("fstat(fd, &status) = ENOTCONN"));
  EXPECT_THAT(output, HasSubstr("write(fd, \"reused\", 6) = 6"));
  cluster_->restart_host(0);
}

TEST(RunCommandTest, PassesArgumentsAndExitStatus) {
  const ProcessResult result = run_poolfs({"run", "--", "sh", "-c", R"(printf '<%s>' "$@"; exit 7)",
                                           "sh", "", "--", "-h", "[a,b]", "mount"});
  EXPECT_EQ(result.standard_output, "<><--><-h><[a,b]><mount>");
  EXPECT_EQ(result.exit_status, 7);
}

TEST(RunCommandTest, WarnsOnlyInASandbox) {
  EXPECT_EQ(run_poolfs({"run", "true"}).standard_error, "");
  const ProcessResult result =
      run_shell(R"(setpriv --no-new-privs "$1" run echo text)", {get_poolfs_binary()});
  EXPECT_EQ(result.standard_output, "text\n");
  EXPECT_THAT(result.standard_error, HasSubstr("warning: this process has no_new_privs"));
}

TEST(RunCommandTest, ReportsAMissingProgram) {
  const ProcessResult result = run_poolfs({"run", "no-such-program"});
  EXPECT_EQ(result.exit_status, 127);
  EXPECT_THAT(result.standard_error, HasSubstr("no-such-program"));
}

}  // namespace
}  // namespace poolfs::test
