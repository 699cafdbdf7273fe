#pragma once

#include <thread>

#include "fuse/handle_table.h"
#include "fuse/lock_owners.h"
#include "fuse/node_table.h"
#include "fuse/retry_guard.h"
#include "fuse/transport/kernel_mount.h"
#include "fuse/transport/request.h"
#include "fuse/write_tokens.h"
#include "poolfs/file_system.h"

namespace poolfs::fuse {

// Answers FUSE requests from a FileSystem, nearly always with one library call each.
class PoolHandler final : public RequestHandler {
 public:
  // `file_system` and `mount` must outlive the handler.
  // `root` holds the attributes of kRootInode.
  PoolHandler(FileSystem& file_system, const Attributes& root, const KernelMount& mount);

  Reply handle_request(Request& request) override;
  bool can_block(uint32_t opcode) const override;

  size_t count_nodes() { return nodes_.count_nodes(); }

 private:
  // A request, with its caller and the inode of its node.
  struct Call {
    Request& request;
    Caller caller;
    NodeInfo node;

    BindingKey take_name() const { return {request.header.nodeid, request.take_name()}; }
  };

  Reply route_call(const Call& call);
  void forget_nodes(Request& request);
  void run_housekeeping(const std::stop_token& stop_token);

  // name_requests.cc
  Reply look_up_name(const Call& call);
  Result<void> check_intended_access(const Call& call, const Attributes& child);
  Result<bool> is_name_cacheable(const Call& call, const Attributes& child);
  Reply reply_with_entry(const Call& call, const BindingKey& key, const Attributes& attributes);
  Reply make_directory(const Call& call);
  Reply make_node(const Call& call);
  Reply make_symlink(const Call& call);
  Reply link_inode(const Call& call);
  Reply remove_entry(const Call& call);
  Reply rename_entry(const Call& call, uint64_t target_parent_id, uint32_t flags);

  // inode_requests.cc
  Reply set_attributes(const Call& call);
  Reply read_symlink(const Call& call);

  // control_requests.cc
  Reply run_ioctl(const Call& call);
  Reply register_write_token(const Call& call);

  // file_requests.cc
  Reply open_file(const Call& call);
  Reply create_file(const Call& call);
  fuse_open_out add_file_handle(File file);
  static Reply read_file(const Call& call);
  static Reply write_file(const Call& call);
  static Reply allocate_range(const Call& call);
  static Reply seek_file(const Call& call);
  static Reply copy_range(const Call& call);
  Reply release_handle(const Call& call);

  // directory_requests.cc
  Reply open_directory(const Call& call);
  Reply read_directory(const Call& call);

  // lock_requests.cc
  static Reply find_conflicting_lock(const Call& call);
  Reply set_lock(const Call& call, bool should_wait);
  Reply flush_file(const Call& call);

  FileSystem& file_system_;
  const int device_;
  const bool has_kernel_permissions_;
  const bool is_remote_;
  NodeTable nodes_;
  HandleTable handles_;
  LockOwners lock_owners_;
  WriteTokens write_tokens_;
  RetryGuard retry_guard_;
  std::jthread housekeeping_thread_;
};

// The reply to a request that returns no data.
inline Reply make_empty_reply(const Result<void>& result) {
  return result.map([] { return size_t{0}; });
}

}  // namespace poolfs::fuse
