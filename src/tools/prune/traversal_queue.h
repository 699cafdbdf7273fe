// Spreads a depth-first traversal over threads. Each thread has its own stack, so that it stays
// within one subtree, and gives half of it away when another thread has nothing to do.
#pragma once

#include <condition_variable>
#include <mutex>

#include "tools/prune/scanned_tree.h"

namespace poolfs::prune {

class TraversalQueue {
 public:
  using Stack = std::vector<CacheDirectory*>;

  explicit TraversalQueue(CacheDirectory& root) : spare_stacks_{{&root}} {}

  // Called by each thread. `visit_directory(directory, stack)` pushes the children of `directory`.
  // Returns when all directories are visited, or when a visit on any thread has failed.
  template <typename Visitor>
  Result<void> visit_directories(const Visitor& visit_directory) {
    std::unique_lock lock(mutex_);
    Result<void> result;
    while (true) {
      ++idle_count_;
      changed_.wait(lock, [&] { return !spare_stacks_.empty() || busy_count_ == 0; });
      --idle_count_;
      if (spare_stacks_.empty() || has_failed_) return result;
      Stack stack = std::move(spare_stacks_.back());
      spare_stacks_.pop_back();
      ++busy_count_;
      while (!stack.empty() && !has_failed_) {
        if (stack.size() > 1 && spare_stacks_.size() < idle_count_) share_older_half(stack);
        CacheDirectory& directory = *stack.back();
        stack.pop_back();
        lock.unlock();
        result = visit_directory(directory, stack);
        lock.lock();
        has_failed_ = has_failed_ || !result;
      }
      if (--busy_count_ == 0) changed_.notify_all();
    }
  }

 private:
  void share_older_half(Stack& stack) {
    const auto middle = stack.begin() + std::ssize(stack) / 2;
    spare_stacks_.emplace_back(stack.begin(), middle);
    stack.erase(stack.begin(), middle);
    changed_.notify_one();
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Stack> spare_stacks_;
  size_t idle_count_ = 0;
  size_t busy_count_ = 0;
  bool has_failed_ = false;
};

}  // namespace poolfs::prune
