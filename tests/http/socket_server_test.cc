// The protocol and the threads, without a pool.
#include "http_server/socket_server.h"

#include <gmock/gmock.h>

#include <latch>
#include <set>

#include "common/net/socket_address.h"
#include "fuzz/request_fuzzer.h"
#include "http_client.h"
#include "support/commands.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

// Responds with the body of the request.
class EchoHandler : public http::RequestHandler {
 public:
  bool is_admitted() const override { return true; }
  bool needs_body() const override { return true; }
  void receive_data(std::span<const std::byte> data) override {
    body_.append(reinterpret_cast<const char*>(data.data()), data.size());
  }
  http::Response make_response() override {
    return http::make_text_response(http::status::kOk, body_);
  }

 private:
  std::string body_;
};

class SocketServerTest : public testing::Test {
 protected:
  explicit SocketServerTest(size_t concurrency = 1) : concurrency_(concurrency) {}

  void SetUp() override {
    SocketAddress address = REQUIRE(resolve_address("127.0.0.1:0")).front();
    REQUIRE(server_.start_accepting(REQUIRE(open_listener(address))));
    url_ = "http://" + address.format_text();
  }

  static size_t count_threads() {
    return std::stoul(
        run_shell_checked(R"(grep -sx echo-server /proc/$PPID/task/*/comm | wc -l || true)", {}));
  }

  const size_t concurrency_;
  std::atomic<pid_t> last_thread_id_ = 0;
  std::atomic<uint64_t> connection_count_ = 0;
  std::atomic<size_t> blocked_count_ = 0;
  std::latch unblock_{1};
  std::string url_;
  http::SocketServer server_{{"echo-server", concurrency_, /*max_connection_count=*/256,
                              std::chrono::minutes(5), connection_count_,
                              [this](const http::RequestHead& head, http::Client&) {
                                last_thread_id_ = gettid();
                                if (head.target == "/block") {
                                  ++blocked_count_;
                                  unblock_.wait();
                                }
                                return std::make_unique<EchoHandler>();
                              }}};
};

TEST_F(SocketServerTest, BlockedHandlersStallNoOtherRequestAndLeaveOneThread) {
  std::vector<HttpClient> clients;
  while (clients.size() < 50) clients.emplace_back(url_).send_headers("GET /block");
  EXPECT_TRUE(wait_until([&] { return blocked_count_ == clients.size(); }));
  EXPECT_EQ(HttpClient(url_).execute_request("PUT /", "content").body, "content");
  unblock_.count_down();
  for (HttpClient& client : clients) EXPECT_EQ(client.receive_headers().status, 200);
  // Nor does a connection that waits for the rest of its request take one.
  for (HttpClient& client : clients) client.send_headers("PUT /", "Content-Length: 1\r\n");
  EXPECT_TRUE(wait_until([&] { return count_threads() == 1; }));
  EXPECT_EQ(server_.count_active_requests(), clients.size());
}

class ConcurrentSocketServerTest : public SocketServerTest {
 protected:
  ConcurrentSocketServerTest() : SocketServerTest(/*concurrency=*/2) {}
};

TEST_F(ConcurrentSocketServerTest, EachBusyConnectionHasItsOwnThreadUntilItPauses) {
  std::vector<HttpClient> clients;
  while (clients.size() < 8) clients.emplace_back(url_);
  ASSERT_TRUE(wait_until([&] {
    std::set<pid_t> thread_ids;
    for (int round = 0; round < 20; ++round) {
      thread_ids.clear();
      for (HttpClient& client : clients) {
        EXPECT_EQ(client.execute_request("PUT /", "content").body, "content");
        thread_ids.insert(last_thread_id_);
      }
    }
    return thread_ids.size() == clients.size();
  }));
  // This response exceeds the socket's buffer.
  const std::string content(size_t{16} << 20, 'a');
  EXPECT_TRUE(clients.back().execute_request("PUT /", content).body == content);
  EXPECT_TRUE(wait_until([&] { return count_threads() == 1; }));
  for (HttpClient& client : clients)
    EXPECT_EQ(client.execute_request("PUT /", "content").body, "content");
}

TEST_F(SocketServerTest, PipelinedRequestsDoNotDependOnPackets) {
  const std::string requests =
      "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2;a=b\r\nfi\r\n3\r\nrst\r\n0\r\nName: "
      "value\r\n\r\n"
      "\r\nPUT / HTTP/1.0\nConnection: keep-alive\nContent-Length: 5\n\nagain";
  for (const size_t packet_size : {size_t{1}, size_t{9}, requests.size()}) {
    HttpClient client(url_);
    for (size_t offset = 0; offset < requests.size(); offset += packet_size)
      client.send_bytes(requests.substr(offset, packet_size));
    shutdown(client.get_socket(), SHUT_WR);
    for (const char* body : {"first", "again"}) {
      ASSERT_EQ(client.receive_headers().status, 200);
      EXPECT_EQ(client.receive_bytes(5), body);
    }
    EXPECT_EQ(client.receive_headers().status, 0);
  }
  // The fuzzer aborts if the removal of a byte makes the requests depend on the packets.
  for (size_t index = 0; index < requests.size(); ++index) {
    const std::string input = std::string(requests).erase(index, 1);
    LLVMFuzzerTestOneInput(reinterpret_cast<const uint8_t*>(input.data()), input.size());
  }
}

TEST_F(SocketServerTest, RefusesLinesThatExceedItsBuffer) {
  const std::string line(http::kMaxHeadSize, 'a');
  EXPECT_EQ(HttpClient(url_).execute_request("PUT /", line, "Name: " + line + "\r\n").status, 431);
  for (const std::string chunk : {"1;", "0\r\nName: "}) {
    HttpClient client(url_);
    client.send_headers("PUT /", "Transfer-Encoding: chunked\r\n");
    client.send_bytes(chunk + line + "\r\n\r\n");
    EXPECT_EQ(client.receive_headers().status, 400);
  }
}

}  // namespace
}  // namespace poolfs::test
