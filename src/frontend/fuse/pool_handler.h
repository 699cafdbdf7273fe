#pragma once

#include <thread>

#include "frontend/fuse/dentry_cache/lookup_shortcuts.h"
#include "frontend/fuse/dentry_cache/submount_monitor.h"
#include "frontend/fuse/lock/closing_tasks.h"
#include "frontend/fuse/lock/confirmed_locks.h"
#include "frontend/fuse/lock/directory_locks.h"
#include "frontend/fuse/lock/lock_owners.h"
#include "frontend/fuse/lock/lock_waiters.h"
#include "frontend/fuse/page_cache/file_cache.h"
#include "frontend/fuse/page_cache/mapped_reads.h"
#include "frontend/fuse/protocol/request.h"
#include "frontend/fuse/requests/successor_claim.h"
#include "frontend/fuse/session/kernel_mount.h"
#include "frontend/fuse/session/remount_monitor.h"
#include "frontend/fuse/tables/anonymous_lookups.h"
#include "frontend/fuse/tables/handle_table.h"
#include "frontend/fuse/tables/node_table.h"
#include "frontend/fuse/tables/retry_inode_references.h"
#include "frontend/fuse/tables/thread_table.h"
#include "frontend/fuse/tables/write_tokens.h"
#include "frontend/kernel_files.h"
#include "poolfs/file_system.h"

namespace poolfs {
struct ImageRecord;
}

namespace poolfs::fuse {

class ImageHolds;

// Answers FUSE requests from a FileSystem.
class PoolHandler final : public RequestHandler, public KernelFiles {
 public:
  // `file_system` and `mount` must outlive the handler.
  // `root` holds the attributes of kRootInode.
  PoolHandler(FileSystem& file_system, const Attributes& root, const KernelMount& mount);
  ~PoolHandler() override;

  Reply handle_request(Request& request) override;
  bool can_block(uint32_t opcode) const override;

  // The first lookup of the hidden directory needs the root's lock. A link() can hold that while it
  // waits for a call that waits for a refresh. After a failure, a refresh makes that lookup.
  void cache_node_directory() {
    std::ignore = client_.resolve_path({make_node_name(kNodeDirectoryId)}, {});
  }

  size_t count_nodes() { return nodes_.count_nodes(); }
  InodeNumber get_inode(uint64_t node_id) { return nodes_.get_info(node_id).inode; }

  bool has_mappings() override {
    return file_cache_.has_mappings() || file_cache_.has_failed_stores();
  }
  bool is_file_open(InodeNumber inode) override {
    const auto file = nodes_.find_file(static_cast<uint64_t>(inode));
    return file && (file->handle_count > 0 || file->has_mapping);
  }

 private:
  // A request, with its caller and the inode of its node.
  struct RequestContext {
    Request& request;
    Caller caller;
    NodeInfo node;
    // These precede every access to the pool for this request.
    CachedSize::Clock::time_point start_time;
    DentryMirror::Version rename_version;
    std::optional<Error> deferred_error{};  // Of the LOOKUP that returned the node.
    UnverifiedNames unverified_names{};     // Those that have led to the request's directories.
    bool follows_lookup = false;  // The thread's previous request on the node was its LOOKUP.
    // Likewise for a directory, and no lookup has given the kernel another parent for it since.
    bool follows_directory_reply = false;
    bool may_be_last_attempt = false;  // The kernel may not repeat the call after an ESTALE.

    BindingKey take_name() const { return {request.header.nodeid, request.take_name()}; }
    Caller make_creator(uint32_t umask) const {
      Caller creator = caller;
      creator.umask = umask;
      return creator;
    }
  };

  static Caller make_caller(const Request& request);
  Reply route_call(const RequestContext& context);
  void forget_nodes(Request& request);
  void continue_system_call(RequestContext& context);
  void track_applied_replies(const Request& request);
  bool is_own_request(const RequestContext& context) const {
    return client_.is_own_thread(context.request.header.pid);
  }

  // housekeeping.cc
  void run_housekeeping(const std::stop_token& stop_token);
  void drop_idle_nodes(size_t& busy_node_count);
  void run_unmount_detection(const std::stop_token& stop_token);
  void run_mapping_updates(const std::stop_token& stop_token);
  void run_kernel_updates(const std::stop_token& stop_token);
  Result<void> update_open_file(FileNode& file, const std::stop_token& stop_token);

  // image_retirement.cc
  void run_image_updates(const std::stop_token& stop_token);
  Result<void> drop_retiring_images(const std::stop_token& stop_token);
  Result<void> drop_idle_image(const ImageRecord& image, const std::stop_token& stop_token);

  // lookup_requests.cc
  Reply look_up_name(const RequestContext& context);
  Reply look_up_node(const RequestContext& context, const BindingKey& key);
  Result<Attributes> find_child(const RequestContext& context, const BindingKey& key,
                                std::optional<Attributes>& parent);
  Result<bool> is_name_cacheable(const RequestContext& context, const Attributes& child,
                                 std::optional<Attributes> parent);
  Attributes report_lookup(const RequestContext& context, uint64_t node_id, Attributes attributes);
  Attributes add_pending_link(const RequestContext& context, uint64_t node_id,
                              Attributes attributes);
  // These count one lookup. With `needs_alias`, a directory gets a new preferred node.
  DentryMirror::Binding bind_node(const RequestContext& context, const BindingKey& key,
                                  const Attributes& attributes,
                                  DentryMirror::Clock::time_point load_time,
                                  bool needs_alias = false);
  std::shared_ptr<FileNode> add_lookup(const RequestContext& context, uint64_t node_id,
                                       const Attributes& attributes);

  // failed_lookups.cc
  Reply reply_to_failed_lookup(const RequestContext& context, const BindingKey& key,
                               const Error& error);
  Error choose_lookup_error(const RequestContext& context, const BindingKey& key,
                            const Error& error);
  Result<void> verify_directory_names(RequestContext& context);

  // rename_lookups.cc
  bool is_rename_source_moved(const RequestContext& context, const BindingKey& key,
                              const Attributes& child);
  bool is_anonymous_source_moved(const RequestContext& context, const BindingKey& key,
                                 const Attributes& child);
  bool is_other_link(const RequestContext& context, const BindingKey& key, const FoundName& name);
  Result<void> probe_parent_lock(const RequestContext& context);
  Result<void> refuse_rename_alias(const RequestContext& context, FileNode* file);

  // directory_moves.cc
  bool probe_name(const RequestContext& context, const BindingKey& key);
  bool is_in_subtree(const RequestContext& context, uint64_t node_id, InodeNumber directory);
  uint64_t find_refused_node(const RequestContext& context, const BindingKey& key,
                             InodeNumber directory);
  void wait_for_replies(const RequestContext& context, const DentryMirror::Overlap& overlap);
  Result<Attributes> find_child_in_order(const RequestContext& context, const BindingKey& key,
                                         std::optional<Attributes>& parent,
                                         DentryMirror::Clock::time_point& load_time);

  // sticky_protection.cc
  Result<void> check_sticky_protection(const RequestContext& context, const char* protection_name);
  Result<std::optional<int>> find_sticky_level(const RequestContext& context, uint64_t parent_id,
                                               uint32_t owner);
  bool is_name_gone(const RequestContext& context, const FoundName& name);
  void record_sticky_level(const RequestContext& context, const BindingKey& key,
                           const Attributes& child, std::optional<int> min_level);

  // name_requests.cc
  Reply reply_with_entry(const RequestContext& context, const BindingKey& key,
                         const Attributes& attributes);
  Reply make_directory(const RequestContext& context);
  Reply make_node(const RequestContext& context);
  Reply make_symlink(const RequestContext& context);
  Reply link_inode(const RequestContext& context);
  Reply link_replaced_file(const RequestContext& context, uint64_t source_id, const BindingKey& key,
                           Error error);
  Reply remove_entry(const RequestContext& context);
  void record_link_removal(const RequestContext& context, const BindingKey& key);
  std::vector<InodeNumber> take_found_directories(const RequestContext& context,
                                                  const BindingKey& key);
  Result<void> remove_found_directory(
      const RequestContext& context, std::vector<InodeNumber> directories,
      const std::function<Result<void>(std::optional<InodeNumber>)>& remove);
  Result<void> save_published_file(const RequestContext& context, InodeNumber inode,
                                   FileNode* file);
  Result<void> save_named_file(const RequestContext& context, const BindingKey& key);
  Reply rename_entry(const RequestContext& context, uint64_t target_parent_id, uint32_t flags);

  // inode_requests.cc
  Reply get_attributes(const RequestContext& context);
  void prepare_lookup_reply(const RequestContext& context, FileNode& file,
                            const Attributes& attributes);
  Result<bool> prepare_status_reply(const RequestContext& context, FileNode& file,
                                    const Attributes& attributes, bool has_handle);
  Result<void> repair_path(const RequestContext& context, DentryMirror::Version version = {});
  Reply set_attributes(const RequestContext& context);
  Result<Attributes> truncate_to_zero(const RequestContext& context, FileNode& file,
                                      AttributeUpdate update);
  Result<Attributes> truncate_handle(const RequestContext& context, Handle& handle,
                                     AttributeUpdate update);
  Reply check_access(const RequestContext& context);
  Reply read_symlink(const RequestContext& context);

  // control_requests.cc
  Reply run_ioctl(const RequestContext& context);
  // For a LOOKUP, UNLINK or RMDIR. Returns nothing unless `name` is a RemovalName.
  std::optional<Reply> answer_removal_name(const RequestContext& context, std::string_view name);
  bool has_removal_rights(const RequestContext& context, uint64_t token);
  Result<void> check_submounts(const RequestContext& context, unsigned request,
                               std::string_view name);

  // attribute_requests.cc
  static bool is_unsupported_attribute_query(Request& request);
  Reply get_extended_attribute(const RequestContext& context);
  Reply list_extended_attributes(const RequestContext& context);
  Reply set_extended_attribute(const RequestContext& context);

  // unpin_request.cc
  Result<void> unpin_directory(const RequestContext& context, std::string_view name);
  Result<void> drop_pinned_names(const RequestContext& context, InodeNumber directory);
  void restore_pinned_names(InodeNumber directory);
  void look_up_dropped_name(uint64_t parent_id, const std::string& name);

  // file_requests.cc
  Reply open_file(const RequestContext& context);
  Reply create_file(const RequestContext& context);
  Result<fuse_open_out> add_file_handle(File file, std::shared_ptr<FileNode> node, uint32_t flags);
  Reply read_file(const RequestContext& context);
  Reply seek_file(const RequestContext& context);
  Reply release_handle(const RequestContext& context);

  // write_requests.cc
  Reply write_file(const RequestContext& context);
  Result<size_t> write_in_order(const RequestContext& context, Handle& handle,
                                const fuse_write_in& arguments,
                                std::optional<UninvalidatedExtension>& extension);
  Result<void> wait_for_earlier_parts(const RequestContext& context, FileNode& file,
                                      const fuse_write_in& arguments);
  Result<size_t> write_or_append(const RequestContext& context, Handle& handle,
                                 const fuse_write_in& arguments,
                                 std::unique_lock<std::timed_mutex>& append_lock,
                                 bool& is_appended);
  Reply sync_file(const RequestContext& context);
  Reply allocate_range(const RequestContext& context);
  Reply copy_range(const RequestContext& context);
  void invalidate_changed_pages(const RequestContext& context, FileNode& file, uint64_t offset,
                                uint64_t size);

  // directory_requests.cc
  Reply open_directory(const RequestContext& context);
  Reply read_directory(const RequestContext& context);

  // lock_requests.cc
  Reply find_conflicting_lock(const RequestContext& context);
  Reply set_lock(const RequestContext& context, bool should_wait);
  void defer_lock_request(Request& request, uint64_t handle_id, const FileLock& lock);
  Reply finish_locking(uint64_t handle_id, const FileLock& lock, const PrepareWait& prepare_wait);
  Reply flush_file(const RequestContext& context);
  Result<void> release_closed_locks(const std::shared_ptr<Handle>& handle, const Caller& caller,
                                    std::optional<uint64_t> record_lock_owner,
                                    bool ends_record_locks, const PrepareWait& prepare_wait);
  // Keeps `handle` open, with its locks, until the stores of all mappings are saved.
  void defer_lock_release(const Request& request, const std::shared_ptr<Handle>& handle);
  // Fails with EIO if `owner` holds an fcntl lock on the file of `handle` through another handle
  // that has a broken lock. Checks nothing unless `handle` has set a lock.
  Result<void> check_owner_locks(Handle& handle, uint64_t owner, const Caller& caller);
  Result<void> mark_locks_closing(Handle& handle, const Caller& caller);

  FileSystem& file_system_;
  const KernelMount& mount_;
  const int device_;
  const bool has_kernel_permissions_;
  const bool is_remote_;
  // It outlives `client_`, whose private mount keeps the superblock alive.
  const std::unique_ptr<ImageHolds> image_holds_;
  NodeTable nodes_;
  DentryMirror directories_{nodes_};
  SubmountMonitor submount_monitor_{file_system_, directories_, mount_.get_device_number()};
  ThreadTable threads_;
  AnonymousLookups anonymous_lookups_;
  LookupShortcuts shortcuts_;
  LoopbackClient client_;
  std::atomic<uint64_t> node_directory_lookup_count_ = 0;  // Of the hidden directory of `client_`.
  FileCache file_cache_;
  MappedReads mapped_reads_;
  DentryRevalidator paths_{file_system_, nodes_, directories_, client_};
  DirectoryLocks directory_locks_{file_system_, client_, directories_, paths_, file_cache_};
  HandleTable handles_;
  LockOwners lock_owners_;
  ConfirmedLocks confirmed_locks_;
  LockWaiters lock_waiters_;
  ClosingTasks closing_tasks_{file_system_};
  WriteTokens write_tokens_;
  RetryInodeReferences retry_inode_references_;
  SuccessorClaim successor_claim_;
  RemountMonitor remount_monitor_;
  const size_t max_idle_node_count_;
  std::jthread housekeeping_thread_;
  std::jthread update_thread_;
  std::jthread unmount_thread_{std::bind_front(&PoolHandler::run_unmount_detection, this)};
  std::jthread mapping_thread_{std::bind_front(&PoolHandler::run_mapping_updates, this)};
  std::jthread image_thread_{std::bind_front(&PoolHandler::run_image_updates, this)};
};

// The reply to a request that returns no data.
inline Reply make_empty_reply(const Result<void>& result) {
  return result.map([] { return size_t{0}; });
}

}  // namespace poolfs::fuse
