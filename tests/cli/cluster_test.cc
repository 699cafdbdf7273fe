#include <gmock/gmock.h>

#include <csignal>

#include "common/net/socket_address.h"
#include "support/test_cluster.h"

namespace poolfs {
namespace {

using testing::HasSubstr;
using ClusterTest = MountTest;

bool has_mount_under(const std::filesystem::path& directory) {
  return read_file("/proc/self/mountinfo").find(" " + directory.string()) != std::string::npos;
}

TEST_P(ClusterTest, FortyEightHostsShareOnePool) {
  const TestCluster& cluster = start_cluster({.host_count = 48, .size = "512M"});
  for (int host = 0; host < 48; ++host) {
    write_file(cluster.get_mount(host) / std::to_string(host), std::to_string(host));
  }
  for (int host = 0; host < 48; ++host) {
    EXPECT_EQ(read_file(cluster.get_mount(47 - host) / std::to_string(host)), std::to_string(host));
  }
}

TEST_P(ClusterTest, RestartsRunningPausedAndKilledHosts) {
  const TestCluster& cluster = start_cluster({.host_count = 3});
  write_file(cluster.get_mount(0) / "file", "content");
  cluster.pause_host(1);
  cluster.kill_host(2);
  for (int host = 0; host < 3; ++host) {
    const pid_t old_pid = cluster.get_host_pid(host);
    cluster.restart_host(host);
    EXPECT_NE(cluster.get_host_pid(host), old_pid);
    EXPECT_EQ(read_file(cluster.get_mount(host) / "file"), "content");
  }
  EXPECT_THAT(
      run_poolfs({"cluster", "restart", cluster.get_directory(), "--host", "3"}).standard_error,
      HasSubstr("there is no host 3"));
}

TEST_P(ClusterTest, DownHandlesPausedKilledAndBusyHosts) {
  const TestCluster& cluster = start_cluster({.host_count = 3});
  const std::filesystem::path busy_directory = cluster.get_mount(0);
  const auto user = ChildProcess::spawn({"env", "-C", busy_directory, "sleep", "600"}).value();
  const std::string user_directory = fmt::format("/proc/{}/cwd", user->get_pid());
  ASSERT_TRUE(
      wait_until([&] { return std::filesystem::read_symlink(user_directory) == busy_directory; }));
  const ProcessHandle paused_host = ProcessHandle::open(cluster.get_host_pid(1)).value();
  cluster.pause_host(1);
  cluster.kill_host(2);

  run_poolfs_checked({"cluster", "down", cluster.get_directory()});
  EXPECT_TRUE(paused_host.wait_for_exit({}));
  EXPECT_FALSE(has_mount_under(cluster.get_directory()));
}

TEST_P(ClusterTest, UpRefusesARunningClusterAndKeepsAnExistingPool) {
  const TestCluster& cluster = start_cluster();
  write_file(cluster.get_mount(0) / "file", "content");
  std::vector<std::string> up = {"cluster", "up", cluster.get_directory() / "", "--hosts=1"};
  EXPECT_THAT(run_poolfs(up).standard_error, HasSubstr("already running"));

  run_poolfs_checked({"cluster", "down", cluster.get_directory()});
  up.emplace_back("--size=64M");
  EXPECT_THAT(run_poolfs(up).standard_error, HasSubstr("--force"));
  up.pop_back();
  run_poolfs_checked(up);
  EXPECT_EQ(read_file(cluster.get_mount(0) / "file"), "content");
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(ClusterTest, get_pool_transports());

TEST(Cluster, DownDoesNotSignalAReusedPid) {
  const TestCluster cluster({}, {.host_count = 1});
  cluster.kill_host(0);
  const auto other_process = ChildProcess::spawn({"sleep", "600"}).value();
  write_file(cluster.get_directory() / "host0.pid", std::to_string(other_process->get_pid()));
  run_poolfs_checked({"cluster", "down", cluster.get_directory()});
  other_process->send_signal(SIGUSR1);
  EXPECT_EQ(other_process->wait_for_exit(kCommandTimeout).value().exit_status, 128 + SIGUSR1);
}

TEST(Cluster, HostsContinueAfterAServerRestart) {
  const TestCluster cluster({.pool = "tcp"});
  write_file(cluster.get_mount(0) / "file", "content");
  cluster.kill_server();
  cluster.restart_server();
  EXPECT_EQ(read_file(cluster.get_mount(1) / "file"), "content");
  cluster.kill_server();  // `down` must also work without it.
}

TEST(Cluster, ServerRestartsWhileItsPortIsInUseOnLocalhost) {
  const TestCluster cluster({.pool = "tcp"}, {.host_count = 1});
  const uint16_t port = split_address(cluster.get_pool_location()).value().port;
  cluster.kill_server();
  SocketAddress address = resolve_address(fmt::format("127.0.0.1:{}", port)).value().front();
  const Result<FileDescriptor> listener = open_listener(address);
  ASSERT_TRUE(listener || listener.error().code == EADDRINUSE);
  EXPECT_NO_THROW(cluster.restart_server());
}

TEST(Cluster, FailedUpReportsTheCauseAndLeavesNothingRunning) {
  const TemporaryDirectory directory;
  const ProcessResult result =
      run_poolfs({"cluster", "up", directory.get_path(), "--hosts=2", "--size=64M",
                  "--transport=tcp", "--mount-option=--no-such-option"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("--no-such-option"));
  // mkfs refuses a pool that a server still has open.
  run_poolfs_checked({"mkfs", directory.get_path() / "pool", "--size=64M", "--force"});
}

TEST(Cluster, AcceptsAnyDirectoryName) {
  const TemporaryDirectory directory;
  EXPECT_EQ(run_shell_checked(R"(
      cd "$2"
      trap '"$1" cluster down "$3"' EXIT
      "$1" cluster up "$3" --hosts 2 --size 64M >/dev/null
      echo -n content >"$3/host0/file"
      xargs kill -KILL <"$3/host1.pid"
      "$1" cluster restart "$3" --host 1
      cat "$3/host1/file")",
                              {get_poolfs_binary(), directory.get_path(), "a b,\"c\"\n\xff"}),
            "content");
  EXPECT_FALSE(has_mount_under(directory.get_path()));
}

TEST(TestCluster, WatchdogCleansUpAfterACrash) {
  const TemporaryDirectory directory;
  const auto crash_with_cluster = [&] {
    const TestCluster cluster({});
    write_file(directory.get_path() / "name", cluster.get_directory().string());
    cluster.pause_host(0);
    raise(SIGKILL);
  };
  EXPECT_EXIT(crash_with_cluster(), testing::KilledBySignal(SIGKILL), "");
  const std::filesystem::path cluster_directory = read_file(directory.get_path() / "name");
  EXPECT_TRUE(wait_until([&] { return !exists(cluster_directory); }));
  EXPECT_FALSE(has_mount_under(cluster_directory));
}

}  // namespace
}  // namespace poolfs
