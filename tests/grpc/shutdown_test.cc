// The end of calls and connections.
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "grpc_fixture.h"
#include "http/http_client.h"
#include "support/system_calls.h"
#include "support/test_cluster.h"

namespace poolfs::test {
namespace {

std::string encode_number(uint32_t number) {
  return {static_cast<char>(number >> 24), static_cast<char>(number >> 16),
          static_cast<char>(number >> 8), static_cast<char>(number)};
}

std::string encode_frame(char type, char flags, uint32_t stream, const std::string& payload) {
  return encode_number(payload.size()).substr(1) + type + flags + encode_number(stream) + payload;
}

std::string encode_header(std::string_view name, std::string_view value) {
  return fmt::format("{}{:c}{}{:c}{}", '\0', name.size(), name, value.size(), value);
}

std::string encode_call_headers(std::string_view method) {
  return encode_header(":method", "POST") + encode_header(":scheme", "http") +
         encode_header(":path", method) + encode_header(":authority", "localhost") +
         encode_header("content-type", "application/grpc") + encode_header("te", "trailers");
}

class GrpcShutdownTest : public GrpcFixture {
 protected:
  void SetUp() override {
    GrpcFixture::SetUp();
    store_blob(blob_);
    request_.set_resource_name("cache/blobs/" + format_digest(blob_));
  }

  // An HTTP/2 client whose flow control windows exceed the blob, and which never reads.
  HttpClient start_stalled_download(const std::string& further_headers = {}) const {
    constexpr uint32_t kWindowSize = 1 << 30;
    const std::string headers = encode_call_headers(rpc::kRead) + further_headers;
    const std::string message = request_.SerializeAsString();
    HttpClient client("http" + url_.substr(url_.find(':')));
    client.send_bytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" +
                      encode_frame(4, 0, 0, std::string{0, 4} + encode_number(kWindowSize)) +
                      encode_frame(8, 0, 0, encode_number(kWindowSize)) +
                      encode_frame(1, 4, 1, headers) +
                      encode_frame(0, 1, 1, '\0' + encode_number(message.size()) + message));
    return client;
  }

  // Opens `call_count` Reads on the streams 1, 3, and so on, and sends no request.
  HttpClient open_calls(uint32_t call_count) const {
    std::string frames = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(4, 0, 0, "");
    for (uint32_t index = 0; index < call_count; ++index)
      frames += encode_frame(1, 4, 2 * index + 1, encode_call_headers(rpc::kRead));
    HttpClient client("http" + url_.substr(url_.find(':')));
    client.send_bytes(frames);
    return client;
  }

  std::string wait_for_logged_status() const {
    return wait_for_match([&] { return read_file(log_path_); }, R"("Read".*"status":(\d+))");
  }

  // It exceeds the buffers of both sides.
  const std::string blob_ = generate_content(1, size_t{64} << 20);
  const std::string log_path_ = directory_.get_path() / "log";
  pb::ReadRequest request_;
};

TEST_F(GrpcShutdownTest, FinishesTheCallsInProgress) {
  start_gateway("--shutdown-timeout=5m");
  std::string content;
  const rpc::Status status = client_->get_channel().call_method(
      rpc::kRead, std::array{request_.SerializeAsString()}, [&](std::string_view bytes) {
        if (content.empty()) {
          gateway_->send_signal(SIGTERM);
          wait_for_log("(stopping)");
          EXPECT_FALSE(gateway_->wait_for_exit(std::chrono::milliseconds(100)));
        }
        pb::ReadResponse response;
        response.ParseFromString(std::string(bytes));
        content += response.data();
        return true;
      });
  EXPECT_EQ(status.code, StatusCode::kOk);
  EXPECT_TRUE(content == blob_);
}

TEST_F(GrpcShutdownTest, AbortsAStalledCallAfterTheShutdownTimeout) {
  start_gateway("--shutdown-timeout=1s", "--http-idle-timeout=1h", "--access-log", log_path_);
  const HttpClient client = start_stalled_download();
  ASSERT_TRUE(wait_until([&] {
    int size = 0;
    return ioctl(client.get_socket(), FIONREAD, &size) == 0 && size > 4096;
  }));
  stop_gateway();
  EXPECT_EQ(wait_for_logged_status(), "1");
}

TEST_F(GrpcShutdownTest, CancelsAStalledCallAfterTheIdleTimeout) {
  start_gateway("--http-idle-timeout=3s", "--access-log", log_path_);
  const HttpClient client = start_stalled_download();
  EXPECT_EQ(wait_for_logged_status(), "1");
}

TEST_F(GrpcShutdownTest, CancelsACallWithoutARequestAfterTheIdleTimeout) {
  start_gateway("--http-idle-timeout=3s", "--access-log", log_path_);
  const HttpClient client = open_calls(1);
  EXPECT_EQ(wait_for_logged_status(), "1");
}

TEST_F(GrpcShutdownTest, ReceivesARequestForLongerThanTheIdleTimeout) {
  start_gateway("--http-idle-timeout=6s", "--access-log", log_path_);
  request_.set_resource_name("cache/blobs/" + format_digest("missing"));
  const std::string message = request_.SerializeAsString();
  HttpClient client = open_calls(1);
  client.send_bytes(encode_frame(0, 0, 1, '\0' + encode_number(message.size())));
  const auto end_time = std::chrono::steady_clock::now() + std::chrono::seconds(8);
  for (const char byte : message) {
    client.send_bytes(encode_frame(0, 0, 1, std::string(1, byte)));
    if (std::chrono::steady_clock::now() < end_time)
      std::this_thread::sleep_for(std::chrono::milliseconds(125));
  }
  EXPECT_EQ(wait_for_logged_status(), "5");
}

TEST_F(GrpcShutdownTest, SaturatedListenerClosesStalledConnections) {
  start_gateway("--http-idle-timeout=1h", "--access-log", log_path_);
  std::vector<HttpClient> clients;
  // 1,100 calls exceed Server::kMaxCallCount.
  while (clients.size() < 11) clients.push_back(open_calls(100));
  // ThreadSanitizer can take a minute with this many threads.
  ASSERT_TRUE(wait_until([&] { return !read_file(log_path_).empty(); }, kCommandTimeout));
  EXPECT_EQ(wait_for_logged_status(), "1");
  EXPECT_EQ(GrpcClient(url_, {.timeout = kCommandTimeout}).get_capabilities().code,
            StatusCode::kOk);
}

TEST_F(GrpcShutdownTest, SaturatedListenerClosesAClientThatSendsOnlyPings) {
  start_gateway("--http-idle-timeout=1h", "--access-log", log_path_);
  std::vector<HttpClient> clients;
  while (clients.size() < 11) clients.push_back(open_calls(100));
  const std::jthread pinger([&](const std::stop_token& stop_token) {
    const std::string ping = encode_frame(6, 0, 0, std::string(8, 'p'));
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(std::chrono::seconds(1))) {
      for (const HttpClient& client : clients)
        send(client.get_socket(), ping.data(), ping.size(), MSG_NOSIGNAL);
    }
  });
  ASSERT_TRUE(wait_until([&] { return !read_file(log_path_).empty(); }, kCommandTimeout));
  EXPECT_EQ(GrpcClient(url_, {.timeout = kCommandTimeout}).get_capabilities().code,
            StatusCode::kOk);
}

TEST_F(GrpcShutdownTest, AnnouncesTheReceiveWindowForStreamsAndTheConnection) {
  constexpr uint32_t kInitialConnectionWindowSize = 65535;
  start_gateway();
  const HttpClient client = open_calls(0);
  const std::string setting = std::string{0, 4} + encode_number(rpc::kReceiveWindowSize);
  const std::string window_update =
      encode_frame(8, 0, 0, encode_number(rpc::kReceiveWindowSize - kInitialConnectionWindowSize));
  EXPECT_TRUE(wait_until([&] {
    std::string input(4096, '\0');
    recv(client.get_socket(), input.data(), input.size(), MSG_PEEK | MSG_DONTWAIT);
    return input.find(setting) != std::string::npos &&
           input.find(window_update) != std::string::npos;
  }));
}

TEST_F(GrpcShutdownTest, RefusesACallFromAWebPage) {
  start_gateway("--access-log", log_path_);
  const HttpClient client = start_stalled_download(encode_header("origin", "null"));
  EXPECT_EQ(wait_for_logged_status(), "7");
}

TEST(GrpcMountTest, ClientsMoveToTheReplacingDaemon) {
  if (!is_kernel_at_least(6, 5) || geteuid() != 0) GTEST_SKIP() << "needs Linux 6.5 and root";
  const ReservedPort port;
  const std::string option = "--grpc-listen=" + port.get_address();
  const TestCluster cluster({}, {.host_count = 1, .extra_arguments = {"--mount-option=" + option}});
  run_poolfs_checked({"cache", "create", cluster.get_mount(0) / "cache"});
  const GrpcClient client("grpc://" + port.get_address());
  EXPECT_EQ(client.write_blob("blob").code, StatusCode::kOk);
  const auto predecessor = REQUIRE(ProcessHandle::open(cluster.get_host_pid(0)));
  const auto successor = spawn_poolfs({"mount", cluster.get_pool_location(), cluster.get_mount(0),
                                       "--foreground", "--replace", option});
  // A call that crosses the GOAWAY frame fails, and clients repeat it.
  EXPECT_TRUE(wait_until([&] {
    client.read_blob("blob");
    return predecessor.wait_for_exit({});
  }));
  EXPECT_TRUE(wait_until([&] { return client.read_blob("blob")->data() == "blob"; }));
  successor->send_signal(SIGTERM);
  EXPECT_TRUE(wait_until([&] {
    client.read_blob("blob");
    return successor->wait_for_exit({}).has_value();
  }));
}

}  // namespace
}  // namespace poolfs::test
