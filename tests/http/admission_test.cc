#include "http_fixture.h"

namespace poolfs::test {
namespace {

TEST(AdmissionQueueTest, GrantsSlotsInArrivalOrder) {
  std::atomic<uint64_t> waiter_count = 0;
  AdmissionQueue queue(2, waiter_count);
  const auto permanent_slot = queue.acquire_slot();
  std::vector<size_t> order;
  {
    std::vector<std::jthread> threads;
    const auto initial_slot = queue.acquire_slot();
    for (size_t index = 0; index < 5; ++index) {
      threads.emplace_back([&, index] {
        const auto slot = queue.acquire_slot();
        order.push_back(index);
      });
      ASSERT_TRUE(wait_until([&] { return waiter_count == index + 1; }));
    }
  }
  EXPECT_THAT(order, testing::ElementsAre(0, 1, 2, 3, 4));
}

class HttpBurstTest : public HttpTest {
 protected:
  HttpBurstTest() { pool_options_.size *= 4; }

  // Each request lacks the last of its `size` bytes.
  std::vector<HttpClient> start_uploads(size_t count, size_t size) {
    const uint64_t expected_bytes = statistics_.received_bytes + count * (size - 1);
    std::vector<HttpClient> clients;
    while (clients.size() < count) {
      HttpClient& client = clients.emplace_back(url_);
      client.send_headers(fmt::format("PUT /cache/{}", clients.size()),
                          fmt::format("Content-Length: {}\r\n", size));
      client.send_bytes(std::string(size - 1, 'x'));
    }
    EXPECT_TRUE(wait_until([&] { return statistics_.received_bytes == expected_bytes; }));
    return clients;
  }
};

TEST_F(HttpBurstTest, StalledUploadsHoldNoSlot) {
  auto clients = start_uploads(http::Server::kChangeSlotCount + 1, kMaxWholeFileSize + 2);
  EXPECT_EQ(send_request("PUT /cache/object", "content").status, 201);
  for (HttpClient& client : clients) client.send_bytes("x");
  for (HttpClient& client : clients) EXPECT_EQ(client.receive_headers().status, 201);
}

TEST_F(HttpBurstTest, ExcessPutsWaitOutsideTheLibrary) {
  constexpr size_t kPutCount = 200;
  auto clients = start_uploads(kPutCount, 2);
  server_.reset();
  for (HttpClient& client : clients) client.send_bytes("x");
  EXPECT_TRUE(wait_until(
      [&] { return statistics_.queued_count == kPutCount - http::Server::kChangeSlotCount; }));
  restart_server();
  EXPECT_OK(host_.write_file("unrelated", "content"));
  for (HttpClient& client : clients) EXPECT_EQ(client.receive_headers().status, 201);
  EXPECT_EQ(REQUIRE(other_.list_names("cache")).size(), kPutCount);
}

}  // namespace
}  // namespace poolfs::test
