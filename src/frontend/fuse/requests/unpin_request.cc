// Removes pins, after this host's kernel has dropped the names that it cached because of them.
#include "common/thread/interruptible_sleep.h"
#include "frontend/fuse/pool_handler.h"
#include "frontend/fuse/protocol/notification.h"

namespace poolfs::fuse {
namespace {

// For a program to stop using a directory. Its expiry only refuses the request.
constexpr std::chrono::seconds kUseTimeout{2};
constexpr std::chrono::milliseconds kPollInterval{10};

}  // namespace

// The request is on the parent, since a descriptor of the directory would keep its node.
Result<void> PoolHandler::unpin_directory(const RequestContext& context, std::string_view name) {
  const InodeNumber directory =
      TRY(file_system_.lookup(context.caller, context.node.inode, name)).inode;
  directories_.begin_unpin();
  Result<void> result = file_system_.unpin_directory(
      context.caller, directory, [&] { return drop_pinned_names(context, directory); });
  directories_.end_unpin();
  if (!result && (result.error().code == ETXTBSY || result.error().code == EINTR)) {
    restore_pinned_names(directory);
  }
  return result;
}

// An invalidation is not enough: a thread that processes an earlier LOOKUP reply afterwards
// restores the entry's timeout. Only FORGET proves that neither an entry nor such a reply exists.
Result<void> PoolHandler::drop_pinned_names(const RequestContext& context, InodeNumber directory) {
  const std::stop_token stop_token = context.request.prepare_wait();
  const auto deadline = std::chrono::steady_clock::now() + kUseTimeout;
  while (true) {
    const std::vector<DentryMirror::Link> links = directories_.collect_pinned_links(directory);
    if (links.empty()) return {};
    const bool has_timed_out = std::chrono::steady_clock::now() > deadline;
    for (const DentryMirror::Link& link : links) {
      // The notification fails if the kernel has evicted the inode, and its FORGET is queued.
      if (has_timed_out && invalidate_attributes(device_, link.node_id)) return make_error(ETXTBSY);
      TRY(file_cache_.get_invalidator().invalidate_name(link.parent_id, link.name, stop_token));
    }
    if (!sleep_unless_stopped(kPollInterval, stop_token)) return make_error(EINTR);
  }
}

void PoolHandler::restore_pinned_names(InodeNumber directory) {
  for (const DentryMirror::Link& link : directories_.collect_pinned_links(directory))
    look_up_dropped_name(link.parent_id, link.name);
}

// getcwd() fails in a directory whose entry is dropped, until a LOOKUP finds the directory again.
void PoolHandler::look_up_dropped_name(uint64_t parent_id, const std::string& name) {
  DirectoryPath path{name};
  for (const auto& ancestor : directories_.copy_chain(parent_id))
    path.insert(path.begin(), ancestor.name);
  std::ignore = client_.resolve_path(path, {});
}

}  // namespace poolfs::fuse
