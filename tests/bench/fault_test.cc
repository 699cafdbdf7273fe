// `poolfs bench` must finish and report the survivors when a mount fails.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "support/test_cluster.h"

namespace poolfs {
namespace {

class BenchFaultTest : public MountTest {
 protected:
  // Calls `inject_fault` when the measurement has begun.
  static ProcessResult run_bench(const TestCluster& cluster, const std::string& option,
                                 const std::function<void()>& inject_fault) {
    const auto bench = spawn_poolfs({"bench", cluster.get_mount(0), cluster.get_mount(1), "--json",
                                     "--rate=500", "--duration=3s", "--sizes=small", option});
    EXPECT_TRUE(wait_until([&] { return !bench->read_standard_error().empty(); }));
    inject_fault();
    return bench->wait_for_exit(kCommandTimeout).value();
  }
};

TEST_P(BenchFaultTest, ReportsTheSurvivorsWhileAMountStaysPaused) {
  const TestCluster& cluster = start_cluster();
  const ProcessResult result = run_bench(cluster, "--faulty=0", [&] { cluster.pause_host(0); });
  cluster.resume_host(0);
  ASSERT_EQ(result.exit_status, 0) << result.standard_error;
  const auto report = nlohmann::json::parse(result.standard_output);
  EXPECT_EQ(report["directories"][0]["is_stalled"], true);
  EXPECT_GT(report["total"]["cross_client_hits"], 0);
  EXPECT_EQ(report["total"]["operations"], report["directories"][1]["operations"]);
}

TEST_P(BenchFaultTest, FailsIfAMountDiesUnexpectedly) {
  const TestCluster& cluster = start_cluster();
  const ProcessResult result = run_bench(cluster, "--keep", [&] { cluster.kill_host(0); });
  EXPECT_EQ(result.exit_status, 1);
  const auto report = nlohmann::json::parse(result.standard_output);
  EXPECT_GT(report["directories"][0]["errors"], 0);
  EXPECT_EQ(report["directories"][1]["errors"], 0);
  EXPECT_EQ(report["total"]["wrong_answers"], 0);
}

// Bazel stores two small blobs before the output, for which the pool finally has no space.
TEST_P(BenchFaultTest, RemovesTheFilesOfAStoreThatFailed) {
  const TestCluster& cluster = start_cluster({.host_count = 1});
  const ProcessResult result =
      run_poolfs({"bench", cluster.get_mount(0), "--pattern=bazel", "--shared-names=1",
                  "--sizes=8M", "--working-set=1G", "--prefill", "--stall-timeout=60s"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, testing::HasSubstr("No space left on device"));
  const auto count_files = [&](const char* path) {
    return std::ranges::count_if(
        std::filesystem::recursive_directory_iterator(cluster.get_mount(0) / path),
        [](const auto& entry) { return entry.is_regular_file(); });
  };
  EXPECT_GT(count_files("bench/ac"), 1);
  EXPECT_EQ(count_files("bench/cas"), 3 * count_files("bench/ac"));
  EXPECT_EQ(count_files("bench/tmp"), 0);
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(BenchFaultTest, std::vector<MountTransports>(1));

}  // namespace
}  // namespace poolfs
