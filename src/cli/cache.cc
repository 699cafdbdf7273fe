#include <fcntl.h>

#include "cli/command.h"
#include "common/file_descriptor.h"
#include "fuse/ioctl.h"

namespace poolfs {
namespace {

Result<FileDescriptor> open_directory(const std::filesystem::path& path) {
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid()) return make_system_error(path.native());
  return directory;
}

// Checks the nearest ancestor that exists, so that a wrong `path` creates no directory.
Result<void> check_on_writable_pool(const std::string& path) {
  std::filesystem::path ancestor = path;
  while (ancestor.has_relative_path() && access(ancestor.c_str(), F_OK) != 0 && errno == ENOENT) {
    ancestor = ancestor.parent_path();
  }
  if (ancestor.empty()) ancestor = ".";
  const auto state = fuse::get_entry_state(TRY(open_directory(ancestor)).get(), ".");
  if (!state && (state.error().code == ENOTTY || state.error().code == ENOSYS)) {
    return make_error(ENOTTY, "{}: not on a poolfs mount of this version", path);
  }
  return check_mount_writable(ancestor);
}

Result<void> create_cache_tree(const std::string& path, const CacheTreeOptions& options) {
  TRY(check_on_writable_pool(path));
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) return make_error(error.value(), "cannot create {:?}: {}", path, error.message());
  const FileDescriptor directory = TRY(open_directory(path));
  const Result<void> result = fuse::DirectoryControl(directory.get()).create_cache_tree(options);
  if (result) return {};
  if (result.error().code == EPERM) {
    return make_error(EPERM,
                      "{}: only root, or the owner of it and of every directory below it, can "
                      "make it a cache tree",
                      path);
  }
  return make_error(result.error().code, "cannot make {} a cache tree: {}", path,
                    describe_error(result.error()));
}

void define_cache(CLI::App& program) {
  const std::string example = "poolfs cache create /mnt/pool/ccache";
  CLI::App& cache = add_command(program, "cache", "Manage cache trees", example);
  cache.require_subcommand(1);
  auto paths = std::make_shared<std::vector<std::string>>();
  CLI::App& create = add_command(
      cache, "create",
      "Make a directory and its subdirectories a cache tree, for as long as they exist. A file "
      "that is renamed to a cache entry in one of them becomes immutable, so hosts can cache its "
      "content",
      example);
  create.add_option("DIR", *paths, "A directory on a poolfs mount. It is created if it is missing")
      ->required();
  auto options = std::make_shared<CacheTreeOptions>();
  create.add_flag("--independent", options->is_independent,
                  "Declare every file below DIR a cache entry, whatever its name: prune may evict "
                  "each by itself, and a rename makes it immutable. This cannot be undone");
  set_action(create, [paths, options]() -> Result<int> {
    for (const std::string& path : *paths) TRY(create_cache_tree(path, *options));
    return kExitSuccess;
  });
}

const CommandRegistration kRegistration(define_cache);

}  // namespace
}  // namespace poolfs
