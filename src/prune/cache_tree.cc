#include "prune/cache_tree.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstring>
#include <memory>
#include <span>

#include "common/parallel_tasks.h"
#include "common/timestamp.h"

namespace poolfs::prune {
namespace {

constexpr size_t kFilesPerTask = 512;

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
    TRY(list_directories());
    TRY(read_file_states());
    std::erase_if(tree_.files, [](const CacheFile& file) { return file.link_count == 0; });
    std::ranges::sort(tree_.files, {}, [](const CacheFile& file) {
      return std::pair(file.get_last_use_time(), file.state.serial_number);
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
      } else if (entry->d_ino >= kFirstOverlaySerialNumber) {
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
      first = tree_.directories.size();
      for (std::vector<std::string>& paths : child_paths) {
        for (std::string& path : paths) tree_.directories.push_back({.path = std::move(path)});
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
  struct statx status {};
  if (statx(directory_fd, file.name, AT_SYMLINK_NOFOLLOW, STATX_BASIC_STATS, &status) != 0) {
    return make_lookup_error(errno);
  }
  const bool is_mount_point = (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
  if (is_mount_point || (!S_ISREG(status.stx_mode) && !S_ISLNK(status.stx_mode))) {
    return make_error(ENOENT);
  }
  file.state = {.access_time = make_timestamp(status.stx_atime.tv_sec, status.stx_atime.tv_nsec),
                .modify_time = make_timestamp(status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec),
                .change_time = make_timestamp(status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec),
                .serial_number = static_cast<uint32_t>(status.stx_ino)};
  file.block_count = static_cast<uint32_t>(status.stx_blocks / (kBlockSize / S_BLKSIZE));
  file.link_count = status.stx_nlink;
  return file;
}

bool is_local_error(const Error& error) {
  return error.code == EACCES || error.code == EPERM || error.code == ENAMETOOLONG ||
         error.code == EIO;
}

}  // namespace poolfs::prune
