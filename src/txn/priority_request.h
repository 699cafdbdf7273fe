// Bounds the retries of an operation that is slower than its competitors.
//
// After a few conflicts, the operation *requests priority* for the words that it keeps losing, with
// a timeout. A transaction that is about to change one of them first waits until the priority
// request ends. If the operation still keeps losing, its request covers every word.
//
// Invariants:
// 1. No safety property depends on a priority request. It is in no read set.
// 2. P3: nobody waits longer than the timeout, which is at most kMaxPriorityRequestTimeout. The
//    first waiter whose timeout ends removes the priority request of a dead or paused host.
#pragma once

#include "session/reconnecting_connection.h"

namespace poolfs {

inline constexpr std::chrono::nanoseconds kMaxPriorityRequestTimeout{1 << 28};
inline constexpr size_t kMaxPriorityWordCount = 3;

// Belongs to one Transaction.
class PriorityRequest {
 public:
  static constexpr uint32_t kWordCount = 4;
  static PoolOffset get_address(const Layout& layout, uint32_t index = 0,
                                PartitionIndex partition = {}) {
    return layout.get_global_word(12 + index, partition);
  }

  explicit PriorityRequest(ReconnectingConnection& connection) : connection_(connection) {}

  bool is_published() const { return word_.value != 0; }
  // Replaces this operation's priority request. May give up, if other operations keep requesting
  // priority. The request applies only in `partition`. Without `addresses`, it covers every word
  // there.
  Result<void> publish_words(PartitionIndex partition, std::span<const PoolOffset> addresses,
                             std::chrono::nanoseconds timeout);
  void withdraw_words();
  // Before a commit of `entries`: waits for each priority request of another operation that covers
  // one of their addresses. An operation that has published a request itself waits for none.
  Result<void> wait_for_others(std::span<const DescriptorEntry> entries);

 private:
  // Polls the request at `address` until it differs from `word`, and clears it if its timeout ends
  // first. Returns the word that `address` holds afterwards.
  Result<Word> wait_for_end(PoolOffset address, const Word& word);
  Result<void> wait_in_partition(PartitionIndex partition,
                                 std::span<const DescriptorEntry> entries);
  Result<Word> swap_value(PoolOffset address, const Word& expected, uint64_t value);

  ReconnectingConnection& connection_;
  PoolOffset address_{};
  Word word_;
  uint32_t failure_count_ = 0;  // Consecutive attempts that have failed with a published request.
};

}  // namespace poolfs
