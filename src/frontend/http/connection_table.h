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

  // In a full table, shuts down the oldest connection that has had no request admitted, or else
  // the one whose last admitted request is the oldest.
  Handle add_connection(int socket) {
    const std::lock_guard lock(mutex_);
    if (unadmitted_.size() + admitted_.size() >= capacity_) {
      // Some connections are unadmitted only because they are new.
      const auto victim = (unadmitted_.size() > capacity_ / 8 ? unadmitted_ : admitted_).begin();
      shutdown(victim->socket, SHUT_RDWR);
      move_to_end(victim, closing_);
    }
    return unadmitted_.insert(unadmitted_.end(), {socket, &unadmitted_});
  }

  void record_admission(Handle connection) {
    const std::lock_guard lock(mutex_);
    if (connection->list != &closing_) move_to_end(connection, admitted_);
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
  std::list<Connection> admitted_;
  std::list<Connection> closing_;
};

}  // namespace poolfs::http
