#include "daemon/propagated_mounts.h"

#include <fcntl.h>
#include <sys/mount.h>

#include <vector>

#include "daemon/mount_namespaces.h"
#include "frontend/fuse/session/kernel_mount.h"

namespace poolfs {
namespace {

using Path = std::filesystem::path;
using Mount = NamespaceMount;
using MountTable = MountNamespaces::MountTable;

// Returns 0 unless the mount's parent is shared.
long get_parent_group(const MountTable& mounts, long mount_id) {
  const auto mount = mounts.find(mount_id);
  if (mount == mounts.end() || !mounts.contains(mount->second.parent_id)) return 0;
  return mounts.at(mount->second.parent_id).peer_group;
}

// Returns the peer groups that receive the mount events of `group`, which is one of them.
std::set<long> find_receiving_groups(const MountTable& mounts, long group) {
  std::set<long> groups{group};
  for (size_t count = 0; std::exchange(count, groups.size()) != groups.size();) {
    for (const auto& [id, mount] : mounts) {
      if (mount.peer_group != 0 && groups.contains(mount.master_group))
        groups.insert(mount.peer_group);
    }
  }
  return groups;
}

// A copy covers the same directory as the original, in a mount that receives its parent's events.
std::set<long> find_copies(const MountTable& mounts, long original_id) {
  const auto get_covered_path = [&](const Mount& mount) {
    const Mount& parent = mounts.at(mount.parent_id);
    return (parent.root / mount.mount_point.lexically_relative(parent.mount_point) / "")
        .lexically_normal();
  };
  const long group = get_parent_group(mounts, original_id);
  if (group == 0) return {};
  const std::set<long> groups = find_receiving_groups(mounts, group);
  const Path covered_path = get_covered_path(mounts.at(original_id));
  std::set<long> copies;
  for (const auto& [id, mount] : mounts) {
    const auto parent = mounts.find(mount.parent_id);
    if (id != original_id && parent != mounts.end() &&
        (groups.contains(parent->second.peer_group) ||
         groups.contains(parent->second.master_group)) &&
        get_covered_path(mount) == covered_path) {
      copies.insert(id);
    }
  }
  return copies;
}

// The unmount removes the lowest mount on the directory. With a clone beneath it, the copy
// therefore stays, with its users. If `allows_beneath` is false, or the kernel refuses that because
// a user namespace has locked the copy, the clone goes on top and stays in its place.
// Call it in the copy's namespace. Returns false if that needs the users to leave first.
Result<bool> stack_clone(long mount_id, const Mount& copy, bool allows_beneath, bool is_in_use) {
  const FileDescriptor root(open(copy.mount_point.c_str(), O_PATH | O_CLOEXEC));
  // Another mount, such as an earlier clone, may cover the copy.
  if (read_mount_id("", root.get()) != mount_id) return !is_in_use;
  // Otherwise the clone would also cover the copies in further namespaces.
  mount_attr attributes{};
  attributes.propagation = MS_PRIVATE;
  if (mount_setattr(root.get(), "", AT_EMPTY_PATH, &attributes, sizeof(attributes)) == 0) {
    const FileDescriptor clone(open_tree(
        root.get(), "", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH | AT_RECURSIVE));
    const auto attach_clone = [&](unsigned flags) {
      return clone.is_valid() &&
             move_mount(clone.get(), "", root.get(), "", flags | MOVE_MOUNT_T_EMPTY_PATH) == 0;
    };
    if (allows_beneath && attach_clone(fuse::kAttachBeneathFlags)) return true;
    if (is_in_use) return false;
    if (attach_clone(MOVE_MOUNT_F_EMPTY_PATH)) return true;
  }
  return make_system_error("cannot keep the restrictions of a sandbox's " +
                           copy.mount_point.native());
}

}  // namespace

Result<bool> preserve_restricted_copies(long mount_id, bool should_check_users) {
  MountNamespaces namespaces;
  const MountTable& mounts = namespaces.get_mounts();
  TRY(namespaces.add_own_namespace());
  const long parent_group = get_parent_group(mounts, mount_id);
  if (parent_group == 0) return true;
  TRY(namespaces.add_all_namespaces());
  // A mount on a peer of the original's parent would also appear beneath the original.
  const auto allows_beneath = [&](long id) { return get_parent_group(mounts, id) != parent_group; };
  std::vector<std::pair<long, bool>> restricted_copies;
  for (const long copy_id : find_copies(mounts, mount_id)) {
    const Mount& copy = mounts.at(copy_id);
    const bool is_restricted = (copy.restrictions & ~mounts.at(mount_id).restrictions) != 0;
    const bool is_in_use = should_check_users && copy.mount_namespace->uses_mount(copy_id);
    if (is_in_use && !(is_restricted && allows_beneath(copy_id))) return false;
    if (is_restricted) restricted_copies.emplace_back(copy_id, is_in_use);
  }
  for (const auto& entry : restricted_copies) {
    const Mount& copy = mounts.at(entry.first);
    bool is_preserved = false;
    TRY(copy.mount_namespace->run_inside([&]() -> Result<void> {
      const auto [copy_id, is_in_use] = entry;
      is_preserved = TRY(stack_clone(copy_id, copy, allows_beneath(copy_id), is_in_use));
      return {};
    }));
    if (!is_preserved) return false;
  }
  return true;
}

}  // namespace poolfs
