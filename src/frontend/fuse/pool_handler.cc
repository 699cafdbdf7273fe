#include "frontend/fuse/pool_handler.h"

#include <linux/capability.h>
#include <spdlog/spdlog.h>

#include "common/thread/urgent_scope.h"
#include "frontend/caller/mount_id_maps.h"
#include "frontend/caller/thread_status.h"
#include "frontend/fuse/images/image_holds.h"
#include "frontend/fuse/requests/protections.h"
#include "frontend/fuse/requests/reply_encoding.h"
#include "fs/mount_support.h"

namespace poolfs::fuse {
namespace {

// These use a file that is open already, so no LOOKUP has led to them.
bool is_handle_request(uint32_t opcode) {
  return opcode == FUSE_READ || opcode == FUSE_WRITE || opcode == FUSE_FLUSH ||
         opcode == FUSE_RELEASE || opcode == FUSE_RELEASEDIR;
}

bool is_rename(uint32_t opcode) { return opcode == FUSE_RENAME || opcode == FUSE_RENAME2; }

// A SETLKW can wait indefinitely, and no later request belongs to its call.
bool retains_thread_record(uint32_t opcode) {
  return !is_handle_request(opcode) && opcode != FUSE_SETLKW;
}

// The kernel sends the others between the lookups of one call.
bool ends_path_resolution(uint32_t opcode, bool has_kernel_permissions) {
  return opcode != FUSE_LOOKUP && opcode != FUSE_READLINK && opcode != FUSE_GETXATTR &&
         (opcode != FUSE_GETATTR || !has_kernel_permissions);
}

// After ESTALE, the kernel repeats only a call with a path, and not fstat() or read().
bool may_be_repeated(uint32_t opcode, bool follows_lookup) {
  return opcode == FUSE_GETATTR || opcode == kStatxOpcode ? follows_lookup
                                                          : !is_handle_request(opcode);
}

// A WRITE and a FLUSH save retained stores too, but not in every case.
bool depends_on_content(uint32_t opcode) {
  return opcode == FUSE_OPEN || opcode == FUSE_READ || opcode == FUSE_GETATTR ||
         opcode == kStatxOpcode || opcode == FUSE_SETATTR || opcode == FUSE_FSYNC ||
         opcode == FUSE_FALLOCATE || opcode == FUSE_COPY_FILE_RANGE;
}

// `uid` and `query` have IDs of the pool.
bool has_capability(uint32_t thread_id, uint32_t uid, const MountIdMap* id_map,
                    CapabilityQuery query) {
  if (id_map != nullptr) {
    uid = id_map->users.get_host_id(uid);
    query.uid = id_map->users.get_host_id(query.uid);
    if (query.gid) query.gid = id_map->groups.get_host_id(*query.gid);
  }
  return has_effective_capability(thread_id, uid, query.capability) &&
         has_id_mappings(thread_id, query.uid, query.gid);
}

// Returns the capability that overrides the mode for a request that only reads its node, and for
// which the kernel has just checked that mode.
std::optional<int> find_checked_capability(Request request) {
  const uint32_t opcode = request.header.opcode;
  if ((request.header.nodeid & kAliasBit) != 0 || request.id_map != nullptr ||
      (opcode != FUSE_OPEN && opcode != FUSE_OPENDIR && opcode != FUSE_GETXATTR)) {
    return std::nullopt;
  }
  const bool is_execution = opcode == FUSE_OPEN && (request.take_arguments<fuse_open_in>().flags &
                                                    FileSystem::kOpenForExecution) != 0;
  return is_execution ? CAP_DAC_OVERRIDE : CAP_DAC_READ_SEARCH;
}

// The kernel marks the writes and truncations of a caller without CAP_FSETID.
bool should_clear_set_id_bits(Request request) {
  switch (request.header.opcode) {
    case FUSE_WRITE:
      return (request.take_arguments<fuse_write_in>().write_flags & FUSE_WRITE_KILL_SUIDGID) != 0;
    case FUSE_CREATE:
      return (request.take_arguments<fuse_create_in>().open_flags & FUSE_OPEN_KILL_SUIDGID) != 0;
    case FUSE_SETATTR: {
      // chown(-1, -1) sets nothing, and so does the removal that precedes a fallocate() or copy.
      const uint32_t fields = request.take_arguments<fuse_setattr_in>().valid;
      return fields == 0 || (fields & FATTR_KILL_SUIDGID) != 0;
    }
    default:
      return false;
  }
}

// During these, the kernel makes all other changes and uncached lookups in the directory wait.
bool holds_directory_lock(uint32_t opcode) {
  return opcode == FUSE_CREATE || opcode == FUSE_MKNOD || opcode == FUSE_MKDIR ||
         opcode == FUSE_SYMLINK || opcode == FUSE_LINK || opcode == FUSE_UNLINK ||
         opcode == FUSE_RMDIR || is_rename(opcode);
}

}  // namespace

PoolHandler::PoolHandler(FileSystem& file_system, const Attributes& root, const KernelMount& mount)
    : file_system_(file_system),
      mount_(mount),
      device_(mount.get_device()),
      has_kernel_permissions_(mount.get_options().has_kernel_permissions()),
      is_remote_(file_system.is_remote()),
      image_holds_(std::make_unique<ImageHolds>(file_system, mount.get_device_number())),
      nodes_(root),
      shortcuts_(nodes_, directories_, threads_, mount),
      client_(mount, DirectoryLocks::opens_every_directory(file_system),
              [&file_system](const std::stop_token& stop_token) {
                return MountSupport::probe_partitions(file_system, {.stop_token = stop_token});
              }),
      file_cache_(file_system, mount, client_),
      mapped_reads_(mount.get_device_number(), [this] { file_cache_.forget_dropped_pages(); }),
      remount_monitor_(file_system, mount.get_device_number()),
      max_idle_node_count_(mount.get_options().max_idle_node_count),
      housekeeping_thread_([this](const std::stop_token& token) { run_housekeeping(token); }),
      update_thread_([this](const std::stop_token& token) { run_kernel_updates(token); }) {}

PoolHandler::~PoolHandler() = default;

Caller PoolHandler::make_caller(const Request& request) {
  const auto has_group = [thread_id = request.header.pid, id_map = request.id_map](uint32_t gid) {
    return has_supplementary_group(thread_id,
                                   id_map != nullptr ? id_map->groups.get_host_id(gid) : gid);
  };
  return {.uid = request.header.uid,
          .gid = request.header.gid,
          .has_supplementary_group = has_group,
          .stop_token = request.stop_token,
          .get_protection_level = get_protection_level,
          .has_unknown_groups = request.id_map != nullptr && request.id_map->groups.ranges.empty(),
          .looks_up_new_names = true,
          .is_id_mapped = request.id_map != nullptr};
}

bool PoolHandler::can_block(uint32_t opcode) const {
  switch (opcode) {
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
      return false;
    // Even a test for a lock waits for the RELEASE of a closed handle.
    case FUSE_GETLK:
    case FUSE_SETLK:
    case FUSE_SETLKW:
    // These take time in proportion to a directory, a file or the pool.
    case FUSE_READDIR:
    case FUSE_COPY_FILE_RANGE:
    case FUSE_IOCTL:
    case FUSE_STATFS:
      return true;
    default:
      return is_remote_;
  }
}

Reply PoolHandler::handle_request(Request& request) {
  const fuse_in_header& header = request.header;
  if (header.opcode == FUSE_FORGET || header.opcode == FUSE_BATCH_FORGET) {
    forget_nodes(request);
    return 0;
  }
  if (header.nodeid == 0) return make_error(ENOSYS);
  // The kernel queries security.capability in the middle of other calls. That request must not
  // consume the state that the call's LOOKUP has left for the next one.
  if (header.opcode == FUSE_GETXATTR && is_unsupported_attribute_query(request))
    return make_error(EOPNOTSUPP);
  const UrgentScope urgent_scope(holds_directory_lock(header.opcode));
  RequestContext context{request, make_caller(request), nodes_.get_info(header.nodeid),
                         CachedSize::Clock::now(), paths_.get_known_version()};
  context.caller.should_clear_set_id_bits = should_clear_set_id_bits(request);
  if (is_own_request(context)) {
    context.caller.uid = 0;
    context.caller.is_id_mapped = false;
  }
  // /proc may show other credentials than those of the request, so a capability counts only where
  // the kernel checks permissions too. It checks none for an ioctl.
  if (has_kernel_permissions_ && header.opcode != FUSE_IOCTL) {
    context.caller.has_capability = [thread_id = header.pid, uid = header.uid,
                                     id_map = request.id_map,
                                     checked_capability = find_checked_capability(request)](
                                        const CapabilityQuery& query) {
      // overlayfs uses the credentials of its mounter, whose capabilities /proc does not show.
      return has_capability(thread_id, uid, id_map, query) ||
             (query.capability == checked_capability && has_other_file_system_uid(thread_id, uid));
    };
  }
  const uint32_t caller_id = header.pid;
  const bool is_record_retained = retains_thread_record(header.opcode);
  continue_system_call(context);
  track_applied_replies(request);
  Reply reply = verify_directory_names(context).and_then([&] {
    return context.deferred_error && header.opcode != FUSE_LOOKUP
               ? Reply(tl::make_unexpected(*context.deferred_error))
               : route_call(context);
  });
  if (is_record_retained)
    threads_.access_record(caller_id, [](ThreadRecord& record) { --record.running_request_count; });
  if (reply) return reply;
  if (reply.error().code == ESTALE) {
    retry_inode_references_.begin_retry(header.pid);
    if (may_be_repeated(header.opcode, context.follows_lookup))
      threads_.access_record(caller_id,
                             [](ThreadRecord& record) { record.had_stale_reply = true; });
  }
  if ((reply.error().code == EIO && !reply.error().is_outage) || reply.error().code == ESPIPE) {
    spdlog::error("FUSE request {} failed: {}", header.opcode, describe_error(reply.error()));
  }
  // At EINTR the kernel would drop the entries, and detach the mounts below them.
  if (reply.error().code == EINTR && (header.opcode == FUSE_RMDIR || is_rename(header.opcode)))
    return make_error(EIO);
  return reply;
}

// Relates the request to its thread's latest LOOKUP.
void PoolHandler::continue_system_call(RequestContext& context) {
  const fuse_in_header& header = context.request.header;
  if (is_handle_request(header.opcode)) return;
  // take_found_directories() records the locks of the others, after it has read the lookups.
  if (holds_directory_lock(header.opcode) && header.opcode != FUSE_RMDIR &&
      !is_rename(header.opcode))
    anonymous_lookups_.record_directory_lock(header.nodeid);
  if (header.pid == kAnonymousThreadId &&
      anonymous_lookups_.record_use(header.nodeid, context.node.inode)) {
    directories_.confirm_move(header.nodeid);
  }
  uint64_t directory_id = 0;
  threads_.access_record(header.pid, [&](ThreadRecord& record) {
    if (retains_thread_record(header.opcode)) ++record.running_request_count;
    if (header.opcode == FUSE_LOOKUP) record.lookup_parent_id = header.nodeid;
    if (header.opcode == FUSE_LOOKUP || header.opcode == FUSE_OPEN)
      record.has_lookup_since_open = header.opcode == FUSE_LOOKUP;
    context.may_be_last_attempt = record.had_stale_reply || record.had_refused_move;
    directory_id = std::exchange(record.replied_directory_id, 0);
    if (std::exchange(record.is_reply_move, false) && directory_id != header.nodeid)
      record.had_refused_move = true;
    // fuse_rename2_in starts as fuse_rename_in does.
    context.unverified_names = record.collect_unverified_names(
        {header.nodeid, is_rename(header.opcode)
                            ? Request(context.request).take_arguments<fuse_rename_in>().newdir
                            : 0});
    if (ends_path_resolution(header.opcode, has_kernel_permissions_)) {
      record.had_move = record.had_refused_move = record.had_stale_reply = false;
      record.unverified_names.clear();
    }
    if (record.node_id != header.nodeid) return;
    context.follows_lookup = std::exchange(record.is_node_unused, false);
    context.deferred_error = std::exchange(record.deferred_error, std::nullopt);
  });
  if (directory_id == 0) return;
  const bool is_node_used = directory_id == header.nodeid;
  context.follows_directory_reply =
      directories_.end_reply(directory_id, header.pid, is_node_used) && is_node_used;
}

// Saves a refresh in the calls that follow their own thread's change of a file.
void PoolHandler::track_applied_replies(const Request& request) {
  const fuse_in_header& header = request.header;
  switch (header.opcode) {
    case FUSE_WRITE:
    case FUSE_FALLOCATE:
      if (const auto file = nodes_.find_file(header.nodeid)) file->writer_id = header.pid;
      break;
    case FUSE_COPY_FILE_RANGE: {
      const auto arguments = Request(request).take_arguments<fuse_copy_file_range_in>();
      if (const auto file = nodes_.find_file(arguments.nodeid_out)) file->writer_id = header.pid;
      break;
    }
    case FUSE_GETATTR:
    case kStatxOpcode:
    case FUSE_OPEN:
    case FUSE_SETLK:
    case FUSE_SETLKW:
    case FUSE_FLUSH:
      if (const auto file = nodes_.find_file(header.nodeid)) file->confirm_replies(header.pid);
      break;
    default:
      break;
  }
}

Reply PoolHandler::route_call(const RequestContext& context) {
  Request& request = context.request;
  if (file_cache_.has_retained_stores() && depends_on_content(request.header.opcode) &&
      !is_own_request(context)) {
    TRY(file_cache_.save_retained_stores(context.node.inode, request.prepare_wait));
  }
  switch (request.header.opcode) {
    case FUSE_LOOKUP:
      return look_up_name(context);
    case FUSE_MKDIR:
      return make_directory(context);
    case FUSE_MKNOD:
      return make_node(context);
    case FUSE_SYMLINK:
      return make_symlink(context);
    case FUSE_LINK:
      return link_inode(context);
    case FUSE_UNLINK:
    case FUSE_RMDIR:
      return remove_entry(context);
    case FUSE_RENAME:
      return rename_entry(context, request.take_arguments<fuse_rename_in>().newdir, 0);
    case FUSE_RENAME2: {
      const auto arguments = request.take_arguments<fuse_rename2_in>();
      return rename_entry(context, arguments.newdir, arguments.flags);
    }
    case FUSE_GETATTR:
    case kStatxOpcode:
      return get_attributes(context);
    case FUSE_SETATTR:
      return set_attributes(context);
    case FUSE_ACCESS:
      return check_access(context);
    case FUSE_READLINK:
      return read_symlink(context);
    case FUSE_STATFS:
      remount_monitor_.apply_mount_mode();  // mount.poolfs waits for that with statfs().
      return request.write_reply(
          encode_space_usage(TRY(file_system_.get_space_usage(context.caller))));
    case FUSE_IOCTL:
      return run_ioctl(context);
    case FUSE_SETXATTR:
      return set_extended_attribute(context);
    case FUSE_GETXATTR:
      return get_extended_attribute(context);
    case FUSE_LISTXATTR:
      return list_extended_attributes(context);
    case FUSE_REMOVEXATTR:
      if (is_own_request(context)) {
        return FileCache::hold_inode_lock(*nodes_.find_file(request.header.nodeid),
                                          request.prepare_wait);
      }
      return make_empty_reply(file_system_.remove_extended_attribute(
          context.caller, context.node.inode, request.take_name()));
    case FUSE_OPEN:
      return open_file(context);
    case FUSE_CREATE:
    case FUSE_TMPFILE:
      return create_file(context);
    case FUSE_READ:
      return read_file(context);
    case FUSE_WRITE:
      return write_file(context);
    case FUSE_FSYNC:
      return sync_file(context);
    case FUSE_FALLOCATE:
      return allocate_range(context);
    case FUSE_LSEEK:
      return seek_file(context);
    case FUSE_COPY_FILE_RANGE:
      return copy_range(context);
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
      return release_handle(context);
    case FUSE_OPENDIR:
      return open_directory(context);
    case FUSE_READDIR:
      return read_directory(context);
    case FUSE_GETLK:
      return find_conflicting_lock(context);
    case FUSE_SETLK:
    case FUSE_SETLKW:
      return set_lock(context, request.header.opcode == FUSE_SETLKW);
    case FUSE_FLUSH:
      return flush_file(context);
    default:
      // The kernel stops asking. It then reports success for fsync of a directory.
      return make_error(ENOSYS);
  }
}

void PoolHandler::forget_nodes(Request& request) {
  const auto forget_node = [this](uint64_t node_id, uint64_t lookup_count) {
    if (node_id == kNodeDirectoryId) node_directory_lookup_count_ -= lookup_count;
    if (is_sealed_id(node_id))
      image_holds_->forget_lookups(get_primary_inode(node_id), lookup_count);
    const auto inode = anonymous_lookups_.is_empty()
                           ? std::nullopt
                           : std::optional(nodes_.get_info(node_id).inode);
    directories_.forget_node(node_id, lookup_count);
    if (inode) anonymous_lookups_.remove_if_forgotten(node_id, *inode, nodes_);
  };
  if (request.header.opcode == FUSE_FORGET) {
    forget_node(request.header.nodeid, request.take_arguments<fuse_forget_in>().nlookup);
    return;
  }
  for (auto count = request.take_arguments<fuse_batch_forget_in>().count; count > 0; --count) {
    const auto forgotten = request.take_value<fuse_forget_one>();
    forget_node(forgotten.nodeid, forgotten.nlookup);
  }
}

}  // namespace poolfs::fuse
