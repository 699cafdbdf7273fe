#include "image/source_directory.h"

#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>

#include <climits>
#include <map>

#include "common/os/access_acl.h"
#include "common/os/file_descriptor.h"
#include "common/thread/parallel_tasks.h"
#include "common/timestamp.h"

namespace poolfs {
namespace {

struct ScannedEntry {
  std::string name;
  PlannedInode inode;
  bool has_other_links = false;
};

SourceVersion get_source_version(const struct stat& status) {
  return {status.st_dev, status.st_ino,
          make_timestamp(status.st_ctim.tv_sec, status.st_ctim.tv_nsec)};
}

Result<ImageInodeRecord> make_record(const std::filesystem::path& path, const struct stat& status) {
  const std::string acl = S_ISLNK(status.st_mode) ? "" : TRY(read_access_acl(path));
  return ImageInodeRecord{
      .mode = apply_group_entry(status.st_mode, acl),
      .uid = status.st_uid,
      .gid = status.st_gid,
      .size = S_ISREG(status.st_mode) ? static_cast<uint64_t>(status.st_size) : 0,
      .device = S_ISCHR(status.st_mode) || S_ISBLK(status.st_mode) ? status.st_rdev : 0,
      .modify_time = make_timestamp(status.st_mtim.tv_sec, status.st_mtim.tv_nsec)};
}

Result<ScannedEntry> scan_entry(int directory_fd, const std::filesystem::path& directory_path,
                                const char* name) {
  const auto make_entry_error = [&] { return make_system_error((directory_path / name).native()); };
  struct stat status {};
  if (fstatat(directory_fd, name, &status, AT_SYMLINK_NOFOLLOW) != 0) return make_entry_error();
  ScannedEntry entry;
  entry.name = name;
  entry.inode.record = TRY(make_record(directory_path / name, status));
  entry.inode.source_version = get_source_version(status);
  entry.has_other_links = !S_ISDIR(status.st_mode) && status.st_nlink > 1;
  if (S_ISLNK(status.st_mode)) {
    std::array<char, kMaxSymlinkLength> target;
    const ssize_t length = readlinkat(directory_fd, name, target.data(), target.size());
    if (length < 0) return make_entry_error();
    entry.inode.content.assign(target.data(), static_cast<size_t>(length));
    entry.inode.record.size = entry.inode.content.size();
  }
  return entry;
}

Result<std::vector<ScannedEntry>> scan_entries(const std::filesystem::path& path) {
  FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (!descriptor.is_valid()) return make_system_error(path.native());
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(fdopendir(descriptor.get()), closedir);
  if (!directory) return make_system_error(path.native());
  const int directory_fd = descriptor.release();
  std::vector<ScannedEntry> entries;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread uses `directory`.
  for (errno = 0; const dirent* entry = readdir(directory.get()); errno = 0) {
    const std::string_view name = entry->d_name;
    if (name == "." || name == "..") continue;
    entries.push_back(TRY(scan_entry(directory_fd, path, entry->d_name)));
  }
  if (errno != 0) return make_system_error(path.native());
  std::ranges::sort(entries, {}, &ScannedEntry::name);
  return entries;
}

// Adds `entries` to the directory `parent`, and its subdirectories to `directories`.
Result<void> add_entries(ImagePlan& plan, uint32_t parent, std::vector<ScannedEntry> entries,
                         std::map<SourceVersion, uint32_t>& linked_inodes,
                         std::vector<uint32_t>& directories) {
  for (ScannedEntry& entry : entries) {
    if (entry.has_other_links) {
      const SourceVersion identity = {.device = entry.inode.source_version.device,
                                      .inode = entry.inode.source_version.inode};
      const auto [linked, is_new] = linked_inodes.emplace(identity, plan.get_inode_count() + 1);
      if (!is_new) {
        TRY(plan.add_link(parent, std::move(entry.name), linked->second));
        continue;
      }
    }
    const uint32_t inode =
        TRY(plan.add_inode(parent, std::move(entry.name), std::move(entry.inode)));
    if (S_ISDIR(plan.get_inode(inode).record.mode)) directories.push_back(inode);
  }
  return {};
}

Result<void> scan_tree(ImagePlan& plan, const ScanOptions& options) {
  // Bounds the scanned entries that wait to be added to the plan.
  constexpr size_t kDirectoriesPerRound = 1024;
  std::map<SourceVersion, uint32_t> linked_inodes;
  std::vector<uint32_t> directories = {1};
  for (size_t first = 0; first < directories.size();) {
    std::vector<std::vector<ScannedEntry>> listings(
        std::min(kDirectoriesPerRound, directories.size() - first));
    TRY(run_parallel_tasks(
        listings.size(), options.thread_count, [&](size_t index) -> Result<void> {
          const std::string path = plan.get_path(directories[first + index]);
          listings[index] = TRY(scan_entries(plan.get_source_directory() / path));
          if (options.report_progress) options.report_progress(listings[index].size());
          return {};
        }));
    for (auto& listing : listings) {
      TRY(add_entries(plan, directories[first++], std::move(listing), linked_inodes, directories));
    }
  }
  return {};
}

// Follows the symbolic links of `source_path`. Returns nothing unless it leads into the image.
std::optional<std::filesystem::path> find_image_path(const ImagePlan& plan,
                                                     const std::filesystem::path& source_path) {
  std::error_code error;
  if (!exists(source_path, error)) return std::nullopt;
  const auto image_path = relative(source_path, plan.get_source_directory(), error);
  return error || !plan.resolve_path(image_path) ? std::nullopt : std::optional(image_path);
}

// The same for a symbolic link itself. Returns nothing for any other type.
std::optional<std::filesystem::path> find_link_path(const ImagePlan& plan,
                                                    const std::filesystem::path& source_path) {
  std::error_code error;
  if (!is_symlink(source_path, error)) return std::nullopt;
  const auto parent = find_image_path(plan, absolute(source_path, error).parent_path());
  if (!parent) return std::nullopt;
  return (*parent / source_path.filename()).lexically_normal();
}

// Returns the path in the image.
Result<std::filesystem::path> seal_path(ImagePlan& plan, const std::string& path) {
  const Result<void> result = plan.seal_subtree(path);
  if (result) return path;
  const auto image_path = find_image_path(plan, path);
  if (!image_path) return make_error(result.error().code, "cannot seal {}", result.error().message);
  // A trailing slash gives an empty last component.
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : std::filesystem::path(path)) {
    if (const auto link_path = find_link_path(plan, prefix))
      return make_error(ENOTDIR, "cannot seal {}: {} is a symbolic link", path,
                        link_path->native());
    prefix /= component;
  }
  TRY(plan.seal_subtree(*image_path));
  const auto link_path = find_link_path(plan, path);
  if (link_path) TRY(plan.seal_subtree(*link_path));
  return link_path.value_or(*image_path);
}

Result<void> require_seal(const ImagePlan& plan, const std::filesystem::path& path,
                          const std::filesystem::path& link_path) {
  if ((plan.get_inode(TRY(plan.resolve_path(path)).back()).record.flags & kImageInodeSealed) != 0)
    return {};
  return make_error(
      EINVAL, "cannot seal {0}: it is a symbolic link, and {1} would stay writable; add --seal {1}",
      link_path.native(), path.native());
}

// Requires a seal for each link of the image that the link at `source_path` leads through, and
// marks each such directory. That link resolves, so the recursion ends.
Result<void> protect_link_path(ImagePlan& plan, const std::filesystem::path& source_path,
                               const std::filesystem::path& link_path) {
  std::error_code error;
  std::filesystem::path prefix = source_path.parent_path();
  for (const std::filesystem::path& component : read_symlink(source_path, error)) {
    prefix /= component;
    if (const auto path = find_image_path(plan, prefix))
      TRY(plan.mark_traversed_directories(*path));
    if (!is_symlink(prefix, error)) continue;
    if (const auto path = find_link_path(plan, prefix)) TRY(require_seal(plan, *path, link_path));
    TRY(protect_link_path(plan, prefix, link_path));
  }
  return {};
}

// The seal of a symbolic link does not protect what a program reaches through it.
Result<void> check_link_target_is_sealed(ImagePlan& plan, const std::filesystem::path& path) {
  if (!S_ISLNK(plan.get_inode(TRY(plan.resolve_path(path)).back()).record.mode)) return {};
  const std::filesystem::path source_path = plan.get_source_directory() / path.relative_path();
  const auto target = find_image_path(plan, source_path);
  if (!target) return {};
  TRY(require_seal(plan, *target, path));
  return protect_link_path(plan, source_path, path);
}

}  // namespace

Result<ImagePlan> scan_source_directory(const std::filesystem::path& source_directory,
                                        const ScanOptions& options) {
  const std::string context = fmt::format("base directory {}", source_directory.native());
  struct stat status {};
  if (stat(source_directory.c_str(), &status) != 0) return make_system_error(context);
  if (!S_ISDIR(status.st_mode)) return make_error(ENOTDIR, "{}: not a directory", context);
  ImagePlan plan(TRY(make_record(source_directory, status)), source_directory);
  TRY(scan_tree(plan, options));
  std::vector<std::filesystem::path> sealed_paths;
  for (const std::string& path : options.sealed_paths)
    sealed_paths.push_back(TRY(seal_path(plan, path)));
  for (const auto& path : sealed_paths) TRY(check_link_target_is_sealed(plan, path));
  TRY(plan.assign_offsets());
  return plan;
}

Result<void> read_source_file(const ImagePlan& plan, uint32_t inode, uint64_t offset,
                              std::span<std::byte> output) {
  const std::string path = plan.get_source_directory().native() + "/" + plan.get_path(inode);
  // O_NONBLOCK: the name may refer to a FIFO by now.
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (file.get() < 0) return make_system_error(path);
  while (!output.empty()) {
    const ssize_t count =
        pread(file.get(), output.data(), output.size(), static_cast<off_t>(offset));
    if (count < 0) return make_system_error(path);
    if (count == 0) break;
    output = output.subspan(static_cast<size_t>(count));
    offset += static_cast<uint64_t>(count);
  }
  struct stat status {};
  if (fstat(file.get(), &status) != 0) return make_system_error(path);
  const PlannedInode& planned = plan.get_inode(inode);
  if (!output.empty() || get_source_version(status) != planned.source_version ||
      static_cast<uint64_t>(status.st_size) != planned.record.size) {
    return make_error(EAGAIN, "{}: changed while the image was built; stop its writer", path);
  }
  return {};
}

}  // namespace poolfs
