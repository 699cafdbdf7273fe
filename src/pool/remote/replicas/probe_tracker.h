// Finds a primary with which this host exchanges only small packets, although large ones reach its
// backup (rule 29 of docs/internals/replication.md). A probe is a padded status request that
// follows an answered one on the same connection. It has no clock, so a simulator can run it.
#pragma once

#include <chrono>
#include <map>
#include <mutex>

#include "pool/protocol/replica_protocol.h"

namespace poolfs {

// Thread-safe.
class ProbeTracker {
 public:
  using Duration = std::chrono::nanoseconds;

  // For the outcome of each small poll. If this returns true, send a probe, and record its outcome.
  // `stall_duration` is how long the host's calls have made no progress.
  bool begin_probe(const std::string& address, const Result<ReplicaStatus>& status,
                   Duration stall_duration, Duration time);
  void record_probe(const std::string& address, const Result<ReplicaStatus>& reply);
  // For StatusRequest::has_lost_probes.
  bool has_lost_probes(const std::string& backup_address);

 private:
  void reset_evidence();

  std::mutex mutex_;
  std::map<std::string, Duration> probe_times_;
  std::string primary_address_;  // Of the latest probe of a primary.
  uint32_t lost_probe_count_ = 0;
  std::string backup_address_;  // It has returned its latest probe since the first loss.
};

}  // namespace poolfs
