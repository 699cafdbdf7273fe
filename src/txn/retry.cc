// What happens between a conflict and the next attempt.
#include "txn/read_cache/recent_word.h"
#include "txn/transaction.h"

namespace poolfs {
namespace {

using std::chrono::nanoseconds;

struct BackoffPolicy {
  // A failed attempt refreshes the cached words that it compared, and they go stale again during a
  // sleep. So a remote host makes this many attempts in a row.
  uint32_t attempts_per_sleep;
  nanoseconds initial_window;
  nanoseconds max_window;
  // An operation requests priority after `max_conflict_count` conflicts. From `min_conflict_count`
  // on, it does so with probability 1 / `max_conflict_count`. A request costs two batches, during
  // which all competitors wait, so it should be rare among equally fast hosts.
  uint32_t min_conflict_count;
  uint32_t max_conflict_count;
};
constexpr BackoffPolicy kMappedBackoff{1, nanoseconds(500), nanoseconds(2'048'000), 8, 8};
constexpr BackoffPolicy kRemoteBackoff{4, nanoseconds(400'000), nanoseconds(12'800'000), 4, 16};
// The timeout of a priority request, as a multiple of the time since the first conflict. Failed
// attempts end early, so the successful one can take longer than all of them together.
constexpr int kTimeoutPerElapsedTime = 4;

}  // namespace

// Requests priority for the words of the read set that have changed. A request holds three, and the
// highest addresses are preferred: those are table slots, which every change of an inode or a name
// has in its write set.
Result<void> Transaction::request_priority(nanoseconds timeout) {
  std::pmr::vector<PoolOffset> addresses(get_arena());
  for (const Access& access : accesses_) {
    if (find_recent_word(connection_, access.address) != access.original) {
      addresses.push_back(access.address);
    }
  }
  if (addresses.empty()) return {};
  std::ranges::sort(addresses, std::greater());
  const PartitionIndex partition = get_layout().get_partition(addresses.front());
  std::erase_if(addresses, [&](PoolOffset address) {
    return get_layout().get_partition(address) != partition;
  });
  return priority_request_.publish_words(partition, addresses, timeout);
}

Result<void> Transaction::back_off() {
  connection_.add_count(Counter::kRetries);
  if (connection_.is_stop_requested()) return make_error(EINTR);
  const BackoffPolicy& policy = metadata_cache_ != nullptr ? kRemoteBackoff : kMappedBackoff;
  Environment& environment = connection_.get_pool_context().environment;
  ++conflict_count_;
  if (++history_.conflict_count == 1)
    history_.first_conflict_time = environment.get_monotonic_time();
  if (history_.conflict_count >= policy.max_conflict_count || priority_request_.is_published() ||
      (history_.conflict_count >= policy.min_conflict_count &&
       connection_.generate_random() % policy.max_conflict_count == 0)) {
    auto result = request_priority(
        kTimeoutPerElapsedTime * (environment.get_monotonic_time() - history_.first_conflict_time));
    if (priority_request_.is_published() || (!result && !is_retryable(result.error())))
      return result;
  }
  if (conflict_count_ % policy.attempts_per_sleep != 0) return {};
  const uint32_t exponent = std::min(conflict_count_ / policy.attempts_per_sleep - 1, 20U);
  const nanoseconds window = std::min(policy.initial_window * (1 << exponent), policy.max_window);
  environment.sleep_for(nanoseconds(connection_.generate_random() % window.count()));
  return {};
}

}  // namespace poolfs
