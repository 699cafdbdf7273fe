#pragma once

#include <utility>

namespace poolfs {

// Marks the work of this thread as urgent: other threads wait for a lock until it ends. Its batches
// then exceed the congestion window instead of waiting for it. No result depends on it.
class UrgentScope {
 public:
  explicit UrgentScope(bool is_urgent) : was_urgent_(std::exchange(is_thread_urgent_, is_urgent)) {}
  UrgentScope(const UrgentScope&) = delete;
  UrgentScope& operator=(const UrgentScope&) = delete;
  ~UrgentScope() { is_thread_urgent_ = was_urgent_; }

  static bool is_thread_urgent() { return is_thread_urgent_; }

 private:
  static inline thread_local bool is_thread_urgent_ = false;

  const bool was_urgent_;
};

}  // namespace poolfs
