// Uploads that find their content in the pool, and those that need not be sent.
#include "http_fixture.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

TEST_F(HttpTest, RepeatedPutKeepsTheFileUnlessANewOneWouldDiffer) {
  std::string content = generate_content(1, 2 * kMaxWholeFileSize + 1);
  const auto put_object = [&] {
    EXPECT_EQ(send_request("PUT /cache/object", content).status, 201);
    EXPECT_TRUE(REQUIRE(other_.read_file("cache/object")) == content);
    return REQUIRE(other_.get_attributes("cache/object"));
  };
  Attributes previous = put_object();
  REQUIRE(other_.set_attributes("cache/object", {.modify_time = 1}));
  const Attributes repeated = put_object();
  EXPECT_EQ(repeated.inode, previous.inode);
  EXPECT_GT(repeated.modify_time, 1);

  const std::vector<std::function<void()>> changes = {
      [&] { content.back() ^= 1; },
      [&] { content.front() ^= 1; },
      [&] { REQUIRE(other_.set_attributes("cache", {.mode = 0755})); },
      [&] { REQUIRE(other_.set_attributes("cache/object", {.uid = geteuid() + 1})); },
      [&] { REQUIRE(other_->set_extended_attribute({}, previous.inode, "user.name", "value")); },
      [&] { REQUIRE(other_->link({}, previous.inode, kRootInode, "link")); }};
  for (size_t index = 0; index < changes.size(); ++index) {
    REQUIRE(other_.set_attributes("cache", {.uid = geteuid()}));
    changes[index]();
    const Attributes current = put_object();
    EXPECT_NE(std::exchange(previous, current).inode, current.inode) << index;
  }
}

// The tree has no budget, and the free space does not suffice for a second copy.
TEST_F(HttpTest, RacingPutNeedsNoSpaceForWhatAnotherHasStored) {
  const std::string content = generate_content(1, size_t{36} << 20);
  HttpClient slow_client(url_);
  slow_client.send_headers("PUT /cache/object",
                           fmt::format("Content-Length: {}\r\n", content.size()));
  slow_client.send_bytes(std::string_view(content).substr(0, content.size() - 1));
  ASSERT_TRUE(wait_until([&] {
    return REQUIRE(other_->get_space_usage({})).data_blocks.used * kBlockSize >=
           content.size() - kMaxWholeFileSize;
  }));
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(send_request("PUT /cache/object", content).status, 201) << count;
  slow_client.send_bytes(content.substr(content.size() - 1));
  EXPECT_EQ(slow_client.receive_headers().status, 201);
  EXPECT_TRUE(send_request("GET /cache/object").body == content);
}

TEST_F(HttpTest, FalsePreconditionIsReportedBeforeTheBody) {
  const auto send_headers = [&](const char* condition) {
    HttpClient client(url_);
    client.send_headers(
        "PUT /cache/object",
        fmt::format("Content-Length: 1\r\nExpect: 100-continue\r\n{}: *\r\n", condition));
    return client.receive_headers().status;
  };
  EXPECT_EQ(send_headers("If-Match"), 412);
  EXPECT_EQ(send_headers("If-None-Match"), 100);
  ASSERT_EQ(send_request("PUT /cache/object", "x").status, 201);
  EXPECT_EQ(send_headers("If-Match"), 100);
  EXPECT_EQ(send_headers("If-None-Match"), 412);
}

}  // namespace
}  // namespace poolfs::test
