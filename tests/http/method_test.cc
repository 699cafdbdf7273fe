#include <future>

#include "http_fixture.h"
#include "remote/fault_proxy.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr size_t kMebibyte = size_t{1} << 20;

TEST_F(HttpTest, StoresAndServesObjectsOfEachSizeOnOneConnection) {
  HttpClient client(url_);
  for (const size_t size :
       {size_t{0}, size_t{1}, kMaxWholeFileSize, kMaxWholeFileSize + 1, 3 * kMaxWholeFileSize}) {
    const std::string content = generate_content(size, size);
    ASSERT_EQ(client.execute_request("PUT /cache/a//b/x%20y+z?query", content).status, 201);
    EXPECT_TRUE(REQUIRE(other_.read_file("cache/a/b/x y+z")) == content) << size;
    EXPECT_ERRNO(other_.open("cache/a/b/x y+z", O_WRONLY), EPERM);
    EXPECT_THAT(client.execute_request("HEAD /cache/a/b/x%20y+z").headers,
                HasSubstr(fmt::format("Content-Length: {}\r\n", size)));
    const HttpResponse response = client.execute_request("GET /cache/a/b/x%20y%2bz");
    EXPECT_EQ(response.status, 200);
    EXPECT_TRUE(response.body == content) << size;
  }
  EXPECT_EQ(client.execute_request("DELETE /cache/a/b/x%20y+z").status, 204);
  for (const char* method : {"GET", "HEAD", "DELETE"}) {
    EXPECT_EQ(client.execute_request(fmt::format("{} /cache/a/b/x%20y+z", method)).status, 404);
  }
}

TEST_F(HttpTest, RoundTrips) {
  constexpr size_t kSampleCount = 64;
  const std::string content = generate_content(1, 30'000);
  const auto publish_entry = [&](size_t index, const char* name) {
    const InodeNumber parent = REQUIRE(other_.find_inode(fmt::format("cache/{}", index)));
    REQUIRE(other_->publish_file({}, parent, name, 0644, std::as_bytes(std::span(content))));
  };
  for (size_t index = 0; index < kSampleCount; ++index) {
    REQUIRE(other_.make_directory(fmt::format("cache/{}", index)));
    publish_entry(index, "existing");
  }
  const auto measure_median = [&](std::string_view method, const char* name, int status,
                                  int earlier_hit_count = 0) {
    std::vector<uint64_t> counts;
    while (counts.size() < kSampleCount) {
      const auto path = fmt::format("/cache/{}/{}", counts.size(), name);
      // A hit commits the last use once that is a second old, so each entry is new.
      if (status == 200) publish_entry(counts.size(), name);
      for (int count = 0; count < earlier_hit_count; ++count)
        EXPECT_EQ(send_request("GET " + path).status, 200);
      const auto request = fmt::format("{} {}", method, path);
      counts.push_back(count_round_trips([&] {
        EXPECT_EQ(send_request(request, method == "PUT" ? content : "").status, status);
      }));
    }
    std::ranges::sort(counts);
    fmt::print("round trips: {} {}: median {}, maximum {}\n", method, name,
               counts[kSampleCount / 2], counts.back());
    return counts[kSampleCount / 2];
  };
  EXPECT_LE(measure_median("GET", "miss", 404), 2) << "the host has not seen the directory";
  EXPECT_EQ(measure_median("GET", "hit", 200), 1);
  EXPECT_EQ(measure_median("GET", "second-hit", 200, 1), 1);
  EXPECT_EQ(measure_median("HEAD", "third-hit", 200, 2), 1);
  EXPECT_EQ(measure_median("GET", "new", 404), 1);
  EXPECT_LE(measure_median("PUT", "first", 201), 5) << "the host has not seen the shard";
  EXPECT_LE(measure_median("PUT", "second", 201), 2);
}

TEST_F(HttpTest, AcceptsChunkedBody) {
  HttpClient client(url_);
  client.send_headers("PUT /cache/object",
                      "Transfer-Encoding: chunked\r\nExpect: 100-continue\r\n");
  ASSERT_EQ(client.receive_headers().status, 100);
  client.send_bytes("3\r\ncon\r\n4\r\ntent\r\n0\r\n\r\n");
  ASSERT_EQ(client.receive_headers().status, 201);
  EXPECT_EQ(REQUIRE(other_.read_file("cache/object")), "content");
}

TEST_F(HttpTest, AnswersWebDavRequests) {
  EXPECT_EQ(send_request("PROPFIND /cache/a&b/", "", "Depth: 0\r\n").status, 404);
  EXPECT_EQ(send_request("MKCOL /cache/a&b/").status, 201);
  const HttpResponse directory = send_request("PROPFIND /cache/a&b/", "<x/>", "Depth: 0\r\n");
  EXPECT_EQ(directory.status, 207);
  EXPECT_THAT(directory.body, AllOf(HasSubstr(">/cache/a%26b/<"), HasSubstr("<D:collection/>")));
  REQUIRE(other_.write_file("cache/file", "content"));
  REQUIRE(other_.set_attributes("cache/file", {.modify_time = 0}));
  EXPECT_THAT(send_request("PROPFIND /cache/file", "", "Depth: 0\r\n").body,
              AllOf(HasSubstr("length>7<"), HasSubstr(">Thu, 01 Jan 1970 00:00:00 GMT<"),
                    Not(HasSubstr("collection"))));
}

TEST_F(HttpTest, RefusesWhatItCannotDoExactly) {
  REQUIRE(other_.make_directory("cache/directory"));
  REQUIRE(other_.write_file("cache/file", "content"));
  EXPECT_EQ(send_request("GET /cache/directory").status, 404);
  EXPECT_EQ(send_request("GET /cache/file/below").status, 404);
  for (const char* request : {"PUT /cache/directory", "DELETE /cache/directory",
                              "PUT /cache/file/below", "MKCOL /cache/file"}) {
    EXPECT_EQ(send_request(request).status, 409) << request;
  }
  EXPECT_EQ(send_request("POST /cache/file").status, 501);
  EXPECT_EQ(send_request("PROPFIND /cache", "", "Depth: 1\r\n").status, 501);
  EXPECT_EQ(send_request("PUT /cache/file", "x", "Content-Range: bytes 1-1/7\r\n").status, 400);
  EXPECT_EQ(send_request("PUT /cache/new/" + std::string(256, 'n')).status, 414);
  HttpClient client(url_);
  client.send_headers("PUT /cache/file", "Transfer-Encoding: gzip\r\nExpect: 100-continue\r\n");
  EXPECT_EQ(client.receive_headers().status, 400);
  EXPECT_THAT(REQUIRE(other_.list_names("cache")), ElementsAre("directory", "file"));
  EXPECT_EQ(send_request("GET /cache/file").body, "content");
}

TEST_F(HttpTest, InterruptedPutLeavesNothing) {
  const uint64_t inode_count = REQUIRE(check_pool(memory_)).inode_count;
  for (const size_t size : {size_t{10}, 2 * kMaxWholeFileSize}) {
    for (const bool is_chunked : {false, true}) {
      const uint64_t expected_bytes = statistics_.received_bytes + size;
      HttpClient client(url_);
      client.send_headers("PUT /cache/new/object", is_chunked ? "Transfer-Encoding: chunked\r\n"
                                                              : "Content-Length: 6000000\r\n");
      const std::string data(size, 'x');
      client.send_bytes(is_chunked ? fmt::format("{:x}\r\n{}\r\n", size, data) : data);
      ASSERT_TRUE(wait_until([&] { return statistics_.received_bytes == expected_bytes; }));
    }
  }
  ASSERT_TRUE(wait_until([&] { return statistics_.connection_count == 0; }));
  REQUIRE(other_->reclaim_space());
  EXPECT_EQ(REQUIRE(check_pool(memory_)).inode_count, inode_count);
}

class HttpExpiryTest : public HttpTest {
 protected:
  HttpExpiryTest() { pool_options_.lease = std::chrono::seconds(1); }
};

// Another host frees the unnamed file of the upload.
TEST_F(HttpExpiryTest, PutOfAnExpiredHostIsUnavailable) {
  const uint64_t inode_count = REQUIRE(check_pool(memory_)).inode_count;
  HttpClient client(url_);
  client.send_headers("PUT /cache/object",
                      fmt::format("Content-Length: {}\r\n", kMaxWholeFileSize + 2));
  client.send_bytes(std::string(kMaxWholeFileSize + 1, 'x'));
  ASSERT_TRUE(wait_until([&] { return REQUIRE(check_pool(memory_)).inode_count > inode_count; }));
  ASSERT_TRUE(wait_until([&] {
    REQUIRE(other_->run_maintenance());
    REQUIRE(other_->reclaim_space());
    const CheckReport report = REQUIRE(check_pool(memory_));
    return report.is_exact && report.inode_count == inode_count;
  }));
  client.send_bytes("x");
  EXPECT_EQ(client.receive_headers().status, 503);
  EXPECT_THAT(REQUIRE(other_.list_names("cache")), IsEmpty());
}

TEST_F(HttpTest, ObjectThatExceedsThePoolLeavesNothing) {
  EXPECT_EQ(send_request("PUT /cache/new/object", std::string(64 * kMebibyte, 'x')).status, 507);
  EXPECT_THAT(REQUIRE(other_.list_names("cache")), IsEmpty());
  EXPECT_EQ(send_request("PUT /cache/object", std::string(8 * kMebibyte, 'x')).status, 201);
}

// A pruner frees what an upload takes, so the upload may take only what was free without it.
TEST_F(HttpTest, OversizedPutDoesNotProfitFromEviction) {
  HttpClient declared_client(url_);
  declared_client.send_headers("PUT /cache/object",
                               "Content-Length: 70000000\r\nExpect: 100-continue\r\n");
  EXPECT_EQ(declared_client.receive_headers().status, 507);

  const auto count_free_mebibytes = [&] {
    const Usage blocks = REQUIRE(other_->get_space_usage({})).data_blocks;
    return (blocks.capacity - blocks.used) * kBlockSize / kMebibyte;
  };
  REQUIRE(other_.write_file("cache/entry",
                            std::string((count_free_mebibytes() - 20) * kMebibyte, 'x')));
  HttpClient client(url_);
  client.send_headers("PUT /cache/object", "Transfer-Encoding: chunked\r\n");
  constexpr size_t kChunkSize = 12 * kMebibyte;
  const std::string chunk = fmt::format("{:x}\r\n{}\r\n", kChunkSize, std::string(kChunkSize, 'x'));
  client.send_bytes(chunk);
  ASSERT_TRUE(wait_until([&] { return statistics_.received_bytes == kChunkSize; }));
  REQUIRE(other_.unlink("cache/entry"));
  REQUIRE(other_->reclaim_space());
  client.send_bytes(chunk + "0\r\n\r\n");
  EXPECT_EQ(client.receive_headers().status, 507);
}

TEST_F(HttpTest, LargePutEvictsUpToHalfOfABudget) {
  REQUIRE(other_.create_cache_tree("cache", {.max_size = 64 * kMebibyte}));
  HttpClient declared_client(url_);
  declared_client.send_headers("PUT /cache/object",
                               "Content-Length: 40000000\r\nExpect: 100-continue\r\n");
  EXPECT_EQ(declared_client.receive_headers().status, 413);
  const std::string content(16 * kMebibyte, 'x');
  for (int index = 0; index < 5; ++index) {
    EXPECT_EQ(send_request(fmt::format("PUT /cache/{}", index), content).status, 201);
  }
}

TEST_F(HttpTest, LargePutTakesTheSpaceOfDeletedObjects) {
  const std::string content(32 * kMebibyte, 'x');
  HttpClient client(url_);
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(client.execute_request("PUT /cache/object", content).status, 201);
    EXPECT_EQ(client.execute_request("DELETE /cache/object").status, 204);
  }
}

// The proxy delays each batch, so that the object is replaced and freed between two of them.
TEST_F(HttpTest, LargeGetFindsANameThatIsOnlyReplaced) {
  FaultProxy proxy(server_->get_url());
  http_server_.reset();
  host_ = join_host(proxy.get_url());
  start_http_server({});
  proxy.set_delay(std::chrono::milliseconds(30));
  const std::string content(kMaxWholeFileSize + 1, 'x');
  REQUIRE(other_.write_file("cache/object", content));
  for (uint64_t batch_count = 1; batch_count <= 5; ++batch_count) {
    REQUIRE(other_.write_file("cache/new", content));
    const uint64_t expected_count = server_->get_statistics().batch_count + batch_count;
    auto fetch = std::async(std::launch::async, [&] { return send_request("GET /cache/object"); });
    while (server_->get_statistics().batch_count < expected_count &&
           fetch.wait_for(std::chrono::milliseconds(1)) == std::future_status::timeout) {
    }
    REQUIRE(other_.rename("cache/new", "cache/object"));
    REQUIRE(other_->reclaim_space());
    const HttpResponse response = fetch.get();
    EXPECT_EQ(response.status, 200) << batch_count;
    EXPECT_TRUE(response.body == content) << batch_count;
  }
  proxy.set_delay({});
  http_server_.reset();
  host_ = {};
}

TEST_F(HttpTest, DownloadNeverMixesVersions) {
  // The socket buffers take less than this.
  const std::string content = generate_content(1, 16 * kMebibyte);
  ASSERT_EQ(send_request("PUT /cache/immutable", content).status, 201);
  REQUIRE(other_.write_file("cache/mutable", content));
  HttpClient immutable_client(url_);
  HttpClient mutable_client(url_);
  immutable_client.send_headers("GET /cache/immutable");
  mutable_client.send_headers("GET /cache/mutable");
  ASSERT_EQ(immutable_client.receive_headers().status, 200);
  ASSERT_EQ(mutable_client.receive_headers().status, 200);

  ASSERT_EQ(send_request("PUT /cache/immutable", "new").status, 201);
  REQUIRE(other_->reclaim_space());
  File file = REQUIRE(other_.open("cache/mutable", O_WRONLY));
  REQUIRE(write_string(file, content.size() - 3, "new"));
  EXPECT_TRUE(immutable_client.receive_bytes(content.size()) == content);
  EXPECT_LT(mutable_client.receive_bytes(content.size()).size(), content.size());
}

TEST_F(HttpTest, DownloadOfAnUnlinkedMutableFileCompletesUnlessItWasWritten) {
  const std::string content = generate_content(1, 16 * kMebibyte);
  for (const bool is_written : {false, true}) {
    REQUIRE(other_.write_file("cache/mutable", content));
    File file = REQUIRE(other_.open("cache/mutable", O_WRONLY));
    HttpClient client(url_);
    client.send_headers("GET /cache/mutable");
    ASSERT_EQ(client.receive_headers().status, 200);
    if (is_written) REQUIRE(write_string(file, content.size() - 3, "new"));
    REQUIRE(other_.unlink("cache/mutable"));
    const std::string body = client.receive_bytes(content.size());
    EXPECT_EQ(body.size() < content.size(), is_written);
    EXPECT_TRUE(content.starts_with(body));
  }
}

TEST_F(HttpTest, DownloadFailsAfterAWriteThatRestoresTheTime) {
  const std::string content = generate_content(1, 16 * kMebibyte);
  REQUIRE(other_.write_file("cache/mutable", content));
  const Timestamp time = REQUIRE(other_.get_attributes("cache/mutable")).modify_time;
  HttpClient client(url_);
  client.send_headers("GET /cache/mutable");
  ASSERT_EQ(client.receive_headers().status, 200);
  File file = REQUIRE(other_.open("cache/mutable", O_WRONLY));
  REQUIRE(write_string(file, content.size() - 3, "new"));
  REQUIRE(other_.set_attributes("cache/mutable", {.modify_time = time}));
  EXPECT_LT(client.receive_bytes(content.size()).size(), content.size());
}

TEST_F(HttpTest, PutsRaceForDirectoriesAndNames) {
  const auto put_objects = [&] {
    HttpClient client(url_);
    for (int index = 0; index < 30; ++index) {
      EXPECT_EQ(client.execute_request(fmt::format("PUT /cache/{}/a/b", index), "x").status, 201);
    }
  };
  std::array<std::future<void>, 4> tasks;
  for (auto& task : tasks) task = std::async(std::launch::async, put_objects);
  for (auto& task : tasks) task.get();
  EXPECT_EQ(REQUIRE(other_.list_names("cache")).size(), 30);
}

TEST_F(HttpTest, OutageOfTheMemoryServerIsAMissOnlyOnRequest) {
  http_server_.reset();
  const RemotePoolOptions options{.stall_timeout = std::chrono::hours(1),
                                  .reconnect_timeout = std::chrono::milliseconds(500)};
  host_ = TestHost(
      REQUIRE(FileSystem::join(REQUIRE(RemotePool::open_url(server_->get_url(), options)))));
  start_http_server({});
  REQUIRE(other_.write_file("cache/object", "content"));
  server_.reset();
  EXPECT_EQ(send_request("GET /cache/object").status, 503);
  EXPECT_EQ(send_request("PUT /cache/object", std::string(3 * kMebibyte, 'x')).status, 503);
  EXPECT_EQ(send_request("GET /.miss-on-outage/cache/object").status, 404);
  for (const std::string method : {"PUT", "DELETE", "MKCOL"}) {
    EXPECT_EQ(send_request(method + " /.miss-on-outage/cache/other", "x").status, 503) << method;
  }
  restart_server();
  EXPECT_TRUE(wait_until([&] { return send_request("GET /cache/object").body == "content"; }));
  EXPECT_EQ(send_request("GET /.miss-on-outage/cache/object").body, "content");
}

TEST_F(HttpTest, StalledClientsExcludeNobody) {
  start_http_server({.max_connection_count = 16});
  HttpClient uploader(url_);
  uploader.send_headers("PUT /cache/object", "Content-Length: 4\r\nExpect: 100-continue\r\n");
  ASSERT_EQ(uploader.receive_headers().status, 100);
  std::vector<HttpClient> stalled_clients;
  for (int index = 0; index < 300; ++index) {
    stalled_clients.emplace_back(url_).send_bytes("GET /cache/");
    ASSERT_EQ(send_request("PUT /cache/object", "fast").status, 201) << index;
  }
  uploader.send_bytes("slow");
  EXPECT_EQ(uploader.receive_headers().status, 201);
}

}  // namespace
}  // namespace poolfs::test
