// A host's copy of the pool's TokenTable.
//
// Invariant: get_current_table() returns a table only if a lookup that started less than kMaxAge
// ago has confirmed it. So a slow poll delays requests, and never extends a revoked token's life.
#pragma once

#include <condition_variable>
#include <mutex>

#include "frontend/access/token_file.h"

namespace poolfs {

// Thread-safe.
class TokenCache {
 public:
  static constexpr std::chrono::milliseconds kMaxAge = kMaxTokenTableAge;
  static constexpr std::chrono::milliseconds kPollInterval{333};

  struct CurrentTable {
    std::shared_ptr<const TokenTable> table;
    Timestamp pool_time = 0;
  };

  // Takes one lookup unless the table has changed. Only one thread may call this at a time.
  // `file_system` must outlive the calls of get_current_table().
  Result<void> refresh_table(FileSystem& file_system, const std::stop_token& stop_token = {});
  // Calls refresh_table() every kPollInterval, and earlier while a request waits, until
  // `stop_token` has a stop request.
  void poll_table(FileSystem& file_system, const std::stop_token& stop_token);

  // If the copy is too old, waits for the next refresh and returns its error, or fails with
  // EWOULDBLOCK unless `may_wait`. A stop request ends the wait with EINTR.
  Result<CurrentTable> get_current_table(bool may_wait, const std::stop_token& stop_token);
  // Returns has_seen_table(). The result false needs a confirmation like get_current_table().
  Result<bool> confirm_table_existence(bool may_wait, const std::stop_token& stop_token);
  // Stays true once a refresh has found a token table. Never waits.
  bool has_seen_table() const { return has_seen_table_; }

 private:
  Result<std::shared_ptr<const TokenTable>> load_table(FileSystem& file_system,
                                                       const std::stop_token& stop_token);

  std::atomic<bool> has_seen_table_ = false;
  TokenFileVersion version_;  // Only the refreshing thread uses it.
  std::mutex mutex_;
  std::condition_variable_any refresh_requested_;
  std::condition_variable_any refresh_finished_;
  size_t waiter_count_ = 0;
  FileSystem* file_system_ = nullptr;
  std::shared_ptr<const TokenTable> table_ = std::make_shared<TokenTable>();
  std::atomic<std::chrono::nanoseconds> expiry_time_{};  // Since boot. Stored under `mutex_`.
  uint64_t refresh_count_ = 0;
  Result<void> refresh_result_;
};

}  // namespace poolfs
