// How many threads of a host search the free records for a writer at the same time.
#include <list>

#include "host/worker/worker_pool.h"
#include "support/intercepted_pool.h"
#include "support/manual_environment.h"
#include "support/result_assertions.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

class WriterSearchTest : public testing::Test {
 protected:
  void SetUp() override {
    const auto count_batch = [this] {
      ++batch_count_;
      if (const auto action = std::exchange(next_batch_action_, {})) action();
    };
    pool_context_ = REQUIRE(
        attach_pool(std::make_shared<InterceptedPool>(pool_.open(), count_batch), environment_));
    ReconnectingConnection connection(*pool_context_);
    host_ = REQUIRE(Host::join(connection));
    workers_ = std::make_unique<WorkerPool>(pool_context_->layout, environment_);
    workers_->set_latest_host(*host_);
    for (uint32_t index = 0; index < kWritersPerHost; ++index) ASSERT_TRUE(try_borrow_writer());
    environment_.set_sleep_hook([this] {
      if (++attempts_.back().sleep_count == kMaxSleepCount) attempts_.back().source.request_stop();
    });
  }

  void TearDown() override {
    leases_.clear();
    EXPECT_OK(host_->leave());
  }

  // Keeps the writer busy. Returns false after kMaxSleepCount waits.
  bool try_borrow_writer() {
    const std::stop_token& stop_token =
        tokens_.emplace_back(attempts_.emplace_back().source.get_token());
    auto lease = workers_->borrow_worker(WorkerKind::kWriter, stop_token);
    attempts_.pop_back();
    if (lease) leases_.push_back(std::move(*lease));
    return lease.has_value();
  }

  // Starts a search, and returns the batch count of a second call that runs during its first batch.
  size_t count_batches_of_concurrent_call() {
    size_t count = 0;
    next_batch_action_ = [&] {
      const size_t initial_count = batch_count_;
      try_borrow_writer();
      count = batch_count_ - initial_count;
    };
    try_borrow_writer();
    EXPECT_FALSE(std::exchange(next_batch_action_, {})) << "the first call has not searched";
    return count;
  }

  struct Attempt {
    std::stop_source source;
    int sleep_count = 0;
  };

  static constexpr uint32_t kWritersPerHost = 8;
  static constexpr int kMaxSleepCount = 20;

  ManualEnvironment environment_;
  TestPool pool_{Backend::kMapped,
                 {.format = {.max_hosts = 2, .workers_per_host = kWritersPerHost}}};
  std::optional<TestHost> other_host_ = pool_.join_host(environment_.make_host_options());
  size_t batch_count_ = 0;
  std::function<void()> next_batch_action_;
  std::list<Attempt> attempts_;
  std::list<std::stop_token> tokens_;
  std::shared_ptr<PoolContext> pool_context_;
  std::unique_ptr<Host> host_;
  std::unique_ptr<WorkerPool> workers_;
  std::list<WorkerLease> leases_;
};

TEST_F(WriterSearchTest, OnlyOneThreadSearchesBetweenAFailureAndASuccess) {
  constexpr std::chrono::seconds kFailedSearchDelay{1};
  EXPECT_GT(count_batches_of_concurrent_call(), 0);
  environment_.advance_time(kFailedSearchDelay);
  EXPECT_EQ(count_batches_of_concurrent_call(), 0);

  other_host_.reset();
  EXPECT_FALSE(try_borrow_writer());
  environment_.advance_time(kFailedSearchDelay);
  EXPECT_TRUE(try_borrow_writer());
  EXPECT_GT(count_batches_of_concurrent_call(), 0);
  EXPECT_EQ(leases_.size(), kWritersPerHost + 3);
}

}  // namespace
}  // namespace poolfs::test
