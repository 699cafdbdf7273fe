#pragma once

#include <deque>
#include <mutex>

#include "http_server/connection.h"

namespace poolfs::http {

// Bounds the open connections, so that idle and slow ones cannot exclude a new one. Thread-safe.
class ConnectionTable {
 public:
  // It is never freed, so an event that is late for its connection at most wakes a later one.
  struct alignas(64) Slot {
    // Set in `events` while a thread runs the connection, and while the slot is free.
    static constexpr uint32_t kOwnedFlag = uint32_t{1} << 31;

    std::atomic<uint32_t> events = kOwnedFlag;  // Those of epoll that have not been handled.
    std::unique_ptr<Connection> connection;     // Its owner changes it under the table's mutex.
    bool is_shut_down = false;                  // Guarded by the table's mutex.
  };

  // `connection_count` is a gauge, which several tables may share.
  ConnectionTable(size_t capacity, std::atomic<uint64_t>& connection_count)
      : capacity_(capacity), connection_count_(connection_count) {}
  ConnectionTable(const ConnectionTable&) = delete;
  ConnectionTable& operator=(const ConnectionTable&) = delete;
  ~ConnectionTable();

  // In a full table, shuts down the oldest connection that has had no request admitted, or else the
  // one that has been idle for longest. It ends a request in progress only if none is idle. The
  // caller owns the result, which is null if too many displaced connections are still open.
  Slot* add_connection(std::unique_ptr<Connection> connection);
  // The caller owns `slot`.
  void remove_connection(Slot& slot);

  void shut_down_expired_connections(Connection::Clock::duration idle_timeout);
  void shut_down_all_connections();
  size_t count_active_requests();

 private:
  // A displaced connection stays open while its request waits for the pool.
  static constexpr size_t kMaxDisplacedCount = 256;

  // These two require `mutex_`.
  void displace_connection();
  void shut_down_connection(Slot& slot);

  const size_t capacity_;
  std::atomic<uint64_t>& connection_count_;
  std::mutex mutex_;
  std::deque<Slot> slots_;
  std::vector<Slot*> free_slots_;
  size_t usable_count_ = 0;  // The connections that have not been shut down.
};

}  // namespace poolfs::http
