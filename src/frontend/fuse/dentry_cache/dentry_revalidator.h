#pragma once

#include "frontend/fuse/dentry_cache/dentry_mirror.h"
#include "frontend/fuse/loopback/loopback_client.h"
#include "frontend/fuse/protocol/request.h"

namespace poolfs::fuse {

// Makes the kernel follow the directories that other hosts have renamed, by looking up their new
// paths through the mount. Thread-safe.
class DentryRevalidator {
 public:
  struct Requester {
    uint32_t thread_id = 0;
    bool may_replace_alias = false;  // That ends getcwd() for the programs below the alias.
  };

  DentryRevalidator(FileSystem& file_system, NodeTable& nodes, DentryMirror& tree,
                    LoopbackClient& client)
      : file_system_(file_system), nodes_(nodes), tree_(tree), client_(client) {}

  // The version that was read last.
  DentryMirror::Version get_known_version() const;
  // Returns once the kernel has the node at its current path, or fails with ESTALE. `version` saves
  // a round trip, and must have been loaded for the same request. Does nothing if `requester` holds
  // the locks of a rename, which the repair would need.
  Result<void> repair_node(const Caller& caller, Requester requester, uint64_t node_id,
                           const PrepareWait& prepare_wait, DentryMirror::Version version = {});
  // Repairs a bounded number of nodes, for the programs that send no request.
  Result<void> repair_some_nodes(const std::stop_token& stop_token);
  // Returns the path of a directory in the pool.
  Result<DirectoryPath> find_path(const Caller& caller, uint64_t node_id);

 private:
  static constexpr uint64_t kUnknownVersion = UINT64_MAX;

  Result<uint64_t> load_version(const Caller& caller);
  // `requester` is empty for a repair in the background.
  Result<void> repair_at_version(const Caller& caller, uint64_t node_id, uint64_t version,
                                 std::optional<Requester> requester,
                                 const PrepareWait& prepare_wait);
  Result<bool> has_name(const Caller& caller, InodeNumber parent, const std::string& name,
                        InodeNumber directory);
  Result<bool> is_chain_current(const Caller& caller, uint64_t node_id, uint64_t version);

  FileSystem& file_system_;
  NodeTable& nodes_;
  DentryMirror& tree_;
  LoopbackClient& client_;
  std::atomic<uint64_t> known_version_ = kUnknownVersion;
  std::atomic<int> running_repair_count_ = 0;
};

}  // namespace poolfs::fuse
