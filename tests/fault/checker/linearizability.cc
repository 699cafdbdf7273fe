// Only the order of writes is searched, with three reductions that lose no solution:
// 1. A read is linearized as soon as it is minimal and accepts the state.
// 2. A nonzero value is not overwritten while reads of it remain, because it never returns.
// 3. Of interchangeable writes, only the one with the earliest deadline is tried.
// Writes are tried by deadline, so a valid history needs little backtracking. An optional write is
// skipped only when it is the operation that returns first.

#include "checker/linearizability.h"

#include <algorithm>
#include <numeric>
#include <random>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "support/order_search.h"

namespace poolfs::fault {
namespace {

constexpr uint64_t kMaxStepsWithoutProgress = 5'000'000;

// The operations that are not yet linearized, sorted by one time field. Removals are undone in
// reverse order.
class SortedList {
 public:
  SortedList(std::span<const Operation> operations, Time Operation::*field)
      : end_(operations.size()), next_(end_ + 1), previous_(end_ + 1) {
    std::vector<size_t> order(end_);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [&](size_t index) { return operations[index].*field; });
    order.push_back(end_);
    size_t last = end_;
    for (const size_t index : order) {
      next_[last] = index;
      previous_[index] = last;
      last = index;
    }
  }

  size_t get_first() const { return next_[end_]; }
  size_t get_next(size_t index) const { return next_[index]; }
  void remove(size_t index) {
    next_[previous_[index]] = next_[index];
    previous_[next_[index]] = previous_[index];
  }
  void restore(size_t index) { next_[previous_[index]] = previous_[next_[index]] = index; }

 private:
  size_t end_;
  std::vector<size_t> next_;
  std::vector<size_t> previous_;
};

class RegisterOrder {
 public:
  struct Frame {
    size_t trail_size;
    Value state;
    size_t tried_count;
  };

  RegisterOrder(std::span<const Operation> operations, Value initial_value)
      : operations_(operations),
        by_invoke_(operations, &Operation::invoke_time),
        by_return_(operations, &Operation::return_time),
        state_(initial_value) {
    std::mt19937_64 random(operations.size());
    for (const Operation& operation : operations) {
      hash_keys_.push_back(random());
      reads_of_writes_.push_back(&reads_[operation.new_value]);
      if (operation.operand == 0) continue;
      Reads& reads = reads_[operation.operand];
      if (!is_read_of_unique_value(operation)) {
        if (operation.is_write || operation.is_required()) reads.last_invoke_time = kNever;
        continue;
      }
      ++reads.remaining_count;
      reads.last_invoke_time = std::max(reads.last_invoke_time, operation.invoke_time);
      reads.first_return_time = std::min(reads.first_return_time, operation.return_time);
    }
    linearize_reads();
  }

  bool is_complete() const { return get_horizon() == kNever; }
  bool is_over_limit(size_t /*failure_count*/) const {
    return steps_without_progress_ >= kMaxStepsWithoutProgress;
  }
  uint64_t compute_hash() const { return hash_ + state_ * kStateMultiplier; }
  const Operation* get_blocking_operation() const { return blocking_operation_; }

  Frame make_frame() {
    const Operation& urgent = operations_[by_return_.get_first()];
    if (blocking_operation_ == nullptr || urgent.return_time > blocking_operation_->return_time) {
      blocking_operation_ = &urgent;
      steps_without_progress_ = 0;
    }
    return {trail_.size(), state_, 0};
  }

  bool apply_next_choice(Frame& frame) {
    if (!linearize_next_write(frame)) return false;
    ++steps_without_progress_;
    linearize_reads();
    return true;
  }

 private:
  static constexpr uint64_t kStateMultiplier = 0x9e3779b97f4a7c15;

  struct Reads {
    size_t remaining_count = 0;
    Time first_return_time = kNever;
    // kNever if anything but a plain read names the value.
    Time last_invoke_time = std::numeric_limits<Time>::min();
  };
  struct Candidate {
    bool is_secondary;  // It neither is nor enables the operation that returns first.
    Time deadline;
    Time return_time;
    size_t index;
    bool is_anonymous;
    auto operator<=>(const Candidate&) const = default;
  };

  static bool is_read_of_unique_value(const Operation& operation) {
    return !operation.is_write && operation.is_required() &&
           operation.condition == Condition::kEqual && operation.operand != 0;
  }

  // An operation that was invoked after this time cannot be linearized next.
  Time get_horizon() const {
    const size_t index = by_return_.get_first();
    return index == operations_.size() ? kNever : operations_[index].return_time;
  }

  bool is_minimal(size_t index) const {
    return index != operations_.size() && operations_[index].invoke_time <= get_horizon();
  }

  bool has_remaining_reads() const {
    const auto reads = reads_.find(state_);
    return reads != reads_.end() && reads->second.remaining_count > 0;
  }

  Time get_deadline(size_t index) const {
    return std::min(operations_[index].return_time, reads_of_writes_[index]->first_return_time);
  }

  // True if all reads of the written value can follow it at once. Nothing else then depends on
  // which value it is.
  bool is_anonymous(size_t index) const {
    return operations_[index].new_value != 0 && operations_[index].operand == 0 &&
           reads_of_writes_[index]->last_invoke_time <= get_horizon();
  }

  bool may_be_skipped(size_t index) const {
    return operations_[index].is_optional && reads_of_writes_[index]->remaining_count == 0;
  }

  bool are_interchangeable(const Candidate& first, const Candidate& second) const {
    const Operation& left = operations_[first.index];
    const Operation& right = operations_[second.index];
    // A read of their common value makes neither of two writes necessary.
    if (left.new_value == right.new_value && left.is_optional != right.is_optional) return false;
    return ((first.is_anonymous && second.is_anonymous) || left.new_value == right.new_value) &&
           left.condition == right.condition && left.operand == right.operand &&
           may_be_skipped(first.index) == may_be_skipped(second.index);
  }

  void linearize(size_t index) {
    const Operation& operation = operations_[index];
    by_invoke_.remove(index);
    by_return_.remove(index);
    trail_.push_back(index);
    hash_ ^= hash_keys_[index];
    if (is_read_of_unique_value(operation)) --reads_[operation.operand].remaining_count;
    if (operation.is_write) state_ = operation.new_value;
  }

  void backtrack(const Frame& frame) {
    for (; trail_.size() > frame.trail_size; trail_.pop_back()) {
      const size_t index = trail_.back();
      const Operation& operation = operations_[index];
      by_invoke_.restore(index);
      by_return_.restore(index);
      hash_ ^= hash_keys_[index];
      if (is_read_of_unique_value(operation)) ++reads_[operation.operand].remaining_count;
    }
    state_ = frame.state;
  }

  void linearize_reads() {
    for (size_t index = by_invoke_.get_first(); is_minimal(index);
         index = by_invoke_.get_next(index)) {
      if (!operations_[index].is_write && operations_[index].accepts(state_)) linearize(index);
    }
  }

  // Returns false if every write that can follow `frame` has been tried.
  bool linearize_next_write(Frame& frame) {
    backtrack(frame);
    const size_t urgent_index = by_return_.get_first();
    const Operation& urgent = operations_[urgent_index];
    const size_t skip_count = urgent.is_optional ? 1 : 0;
    if (frame.tried_count < skip_count) {
      ++frame.tried_count;
      linearize(urgent_index);
      state_ = frame.state;
      return true;
    }
    if (has_remaining_reads()) return false;
    candidates_.clear();
    for (size_t index = by_invoke_.get_first(); is_minimal(index);
         index = by_invoke_.get_next(index)) {
      const Operation& write = operations_[index];
      if (!write.is_write || !write.accepts(state_)) continue;
      const bool serves_urgent =
          urgent.accepts(state_) ? index == urgent_index : urgent.accepts(write.new_value);
      const Candidate candidate{!serves_urgent, get_deadline(index), write.return_time, index,
                                is_anonymous(index)};
      const auto rival = std::ranges::find_if(candidates_, [&](const Candidate& other) {
        return are_interchangeable(other, candidate);
      });
      if (rival == candidates_.end()) {
        candidates_.push_back(candidate);
      } else if (std::tie(candidate.deadline, candidate.return_time) <
                 std::tie(rival->deadline, rival->return_time)) {
        *rival = candidate;
      }
    }
    if (frame.tried_count == skip_count + candidates_.size()) return false;
    std::ranges::sort(candidates_);
    linearize(candidates_[frame.tried_count++ - skip_count].index);
    return true;
  }

  std::span<const Operation> operations_;
  SortedList by_invoke_;
  SortedList by_return_;
  Value state_;
  std::unordered_map<Value, Reads> reads_;
  std::vector<const Reads*> reads_of_writes_;  // By operation index.
  std::vector<size_t> trail_;
  std::vector<Candidate> candidates_;
  std::vector<uint64_t> hash_keys_;
  uint64_t hash_ = 0;
  const Operation* blocking_operation_ = nullptr;
  uint64_t steps_without_progress_ = 0;
};

}  // namespace

SearchResult find_linearization(std::span<const Operation> operations, Value initial_value) {
  RegisterOrder order(operations, initial_value);
  const SearchOutcome outcome = search_order(order);
  if (outcome == SearchOutcome::kFound) return {};
  return {order.get_blocking_operation(), outcome == SearchOutcome::kImpossible};
}

}  // namespace poolfs::fault
