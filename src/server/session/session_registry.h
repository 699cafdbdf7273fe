// Decides which TCP connections may execute batches.
//
// Invariants:
// 1. A batch executes only while its session holds its gate's mutex and the gate is open.
// 2. A closed gate never opens again. So when close_gate() returns, nothing that arrived or will
//    arrive on that connection can reach the pool (R10, R11).
// 3. Gates are closed under the registry's mutex. So a second caller cannot return while the first
//    still waits for a batch, and a gate cannot be destroyed while it is being closed.
// 4. Two sessions of an incarnation have the same epoch only if the same server process registered
//    both, with no revocation of that incarnation between them.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <utility>

#include "pool/protocol/handshake.h"

namespace poolfs {

class ExecutionGate {
 public:
  // `on_close` runs on the thread that closes the gate.
  explicit ExecutionGate(std::function<void()> on_close) : on_close_(std::move(on_close)) {}

  template <typename Function>
  Result<void> run_if_open(const Function& function) {
    const std::scoped_lock lock(mutex_);
    if (!is_open_) return make_error(ECANCELED, "the connection was replaced or revoked");
    was_used_.store(true, std::memory_order_relaxed);
    return function();
  }
  // True if the gate is new, or was used since the previous call.
  bool take_use() { return was_used_.exchange(false, std::memory_order_relaxed); }

  // Never waits for the network: a batch releases the mutex while it lacks bulk data.
  void close_gate();

 private:
  std::mutex mutex_;
  bool is_open_ = true;
  std::atomic<bool> was_used_ = true;
  std::function<void()> on_close_;
};

// Thread-safe.
class SessionRegistry {
 public:
  // Closes the gate of `identity.replaced_id`. Returns the epoch of the new session.
  Result<uint64_t> add_session(const ConnectionIdentity& identity, ExecutionGate& gate);
  void remove_session(const ConnectionIdentity& identity, const ExecutionGate& gate);
  // Returns the number of gates that it closed.
  size_t revoke_incarnation(uint64_t incarnation);
  // Closes each gate that was not used since the previous call, except the last of an incarnation.
  // Returns their number. A host notices that at its next request, and reconnects (R11).
  size_t close_surplus_gates();

 private:
  // Incarnations may share a counter. That bounds the memory, and costs one needless reconnect().
  uint64_t& get_revocation_count(uint64_t incarnation) {
    return revocation_counts_[incarnation % revocation_counts_.size()];
  }

  const uint64_t first_epoch_ = generate_random_id() / 4 + 1;
  std::mutex mutex_;
  // By incarnation and connection ID.
  std::map<std::pair<uint64_t, uint64_t>, ExecutionGate*> gates_;
  std::array<uint64_t, 4096> revocation_counts_{};
};

}  // namespace poolfs
