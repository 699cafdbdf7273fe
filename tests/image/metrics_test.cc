#include <gmock/gmock.h>

#include <regex>
#include <thread>

#include "metrics/metrics_endpoint.h"
#include "metrics/mount_monitor.h"
#include "metrics/space_warnings.h"
#include "support/intercepted_pool.h"
#include "support/result_assertions.h"
#include "support/test_cluster.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;
using testing::ContainsRegex;
using testing::ElementsAre;
using testing::HasSubstr;

// Scrapes the endpoint whose URL appears in `text`, or returns "" if there is none yet.
std::string scrape_metrics(const std::string& text) {
  std::smatch match;
  if (!std::regex_search(text, match, std::regex(R"(http://127\.0\.0\.1:(\d+)/metrics)")))
    return "";
  return run_shell_checked(
      R"(exec 3<>/dev/tcp/127.0.0.1/$1; printf 'GET /metrics HTTP/1.0\r\n\r\n' >&3; cat <&3)",
      {match[1]});
}

TEST(LatencyHistogramsTest, CountsEachLatencyInTheFirstBucketThatCoversIt) {
  for (const auto& [latency, bucket] :
       std::vector<std::pair<std::chrono::nanoseconds, size_t>>{{-1ns, 0},
                                                                {0ns, 0},
                                                                {1us, 0},
                                                                {1001ns, 1},
                                                                {2us, 1},
                                                                {1024us, 10},
                                                                {1025us, 11},
                                                                {1h, 25}}) {
    LatencyHistograms histograms({"unused", "read"});
    histograms.record_latency(1, latency);
    const auto snapshots = histograms.take_snapshots();
    ASSERT_EQ(snapshots.size(), 1);
    EXPECT_EQ(snapshots[0].operation, "read");
    EXPECT_EQ(snapshots[0].counts[bucket], 1) << latency.count();
  }
}

TEST(LatencyHistogramsTest, LosesNoCountWithMoreThreadsThanShards) {
  LatencyHistograms histograms({"read"});
  std::vector<std::jthread> threads(70);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int round = 0; round < 10'000; ++round) histograms.record_latency(0, 1us);
    });
  }
  threads.clear();
  EXPECT_EQ(histograms.take_snapshots()[0].counts[0], 700'000);
  EXPECT_EQ(histograms.take_snapshots()[0].sum, 700ms);
}

TEST(MetricsEndpointTest, ServesTheTextFormat) {
  LatencyHistograms histograms({"read"});
  histograms.record_latency(0, 3us);
  histograms.record_latency(0, 1h);
  const auto collect_samples = [] {
    return std::vector<MetricSample>{{"used", "Help", 1, {{"name", "a\"\n"}}},
                                     {"events_total", "Help", 7},
                                     {"used", "Help", 2, {{"name", "b"}}}};
  };
  const auto endpoint =
      REQUIRE(MetricsEndpoint::start("127.0.0.1:0", {"test_", &histograms, collect_samples}));
  const std::string text = scrape_metrics(endpoint->get_url());
  EXPECT_THAT(text, HasSubstr("# TYPE test_events_total counter\ntest_events_total 7\n"));
  EXPECT_THAT(text, HasSubstr("gauge\ntest_used{name=\"a\\\"\\n\"} 1\ntest_used{name=\"b\"} 2\n"));
  EXPECT_THAT(text, HasSubstr("le=\"2e-06\"} 0\n"));
  EXPECT_THAT(text, HasSubstr("le=\"4e-06\"} 1\n"));
  EXPECT_THAT(text, HasSubstr("duration_seconds_bucket{operation=\"read\",le=\"+Inf\"} 2\n"));

  const std::string& url = endpoint->get_url();
  const std::string used_address = url.substr(7, url.rfind('/') - 7);
  EXPECT_ERRNO(MetricsEndpoint::start(used_address, {}), EADDRNOTAVAIL);
  for (const char* address : {"127.0.0.1", "127.0.0.1:", "127.0.0.1:http"}) {
    EXPECT_ERRNO(MetricsEndpoint::start(address, {}), EINVAL) << address;
  }
}

TEST(MetricsEndpointTest, ExceptionFailsOnlyItsRequest) {
  std::atomic<bool> should_throw = true;
  const auto collect_samples = [&] {
    if (should_throw) throw std::bad_alloc();
    return std::vector<MetricSample>{{"used", "Help", 1}};
  };
  const auto endpoint =
      REQUIRE(MetricsEndpoint::start("127.0.0.1:0", {"test_", nullptr, collect_samples}));
  EXPECT_EQ(scrape_metrics(endpoint->get_url()), "");
  should_throw = false;
  EXPECT_THAT(scrape_metrics(endpoint->get_url()), HasSubstr("test_used 1\n"));
}

TEST(SpaceWarningsTest, WarnsOncePerThresholdUntilUsageFalls) {
  SpaceWarnings warnings;
  std::vector<uint64_t> warned_at;
  for (const uint64_t used : {0, 91, 92, 93, 90, 93, 95, 99, 100, 50, 94}) {
    SpaceUsage space;
    space.records = {100, used};
    for (const std::string& warning : warnings.update_usage({&space, 1})) {
      EXPECT_THAT(warning, HasSubstr(fmt::format("records are {}% used", used)));
      warned_at.push_back(used);
    }
  }
  EXPECT_THAT(warned_at, ElementsAre(92, 99, 94));
}

TEST(MountMonitorTest, SlowSampleDoesNotDelayTheNextOne) {
  const TestPool pool(Backend::kMapped, {});
  std::atomic<int> batch_count = 0;
  std::atomic<bool> should_delay = false;
  const auto intercepted_pool = std::make_shared<InterceptedPool>(pool.open(), [&] {
    if (should_delay.exchange(false)) std::this_thread::sleep_for(300ms);
    ++batch_count;
  });
  const auto host = REQUIRE(FileSystem::join(intercepted_pool, {.has_maintenance_thread = false}));
  batch_count = 0;
  REQUIRE(host->get_space_usage({}));
  const int batches_per_sample = batch_count.exchange(0);
  should_delay = true;
  const LatencyHistograms latencies({"read"});
  const auto monitor = REQUIRE(MountMonitor::start(*host, latencies, ""));
  EXPECT_TRUE(wait_until([&] { return batch_count >= 2 * batches_per_sample; }));
}

using MountMetricsTest = MountTest;

TEST_P(MountMetricsTest, ExportsRequestsAndSpaceAndWarnsBeforeThePoolFills) {
  const TestCluster& cluster =
      start_cluster({.host_count = 1,
                     .size = "32M",
                     .extra_arguments = {"--mount-option=--metrics-listen=127.0.0.1:0"}});
  const auto read_log = [&] { return read_file(cluster.get_directory() / "host0.log"); };
  EXPECT_THAT(
      run_shell("head -c 32M /dev/zero >\"$1\"", {cluster.get_mount(0) / "file"}).standard_error,
      HasSubstr("No space left"));
  EXPECT_TRUE(wait_until([&] { return read_log().find("data_blocks are ") != std::string::npos; }));
  const std::string text = scrape_metrics(read_log());
  EXPECT_THAT(text, ContainsRegex("poolfs_mount_request_duration_seconds_count.operation=.write"));
  EXPECT_THAT(text, ContainsRegex("poolfs_mount_commits_total [1-9]"));
  EXPECT_THAT(text, ContainsRegex("poolfs_mount_no_data_space_total [1-9]"));
  EXPECT_THAT(text, ContainsRegex("poolfs_mount_space_capacity.resource=.records.. [1-9]"));
  EXPECT_THAT(text, HasSubstr("poolfs_run_sessions 0"));
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(MountMetricsTest, get_pool_transports());

}  // namespace
}  // namespace poolfs::test
