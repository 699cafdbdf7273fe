#pragma once

#include <sys/socket.h>

#include <list>
#include <mutex>
#include <optional>
#include <utility>

#include "poolfs/types.h"

namespace poolfs::http {

// Bounds the open connections, so that idle and slow ones cannot exclude a new one. Thread-safe.
class ConnectionTable {
 public:
  struct Connection {
    int socket = -1;
    std::list<Connection>* list = nullptr;
    std::optional<Caller> caller{};  // Only the connection's own thread uses it.
  };
  using Handle = std::list<Connection>::iterator;

  explicit ConnectionTable(size_t capacity) : capacity_(capacity) {}

  // In a full table, shuts down the oldest connection that has had no request admitted, or else the
  // one that has been idle for longest. It ends a request in progress only if none is idle.
  Handle add_connection(int socket) {
    const std::lock_guard lock(mutex_);
    if (unadmitted_.size() + idle_.size() + active_.size() >= capacity_) {
      std::list<Connection>& admitted = idle_.empty() ? active_ : idle_;
      // Some connections are unadmitted only because they are new.
      const auto victim = (unadmitted_.size() > capacity_ / 8 ? unadmitted_ : admitted).begin();
      shutdown(victim->socket, SHUT_RDWR);
      move_to_end(victim, closing_);
    }
    return unadmitted_.insert(unadmitted_.end(), {socket, &unadmitted_});
  }

  void record_admission(Handle connection) {
    const std::lock_guard lock(mutex_);
    if (connection->list != &closing_) move_to_end(connection, active_);
  }

  // The response has been sent, or the request has been aborted.
  void record_completion(Handle connection) {
    const std::lock_guard lock(mutex_);
    if (connection->list == &active_) move_to_end(connection, idle_);
  }

  size_t count_active_requests() {
    const std::lock_guard lock(mutex_);
    return active_.size();
  }

  // Must precede the close of the socket.
  void remove_connection(Handle connection) {
    const std::lock_guard lock(mutex_);
    connection->list->erase(connection);
  }

 private:
  static void move_to_end(Handle connection, std::list<Connection>& list) {
    list.splice(list.end(), *std::exchange(connection->list, &list), connection);
  }

  const size_t capacity_;
  std::mutex mutex_;
  std::list<Connection> unadmitted_;
  std::list<Connection> idle_;
  std::list<Connection> active_;
  std::list<Connection> closing_;
};

}  // namespace poolfs::http
