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
  ChangeLock(const std::vector<std::string>& machines, const TokenKey& key,
             const std::function<void()>& report_wait);
  ~ChangeLock();

 private:
  std::list<std::jthread> threads_;  // Each renews one lease, and releases it at its stop.
};

}  // namespace poolfs
