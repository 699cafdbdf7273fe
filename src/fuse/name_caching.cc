// Decides how long the kernel may cache a name, and checks the requests that may rely on that.
#include "fuse/pool_handler.h"
#include "fuse/reply_encoding.h"

namespace poolfs::fuse {
namespace {

// A temporary directory should not get leases, since removing or renaming it would wait for them.
constexpr uint32_t kLookupsBeforeLeases = 16;
constexpr std::chrono::milliseconds kAgeBeforeLeases{500};

bool has_lease(const Attributes& directory) { return directory.name_lease >= NameLease::kGranted; }

}  // namespace

// Without the kernel's checks, a cached entry skips the parent's search permission, so everyone
// must have that for the whole timeout.
Result<std::chrono::nanoseconds> PoolHandler::choose_name_timeout(const Call& call,
                                                                  const Attributes& child,
                                                                  std::optional<Attributes> parent,
                                                                  std::optional<uint32_t>& epoch) {
  using std::chrono::nanoseconds;
  if (call.node.is_sealed) {
    return has_kernel_permissions_ || call.node.is_sealed_and_public ? kUnlimitedNameTimeout
                                                                     : nanoseconds(0);
  }
  if (!has_lease(child)) return nanoseconds(0);
  if (child.name_lease == NameLease::kGranted) {
    // Without a lease, this LOOKUP prefetches the next name before the kernel locks the directory.
    if (call.results && directories_.is_lock_busy(child.inode)) return nanoseconds(0);
    epoch = child.lease_epoch;
  }
  if (!has_kernel_permissions_) {
    if (!parent) parent = TRY(file_system_.resolve_paths(call.caller, {call.node.inode})).directory;
    if (!has_lease(*parent) || !is_public(*parent)) {
      epoch.reset();
      return nanoseconds(0);
    }
    if (!epoch && parent->name_lease == NameLease::kGranted) epoch = parent->lease_epoch;
  }
  if (!epoch) return kUnlimitedNameTimeout;
  return std::max<nanoseconds>(
      call.get_start_time() + kNameLeaseDuration - CachedSize::Clock::now(), {});
}

void PoolHandler::enable_leases_if_used(const Call& call, uint64_t node_id,
                                        const Attributes& child) {
  if (child.name_lease == NameLease::kAvailable &&
      directories_.count_lookup(node_id, kLookupsBeforeLeases,
                                call.start_time - kAgeBeforeLeases)) {
    // After a failure, the kernel only keeps asking.
    std::ignore =
        file_system_.enable_name_leases({.stop_token = call.caller.stop_token}, child.inode);
  }
}

bool PoolHandler::is_path_leased(uint64_t node_id) {
  return std::ranges::all_of(directories_.copy_chain(node_id), [&](const auto& link) {
    return link.is_attached && (link.is_permanent || leases_.has_lease(link.node_id));
  });
}

// True for a request on a directory that the kernel may have reached by a path.
bool PoolHandler::may_rely_on_lease(const Call& call) {
  switch (call.request.header.opcode) {
    case FUSE_GETATTR:
    case FUSE_SETATTR:
      return leases_.has_lease(call.request.header.nodeid);
    case FUSE_LOOKUP:
    case FUSE_ACCESS:
    case FUSE_OPENDIR:
    // Every other change of a name follows a LOOKUP in its directory.
    case FUSE_RMDIR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
      return true;
    default:
      return false;
  }
}

// ESTALE makes the kernel repeat the system call, and look up each name.
Reply PoolHandler::route_with_lease_check(Call& call) {
  if (const auto epoch = leases_.get_oldest_epoch(); epoch && may_rely_on_lease(call)) {
    call.caller.lease_epoch = epoch;
  }
  const std::span<const std::byte> payload = call.request.payload;
  Reply reply = route_call(call);
  if (reply || reply.error().code != ENOLINK) return reply;
  call.caller.lease_epoch.reset();
  call.request.payload = payload;
  const Caller root{.stop_token = call.caller.stop_token};
  for (const DirectoryTree::Link& link : directories_.copy_chain(call.request.header.nodeid)) {
    if (!link.is_attached || !leases_.has_lease(link.node_id)) continue;
    const Result<Attributes> current =
        file_system_.lookup(has_kernel_permissions_ ? root : call.caller,
                            nodes_.get_info(link.parent_id).inode, link.name);
    if (!current || current->inode != link.inode) return make_error(ESTALE);
  }
  return route_call(call);
}

}  // namespace poolfs::fuse
