#include <fcntl.h>
#include <sys/stat.h>

#include "cli/command.h"
#include "common/os/file_descriptor.h"
#include "frontend/mount_api/ioctl.h"
#include "frontend/mount_api/mount_points.h"

namespace poolfs {
namespace {

namespace fs = std::filesystem;

struct PinArguments {
  std::vector<std::string> paths;
  uint32_t depth = 0;
  bool is_recursive = false;
};

Result<FileDescriptor> open_directory(const std::string& path) {
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid()) return make_system_error(path);
  return directory;
}

tl::unexpected<Error> explain_error(const Error& error, const std::string& path, bool is_pin) {
  const auto get_cause = [&]() -> std::string {
    switch (error.code) {
      case ENOTTY:
      case ENOSYS:
        return "not on a poolfs mount";
      case EPERM:
        return fmt::format(
            "only root can, or the mount daemon's user if it owns the directory and each {}",
            is_pin ? "unpinned ancestor" : "pinned one below it");
      case EBUSY:
        return "it is sealed, or a sealed directory is below it";
      case EUSERS:
        return "another host may have cached its name; unmount the other hosts that `poolfs "
               "status` lists, and `poolfs fence --powered-off` those that are gone";
      case ETXTBSY:
        return "it is in use, as by an open file, a working directory or a bind mount";
      default:
        return describe_error(error);
    }
  };
  return make_error(error.code, "cannot {} {}: {}", is_pin ? "pin" : "unpin", path, get_cause());
}

// Also pins `depth` levels of subdirectories. It follows no symbolic link and enters no mount.
Result<void> pin_directory(const fs::path& path, uint32_t depth) {
  std::set<std::string> mount_points;
  {
    const FileDescriptor directory = TRY(open_directory(path));
    TRY(check_mount_writable(path));
    const Result<void> result = fuse::DirectoryControl(directory.get()).pin_directory();
    if (!result) return explain_error(result.error(), path, true);
    if (depth == 0) return {};
    mount_points = TRY(find_mount_points(directory.get()));
  }
  std::vector<fs::path> children;
  std::error_code error;
  for (fs::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    if (!entry->is_symlink(error) && entry->is_directory(error) &&
        !mount_points.contains(entry->path().filename())) {
      children.push_back(entry->path());
    }
  }
  if (error) return make_error(error.value(), "cannot list {}: {}", path.native(), error.message());
  for (const fs::path& child : children) {
    Result<void> result = pin_directory(child, depth - 1);
    if (!result && result.error().code != ENOENT && result.error().code != ESTALE) return result;
  }
  return {};
}

// `path` is canonical.
Result<void> send_unpin_request(const fs::path& path) {
  const bool is_root =
      TRY(fuse::get_entry_state(TRY(open_directory(path)).get(), ".")).inode == kRootInode;
  const FileDescriptor parent = TRY(open_directory(is_root ? path : path.parent_path()));
  const std::string name = is_root ? "." : path.filename();
  // The kernel would detach these mounts when it drops the cached names.
  for (const std::string& mount_point : TRY(find_mount_points(parent.get()))) {
    if (is_root || *fs::path(mount_point).begin() == name) {
      return make_error(EXDEV, "{} is a mount point", mount_point);
    }
  }
  return fuse::DirectoryControl(parent.get()).unpin_directory(name);
}

Result<int> unpin_directories(const std::vector<std::string>& arguments) {
  std::vector<fs::path> paths;
  for (const std::string& argument : arguments) {
    std::error_code error;
    paths.push_back(fs::canonical(argument, error));
    if (error) return make_error(error.value(), "{}: {}", argument, error.message());
    TRY(check_mount_writable(argument));
  }
  // The working directory would count as a use.
  if (chdir("/") != 0) return make_system_error("/");
  for (const fs::path& path : paths) {
    const Result<void> result = send_unpin_request(path);
    if (!result) return explain_error(result.error(), path, false);
  }
  return kExitSuccess;
}

void define_pin(CLI::App& program) {
  CLI::App& command = add_command(
      program, "pin",
      "Fix the name, mode and owner of a directory and its ancestors, so that the kernel can cache "
      "its path. Its content stays writable. Only for root and the user of the mount daemon",
      "poolfs pin --depth 1 /mnt/pool/cache/go");
  auto arguments = std::make_shared<PinArguments>();
  command.add_option("DIR", arguments->paths, "Directories on a poolfs mount")->required();
  CLI::Option* depth = command.add_option("--depth", arguments->depth,
                                          "Also pin this many levels of subdirectories");
  command.add_flag("-r,--recursive", arguments->is_recursive, "Also pin all subdirectories")
      ->excludes(depth);
  set_action(command, [arguments]() -> Result<int> {
    for (const std::string& path : arguments->paths) {
      TRY(pin_directory(path, arguments->is_recursive ? UINT32_MAX : arguments->depth));
    }
    return kExitSuccess;
  });
}

void define_unpin(CLI::App& program) {
  CLI::App& command = add_command(
      program, "unpin",
      "Remove the pins of a directory and of the directories below it. Its ancestors stay pinned. "
      "Every other host must be unmounted, and no program may be using the directories",
      "poolfs unpin /mnt/pool/cache/go");
  auto paths = std::make_shared<std::vector<std::string>>();
  command.add_option("DIR", *paths, "Directories on a poolfs mount")->required();
  set_action(command, [paths] { return unpin_directories(*paths); });
}

const CommandRegistration kUnpinRegistration(define_unpin);
const CommandRegistration kRegistration(define_pin);

}  // namespace
}  // namespace poolfs
