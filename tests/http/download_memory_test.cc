#include <malloc.h>

#include "http_fixture.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

size_t get_allocated_size() {
  const struct mallinfo2 info = mallinfo2();
  return info.uordblks + info.hblkhd;
}

TEST_F(HttpTest, StalledDownloadsTakeLimitedMemoryAndComplete) {
  constexpr size_t kFurtherCount = 32;
  // Larger than the sockets' buffers.
  const std::string content = generate_content(1, size_t{12} << 20);
  ASSERT_EQ(send_request("PUT /cache/immutable", content).status, 201);
  REQUIRE(other_.write_file("cache/mutable", content));
  std::vector<HttpClient> clients;
  const auto start_downloads = [&](size_t count) {
    for (size_t index = 0; index < count; ++index) {
      HttpClient& client = clients.emplace_back(url_);
      client.send_headers(index % 2 == 0 ? "GET /cache/immutable" : "GET /cache/mutable");
      EXPECT_EQ(client.receive_headers().status, 200);
    }
  };
  start_downloads(http::Server::kLargeBufferCount);
  const size_t initial_size = get_allocated_size();
  start_downloads(kFurtherCount);
  // The host's read-ahead has a limit of its own.
  EXPECT_LT(get_allocated_size(), initial_size + FileSystemOptions().read_ahead_size +
                                      kFurtherCount * kMaxWholeFileSize / 4);
  for (HttpClient& client : std::span(clients).last(2))
    EXPECT_TRUE(client.receive_bytes(content.size()) == content);
}

TEST_F(HttpTest, TransfersProceedInSmallPartsWithoutABudget) {
  std::vector<BufferBudget::Buffer> buffers;
  for (BufferBudget* budget :
       {&BufferBudget::get_download_budget(), &BufferBudget::get_upload_budget()})
    buffers.push_back(budget->allocate_buffer(BufferBudget::kCapacity));
  constexpr size_t kClientCount = 32;
  const std::string content = generate_content(1, size_t{1} << 20);
  const size_t initial_size = get_allocated_size();
  std::vector<HttpClient> clients;
  while (clients.size() < kClientCount) {
    HttpClient& client = clients.emplace_back(url_);
    client.send_headers("PUT /cache/object",
                        fmt::format("Content-Length: {}\r\n", content.size() + 1));
    client.send_bytes(content);
  }
  ASSERT_TRUE(
      wait_until([&] { return statistics_.received_bytes == kClientCount * content.size(); }));
  EXPECT_LT(get_allocated_size(), initial_size + kClientCount * content.size() * 3 / 4);
  for (HttpClient& client : clients) {
    client.send_bytes("x");
    EXPECT_EQ(client.receive_headers().status, 201);
  }
  EXPECT_TRUE(send_request("GET /cache/object").body == content + "x");
}

}  // namespace
}  // namespace poolfs::test
