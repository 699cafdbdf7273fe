#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "metrics/cache_metrics.h"
#include "support/system_calls.h"
#include "support/test_cluster.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

std::filesystem::path get_monitoring_file(const char* name) {
  return get_source_directory() / "packaging/monitoring" / name;
}

TEST(MonitoringTest, AlertsFireOnlyForFaults) {
  run_shell_checked(
      R"(promtool check rules "$1" >&2; promtool test rules "$2" >&2)",
      {get_monitoring_file("alerts.yml"), get_source_directory() / "tests/cli/alerts_test.yml"});
}

TEST(MonitoringTest, DashboardQueriesAreValid) {
  const auto dashboard = nlohmann::json::parse(read_file(get_monitoring_file("dashboard.json")));
  nlohmann::json group = {{"name", "dashboard"}};
  for (const auto& panel : dashboard["panels"]) {
    for (const auto& target : panel["targets"]) {
      group["rules"].push_back(
          {{"record", fmt::format("query{}", group["rules"].size())}, {"expr", target["expr"]}});
    }
  }
  const TemporaryDirectory directory;
  const std::filesystem::path rules = directory.get_path() / "rules.yml";
  write_file(rules, std::regex_replace(nlohmann::json{{"groups", {group}}}.dump(),
                                       std::regex("\\$__rate_interval"), "1m"));
  EXPECT_THAT(run_shell_checked(R"(promtool check rules "$1")", {rules}), HasSubstr("SUCCESS"));
}

TEST(MonitoringTest, MetricsAndStatusShowTheEventsOfAllHosts) {
  const TestCluster cluster({.pool = "tcp"},
                            {.extra_arguments = {"--mount-option=--metrics-listen=127.0.0.1:0",
                                                 "--mount-option=--http-listen=127.0.0.1:0",
                                                 "--mount-option=--grpc-listen=127.0.0.1:0"}});
  const auto find_url = [&](const char* pattern) {
    return wait_for_match([&] { return read_file(cluster.get_directory() / "host0.log"); },
                          pattern);
  };
  const auto fetch_url = [](const std::string& url) {
    return run_shell_checked(R"(curl -fsS --noproxy '*' "$1")", {url});
  };
  const std::filesystem::path tree = cluster.get_mount(0) / "cache";
  run_poolfs_checked({"cache", "create", "--independent", tree, "--max-size", "4M"});
  publish_file(cluster.get_mount(1) / "cache/entry", "content");
  EXPECT_EQ(read_file(cluster.get_mount(1) / "cache/entry"), "content");
  EXPECT_EQ(fetch_url(find_url(R"((http://[0-9.:]+)/?\s)") + "/cache/entry"), "content");
  EXPECT_EQ(try_open(tree / "missing", O_RDONLY), ENOENT);
  EXPECT_THAT(run_shell(R"(fallocate -l 3M "$1")", {tree / "large"}).standard_error,
              HasSubstr("File too large"));

  const std::string metrics_url = find_url("serving metrics on (\\S+)");
  std::string metrics;
  const auto status =
      nlohmann::json::parse(run_poolfs_checked({"status", cluster.get_pool_location(), "--json"}));
  const auto path = status["cache_trees"][0]["path"].get<std::string>();
  EXPECT_THAT(path, testing::EndsWith("/cache"));
  const std::string labels = fmt::format(R"({{path="{}",tree="1"}})", path);
  for (const std::string& sample : std::vector<std::string>{
           "cache_hits_total" + labels + " 2", "cache_hit_bytes_total" + labels + " 14",
           "cache_stores_total" + labels + " 1", "cache_files" + labels + " 2",
           fmt::format("host_records {}", status["max_hosts"].get<int>()),
           R"(errors_total{errno="EFBIG"} 1)"}) {
    ASSERT_TRUE(wait_until([&] {
      metrics = fetch_url(metrics_url);
      return metrics.find(fmt::format("\npoolfs_mount_{}\n", sample)) != std::string::npos;
    })) << sample
        << " is not in:\n"
        << metrics;
  }
  // The alerts on rates need these series before the first error.
  EXPECT_THAT(metrics, HasSubstr(R"(poolfs_http_responses_total{code="507",method="PUT"} 0)"));
  EXPECT_THAT(metrics, HasSubstr(R"(poolfs_grpc_responses_total{code="8",method="Write"} 0)"));
  run_shell_checked(R"(curl -fsS --noproxy '*' "$1" | promtool check metrics)", {metrics_url});
  const std::string queries = read_file(get_monitoring_file("alerts.yml")) +
                              read_file(get_monitoring_file("dashboard.json"));
  const std::regex name_pattern("poolfs_(?!server_)\\w+");
  for (std::sregex_iterator name(queries.begin(), queries.end(), name_pattern), end; name != end;
       ++name) {
    EXPECT_TRUE(metrics.find("\n" + name->str()) != std::string::npos) << name->str();
  }

  const auto watch =
      spawn_poolfs({"status", cluster.get_pool_location(), "--watch", "--interval", "100ms"});
  for (const char* pattern : {R"((version [0-9.]+, EFBIG: 1))",
                              R"((4\.0 MiB +2 +[0-9.]+% +0 +- +\S*/cache\n))", "(HITS/S)"}) {
    wait_for_match([&] { return watch->read_standard_output(); }, pattern);
  }
}

// A label keeps the last 48 bytes of a path, which can split a character.
TEST(MonitoringTest, PathLabelIsValidUtf8) {
  std::vector<MetricSample> samples;
  add_cache_samples({.label = "\xa9/café"}, samples);
  EXPECT_EQ(samples.at(0).labels.at("path"), R"(\xa9/café)");
}

TEST(MonitoringTest, LookupsOfAPublishAreNoMisses) {
  const TestCluster cluster(MountTransports{});
  const std::filesystem::path tree = cluster.get_mount(0) / "cache";
  run_poolfs_checked({"cache", "create", "--independent", tree});
  for (const char* name : {"a", "b", "c", "a"}) publish_file(tree / name, "content");
  EXPECT_EQ(try_open(tree / "missing", O_RDONLY), ENOENT);
  EXPECT_EQ(read_file(tree / "a"), "content");
  nlohmann::json counts;
  ASSERT_TRUE(wait_until([&] {
    counts = nlohmann::json::parse(
        run_poolfs_checked({"status", cluster.get_pool_location(), "--json"}))["cache_trees"][0];
    return counts["hits"] == 1;
  }));
  EXPECT_EQ(counts["misses"], 1);
  EXPECT_EQ(counts["stores"], 4);
}

}  // namespace
}  // namespace poolfs::test
