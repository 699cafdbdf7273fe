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

TEST_F(GrpcFixture, UploadsSurviveAPauseOfTheServer) {
  constexpr size_t kClientCount = 16;
  constexpr size_t kUploadCount = 512;
  FaultProxy proxy(server_->get_url());
  gateway_ = spawn_poolfs({"gateway", proxy.get_url(), "--grpc-listen=127.0.0.1:0",
                           "--http-max-queue-delay=1h", "--reconnect-timeout=5m"});
  url_ = wait_for_log("Remote Execution API on (\\S+)\n");
  const std::string blob = generate_content(1, size_t{4} << 20);
  store_blob(blob);
  std::vector<std::string> requests;
  for (const auto& request :
       GrpcClient::split_upload("cache/uploads/id/blobs/" + format_digest(blob), blob)) {
    requests.push_back(request.SerializeAsString());
  }
  std::vector<GrpcClient> clients;
  while (clients.size() < kClientCount) {
    // With BDP probes, this traffic would grow the flow control windows of the connection.
    EXPECT_EQ(clients.emplace_back(url_, rpc::ChannelOptions{.timeout = 5min})
                  .write_blob(blob.substr(clients.size() + 1))
                  .code,
              StatusCode::kOk);
  }
  proxy.set_link_state(LinkState::kSilent);
  std::vector<std::jthread> threads;
  while (threads.size() < kUploadCount) {
    threads.emplace_back([&, &client = clients[threads.size() % kClientCount]] {
      const auto reply = client.call_stream<pb::WriteResponse>(rpc::kWrite, requests);
      EXPECT_EQ(reply.code, StatusCode::kOk) << reply.message;
    });
  }
  std::this_thread::sleep_for(2s);
  proxy.set_link_state(LinkState::kConnected);
  threads.clear();
  clients.clear();
  stop_gateway();
}

TEST_F(GrpcTest, FullPoolIsResourceExhaustedForABlobWithinTheBudget) {
  REQUIRE(other_.make_directory("limited", 0777));
  REQUIRE(other_.create_cache_tree("limited", {.max_size = 40 << 20}));
  // It exceeds the free space, since the gateway may not have lowered the tree's limit yet.
  const std::string blob(18 << 20, 'b');
  const Usage blocks = REQUIRE(other_->get_space_usage({})).data_blocks;
  REQUIRE(other_.write_file(
      "filler", std::string((blocks.capacity - blocks.used) * kBlockSize - (16 << 20), 'f')));
  const auto reply = client_->write_blob(blob, "limited");
  EXPECT_EQ(reply.code, StatusCode::kResourceExhausted) << reply.message;
  EXPECT_EQ(client_->write_blob(std::string(21 << 20, 'b'), "limited").code,
            StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace poolfs::test
