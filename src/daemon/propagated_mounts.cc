#include "daemon/propagated_mounts.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <map>
#include <set>
#include <vector>

#include "common/os/file_descriptor.h"
#include "common/os/mount_info.h"

namespace poolfs {
namespace {

using Path = std::filesystem::path;

struct Mount {
  long parent_id = 0;
  long peer_group = 0;
  long master_group = 0;
  Path root;
  Path mount_point;
  Path namespace_name;
  unsigned restrictions = 0;  // MOUNT_ATTR_* bits.
};
using MountTable = std::map<long, Mount>;                // Of all namespaces, by ID.
using ProcessTable = std::map<Path, std::vector<Path>>;  // By the name of their namespace.

unsigned get_restrictions(std::string_view options) {
  unsigned restrictions = 0;
  while (!options.empty()) {
    const std::string_view option = take_field(options, ',');
    if (option == "ro") restrictions |= MOUNT_ATTR_RDONLY;
    if (option == "noexec") restrictions |= MOUNT_ATTR_NOEXEC;
    if (option == "nosymfollow") restrictions |= MOUNT_ATTR_NOSYMFOLLOW;
  }
  return restrictions;
}

// Ignores errors, since a process may exit at any time.
std::vector<Path> list_children(const Path& directory) {
  std::vector<Path> children;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry);
       entry.increment(error)) {
    children.push_back(entry->path());
  }
  return children;
}

MountTable read_mount_table(ProcessTable& processes) {
  MountTable mounts;
  for (const Path& process : list_children("/proc")) {
    std::error_code error;
    const Path namespace_name = read_symlink(process / "ns/mnt", error);
    if (error) continue;
    std::vector<Path>& members = processes[namespace_name];
    members.push_back(process);
    if (members.size() > 1) continue;
    std::ifstream lines(process / "mountinfo");
    if (!lines) members.clear();
    for (std::string line; std::getline(lines, line);) {
      const MountInfo mount(line);
      mounts[mount.id] = {mount.parent_id,
                          mount.peer_group,
                          mount.master_group,
                          mount.escaped_root,
                          mount.escaped_mount_point,
                          namespace_name,
                          get_restrictions(mount.options)};
    }
  }
  return mounts;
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
  const auto original = mounts.find(original_id);
  if (original == mounts.end() || !mounts.contains(original->second.parent_id)) return {};
  const long group = mounts.at(original->second.parent_id).peer_group;
  if (group == 0) return {};
  const std::set<long> groups = find_receiving_groups(mounts, group);
  const Path covered_path = get_covered_path(original->second);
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

bool uses_mount(const Path& process, long mount_id) {
  std::vector<Path> links = list_children(process / "fd");
  links.insert(links.begin(), {process / "cwd", process / "root", process / "exe"});
  return std::ranges::any_of(links,
                             [&](const Path& link) { return read_mount_id(link) == mount_id; });
}

// Returns false if no path of `process` leads to the mount. Changes this thread's namespace.
Result<bool> bind_over_itself(const Path& process, long mount_id, const Mount& mount) {
  std::string path = process / "root";
  for (std::string_view rest = mount.mount_point.native(); !rest.empty();)
    path += take_escaped_character(rest);
  const FileDescriptor root(open(path.c_str(), O_PATH | O_CLOEXEC));
  const FileDescriptor mount_namespace(open((process / "ns/mnt").c_str(), O_RDONLY | O_CLOEXEC));
  if (!mount_namespace.is_valid() ||
      read_mount_id(fmt::format("/proc/self/fd/{}", root.get())) != mount_id)
    return false;
  // Otherwise the bind mount would also cover the copies in further namespaces.
  mount_attr attributes{};
  attributes.propagation = MS_PRIVATE;
  if (unshare(CLONE_FS) == 0 && setns(mount_namespace.get(), CLONE_NEWNS) == 0 &&
      mount_setattr(root.get(), "", AT_EMPTY_PATH, &attributes, sizeof(attributes)) == 0) {
    const FileDescriptor copy(open_tree(
        root.get(), "", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH | AT_RECURSIVE));
    if (copy.is_valid() && move_mount(copy.get(), "", root.get(), "",
                                      MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH) == 0)
      return true;
  }
  return make_system_error("cannot keep the restrictions of " + path);
}

}  // namespace

Result<long> read_mount_id(const std::filesystem::path& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0)
    return make_system_error(path.native());
  return static_cast<long>(status.stx_mnt_id);
}

bool is_propagated_mount_in_use(long mount_id) {
  ProcessTable processes;
  MountTable mounts = read_mount_table(processes);
  return std::ranges::any_of(find_copies(mounts, mount_id), [&](long copy_id) {
    return std::ranges::any_of(processes[mounts[copy_id].namespace_name],
                               [&](const Path& process) { return uses_mount(process, copy_id); });
  });
}

Result<void> preserve_restricted_copies(long mount_id) {
  ProcessTable processes;
  const MountTable mounts = read_mount_table(processes);
  for (const long copy_id : find_copies(mounts, mount_id)) {
    const Mount& copy = mounts.at(copy_id);
    if ((copy.restrictions & ~mounts.at(mount_id).restrictions) == 0) continue;
    for (const Path& process : processes[copy.namespace_name]) {
      if (TRY(std::async(std::launch::async, bind_over_itself, process, copy_id, copy).get()))
        break;
    }
  }
  return {};
}

}  // namespace poolfs
