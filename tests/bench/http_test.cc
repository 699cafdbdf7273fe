// `poolfs bench` on the URLs of a mount's listener.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "support/reserved_port.h"
#include "support/test_cluster.h"

namespace poolfs {
namespace {

using testing::HasSubstr;

// The mount has the cache trees "a" and "b".
class BenchHttpTest : public testing::Test {
 protected:
  void SetUp() override {
    write_file(token_path_, "0123456789abcdef0123456789abcdef\r\n");
    cluster_.emplace(MountTransports{},
                     TestClusterOptions{
                         .host_count = 1,
                         .extra_arguments = {"--mount-option=--http-listen=" + port_.get_address(),
                                             "--mount-option=--http-token-file=" + token_path_}});
    for (const char* name : {"a", "b"}) {
      ASSERT_EQ(run_poolfs({"cache", "create", get_path(name)}).exit_status, 0);
    }
  }

  std::filesystem::path get_path(const char* name) const { return cluster_->get_mount(0) / name; }
  std::string get_url(const char* name) const {
    return fmt::format("http://{}/{}", port_.get_address(), name);
  }

  ProcessResult run_bench(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(),
                     {"bench", "--json", "--duration=1s", "--stall-timeout=60s",
                      "--backlog-timeout=5m", "--http-token-file=" + token_path_});
    return run_poolfs(std::move(arguments));
  }

 private:
  TemporaryDirectory directory_;
  std::string token_path_ = directory_.get_path() / "token";
  test::ReservedPort port_;
  std::optional<TestCluster> cluster_;
};

TEST_F(BenchHttpTest, UrlAndDirectoryVerifyEachOthersObjects) {
  const ProcessResult result = run_bench({get_url("a/"), get_path("a"), "--sizes=300K",
                                          "--shared-names=4", "--working-set=1M", "--rate=600"});
  ASSERT_EQ(result.exit_status, 0) << result.standard_error;
  const auto report = nlohmann::json::parse(result.standard_output);
  for (const auto& directory : report["directories"]) {
    EXPECT_GT(directory["cross_client_hits"], 0);
    EXPECT_GT(directory["operations"]["evict"]["count"], 0);
  }
}

TEST_F(BenchHttpTest, HashesEachNameToOneUrl) {
  const ProcessResult result =
      run_bench({get_url("a") + "," + get_url("b"), "--sizes=100", "--shared-names=64",
                 "--hot-directories=1", "--rate=500"});
  ASSERT_EQ(result.exit_status, 0) << result.standard_error;
  const auto count_files = [&](const char* name) {
    return std::ranges::distance(std::filesystem::directory_iterator(get_path(name) / "bench/d0"));
  };
  EXPECT_NEAR(count_files("a"), 32, 16);
  EXPECT_EQ(count_files("a") + count_files("b"), 64);
}

TEST_F(BenchHttpTest, FailsOnOneWrongByte) {
  ASSERT_EQ(run_bench({get_url("a"), "--shared-names=1", "--setup-only"}).exit_status, 0);
  const std::filesystem::path path = get_path("a/bench/d0/shared-0.o");
  std::string content = read_file(path);
  content.back() ^= 1;
  std::filesystem::remove(path);
  write_file(path, content);
  const ProcessResult result = run_bench(
      {get_url("a"), "--shared-names=1", "--mix=hit=1", "--shared-hits=100", "--rate=100"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("were not written under this name"));
}

TEST_F(BenchHttpTest, BuildsVerifyResultsAndBlobs) {
  // The interval between two commits is 0.61 s.
  const ProcessResult result = run_bench(
      {get_url("a"), get_url("a"), "--builds", "--actions=50", "--sizes=1000", "--rate=500"});
  ASSERT_EQ(result.exit_status, 0) << result.standard_error;
  const auto report = nlohmann::json::parse(result.standard_output);
  const auto get_count = [&](const char* name) { return int{report["requests"][name]["count"]}; };
  EXPECT_EQ(report["builds"]["count"], 4);
  EXPECT_EQ(get_count("action_hit") + get_count("action_miss"), 200);
  EXPECT_GT(get_count("action_miss"), 0);
  EXPECT_GT(get_count("action_hit"), 160);
  EXPECT_GE(get_count("upload"), 2 * get_count("action_miss"));
  EXPECT_GT(get_count("blob_read"), get_count("action_hit"));
  EXPECT_GT(report["verified_bytes"], 1000 * get_count("blob_read"));
}

TEST_F(BenchHttpTest, BuildsFailOnAMissingResultUnlessTheCacheEvicts) {
  // Only the first URL receives the project.
  const ProcessResult result = run_bench(
      {get_url("a"), get_url("b"), "--builds", "--actions=20", "--sizes=100", "--rate=1"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("it was stored, but is missing"));
  const ProcessResult accepted_result =
      run_bench({get_url("a"), get_url("b"), "--builds", "--actions=20", "--sizes=100", "--rate=1",
                 "--external-eviction"});
  ASSERT_EQ(accepted_result.exit_status, 0) << accepted_result.standard_error;
  EXPECT_GT(nlohmann::json::parse(accepted_result.standard_output)["evicted_actions"], 0);
}

TEST_F(BenchHttpTest, NamesTheCauseOfAFailure) {
  const test::ReservedPort closed_port;
  EXPECT_THAT(run_bench({"http://" + closed_port.get_address()}).standard_error,
              HasSubstr("connect: Connection refused"));
  EXPECT_THAT(run_poolfs({"bench", get_url("a"), "--sizes=32M"}).standard_error,
              HasSubstr("status 401"));
  EXPECT_THAT(run_bench({get_url("outside")}).standard_error, HasSubstr("status 403"));
  EXPECT_THAT(run_bench({"ftp://" + closed_port.get_address()}).standard_error,
              HasSubstr("not a URL of the form http://"));
  EXPECT_THAT(run_bench({get_url("a"), "--pattern=bazel"}).standard_error,
              HasSubstr("needs a directory"));
  EXPECT_THAT(run_bench({get_path("a"), "--builds"}).standard_error,
              HasSubstr("--builds needs one HTTP or gRPC URL"));
  EXPECT_THAT(run_bench({get_url("a"), "--builds", "--mix=hit=1"}).standard_error,
              HasSubstr("--builds excludes --mix"));
  EXPECT_THAT(run_bench({get_url("outside"), "--builds", "--actions=1"}).standard_error,
              HasSubstr("status 403"));
}

}  // namespace
}  // namespace poolfs
