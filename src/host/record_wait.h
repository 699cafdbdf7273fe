// What a joining host does while no host record is free or dead.
#pragma once

#include "host/heartbeat_table.h"

namespace poolfs {

// Frees the record of a remote host whose heartbeat is over a lease old. Fencing such a host is
// always safe (R10), but costs it its locks and its requests in flight if it was only paused.
class RecordWait {
 public:
  explicit RecordWait(ReconnectingConnection& connection);

  // Fences one expired remote host, or else waits briefly. The caller then looks for a record
  // again. Returns false if no record can be expected any more.
  Result<bool> wait_for_record();

 private:
  struct Observation {
    uint64_t record = 0;
    Word heartbeat;
    bool has_advanced = false;
    int poll_count = 0;  // Since the last change.
  };

  // Returns false if no remote host is expired.
  Result<bool> fence_expired_host();
  // Returns true if a host is overdue, whether or not it could be expired yet.
  Result<bool> expire_overdue_hosts();

  ReconnectingConnection& connection_;
  Environment& environment_;
  const std::chrono::nanoseconds lease_;
  const int confirmation_poll_count_;
  HeartbeatTable table_;
  std::vector<Observation> observations_;
  std::optional<std::chrono::nanoseconds> previous_poll_time_;
  int poll_count_ = 0;
  bool has_fenced_ = false;
};

}  // namespace poolfs
