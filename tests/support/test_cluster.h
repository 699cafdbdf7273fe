// Real mounts of one pool, made by `poolfs cluster`. Failures throw std::runtime_error.
#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <ostream>

#include "support/commands.h"
#include "support/paths.h"

namespace poolfs {

struct MountTransports {
  std::string pool = "mmap";  // A value of --transport.
  std::string fuse = "auto";  // A value of --fuse-transport.
};

void PrintTo(const MountTransports& transports, std::ostream* stream);

// `transport` is a value of --fuse-transport.
bool has_fuse_transport(std::string_view transport);
inline constexpr const char* kMissingUringMessage =
    "FUSE over io_uring needs Linux 6.14 and /sys/module/fuse/parameters/enable_uring set to Y";

// On a loaded machine, a false failover just before an injected fault would be a second failure.
inline constexpr std::chrono::seconds kTestFailoverTimeout{2};

// Returns once every member of the replicated pool at `url` can lose any one server.
void wait_for_redundancy(const std::string& url);

struct TestClusterOptions {
  int host_count = 2;
  int server_count = 1;  // Above 1, the pool is partitioned.
  int replica_count = 1;
  std::string size = "128M";
  // For `cluster up`: mkfs options, and --mount-option=--OPTION for each option of `mount`.
  std::vector<std::string> extra_arguments{};
  // After this time a watchdog process takes the cluster down, which fails blocked system calls.
  // It also does so at once if the test process dies.
  std::chrono::seconds timeout{300};
  bool should_check_pool = true;  // Destruction fails the test unless `fsck` exits with 0.
};

class TestCluster {
 public:
  explicit TestCluster(const MountTransports& transports, TestClusterOptions options = {});
  TestCluster(const TestCluster&) = delete;
  TestCluster& operator=(const TestCluster&) = delete;
  ~TestCluster();

  int get_host_count() const { return options_.host_count; }
  std::filesystem::path get_directory() const;
  std::filesystem::path get_mount(int host_index) const;
  // The POOL argument that the hosts use: the pool file, or tcp://HOST:PORT.
  std::string get_pool_location() const;
  pid_t get_host_pid(int host_index) const;
  pid_t get_server_pid() const;
  // The calls that `poolfs run` has served without FUSE since the host started.
  uint64_t count_emulated_calls(int host_index) const;
  // Waits until all hosts together hold `expected_count` files open in the pool. The kernel sends
  // RELEASE after close(2) has returned, and a remote host publishes it with its next heartbeat.
  void wait_for_open_file_count(uint64_t expected_count) const;

  // These return once the state has changed. A paused host blocks every access to its mount.
  void pause_host(int host_index) const;
  void resume_host(int host_index) const;
  void kill_host(int host_index) const;
  void restart_host(int host_index) const;
  void pause_server(int member_index = 0, int replica_index = 0) const;
  void resume_server(int member_index = 0, int replica_index = 0) const;
  void kill_server(int member_index = 0, int replica_index = 0) const;
  void restart_server(int member_index = 0, int replica_index = 0) const;
  void remove_pool_file(int member_index, int replica_index) const;

 private:
  TestClusterOptions options_;
  TemporaryDirectory directory_;
  std::unique_ptr<ChildProcess> watchdog_;
};

// Runs each TEST_P of a derived suite on the transports that it is instantiated with:
//
//   using RenameTest = MountTest;
//   TEST_P(RenameTest, IsVisible) { TestCluster& cluster = start_cluster(); ... }
//   POOLFS_INSTANTIATE_MOUNT_TEST(RenameTest);
class MountTest : public testing::TestWithParam<MountTransports> {
 protected:
  TestCluster& start_cluster(TestClusterOptions options = {});
  // Skips the test if the kernel lacks the FUSE transport. CI fails on any skipped test.
  void SetUp() override;

 private:
  std::optional<TestCluster> cluster_;
};

// mmap and tcp, each over /dev/fuse and over io_uring.
std::vector<MountTransports> get_all_transports();
// mmap and tcp, over the FUSE transport that the mount selects.
std::vector<MountTransports> get_pool_transports();

}  // namespace poolfs

#define POOLFS_INSTANTIATE_MOUNT_TEST_ON(suite, transports)        \
  INSTANTIATE_TEST_SUITE_P(, suite, testing::ValuesIn(transports), \
                           testing::PrintToStringParamName())
#define POOLFS_INSTANTIATE_MOUNT_TEST(suite) \
  POOLFS_INSTANTIATE_MOUNT_TEST_ON(suite, ::poolfs::get_all_transports())
