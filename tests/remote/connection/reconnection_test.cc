// RemotePool through broken connections, revocation and server restarts.
#include <sys/stat.h>

#include <csignal>
#include <future>

#include "pool/remote/single_flight.h"
#include "remote/fault_proxy.h"
#include "remote/file_system_fixture.h"
#include "remote/raw_socket.h"
#include "remote/server_fixture.h"
#include "session/reconnecting_connection.h"
#include "support/anonymous_pool.h"
#include "support/commands.h"
#include "support/paths.h"

namespace poolfs::test {
namespace {

using std::chrono::milliseconds;

constexpr uint64_t kIncarnation = 42;

class ReconnectionTest : public ServerFixture {
 protected:
  void SetUp() override {
    restart_server();
    proxy_ = std::make_unique<FaultProxy>(server_->get_address());
    pool_ =
        REQUIRE(RemotePool::open_url(proxy_->get_url(), {.stall_timeout = std::chrono::hours(1)}));
    connection_ = open_connection(*pool_, kIncarnation);
  }

  void delay_store() {
    proxy_->arm_fault({.kind = FaultKind::kDelayRequest, .cut_index = 1});
    ASSERT_ERRNO(store_value(*connection_, 1), ECONNRESET);
  }

  std::unique_ptr<FaultProxy> proxy_;
  std::shared_ptr<Pool> pool_;
  std::unique_ptr<PoolConnection> connection_;
};

TEST_F(ReconnectionTest, ConnectionStartsBroken) {
  EXPECT_ERRNO(store_value(*pool_->create_connection(1), 1), ECONNRESET);
  EXPECT_TRUE(is_pool_zero());
}

// The control for the following tests: the proxy's delayed bytes are a valid batch.
TEST_F(ReconnectionTest, DelayedBatchExecutesIfNothingStopsIt) {
  delay_store();
  EXPECT_ERRNO(store_value(*connection_, 2), ECONNRESET);
  open_connection(*pool_, kIncarnation);
  REQUIRE(pool_->revoke_incarnation(kIncarnation + 1));
  EXPECT_TRUE(is_pool_zero());
  EXPECT_TRUE(proxy_->deliver_delayed_bytes());
  EXPECT_FALSE(is_pool_zero());
}

TEST_F(ReconnectionTest, ReconnectionStopsADelayedBatch) {
  delay_store();
  REQUIRE(connection_->reconnect({}));
  EXPECT_FALSE(proxy_->deliver_delayed_bytes());
  EXPECT_TRUE(is_pool_zero());
}

TEST_F(ReconnectionTest, RevocationStopsADelayedBatch) {
  delay_store();
  REQUIRE(pool_->revoke_incarnation(kIncarnation));
  EXPECT_FALSE(proxy_->deliver_delayed_bytes());
  EXPECT_TRUE(is_pool_zero());
}

TEST_F(ReconnectionTest, RestartedServerRefusesReplayedBytes) {
  delay_store();
  restart_server();
  EXPECT_FALSE(proxy_->deliver_delayed_bytes());
  EXPECT_FALSE(proxy_->replay_on_new_connection());
  EXPECT_TRUE(is_pool_zero());
}

TEST_F(ReconnectionTest, OneHandshakeEndsAllBrokenSocketsOfAnEarlierRun) {
  std::array<std::unique_ptr<PoolConnection>, 8> connections;
  for (auto& connection : connections) {
    connection = open_connection(*pool_, kIncarnation);
    proxy_->arm_fault({.kind = FaultKind::kCutRequest, .cut_index = 1});
    ASSERT_ERRNO(store_value(*connection, 1), ECONNRESET);
  }
  restart_server();
  for (const auto& connection : connections) {
    REQUIRE(connection->reconnect({}));
    REQUIRE(store_value(*connection, 2));
  }
  EXPECT_EQ(server_->get_statistics().connection_count, 1);
}

TEST(SingleFlightTest, BeginsOneAttemptAtATimeAndBoundsTheWait) {
  SingleFlight flight(get_system_environment());
  SingleFlight::Attempt attempt = flight.begin_or_await_attempt({});
  EXPECT_NE(attempt, nullptr);
  EXPECT_EQ(flight.begin_or_await_attempt({}), nullptr);
  attempt.reset();
  EXPECT_NE(flight.begin_or_await_attempt({}), nullptr);
}

TEST_F(ReconnectionTest, BatchIsNeverResent) {
  proxy_->arm_fault({.kind = FaultKind::kLoseReply});
  EXPECT_ERRNO(store_value(*connection_, 1), ECONNRESET);
  REQUIRE(connection_->reconnect({}));
  EXPECT_EQ(server_->get_statistics().batch_count, 1);
}

TEST_F(ReconnectionTest, RevocationBreaksExactlyTheConnectionsOfItsIncarnation) {
  const auto sibling = open_connection(*pool_, kIncarnation);
  const auto lower = open_connection(*pool_, kIncarnation - 1);
  const auto higher = open_connection(*pool_, kIncarnation + 1);
  REQUIRE(pool_->revoke_incarnation(kIncarnation));
  EXPECT_ERRNO(store_value(*connection_, 1), ECONNRESET);
  EXPECT_ERRNO(store_value(*sibling, 1), ECONNRESET);
  EXPECT_TRUE(is_pool_zero());
  EXPECT_OK(store_value(*lower, 1));
  EXPECT_OK(store_value(*higher, 1));
  EXPECT_ERRNO(pool_->revoke_incarnation(0), EINVAL);
}

// A host learns that it is fenced when it reconnects, so no connection may skip that.
TEST_F(ReconnectionTest, RevocationBreaksAConnectionWhoseSiblingHasReconnected) {
  const auto sibling = open_connection(*pool_, kIncarnation);
  REQUIRE(pool_->revoke_incarnation(kIncarnation));
  EXPECT_ERRNO(store_value(*sibling, 1), ECONNRESET);
  REQUIRE(sibling->reconnect({}));
  EXPECT_ERRNO(store_value(*connection_, 1), ECONNRESET);
  EXPECT_TRUE(is_pool_zero());
}

// The sibling occupies the only socket, so the store opens one, and sees no failure of an old one.
TEST_F(ReconnectionTest, NewSocketHidesNoRevocationOrRestart) {
  for (const bool should_restart : {false, true}) {
    const uint64_t incarnation = should_restart ? 1 : 2;
    const auto connection = open_connection(*pool_, incarnation);
    const auto sibling = open_connection(*pool_, incarnation);
    auto fence = PoolOperation::make_fence();
    sibling->start_batch({&fence, 1}, {});
    REQUIRE(pool_->revoke_incarnation(incarnation));
    if (should_restart) restart_server();
    EXPECT_ERRNO(store_value(*connection, 1), ECONNRESET);
    EXPECT_TRUE(is_pool_zero());
    std::ignore = sibling->finish_batch({&fence, 1}, {});
  }
}

TEST_F(ReconnectionTest, SocketsFollowTheBatchesInFlight) {
  std::vector<std::unique_ptr<PoolConnection>> connections;
  while (connections.size() < 200) {
    REQUIRE(store_value(*connections.emplace_back(open_connection(*pool_, kIncarnation)), 1));
  }
  EXPECT_TRUE(wait_until([&] { return server_->get_statistics().connection_count == 1; }));
}

TEST_F(ReconnectionTest, StartedBatchExecutesBeforeItIsFinished) {
  auto swap = PoolOperation::make_cas({}, {}, {.value = 1}, true);
  connection_->start_batch({&swap, 1}, {});
  EXPECT_TRUE(wait_until([&] { return server_->get_statistics().batch_count == 1; }));
  EXPECT_EQ(REQUIRE(connection_->finish_batch({&swap, 1}, {})), 1);

  proxy_->arm_fault({.kind = FaultKind::kDelayRequest});
  connection_->start_batch({&swap, 1}, {});
  EXPECT_ERRNO(connection_->finish_batch({&swap, 1}, {}), ECONNRESET);
  REQUIRE(connection_->reconnect({}));
  EXPECT_FALSE(proxy_->deliver_delayed_bytes());
}

TEST_F(ReconnectionTest, ShortReconnectTimeoutDoesNotFailTheFirstConnection) {
  proxy_->set_link_state(LinkState::kSilent);
  auto pool = std::async(std::launch::async, [&] {
    return RemotePool::open_url(proxy_->get_url(), {.reconnect_timeout = milliseconds(10)});
  });
  EXPECT_EQ(pool.wait_for(milliseconds(300)), std::future_status::timeout);
  proxy_->set_link_state(LinkState::kConnected);
  EXPECT_OK(pool.get());
}

TEST_F(ReconnectionTest, TimeoutDetectsASilentPartition) {
  const auto pool =
      REQUIRE(RemotePool::open_url(proxy_->get_url(), {.stall_timeout = milliseconds(4000)}));
  const auto connection = open_connection(*pool, 1);
  proxy_->arm_fault({.kind = FaultKind::kDelayRequest, .is_silent = true});
  EXPECT_ERRNO(store_value(*connection, 1), ECONNRESET);
  REQUIRE(connection->reconnect({}));
  EXPECT_OK(store_value(*connection, 1));
}

TEST_F(ReconnectionTest, PeriodicSignalsDoNotDisableTheTimeout) {
  const LoopbackListener listener = listen_on_loopback();
  Result<ClientSocket> socket = make_error(ETIMEDOUT);
  ASSERT_TRUE(wait_until([&] {
    socket = ClientSocket::connect_to(listener.url, milliseconds(500), {});
    return socket.has_value();
  }));
  const auto previous_handler = std::signal(SIGURG, [](int) {});
  std::atomic<int> error_code = -1;
  std::jthread receiver([&](const std::stop_token& stop_token) {
    error_code = get_errno(socket->exchange_frames({}, kMaxHandshakeBodySize, stop_token));
  });
  EXPECT_TRUE(wait_until([&] {
    pthread_kill(receiver.native_handle(), SIGURG);
    return error_code != -1;
  }));
  EXPECT_EQ(error_code, ETIMEDOUT);
  std::ignore = std::signal(SIGURG, previous_handler);
}

TEST_F(ReconnectionTest, WaitForAReplyIsInterruptibleAndDelaysNoOtherConnection) {
  proxy_->arm_fault({.kind = FaultKind::kDelayRequest, .is_silent = true});
  const std::stop_source stop_source;
  auto result = std::async([&] { return store_value(*connection_, 1, stop_source.get_token()); });
  EXPECT_TRUE(wait_until([&] { return proxy_->get_fault_status() == FaultStatus::kInjected; }));
  EXPECT_OK(store_value(*open_connection(*pool_, kIncarnation), 0));
  stop_source.request_stop();
  EXPECT_ERRNO(result.get(), EINTR);
  EXPECT_ERRNO(store_value(*connection_, 1), ECONNRESET);
}

TEST_F(ReconnectionTest, ReconnectionWaitsForTheServerAndIsInterruptible) {
  const auto other_connection = pool_->create_connection(1);
  server_.reset();
  EXPECT_ERRNO(store_value(*connection_, 1), ECONNRESET);
  EXPECT_FALSE(pool_->revoke_incarnation(1));

  const std::stop_source stop_source;
  auto interrupted =
      std::async([&] { return other_connection->reconnect(stop_source.get_token()); });
  auto waiting = std::async([&] { return connection_->reconnect({}); });
  EXPECT_EQ(waiting.wait_for(milliseconds(100)), std::future_status::timeout);
  stop_source.request_stop();
  EXPECT_ERRNO(interrupted.get(), EINTR);

  restart_server();
  EXPECT_OK(waiting.get());
  EXPECT_OK(store_value(*connection_, 1));
}

TEST_F(ReconnectionTest, RevocationWithRetriesWaitsForTheServerAndIsInterruptible) {
  server_.reset();
  const std::stop_source stop_source;
  auto interrupted =
      std::async([&] { return pool_->revoke_with_retries(1, stop_source.get_token()); });
  auto waiting = std::async([&] { return pool_->revoke_with_retries(2, {}); });
  EXPECT_TRUE(wait_until([&] { return !pool_->get_server_statuses()[0].is_connected; }));
  stop_source.request_stop();
  EXPECT_ERRNO(interrupted.get(), EINTR);
  restart_server();
  EXPECT_OK(waiting.get());
  EXPECT_EQ(server_->get_statistics().revocation_count, 1);
}

TEST_F(ReconnectionTest, SocketDoesNotTakeTheNumberOfAClosedStandardStream) {
  const FileDescriptor saved_input(dup(STDIN_FILENO));
  close(STDIN_FILENO);
  const int descriptor =
      REQUIRE(ClientSocket::connect_to(server_->get_address(), std::chrono::hours(1), {}))
          .get_descriptor();
  dup2(saved_input.get(), STDIN_FILENO);
  EXPECT_GT(descriptor, STDERR_FILENO);
}

using UnsentBatchTest = FileSystemFixture;

TEST_F(UnsentBatchTest, InvalidRangeDoesNotFenceTheHost) {
  create_pool({.size = 32 << 20});
  const auto pool_context =
      REQUIRE(attach_pool(REQUIRE(open_pool(server_->get_url())), get_system_environment()));
  ReconnectingConnection connection(*pool_context);
  auto store = PoolOperation::make_store(PoolOffset{memory_->get_size()}, {});
  EXPECT_ERRNO(connection.execute_writes({&store, 1}), EFAULT);
  std::vector<PoolOperation> oversized_batch(kMaxBatchOperations + 1);
  EXPECT_ERRNO(connection.execute_writes(oversized_batch), E2BIG);
  EXPECT_FALSE(pool_context->is_fenced);
  EXPECT_OK(connection.verify_pool_identity());
}

TEST(RetryTimerTest, CountsOnlyConsecutiveFailuresWithoutProgress) {
  RetryTimer timer(milliseconds(15), milliseconds(5));
  RetryTimer::Clock::time_point time{};
  const auto fail_request = [&](int idle_time, int duration) {
    const auto start_time = time + milliseconds(idle_time);
    time = start_time + milliseconds(duration);
    timer.record_failure(1000, start_time, time);
    return timer.take_timeout();
  };
  EXPECT_FALSE(fail_request(0, 1000));  // A pause of the process.
  EXPECT_FALSE(fail_request(0, 5));
  timer.record_success(1000);
  EXPECT_FALSE(fail_request(0, 5));
  EXPECT_FALSE(fail_request(0, 5));
  EXPECT_FALSE(fail_request(6, 5));
  timer.record_success(100);
  EXPECT_FALSE(fail_request(0, 5));
  EXPECT_TRUE(fail_request(0, 5));
  EXPECT_FALSE(timer.take_timeout());
}

TEST_F(ReconnectionTest, ReconnectionOutlastsAServerWithAWrongToken) {
  const TemporaryDirectory directory;
  options_.token_file = directory.get_path() / "token";
  write_file(options_.token_file, "0123456789abcdef");
  restart_server();
  auto waiting = std::async([&] { return connection_->reconnect({}); });
  EXPECT_TRUE(wait_until([&] { return server_->get_statistics().rejected_connection_count >= 2; }));
  options_.token_file.clear();
  restart_server();
  EXPECT_OK(waiting.get());
}

TEST_F(ReconnectionTest, ReconnectionRefusesAnotherPool) {
  memory_ = REQUIRE(create_anonymous_pool(kPoolSize / 2));
  restart_server();
  EXPECT_ERRNO(connection_->reconnect({}), ESTALE);
}

TEST_F(ReconnectionTest, OversizedBatchIsRefusedLocally) {
  std::vector<PoolOperation> batch(kMaxBatchOperations + 1);
  EXPECT_ERRNO(connection_->execute(batch, {}), E2BIG);
  EXPECT_OK(store_value(*connection_, 1));
}

}  // namespace
}  // namespace poolfs::test
