#include "pool/coalescing_pool.h"

#include <algorithm>
#include <condition_variable>
#include <future>
#include <map>
#include <mutex>

#include "pool/batch_codec.h"

namespace poolfs {
namespace {

using Clock = std::chrono::steady_clock;

// A batch that does not fit travels on its own connection, so that it delays no other.
constexpr size_t kMaxGroupSize = size_t{256} << 10;
constexpr size_t kOperationSize = 48;
static_assert(kMaxGroupSize / kOperationSize <= kMaxBatchOperations);
// After a reply, the next group waits for this fraction of the round trip. The threads that the
// reply has woken then join it, instead of waiting a whole round trip for the group after it.
constexpr int kRoundTripsPerDelay = 8;
constexpr std::chrono::microseconds kMaxDelay{400};
constexpr uint64_t kNoGeneration = 0;

size_t estimate_transfer_size(std::span<const PoolOperation> batch) {
  size_t size = kOperationSize;
  for (const PoolOperation& operation : batch) size += kOperationSize + operation.length;
  return size;
}

// Batches that travel together. The thread of the first one sends them.
struct Group {
  std::vector<PoolOperation> operations;
  size_t transfer_size = 0;
  std::stop_source stop_source;  // Any member's stop breaks the exchange for all.
  std::promise<Result<void>> promise;
  std::shared_future<Result<void>> outcome = promise.get_future();
};

// Thread-safe.
class SharedConnection {
 public:
  explicit SharedConnection(std::unique_ptr<PoolConnection> connection)
      : connection_(std::move(connection)) {}

  // Returns the generation.
  Result<uint64_t> ensure_connected(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    if (!state_changed_.wait(lock, stop_token, [this] { return is_connected_ || !is_busy_; })) {
      return make_error(EINTR);
    }
    if (is_connected_) return generation_;
    ++generation_;
    TRY(use_connection(lock, [&] { return connection_->reconnect(stop_token); }));
    return generation_;
  }

  // Fails with E2BIG, and sends nothing, if `batch` does not fit into the next group.
  Result<size_t> execute_batch(std::span<PoolOperation> batch, uint64_t generation,
                               const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    if (!is_current(generation)) return make_error(ECONNRESET);
    const std::shared_ptr<Group> group = next_group_ ? next_group_ : std::make_shared<Group>();
    const size_t transfer_size = group->transfer_size + estimate_transfer_size(batch);
    if (transfer_size > kMaxGroupSize) return make_error(E2BIG);
    group->transfer_size = transfer_size;
    const bool is_first = !std::exchange(next_group_, group);
    if (!is_first) group->operations.push_back(kBatchSeparator);
    const size_t first_index = group->operations.size();
    group->operations.insert(group->operations.end(), batch.begin(), batch.end());
    lock.unlock();

    const std::stop_callback forwarder(stop_token, [&] { group->stop_source.request_stop(); });
    if (is_first) group->promise.set_value(send_group(*group, generation));
    if (const Result<void>& outcome = group->outcome.get(); !outcome) {
      return tl::make_unexpected(
          Error{stop_token.stop_requested() ? EINTR : ECONNRESET, outcome.error().message});
    }
    std::ranges::copy(std::span(group->operations).subspan(first_index, batch.size()),
                      batch.begin());
    return find_failed_index(batch);
  }

 private:
  bool is_current(uint64_t generation) const { return is_connected_ && generation == generation_; }

  template <typename Function>
  Result<void> use_connection(std::unique_lock<std::mutex>& lock, const Function& function) {
    is_busy_ = true;
    lock.unlock();
    auto result = function();
    lock.lock();
    is_busy_ = false;
    is_connected_ = result.has_value();
    state_changed_.notify_all();
    TRY(std::move(result));
    return {};
  }

  // Later members have a generation no older than the first one's, so one check covers all.
  Result<void> send_group(Group& group, uint64_t generation) {
    const std::stop_token stop_token = group.stop_source.get_token();
    std::unique_lock lock(mutex_);
    state_changed_.wait(lock, stop_token, [&] { return !is_busy_ || !is_current(generation); });
    state_changed_.wait_until(lock, stop_token, next_send_time_, [] { return false; });
    next_group_.reset();
    if (stop_token.stop_requested() || !is_current(generation)) return make_error(ECONNRESET);
    const Clock::time_point start_time = Clock::now();
    TRY(use_connection(lock, [&] { return connection_->execute(group.operations, stop_token); }));
    const Clock::time_point end_time = Clock::now();
    next_send_time_ = end_time + std::min<Clock::duration>(
                                     (end_time - start_time) / kRoundTripsPerDelay, kMaxDelay);
    return {};
  }

  const std::unique_ptr<PoolConnection> connection_;  // Used by the thread that set `is_busy_`.
  std::mutex mutex_;
  std::condition_variable_any state_changed_;
  bool is_busy_ = false;
  bool is_connected_ = false;
  uint64_t generation_ = kNoGeneration;
  std::shared_ptr<Group> next_group_;
  Clock::time_point next_send_time_{};
};

class CoalescingConnection final : public PoolConnection {
 public:
  CoalescingConnection(std::unique_ptr<PoolConnection> own_connection,
                       std::shared_ptr<SharedConnection> shared_connection, uint64_t pool_size)
      : own_connection_(std::move(own_connection)),
        shared_connection_(std::move(shared_connection)),
        pool_size_(pool_size) {}

  Result<size_t> execute(std::span<PoolOperation> batch,
                         const std::stop_token& stop_token) override {
    if (generation_ == kNoGeneration) return make_error(ECONNRESET);
    TRY(validate_batch(batch, pool_size_));
    Result<size_t> result = shared_connection_->execute_batch(batch, generation_, stop_token);
    if (!result && result.error().code == E2BIG) {
      result = own_connection_->execute(batch, stop_token);
    }
    if (!result && result.error().code != E2BIG) generation_ = kNoGeneration;
    return result;
  }

  Result<void> reconnect(const std::stop_token& stop_token) override {
    generation_ = kNoGeneration;
    TRY(own_connection_->reconnect(stop_token));
    generation_ = TRY(shared_connection_->ensure_connected(stop_token));
    return {};
  }

 private:
  const std::unique_ptr<PoolConnection> own_connection_;
  const std::shared_ptr<SharedConnection> shared_connection_;
  const uint64_t pool_size_;
  uint64_t generation_ = kNoGeneration;
};

class CoalescingPool final : public Pool {
 public:
  explicit CoalescingPool(std::shared_ptr<Pool> pool) : pool_(std::move(pool)) {}

  const std::string& get_location() const override { return pool_->get_location(); }
  uint64_t get_size() const override { return pool_->get_size(); }
  bool is_remote() const override { return true; }
  Result<void> revoke_incarnation(uint64_t incarnation) override {
    return pool_->revoke_incarnation(incarnation);
  }

  std::unique_ptr<PoolConnection> create_connection(uint64_t incarnation) override {
    const std::scoped_lock lock(mutex_);
    std::erase_if(shared_connections_, [](const auto& entry) { return entry.second.expired(); });
    std::shared_ptr<SharedConnection> shared = shared_connections_[incarnation].lock();
    if (!shared) {
      shared = std::make_shared<SharedConnection>(pool_->create_connection(incarnation));
      shared_connections_[incarnation] = shared;
    }
    return std::make_unique<CoalescingConnection>(pool_->create_connection(incarnation),
                                                  std::move(shared), get_size());
  }

 private:
  const std::shared_ptr<Pool> pool_;
  std::mutex mutex_;
  std::map<uint64_t, std::weak_ptr<SharedConnection>> shared_connections_;  // By incarnation.
};

}  // namespace

std::shared_ptr<Pool> make_coalescing_pool(std::shared_ptr<Pool> remote_pool) {
  return std::make_shared<CoalescingPool>(std::move(remote_pool));
}

}  // namespace poolfs
