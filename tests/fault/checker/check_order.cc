// Checks of the order in which calls took effect on each register.

#include <fmt/format.h>

#include "checker/checks.h"

namespace poolfs::fault {
namespace {

// Finds, among the operations whose `key` time is at most a bound, the one with the latest
// `target` time.
class PrefixMaximum {
 public:
  PrefixMaximum(std::vector<const Operation*> operations, Time Operation::*key,
                Time Operation::*target) {
    std::ranges::sort(operations, {}, key);
    for (const Operation* operation : operations) {
      keys_.push_back(operation->*key);
      const bool is_later = maxima_.empty() || operation->*target > maxima_.back()->*target;
      maxima_.push_back(is_later ? operation : maxima_.back());
    }
  }

  const Operation* find(Time bound) const {
    const auto count = static_cast<size_t>(std::ranges::upper_bound(keys_, bound) - keys_.begin());
    return count == 0 ? nullptr : maxima_[count - 1];
  }

 private:
  std::vector<Time> keys_;
  std::vector<const Operation*> maxima_;
};

void check_register_durability(CheckContext& context, const Register& subject) {
  std::vector<const Operation*> all_writes;
  std::unordered_map<Value, std::vector<const Operation*>> writes_by_value;
  for (const Operation& operation : subject.operations) {
    if (!operation.is_write) continue;
    if (!operation.is_optional) all_writes.push_back(&operation);
    writes_by_value[operation.new_value].push_back(&operation);
  }
  const PrefixMaximum returned_writes(all_writes, &Operation::return_time, &Operation::invoke_time);
  std::unordered_map<Value, PrefixMaximum> sources;
  for (auto& [value, writes] : writes_by_value) {
    sources.try_emplace(value, std::move(writes), &Operation::invoke_time, &Operation::return_time);
  }

  for (const Operation& read : subject.operations) {
    if (read.condition != Condition::kEqual || !read.is_required()) continue;
    const Operation* overwrite = returned_writes.find(read.invoke_time - 1);
    if (overwrite == nullptr) continue;
    const auto candidates = sources.find(read.operand);
    const Operation* source =
        candidates == sources.end() ? nullptr : candidates->second.find(read.return_time);
    const bool is_stale = source != nullptr ? source->return_time < overwrite->invoke_time
                                            : read.operand == subject.initial_value;
    if (!is_stale) continue;
    context.report(Promise::kDurability,
                   fmt::format("{}: a call missed a write that had returned", subject.name),
                   {source != nullptr ? source->event : nullptr, overwrite->event, read.event});
  }
}

// The operations that overlap `blocking`, and the last few before it.
std::vector<const Event*> collect_neighbors(const Register& subject, const Operation& blocking) {
  constexpr size_t kMaxNeighborCount = 24;
  std::vector<const Operation*> earlier;
  for (const Operation& operation : subject.operations) {
    if (operation.invoke_time <= blocking.return_time) earlier.push_back(&operation);
  }
  std::ranges::sort(earlier, std::greater{},
                    [](const Operation* operation) { return operation->event->return_time; });
  std::vector<const Event*> events;
  for (const Operation* operation : earlier) {
    if (events.size() < kMaxNeighborCount || operation == &blocking) {
      events.push_back(operation->event);
    }
  }
  return events;
}

}  // namespace

void check_durability(CheckContext& context) {
  for (const auto& [id, subject] : context.registers) check_register_durability(context, subject);
}

void check_linearizability(CheckContext& context) {
  for (const auto& [id, subject] : context.registers) {
    const SearchResult result = find_linearization(subject.operations, subject.initial_value);
    if (result.blocking_operation == nullptr) continue;
    context.report(
        Promise::kLinearizability,
        fmt::format("{}: {} for {}", subject.name,
                    result.is_conclusive ? "no linearization exists"
                                         : "the step limit ended the search for a linearization",
                    format_event(*result.blocking_operation->event)),
        collect_neighbors(subject, *result.blocking_operation));
  }
}

}  // namespace poolfs::fault
