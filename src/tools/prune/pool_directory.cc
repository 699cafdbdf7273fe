#include <sys/stat.h>

#include "common/text.h"
#include "frontend/access/token_file.h"
#include "frontend/mount_api/entry_state.h"
#include "tools/prune/directory_handle.h"

namespace poolfs::prune {
namespace {

// Inode numbers are never reused, so the directory need not be open.
class PoolDirectory final : public DirectoryHandle {
  FileSystem& file_system_;
  const Caller caller_;
  const InodeNumber inode_;

  // Calls `operation(file_system_, caller_, arguments...)`.
  auto run_operation(const auto& operation, const auto&... arguments) const {
    using OperationResult = decltype(std::invoke(operation, file_system_, caller_, arguments...));
    if (caller_.stop_token.stop_requested()) return OperationResult(make_error(EINTR));
    OperationResult result = std::invoke(operation, file_system_, caller_, arguments...);
    // A pruner retries after EIO, but this host has stopped for good.
    if (has_error_kind(result, ErrorKind::kPoolReplaced)) result.error().code = ENOTCONN;
    return result;
  }

 public:
  PoolDirectory(FileSystem& file_system, Caller caller, InodeNumber inode)
      : file_system_(file_system), caller_(std::move(caller)), inode_(inode) {}

  Result<std::unique_ptr<DirectoryHandle>> open_path(std::string_view path) const {
    InodeNumber inode = inode_;
    for (auto name = take_name(path); !name.empty(); name = take_name(path)) {
      if (name == ".") continue;
      const Attributes attributes = TRY(run_operation(&FileSystem::lookup, inode, name));
      if (!S_ISDIR(attributes.mode)) return make_error(ENOTDIR);
      inode = attributes.inode;
    }
    return std::make_unique<PoolDirectory>(file_system_, caller_, inode);
  }

  Result<std::unique_ptr<DirectoryHandle>> open_directory(const std::string& path,
                                                          int /*flags*/) const override {
    auto directory = open_path(path);
    if (!directory) return make_lookup_error(directory.error().code);
    return directory;
  }

  Result<void> read_entries(const EntryVisitor& visit_entry) override {
    const Result<Listing> listing = run_operation(&FileSystem::list_directory, inode_);
    if (!listing) return make_lookup_error(listing.error().code);
    std::ranges::for_each(listing->entries, visit_entry);
    return {};
  }

  Result<uint64_t> load_serial_number() const override {
    return TRY(run_operation(&FileSystem::get_attributes, inode_)).serial_number;
  }

  Result<std::set<std::string>> find_mount_points() const override { return {}; }
  Result<fuse::EntryState> get_entry_state(std::string_view name) const override {
    return run_operation(fuse::load_entry_state, inode_, name);
  }
  Result<DirectoryPosition> get_directory_position() const override {
    return run_operation(&FileSystem::get_directory_position, inode_);
  }
  Result<InodeVersionPage> list_inode_versions(const InodeQuery& query) const override {
    return run_operation(&FileSystem::list_inode_versions, inode_, query);
  }
  Result<SpaceUsage> get_space_usage() const override {
    return run_operation(&FileSystem::get_space_usage);
  }
  Result<std::string> find_host_name(uint32_t host_id) const override {
    return run_operation(&FileSystem::find_host_name, host_id);
  }
  Result<std::string> find_token_name(uint32_t token_id) const override {
    return poolfs::find_token_name(file_system_, token_id, caller_.stop_token);
  }
  Result<void> reclaim_space(ReclaimScope scope) const override {
    return file_system_.reclaim_space(scope);
  }
  Result<void> unlink_cache_entry(std::string_view name, const UnlinkCondition& condition,
                                  const EntryScope& scope, bool ignores_use) override {
    return run_operation(&FileSystem::unlink_cache_entry, inode_, name, condition, scope,
                         ignores_use);
  }
};

}  // namespace

Result<std::unique_ptr<DirectoryHandle>> open_pool_directory(FileSystem& file_system,
                                                             const std::filesystem::path& path,
                                                             std::stop_token stop_token) {
  if (path.empty()) return make_error(EINVAL, "the path is empty; the root of the pool is /");
  return PoolDirectory(file_system, {.stop_token = std::move(stop_token)}, kRootInode)
      .open_path(path.native());
}

}  // namespace poolfs::prune
