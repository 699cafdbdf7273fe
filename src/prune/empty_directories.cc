#include "prune/empty_directories.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "common/parallel_tasks.h"
#include "common/timestamp.h"
#include "fuse/ioctl.h"

namespace poolfs::prune {
namespace {

// A publisher changes a directory at about the time of its file's last use.
constexpr Timestamp kPublishDuration = kNanosecondsPerSecond;

std::string get_name(const CacheDirectory& directory) {
  const size_t start = directory.parent->path.size();
  return directory.path.substr(start, directory.path.size() - start - 1);
}

bool has_fan_out_name(const CacheDirectory& directory) {
  const std::string name = get_name(directory);
  return name.size() <= 2 && name.find_first_not_of("0123456789abcdef") == std::string::npos;
}

// False if the directory lets users write who cannot write to its parent.
bool can_be_recreated(const CacheDirectory& directory) {
  constexpr uint32_t kSharedWrite = S_IWGRP | S_IWOTH;
  const CacheDirectory& parent = *directory.parent;
  if ((parent.mode & S_IWOTH) != 0) return true;
  return (directory.mode & kSharedWrite & ~parent.mode) == 0 &&
         (directory.uid == parent.uid || (parent.mode & S_IWGRP) != 0);
}

// Returns false if `directory` is in use, is gone, or may not be removed by this user.
Result<bool> remove_directory(int root_fd, const CacheDirectory& directory, bool is_emptied) {
  auto result = [&]() -> Result<bool> {
    const FileDescriptor parent = TRY(open_cache_directory(root_fd, *directory.parent));
    const std::string name = get_name(directory);
    const fuse::EntryState state = TRY(fuse::get_entry_state(parent.get(), name));
    if (state.inode != directory.inode ||
        (!is_emptied && get_directory_time(state) != directory.change_time)) {
      return false;
    }
    if (unlinkat(parent.get(), name.c_str(), AT_REMOVEDIR) != 0) return make_error(errno);
    return true;
  }();
  if (result) return result;
  const int code = result.error().code;
  const bool is_kept = code == ENOENT || code == ESTALE || code == ENOTDIR || code == ENOTEMPTY ||
                       code == EBUSY || is_local_error(result.error());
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
  for (CacheDirectory& directory : directories) {
    if (directory.parent == nullptr || is_base_inode(directory.inode)) continue;
    const std::string name = get_name(directory);
    // The names are those of the top levels of Bazel and ccache.
    const bool is_expected_by_tool =
        name == "ac" || name == "cas" || name == "tmp" || name == "lock" ||
        (has_fan_out_name(directory) && fan_out_majorities[directory.parent->index] > 0);
    directory.is_removable = !is_expected_by_tool && can_be_recreated(directory);
  }
}

EmptyDirectories::EmptyDirectories(const CacheTree& tree) {
  for (const CacheDirectory& directory : tree.directories) {
    states_.push_back({directory.entry_count});
    if (directory.is_removable && directory.entry_count == 0) candidates_.push_back(&directory);
  }
}

void EmptyDirectories::subtract_entry(const CacheDirectory& directory,
                                      std::optional<Timestamp> last_use_time) {
  State& state = states_[directory.index];
  state.last_use_time = std::max(state.last_use_time, last_use_time);
  if (--state.entry_count == 0 && directory.is_removable) candidates_.push_back(&directory);
}

void EmptyDirectories::subtract_victim(const Victim& victim) {
  const bool is_removed = victim.outcome == EvictionOutcome::kRemoved;
  for (const CacheFile& name : victim.names) {
    subtract_entry(*name.directory, is_removed ? std::optional(name.last_use_time) : std::nullopt);
  }
}

Timestamp EmptyDirectories::find_latest_change_time() const {
  Timestamp time = 0;
  for (const CacheDirectory* directory : candidates_) time = std::max(time, directory->change_time);
  return time;
}

Result<uint64_t> EmptyDirectories::remove_directories(int root_fd, Timestamp cutoff_time,
                                                      size_t thread_count) {
  const auto must_wait = [&](const CacheDirectory* directory) {
    const auto last_use_time = states_[directory->index].last_use_time;
    return directory->change_time > cutoff_time &&
           (!last_use_time || directory->change_time - kPublishDuration > *last_use_time);
  };
  uint64_t removed_count = 0;
  while (true) {
    const auto due = std::ranges::partition(candidates_, must_wait);
    const std::vector<const CacheDirectory*> directories(due.begin(), due.end());
    if (directories.empty()) return removed_count;
    candidates_.erase(due.begin(), due.end());
    std::vector<uint8_t> is_removed(directories.size());
    TRY(run_parallel_tasks(directories.size(), thread_count, [&](size_t index) -> Result<void> {
      const CacheDirectory& directory = *directories[index];
      const bool is_emptied = states_[directory.index].last_use_time.has_value();
      is_removed[index] = TRY(remove_directory(root_fd, directory, is_emptied)) ? 1 : 0;
      return {};
    }));
    for (size_t index = 0; index < directories.size(); ++index) {
      if (is_removed[index] == 0) continue;
      ++removed_count;
      subtract_entry(*directories[index]->parent, directories[index]->change_time);
    }
  }
}

}  // namespace poolfs::prune
