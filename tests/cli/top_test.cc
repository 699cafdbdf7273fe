#include <gmock/gmock.h>

#include <csignal>
#include <cstring>
#include <nlohmann/json.hpp>

#include "fs/state/traffic_recorder.h"
#include "support/system_calls.h"
#include "support/test_cluster.h"
#include "tools/top/traffic_report.h"

namespace poolfs::test {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using namespace std::chrono_literals;

constexpr uint64_t kIncarnation = 77;

TrafficSummary make_summary(uint16_t sequence, uint64_t incarnation = kIncarnation) {
  TrafficSummary summary;
  summary.sequence = sequence;
  summary.checksum = summary.compute_checksum(incarnation);
  return summary;
}

TEST(SummaryTrackerTest, SummaryIsCurrentOnlyAfterTwoChanges) {
  top::SummaryTracker tracker;
  for (const uint16_t sequence : {5, 5, 5, 9, 9}) {
    tracker.observe_summary(kIncarnation, make_summary(sequence));
    EXPECT_FALSE(tracker.find_current_summary(kIncarnation));
  }
  tracker.observe_summary(kIncarnation, make_summary(10));
  EXPECT_EQ(tracker.find_current_summary(kIncarnation).value_or(TrafficSummary()).sequence, 10);
}

TEST(SummaryTrackerTest, IgnoresTornSummariesAndThoseOfOtherIncarnations) {
  top::SummaryTracker tracker;
  for (const uint16_t sequence : {1, 2, 3})
    tracker.observe_summary(kIncarnation, make_summary(sequence));
  for (size_t index = 0; index < sizeof(TrafficSummary); ++index) {
    TrafficSummary summary = make_summary(4);
    get_writable_bytes(summary)[index] ^= std::byte{1};
    tracker.observe_summary(kIncarnation, summary);
  }
  tracker.observe_summary(kIncarnation, make_summary(5, kIncarnation + 1));
  EXPECT_EQ(tracker.find_current_summary(kIncarnation).value_or(TrafficSummary()).sequence, 3);
  EXPECT_FALSE(tracker.find_current_summary(kIncarnation + 1));
}

class TrafficRecorderTest : public testing::Test {
 protected:
  static constexpr size_t kMemberCount = 64;

  // Has only the meters of a pool.
  struct MeteredPool final : Pool {
    const std::string& get_location() const override { return location; }
    uint64_t get_size() const override { return 0; }
    bool is_remote() const override { return true; }
    std::unique_ptr<PoolConnection> create_connection(uint64_t) override { return nullptr; }
    Result<void> revoke_incarnation(uint64_t) override { return {}; }
    std::vector<TrafficMeter*> list_member_meters() override {
      std::vector<TrafficMeter*> pointers;
      std::ranges::transform(meters, std::back_inserter(pointers),
                             [](TrafficMeter& meter) { return &meter; });
      return pointers;
    }

    std::string location;
    std::vector<TrafficMeter> meters{kMemberCount, TrafficMeter(1)};
  };

  void SetUp() override { EXPECT_FALSE(recorder_.take_summary(pool_, time_)); }
  TrafficSummary take_next_summary() {
    return recorder_.take_summary(pool_, time_ += 1s).value_or(TrafficSummary());
  }

  MeteredPool pool_;
  TrafficRecorder recorder_;
  TrafficMeter& meter_ = recorder_.start_recording();
  TrafficRecorder::Clock::time_point time_;
};

TEST_F(TrafficRecorderTest, SummaryCoversTheLatestFiveSeconds) {
  for (int index = 0; index < 1000; ++index)
    meter_.record_request(index < 10 ? 9s : index < 20 ? 8ms : 1ms, 4096, index < 50);
  EXPECT_FALSE(recorder_.take_summary(pool_, time_ + 250ms));
  for (int seconds = 1; seconds <= 5; ++seconds) {
    const TrafficEntry host = take_next_summary().host;
    EXPECT_NEAR(host.requests_per_second.decode() * seconds, 1000, 4);
    EXPECT_NEAR(host.bytes_per_second.decode() * seconds, 4'096'000, 16'384);
    EXPECT_NEAR(host.errors_per_second.decode() * seconds, 50, 0.2);
    EXPECT_EQ(host.p99_microseconds.decode(), 8192);
  }
  const TrafficEntry host = take_next_summary().host;
  EXPECT_EQ(host.requests_per_second.decode() + host.p99_microseconds.decode(), 0);
}

TEST_F(TrafficRecorderTest, ThousandHostsNameTheSlowMemberAndTheFailingTreeAmongMany) {
  constexpr size_t kSlowMember = 41;
  constexpr uint16_t kTreeCount = 20;
  constexpr uint16_t kFailingTree = 3;
  TreeCounters counters;
  for (int count = 0; count < 10; ++count) {
    for (size_t index = 0; index < kMemberCount; ++index)
      pool_.meters[index].record_request(index == kSlowMember ? 200ms : 1ms, 100, false);
    for (uint16_t tree = 1; tree <= kTreeCount; ++tree)
      recorder_.get_tree_meter(counters, tree).record_request(1ms, 0, tree == kFailingTree);
  }
  std::vector<top::HostSummary> hosts(1000, {0, {}, "host", take_next_summary()});
  // One host for which every member is slow.
  for (TrafficMeter& meter : pool_.meters) meter.record_request(9s, 0, false);
  hosts[0].summary = take_next_summary();

  const top::TrafficReport report =
      top::aggregate_summaries(hosts, std::vector<std::string>(kMemberCount), {});
  ASSERT_EQ(report.servers.size(), kMemberCount);
  for (const auto& [index, name, traffic] : report.servers) {
    EXPECT_NEAR(traffic.requests_per_second, 10'000, 50) << index;
    EXPECT_NEAR(traffic.p99_seconds / (index == kSlowMember ? 0.2 : 0.001), 1.125, 0.13) << index;
  }
  double tree_request_rate = 0;
  for (const auto& [index, name, traffic] : report.trees) {
    tree_request_rate += traffic.requests_per_second;
    EXPECT_NEAR(traffic.errors_per_second, index == kFailingTree ? 10'000 : 0, 50) << index;
  }
  EXPECT_NEAR(tree_request_rate, kTreeCount * 10'000, 1000);
}

json load_report(const TestCluster& cluster) {
  return json::parse(run_poolfs_checked({"top", cluster.get_pool_location(), "--json"}));
}

bool is_row_of_process(const json& row, pid_t pid) {
  return row["name"].get<std::string>().ends_with(fmt::format(":{}", pid));
}

std::jthread repeat_in_thread(std::function<void()> action) {
  return std::jthread([action = std::move(action)](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(50ms)) action();
  });
}

struct PoolKind {
  const char* name;
  int server_count = 0;
  int replica_count = 1;

  friend void PrintTo(const PoolKind& kind, std::ostream* stream) { *stream << kind.name; }
};

using TopTest = testing::TestWithParam<PoolKind>;

TEST_P(TopTest, ShowsServersHostsAndTrees) {
  const PoolKind& kind = GetParam();
  const TestCluster cluster({.pool = kind.server_count == 0 ? "mmap" : "tcp"},
                            {.server_count = std::max(kind.server_count, 1),
                             .replica_count = kind.replica_count,
                             .should_check_pool = kind.replica_count == 1});
  for (const char* name : {"idle", "busy"})
    run_poolfs_checked({"cache", "create", "--independent", cluster.get_mount(0) / name});
  const std::string content(size_t{1} << 20, 'x');
  const std::jthread writer =
      repeat_in_thread([&] { publish_file(cluster.get_mount(1) / "busy/entry", content); });
  const auto has_traffic = [](const json& row) {
    return row["requests_per_second"] > 0 && row["bytes_per_second"] > 100'000 &&
           row["p99_seconds"] > 0 && row["errors_per_second"] == 0;
  };
  json report;
  ASSERT_TRUE(wait_until([&] {
    report = load_report(cluster);
    return report["hosts"].size() == 2 && has_traffic(report["hosts"][0]) &&
           has_traffic(report["trees"][0]) &&
           (kind.server_count == 0 || has_traffic(report["servers"][0]));
  })) << report;
  EXPECT_TRUE(is_row_of_process(report["hosts"][0], cluster.get_host_pid(1))) << report;
  EXPECT_EQ(report["hosts"][1]["bytes_per_second"], 0);
  EXPECT_THAT(report["trees"][0]["name"].get<std::string>(), testing::EndsWith("/busy"));
  EXPECT_EQ(report["trees"][1]["bytes_per_second"], 0);
  EXPECT_EQ(report["servers"].size(), kind.server_count);
}

INSTANTIATE_TEST_SUITE_P(, TopTest,
                         testing::Values(PoolKind{"Mapped"}, PoolKind{"Replicated", 3, 2},
                                         PoolKind{"Partitioned", 3}),
                         testing::PrintToStringParamName());

TEST(TopCommandTest, PrintsWholeCharactersAndEscapesControlCharacters) {
  const TestCluster cluster(MountTransports{});
  // The pool keeps the last 48 bytes of a tree's path, which start with the second byte of U+00E9.
  const std::string suffix(47, 'x');
  for (const std::string& name : {"\u00e9" + suffix, std::string("\u00e9-\xc2\x9b-\x9b-")})
    run_poolfs_checked({"cache", "create", "--independent", cluster.get_mount(0) / name});
  const std::string report = run_poolfs_checked({"top", cluster.get_pool_location()});
  EXPECT_THAT(report, HasSubstr("  " + suffix + "\n"));
  EXPECT_THAT(report, HasSubstr("/\u00e9-\\xc2\\x9b-\\x9b-\n"));
}

TEST(TopCommandTest, PausedHostHasNoRow) {
  const TestCluster cluster(MountTransports{});
  ASSERT_TRUE(wait_until([&] { return load_report(cluster)["hosts"].size() == 2; }));
  cluster.pause_host(1);
  const json report = load_report(cluster);
  cluster.resume_host(1);
  const auto is_paused = [&](const json& row) {
    return is_row_of_process(row, cluster.get_host_pid(1));
  };
  EXPECT_EQ(std::count_if(report["hosts"].begin(), report["hosts"].end(), is_paused), 0);
  EXPECT_EQ(std::count_if(report["silent_hosts"].begin(), report["silent_hosts"].end(), is_paused),
            1);
}

TEST(TopCommandTest, RefreshesOnATerminal) {
  const TestCluster cluster(MountTransports{}, {.host_count = 1});
  const std::string output = run_shell_checked(R"(python3 - "$@" <<'END'
import os, pty, subprocess, sys
terminal, device = pty.openpty()
process = subprocess.Popen([sys.argv[1], "top", sys.argv[2]], stdout=device)
os.close(device)
output = b""
while output.count(b"MACHINE:PID") < 2:
    output += os.read(terminal, 4096)
process.kill()
sys.stdout.buffer.write(output)
END)",
                                               {get_poolfs_binary(), cluster.get_pool_location()});
  EXPECT_THAT(output, HasSubstr("\033[H\033[J" + cluster.get_pool_location() + ": 1 of 1 hosts"));
}

TEST(TopCommandTest, ShowsTheRequestsAndErrorsOfAGateway) {
  const TestCluster cluster({.pool = "tcp"}, {.host_count = 1});
  run_poolfs_checked(
      {"cache", "create", "--independent", cluster.get_mount(0) / "cache", "--max-size", "4M"});
  const auto gateway =
      spawn_poolfs({"gateway", cluster.get_pool_location(), "--http-listen", "127.0.0.1:0"});
  const std::string url =
      wait_for_match([&] { return gateway->read_standard_error(); }, R"((http://[0-9.:]+))");
  const std::jthread client = repeat_in_thread([&] {
    // The second object exceeds half of the budget.
    run_shell(R"(for size in 100K 3M; do
                   head -c $size /dev/zero | curl -s --noproxy '*' -X PUT --data-binary @- "$1"
                 done)",
              {url + "/cache/entry"});
  });
  json host;
  ASSERT_TRUE(wait_until([&] {
    host = load_report(cluster)["hosts"][0];
    return host["errors_per_second"] > 0 && host["bytes_per_second"] > 0;
  })) << host;
  EXPECT_TRUE(is_row_of_process(host, gateway->get_pid())) << host;
  EXPECT_GT(host["requests_per_second"], host["errors_per_second"]);
}

TEST(TopCommandTest, CopyFileRangeCountsAsBytesOfTheHost) {
  const TestCluster cluster(MountTransports{}, {.host_count = 1});
  write_file(cluster.get_mount(0) / "source", std::string(size_t{1} << 20, 'x'));
  // The next five seconds would otherwise include the bytes of the source.
  ASSERT_TRUE(wait_until([&] {
    const json hosts = load_report(cluster)["hosts"];
    return hosts.size() == 1 && hosts[0]["bytes_per_second"] == 0;
  }));
  const std::jthread copier = repeat_in_thread([&] {
    run_shell_checked(R"(cd "$1"; python3 -c 'import os
os.copy_file_range(os.open("source", os.O_RDONLY), os.open("copy", os.O_WRONLY | os.O_CREAT), 1 << 20)')",
                      {cluster.get_mount(0)});
  });
  EXPECT_TRUE(
      wait_until([&] { return load_report(cluster)["hosts"][0]["bytes_per_second"] > 100'000; }));
}

TEST(TopCommandTest, RefusedLargeUploadIsAnErrorOfItsTree) {
  const TestCluster cluster(MountTransports{}, {.host_count = 1, .size = "64M"});
  run_poolfs_checked({"cache", "create", "--independent", cluster.get_mount(0) / "full"});
  run_poolfs_checked(
      {"cache", "create", "--independent", cluster.get_mount(0) / "small", "--max-size", "4M"});
  const auto gateway =
      spawn_poolfs({"gateway", cluster.get_pool_location(), "--http-listen", "127.0.0.1:0"});
  const std::string url =
      wait_for_match([&] { return gateway->read_standard_error(); }, R"((http://[0-9.:]+))");
  const TemporaryDirectory directory;
  const std::filesystem::path object = directory.get_path() / "object";
  run_shell_checked(R"(truncate -s 100M "$1")", {object});
  const std::jthread client = repeat_in_thread([&] {
    for (const char* path : {"/full/entry", "/small/entry"})
      run_shell(R"(curl -s --noproxy '*' -T "$1" "$2")", {object, url + path});
  });
  json trees;
  EXPECT_TRUE(wait_until([&] {
    trees = load_report(cluster)["trees"];
    return trees[0]["errors_per_second"] > 0 && trees[1]["errors_per_second"] > 0;
  })) << trees;
}

TEST(TopCommandTest, FullPartitionHasAWarningAndAMetric) {
  const TestCluster cluster({.pool = "tcp"},
                            {.host_count = 1,
                             .server_count = 4,
                             .extra_arguments = {"--mount-option=--metrics-listen=127.0.0.1:0"}});
  // The reserved blocks of one file cannot leave its partition.
  run_shell_checked(
      R"(size=0; while fallocate -o ${size}K -l 512K "$1"; do size=$((size + 512)); done)",
      {cluster.get_mount(0) / "file"});
  const auto warnings = load_report(cluster)["warnings"].dump();
  EXPECT_THAT(warnings, testing::ContainsRegex("data_blocks of partition [0-3] are [0-9]+% used"));
  EXPECT_THAT(warnings, testing::Not(HasSubstr("data_blocks are")));

  // A remote mount samples the space at its start, and then only every 20 s.
  cluster.restart_host(0);
  const auto read_log = [&] { return read_file(cluster.get_directory() / "host0.log"); };
  wait_for_match(read_log, "(data_blocks of partition)");
  const auto fetch_metrics = [&] {
    return run_shell(R"(curl -fsS --noproxy '*' $(grep -o 'http://.*/metrics' "$1" | tail -n 1))",
                     {cluster.get_directory() / "host0.log"})
        .standard_output;
  };
  wait_for_match(fetch_metrics, R"(space_max_used_ratio\{resource="data_blocks"\} (0\.9|1))");
}

TEST(TopCommandTest, TopAndStatusWarnOfASlowServerWithoutReplica) {
  const TestCluster cluster({.pool = "tcp"}, {.host_count = 1});
  const std::jthread writer =
      repeat_in_thread([&] { write_file(cluster.get_mount(0) / "file", "content"); });
  const std::jthread staller = repeat_in_thread([&] {
    kill(cluster.get_server_pid(), SIGSTOP);
    std::this_thread::sleep_for(200ms);
    kill(cluster.get_server_pid(), SIGCONT);
  });
  const std::string pool = cluster.get_pool_location();
  const std::string warning =
      fmt::format("warning: server {} is slow", pool.substr(std::strlen("tcp://")));
  for (const char* command : {"top", "status"}) {
    EXPECT_TRUE(wait_until([&] {
      return run_poolfs_checked({command, pool}).find(warning) != std::string::npos;
    })) << command;
  }
}

}  // namespace
}  // namespace poolfs::test
