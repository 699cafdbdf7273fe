#include "prune/cache_tree.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <mntent.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstring>
#include <filesystem>
#include <memory>
#include <set>
#include <span>

#include "common/parallel_tasks.h"
#include "common/timestamp.h"
#include "prune/empty_directories.h"

namespace poolfs::prune {
namespace {

constexpr size_t kFilesPerTask = 512;
// Far more than the pool times of two hosts differ by.
constexpr Timestamp kMaxClockError = 60 * kNanosecondsPerSecond;

// A time in the future is from before the pool time stepped back, so it counts as the oldest.
Timestamp discard_future_time(Timestamp time, const fuse::EntryState& state) {
  return time > state.pool_time + kMaxClockError ? 0 : time;
}

// Returns the mount points below `root_fd`, relative to it. The daemon does not see them.
Result<std::set<std::string>> find_mount_points(int root_fd) {
  std::error_code error;
  const std::string root =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", root_fd), error) / "";
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "re"),
                                                    endmntent);
  if (error || !table) return make_error(ENOENT, "cannot read the mount table; mount /proc");
  std::set<std::string> paths;
  mntent entry{};
  std::vector<char> line(size_t{8} * PATH_MAX);
  while (getmntent_r(table.get(), &entry, line.data(), static_cast<int>(line.size())) != nullptr) {
    const std::string_view path = entry.mnt_dir;
    if (path.starts_with(root)) paths.emplace(path.substr(root.size()));
  }
  return paths;
}

// Removal by another host gives ESTALE as well as ENOENT.
tl::unexpected<Error> make_lookup_error(int code) {
  const bool is_gone = code == ESTALE || code == ENOTDIR || code == ELOOP || code == EXDEV;
  return make_error(is_gone ? ENOENT : code);
}

class TreeScanner {
 public:
  TreeScanner(int root_fd, size_t thread_count, const ScanObserver& observer)
      : root_fd_(root_fd), thread_count_(thread_count), observer_(observer) {}

  Result<CacheTree> scan_tree() {
    tree_.directories.push_back({.path = ""});
    mount_points_ = TRY(find_mount_points(root_fd_));
    TRY(list_directories());
    mark_removable_directories(tree_.directories);
    TRY(read_file_states());
    std::erase_if(tree_.files, [](const CacheFile& file) { return file.link_count == 0; });
    std::ranges::sort(tree_.files, {}, [](const CacheFile& file) {
      return std::pair(file.last_use_time, file.state.inode);
    });
    return std::move(tree_);
  }

 private:
  // Reports a local error, and passes on any other.
  Result<void> skip_local_error(const std::string& path, Result<void> result) const {
    if (result || result.error().code == ENOENT) return {};
    if (!is_local_error(result.error())) return result;
    observer_.report_failure(path, result.error());
    return {};
  }

  Result<void> list_directory(CacheDirectory& directory, std::vector<std::string>& child_paths) {
    FileDescriptor descriptor = TRY(open_cache_directory(root_fd_, directory));
    const auto state = fuse::get_entry_state(descriptor.get(), ".");
    if (!state) return make_lookup_error(state.error().code);
    directory.inode = state->inode;
    directory.change_time = get_directory_time(*state);
    directory.mode = state->mode;
    directory.uid = state->uid;
    const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(descriptor.get()), closedir);
    if (!stream) return make_error(errno);
    descriptor.release();
    while (true) {
      errno = 0;
      const dirent* entry = readdir(stream.get());
      if (entry == nullptr) return errno == 0 ? Result<void>() : make_lookup_error(errno);
      const std::string_view name = entry->d_name;
      if (name == "." || name == "..") continue;
      ++directory.entry_count;
      if (entry->d_type == DT_DIR) {
        child_paths.push_back(fmt::format("{}{}/", directory.path, name));
      } else if (entry->d_ino >= kFirstOverlaySerialNumber &&
                 (mount_points_.empty() ||
                  !mount_points_.contains(directory.path + entry->d_name))) {
        directory.names.append(name).push_back('\0');
      }
    }
  }

  // Breadth first, with the directories of one depth in parallel.
  Result<void> list_directories() {
    for (size_t first = 0; first < tree_.directories.size();) {
      std::vector<std::vector<std::string>> child_paths(tree_.directories.size() - first);
      TRY(run_parallel_tasks(child_paths.size(), thread_count_, [&](size_t index) {
        CacheDirectory& directory = tree_.directories[first + index];
        return skip_local_error(directory.path, list_directory(directory, child_paths[index]));
      }));
      for (std::vector<std::string>& paths : child_paths) {
        const CacheDirectory* parent = &tree_.directories[first++];
        for (std::string& path : paths) {
          tree_.directories.push_back(
              {.path = std::move(path), .index = tree_.directories.size(), .parent = parent});
        }
      }
    }
    return {};
  }

  // `files` are in one directory. One that is not evictable keeps a link count of 0.
  Result<void> read_file_states(std::span<CacheFile> files) const {
    const FileDescriptor directory = TRY(open_cache_directory(root_fd_, *files[0].directory));
    for (CacheFile& file : files) {
      const Result<CacheFile> state = read_file_state(directory.get(), file);
      if (state) file = *state;
      if (!state && state.error().code != ENOENT) return tl::make_unexpected(state.error());
    }
    observer_.report_scanned_files(files.size());
    return {};
  }

  Result<void> read_file_states() {
    size_t file_count = 0;
    for (const CacheDirectory& directory : tree_.directories) {
      file_count += std::ranges::count(directory.names, '\0');
    }
    tree_.files.reserve(file_count);
    std::vector<std::span<CacheFile>> tasks;
    for (const CacheDirectory& directory : tree_.directories) {
      const size_t first = tree_.files.size();
      for (const char* name = directory.names.c_str(); *name != '\0'; name += strlen(name) + 1) {
        tree_.files.push_back({.directory = &directory, .name = name, .state = {}});
      }
      for (size_t index = first; index < tree_.files.size(); index += kFilesPerTask) {
        tasks.emplace_back(&tree_.files[index],
                           std::min(kFilesPerTask, tree_.files.size() - index));
      }
    }
    return run_parallel_tasks(tasks.size(), thread_count_, [&](size_t index) {
      return skip_local_error(tasks[index][0].directory->path, read_file_states(tasks[index]));
    });
  }

  int root_fd_;
  size_t thread_count_;
  const ScanObserver& observer_;
  std::set<std::string> mount_points_;
  CacheTree tree_;
};

}  // namespace

Result<CacheTree> scan_cache_tree(int root_fd, size_t thread_count, const ScanObserver& observer) {
  return TreeScanner(root_fd, thread_count, observer).scan_tree();
}

Result<FileDescriptor> open_cache_directory(int root_fd, const CacheDirectory& directory) {
  const open_how how = {.flags = O_RDONLY | O_DIRECTORY | O_CLOEXEC,
                        .mode = 0,
                        .resolve = RESOLVE_NO_SYMLINKS | RESOLVE_NO_XDEV};
  const char* path = directory.path.empty() ? "." : directory.path.c_str();
  FileDescriptor descriptor(
      static_cast<int>(syscall(SYS_openat2, root_fd, path, &how, sizeof how)));
  if (!descriptor.is_valid()) return make_lookup_error(errno);
  return descriptor;
}

Result<CacheFile> read_file_state(int directory_fd, CacheFile file) {
  const auto state = fuse::get_entry_state(directory_fd, file.name);
  if (!state) return make_lookup_error(state.error().code);
  if (!S_ISREG(state->mode) && !S_ISLNK(state->mode)) return make_error(ENOENT);
  file.state = {.inode = state->inode,
                .access_time = state->access_time,
                .modify_time = state->modify_time,
                .change_time = state->change_time,
                .max_last_use_time = state->last_use_time};
  // Format 1 had no last-use time. No user can set the change time, so it bounds the other two.
  const Timestamp estimate =
      std::min(std::max(state->access_time, state->modify_time), state->change_time);
  file.last_use_time =
      discard_future_time(state->last_use_time != 0 ? state->last_use_time : estimate, *state);
  file.block_count = state->block_count;
  file.link_count = state->link_count;
  return file;
}

Timestamp get_directory_time(const fuse::EntryState& state) {
  return discard_future_time(std::max<Timestamp>(std::min(state.modify_time, state.change_time), 0),
                             state);
}

bool is_local_error(const Error& error) {
  return error.code == EACCES || error.code == EPERM || error.code == ENAMETOOLONG ||
         error.code == EIO;
}

}  // namespace poolfs::prune
