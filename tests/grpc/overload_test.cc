#include "grpc_fixture.h"
#include "remote/fault_proxy.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;

TEST_F(GrpcFixture, OverloadRefusesTheExcessAsUnavailable) {
  constexpr size_t kClientCount = 96;  // Three times the slots for changes.
  FaultProxy proxy(server_->get_url());
  gateway_ = spawn_poolfs(
      {"gateway", proxy.get_url(), "--grpc-listen=127.0.0.1:0", "--http-max-queue-delay=20ms"});
  client_.emplace(wait_for_log("Remote Execution API on (\\S+)\n"));
  proxy.set_delay(20ms);
  std::atomic<size_t> stored_count = 0;
  std::atomic<size_t> refused_count = 0;
  const auto write_blobs = [&](const std::stop_token& stop_token, size_t client_index) {
    for (int index = 0; !stop_token.stop_requested(); ++index) {
      const auto reply = client_->write_blob(fmt::format("{}-{}", client_index, index));
      if (reply.code == StatusCode::kOk) {
        ++stored_count;
        continue;
      }
      ASSERT_EQ(reply.code, StatusCode::kUnavailable);
      ASSERT_THAT(reply.message, testing::HasSubstr("overloaded"));
      ++refused_count;
      std::this_thread::sleep_for(50ms);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < kClientCount) threads.emplace_back(write_blobs, threads.size());
  EXPECT_TRUE(wait_until([&] { return refused_count > 0; }));
  for (std::jthread& thread : threads) thread.request_stop();
  proxy.set_delay({});
  threads.clear();
  EXPECT_EQ(REQUIRE(other_.list_names("cache/cas")).size(), stored_count);
  EXPECT_EQ(client_->write_blob("later").code, StatusCode::kOk);
  client_.reset();
  stop_gateway();
}

}  // namespace
}  // namespace poolfs::test
