#include "pool/remote/batch_coalescer.h"

#include <algorithm>
#include <future>

#include "common/thread/urgent_scope.h"
#include "pool/protocol/batch_codec.h"

namespace poolfs {
namespace {

// A batch that does not fit is sent by itself, so that it delays no other.
constexpr size_t kMaxGroupSize = size_t{256} << 10;
constexpr size_t kOperationSize = 48;
static_assert(kMaxGroupSize / kOperationSize <= kMaxBatchOperations);
constexpr int kGatherDelaysPerRoundTrip = 4;
constexpr std::chrono::microseconds kMaxGatherDelay{800};
constexpr int kRoundTripsPerStall = 4;
constexpr std::chrono::milliseconds kMaxStallTime{100};
// Urgent batches may exceed the window by this many requests. See
// journal/servers/urgent-batches.md.
constexpr size_t kExtraUrgentRequestCount = 3;

}  // namespace

size_t estimate_transfer_size(std::span<const PoolOperation> batch) {
  // A dependent operation usually returns a small part of its `length`. With this divisor, the
  // lengths of a full group still fit into one batch.
  constexpr size_t kDependentLengthDivisor = kMaxBatchBytes / kMaxGroupSize;
  size_t size = kOperationSize * (1 + batch.size());
  for (const PoolOperation& operation : batch) {
    size +=
        operation.is_dependent() ? operation.length / kDependentLengthDivisor : operation.length;
  }
  return size;
}

// Batches that travel in one request. The thread of the first one, or of an urgent one, sends it.
struct BatchCoalescer::Group {
  explicit Group(uint64_t member_epoch) : epoch(member_epoch) {}

  const uint64_t epoch;
  std::vector<PoolOperation> operations;
  size_t batch_count = 0;
  size_t transfer_size = 0;
  bool is_waiting_for_permit = false;
  bool is_sent = false;
  std::stop_source stop_source;
  std::condition_variable_any send_time_changed;
  std::promise<RequestOutcome> promise;
  std::shared_future<RequestOutcome> outcome = promise.get_future();
};

RequestOutcome BatchCoalescer::execute_batch(std::span<PoolOperation> batch, uint64_t epoch,
                                             const std::stop_token& stop_token) {
  if (stop_token.stop_requested()) return {make_error(EINTR)};
  const size_t transfer_size = estimate_transfer_size(batch);
  Lock lock(mutex_);
  // A full group keeps its position in the queue for permits, and the next group starts behind it.
  if (next_group_ && next_group_->is_waiting_for_permit && transfer_size <= kMaxGroupSize &&
      transfer_size + next_group_->transfer_size > kMaxGroupSize) {
    next_group_.reset();
  }
  if (transfer_size + (next_group_ ? next_group_->transfer_size : 0) > kMaxGroupSize ||
      (next_group_ && next_group_->epoch != epoch)) {
    lock.unlock();
    return execute_alone(batch, epoch, stop_token);
  }
  direct_window_.record_arrival(batch_count_);
  busy_window_.record_arrival(batch_count_++);
  if (!next_group_) {
    if (may_exceed_window() || get_next_send_time() <= get_time_()) {
      if (auto permit = limiter_.try_acquire_permit(RequestKind::kSmall))
        return send_request(lock, std::move(permit), batch, 1, epoch, stop_token);
    }
    next_group_ = std::make_shared<Group>(epoch);
  }
  next_group_->transfer_size += transfer_size;
  return execute_in_group(lock, batch, stop_token);
}

RequestOutcome BatchCoalescer::execute_alone(std::span<PoolOperation> batch, uint64_t epoch,
                                             const std::stop_token& stop_token) {
  const bool is_large = estimate_transfer_size(batch) > kMaxGroupSize;
  const auto permit =
      limiter_.acquire_permit(is_large ? RequestKind::kLarge : RequestKind::kSmall, stop_token);
  if (!permit) return {make_error(EINTR)};
  return execute_request_(batch, epoch, stop_token);
}

BatchCoalescer::Clock::time_point BatchCoalescer::get_next_send_time() const {
  const std::optional<size_t> limit = window_->get_request_limit();
  if (!limit || send_times_.size() + 1 < *limit) return {};
  if (send_times_.size() < *limit) return gather_deadline_;
  const auto stall_time = std::min<Clock::duration>(
      kRoundTripsPerStall * window_->get_recent_round_trip(), kMaxStallTime);
  return std::max(gather_deadline_, send_times_[send_times_.size() - *limit] + stall_time);
}

bool BatchCoalescer::may_exceed_window() const {
  if (!UrgentScope::is_thread_urgent()) return false;
  const std::optional<size_t> limit = window_->get_request_limit();
  return !limit || send_times_.size() < *limit + kExtraUrgentRequestCount;
}

RequestOutcome BatchCoalescer::execute_in_group(Lock& lock, std::span<PoolOperation> batch,
                                                const std::stop_token& stop_token) {
  const std::shared_ptr<Group> group = next_group_;
  const bool is_first_member = group->batch_count++ == 0;
  if (!is_first_member) group->operations.push_back(kBatchSeparator);
  const size_t first_index = group->operations.size();
  group->operations.insert(group->operations.end(), batch.begin(), batch.end());

  const std::stop_callback forwarder(stop_token, [&] { group->stop_source.request_stop(); });
  RequestLimiter::Permit permit =
      may_exceed_window() ? limiter_.try_acquire_permit(RequestKind::kSmall) : nullptr;
  if (permit ||
      (is_first_member && wait_until_due(lock, *group) && wait_for_permit(lock, *group, permit))) {
    group->is_sent = true;
    if (next_group_ == group) next_group_.reset();
    group->promise.set_value(send_request(lock, std::move(permit), group->operations,
                                          group->batch_count, group->epoch,
                                          group->stop_source.get_token()));
    group->send_time_changed.notify_one();
  } else {
    lock.unlock();
  }
  const RequestOutcome& outcome = group->outcome.get();
  // The request has had no effect, and the damaged page may be that of another batch.
  if (is_corruption(outcome.result)) return execute_alone(batch, group->epoch, stop_token);
  if (!outcome.result) {
    const int code = stop_token.stop_requested() ? EINTR : ECONNRESET;
    return {make_error(code, "{}", outcome.result.error().message), outcome.broken_socket_id};
  }
  std::ranges::copy(std::span(group->operations).subspan(first_index, batch.size()), batch.begin());
  return {find_failed_index(batch)};
}

bool BatchCoalescer::wait_until_due(Lock& lock, Group& group) {
  const std::stop_token stop_token = group.stop_source.get_token();
  const auto is_sent = [&] { return group.is_sent; };
  while (!is_sent()) {
    const Clock::time_point send_time = get_next_send_time();
    if (send_time <= get_time_() || stop_token.stop_requested()) return true;
    group.send_time_changed.wait_until(
        lock, stop_token, send_time, [&] { return is_sent() || get_next_send_time() < send_time; });
  }
  return false;
}

bool BatchCoalescer::wait_for_permit(Lock& lock, Group& group, RequestLimiter::Permit& permit) {
  permit = limiter_.try_acquire_permit(RequestKind::kSmall);
  if (permit) return true;
  group.is_waiting_for_permit = true;
  lock.unlock();
  permit = limiter_.acquire_permit(RequestKind::kSmall, group.stop_source.get_token());
  lock.lock();
  if (!group.is_sent) return true;
  permit.reset();
  return false;
}

RequestOutcome BatchCoalescer::send_request(Lock& lock, RequestLimiter::Permit permit,
                                            std::span<PoolOperation> operations, size_t batch_count,
                                            uint64_t epoch, const std::stop_token& stop_token) {
  const Clock::time_point send_time = last_send_time_ = send_times_.emplace_back(get_time_());
  lock.unlock();
  RequestOutcome outcome =
      permit ? execute_request_(operations, epoch, stop_token) : RequestOutcome{make_error(EINTR)};
  permit.reset();
  const Clock::time_point end_time = get_time_();

  lock.lock();
  send_times_.erase(std::ranges::lower_bound(send_times_, send_time));
  batch_count_ -= batch_count;
  if (outcome.result) {
    window_ = outcome.is_primary_busy ? &busy_window_ : &direct_window_;
    window_->record_round_trip(send_time, end_time);
  }
  // Only the first reply after a request sets the deadline, so that later ones cannot postpone it.
  if (gather_deadline_ <= last_send_time_) {
    gather_deadline_ =
        end_time + std::min<Clock::duration>((end_time - send_time) / kGatherDelaysPerRoundTrip,
                                             kMaxGatherDelay);
  }
  if (next_group_) next_group_->send_time_changed.notify_one();
  lock.unlock();
  return outcome;
}

}  // namespace poolfs
