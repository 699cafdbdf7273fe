#pragma once

#include <stop_token>

namespace poolfs {

// While it exists, a stop request on `abort_token` ends every wait of this thread for a memory
// server, also those that Caller::stop_token cannot end: a commit in flight, and closing a File.
// The call then fails as after PoolOptions::reconnect_timeout. Scopes may nest.
class AbortScope {
 public:
  explicit AbortScope(std::stop_token abort_token);
  AbortScope(const AbortScope&) = delete;
  AbortScope& operator=(const AbortScope&) = delete;
  ~AbortScope();

  // Returns the token of this thread's innermost scope, or one that never stops.
  static const std::stop_token& get_current_token();

 private:
  const std::stop_token token_;
  const AbortScope* const outer_scope_;
};

}  // namespace poolfs
