// What a member with many hosts does to save packets.
#include "pair_fixture.h"
#include "pool/protocol/batch_codec.h"
#include "pool/remote/replicas/replica_locator.h"
#include "pool/remote/request_limiter.h"
#include "server/replication/load_monitor.h"

namespace poolfs::test {
namespace {

constexpr PoolOffset kOffset{16 << 20};

using ManyHostsTest = PairFixture;

bool run_interval(LoadMonitor& monitor, uint64_t batch_count, uint64_t sharing_batch_count) {
  for (uint64_t index = 0; index < batch_count; ++index) monitor.record_batch();
  monitor.record_round_trip(sharing_batch_count);
  for (uint32_t tick = 0; tick < LoadMonitor::kIntervalTickCount; ++tick) monitor.handle_tick();
  return monitor.is_busy();
}

TEST(LoadMonitorTest, BusyStateNeedsBothThresholdsAndEndsBelowHalfOfEither) {
  constexpr uint64_t kBatchCount = 10 * LoadMonitor::kIntervalTickCount;
  constexpr uint64_t kSharingCount = LoadMonitor::kMinSharingBatchCount;
  LoadMonitor monitor(10);
  EXPECT_FALSE(run_interval(monitor, kBatchCount - 1, kSharingCount));
  EXPECT_FALSE(run_interval(monitor, kBatchCount, kSharingCount - 1));
  EXPECT_TRUE(run_interval(monitor, kBatchCount, kSharingCount));
  EXPECT_TRUE(run_interval(monitor, kBatchCount / 2, kSharingCount / 2));
  EXPECT_FALSE(run_interval(monitor, kBatchCount / 2 - 1, kSharingCount));
  EXPECT_TRUE(run_interval(monitor, kBatchCount, kSharingCount));
  EXPECT_FALSE(run_interval(monitor, kBatchCount, kSharingCount / 2 - 1));
  LoadMonitor disabled_monitor(0);
  EXPECT_FALSE(run_interval(disabled_monitor, kBatchCount, kSharingCount));
}

TEST_F(ManyHostsTest, BusyPrimaryConfirmsOnlyWhatItsBackupHas) {
  constexpr uint64_t kHostCount = 16;
  constexpr int kBusyResultCount = 20;
  busy_rate_ = 1;
  start_pair();
  // The hosts' batches then arrive faster than the log's acknowledgements.
  second_.peer_link.set_byte_delay(std::chrono::microseconds(10));
  ClientSocket socket =
      REQUIRE(ClientSocket::connect_to(first_.port.get_address(), kCommandTimeout, {}));
  REQUIRE(socket.authenticate(derive_token_key(""), {.connection_id = 1}, {}));
  const BackupRoute route{.log_id = fetch_status(first_).backup_log_id};
  const auto backup = REQUIRE(MappedPool::open_path(second_.path));
  const auto load_from_backup = [&](PoolOffset offset) {
    return REQUIRE(backup->get_memory().load_word(offset)).value;
  };
  uint64_t stored_value = 0;
  const auto store_with_route = [&] {
    ByteBuffer request;
    const auto store = PoolOperation::make_store(kOffset, {++stored_value, 0});
    REQUIRE(encode_batch({&store, 1}, request, &route));
    return REQUIRE(socket.exchange_frames(request, kMaxFrameBodySize, {})).type;
  };

  const auto pool = REQUIRE(open_pool(url_));
  std::vector<std::jthread> hosts;
  for (uint64_t incarnation = 1; incarnation <= kHostCount; ++incarnation) {
    hosts.emplace_back([&, incarnation](const std::stop_token& stop_token) {
      const auto connection = pool->create_connection(incarnation);
      ASSERT_OK(connection->reconnect({}));
      const PoolOffset offset = kOffset + incarnation * sizeof(Word);
      for (uint64_t value = 1; !stop_token.stop_requested(); ++value) {
        Word word;
        auto store = PoolOperation::make_store(offset, {value, 0});
        auto load = PoolOperation::make_load(offset, {&word, 1});
        ASSERT_OK(connection->execute({&store, 1}, {}));
        ASSERT_EQ(load_from_backup(offset), value);
        ASSERT_OK(connection->execute({&load, 1}, {}));
        ASSERT_EQ(word.value, value);
      }
    });
  }
  for (int count = 0; count < kBusyResultCount; ++count) {
    ASSERT_TRUE(wait_until([&] { return store_with_route() == FrameType::kBusyResult; }));
    EXPECT_EQ(load_from_backup(kOffset), stored_value);
  }
  hosts.clear();
  EXPECT_TRUE(wait_until([&] { return store_with_route() == FrameType::kLoggedResult; }));
}

TEST_F(ManyHostsTest, StatusCountsTheConnectionsThatPoll) {
  constexpr size_t kClientCount = 50;
  start_pair();
  std::list<ControlClient> clients;
  while (clients.size() < kClientCount) {
    clients.emplace_back(first_.port.get_address(), derive_token_key(""), kCommandTimeout);
    EXPECT_GE(REQUIRE(clients.back().fetch_status()).poller_count, clients.size());
  }
  EXPECT_NE(fetch_status(first_).descriptor_budget, 0);
  clients.clear();
  EXPECT_TRUE(wait_until([&] { return fetch_status(first_).poller_count < kClientCount; }));
}

TEST_F(ManyHostsTest, StalledHostPollsLessOftenAmongManyOthers) {
  constexpr size_t kClientCount = 400;
  constexpr std::chrono::milliseconds kExpectedPeriod{64};
  constexpr int kPollCount = 12;
  start_pair();
  std::list<ControlClient> clients;
  while (clients.size() < kClientCount) {
    REQUIRE(clients.emplace_back(second_.port.get_address(), derive_token_key(""), kCommandTimeout)
                .fetch_status());
  }
  // The locator learns no usable address of the primary, so it polls at its fast period.
  ReplicaLocator locator({second_.host_link.get_address()}, derive_token_key(""), nullptr,
                         std::make_shared<TaskScheduler>());
  const auto wait_for_polls = [&](int count) {
    const uint64_t expected_size =
        second_.host_link.get_request_size() + count * (kFrameHeaderSize + sizeof(StatusRequest));
    ASSERT_TRUE(wait_until([&] { return second_.host_link.get_request_size() >= expected_size; }));
  };
  wait_for_polls(kPollCount);  // Includes the handshakes.
  const auto start_time = std::chrono::steady_clock::now();
  wait_for_polls(kPollCount);
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, (kPollCount - 3) * kExpectedPeriod);
}

TEST_F(ManyHostsTest, StallTimeoutFollowsTheRoundTripOfThePrimary) {
  constexpr std::chrono::milliseconds kMaxStallTimeout{400};
  start_pair();
  Machine& primary = find_primary();
  ReplicaLocator locator({first_.host_link.get_address(), second_.host_link.get_address()},
                         derive_token_key(""), nullptr, std::make_shared<TaskScheduler>());
  const auto poll_until_timeout_is = [&](std::chrono::milliseconds expected_timeout) {
    return wait_until([&] {
      locator.search_primary({});
      return locator.get_stall_timeout() == expected_timeout;
    });
  };
  const auto slow_down_primary = [&] {
    primary.host_link.set_byte_delay(std::chrono::milliseconds(2));
    return poll_until_timeout_is(kMaxStallTimeout);
  };
  ASSERT_TRUE(slow_down_primary());
  primary.host_link.set_byte_delay({});
  ASSERT_TRUE(poll_until_timeout_is(ReplicaLocator::kMinStallTimeout));
  ASSERT_TRUE(slow_down_primary());
  primary.host_link.set_partition(true, true);
  EXPECT_TRUE(poll_until_timeout_is(ReplicaLocator::kMinStallTimeout));
}

TEST(RequestLimitTest, HostsFitIntoTheDescriptorsOfAReplica) {
  EXPECT_EQ(choose_request_limit(0, 1000), kMaxRequestCount);
  EXPECT_EQ(choose_request_limit(5000, 100), kMaxRequestCount);
  EXPECT_EQ(choose_request_limit(10000, 1000), 7);
  EXPECT_EQ(choose_request_limit(5000, 1000), 3);
  EXPECT_EQ(choose_request_limit(5000, 2000), kMinRequestLimit);
}

TEST(RequestLimitTest, StartedRequestsBlockNoOtherKindAfterTheLimitHasFallen) {
  RequestLimiter limiter;
  std::vector<RequestLimiter::Permit> permits;
  const auto count_new_permits = [&](RequestKind kind) {
    const size_t initial_count = permits.size();
    while (auto permit = limiter.try_acquire_permit(kind)) permits.push_back(std::move(permit));
    return permits.size() - initial_count;
  };
  for (const size_t started_count : {kMaxRequestCount - 2, kMinRequestLimit - 2}) {
    EXPECT_EQ(count_new_permits(RequestKind::kStarted), started_count);
    limiter.set_limit(kMinRequestLimit);
    EXPECT_EQ(count_new_permits(RequestKind::kLarge), 1);
    EXPECT_EQ(count_new_permits(RequestKind::kSmall), 1);
    permits.clear();
  }
  EXPECT_EQ(count_new_permits(RequestKind::kSmall), kMinRequestLimit);
}

TEST(StatusMessageTest, StatusOfLevelZeroHasNoPollerCount) {
  const ReplicaStatusFields fields{.message_size = offsetof(ReplicaStatusFields, poller_count),
                                   .active_level = 7};
  ByteBuffer body;
  append_to_buffer(body, get_bytes(fields).first(fields.message_size));
  append_to_buffer(body, std::as_bytes(std::span(std::string_view("cache0:7468"))));
  const ReplicaStatus status = REQUIRE(decode_status({FrameType::kStatus, body}));
  EXPECT_EQ(status.active_level, 7);
  EXPECT_EQ(status.poller_count, 0);
  EXPECT_THAT(status.peer_addresses, testing::ElementsAre("cache0:7468"));
}

}  // namespace
}  // namespace poolfs::test
