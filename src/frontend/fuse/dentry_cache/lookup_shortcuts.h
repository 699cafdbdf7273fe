#pragma once

#include <mutex>
#include <unordered_set>
#include <vector>

#include "frontend/fuse/dentry_cache/dentry_mirror.h"
#include "frontend/fuse/session/kernel_mount.h"
#include "frontend/fuse/tables/thread_table.h"

namespace poolfs::fuse {

// The kernel locks a directory for a whole create or rename, so with a memory server each of their
// LOOKUPs would delay every other user of the directory by a round trip. This class answers three
// of them without the pool, since the CREATE or RENAME checks the same names:
//
// 1. The name of an O_EXCL create is absent.
// 2. The source of a rename is the file that this host has created under that name.
// 3. Its target is absent, if it is in the same directory and the kernel has no entry for it.
//
// Only the caller's kernel stack proves what a LOOKUP is for. No answer is cached or changes an
// entry, and a RENAME that would leave the kernel with a wrong one gets ESTALE, upon which the
// kernel repeats the call. See journal/mount/lookup-shortcuts.md. Thread-safe.
class LookupShortcuts {
 public:
  // On an id-mapped mount, the kernel's checks also depend on the owners of both files.
  LookupShortcuts(NodeTable& nodes, DentryMirror& directories, ThreadTable& threads,
                  const KernelMount& mount)
      : nodes_(nodes),
        directories_(directories),
        threads_(threads),
        device_(mount.get_device()),
        has_kernel_permissions_(mount.get_options().has_kernel_permissions()),
        is_enabled_(mount.get_options().should_presume_lookups &&
                    !mount.get_options().should_allow_idmap) {}

  void record_creation(const BindingKey& key, uint64_t node_id);
  // Must be called for every LOOKUP of a name. Returns the node of a regular file and counts one
  // lookup, or 0 for an absent name, or nothing if the pool must answer.
  std::optional<uint64_t> presume_node(const fuse_in_header& header, const BindingKey& key,
                                       bool may_presume);
  // For a LOOKUP that has found `child` in the pool. Fails if the kernel would end the call because
  // of a presumed source.
  Result<void> check_found_child(uint32_t thread_id, const BindingKey& key,
                                 const Attributes& child);
  // For a RENAME. Empty if its LOOKUPs have presumed nothing.
  RenameCondition make_rename_condition(uint32_t thread_id);

 private:
  struct CreatedFile {
    uint64_t parent_id = 0;
    std::string name;
    uint64_t node_id = 0;
  };

  CreatedFile& get_created_file_slot(const BindingKey& key);
  uint64_t take_created_node(const BindingKey& key);
  // Returns false if `name` was known.
  bool add_sealed_directory_name(std::string_view name);
  bool may_have_directory_named(const std::string& name);
  bool is_change_permitted(const fuse_in_header& header);
  bool presume_new_file(const fuse_in_header& header, const BindingKey& key);
  bool presume_source(const fuse_in_header& header, const BindingKey& key, uint64_t node_id);
  bool presume_absent_target(uint32_t thread_id, const BindingKey& key);

  static constexpr size_t kCreatedFileSlotCount = 4096;

  NodeTable& nodes_;
  DentryMirror& directories_;
  ThreadTable& threads_;
  const int device_;
  const bool has_kernel_permissions_;
  const bool is_enabled_;
  std::mutex mutex_;
  // Those that any LOOKUP has found. DentryMirror has only the mutable directories.
  std::unordered_set<std::string> sealed_directory_names_;
  // Names that have had no LOOKUP since their CREATE. The kernel needs one to give a name another
  // node, so its entry has that of the CREATE. A hash collision replaces the older name.
  std::vector<CreatedFile> created_files_{kCreatedFileSlotCount};
};

}  // namespace poolfs::fuse
