#include "fs/cache_store/cache_store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "fs/transfer_support.h"

namespace poolfs {

Result<uint64_t> CacheStore::get_max_object_size(const Caller& caller,
                                                 const ObjectPath& path) const {
  const ObjectAccess access{file_system_, caller, path};
  const uint16_t index = TRY(access.find_location(path.get_parent_depth())).directory.cache_tree;
  const uint64_t capacity =
      TRY(file_system_.get_space_usage(caller)).data_blocks.capacity * kBlockSize;
  for (const CacheTreeStatus& tree : TRY(file_system_.get_cache_trees(caller))) {
    if (tree.index == index && tree.max_size != 0) return std::min(tree.max_size, capacity) / 2;
  }
  return capacity;
}

Result<void> CacheStore::remove_object(const Caller& caller, const ObjectPath& path,
                                       PublishCondition condition) const {
  Result<void> result = make_error(ENOENT);
  if (condition.allows_existing) {
    result = file_system_.unlink_entry(caller, kRootInode, path.format_text());
    if (result || !is_missing_object(result.error())) return result;
  }
  // This refuses a path outside the cache trees.
  const bool exists = TRY(ObjectAccess{file_system_, caller, path}.find_object()).has_value();
  if (result.error().code == EISDIR) return result;
  if (exists && !condition.allows_existing) return make_error(ErrorKind::kPreconditionFailed);
  return make_error(ENOENT);
}

// `path` may have a new file by now, so the removal depends on a failed read of one inode.
Result<void> CacheStore::remove_damaged_object(const std::stop_token& stop_token,
                                               std::string_view path) const {
  const Caller root{.stop_token = stop_token};
  const size_t separator = path.rfind('/');
  const std::string_view name = path.substr(separator + 1);
  const InodeNumber parent = TRY(file_system_.lookup_path(root, path.substr(0, separator))).inode;
  File file = TRY(file_system_.open_at(root, parent, name, O_RDONLY | O_NOATIME));
  const Attributes& attributes = file.get_initial_attributes();
  if (!attributes.is_immutable) return {};
  std::vector<std::byte> buffer(kMaxWholeFileSize);
  Result<size_t> result;
  for (uint64_t offset = 0; result && offset < attributes.size; offset += buffer.size())
    result = file.read(root, offset, buffer);
  if (!is_corruption(result)) return {};
  TRY(TransferSupport::unlink_inode(file_system_, root, parent, name, attributes.inode));
  spdlog::warn("removed the damaged blob {:?}: {}", path, describe_error(result.error()));
  return {};
}

Result<Attributes> CacheStore::get_attributes(const Caller& caller, const ObjectPath& path) const {
  const auto location = ObjectAccess{file_system_, caller, path}.find_location(path.get_depth());
  if (!location && location.error().code == EPERM) return make_error(ENOENT);
  const auto [directory, depth, child] = TRY(location);
  if (depth == path.get_depth()) return directory;
  if (depth == path.get_parent_depth() && child && S_ISREG(child->mode)) return *child;
  return make_error(ENOENT);
}

Result<void> CacheStore::make_directories(const Caller& caller, const ObjectPath& path) const {
  const ObjectAccess access{file_system_, caller, path};
  return retry_directory_races([&] { return access.try_make_directories(path.get_depth()); });
}

}  // namespace poolfs
