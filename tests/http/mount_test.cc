// `poolfs mount --http-listen`.
#include <gmock/gmock.h>

#include <csignal>

#include "frontend/mount_api/ioctl.h"
#include "http_client.h"
#include "support/result_assertions.h"
#include "support/system_calls.h"
#include "support/test_cluster.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

class HttpMountTest : public MountTest {
 protected:
  void SetUp() override {
    cluster_ = &start_cluster({.host_count = 1});
    cache_ = cluster_->get_mount(0) / "cache";
    run_poolfs_checked({"cache", "create", cache_});
  }

  void TearDown() override {
    run_shell(R"(fusermount3 -u -z "$1")", {directory_.get_path()});
    if (daemon_) REQUIRE(daemon_->wait_for_exit(kCommandTimeout));
  }

  // Returns the URL of the listener.
  std::string start_daemon(const auto&... options) {
    daemon_ = spawn_poolfs({"mount", cluster_->get_pool_location(), directory_.get_path(),
                            "--foreground", "--http-listen", "localhost:0", options...});
    wait_for_log("(mounted)");
    return wait_for_log("serving cache trees on (\\S+)");
  }

  std::string wait_for_log(const char* pattern) {
    return wait_for_match([&] { return daemon_->read_standard_error(); }, pattern);
  }

  TestCluster* cluster_ = nullptr;
  Path cache_;
  TemporaryDirectory directory_;
  std::unique_ptr<ChildProcess> daemon_;
};
POOLFS_INSTANTIATE_MOUNT_TEST_ON(HttpMountTest, get_pool_transports());

TEST_P(HttpMountTest, FlippedBitReachesNoFrontEnd) {
  const std::string content = "the content of a damaged object";
  HttpClient client(start_daemon());
  write_file(cache_ / "damaged", content);
  write_file(cache_ / "intact", "intact");
  const Path pool_path = cluster_->get_directory() / "pool";
  const auto offset = static_cast<off_t>(read_file(pool_path).find(content));
  write_range(open_file(pool_path, O_WRONLY), offset, "u");

  EXPECT_EQ(client.execute_request("GET /cache/damaged").status, 503);
  for (const char* script : {R"(LC_ALL=C od "$2")", R"(LC_ALL=C "$1" run od "$2")"}) {
    EXPECT_THAT(run_shell(script, {get_poolfs_binary(), cache_ / "damaged"}).standard_error,
                HasSubstr("Input/output error"));
  }
  const std::string location = cluster_->get_pool_location();
  EXPECT_THAT(run_poolfs({"fsck", "--data", location}).standard_output,
              HasSubstr("wrong checksum"));
  EXPECT_THAT(run_poolfs({"fsck", "--repair", location}).standard_output,
              HasSubstr(R"(removed entry "damaged")"));
  EXPECT_EQ(client.execute_request("GET /cache/damaged").status, 404);
  EXPECT_EQ(read_file(cache_ / "intact"), "intact");
}

TEST_P(HttpMountTest, ReadOnlyMountRecordsUse) {
  const FileDescriptor directory = open_file(cache_, O_RDONLY);
  const auto get_state = [&](const char* name) {
    return REQUIRE(fuse::get_entry_state(directory.get(), name));
  };
  const std::array methods = {"GET", "HEAD"};
  for (const char* method : methods) publish_file(cache_ / method, "content");
  HttpClient client(start_daemon("--read-only"));
  EXPECT_EQ(client.execute_request("PUT /cache/new").status, 403);
  // A use within a second of the previous one is not stored.
  const Timestamp min_time = get_state("HEAD").last_use_time + 1'000'000'000;
  ASSERT_TRUE(wait_until([&] { return get_state(".").pool_time > min_time + 200'000'000; }));
  for (const char* method : methods) {
    EXPECT_EQ(client.execute_request(fmt::format("{0} /cache/{0}", method)).status, 200);
  }
  for (const char* method : methods) {
    EXPECT_TRUE(wait_until([&] { return get_state(method).last_use_time > min_time; })) << method;
  }
}

TEST_P(HttpMountTest, ClientsOfTheReadOnlyAddressCannotWrite) {
  const TemporaryDirectory tokens;
  const std::string write_path = tokens.get_path() / "write";
  const std::string read_path = tokens.get_path() / "read";
  write_file(write_path, "write-0123456789");
  write_file(read_path, "read-01234567890");
  for (const char* options : {"", R"(--http-token-file "$4" --http-read-only-token-file "$4")"}) {
    const ProcessResult result = run_shell(
        fmt::format(
            R"("$1" mount "$2" "$3" --http-listen localhost:0 --http-read-only-listen localhost:0 {})",
            options),
        {get_poolfs_binary(), cluster_->get_pool_location(), directory_.get_path(), read_path});
    ASSERT_THAT(result.standard_error, HasSubstr("could write through --http-listen"));
  }
  HttpClient client(start_daemon("--http-token-file", write_path,
                                 "--http-read-only-listen=localhost:0",
                                 "--http-read-only-token-file", read_path));
  HttpClient reader(wait_for_log(R"((\S+) \(read-only\))"));
  const char* read_token = "Authorization: Bearer read-01234567890\r\n";
  EXPECT_EQ(client
                .execute_request("PUT /cache/object", "content",
                                 "Authorization: Bearer write-0123456789\r\n")
                .status,
            201);
  EXPECT_EQ(client.execute_request("PUT /cache/object", "x", read_token).status, 401);
  EXPECT_EQ(reader.execute_request("PUT /cache/object", "x", read_token).status, 403);
  EXPECT_THAT(reader.execute_request("GET /cache/object").body,
              HasSubstr("--http-read-only-token-file"));
  EXPECT_EQ(reader.execute_request("GET /cache/object", "", read_token).body, "content");
}

TEST_P(HttpMountTest, PutLeavesNothingWhenTheDaemonEnds) {
  const FileDescriptor directory = open_file(cache_, O_RDONLY);
  const auto count_used_blocks = [&] {
    reclaim_orphans(cache_);
    return REQUIRE(fuse::get_space_usage(directory.get())).data_blocks.used;
  };
  const uint64_t initial_count = count_used_blocks();
  for (const int signal_number : {SIGTERM, SIGKILL}) {
    HttpClient client(start_daemon("--fuse-transport=auto"));
    client.send_headers("PUT /cache/new/object", "Content-Length: 100000000\r\n");
    client.send_bytes(std::string(20 * kMebibyte, 'x'));
    ASSERT_TRUE(wait_until([&] { return count_used_blocks() > initial_count + 4096; }));
    daemon_->send_signal(signal_number);
    const ProcessResult result =
        REQUIRE(std::exchange(daemon_, {})->wait_for_exit(kCommandTimeout));
    EXPECT_EQ(result.exit_status, signal_number == SIGTERM ? 0 : 128 + SIGKILL);
    EXPECT_TRUE(wait_until([&] { return count_used_blocks() == initial_count; }));
    EXPECT_TRUE(is_empty(cache_));
  }
}

TEST_P(HttpMountTest, ExportsMetrics) {
  HttpClient client(start_daemon("--metrics-listen=127.0.0.1:0"));
  client.execute_request("GET /cache/object");
  client.execute_request("PUT /cache/object", "content");
  client.execute_request("GET /cache/object");
  const std::string metrics = run_shell_checked(R"(curl -fsS --noproxy '*' "$1")",
                                                {wait_for_log("serving metrics on (\\S+)")});
  for (const char* sample : {R"(responses_total{code="404",method="GET"} 1)",
                             R"(responses_total{code="201",method="PUT"} 1)",
                             R"(request_duration_seconds_count{operation="GET"} 2)",
                             "received_bytes_total 7", "served_bytes_total 7", "connections 1"}) {
    EXPECT_THAT(metrics, HasSubstr(fmt::format("\npoolfs_http_{}\n", sample)));
  }
}

TEST(HttpNetworkTest, ClientsActAsTheirUsersWithTheirGroups) {
  if (geteuid() != 0) GTEST_SKIP() << "namespaces need root";
  const TemporaryDirectory directory;
  const Path pool = directory.get_path() / "pool";
  run_poolfs_checked({"mkfs", pool, "--size", "64M"});
  EXPECT_THAT(run_shell_checked(R"(exec unshare --mount --net "$@")",
                                {get_source_directory() / "tests/http/other_machine.sh",
                                 get_poolfs_binary(), pool, directory.get_path()}),
              testing::EndsWith("not a loopback address; set --http-token-file, or run `poolfs "
                                "token create` first\nbin\ndaemon\nnobody\n"));
}

}  // namespace
}  // namespace poolfs::test
