#pragma once

#include "experiment/experiment.h"

namespace poolfs::fault {

// A host that a scenario interrupts, and a session on a healthy host that observes the result.
class ObservedHost {
 public:
  ObservedHost(Experiment& experiment, int host)
      : experiment_(experiment),
        host_(host),
        session_(experiment.open_session(host)),
        observer_(experiment.open_session(experiment.get_options().host_count - 1 - host)),
        recorder_(experiment.open_fault_recorder()) {}

 protected:
  Experiment& experiment_;
  int host_;
  Session session_;
  Session observer_;
  Recorder recorder_;
};

}  // namespace poolfs::fault
