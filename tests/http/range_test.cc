// Ranges and entity tags.
#include "http_fixture.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

class HttpRangeTest : public HttpTest {
 protected:
  HttpResponse get_object(std::string_view headers) const {
    return send_request("GET /cache/object", "", headers);
  }
  std::string get_entity_tag() const {
    return wait_for_match([&] { return send_request("HEAD /cache/object").headers; },
                          "ETag: (\"[^\"]+\")");
  }
};

TEST_F(HttpRangeTest, ServesEachFormOfOneRange) {
  ASSERT_EQ(send_request("PUT /cache/object", "0123456789").status, 201);
  EXPECT_THAT(get_object("").headers, HasSubstr("Accept-Ranges: bytes"));
  for (const auto& [range, body] :
       std::map<std::string, std::string>{{"bytes=2-4", "234"},
                                          {"Bytes=0-0", "0"},
                                          {"bytes=7-", "789"},
                                          {"bytes=-2", "89"},
                                          {"bytes=-11", "0123456789"},
                                          {"bytes=9-99999999999999999999999", "9"}}) {
    const HttpResponse response = get_object("Range: " + range + "\r\n");
    EXPECT_EQ(response.status, 206) << range;
    EXPECT_EQ(response.body, body) << range;
    EXPECT_THAT(response.headers,
                HasSubstr(fmt::format("Content-Range: bytes {}-{}/10", body.front(), body.back())));
  }
  for (const std::string range : {"bytes=10-", "bytes=-0", "bytes=99999999999999999999999-"}) {
    const HttpResponse response = get_object("Range: " + range + "\r\n");
    EXPECT_EQ(response.status, 416) << range;
    EXPECT_THAT(response.headers, HasSubstr("Content-Range: bytes */10"));
  }
  for (const std::string range : {"bytes=4-2", "bytes=-", "bytes=", "bytes=1", "bytes=x-",
                                  "bytes=--1", "bytes=0-1,3-4", "lines=0-1"}) {
    const HttpResponse response = get_object("Range: " + range + "\r\n");
    EXPECT_EQ(response.status, 200) << range;
    EXPECT_EQ(response.body, "0123456789") << range;
  }
  EXPECT_EQ(send_request("HEAD /cache/object", "", "Range: bytes=2-4\r\n").status, 200);
  ASSERT_EQ(send_request("PUT /cache/object").status, 201);
  EXPECT_EQ(get_object("Range: bytes=0-\r\n").status, 416);
  EXPECT_EQ(get_object("Range: bytes=-1\r\n").status, 200);
}

TEST_F(HttpRangeTest, ServesRangesAcrossThePartsOfALargeObject) {
  constexpr size_t kPartSize = kMaxWholeFileSize;
  const std::string content = generate_content(1, 3 * kPartSize + 5);
  for (const bool is_immutable : {false, true}) {
    is_immutable ? void(send_request("PUT /cache/object", content))
                 : REQUIRE(other_.write_file("cache/object", content));
    HttpClient client(url_);
    for (const size_t offset : {size_t{1}, kPartSize - 1, kPartSize, 2 * kPartSize + 1}) {
      for (const size_t size : {size_t{1}, size_t{2}, kPartSize + 1, content.size()}) {
        const HttpResponse response = client.execute_request(
            "GET /cache/object", "",
            fmt::format("Range: bytes={}-{}\r\n", offset, offset + size - 1));
        EXPECT_EQ(response.status, 206);
        EXPECT_TRUE(response.body == content.substr(offset, size)) << offset << ", " << size;
      }
    }
  }
}

TEST_F(HttpRangeTest, ResumedDownloadOfAChangedObjectStartsAgain) {
  REQUIRE(other_.write_file("cache/object", "first"));
  File file = REQUIRE(other_.open("cache/object", O_WRONLY));
  const std::vector<std::function<void()>> changes = {
      [&] { REQUIRE(write_string(file, 0, "write")); },
      [&] { send_request("PUT /cache/object", "first"); },
      [&] { send_request("PUT /cache/object", "other"); }};
  for (const auto& change_object : changes) {
    const std::string headers =
        fmt::format("Range: bytes=2-\r\nIf-Range: {}\r\n", get_entity_tag());
    EXPECT_EQ(get_object(headers).status, 206);
    change_object();
    const HttpResponse response = get_object(headers);
    EXPECT_EQ(response.status, 200);
    EXPECT_EQ(response.body, REQUIRE(other_.read_file("cache/object")));
  }
  EXPECT_EQ(get_object("Range: bytes=2-\r\nIf-Range: Thu, 01 Jan 1970 00:00:00 GMT\r\n").status,
            200);
}

TEST_F(HttpRangeTest, RangeOfAMutableFileEndsEarlyOnlyIfItsBytesChange) {
  // Larger than the sockets' buffers.
  const std::string content = generate_content(1, size_t{16} << 20);
  for (const bool is_written : {false, true}) {
    REQUIRE(other_.write_file("cache/object", content));
    File file = REQUIRE(other_.open("cache/object", O_WRONLY));
    HttpClient client(url_);
    client.send_headers("GET /cache/object", "Range: bytes=1-\r\n");
    ASSERT_EQ(client.receive_headers().status, 206);
    if (is_written) REQUIRE(write_string(file, content.size() - 3, "new"));
    REQUIRE(other_.rename("cache/object", "cache/renamed"));
    const std::string body = client.receive_bytes(content.size() - 1);
    EXPECT_EQ(body.size() < content.size() - 1, is_written);
    EXPECT_TRUE(content.substr(1).starts_with(body));
  }
}

TEST_F(HttpRangeTest, DatesNeverMakeAnOldVersionCurrent) {
  REQUIRE(other_.write_file("cache/object", "content"));
  REQUIRE(other_.set_attributes("cache/object", {.modify_time = 784'111'777'500'000'000}));
  EXPECT_THAT(get_object("").headers,
              AllOf(testing::HasSubstr("Last-Modified: Sun, 06 Nov 1994 08:49:37 GMT\r\n"),
                    testing::HasSubstr("Cache-Control: no-cache\r\n")));
  EXPECT_THAT(send_request("GET /cache/missing").headers, testing::HasSubstr("no-cache"));
  EXPECT_EQ(get_object("If-Modified-Since: Sun, 06 Nov 1994 08:49:37 GMT\r\n").status, 200);
  for (const auto& [date, status] : {std::pair("Sun, 06 Nov 1994 08:49:37 GMT", 200),
                                     {"Sun, 06 Nov 1994 08:49:36 GMT", 412},
                                     {"Sunday, 06-Nov-94 08:49:36 GMT", 412},
                                     {"Sun Nov  6 08:49:36 1994", 412},
                                     {"yesterday", 200}}) {
    EXPECT_EQ(get_object(fmt::format("If-Unmodified-Since: {}\r\n", date)).status, status) << date;
  }
}

TEST_F(HttpRangeTest, ReadsCompareTheEntityTagAndChangesRefuseIt) {
  ASSERT_EQ(send_request("PUT /cache/object", "content").status, 201);
  const std::string tag = get_entity_tag();
  const auto get_status = [&](const std::string& request, const std::string& header) {
    HttpClient client(url_);
    client.send_headers(request + " /cache/object", header + "\r\nContent-Length: 0\r\n");
    return client.receive_headers().status;
  };
  EXPECT_EQ(get_status("GET", "If-Match: \"other\", " + tag), 200);
  EXPECT_EQ(get_status("GET", "If-Match: W/" + tag), 412);
  EXPECT_EQ(get_status("GET", "If-None-Match: W/" + tag), 304);
  EXPECT_EQ(get_status("GET", "If-None-Match: \"other\""), 200);
  EXPECT_EQ(get_status("PUT", "If-None-Match: " + tag), 400);
  EXPECT_EQ(get_status("DELETE", "If-Match: " + tag), 400);
  http_server_.reset();
  host_ = join_mapped_host();
  start_http_server({});
  EXPECT_EQ(get_entity_tag(), tag);
}

}  // namespace
}  // namespace poolfs::test
