// Batches share requests under congestion, and behave as if each had a socket of its own.
#include <spdlog/spdlog.h>

#include <future>

#include "remote/fault_proxy.h"
#include "remote/file_system_fixture.h"
#include "support/commands.h"

namespace poolfs::test {
namespace {

using std::chrono::milliseconds;

constexpr uint64_t kIncarnation = 42;
constexpr uint64_t kThreadCount = 8;

// Increments the word at `offset` in every second batch. The others fail their comparison.
void alternate_failing_batches(PoolConnection& connection, PoolOffset offset, uint64_t count) {
  for (uint64_t index = 0, value = 0; index < count; ++index) {
    const bool should_fail = (index + to_integer(offset) / sizeof(Word)) % 2 == 0;
    Word word;
    std::array batch = {PoolOperation::make_compare(offset, {should_fail ? ~value : value}),
                        PoolOperation::make_store(offset, {value + 1}),
                        PoolOperation::make_load(offset, {&word, 1})};
    ASSERT_EQ(REQUIRE(connection.execute(batch, {})), should_fail ? 0 : batch.size());
    ASSERT_EQ(batch[0].observed.value, value);
    if (!should_fail) ++value;
    ASSERT_EQ(word.value, value);
  }
}

// Calls `function(index, stop_token)` on kThreadCount threads.
std::vector<std::jthread> start_threads(
    const std::function<void(uint64_t, const std::stop_token&)>& function) {
  std::vector<std::jthread> threads;
  for (uint64_t index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([=](const std::stop_token& stop_token) { function(index, stop_token); });
  }
  return threads;
}

class CoalescingTest : public FileSystemFixture {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::err);
    restart_server();
    proxy_ = std::make_unique<FaultProxy>(server_->get_address());
    pool_ =
        REQUIRE(RemotePool::open_url(proxy_->get_url(), {.stall_timeout = std::chrono::hours(1)}));
    connection_ = open_connection(*pool_, kIncarnation);
    // Measures the round-trip time without a queue.
    for (int index = 0; index < 50; ++index) REQUIRE(store_value(*connection_, 0));
  }

  void add_queueing_delay() { proxy_->set_delay(milliseconds(3)); }
  uint64_t get_request_count() const { return server_->get_statistics().batch_count; }

  // Each thread stores until `should_finish_` is set or a store fails, and records the error in
  // `error_codes_`.
  std::vector<std::jthread> start_stores() {
    for (auto& connection : connections_) connection = open_connection(*pool_, kIncarnation);
    return start_threads([this](uint64_t index, const std::stop_token& stop_token) {
      while (error_codes_[index] == 0 && !should_finish_) {
        error_codes_[index] =
            get_errno(store_value(*connections_[index], ++store_counts_[index], stop_token));
      }
      is_finished_[index] = true;
    });
  }

  void inject_fault_into_group(Fault fault) {
    fault.needs_separator = true;
    proxy_->arm_fault(fault);
    ASSERT_TRUE(
        wait_until([&] { return proxy_->get_fault_status() != FaultStatus::kBatchNotReached; }));
  }

  size_t count_errors(int code) const { return std::ranges::count(error_codes_, code, load_code); }
  static int load_code(const std::atomic<int>& code) { return code; }

  std::unique_ptr<FaultProxy> proxy_;
  std::shared_ptr<Pool> pool_;
  std::unique_ptr<PoolConnection> connection_;
  std::array<std::unique_ptr<PoolConnection>, kThreadCount> connections_;
  std::array<std::atomic<int>, kThreadCount> error_codes_{};
  std::array<std::atomic<bool>, kThreadCount> is_finished_{};
  std::atomic<bool> should_finish_ = false;
  std::array<uint64_t, kThreadCount> store_counts_{};
};

TEST_F(CoalescingTest, CongestedBatchesShareRequestsAndFailIndependently) {
  constexpr uint64_t kBatchCount = 100;
  add_queueing_delay();
  const uint64_t initial_request_count = get_request_count();
  start_threads([&](uint64_t index, const std::stop_token&) {
    alternate_failing_batches(*open_connection(*pool_, kIncarnation),
                              PoolOffset{index * sizeof(Word)}, kBatchCount);
  });
  EXPECT_LT(get_request_count() - initial_request_count, kThreadCount * kBatchCount / 2);
}

// The parameter is the index of the member that reconnects.
class BrokenGroupTest : public CoalescingTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, BrokenGroupTest, testing::Values(0, 1));

TEST_P(BrokenGroupTest, AnyMemberStopsTheDelayedRequest) {
  add_queueing_delay();
  std::vector<std::jthread> threads = start_stores();
  inject_fault_into_group({.kind = FaultKind::kDelayRequest, .cut_index = 1});
  ASSERT_TRUE(wait_until([&] { return count_errors(ECONNRESET) >= 2; }));
  std::vector<PoolConnection*> members;
  for (size_t index = 0; index < kThreadCount; ++index) {
    if (error_codes_[index] != 0) members.push_back(connections_[index].get());
  }
  threads.clear();
  REQUIRE(members[GetParam()]->reconnect({}));
  EXPECT_FALSE(proxy_->deliver_delayed_bytes());
}

TEST_F(CoalescingTest, StalledGroupDelaysNoOtherBatchAndEndsOnAStopRequest) {
  add_queueing_delay();
  std::vector<std::jthread> threads = start_stores();
  inject_fault_into_group({.kind = FaultKind::kDelayRequest, .is_silent = true});
  for (int index = 0; index < 10; ++index) EXPECT_OK(store_value(*connection_, 0));
  const size_t member_count = proxy_->get_broken_batch_count();
  should_finish_ = true;
  ASSERT_TRUE(wait_until([&] {
    return std::cmp_equal(std::ranges::count_if(is_finished_, std::logical_not()), member_count);
  }));
  EXPECT_EQ(count_errors(0), kThreadCount);

  const size_t index =
      std::ranges::find_if(is_finished_, std::logical_not()) - is_finished_.begin();
  threads[index] = {};
  EXPECT_EQ(error_codes_[index], EINTR);
  EXPECT_TRUE(wait_until([&] { return count_errors(ECONNRESET) == member_count - 1; }));
}

TEST_F(CoalescingTest, InvalidBatchFailsNoOtherBatch) {
  add_queueing_delay();
  const std::vector<std::jthread> threads = start_stores();
  auto store = PoolOperation::make_store(PoolOffset{kPoolSize}, {});
  std::vector<PoolOperation> oversized_batch(kMaxBatchOperations + 1);
  for (int index = 0; index < 30; ++index) {
    EXPECT_ERRNO(connection_->execute({&store, 1}, {}), EFAULT);
    EXPECT_ERRNO(connection_->execute(oversized_batch, {}), E2BIG);
    EXPECT_OK(store_value(*connection_, 1));
  }
  EXPECT_EQ(count_errors(0), kThreadCount);
}

TEST_F(CoalescingTest, CommitsInBrokenGroupsApplyExactlyOnce) {
  create_pool({.size = uint64_t{64} << 20, .max_hosts = 4});
  const TestHost host = join_host(proxy_->get_url());
  add_queueing_delay();
  std::array<std::string, kThreadCount> expected_contents;
  auto threads = start_threads([&](uint64_t index, const std::stop_token& stop_token) {
    File file = REQUIRE(host.open(std::to_string(index), O_WRONLY | O_CREAT | O_EXCL));
    while (!stop_token.stop_requested()) {
      const std::string record = fmt::format("{};", expected_contents[index].size());
      REQUIRE(append_string(file, record));
      expected_contents[index] += record;
    }
  });
  for (size_t cut_index = 0; cut_index < 120; cut_index += 5) {
    inject_fault_into_group({.kind = FaultKind::kExecutePrefix, .cut_index = cut_index});
    inject_fault_into_group({.kind = FaultKind::kLoseReply, .cut_index = cut_index % 2});
  }
  threads.clear();
  const TestHost observer = join_mapped_host();
  for (uint64_t index = 0; index < kThreadCount; ++index) {
    EXPECT_EQ(REQUIRE(observer.read_file(std::to_string(index))), expected_contents[index]);
  }
  expect_consistent_pool();
}

}  // namespace
}  // namespace poolfs::test
