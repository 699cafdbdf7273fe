// The space and the write-back of a writable memory mapping.
#include <algorithm>

#include "fs/data/file_data.h"
#include "fs/lock/load_open_file.h"
#include "fs/lock/locks.h"
#include "fs/mount_support.h"
#include "fs/preallocation/reserved_blocks.h"

namespace poolfs {
namespace {

// Returns the stores in the `size` bytes from index `start`.
MappedStores select_dirty_range(const MappedStores& stores, size_t start, size_t size) {
  return {stores.offset + start, stores.original.subspan(start, size),
          stores.modified.subspan(start, size)};
}

// Drops the unchanged bytes at both ends.
MappedStores trim_dirty_range(const MappedStores& stores) {
  const auto& [offset, original, modified] = stores;
  const size_t start = std::ranges::mismatch(original, modified).in1 - original.begin();
  size_t end = original.size();
  while (end > start && original[end - 1] == modified[end - 1]) --end;
  return select_dirty_range(stores, start, end - start);
}

Result<void> flush_dirty_pages(OpenFile& file, const Caller& caller,
                               const MappedStores& untrimmed_range,
                               std::span<OpenFile* const> lock_holders) {
  const MappedStores stores = trim_dirty_range(untrimmed_range);
  if (stores.modified.empty()) return {};
  VersionChange change;
  TRY(run_write(file, caller, [&](Context& context, BlockRange& blocks) -> Result<size_t> {
    Inode inode = TRY(load_mutable_file(context, file));
    for (OpenFile* holder : lock_holders) TRY(check_handle_locks(context, *holder));
    TRY(check_program_change(context, inode));
    change = {inode.content_version, inode.content_version};
    // The read ends at the file's size, so stores beyond it are dropped, as if they had preceded
    // the truncation.
    auto bytes = context.txn.allocate_bytes(stores.modified.size());
    bytes = bytes.first(TRY(read_data(context, inode, stores.offset, bytes)));
    if (bytes.empty()) return 0;
    for (size_t index = 0; index < bytes.size(); ++index) {
      const std::byte modified = stores.modified[index];
      bytes[index] = modified != stores.original[index] ? modified : bytes[index];
    }
    blocks = get_block_range(stores.offset, stores.offset + bytes.size());
    const BlockUsage old_usage = get_block_usage(context, inode);
    TRY(write_data(context, inode, stores.offset, bytes));
    TRY(extend_spare_blocks(context, inode, old_usage));
    TRY(store_inode(context, inode));
    TRY(update_modify_time(context, inode));
    change.to = inode.content_version;
    return bytes.size();
  }));
  file.advance_version(change);
  return {};
}

}  // namespace

Result<size_t> MountSupport::read_mapped_range(File& file, const Caller& caller, uint64_t offset,
                                               std::span<std::byte> buffer,
                                               const File* lock_holder) {
  if (!file.state_->is_readable() || !file.state_->is_writable()) return make_error(EBADF);
  if (buffer.size() > kMaxAtomicWriteSize) return make_error(EINVAL);
  BlockRange unreserved_blocks;
  const auto read_and_check = [&](Context& context) -> Result<size_t> {
    const Inode inode = TRY(load_open_file(context, *file.state_));
    if (lock_holder != nullptr) TRY(check_handle_locks(context, *lock_holder->state_));
    // Check the reservation before reading. The read may restrict the validation to ignore appends,
    // after which an append could free an extent node that this check copies.
    const uint64_t size =
        std::min<uint64_t>(buffer.size(), inode.record.size - std::min(inode.record.size, offset));
    unreserved_blocks = get_block_range(offset, offset + size);
    if (size == 0 || TRY(is_range_reserved(context, *file.state_, inode, unreserved_blocks))) {
      unreserved_blocks = {};
    }
    return read_open_file(context, *file.state_, inode, offset, buffer);
  };
  const size_t size = TRY(file.state_->volume.run(caller, Access::kRead, read_and_check));
  if (unreserved_blocks.first == unreserved_blocks.end) return size;
  BlockReserver reserver(*file.state_, caller, ReservationLifetime::kMapping);
  const Result<void> result = reserver.reserve_range(unreserved_blocks);
  if (result) reserver.keep_blocks();
  // The mapping of an immutable file needs no blocks, and must still serve loads.
  if (!result && result.error().code != EPERM) return tl::make_unexpected(result.error());
  return size;
}

Result<void> MountSupport::save_mapped_stores(File& file, const Caller& caller,
                                              const MappedStores& stores,
                                              std::span<const std::shared_ptr<File>> lock_holders) {
  if (!file.state_->is_writable()) return make_error(EBADF);
  const size_t size = stores.modified.size();
  if (size != stores.original.size() || size > kMaxAtomicWriteSize) return make_error(EINVAL);
  std::vector<OpenFile*> holders;
  for (const auto& holder : lock_holders) holders.push_back(holder->state_.get());
  Result<void> result = flush_dirty_pages(*file.state_, caller, stores, holders);
  if (result || result.error().code != ENOSPC) return result;
  // On a full pool, the spare blocks cover kOverwriteBlockCount blocks at a time. An unaligned part
  // touches one block more than its size.
  constexpr size_t kPartSize = (kOverwriteBlockCount - 1) * kBlockSize;
  for (size_t start = 0; start < size; start += kPartSize) {
    TRY(flush_dirty_pages(*file.state_, caller,
                          select_dirty_range(stores, start, std::min(size - start, kPartSize)),
                          holders));
  }
  return {};
}

}  // namespace poolfs
