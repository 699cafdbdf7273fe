#include "direct/path_walk.h"

namespace poolfs::direct {
namespace {

// Below the kernel's limit of 40, towards which the links before the mount count too.
constexpr int kMaxFollowedLinkCount = 8;

bool is_beneath_start(std::string_view path) {
  if (path.empty() || path.size() > kMaxPathSize || path.front() == '/') return false;
  if (path.find('\0') != std::string_view::npos) return false;
  for (int depth = 0; !path.empty();) {
    const std::string_view name = path.substr(0, path.find('/'));
    path.remove_prefix(std::min(name.size() + 1, path.size()));
    if (!name.empty() && name != ".") depth += name == ".." ? -1 : 1;
    if (depth < 0) return false;
  }
  return true;
}

}  // namespace

Result<PathTarget> walk_path(FileSystem& file_system, const Caller& caller, PathWalk& walk) {
  std::string& path = walk.path;
  for (int link_count = 0; link_count <= kMaxFollowedLinkCount; ++link_count) {
    const bool needs_directory = path.ends_with('/');
    const bool is_query =
        walk.purpose == PathPurpose::kStat || walk.purpose == PathPurpose::kAccess;
    if (!is_beneath_start(path) || (needs_directory && !is_query)) break;
    ResolvedPaths resolved = TRY(file_system.resolve_paths(
        caller, {walk.directory, {&path, 1}, walk.purpose, walk.access_mask}));
    const PathStep& step = resolved.steps.back();
    const size_t name_offset = step.name.data() - path.data();
    const bool is_last =
        path.find_first_not_of('/', name_offset + step.name.size()) == std::string::npos;
    PathTarget target{step.parent, step.name,           std::nullopt,
                      false,       resolved.has_access, std::move(resolved.file)};
    if (is_last && !step.attributes && step.attributes.error().code == ENOENT) return target;

    const Attributes& attributes = target.attributes.emplace(TRY(step.attributes));
    const Attributes& parent =
        resolved.steps.size() == 1 ? resolved.directory : *resolved.steps.end()[-2].attributes;
    target.is_protected = (parent.mode & S_ISVTX) != 0 && attributes.uid != caller.uid &&
                          attributes.uid != parent.uid;
    if (!S_ISLNK(attributes.mode) || (is_last && !walk.follows_last_link && !needs_directory)) {
      if (!is_last || (needs_directory && !S_ISDIR(attributes.mode))) break;
      return target;
    }
    if (target.is_protected || walk.declines_links) break;
    const std::string link_target = TRY(file_system.read_symlink(caller, attributes.inode));
    if (link_target.empty() || link_target.front() == '/') break;
    path.replace(name_offset, step.name.size(), link_target);
  }
  return decline_call();
}

}  // namespace poolfs::direct
