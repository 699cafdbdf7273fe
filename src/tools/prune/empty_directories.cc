#include "tools/prune/empty_directories.h"

#include <fcntl.h>
#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>

#include <climits>
#include <map>

#include "common/timestamp.h"
#include "tools/prune/directory_cursor.h"

namespace poolfs::prune {
namespace {

// A publisher changes a directory at about the time of its file's last use.
constexpr Timestamp kPublishDuration = kNanosecondsPerSecond;

bool has_fan_out_name(const CacheDirectory& directory) {
  const std::string& name = directory.name;
  return name.size() <= 2 && name.find_first_not_of("0123456789abcdef") == std::string::npos;
}

// For a user that this host does not know, the group of `directory` is the only evidence.
bool is_owner_in_group(const CacheDirectory& directory, uint32_t gid) {
  passwd entry{};
  passwd* user = nullptr;
  std::array<char, 16384> buffer{};
  if (getpwuid_r(directory.uid, &entry, buffer.data(), buffer.size(), &user) != 0) return false;
  if (user == nullptr) return directory.gid == gid;
  int count = NGROUPS_MAX;
  std::vector<gid_t> groups(count);
  groups.resize(std::max(getgrouplist(user->pw_name, user->pw_gid, groups.data(), &count), 0));
  return std::ranges::count(groups, gid) > 0;
}

// The results of is_owner_in_group(), by the directory's owner and group, and `gid`.
using MembershipCache = std::map<std::array<uint32_t, 3>, bool>;

// False if `poolfs cache create` has set the directory apart from its parent, or if it lets users
// write who cannot write to its parent, or if `PUT` would create it with a wider mode.
bool can_be_recreated(const CacheDirectory& directory, MembershipCache& memberships) {
  constexpr uint32_t kSharedWrite = S_IWGRP | S_IWOTH;
  const CacheDirectory& parent = *directory.parent;
  if (directory.cache_tree != parent.cache_tree ||
      directory.is_independent != parent.is_independent) {
    return false;
  }
  constexpr uint32_t kSharedSearch = S_IXGRP | S_IXOTH;
  if (!directory.is_independent && (parent.mode & kSharedSearch & ~directory.mode) != 0)
    return false;
  if ((parent.mode & S_IWOTH) != 0) return true;
  if ((directory.mode & kSharedWrite & ~parent.mode) != 0 ||
      ((directory.mode & S_IWGRP) != 0 && directory.gid != parent.gid)) {
    return false;
  }
  if (directory.uid == parent.uid) return true;
  if ((parent.mode & S_IWGRP) == 0) return false;
  const auto [entry, is_new] = memberships.try_emplace({directory.uid, directory.gid, parent.gid});
  if (is_new) entry->second = directory.uid == 0 || is_owner_in_group(directory, parent.gid);
  return entry->second;
}

// Returns false if `directory` is in use, is gone, or may not be removed by this user.
Result<bool> remove_directory(DirectoryCursor& cursor, const CacheDirectory& directory,
                              bool is_emptied) {
  auto result = [&]() -> Result<bool> {
    DirectoryHandle& parent = *TRY(cursor.open_directory(*directory.parent));
    const std::string& name = directory.name;
    const fuse::EntryState state = TRY(parent.get_entry_state(name));
    if (state.inode != directory.inode ||
        (!is_emptied && get_directory_time(state) != directory.change_time)) {
      return false;
    }
    TRY(parent.open_directory(name, O_PATH));  // Refuses a mount point.
    // Unlike rmdir(2), this fails if the name has another inode by now, or has left the scope.
    TRY(parent.unlink_cache_entry(name, {.inode = directory.inode}, directory.scope,
                                  /*ignores_use=*/true));
    return true;
  }();
  if (result) return result;
  const int code = result.error().code;
  const bool is_kept = code == ENOENT || code == ESTALE || code == ENOTDIR || code == ENOTEMPTY ||
                       code == EBUSY || code == ECANCELED || is_local_error(result.error());
  return is_kept ? false : result;
}

}  // namespace

void mark_removable_directories(std::deque<CacheDirectory>& directories) {
  // Tools create a level of fan-out directories once, and then rely on it. Such a level is one in
  // which most directories are named by one or two hexadecimal digits.
  std::vector<int64_t> fan_out_majorities(directories.size());
  for (const CacheDirectory& directory : directories) {
    if (directory.parent == nullptr) continue;
    fan_out_majorities[directory.parent->index] += has_fan_out_name(directory) ? 1 : -1;
  }
  MembershipCache memberships;
  for (CacheDirectory& directory : directories) {
    if (directory.parent == nullptr || is_base_inode(directory.inode)) continue;
    const std::string& name = directory.name;
    // The names are those of the top levels of Bazel and ccache.
    const bool is_expected_by_tool =
        name == "ac" || name == "cas" || name == "tmp" || name == "lock" ||
        (has_fan_out_name(directory) && fan_out_majorities[directory.parent->index] > 0);
    directory.is_removable = !is_expected_by_tool && can_be_recreated(directory, memberships);
  }
}

EmptyDirectories::EmptyDirectories(const ScannedTree& tree) {
  for (const CacheDirectory& directory : tree.directories) {
    states_.push_back({directory.entry_count});
    if (directory.is_removable && directory.is_independent && directory.entry_count == 0) {
      candidates_.push_back(&directory);
    }
  }
}

bool EmptyDirectories::subtract_entry(const CacheDirectory& directory,
                                      std::optional<Timestamp> last_use_time, bool is_published) {
  State& state = states_[directory.index];
  state.last_use_time = std::max(state.last_use_time, last_use_time);
  return --state.entry_count == 0 && directory.is_removable &&
         (directory.is_independent || is_published);
}

void EmptyDirectories::subtract_victim(const Victim& victim) {
  const bool is_removed = victim.outcome == EvictionOutcome::kRemoved;
  for (const CacheFile& name : victim.names) {
    const auto last_use_time = is_removed ? std::optional(name.last_use_time) : std::nullopt;
    if (subtract_entry(*name.directory, last_use_time, name.is_published)) {
      candidates_.push_back(name.directory);
    }
  }
}

Timestamp EmptyDirectories::find_latest_change_time() const {
  Timestamp time = 0;
  for (const CacheDirectory* directory : candidates_) time = std::max(time, directory->change_time);
  return time;
}

Result<uint64_t> EmptyDirectories::remove_directories(const DirectoryHandle& root,
                                                      Timestamp cutoff_time, size_t thread_count) {
  const auto must_wait = [&](const CacheDirectory* directory) {
    const auto last_use_time = states_[directory->index].last_use_time;
    return directory->is_independent && directory->change_time > cutoff_time &&
           (!last_use_time || directory->change_time - kPublishDuration > *last_use_time);
  };
  const auto due = std::ranges::partition(candidates_, must_wait);
  std::vector<const CacheDirectory*> directories(due.begin(), due.end());
  candidates_.erase(due.begin(), due.end());
  std::ranges::sort(directories, {}, &CacheDirectory::preorder_index);

  std::mutex mutex;  // Guards `removed_count`, `candidates_` and the states of the ancestors.
  uint64_t removed_count = 0;
  // Whoever empties a parent removes it too, while its cursor is still there.
  const auto remove_upwards = [&](size_t index, DirectoryCursor& cursor) -> Result<void> {
    for (const CacheDirectory* directory = directories[index];; directory = directory->parent) {
      const bool is_emptied = states_[directory->index].last_use_time.has_value();
      if (!TRY(remove_directory(cursor, *directory, is_emptied))) return {};
      const std::scoped_lock lock(mutex);
      ++removed_count;
      const bool had_published_entry = !directory->is_independent;
      if (!subtract_entry(*directory->parent, directory->change_time, had_published_entry))
        return {};
      if (must_wait(directory->parent)) {
        candidates_.push_back(directory->parent);
        return {};
      }
    }
  };
  TRY(run_tasks_with_cursors(root, directories.size(), thread_count, remove_upwards));
  return removed_count;
}

}  // namespace poolfs::prune
