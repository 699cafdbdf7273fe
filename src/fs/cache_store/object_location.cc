#include "fs/cache_store/object_location.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

namespace poolfs {
namespace {

Result<Attributes> make_directory(const ObjectAccess& access, const Attributes& parent,
                                  std::string_view name) {
  if (access.caller.check_admission) TRY(access.caller.check_admission(/*may_wait=*/true));
  auto child = access.file_system.make_directory(access.caller, parent.inode, name, parent.mode);
  if (child || child.error().code != EEXIST) return child;
  child = access.file_system.lookup(access.caller, parent.inode, name);
  if (child && (!S_ISDIR(child->mode) || child->cache_tree == 0)) return make_error(EEXIST);
  return child;
}

}  // namespace

bool is_missing_object(const Error& error) {
  return std::ranges::count(std::array{ENOENT, ENOTDIR, EXDEV, ELOOP, EISDIR, ENXIO}, error.code) >
         0;
}

Result<ObjectLocation> ObjectAccess::find_location(size_t max_depth) const {
  const std::string text = path.format_text();
  const ResolvedPaths resolved = TRY(
      file_system.resolve_paths(caller, {.paths = {&text, 1}, .purpose = PathPurpose::kRemove}));
  ObjectLocation location{resolved.directory};
  for (const PathStep& step : resolved.steps) {
    if (!step.attributes && step.attributes.error().code == ENOENT) break;
    location.child = TRY(step.attributes);
    if (location.depth == max_depth || !S_ISDIR(location.child->mode)) break;
    location = {*location.child, location.depth + 1};
  }
  if (location.directory.cache_tree != 0) return location;
  return make_error(EPERM, "{:?} is in no cache tree; see `poolfs cache create`", text);
}

Result<std::optional<Attributes>> ObjectAccess::find_object() const {
  const ObjectLocation location = TRY(find_location(path.get_parent_depth()));
  return location.depth == path.get_parent_depth() ? location.child : std::nullopt;
}

Result<void> ObjectAccess::try_make_directories(size_t max_depth,
                                                PublishCondition condition) const {
  auto [directory, depth, child] = TRY(find_location(max_depth));
  if (child && depth < max_depth) return make_error(ENOTDIR);
  if (depth < max_depth && !condition.allows_missing)
    return make_error(ErrorKind::kPreconditionFailed);
  for (; depth < max_depth; ++depth)
    directory = TRY(make_directory(*this, directory, path.get_components()[depth]));
  return {};
}

}  // namespace poolfs
