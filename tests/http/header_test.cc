// Preconditions and framing.
#include <future>

#include "http_fixture.h"

namespace poolfs::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr const char* kIfMissing = "If-None-Match: * \r\n";
constexpr const char* kIfPresent = "If-Match: *\r\n";
constexpr const char* kIfTagged = "If-Match: \"tag\"\r\n";

TEST_F(HttpTest, PutObeysPreconditions) {
  for (const size_t size : {size_t{3}, kMaxWholeFileSize + 1}) {
    const auto put_object = [&](char byte, const char* header) {
      return send_request("PUT /cache/object", std::string(size, byte), header).status;
    };
    EXPECT_EQ(put_object('a', kIfPresent), 412);
    EXPECT_EQ(put_object('b', kIfMissing), 201);
    EXPECT_EQ(put_object('c', "If-None-Match: \"tag\"\r\n"), 201);
    EXPECT_EQ(put_object('d', kIfPresent), 201);
    EXPECT_EQ(put_object('e', kIfMissing), 412);
    EXPECT_EQ(put_object('f', kIfTagged), 412);
    EXPECT_EQ(put_object('g', "If-Unmodified-Since: Thu, 01 Jan 1970 00:00:00 GMT\r\n"), 400);
    EXPECT_TRUE(REQUIRE(other_.read_file("cache/object")) == std::string(size, 'd'));
    REQUIRE(other_.unlink("cache/object"));
  }
  EXPECT_EQ(send_request("PUT /cache/new/object", "x", kIfPresent).status, 412);
  EXPECT_ERRNO(other_.find_inode("cache/new"), ENOENT);
}

TEST_F(HttpTest, OtherMethodsObeyPreconditions) {
  REQUIRE(other_.write_file("cache/object", "content"));
  HttpClient client(url_);
  EXPECT_EQ(client.execute_request("DELETE /cache/object", "", kIfTagged).status, 412);
  EXPECT_EQ(client.execute_request("DELETE /cache/object", "", kIfMissing).status, 412);
  EXPECT_EQ(client.execute_request("GET /cache/object", "", kIfTagged).status, 412);
  client.send_headers("GET /cache/object", kIfMissing);
  EXPECT_EQ(client.receive_headers().status, 304);
  EXPECT_THAT(client.execute_request("GET /cache/object", "", kIfPresent).headers,
              testing::StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(client.execute_request("DELETE /cache/object", "", kIfPresent).status, 204);
  EXPECT_EQ(client.execute_request("MKCOL /cache/new", "", kIfPresent).status, 400);
}

TEST_F(HttpTest, OneOfTheRacingConditionalPutsWins) {
  constexpr std::array kBodies = {"a", "b", "c", "d"};
  for (int round = 0; round < 20; ++round) {
    std::vector<HttpClient> clients;
    while (clients.size() < kBodies.size()) {
      clients.emplace_back(url_).send_headers(fmt::format("PUT /cache/{}", round),
                                              "If-None-Match: *\r\nContent-Length: 1\r\n");
    }
    for (size_t index = 0; index < clients.size(); ++index)
      clients[index].send_bytes(kBodies[index]);
    std::vector<std::string> winners;
    for (size_t index = 0; index < clients.size(); ++index) {
      if (clients[index].receive_headers().status != 412) winners.emplace_back(kBodies[index]);
    }
    EXPECT_THAT(winners, ElementsAre(REQUIRE(other_.read_file(fmt::format("cache/{}", round)))));
  }
}

TEST_F(HttpTest, AmbiguousFramingEndsTheConnection) {
  REQUIRE(other_.write_file("cache/object", "old"));
  for (const char* headers :
       {"Content-Length: 13\r\nContent-Length: 99", "Content-Length: 13, 99",
        "Content-Length: 13\r\nTransfer-Encoding: chunked",
        "Content-Length: 13\r\nTransfer-Encoding : chunked",
        "Content-Length: 13\r\nTransfer-Encoding:\r\n chunked",
        "Content-Length: 13\r\nIf-None-Match:\r\n\t*", "Content-: 13\r\n Length",
        "Transfer-Encoding: chunked\r\nTransfer-Encoding: gzip", "Transfer-Encoding: gzip, chunked",
        "Content-Length: 13\r\nName: value\rTransfer-Encoding: chunked",
        "Content-Length: 13\r\nContent-Encoding: identity\r\nContent-Encoding: gzip",
        "Content-Length: 13\r\nContent-Range: identity\r\nContent-Range: bytes 1-13/14",
        "Content-Length: 13\r\n:", "Content-Length: 13\r\n:path: /\r\nName: value"}) {
    for (const char* method : {"PUT", "GET"}) {
      HttpClient client(url_);
      client.send_bytes(fmt::format(
          "{} /cache/object HTTP/1.1\r\nHost: localhost\r\n{}\r\n\r\n3\r\nnew\r\n0\r\n\r\n"
          "DELETE /cache/object HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n",
          method, headers));
      ASSERT_EQ(client.receive_headers().status, 400) << method << ' ' << headers;
      EXPECT_THAT(client.receive_bytes(4096), Not(HasSubstr("HTTP/1.1 2"))) << headers;
      ASSERT_EQ(REQUIRE(other_.read_file("cache/object")), "old") << method << ' ' << headers;
    }
  }
}

TEST_F(HttpTest, RefusesANulAtEveryPositionWithinAString) {
  REQUIRE(other_.write_file("cache/object", "old"));
  const std::string head =
      "PUT /cache/object.tmp HTTP/1.1\r\nHost: localhost\r\nContent-Length: 10\r\nIf-Match: "
      "*\r\n\r\n";
  for (size_t position = 1; position < head.size(); ++position) {
    HttpClient client(url_);
    client.send_bytes(std::string(head).insert(position, 1, '\0') + "0123456789\r\n\r\n");
    EXPECT_THAT(client.receive_bytes(12), Not(HasSubstr("HTTP/1.1 2"))) << position;
    ASSERT_EQ(REQUIRE(other_.read_file("cache/object")), "old") << position;
    ASSERT_THAT(REQUIRE(other_.list_names("cache")), ElementsAre("object")) << position;
  }
}

TEST_F(HttpTest, AcceptsEachValidFormOfAHead) {
  REQUIRE(other_.write_file("cache/object", ""));
  HttpClient client(url_);
  for (const char* head :
       {"HEAD /cache/object HTTP/1.1\r\n\r\n", "HEAD /cache/object HTTP/1.1\nHost: localhost\n\n",
        "\r\nHEAD  /cache/object? HTTP/1.1\r\nHost:localhost\r\n\r\n",
        "HEAD /cache/object?a=b+c&d&=%00 HTTP/1.1\r\nA: \t b \r\nEmpty:\r\n\r\n",
        "HEAD /cache/object?&a HTTP/1.1\r\nEmpty: \r\nCookie: a=b; c=d\r\n\r\n",
        "HEAD /.miss-on-outage/cache/object HTTP/1.0\r\n\r\n"}) {
    client.send_bytes(head);
    ASSERT_EQ(client.receive_headers().status, 200) << head;
  }
}

}  // namespace
}  // namespace poolfs::test
