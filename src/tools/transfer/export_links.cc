#include "tools/transfer/export_links.h"

namespace poolfs {
namespace {

// Builds link a file into sandboxes continually, so no walk may ever list all of its names. After
// this many walks, only their count is checked. Renames alone do not count towards the limit.
constexpr int kMaxModificationCount = 3;

struct ResolvedNames {
  LinkNames current;   // Those that refer to the inode.
  LinkNames existing;  // Those that refer to any inode.
};

Result<ResolvedNames> resolve_names(FileSystem& file_system, InodeNumber inode,
                                    const LinkNames& names) {
  ResolvedNames resolved;
  for (const LinkName& name : names) {
    const Result<Attributes> found = file_system.lookup({}, name.first, name.second);
    if (has_vanished(found)) continue;
    if (TRY(found).inode == inode) resolved.current.insert(name);
    resolved.existing.insert(name);
  }
  return resolved;
}

}  // namespace

Result<std::optional<LinkNames>> LinkVerifier::verify_names(FileSystem& file_system,
                                                            const LinkNames& names) {
  if (modification_count_ == kMaxModificationCount) return names;
  const InodeNumber inode = previous_attributes_.inode;
  const Attributes before = TRY(file_system.get_attributes({}, inode));
  if (before.change_time == initial_change_time_ || before.link_count == 0) return names;
  const ResolvedNames resolved = TRY(resolve_names(file_system, inode, names));
  const LinkNames& current_names = resolved.current;
  const Attributes after = TRY(file_system.get_attributes({}, inode));
  if (after.change_time == before.change_time && current_names.size() == after.link_count)
    return resolved.existing;

  if (!stable_names_) stable_names_ = current_names;
  std::erase_if(*stable_names_, [&](const auto& name) { return !current_names.contains(name); });
  const Attributes previous = std::exchange(previous_attributes_, after);
  const bool is_modified = after.content_version != previous.content_version ||
                           after.modify_time != previous.modify_time;
  if (is_modified && ++modification_count_ == kMaxModificationCount) return names;
  return std::nullopt;
}

}  // namespace poolfs
