// A remote host can commit a change with its first batch. After a pause that has stopped its
// clocks, only the reply then shows that the change's time is outdated.
#pragma once

#include "fs/runtime/volume.h"

namespace poolfs {

class ModifyTimeCheck {
 public:
  // Must precede the change.
  explicit ModifyTimeCheck(Volume& volume)
      : volume_(volume),
        start_time_(volume.is_remote() ? volume.get_environment().get_monotonic_time()
                                       : std::chrono::nanoseconds{}) {}

  // The change has stored `time` as the modification time of the file `number`. If that is
  // outdated and the file still has it, stores and returns the current time. Otherwise returns
  // `time`.
  Timestamp renew_outdated_time(const Caller& caller, InodeNumber number, Timestamp time) const;

 private:
  Volume& volume_;
  const std::chrono::nanoseconds start_time_;
};

}  // namespace poolfs
