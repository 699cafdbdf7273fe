#pragma once

#include <sys/types.h>

#include <future>
#include <string>
#include <vector>

#include "common/result.h"

namespace poolfs {

// A thread's working directory, root and open directories on one file system. An inspection keeps
// them open, so that using them waits for no lock of that thread's process.
class ThreadDirectories {
 public:
  // Finds none if the daemon may not trace the thread. Fails with ETIMEDOUT if its process is
  // locked.
  static Result<ThreadDirectories> open(uint32_t thread_id, dev_t device_number);

  // Links in /proc that last as long as this object. Unlike a name, such a link leads to its
  // directory even if that is removed or a mount covers it.
  const std::vector<std::string>& get_links() const { return links_; }

 private:
  std::vector<std::string> links_;
  std::promise<void> end_;  // Its destruction ends the inspection.
};

}  // namespace poolfs
