// Serializes `poolfs machine add`, `remove` and `grow`, whose checks assume that no other command
// moves or extends replicas. Each machine grants a lease, so that a killed command blocks no other
// for long.
#pragma once

#include <functional>
#include <list>
#include <thread>

#include "pool/protocol/handshake.h"

namespace poolfs {

inline constexpr const char* kChangeLockProgress =
    "waiting for another `poolfs machine` or `grow` command";

class ChangeLock {
 public:
  // Returns once each of `machines` that answers has granted its lock. `machines` must be sorted,
  // which prevents a deadlock. Calls `report_wait` periodically while another command has a lock.
  ChangeLock(std::vector<std::string> machines, const TokenKey& key,
             std::function<void()> report_wait);
  ~ChangeLock() { release_leases(); }

  // Call this before each step that needs the lock: a machine may have been silent, and a pause of
  // this command may have outlasted its leases. Waits for any other command. Fails, and names the
  // machine, unless each locked machine that is among `required_machines` has just granted its
  // lock.
  Result<void> confirm_leases(const std::vector<std::string>& required_machines);

 private:
  void acquire_leases();
  void release_leases();

  const std::vector<std::string> machines_;
  const TokenKey key_;
  const std::function<void()> report_wait_;
  const uint64_t command_id_ = generate_random_id();
  std::list<std::jthread> threads_;  // Each renews one lease, and releases it at its stop.
};

}  // namespace poolfs
