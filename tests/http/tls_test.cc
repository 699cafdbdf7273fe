// TLS, the tokens of the pool and the access log.
#include "http_fixture.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

class HttpTlsTest : public HttpTest {
 protected:
  void SetUp() override {
    HttpTest::SetUp();
    create_certificate();
    start_http_server({}, {.tls_certificate_file = directory_.get_path() / "certificate",
                           .tls_key_file = directory_.get_path() / "key"});
  }

  void create_certificate() const {
    run_in_directory(R"(openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes \
      -subj "/CN=$$" -addext subjectAltName=IP:127.0.0.1 -keyout key -out certificate 2>&1)");
  }

  // In `script`, `fetch` is curl, and $2 is the URL of the tree.
  std::string run_in_directory(const std::string& script) const {
    return run_shell_checked(
        R"(cd "$1"; fetch() { curl -sS --noproxy '*' --cacert certificate "$@"; }; )" + script,
        {directory_.get_path(), url_ + "/cache"});
  }
};

TEST_F(HttpTlsTest, TransfersObjectsOfEachSize) {
  ASSERT_THAT(url_, testing::StartsWith("https://"));
  // The last one exceeds the sockets' buffers.
  for (const size_t size : {size_t{0}, size_t{16'300}, size_t{100'000}, size_t{12} << 20}) {
    const std::string content = generate_content(size, size);
    write_file(directory_.get_path() / "input", content);
    run_in_directory(R"(fetch -f -T input "$2/a" && fetch -f --tls-max 1.2 -T - "$2/b" <input &&
      fetch -f --limit-rate 100M "$2/a" "$2/b" >output && cat input input | cmp - output)");
    EXPECT_TRUE(REQUIRE(other_.read_file("cache/b")) == content) << size;
  }
}

TEST_F(HttpTlsTest, BenchVerifiesTheCertificateAndTheName) {
  const auto run_bench = [&](const std::string& url, const char* trusted_file) {
    return run_shell(
        R"(SSL_CERT_FILE=$3 exec "$1" bench "$2/cache" --duration 200ms --shared-names 8 --working-set 8M)",
        {get_poolfs_binary(), url, directory_.get_path() / trusted_file});
  };
  const ProcessResult result = run_bench(url_, "certificate");
  EXPECT_EQ(result.exit_status, 0) << result.standard_error;
  EXPECT_THAT(run_bench(url_, "missing").standard_error, HasSubstr("self-signed certificate"));
  EXPECT_THAT(
      run_bench("https://localhost" + url_.substr(url_.rfind(':')), "certificate").standard_error,
      HasSubstr("hostname mismatch"));
}

TEST_F(HttpTlsTest, TellsAClientWithoutTlsTheCause) {
  const HttpResponse response = send_request("GET /healthz");
  EXPECT_EQ(response.status, 400);
  EXPECT_EQ(response.body, "this port needs https://");
}

TEST_F(HttpTlsTest, NewConnectionsGetAReplacedCertificate) {
  const auto is_trusted = [&] {
    return run_in_directory(R"(fetch -o /dev/null -w '%{http_code}' "$2/a" || true)") == "404";
  };
  ASSERT_TRUE(is_trusted());
  create_certificate();
  EXPECT_TRUE(wait_until(is_trusted));
}

class HttpTokenTest : public HttpTest {
 protected:
  void SetUp() override {
    HttpTest::SetUp();
    writer_header_ =
        create_header({.name = "writer", .mode = AccessMode::kWrite, .trees = {"/cache/web"}});
    reader_header_ = create_header({.name = "reader", .trees = {"/cache"}});
    should_poll_tokens_ = true;
    start_http_server({}, {.access_log_file = directory_.get_path() / "log"});
  }

  std::string create_header(const AccessToken& token) {
    return fmt::format("Authorization: Bearer {}\r\n",
                       REQUIRE(create_token(*other_.operator->(), token)));
  }

  std::string writer_header_;
  std::string reader_header_;
};

TEST_F(HttpTokenTest, TokenIsLimitedToItsTreesAndItsMode) {
  EXPECT_EQ(send_request("PUT /cache/web/object", "x", writer_header_).status, 201);
  EXPECT_EQ(send_request("GET /.miss-on-outage/cache/web/object", "", writer_header_).body, "x");
  EXPECT_EQ(send_request("GET /cache/web/object", "", reader_header_).body, "x");
  EXPECT_EQ(send_request("DELETE /cache/web/object", "", reader_header_).status, 403);
  EXPECT_EQ(send_request("PUT /cache/website/object", "x", writer_header_).status, 403);
  EXPECT_EQ(send_request("PUT /cache/web/../object", "x", writer_header_).status, 400);
  EXPECT_EQ(send_request("GET /cache/web/object").status, 401);
  EXPECT_EQ(send_request("GET /cache/web/../object").status, 401);
}

TEST_F(HttpTokenTest, WebDavClientMayCheckAndCreateTheAncestorsOfItsTree) {
  const std::string header =
      create_header({.name = "nested", .mode = AccessMode::kWrite, .trees = {"/cache/a/b"}});
  const auto find_properties = [&](const std::string& path) {
    return send_request("PROPFIND " + path, "", header + "Depth: 0\r\n").status;
  };
  ASSERT_TRUE(wait_until([&] { return find_properties("/cache/a/b/") == 404; }));
  EXPECT_EQ(find_properties("/cache/a/"), 404);
  EXPECT_EQ(find_properties("/cache/"), 207);
  EXPECT_EQ(send_request("MKCOL /cache/a/", "", header).status, 201);
  EXPECT_EQ(find_properties("/cache/c/"), 403);
  EXPECT_EQ(send_request("MKCOL /cache/a/c/", "", header).status, 403);
  for (const std::string method : {"GET", "HEAD", "PUT", "DELETE"})
    EXPECT_EQ(send_request(method + " /cache/a", "", header).status, 403) << method;
}

TEST_F(HttpTokenTest, RevocationRefusesAnUploadThatHasStarted) {
  HttpClient client(url_);
  client.send_headers("PUT /cache/web/object",
                      writer_header_ + "Content-Length: 1\r\nExpect: 100-continue\r\n");
  ASSERT_EQ(client.receive_headers().status, 100);
  REQUIRE(revoke_token(*other_.operator->(), "writer"));
  ASSERT_TRUE(wait_until(
      [&] { return send_request("GET /cache/web/object", "", writer_header_).status == 401; }));
  client.send_bytes("x");
  EXPECT_EQ(client.receive_headers().status, 401);
  EXPECT_ERRNO(other_.find_inode("cache/web/object"), ENOENT);
}

TEST_F(HttpTokenTest, AccessLogHasEachRequestWithoutItsSecrets) {
  {
    HttpClient client(url_);
    client.execute_request("PUT /cache/web/object?secret", "content", writer_header_);
    client.execute_request("GET /cache/web/object", "", reader_header_);
    client.execute_request("GET /cache/web/object");
    client.send_headers("PUT /cache/web/object",
                        writer_header_ + "Content-Length: 1\r\nExpect: 100-continue\r\n");
    ASSERT_EQ(client.receive_headers().status, 100);
  }
  stop_http_server();
  const std::string log = run_shell_checked(R"(cat "$1")", {directory_.get_path() / "log"});
  EXPECT_THAT(log, Not(AnyOf(HasSubstr("secret"), HasSubstr("pfs_"))));
  EXPECT_EQ(run_shell_checked(R"(jq -r 'select(.client | startswith("127.0.0.1:")) |
      [.token, .method, .path, .status, .received_bytes, .sent_bytes == 7] | join(",")' "$1")",
                              {directory_.get_path() / "log"}),
            "writer,PUT,/cache/web/object,201,7,false\n"
            "reader,GET,/cache/web/object,200,0,true\n"
            ",GET,/cache/web/object,401,0,false\n"
            "writer,PUT,/cache/web/object,499,0,false\n");
}

}  // namespace
}  // namespace poolfs::test
