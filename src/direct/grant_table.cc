#include "direct/grant_table.h"

#include <unistd.h>

namespace poolfs::direct {
namespace {

constexpr size_t kMaxDerivedGrantCount = 1024;

}  // namespace

void GrantTable::add_grant(InodeNumber directory, bool is_writable) {
  const std::scoped_lock lock(mutex_);
  kernel_grants_[directory] |= is_writable;
  derived_grants_.clear();
}

std::optional<bool> GrantTable::find_known_grant(InodeNumber directory) {
  const std::scoped_lock lock(mutex_);
  for (const auto* grants : {&kernel_grants_, &derived_grants_}) {
    if (const auto grant = grants->find(directory); grant != grants->end()) return grant->second;
  }
  return std::nullopt;
}

// A lookup of ".." checks the search permission of the directory that it leaves.
Result<bool> GrantTable::find_grant(const Caller& caller, InodeNumber directory) {
  if (const auto is_writable = find_known_grant(directory)) return *is_writable;
  InodeNumber ancestor = directory;
  for (size_t depth = 0; depth < kMaxAncestorCount && ancestor != kRootInode; ++depth) {
    const Result<Attributes> parent = file_system_.lookup(caller, ancestor, "..");
    if (!parent && parent.error().is_outage) return tl::make_unexpected(parent.error());
    if (!parent) break;
    ancestor = parent->inode;
    const auto is_writable = find_known_grant(ancestor);
    if (!is_writable) continue;
    TRY(file_system_.check_access(caller, ancestor, X_OK));
    const std::scoped_lock lock(mutex_);
    if (derived_grants_.size() == kMaxDerivedGrantCount) derived_grants_.clear();
    return derived_grants_[directory] = *is_writable;
  }
  return decline_call();
}

}  // namespace poolfs::direct
