#pragma once

#include <functional>
#include <future>
#include <string>
#include <vector>

#include "common/os/file_descriptor.h"
#include "common/result.h"

namespace poolfs {

// Files that other processes have open. An inspection keeps them open, so that using them waits for
// no lock of those processes.
class BorrowedDescriptors {
 public:
  using OpenLink = std::function<Result<FileDescriptor>(const std::string&)>;

  // Runs `open_files` as an inspection. Fails with ETIMEDOUT if a process is locked.
  static Result<BorrowedDescriptors> open(std::function<std::vector<FileDescriptor>()> open_files);
  // Has the first file that `open_link` accepts, or none. That gets the link of each descriptor
  // that may have `stat_inode_number`, in all processes whose descriptors the daemon may read.
  static Result<BorrowedDescriptors> search_processes(uint32_t stat_inode_number,
                                                      OpenLink open_link);

  // Links in /proc that last as long as this object.
  const std::vector<std::string>& get_links() const { return links_; }

 private:
  std::vector<std::string> links_;
  std::promise<void> end_;  // Its destruction ends the inspection.
};

}  // namespace poolfs
