#include "simulation/model/linearizability.h"

#include <algorithm>

#include "simulation/model/transition.h"
#include "support/order_search.h"

namespace poolfs::simulation {
namespace {

// Exceeding it is reported as a failure: an unfinished search proves nothing.
constexpr size_t kMaxConfigurationCount = 2'000'000;

bool is_without_effect(const HistoryEntry& entry) {
  return is_query(entry.operation.kind) || entry.outcome.error != 0;
}

// A close has no result, and so is no evidence of having reached the pool.
bool must_precede(const HistoryEntry& first, const HistoryEntry& second) {
  const OperationKind kind = second.operation.kind;
  return first.has_timed_out && second.host == first.host && second.call_time > first.abort_time &&
         second.has_returned() && second.outcome.error == 0 && kind != OperationKind::kClose &&
         kind < OperationKind::kExpireHost;
}

bool may_read_payload(const HistoryEntry& read, const HistoryEntry& write) {
  const OperationKind kind = read.operation.kind;
  return !read.outcome.bytes.empty() && read.return_time > write.call_time &&
         (kind == OperationKind::kReadPath ||
          (kind == OperationKind::kRead && read.operation.inode == write.operation.inode));
}

// Whether an operation may be ordered after a change that was called after its abort time.
enum class LateEffects { kExcluded, kIncluded };

class HistoryOrder {
 public:
  struct Frame {
    ModelState state;
    size_t first_index;
    std::vector<size_t> candidates;
    size_t tried_count = 0;
  };

  HistoryOrder(ModelState initial_state, const History& history, LateEffects late_effects)
      : late_effects_(late_effects), state_(std::move(initial_state)) {
    for (const HistoryEntry& entry : history) {
      if (entry.has_returned() || !is_query(entry.operation.kind)) entries_.push_back(&entry);
    }
    std::ranges::stable_sort(entries_, {}, &HistoryEntry::return_time);
    is_ordered_.resize(entries_.size());
  }

  bool is_complete() const {
    return first_index_ == entries_.size() || !entries_[first_index_]->has_returned();
  }
  static bool is_over_limit(size_t failure_count) { return failure_count > kMaxConfigurationCount; }
  uint64_t compute_hash() const { return set_hash_ + state_.compute_hash(); }

  Frame make_frame() {
    std::vector<size_t> candidates = find_candidates(state_, first_index_);
    return {std::move(state_), first_index_, std::move(candidates)};
  }

  bool apply_next_choice(Frame& frame) {
    first_index_ = frame.first_index;
    if (frame.tried_count > 0) {
      const size_t failed_index = frame.candidates[frame.tried_count - 1];
      set_ordered(failed_index, false);
      if (can_start_any_order(frame, *entries_[failed_index]))
        frame.tried_count = frame.candidates.size();
    }
    while (frame.tried_count < frame.candidates.size()) {
      const size_t index = frame.candidates[frame.tried_count++];
      state_ = frame.state;
      if (!apply_entry(state_, *entries_[index])) continue;
      set_ordered(index, true);
      while (first_index_ < entries_.size() && is_ordered_[first_index_] != 0) ++first_index_;
      return true;
    }
    state_ = std::move(frame.state);
    if (depth_ >= longest_depth_) {
      longest_depth_ = depth_;
      longest_state_ = state_;
      longest_candidates_ = frame.candidates;
    }
    return false;
  }

  std::string describe_failure() const {
    std::string text =
        fmt::format("not linearizable: after {} operations, none of these fits\n", longest_depth_);
    for (const size_t index : longest_candidates_) {
      text += fmt::format("  {} -> {}\n", format_call(*entries_[index]),
                          format_outcome(*entries_[index]));
    }
    return text + "the model's state:\n" + longest_state_.format_state();
  }

 private:
  void set_ordered(size_t index, bool is_ordered) {
    is_ordered_[index] = is_ordered ? 1 : 0;
    set_hash_ ^= combine_hashes({index});
    depth_ = is_ordered ? depth_ + 1 : depth_ - 1;
  }

  // If an accepted entry changes nothing, any order that exists can start with it, unless a
  // timed-out call must precede it.
  bool can_start_any_order(const Frame& frame, const HistoryEntry& entry) const {
    if (!is_without_effect(entry)) return false;
    ModelState state = frame.state;
    return apply_entry(state, entry) && state.compute_hash() == frame.state.compute_hash() &&
           std::ranges::none_of(frame.candidates, [&](size_t other) {
             return must_precede(*entries_[other], entry);
           });
  }

  // Returns the latest call time of an ordered entry that has an effect.
  uint64_t find_latest_change_call() const {
    uint64_t call_time = 0;
    for (size_t index = 0; index < entries_.size(); ++index) {
      if (is_ordered_[index] != 0 && !is_without_effect(*entries_[index]))
        call_time = std::max(call_time, entries_[index]->call_time);
    }
    return call_time;
  }

  // True for an append whose bytes a later read found at the file's present end. Trying it first
  // avoids a search through all orders of overlapping appends.
  bool is_append_at_read_position(const ModelState& state, size_t index) const {
    const Operation& append = entries_[index]->operation;
    if (append.kind != OperationKind::kAppend) return false;
    const auto inode = std::ranges::find(
        state.inodes, append.inode, [](const ModelInode& other) { return other.attributes.inode; });
    if (inode == state.inodes.end()) return false;
    const uint64_t size = inode->attributes.size;
    const auto payload = get_payload_bytes(append.payload);
    return std::ranges::any_of(std::span(entries_).subspan(index), [&](const HistoryEntry* read) {
      const std::span bytes = read->outcome.bytes;
      return read->operation.inode == append.inode && read->operation.offset == 0 &&
             bytes.size() >= size + payload.size() &&
             std::ranges::equal(bytes.subspan(size, payload.size()), payload);
    });
  }

  bool has_ordered_later_call(const HistoryEntry& entry) const {
    for (size_t index = 0; index < entries_.size(); ++index) {
      if (is_ordered_[index] != 0 && must_precede(entry, *entries_[index])) return true;
    }
    return false;
  }

  // Returns the unordered entries that were called before the first of them returned.
  std::vector<size_t> find_candidates(const ModelState& state, size_t first_index) const {
    const uint64_t min_abort_time =
        late_effects_ == LateEffects::kExcluded ? find_latest_change_call() : 0;
    std::vector<size_t> candidates;
    for (size_t index = first_index; index < entries_.size(); ++index) {
      if (is_ordered_[index] == 0 && entries_[index]->abort_time > min_abort_time &&
          entries_[index]->call_time < entries_[first_index]->return_time &&
          !(entries_[index]->has_timed_out && has_ordered_later_call(*entries_[index]))) {
        candidates.push_back(index);
      }
    }
    std::ranges::stable_partition(
        candidates, [&](size_t index) { return is_append_at_read_position(state, index); });
    std::ranges::stable_partition(
        candidates, [&](size_t index) { return is_without_effect(*entries_[index]); });
    return candidates;
  }

  LateEffects late_effects_;
  std::vector<const HistoryEntry*> entries_;
  std::vector<uint8_t> is_ordered_;
  ModelState state_;
  size_t first_index_ = 0;  // Of the first entry that is not ordered.
  size_t depth_ = 0;
  uint64_t set_hash_ = 0;
  size_t longest_depth_ = 0;
  ModelState longest_state_;
  std::vector<size_t> longest_candidates_;
};

}  // namespace

Result<void> check_linearizability(const ModelState& initial_state,
                                   const History& recorded_history) {
  History history = recorded_history;
  for (HistoryEntry& entry : history) {
    if (entry.operation.kind == OperationKind::kWrite ||
        entry.operation.kind == OperationKind::kAppend) {
      entry.has_unread_payload = std::ranges::none_of(
          history, [&](const HistoryEntry& other) { return may_read_payload(other, entry); });
    }
  }
  // Late effects are rare, and multiply the orders. Any order without them is also one with them.
  HistoryOrder strict_order(initial_state, history, LateEffects::kExcluded);
  if (search_order(strict_order) == SearchOutcome::kFound) return {};
  HistoryOrder order(initial_state, history, LateEffects::kIncluded);
  const SearchOutcome outcome = search_order(order);
  if (outcome == SearchOutcome::kFound) return {};
  if (outcome == SearchOutcome::kOverLimit)
    return make_error(EILSEQ, "the linearizability search exceeded its limit");
  return make_error(EILSEQ, "{}", order.describe_failure());
}

}  // namespace poolfs::simulation
