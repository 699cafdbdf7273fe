#include "frontend/run/server/path_walk.h"

#include "common/sticky_directory.h"
#include "common/text.h"

namespace poolfs::run {
namespace {

// Below the kernel's limit of 40, towards which the links before the mount count too.
constexpr int kMaxFollowedLinkCount = 8;

bool is_beneath_start(std::string_view path) {
  if (path.empty() || path.size() > kMaxPathSize || path.front() == '/') return false;
  if (path.find('\0') != std::string_view::npos) return false;
  for (int depth = 0; !path.empty();) {
    const std::string_view name = take_name(path);
    if (name != ".") depth += name == ".." ? -1 : 1;
    if (depth < 0) return false;
  }
  return true;
}

}  // namespace

Result<PathTarget> walk_path(FileSystem& file_system, const Caller& caller, InodeNumber directory,
                             const RpcCall& call, PathPurpose purpose) {
  const RpcRequest& request = call.request;
  std::string path(call.path);
  for (int link_count = 0; link_count <= kMaxFollowedLinkCount; ++link_count) {
    if (!is_beneath_start(path)) break;
    const bool needs_directory = path.ends_with('/');
    const ResolvedPaths resolved = TRY(
        file_system.resolve_paths(caller, {directory, {&path, 1}, purpose, request.access_mask}));
    const PathStep& step = resolved.steps.back();
    const size_t name_offset = step.name.data() - path.data();
    const bool is_last =
        path.find_first_not_of('/', name_offset + step.name.size()) == std::string::npos;
    const Attributes attributes = TRY(step.attributes);
    if (!S_ISLNK(attributes.mode) ||
        (is_last && request.follows_last_link == 0 && !needs_directory)) {
      if (!is_last || (needs_directory && !S_ISDIR(attributes.mode))) break;
      return PathTarget{step.parent, attributes, resolved.has_access};
    }
    const Attributes& parent =
        resolved.steps.size() == 1 ? resolved.directory : *resolved.steps.end()[-2].attributes;
    if (find_sticky_protection_level(parent, attributes.uid, caller.uid) ||
        request.falls_back_at_links != 0)
      break;
    const std::string link_target = TRY(file_system.read_symlink(caller, attributes.inode));
    if (link_target.empty() || link_target.front() == '/') break;
    // The names before the link may lead to another directory by now.
    directory = step.parent;
    path.replace(0, name_offset + step.name.size(), link_target);
  }
  return request_fallback();
}

}  // namespace poolfs::run
