#include "http_fixture.h"
#include "support/intercepted_pool.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

// The listener's next access to the pool throws once `should_throw_` is set.
class HttpExceptionTest : public HttpTest {
 protected:
  void SetUp() override {
    HttpTest::SetUp();
    http_server_.reset();
    const auto pool = std::make_shared<InterceptedPool>(memory_, [should_throw = should_throw_] {
      if (should_throw->exchange(false)) throw std::bad_alloc();
    });
    host_ = TestHost(REQUIRE(FileSystem::join(pool, {.has_maintenance_thread = false})));
    start_http_server({});
  }

  const std::shared_ptr<std::atomic<bool>> should_throw_ = std::make_shared<std::atomic<bool>>();
};

TEST_F(HttpExceptionTest, ExceptionInARequestClosesOnlyItsConnection) {
  REQUIRE(other_.write_file("cache/object", "content"));
  HttpClient other_client(url_);
  for (const std::string method : {"GET", "PUT", "DELETE"}) {
    *should_throw_ = true;
    EXPECT_EQ(send_request(method + " /cache/object").status, 0) << method;
    EXPECT_EQ(other_client.execute_request("GET /cache/object").body, "content");
  }
  EXPECT_EQ(other_client.execute_request("PUT /cache/object", "new").status, 201);
  EXPECT_EQ(REQUIRE(other_.read_file("cache/object")), "new");
}

TEST_F(HttpExceptionTest, ExceptionInADownloadEndsItBeforeTheContentLength) {
  // Larger than the listener's and the sockets' buffers.
  const std::string content = generate_content(1, size_t{32} << 20);
  REQUIRE(other_.write_file("cache/object", content));
  HttpClient client(url_);
  client.send_headers("GET /cache/object");
  ASSERT_EQ(client.receive_headers().status, 200);
  *should_throw_ = true;
  const std::string prefix = client.receive_bytes(content.size());
  EXPECT_LT(prefix.size(), content.size());
  EXPECT_TRUE(content.starts_with(prefix));
  EXPECT_TRUE(send_request("GET /cache/object").body == content);
}

}  // namespace
}  // namespace poolfs::test
