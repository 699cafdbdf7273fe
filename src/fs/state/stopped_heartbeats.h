#pragma once

#include <map>
#include <mutex>

#include "format/layout.h"

namespace poolfs {

// For each host, the heartbeat that this host has seen stay unchanged while its server answered.
// Thread-safe.
class StoppedHeartbeats {
 public:
  void add_heartbeat(HostIndex host, const Word& heartbeat) {
    const std::scoped_lock lock(mutex_);
    heartbeats_[host] = heartbeat;
  }

  bool has_heartbeat(HostIndex host, const Word& heartbeat) const {
    const std::scoped_lock lock(mutex_);
    const auto position = heartbeats_.find(host);
    return position != heartbeats_.end() && position->second == heartbeat;
  }

 private:
  mutable std::mutex mutex_;
  std::map<HostIndex, Word> heartbeats_;
};

}  // namespace poolfs
