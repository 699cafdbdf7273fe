#include "txn/priority_request.h"

#include <bit>

#include "txn/commit_operations.h"
#include "txn/read_cache/recent_word.h"

namespace poolfs {
namespace {

using std::chrono::nanoseconds;

// The value of a priority request is {log2 of the timeout: 7, three address hashes: 19 each}.
constexpr unsigned kHashBits = 19;
constexpr unsigned kTimeoutShift = kHashBits * kMaxPriorityWordCount;
constexpr int kMaxPublishAttempts = 8;
constexpr int kPollsPerTimeout = 64;
// An operation that loses this often although it has priority depends on more contended words than
// a request can name.
constexpr uint32_t kMaxFailureCount = 16;

// Never returns 0, which stands for an unused hash field.
uint64_t hash_address(PoolOffset address) {
  return std::max<uint64_t>((to_integer(address) * 0x9e3779b97f4a7c15) >> (64 - kHashBits), 1);
}

nanoseconds decode_timeout(uint64_t value) {
  return std::min(nanoseconds(int64_t{1} << ((value >> kTimeoutShift) % 32)),
                  kMaxPriorityRequestTimeout);
}

// A request without a hash covers every address.
bool has_address(uint64_t value, PoolOffset address) {
  if (extract_bits(value, 0, kTimeoutShift) == 0) return true;
  for (unsigned shift = 0; shift < kTimeoutShift; shift += kHashBits) {
    if (extract_bits(value, shift, kHashBits) == hash_address(address)) return true;
  }
  return false;
}

}  // namespace

// CASes `address` from `expected` to `value`. Returns the new word, or the one that failed the CAS.
Result<Word> PriorityRequest::swap_value(PoolOffset address, const Word& expected, uint64_t value) {
  PoolContext& pool_context = connection_.get_pool_context();
  const TransactionId transaction_id =
      make_transaction_id(kNoWorker, pool_context.environment.generate_random());
  auto swap = PoolOperation::make_cas(address, expected,
                                      make_word(value, transaction_id, WordState::kClean));
  TRY(connection_.execute({&swap, 1}));
  const bool is_swapped = swap.observed == expected;
  if (is_swapped && value != 0) word_ = swap.desired;
  const Word word = is_swapped ? swap.desired : swap.observed;
  if (pool_context.metadata_cache) pool_context.metadata_cache->update_word(address, word);
  return word;
}

Result<Word> PriorityRequest::wait_for_end(PoolOffset address, const Word& word) {
  Environment& environment = connection_.get_pool_context().environment;
  const nanoseconds timeout = decode_timeout(word.value);
  const nanoseconds deadline = environment.get_monotonic_time() + timeout;
  for (int count = 0; count < kPollsPerTimeout && environment.get_monotonic_time() < deadline;
       ++count) {
    if (connection_.is_stop_requested()) return make_error(EINTR);
    Word current;
    auto load = PoolOperation::make_load(address, {&current, 1});
    TRY(connection_.execute({&load, 1}));
    if (current != word) return current;
    environment.sleep_for(timeout / kPollsPerTimeout);
  }
  return swap_value(address, word, 0);
}

Result<void> PriorityRequest::publish_words(PartitionIndex partition,
                                            std::span<const PoolOffset> addresses,
                                            nanoseconds timeout) {
  uint64_t value = std::bit_width<uint64_t>(std::min(timeout, kMaxPriorityRequestTimeout).count());
  failure_count_ = is_published() ? failure_count_ + 1 : 0;
  const size_t hash_count = failure_count_ < kMaxFailureCount ? addresses.size() : 0;
  for (size_t index = 0; index < kMaxPriorityWordCount; ++index) {
    value = value << kHashBits | (index < hash_count ? hash_address(addresses[index]) : 0);
  }
  // The first contended address selects the request word. So operations that lose the same address
  // compete for one request word, and get priority one after another.
  const PoolOffset address =
      get_address(connection_.get_layout(),
                  hash_count == 0 ? 0 : hash_address(addresses.front()) % kWordCount, partition);
  if (is_published() && address != address_) withdraw_words();
  address_ = address;
  Word current = is_published() ? word_ : find_recent_word(connection_, address).value_or(Word{});
  const Word previous_priority_request = std::exchange(word_, {});
  for (int attempt = 0; attempt < kMaxPublishAttempts && !is_published(); ++attempt) {
    const bool is_free = current.value == 0 || current == previous_priority_request;
    current = TRY(is_free ? swap_value(address, current, value) : wait_for_end(address, current));
  }
  if (is_published()) connection_.add_count(Counter::kAnnouncements);
  return {};
}

// An error is ignored: the first waiter whose timeout ends clears the request.
void PriorityRequest::withdraw_words() {
  std::ignore = swap_value(address_, std::exchange(word_, {}), 0);
}

// Reading the request words costs no round trip: each commit of a remote host refreshes its cached
// copies.
Result<void> PriorityRequest::wait_for_others(std::span<const DescriptorEntry> entries) {
  for (const PartitionIndex partition : find_written_partitions(connection_.get_layout(), entries))
    TRY(wait_in_partition(partition, entries));
  return {};
}

Result<void> PriorityRequest::wait_in_partition(PartitionIndex partition,
                                                std::span<const DescriptorEntry> entries) {
  for (uint32_t index = 0; index < kWordCount && !is_published(); ++index) {
    const PoolOffset address = get_address(connection_.get_layout(), index, partition);
    const Word word = find_recent_word(connection_, address).value_or(Word{});
    if (word.value == 0) [[likely]]
      continue;
    if (std::ranges::any_of(entries, [&](const DescriptorEntry& entry) {
          return has_address(word.value, entry.address);
        })) {
      TRY(wait_for_end(address, word));
    }
  }
  return {};
}

}  // namespace poolfs
