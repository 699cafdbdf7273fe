#include "fs/inode/open_file.h"

#include <fcntl.h>

#include "fs/runtime/lease.h"

namespace poolfs {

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
  const PartitionIndex partition = context.layout.get_home_partition(inode.record.number);
  if (context.worker.connection.is_remote()) TRY(context.worker.connection.ensure_ready(partition));
  TRY(renew_expired_lease(context, partition));
  if (hazard_slot != nullptr && hazard_slot->partition != partition) {
    // An earlier attempt has found another inode.
    hazard_slot->inode.store(kNoInode, std::memory_order_release);
    volume.get_hazards().release_uncleared_slot(*std::exchange(hazard_slot, nullptr));
    context.txn.forget_stored_hazard();
  }
  if (hazard_slot == nullptr) hazard_slot = TRY(volume.get_hazards().acquire_slot(partition));
  hazard_slot->inode.store(inode.record.number, std::memory_order_release);
  TRY(context.host.raise_hazard_count(context.worker.connection, partition, hazard_slot->index));
  context.txn.stage_hazard(
      context.layout.get_hazard_slot(context.host.get_index(), hazard_slot->index, partition),
      to_integer(inode.record.number));
  return {};
}

}  // namespace poolfs
