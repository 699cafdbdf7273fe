#include "common/os/standard_streams.h"

#include <fcntl.h>
#include <unistd.h>

namespace poolfs {

Result<void> reserve_standard_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) >= 0) continue;
    const int access_mode = stream == STDERR_FILENO ? O_WRONLY : O_PATH;
    const int descriptor = open("/dev/null", access_mode | O_CLOEXEC);
    if (descriptor < 0) return make_system_error("cannot open /dev/null for a closed stream");
    // Another thread has opened `stream` meanwhile.
    if (descriptor > STDERR_FILENO) close(descriptor);
  }
  return {};
}

}  // namespace poolfs
