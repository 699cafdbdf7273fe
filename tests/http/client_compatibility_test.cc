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

TEST_F(HttpTest, SignatureOfTurborepoIsReplacedWithItsContent) {
  const std::string path = " /cache/v8/artifacts/hash";
  for (const size_t size : {size_t{0}, size_t{5}, 2 * kMaxWholeFileSize + 1}) {
    const std::string content = generate_content(size, size);
    for (const std::string header :
         {"", "x-artifact-tag: one\r\n", "x-artifact-tag: two\r\n", ""}) {
      ASSERT_EQ(send_request("PUT" + path, content, header).status, 201);
      const HttpResponse response = send_request("GET" + path);
      EXPECT_TRUE(response.body == content);
      EXPECT_THAT(response.headers, testing::HasSubstr(header));
      EXPECT_EQ(response.headers.find("x-artifact-tag") == std::string::npos, header.empty());
    }
  }
  const std::string long_header = "x-artifact-tag: " + std::string(kMaxSignatureSize + 1, 'x');
  EXPECT_EQ(send_request("PUT" + path, "x", long_header + "\r\n").status, 400);
}

TEST_F(HttpTest, TeamsOfTurborepoShareNoArtifact) {
  const std::string path = " /cache/v8/artifacts/hash?";
  ASSERT_EQ(send_request("PUT" + path + "teamId=team_a&slug=a", "first").status, 201);
  EXPECT_EQ(send_request("GET" + path + "teamId=team_a").body, "first");
  EXPECT_EQ(REQUIRE(other_.read_file("cache/v8/artifacts/team_a/hash")), "first");
  EXPECT_EQ(send_request("GET /cache/v8/artifacts/status?slug=a").body, R"({"status":"enabled"})");
  for (const char* query : {"teamId=team_b", "slug=b", "teamId"})
    EXPECT_EQ(send_request("GET" + path + query).status, 404) << query;
  for (const char* query : {"slug=..", "slug=a/b"})
    EXPECT_EQ(send_request("PUT" + path + query).status, 400) << query;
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
