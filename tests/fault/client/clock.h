// Clocks of different machines disagree, and a wrong order of two calls would be a false violation.
// So a run on several machines takes every timestamp from one clock server. The server reads its
// clock between the request and the reply, so a recorded interval always contains the real one.
#pragma once

#include <string>

#include "common/os/file_descriptor.h"
#include "history/event.h"

namespace poolfs::fault {

class Clock {
 public:
  // `server_address` is HOST:PORT, or empty for this machine's monotonic clock.
  explicit Clock(const std::string& server_address = {});

  Time get_time() const;

 private:
  FileDescriptor connection_;
};

// Prints "listening on port N", and answers each received byte with the time. Never returns.
[[noreturn]] void serve_clock(const std::string& listen_address);

}  // namespace poolfs::fault
