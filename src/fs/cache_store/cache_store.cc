#include "fs/cache_store/cache_store.h"

#include <sys/stat.h>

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
