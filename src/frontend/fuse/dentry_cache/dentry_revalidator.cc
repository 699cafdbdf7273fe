#include "frontend/fuse/dentry_cache/dentry_revalidator.h"

#include <algorithm>
#include <thread>

#include "frontend/caller/path_inspection.h"
#include "fs/mount_support.h"

namespace poolfs::fuse {
namespace {

constexpr size_t kNodesPerRound = 256;
// An attempt fails if the directory is renamed again, or if the kernel is running a rename or has
// locked the old parent.
constexpr int kMaxAttemptCount = 512;
constexpr std::chrono::milliseconds kAttemptInterval{2};

bool is_missing(const Error& error) { return error.code == ENOENT || error.code == ESTALE; }

}  // namespace

DentryMirror::Version DentryRevalidator::get_known_version() const {
  const uint64_t version = known_version_;
  return version != kUnknownVersion ? DentryMirror::Version(version) : std::nullopt;
}

Result<uint64_t> DentryRevalidator::load_version(const Caller& caller) {
  const uint64_t version = TRY(MountSupport::get_directory_rename_version(file_system_, caller));
  if (known_version_ != version) known_version_ = version;
  return version;
}

Result<void> DentryRevalidator::repair_node(const Caller& caller, Requester requester,
                                            uint64_t node_id, const PrepareWait& prepare_wait,
                                            DentryMirror::Version version) {
  if (!tree_.needs_check(node_id, version)) return {};
  const Caller root{.stop_token = caller.stop_token};
  if (version) known_version_ = *version;
  return repair_at_version(root, node_id, version ? *version : TRY(load_version(root)), requester,
                           prepare_wait);
}

Result<void> DentryRevalidator::repair_some_nodes(const std::stop_token& stop_token) {
  if (!tree_.has_movable_directory()) return {};
  const Caller root{.stop_token = stop_token};
  const uint64_t version = TRY(load_version(root));
  for (const uint64_t node_id : tree_.collect_unchecked_nodes(version, kNodesPerRound)) {
    // Repairing a node that has been replaced would detach its replacement.
    if (!tree_.is_preferred(node_id)) continue;
    Result<void> result =
        repair_at_version(root, node_id, version, std::nullopt, [&] { return stop_token; });
    if (!result && result.error().code != ESTALE) return result;
  }
  return {};
}

Result<void> DentryRevalidator::repair_at_version(const Caller& caller, uint64_t node_id,
                                                  uint64_t version,
                                                  std::optional<Requester> requester,
                                                  const PrepareWait& prepare_wait) {
  if (!tree_.needs_check(node_id, version)) return {};
  if (TRY(is_chain_current(caller, node_id, version))) {
    tree_.mark_checked(node_id, version);
    return {};
  }
  // The repair needs the lock of the parent, whose holder may wait for the requester's locks.
  if (requester && (may_hold_rename_locks(requester->thread_id) ||
                    is_checking_locked_inode(requester->thread_id))) {
    return {};
  }
  ++running_repair_count_;
  const auto end_repair = [](std::atomic<int>* count) { --*count; };
  const std::unique_ptr<std::atomic<int>, decltype(end_repair)> scope(&running_repair_count_);
  Result<void> result;
  std::optional<InodeNumber> parent_inode;
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    // A removed directory has no path, and the kernel keeps its last parent, as a local one does.
    const auto parent = file_system_.lookup(caller, nodes_.get_info(node_id).inode, "..");
    parent_inode = parent ? std::optional(parent->inode) : std::nullopt;
    if (!parent && is_missing(parent.error())) {
      result = {};  // The removal may have made the previous attempt fail.
      break;
    }
    const auto start_time = DentryMirror::Clock::now();
    const bool may_replace_alias = requester && requester->may_replace_alias;
    if (!(may_replace_alias ? tree_.prefer_node(node_id) : tree_.is_preferred(node_id))) return {};
    const std::stop_token stop_token = prepare_wait();
    result = find_path(caller, node_id).and_then([&](const DirectoryPath& path) {
      return client_.resolve_path(path, stop_token);
    });
    // The path may have led to an alias that another thread got after a refused move.
    if (result && !tree_.is_preferred_since(node_id, start_time)) result = make_error(ESTALE);
    if (result || !is_missing(result.error())) break;
    std::this_thread::sleep_for(kAttemptInterval);
  }
  if (!result) {
    return make_error(ESTALE, "cannot follow a renamed directory: {}",
                      describe_error(result.error()));
  }
  tree_.mark_repaired(node_id, version, parent_inode);
  return {};
}

Result<bool> DentryRevalidator::has_name(const Caller& caller, InodeNumber parent,
                                         const std::string& name, InodeNumber directory) {
  const Result<Attributes> child = file_system_.lookup(caller, parent, name);
  if (!child && !is_missing(child.error())) return tl::make_unexpected(child.error());
  return child && child->inode == directory;
}

Result<bool> DentryRevalidator::is_chain_current(const Caller& caller, uint64_t node_id,
                                                 uint64_t version) {
  // If a repair's lookup races with a rename by this host, the kernel can drop the renamed entry,
  // which the mirror shows as attached. So that proves nothing while another repair runs. The
  // client runs this repair's lookup after that one.
  const bool is_repair_running = running_repair_count_ > 0;
  for (const DentryMirror::Link& link : tree_.copy_chain(node_id)) {
    if (!link.is_attached || (link.was_detached && is_repair_running)) return false;
    if (link.is_pinned || link.checked_version == version) break;
    if (!TRY(has_name(caller, nodes_.get_info(link.parent_id).inode, link.name, link.inode))) {
      return false;
    }
  }
  return true;
}

// An inode knows its parent but not its name, so a new name takes a listing of the parent.
Result<DirectoryPath> DentryRevalidator::find_path(const Caller& caller, uint64_t node_id) {
  const std::vector<DentryMirror::Link> chain = tree_.copy_chain(node_id);
  DirectoryPath path;
  for (InodeNumber directory = nodes_.get_info(node_id).inode; directory != kRootInode;) {
    const InodeNumber parent = TRY(file_system_.lookup(caller, directory, "..")).inode;
    const auto link = std::ranges::find(chain, directory, &DentryMirror::Link::inode);
    if (link != chain.end() && TRY(has_name(caller, parent, link->name, directory))) {
      path.push_back(link->name);
    } else {
      const Listing listing = TRY(file_system_.list_directory(caller, parent));
      const auto entry = std::ranges::find(listing.entries, directory, &DirectoryEntry::inode);
      if (entry == listing.entries.end()) return make_error(ENOENT);
      path.push_back(entry->name);
    }
    directory = parent;
  }
  std::ranges::reverse(path);
  return path;
}

}  // namespace poolfs::fuse
