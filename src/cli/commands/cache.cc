#include <fcntl.h>
#include <sys/stat.h>

#include "admin/tree_placement.h"
#include "cli/cache_output.h"
#include "cli/command.h"
#include "common/os/file_descriptor.h"
#include "common/text.h"
#include "common/units.h"
#include "frontend/mount_api/ioctl.h"
#include "fs/eviction/budget.h"

namespace poolfs {
namespace {

struct CreateArguments {
  std::vector<std::string> paths;
  PoolArguments pool;  // Without a location, `paths` are on a mount.
  CacheTreeOptions options;
  std::optional<double> max_fraction;  // Of the pool's data blocks, in place of `max_size`.
};

Result<void> parse_max_size(const std::string& text, CreateArguments& arguments) {
  if (text == "none") {
    arguments.options.max_size = 0;
    return {};
  }
  if (text.ends_with('%')) {
    arguments.max_fraction = TRY(parse_percentage(text));
    return {};
  }
  arguments.options.max_size = TRY(parse_size(text));
  return check_budget(*arguments.options.max_size);
}

Result<FileDescriptor> open_directory(const std::filesystem::path& path) {
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid()) return make_system_error(path.native());
  return directory;
}

// Checks the nearest ancestor that exists, so that a wrong `path` creates no directory. Returns the
// size of the pool's data blocks.
Result<uint64_t> load_writable_pool_size(const std::string& path) {
  std::filesystem::path ancestor = path;
  while (ancestor.has_relative_path() && access(ancestor.c_str(), F_OK) != 0 && errno == ENOENT) {
    ancestor = ancestor.parent_path();
  }
  if (ancestor.empty()) ancestor = ".";
  const FileDescriptor directory = TRY(open_directory(ancestor));
  const auto state = fuse::get_entry_state(directory.get(), ".");
  if (!state && (state.error().code == ENOTTY || state.error().code == ENOSYS)) {
    return make_error(ENOTTY, "{}: not on a poolfs mount of this version", path);
  }
  TRY(check_mount_writable(ancestor));
  return TRY(fuse::get_space_usage(directory.get())).data_blocks.capacity * kBlockSize;
}

Result<void> explain_failure(const std::string& path, const Result<void>& result) {
  if (result) return {};
  if (result.error().code == EPERM) {
    return make_error(EPERM,
                      "{}: only root, or the owner of it and of every directory below it, can "
                      "make it a cache tree or set its budget",
                      path);
  }
  if (result.error().code == EBUSY) {
    return make_error(EBUSY,
                      "{}: a mount is below it, whose files the hosts could then evict; unmount "
                      "that first, or use --pool",
                      path);
  }
  if (result.error().code == EINVAL) {
    return make_error(
        EINVAL, "{} is inside a cache tree, and only a tree's top directory can have a budget",
        path);
  }
  return make_error(result.error().code, "cannot make {} a cache tree: {}", path,
                    describe_error(result.error()));
}

// `pool_size` is the size of the pool's data blocks.
Result<CacheTreeOptions> compute_tree_options(const CreateArguments& arguments,
                                              uint64_t pool_size) {
  CacheTreeOptions options = arguments.options;
  if (arguments.max_fraction) {
    options.max_size =
        static_cast<uint64_t>(*arguments.max_fraction * static_cast<double>(pool_size));
    TRY(check_budget(*options.max_size));
  }
  return options;
}

Result<void> create_tree_on_mount(const std::string& path, const CreateArguments& arguments) {
  CacheTreeOptions options =
      TRY(compute_tree_options(arguments, TRY(load_writable_pool_size(path))));
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) return make_error(error.value(), "cannot create {:?}: {}", path, error.message());
  options.label = std::filesystem::canonical(path, error);
  const FileDescriptor directory = TRY(open_directory(path));
  const Result<void> result = fuse::DirectoryControl(directory.get()).create_cache_tree(options);
  TRY(explain_failure(path, result));
  if (fuse::needs_fixed_partition(directory.get()).value_or(false))
    fmt::print(stderr, "{}", format_placement_warning(path));
  return {};
}

// Access to the pool is the superuser's, so only the owner of a new directory is this process's.
Result<InodeNumber> make_pool_directories(FileSystem& file_system, std::string_view path) {
  const mode_t mask = umask(0);
  umask(mask);
  InodeNumber directory = kRootInode;
  for (auto name = take_name(path); !name.empty(); name = take_name(path)) {
    auto child = file_system.make_directory({}, directory, name, ACCESSPERMS & ~mask);
    if (child) {
      const bool inherits_group = (child->mode & S_ISGID) != 0;
      TRY(file_system.set_attributes(
          {}, child->inode, {.uid = geteuid(), .gid = inherits_group ? child->gid : getegid()}));
    } else if (child.error().code == EEXIST) {
      child = file_system.lookup({}, directory, name);
    }
    if (child && !S_ISDIR(child->mode)) return make_error(ENOTDIR);
    directory = TRY(child).inode;
  }
  return directory;
}

Result<void> create_trees_in_pool(const CreateArguments& arguments) {
  const auto pool = TRY(open_pool_with_timeout(arguments.pool));
  const auto file_system = TRY(FileSystem::join(pool));
  const uint64_t pool_size =
      TRY(file_system->get_space_usage({})).data_blocks.capacity * kBlockSize;
  CacheTreeOptions options = TRY(compute_tree_options(arguments, pool_size));
  for (const std::string& path : arguments.paths) {
    if (path.empty()) return make_error(EINVAL, "DIR is empty; the root of the pool is /");
    const auto directory = make_pool_directories(*file_system, path);
    if (!directory)
      return add_error_context(fmt::format("cannot create {:?}", path), directory.error());
    options.label = (std::filesystem::path("/") / path).lexically_normal();
    TRY(explain_failure(path, file_system->create_cache_tree({}, *directory, options)));
    if (TRY(needs_fixed_partition(pool, *directory)))
      fmt::print(stderr, "{}", format_placement_warning(path));
  }
  return {};
}

void define_cache(CLI::App& program) {
  const std::string example = "poolfs cache create /mnt/pool/ccache --max-size 300G";
  CLI::App& cache = add_command(program, "cache", "Manage cache trees", example);
  cache.require_subcommand(1);
  auto arguments = std::make_shared<CreateArguments>();
  CLI::App& create =
      add_command(cache, "create",
                  "Permanently make a directory a cache tree. A file that is renamed "
                  "to a cache entry there becomes immutable",
                  example);
  create
      .add_option("DIR", arguments->paths,
                  "A directory on a poolfs mount, or with --pool a path from the root of the pool. "
                  "It is created if it is missing")
      ->required();
  add_pool_option(create, arguments->pool);
  const auto store_max_size = [arguments](const std::string& text) {
    const Result<void> result = parse_max_size(text, *arguments);
    if (!result) throw CLI::ValidationError("--max-size", describe_error(result.error()));
  };
  create
      .add_option_function<std::string>("--max-size", store_max_size,
                                        "Set the tree's budget: a size, a share of the pool such "
                                        "as 100%, or none. Hosts evict the least recently used "
                                        "entries above it, or while the pool is over 90% full")
      ->type_name("SIZE");
  create.add_flag(
      "--independent", arguments->options.is_independent,
      "Declare every file below DIR a cache entry, whatever its name. This cannot be undone");
  set_action(create, [arguments]() -> Result<int> {
    if (!arguments->pool.location.empty()) {
      TRY(create_trees_in_pool(*arguments));
    } else {
      for (const std::string& path : arguments->paths) TRY(create_tree_on_mount(path, *arguments));
    }
    return kExitSuccess;
  });
}

const CommandRegistration kRegistration(define_cache);

}  // namespace
}  // namespace poolfs
