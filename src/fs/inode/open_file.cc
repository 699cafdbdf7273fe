#include "fs/inode/open_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "fs/data/reserved_blocks.h"
#include "fs/inode/last_use.h"
#include "fs/inode/permissions.h"
#include "fs/lock/locks.h"
#include "fs/runtime/lease.h"

namespace poolfs {
namespace {

// What a file holds in the pool once its locks are released.
struct ClosedFile {
  // Fails only with a temporary error, and must then be called again.
  Result<void> release_resources(const std::stop_token& stop_token) const {
    if (has_reserved_blocks) {
      // Any other error is ignored: the file then keeps its spare blocks until it is truncated or
      // freed.
      Result<void> result = trim_spare_blocks(volume, inode);
      if (!result && is_temporary(result.error())) return result;
    }
    if (hazard_slot == nullptr) return {};
    save_pending_access(volume, stop_token, inode);
    hazard_slot->inode.store(kNoInode, std::memory_order_release);
    if (is_release_deferred) {
      volume.get_hazards().release_uncleared_slot(*hazard_slot);
      return {};
    }
    auto result =
        volume.run_with_worker(WorkerKind::kReader, stop_token, [this](const WorkerLease& lease) {
          auto write = PoolOperation::make_write(
              volume.get_layout().get_hazard_slot(lease.host.get_index(), hazard_slot->index),
              get_bytes(kNoInode));
          return lease.worker.connection.execute_private_writes({&write, 1});
        });
    // Another failure means that this incarnation has ended, and its hazard slots with it.
    if (!result && is_temporary(result.error())) return result;
    volume.get_hazards().release_slot(*hazard_slot);
    return {};
  }

  Volume& volume;
  InodeNumber inode;
  bool has_reserved_blocks;
  bool is_release_deferred;
  HazardSlot* hazard_slot;
};

}  // namespace

bool OpenFile::is_readable() const {
  return (flags & O_PATH) == 0 && (flags & O_ACCMODE) != O_WRONLY;
}

bool OpenFile::is_writable() const {
  return (flags & O_PATH) == 0 && (flags & O_ACCMODE) != O_RDONLY;
}

Result<void> OpenFile::protect_inode(Context& context, const Inode& inode) {
  if (inode.is_sealed) return {};
  if (inode.record.get_eviction_mark() != 0) {
    return context.request_retry_action(RetryAction::kClearEvictionMark, inode.record.number);
  }
  TRY(invalidate_orphan(context, inode));
  // With cached words, an open can get here without having sent a batch. Wait for the server before
  // taking a hazard slot: none can be cleared during an outage, so failed opens would use them all
  // up.
  if (context.worker.connection.is_remote()) TRY(context.worker.connection.ensure_ready());
  TRY(renew_expired_lease(context));
  if (hazard_slot == nullptr) hazard_slot = TRY(volume.get_hazards().acquire_slot());
  hazard_slot->inode.store(inode.record.number, std::memory_order_release);
  TRY(context.host.raise_hazard_count(context.worker.connection, hazard_slot->index));
  context.txn.stage_hazard(
      context.layout.get_hazard_slot(context.host.get_index(), hazard_slot->index),
      to_integer(inode.record.number));
  return {};
}

Result<Inode> load_open_file(Context& context, OpenFile& file) {
  auto inode = load_inode(context, file.get_inode_number());
  if (!inode) return inode;
  if (!S_ISREG(inode->record.mode)) return make_error(inode->is_directory() ? EISDIR : EINVAL);
  TRY(check_handle_locks(context, file));
  return inode;
}

Result<Inode> load_mutable_file(Context& context, OpenFile& file) {
  auto inode = load_open_file(context, file);
  if (inode) TRY(check_mutable(*inode));
  return inode;
}

void File::defer_release(uint64_t current_size) {
  // A deferred release keeps a removed file allocated until the next heartbeat. Above this size,
  // that could cause ENOSPC elsewhere.
  constexpr uint64_t kMaxDeferredSize = uint64_t{1} << 20;
  state_->is_release_deferred = state_->volume.is_remote() &&
                                std::max(state_->attributes.size, current_size) <= kMaxDeferredSize;
}

OpenFile::~OpenFile() {
  read_ahead.reset();
  record_close(*this);
  if (lock_incarnation != 0) {
    if (const auto result = release_handle_locks(*this); !result) {
      spdlog::warn("cannot release the locks of inode {}: {}", to_integer(get_inode_number()),
                   describe_error(result.error()));
    }
  }
  const ClosedFile file{volume, get_inode_number(), has_reserved_blocks, is_release_deferred,
                        hazard_slot};
  if (!file.release_resources({})) {
    volume.defer_cleanup(std::bind_front(&ClosedFile::release_resources, file));
  }
}

}  // namespace poolfs
