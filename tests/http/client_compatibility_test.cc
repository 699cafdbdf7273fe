// Forms of requests, and uses of connections, that particular clients need.
#include "http_fixture.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

TEST_F(HttpTest, StoreOfNxGetsStatus200) {
  EXPECT_EQ(send_request("PUT /cache/nx/v1/cache/123", "archive").status, 200);
  EXPECT_EQ(send_request("GET /cache/nx/v1/cache/123").body, "archive");
  EXPECT_EQ(send_request("PUT /cache/nx/v1/123", "archive").status, 201);
}

TEST_F(HttpTest, PutOfADirectoryPathCreatesNoFile) {
  EXPECT_EQ(send_request("PUT /cache/directory/").status, 409);
  EXPECT_EQ(send_request("PUT /cache/directory/object", "x").status, 201);
}

TEST_F(HttpTest, AcceptsATargetInAbsoluteForm) {
  EXPECT_EQ(
      send_request("PUT " + url_ + "/cache/object", "x", "Content-Encoding: Identity\r\n").status,
      201);
  EXPECT_EQ(send_request("GET HTTP://localhost/cache/object?query").body, "x");
  EXPECT_EQ(send_request("GET http://localhost").status, 404);
}

TEST_F(HttpTest, AcceptsEachFormOfCredentials) {
  const TemporaryDirectory directory;
  const std::string token(32, 't');
  const std::string token_file = directory.get_path() / "token";
  run_shell_checked(R"(umask 077; echo "$2" >"$1")", {token_file, token});
  start_http_server({.token_file = token_file});
  const auto encode = [](const std::string& text) {
    return run_shell_checked(R"(printf %s "$1" | base64 -w0)", {text});
  };
  const auto get_status = [&](const std::string& value) {
    return send_request("GET /cache/object", "", "Authorization: " + value + "\r\n").status;
  };
  for (const std::string& value :
       {"bearer  " + token, "basic " + encode("user:" + token), "BASIC  " + encode(":" + token)}) {
    EXPECT_EQ(get_status(value), 404) << value;
  }
  for (const std::string& value :
       {token, "Basic " + token, "Basic " + encode(token), "Bearer" + token,
        "Basic " + encode(token + ":"), std::string("Basic ")}) {
    EXPECT_EQ(get_status(value), 401) << value;
  }
}

TEST_F(HttpTest, IdleConnectionsDisplaceNoTransfer) {
  start_http_server({.max_connection_count = 16});
  // Larger than the sockets' buffers.
  const std::string content = generate_content(1, size_t{16} << 20);
  REQUIRE(other_.write_file("cache/large", content));
  HttpClient download(url_);
  download.send_headers("GET /cache/large");
  ASSERT_EQ(download.receive_headers().status, 200);
  HttpClient upload(url_);
  upload.send_headers("PUT /cache/object", "Content-Length: 4\r\nExpect: 100-continue\r\n");
  ASSERT_EQ(upload.receive_headers().status, 100);
  std::vector<HttpClient> idle_clients;
  for (int index = 0; index < 64; ++index) {
    ASSERT_EQ(idle_clients.emplace_back(url_).execute_request("GET /cache/missing").status, 404);
    ASSERT_TRUE(wait_until([&] { return http_server_->count_active_requests() <= 2; }));
  }
  upload.send_bytes("slow");
  EXPECT_EQ(upload.receive_headers().status, 201);
  EXPECT_TRUE(download.receive_bytes(content.size()) == content);
}

}  // namespace
}  // namespace poolfs::test
