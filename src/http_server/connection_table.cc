#include "http_server/connection_table.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>

namespace poolfs::http {

using Phase = Connection::Phase;

ConnectionTable::~ConnectionTable() {
  for (Slot& slot : slots_) {
    if (slot.connection) remove_connection(slot);
  }
}

ConnectionTable::Slot* ConnectionTable::add_connection(std::unique_ptr<Connection> connection) {
  const std::lock_guard lock(mutex_);
  if (free_slots_.empty()) {
    if (slots_.size() >= capacity_ + kMaxDisplacedCount) return nullptr;
    free_slots_.push_back(&slots_.emplace_back());
  }
  if (usable_count_ >= capacity_) displace_connection();
  Slot* const slot = free_slots_.back();
  free_slots_.pop_back();
  slot->connection = std::move(connection);
  slot->is_shut_down = false;
  ++usable_count_;
  ++connection_count_;
  return slot;
}

void ConnectionTable::remove_connection(Slot& slot) {
  std::unique_lock lock(mutex_);
  if (!slot.is_shut_down) --usable_count_;
  std::unique_ptr<Connection> connection = std::move(slot.connection);
  free_slots_.push_back(&slot);
  lock.unlock();
  // Ending an upload may wait for the pool.
  connection.reset();
  --connection_count_;
}

void ConnectionTable::displace_connection() {
  std::array<Slot*, 3> oldest_slots{};  // By phase.
  size_t unadmitted_count = 0;
  for (Slot& slot : slots_) {
    if (!slot.connection || slot.is_shut_down) continue;
    const Phase phase = slot.connection->get_phase();
    if (phase == Phase::kUnadmitted) ++unadmitted_count;
    Slot*& oldest = oldest_slots[static_cast<size_t>(phase)];
    if (oldest == nullptr ||
        slot.connection->get_phase_time() < oldest->connection->get_phase_time()) {
      oldest = &slot;
    }
  }
  // Some connections are unadmitted only because they are new.
  if (unadmitted_count <= capacity_ / 8) oldest_slots.front() = nullptr;
  const auto* victim = std::ranges::find_if(oldest_slots, std::identity());
  if (victim != oldest_slots.end()) shut_down_connection(**victim);
}

// The resulting event makes a thread remove the connection.
void ConnectionTable::shut_down_connection(Slot& slot) {
  if (std::exchange(slot.is_shut_down, true)) return;
  shutdown(slot.connection->get_socket(), SHUT_RDWR);
  --usable_count_;
}

void ConnectionTable::shut_down_expired_connections(Connection::Clock::duration idle_timeout) {
  const std::lock_guard lock(mutex_);
  const Connection::Clock::time_point now = Connection::Clock::now();
  for (Slot& slot : slots_) {
    if (slot.connection && slot.connection->has_timed_out(now, idle_timeout))
      shut_down_connection(slot);
  }
}

void ConnectionTable::shut_down_all_connections() {
  const std::lock_guard lock(mutex_);
  for (Slot& slot : slots_) {
    if (slot.connection) shut_down_connection(slot);
  }
}

size_t ConnectionTable::count_active_requests() {
  const std::lock_guard lock(mutex_);
  return std::ranges::count_if(slots_, [](const Slot& slot) {
    return slot.connection && !slot.is_shut_down && slot.connection->get_phase() == Phase::kActive;
  });
}

}  // namespace poolfs::http
