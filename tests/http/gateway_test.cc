// `poolfs gateway`, with a memory server and no mount.
#include <csignal>

#include "http_client.h"
#include "remote/file_system_fixture.h"
#include "support/commands.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

class GatewayTest : public FileSystemFixture {
 protected:
  void SetUp() override {
    create_pool({.size = uint64_t{64} << 20, .max_hosts = 4});
    location_ = server_->get_url();
    run_poolfs_checked(
        {"cache", "create", "--pool", location_, "/team/cache", "--max-size", "100%"});
  }

  void start_gateway(const auto&... options) {
    gateway_ = spawn_poolfs({"gateway", location_, "--http-listen", "127.0.0.1:0", options...});
    url_ = wait_for_log("serving cache trees on (\\S+)");
  }

  std::string wait_for_log(const char* pattern) {
    return wait_for_match([&] { return gateway_->read_standard_error(); }, pattern);
  }

  HttpResponse send_request(std::string_view request, std::string_view body = {}) const {
    return HttpClient(url_).execute_request(request, body);
  }

  // Returns a client whose PUT of 4 bytes lacks its body.
  HttpClient start_upload() const {
    HttpClient client(url_);
    client.send_headers("PUT /team/cache/late", "Content-Length: 4\r\nExpect: 100-continue\r\n");
    EXPECT_EQ(client.receive_headers().status, 100);
    return client;
  }

  void expect_clean_exit() {
    EXPECT_EQ(REQUIRE(gateway_->wait_for_exit(kCommandTimeout)).exit_status, 0);
    EXPECT_THAT(REQUIRE(read_pool_status(memory_)).hosts, testing::IsEmpty());
    expect_consistent_pool();
  }

  std::string location_;
  std::string url_;
  std::unique_ptr<ChildProcess> gateway_;
};

TEST_F(GatewayTest, ServesEvictsAndReports) {
  start_gateway("--metrics-listen", "127.0.0.1:0");
  const std::string content = generate_content(1, size_t{1} << 20);
  for (int index = 0; index < 100; ++index)
    ASSERT_EQ(send_request(fmt::format("PUT /team/cache/{}", index), content).status, 201) << index;
  EXPECT_TRUE(send_request("GET /team/cache/99").body == content);
  EXPECT_EQ(send_request("PUT /team/outside", "x").status, 403);
  EXPECT_EQ(send_request("GET /readyz").status, 200);
  EXPECT_THAT(run_poolfs_checked({"status", location_}),
              AllOf(HasSubstr("gateway on " + url_), HasSubstr("/team/cache")));
  HttpClient metrics_client(wait_for_log("(http://\\S+)/metrics"));
  EXPECT_THAT(metrics_client.execute_request("GET /metrics").body,
              HasSubstr(R"(poolfs_http_responses_total{code="200",method="GET"} 1)"));
  gateway_->send_signal(SIGTERM);
  expect_clean_exit();
}

TEST_F(GatewayTest, TerminationFinishesTheRequestsInProgress) {
  start_gateway("--shutdown-timeout", "5m");
  // Larger than the sockets' buffers.
  const std::string content = generate_content(1, size_t{16} << 20);
  HttpClient idle_client(url_);
  ASSERT_EQ(idle_client.execute_request("PUT /team/cache/large", content).status, 201);
  HttpClient probe_client(url_);
  ASSERT_EQ(probe_client.execute_request("GET /team/cache/late").status, 404);
  HttpClient download(url_);
  download.send_headers("GET /team/cache/large");
  ASSERT_EQ(download.receive_headers().status, 200);
  HttpClient upload = start_upload();

  gateway_->send_signal(SIGTERM);
  wait_for_log("(stopping)");
  EXPECT_EQ(probe_client.execute_request("GET /readyz").status, 503);
  upload.send_bytes("late");
  EXPECT_EQ(upload.receive_headers().status, 201);
  EXPECT_TRUE(download.receive_bytes(content.size()) == content);
  expect_clean_exit();
  EXPECT_EQ(REQUIRE(join_mapped_host().read_file("team/cache/late")), "late");
}

TEST_F(GatewayTest, ShutdownTimeoutAbortsAStalledRequest) {
  start_gateway("--shutdown-timeout", "100ms");
  const HttpClient upload = start_upload();
  gateway_->send_signal(SIGTERM);
  wait_for_log("(aborting 1 requests)");
  expect_clean_exit();
  EXPECT_ERRNO(join_mapped_host().read_file("team/cache/late"), ENOENT);
}

TEST_F(GatewayTest, ReadinessShowsAnOutageToAClientWithoutAToken) {
  const TemporaryDirectory directory;
  const std::string token_file = directory.get_path() / "token";
  run_shell_checked(R"(umask 077; echo 0123456789abcdef0123456789abcdef >"$1")", {token_file});
  start_gateway("--http-token-file", token_file, "--reconnect-timeout", "1s");
  const auto is_ready = [&] { return send_request("GET /readyz").status == 200; };
  EXPECT_TRUE(wait_until(is_ready));
  EXPECT_EQ(send_request("GET /team/cache/object").status, 401);
  EXPECT_EQ(send_request("DELETE /healthz").status, 405);
  server_.reset();
  EXPECT_EQ(send_request("GET /readyz").status, 503);
  EXPECT_EQ(send_request("HEAD /healthz").status, 200);
  restart_server();
  EXPECT_TRUE(wait_until(is_ready));
}

TEST_F(GatewayTest, ClosesAnIdleConnectionAfterItsTimeout) {
  start_gateway("--http-idle-timeout", "1s");
  EXPECT_EQ(HttpClient(url_).receive_headers().status, 0);
}

TEST_F(GatewayTest, NamesTheCauseOfWrongUsage) {
  REQUIRE(join_mapped_host().write_file("file", "content"));
  const std::vector<std::pair<std::vector<std::string>, const char*>> cases = {
      {{"gateway", location_}, "needs --http-listen"},
      {{"gateway", location_, "--http-listen", "0.0.0.0:0"}, "set --http-token-file"},
      {{"gateway", location_, "--http-listen", "127.0.0.1:0", "--http-idle-timeout", "1ms"},
       "--http-idle-timeout must be"},
      {{"cache", "create", "--pool", location_, "file/below"}, "Not a directory"},
      {{"cache", "create", "--pool", location_, "team/cache/inner", "--max-size", "10M"},
       "inside a cache tree"}};
  for (const auto& [arguments, message] : cases) {
    const ProcessResult result = run_poolfs(arguments);
    EXPECT_EQ(result.exit_status, 1) << message;
    EXPECT_THAT(result.standard_error, HasSubstr(message));
  }
}

}  // namespace
}  // namespace poolfs::test
