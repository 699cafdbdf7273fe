// The server with clients that are malformed, slow or stalled.
#include <malloc.h>

#include "pool/protocol/batch_codec.h"
#include "remote/raw_socket.h"
#include "remote/server_fixture.h"
#include "support/commands.h"

namespace poolfs::test {
namespace {

using Operation = PoolOperation;

// Every batch result ends with its position in the batch history.
constexpr size_t kPositionSize = sizeof(uint64_t);

class ServerTest : public ServerFixture {
 protected:
  ClientSocket connect_client() {
    return connect_authenticated_socket(server_->get_address(),
                                        {.incarnation = 1, .connection_id = ++last_connection_id_});
  }

  void expect_service() {
    const auto pool = REQUIRE(open_pool(server_->get_url()));
    EXPECT_OK(store_value(*open_connection(*pool, 2), 0));
  }

  uint64_t last_connection_id_ = 0;
};

// The batch starts with a valid store, which must not take effect if the rest is malformed.
ByteBuffer make_request(const std::function<void(FrameWriter&)>& append_rest,
                        FrameType type = FrameType::kBatch) {
  ByteBuffer request;
  FrameWriter writer(request, type);
  writer.append_value(Operation::Kind::kStore);
  writer.append_varint(0);
  writer.append_value(Word{1, 1});
  append_rest(writer);
  writer.finish_frame();
  return request;
}

ByteBuffer make_range_request(Operation::Kind kind, uint64_t offset, uint64_t length,
                              size_t repeat_count = 1) {
  return make_request([&](FrameWriter& writer) {
    for (size_t index = 0; index < repeat_count; ++index) {
      writer.append_value(kind);
      writer.append_varint(offset);
      writer.append_varint(length);
    }
  });
}

ByteBuffer make_header(uint32_t body_size, FrameType type) {
  ByteBuffer header(kFrameHeaderSize, static_cast<std::byte>(type));
  std::memcpy(header.data(), &body_size, sizeof(body_size));
  return header;
}

// Returns a valid request that claims `size` bytes after decompression.
ByteBuffer make_compressed_request(uint32_t size) {
  ByteBuffer request = make_request([](FrameWriter&) {});
  compress_frame(request);
  std::memcpy(&request[kFrameHeaderSize], &size, sizeof(size));
  return request;
}

size_t get_heap_size() {
  const struct mallinfo2 usage = mallinfo2();
  return usage.uordblks + usage.hblkhd;
}

TEST_F(ServerTest, CompressedRequestGetsACompressedResult) {
  ByteBuffer request = make_range_request(Operation::Kind::kLoad, 0, 4096);
  ClientSocket client = connect_client();
  const Frame plain_result = REQUIRE(client.exchange_frames(request, kMaxFrameBodySize, {}));
  EXPECT_EQ(plain_result.compressed_size, 0);
  const ByteBuffer expected_words(plain_result.body.begin(), plain_result.body.begin() + 4096);
  compress_frame(request);
  const Frame result = REQUIRE(client.exchange_frames(request, kMaxFrameBodySize, {}));
  EXPECT_EQ(result.type, FrameType::kBatchResult);
  EXPECT_TRUE(std::ranges::equal(result.body.first(4096), expected_words));
  EXPECT_GT(result.compressed_size, 0);
  EXPECT_LT(result.compressed_size, 200);
}

TEST_F(ServerTest, MalformedFrameClosesTheConnectionAndChangesNothing) {
  using Kind = Operation::Kind;
  const auto append_byte = [](uint8_t byte) {
    return [byte](FrameWriter& writer) { writer.append_value(byte); };
  };
  const std::map<std::string, ByteBuffer> requests = {
      {"unknown frame type", make_request([](FrameWriter&) {}, FrameType{99})},
      {"second hello", make_request([](FrameWriter&) {}, FrameType::kClientHello)},
      {"long revocation", make_request([](FrameWriter&) {}, FrameType::kRevoke)},
      {"oversized frame", make_header(kMaxFrameBodySize + 1, FrameType::kBatch)},
      {"decompressed size too small", make_compressed_request(1)},
      {"decompressed size too large", make_compressed_request(1000)},
      {"decompressed size over the limit", make_compressed_request(kMaxFrameBodySize + 1)},
      {"unknown opcode", make_request(append_byte(8))},
      {"required prefetch", make_request(append_byte(0x88))},
      {"truncated operation", make_request(append_byte(4))},
      {"truncated payload", make_range_request(Kind::kWrite, 64, 1)},
      {"overlong varint", make_range_request(Kind::kRead, ~uint64_t{0}, 16)},
      {"range past the end", make_range_request(Kind::kRead, kPoolSize - 1, 2)},
      {"length over 32 bits", make_range_request(Kind::kRead, 0, uint64_t{1} << 32)},
      {"misaligned offset", make_range_request(Kind::kLoad, 8, 16)},
      {"misaligned length", make_range_request(Kind::kLoad, 0, 8)},
      {"too many bytes", make_range_request(Kind::kRead, 0, kMaxBatchBytes / 2 + 1, 2)},
      {"too many operations", make_range_request(Kind::kRead, 0, 1, kMaxBatchOperations)},
  };
  for (const auto& [name, request] : requests) {
    EXPECT_ERRNO(connect_client().exchange_frames(request, kMaxFrameBodySize, {}), ECONNRESET)
        << name;
    ASSERT_TRUE(is_pool_zero()) << name;
  }
  EXPECT_EQ(server_->get_statistics().rejected_connection_count, requests.size());

  EXPECT_OK(connect_client().exchange_frames(make_range_request(Kind::kLoad, 0, 16),
                                             kPositionSize + 16, {}));
  EXPECT_FALSE(is_pool_zero());
}

TEST_F(ServerTest, AssemblesAFrameFromSingleBytesWhileServingOthers) {
  ClientSocket client = connect_client();
  const ByteBuffer request = make_request([](FrameWriter&) {});
  for (const std::byte& byte : std::span(request).first(request.size() - 1)) {
    REQUIRE(send_all(client.get_descriptor(), {&byte, 1}));
    expect_service();
  }
  EXPECT_TRUE(is_pool_zero());
  EXPECT_OK(client.exchange_frames(std::span(request).last(1), kMaxFrameBodySize, {}));
  EXPECT_FALSE(is_pool_zero());
}

TEST_F(ServerTest, ClaimedFrameSizeAllocatesNothing) {
  constexpr size_t kClientCount = 100;
  const size_t initial_heap_size = get_heap_size();
  std::vector<ClientSocket> clients;
  while (clients.size() < kClientCount) {
    REQUIRE(send_all(clients.emplace_back(connect_client()).get_descriptor(),
                     make_header(kMaxFrameBodySize, FrameType::kBatch)));
  }
  expect_service();
  EXPECT_LT(get_heap_size(), initial_heap_size + kClientCount * 32 * 1024);
}

TEST_F(ServerTest, ClientThatNeverReadsHoldsOneResponse) {
  const ByteBuffer request = make_range_request(Operation::Kind::kRead, 0, kMaxBatchBytes);
  const ClientSocket client = connect_client();
  const size_t initial_heap_size = get_heap_size();
  for (int index = 0; index < 20; ++index) {
    REQUIRE(send_all(client.get_descriptor(), request));
    expect_service();
  }
  EXPECT_LT(get_heap_size(), initial_heap_size + 2 * kMaxFrameBodySize);
}

TEST_F(ServerTest, UnauthenticatedClientCannotSendALargeFrame) {
  options_.handshake_limits.timeout = std::chrono::hours(1);
  restart_server();
  const ClientSocket client = connect_raw_socket(server_->get_address());
  REQUIRE(send_all(client.get_descriptor(),
                   make_header(kMaxHandshakeBodySize + 1, FrameType::kClientHello)));
  EXPECT_TRUE(wait_for_close(client.get_descriptor()));
}

TEST_F(ServerTest, UnfinishedHandshakesAreLimitedInNumber) {
  options_.handshake_limits = {.timeout = std::chrono::hours(1), .max_pending_count = 8};
  restart_server();
  ClientSocket authenticated = connect_client();
  std::vector<ClientSocket> clients;
  while (clients.size() < 100) clients.push_back(connect_raw_socket(server_->get_address()));
  expect_service();
  EXPECT_TRUE(wait_for_close(clients.front().get_descriptor()));
  EXPECT_TRUE(wait_until([&] { return server_->get_statistics().connection_count <= 9; }));
  EXPECT_OK(authenticated.exchange_frames(make_request([](FrameWriter&) {}), kPositionSize, {}));
}

TEST_F(ServerTest, HandshakesOfManyHostsMayOverlap) {
  options_.handshake_limits.timeout = std::chrono::hours(1);
  restart_server();
  std::vector<ClientSocket> clients;
  while (clients.size() < 300) clients.push_back(connect_raw_socket(server_->get_address()));
  expect_service();
  EXPECT_OK(clients.front().authenticate(REQUIRE(load_token_key({})), {1, 7}, {}));
}

TEST_F(ServerTest, UnfinishedHandshakeTimesOut) {
  options_.handshake_limits.timeout = std::chrono::milliseconds(50);
  restart_server();
  EXPECT_TRUE(wait_for_close(connect_raw_socket(server_->get_address()).get_descriptor()));
}

TEST_F(ServerTest, DelayedClientHelloCannotCloseANewerConnection) {
  const ClientSocket broken = connect_authenticated_socket(server_->get_address(), {1, 5});
  ClientSocket newer = connect_authenticated_socket(server_->get_address(), {1, 7, 5});
  EXPECT_TRUE(wait_for_close(broken.get_descriptor()));
  connect_authenticated_socket(server_->get_address(), {1, 6, 5});
  ClientSocket duplicate = connect_raw_socket(server_->get_address());
  EXPECT_ERRNO(duplicate.authenticate(REQUIRE(load_token_key({})), {1, 7}, {}), ECONNRESET);
  EXPECT_OK(newer.exchange_frames(make_request([](FrameWriter&) {}), kPositionSize, {}));
}

TEST_F(ServerTest, SecondServerIsRefusedUntilTheFirstIsGone) {
  const ServerOptions options{.listen_address = "127.0.0.1:0", .thread_count = 1};
  EXPECT_ERRNO(MemoryServer::start(memory_, options), EBUSY);
  server_.reset();
  EXPECT_OK(MemoryServer::start(memory_, options));
}

TEST(SessionRegistryTest, RevocationWaitsForTheRunningBatch) {
  SessionRegistry registry;
  ExecutionGate gate([] {});
  REQUIRE(registry.add_session({.incarnation = 1}, gate));
  std::atomic<int> returned_count = 0;
  std::vector<std::jthread> revokers;
  REQUIRE(gate.run_if_open([&]() -> Result<void> {
    while (revokers.size() < 2) {
      revokers.emplace_back([&] {
        registry.revoke_incarnation(1);
        ++returned_count;
      });
    }
    EXPECT_FALSE(wait_until([&] { return returned_count > 0; }, std::chrono::milliseconds(200)));
    return {};
  }));
  revokers.clear();
  EXPECT_ERRNO(gate.run_if_open([] { return Result<void>(); }), ECANCELED);
}

}  // namespace
}  // namespace poolfs::test
