// What the destruction of an open file releases.
#include <spdlog/spdlog.h>

#include "fs/inode/last_use.h"
#include "fs/lock/locks.h"
#include "fs/mount_support.h"
#include "fs/preallocation/reserved_blocks.h"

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
              volume.get_layout().get_hazard_slot(lease.host.get_index(), hazard_slot->index,
                                                  hazard_slot->partition),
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

void File::defer_release(uint64_t current_size) {
  // A deferred release keeps a removed file allocated until the next heartbeat. Above this size,
  // that could cause ENOSPC elsewhere.
  constexpr uint64_t kMaxDeferredSize = uint64_t{1} << 20;
  state_->is_release_deferred = state_->volume.get_profile().defers_release &&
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
