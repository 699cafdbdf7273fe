// Every kind of pool operation, as a primary logs and tracks it.
#include <random>

#include "pair_fixture.h"
#include "pool/partitioned/member_connection.h"
#include "pool/protocol/batch_codec.h"

namespace poolfs::test {
namespace {

using Operation = PoolOperation;

constexpr PoolOffset kOffset{16 << 20};

class ReplicatedOperationTest : public PairFixture {
 protected:
  void SetUp() override {
    PairFixture::SetUp();
    start_pair();
    socket_ = REQUIRE(ClientSocket::connect_to(first_.port.get_address(), kCommandTimeout, {}));
    REQUIRE(socket_->authenticate(derive_token_key(""), {.connection_id = 1}, {}));
    route_.log_id = fetch_status(first_).backup_log_id;
  }

  FrameType get_result_type(std::span<const Operation> batch) {
    ByteBuffer request;
    REQUIRE(encode_batch(batch, request, &route_));
    REQUIRE(send_all(socket_->get_descriptor(), request));
    std::vector<iovec> buffers;
    append_bulk_buffers(batch, Operation::Kind::kRead, buffers);
    return REQUIRE(socket_->receive_reply(buffers, kMaxFrameBodySize, {})).type;
  }

  std::optional<ClientSocket> socket_;
  BackupRoute route_;
};

// Its partner must not take the late replies of this server for a fault.
TEST_F(ReplicatedOperationTest, ServerWithALongQueueReportsAnOverload) {
  constexpr size_t kSocketCount = 400;
  std::vector<ClientSocket> sockets;
  while (sockets.size() < kSocketCount) {
    sockets.push_back(
        REQUIRE(ClientSocket::connect_to(first_.port.get_address(), kCommandTimeout, {})));
    REQUIRE(sockets.back().authenticate(derive_token_key(""), {.connection_id = 1 + sockets.size()},
                                        {}));
  }
  const Operation scan = Operation::make_scan({kOffset, kMaxBatchBytes}, 1, {UINT64_MAX, 0});
  ByteBuffer request;
  REQUIRE(encode_batch({&scan, 1}, request));
  EXPECT_TRUE(wait_until([&] {
    for (const ClientSocket& socket : sockets) REQUIRE(send_all(socket.get_descriptor(), request));
    for (ClientSocket& socket : sockets) REQUIRE(socket.exchange_frames({}, kMaxFrameBodySize, {}));
    return fetch_status(first_).is_overloaded != 0;
  }));
}

TEST_F(ReplicatedOperationTest, ReadOfAnUnacknowledgedWriteNeedsTheBackup) {
  ByteBuffer bytes(kMinBulkSize);
  Word word;
  const Dependency dependency{.min_length = 16, .source_distance = 1};
  const std::vector<std::vector<Operation>> batches = {
      {Operation::make_read(kOffset, bytes)},
      {Operation::make_load(kOffset, {&word, 1})},
      {Operation::make_compare(kOffset, {})},
      {Operation::make_scan({kOffset, sizeof(Word)}, 1, {1, 0})},
      {Operation::make_load({}, {&word, 1}),
       Operation::make_dependent(Operation::Kind::kDependentRead, kOffset, bytes, dependency)}};
  set_peer_partition(true);
  for (const FrameType expected_type : {FrameType::kCleanResult, FrameType::kLoggedResult}) {
    for (size_t index = 0; index < batches.size(); ++index) {
      EXPECT_EQ(get_result_type(batches[index]), expected_type) << "batch " << index;
    }
    EXPECT_EQ(get_result_type(std::array{Operation::make_store(kOffset, {1, 0})}),
              FrameType::kLoggedResult);
  }
}

TEST_F(ReplicatedOperationTest, ReadWaitsOnlyForWritesOfItsRange) {
  constexpr uint32_t kDistance = 8 << 20;
  ByteBuffer bytes(100);
  set_peer_partition(true);
  get_result_type(std::array{Operation::make_raise(get_high_water_mark_address(0), {.value = 1}),
                             Operation::make_write(kOffset + kDistance, bytes)});
  EXPECT_EQ(get_result_type(std::array{Operation::make_read(kOffset, bytes)}),
            FrameType::kCleanResult);
  EXPECT_EQ(get_result_type(std::array{Operation::make_read(kOffset + kDistance, bytes)}),
            FrameType::kLoggedResult);
  Word word;
  EXPECT_EQ(
      get_result_type(std::array{Operation::make_load(get_high_water_mark_address(0), {&word, 1})}),
      FrameType::kLoggedResult);
}

TEST_F(ReplicatedOperationTest, BackupEqualsThePrimaryAfterEachRandomBatch) {
  const auto pool = REQUIRE(open_pool(url_));
  const auto connection = pool->create_connection(0);
  REQUIRE(connection->reconnect({}));
  const std::array files = {REQUIRE(open_pool(first_.path)), REQUIRE(open_pool(second_.path))};
  const auto load_words = [](Pool& file) {
    std::array<Word, 2> words;
    auto load = Operation::make_load(kOffset, words);
    REQUIRE(file.create_connection(0)->execute({&load, 1}, {}));
    return words;
  };
  std::minstd_rand random;
  const ByteBuffer zeros(3);
  const auto make_operation = [&] {
    const PoolOffset offset = kOffset + random() % 2 * sizeof(Word);
    const Word expected{random() % 2, random() % 2};
    const Word desired{random() % 2, random() % 2};
    const std::array choices = {
        Operation::make_write(offset, zeros),
        Operation::make_store(offset, desired),
        Operation::make_cas(offset, expected, desired, random() % 2 == 0),
        Operation::make_compare(offset, expected),
        Operation::make_raise(offset, expected),
        Operation::make_retag(offset, desired, expected.tag),
        Operation::make_scan({offset, sizeof(Word)}, expected.value, desired),
        Operation::make_fence()};
    return choices.at(random() % choices.size());
  };
  for (int index = 0; index < 300; ++index) {
    std::array batch = {make_operation(), make_operation(), make_operation()};
    REQUIRE(connection->execute(batch, {}));
    ASSERT_EQ(load_words(*files[0]), load_words(*files[1])) << "batch " << index;
  }
}

}  // namespace
}  // namespace poolfs::test
