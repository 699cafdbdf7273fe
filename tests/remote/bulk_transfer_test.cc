// Reads and writes whose bytes move directly between the socket and the pool.
#include "remote/raw_socket.h"
#include "remote/request_bytes.h"
#include "remote/server_fixture.h"
#include "support/commands.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using Operation = PoolOperation;

constexpr uint64_t kIncarnation = 1;
constexpr PoolOffset kDataOffset{4096};

class BulkTransferTest : public ServerFixture {
 protected:
  void SetUp() override {
    restart_server();
    pool_ = REQUIRE(RemotePool::open_url(server_->get_url()));
    connection_ = open_connection(*pool_, kIncarnation + 1);
  }

  ClientSocket connect_client() {
    return connect_authenticated_socket(server_->get_address(), {kIncarnation, 1});
  }

  std::string read_data(size_t size) {
    std::string data(size, '?');
    auto read = Operation::make_read(kDataOffset, std::as_writable_bytes(std::span(data)));
    REQUIRE(connection_->execute({&read, 1}, {}));
    return data;
  }

  static Operation make_write(const std::string& data) {
    return Operation::make_write(kDataOffset, std::as_bytes(std::span(data)));
  }

  std::shared_ptr<Pool> pool_;
  std::unique_ptr<PoolConnection> connection_;
};

TEST_F(BulkTransferTest, ReadsAndWritesOfOneBatchKeepTheirOrder) {
  for (const size_t size : {kMinBulkSize - 1, kMinBulkSize, kMaxBatchBytes / 4}) {
    const std::string written = generate_content(size, size);
    const std::string skipped(size, 's');
    std::array<std::string, 2> outputs{std::string(size, '?'), std::string(size, '?')};
    std::array batch = {
        make_write(written),
        Operation::make_read(kDataOffset, std::as_writable_bytes(std::span(outputs[0]))),
        Operation::make_compare({}, {.value = 1}), make_write(skipped),
        Operation::make_read(kDataOffset, std::as_writable_bytes(std::span(outputs[1])))};
    const ServerStatistics& statistics = server_->get_statistics();
    const uint64_t initial_size = statistics.received_bytes + statistics.sent_bytes;
    EXPECT_EQ(REQUIRE(connection_->execute(batch, {})), 2);
    EXPECT_TRUE(outputs[0] == written && outputs[1] == written) << size;
    EXPECT_LT(statistics.received_bytes + statistics.sent_bytes - initial_size - 4 * size, 100);
  }
}

TEST_F(BulkTransferTest, RevocationEndsAPartialWriteAndTheOperationsAfterIt) {
  const std::string data(100'000, 'd');
  const ByteBuffer request =
      encode_request(std::array{make_write(data), Operation::make_store({}, {.value = 1})});
  const ClientSocket client = connect_client();
  REQUIRE(send_all(client.get_descriptor(), std::span(request).first(request.size() - 1)));
  const std::string expected = data.substr(1) + '\0';
  ASSERT_TRUE(wait_until([&] { return read_data(data.size()) == expected; }));

  REQUIRE(pool_->revoke_incarnation(kIncarnation));
  std::ignore = send_all(client.get_descriptor(), std::span(request).last(1));
  EXPECT_TRUE(wait_for_close(client.get_descriptor()));
  EXPECT_TRUE(read_data(data.size()) == expected);
  EXPECT_EQ(REQUIRE(memory_->get_memory().load_word({})), Word{});
}

TEST_F(BulkTransferTest, WriteBeforeAnInvalidOperationChangesNothing) {
  const std::string data(100'000, 'd');
  const ClientSocket client = connect_client();
  std::ignore = send_all(client.get_descriptor(),
                         encode_request(std::array{
                             make_write(data), Operation::make_store(PoolOffset{kPoolSize}, {})}));
  EXPECT_TRUE(wait_for_close(client.get_descriptor()));
  EXPECT_TRUE(is_pool_zero());
}

// The reply exceeds the socket buffers. R3 needs the bytes from before the end of the batch.
TEST_F(BulkTransferTest, SlowReaderGetsTheBytesOfTheTimeOfItsBatch) {
  const std::string old_data = generate_content(1, kMaxBatchBytes);
  Operation write = make_write(old_data);
  REQUIRE(connection_->execute({&write, 1}, {}));
  std::string output(kMaxBatchBytes, '?');
  ClientSocket client = connect_client();
  REQUIRE(send_all(client.get_descriptor(),
                   encode_request(std::array{Operation::make_read(
                       kDataOffset, std::as_writable_bytes(std::span(output)))})));
  ASSERT_TRUE(wait_until([&] { return server_->get_statistics().batch_count == 2; }));

  const std::string new_data(kMaxBatchBytes, 'n');
  write = make_write(new_data);
  REQUIRE(connection_->execute({&write, 1}, {}));
  std::vector<iovec> buffers{{output.data(), output.size()}};
  EXPECT_OK(client.receive_reply(buffers, kMaxFrameBodySize, {}));
  EXPECT_TRUE(output == old_data);
}

}  // namespace
}  // namespace poolfs::test
