// The search for a linearization (Wing and Gong, 1993, with Lowe's memoization). The simulator's
// file system and the fault checker's registers each supply the choices.
#pragma once

#include <cstdint>
#include <unordered_set>
#include <vector>

namespace poolfs {

// kOverLimit proves neither answer.
enum class SearchOutcome { kFound, kImpossible, kOverLimit };

// `order` holds a *configuration*: a set of ordered operations, and the state after them.
// make_frame() saves it. apply_next_choice(frame) restores it, and then orders the next candidate,
// or returns false if all have been tried.
template <typename Order>
SearchOutcome search_order(Order& order) {
  std::vector<decltype(order.make_frame())> stack;
  // A hash collision can only hide a solution, so it never makes a wrong history pass.
  std::unordered_set<uint64_t> failed_hashes;
  while (!order.is_complete()) {
    if (order.is_over_limit(failed_hashes.size())) return SearchOutcome::kOverLimit;
    // A successful search rarely backtracks, and then needs no hash.
    if (failed_hashes.empty() || !failed_hashes.contains(order.compute_hash())) {
      stack.push_back(order.make_frame());
    }
    while (!order.apply_next_choice(stack.back())) {
      failed_hashes.insert(order.compute_hash());
      stack.pop_back();
      if (stack.empty()) return SearchOutcome::kImpossible;
    }
  }
  return SearchOutcome::kFound;
}

}  // namespace poolfs
