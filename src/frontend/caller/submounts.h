#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "common/os/file_descriptor.h"
#include "frontend/caller/caller_inspection.h"

namespace poolfs {

struct Submount {
  // The root directory of a process in a chroot, or 0 for that of the file system.
  uint64_t start_node_id = 0;
  std::string path;  // From there to the mount point.
};

// Finds the mount points that lie on one file system, in the mount namespaces of the daemon and of
// the processes that it may trace. Thread-safe.
//
// A scan visits every process, but reads a mount table only if poll() reports a change of it. That
// needs an open descriptor, which keeps the table's namespace alive until close_tables(). So a
// table that lacks the file system is closed at once, and is not read again before close_tables().
class SubmountScanner {
 public:
  // Returns the node of the directory that `link` in /proc leads to.
  using ReadNodeId = std::optional<uint64_t> (*)(const std::string& link);

  SubmountScanner(dev_t device_number, ReadNodeId read_node_id)
      : device_number_(device_number), read_node_id_(read_node_id) {}

  Result<std::vector<Submount>> list_submounts();
  // Waits for the unmounts of each namespace that has no process left.
  void close_tables();

 private:
  // The root directory of a process, on which its mount table depends.
  struct ProcessRoot {
    uint32_t process_id = 0;
    long mount_id = -1;  // Also identifies the namespace. -1 if the process is blocked.
    uint64_t inode_number = 0;
    std::optional<uint64_t> node_id{};  // Set if the directory is on the file system.
  };

  struct MountTable {
    FileDescriptor file{};
    uint32_t process_id = 0;        // Whose table was read.
    std::vector<long> mount_ids{};  // Sorted.
    std::vector<Submount> submounts{};
  };

  struct RootScan;

  Result<std::vector<ProcessRoot>> read_process_roots();
  // Returns null if the process has exited.
  Result<const MountTable*> update_table(const ProcessRoot& root);
  // Returns nothing if the table has no mount of the file system.
  std::optional<MountTable> parse_table(std::string_view text, const ProcessRoot& root) const;

  const dev_t device_number_;
  const ReadNodeId read_node_id_;
  std::mutex mutex_;
  std::map<std::pair<long, uint64_t>, MountTable> tables_;  // By the root's mount and inode.
  std::map<uint32_t, InspectionTask> blocked_scans_;        // By the process that each waits for.
};

}  // namespace poolfs
