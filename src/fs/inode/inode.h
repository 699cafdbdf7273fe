// Inodes, from the overlay or else from the base image.
#pragma once

#include <sys/stat.h>

#include "fs/runtime/volume.h"
#include "overlay/table.h"

namespace poolfs {

using InodeTimes = std::array<Timestamp, 3>;  // Indexed by InodeWord.

// An inode within one attempt. Changes take effect through store_inode().
struct Inode {
  InodeRecord record;
  std::span<const Extent> root;
  TableEntry entry;
  uint64_t content_version = 0;  // The transaction ID of its table slot, or 0 in the base image.
  bool is_sealed = false;
  bool is_pinned_by_image = false;  // It is a sealed subtree's top or ancestor.
  bool is_traversed = false;        // See kImageInodeTraversed.
  bool has_reclaim_bit = false;
  uint32_t image_serial_number = 0;  // Only in an attached image.
  StoredUsage stored_usage{};
  InodeTimes initial_times{};  // Until the inode is in the overlay and has a line.
  std::string_view name{};     // Only of a distributed directory.

  bool is_directory() const { return S_ISDIR(record.mode); }
  // See fs/inode/directory_copies.h.
  bool is_distributed() const { return record.is_distributed(); }
  bool is_in_overlay() const { return entry.is_present; }
  // Of the record, the line and the blocks. Meaningless for a sealed inode.
  PartitionIndex get_partition() const { return entry.hash.partition; }
  uint32_t get_serial_number() const {
    return image_serial_number != 0 ? image_serial_number : record.get_serial_number();
  }
};

// Fails with ESTALE if the inode has been freed. For a directory that the host knows to be
// distributed, returns the copy in `preferred_partition`. Otherwise the inode is in its home.
Result<Inode> load_inode(Context& context, InodeNumber number,
                         std::optional<PartitionIndex> preferred_partition = {});
// Like load_inode(), but may return attributes that must not be used yet (kInvalidating).
Result<Inode> load_unrecovered_inode(Context& context, InodeNumber number,
                                     std::optional<PartitionIndex> preferred_partition = {});
// Fails with ENOTDIR for another type.
Result<Inode> load_directory(Context& context, InodeNumber number,
                             std::optional<PartitionIndex> preferred_partition = {});
// Like load_unrecovered_inode(). `partition` is the inode's home, unless it is distributed.
Result<Inode> load_inode_in_partition(Context& context, InodeNumber number,
                                      PartitionIndex partition);
Result<Inode> decode_inode_entry(const Layout& layout, const TableEntry& entry);

// Returns an inode with one link that store_inode() will insert. `partition` is that of its name.
Result<Inode> create_inode(Context& context, PartitionIndex partition, uint32_t mode, uint32_t gid);
// Prefetches the words that store_inode() will load for `inode`, which is from create_inode().
void prefetch_new_inode(Context& context, const Inode& inode);
// Lets this attempt's commit fetch the words that the worker's next creation in `partition` will
// write.
void prefetch_next_inode(Context& context, PartitionIndex partition);
// Writes a new record. For a base inode this is the copy-up.
Result<void> store_inode(Context& context, Inode& inode);
// The part of store_inode() that writes one record, in which `suffix` follows the InodeRecord.
Result<void> store_inode_record(Context& context, Inode& inode, std::span<const std::byte> suffix);
// R9: if `inode` is an orphan, adds its table slot to the write set. A reclaimer may have scanned
// the hazard slots before this host set its own. Its transaction expects the old table slot, and
// now fails.
Result<void> invalidate_orphan(Context& context, const Inode& inode);

// Requires that `inode` is in the overlay.
inline PoolOffset get_inode_word(const Layout& layout, const Inode& inode, InodeWord word) {
  return get_word_address(layout.get_unit(Heap::kLine, inode.record.line), word);
}
// The inode's table slot. A copy of its record, extent nodes or blocks is valid if this word is
// unchanged afterwards (R3).
inline PoolOffset get_inode_slot(const Layout& layout, const Inode& inode) {
  return layout.get_slot(inode.entry.slot);
}

// The overwrite guard is the version word of the inode's home bucket. Every change except an append
// writes it if it unmaps a block that lies wholly below the size, frees an extent node or lowers
// the size. So a read of such blocks can validate this word instead of the inode's slot, and does
// not conflict with appends.
inline PoolOffset get_overwrite_guard(const Layout& layout, const Inode& inode) {
  return layout.get_bucket(inode.entry.hash.home_bucket);
}
inline Result<void> invalidate_overwrite_guard(Context& context, const Inode& inode) {
  if (!inode.is_in_overlay()) return {};
  return context.txn.add_to_write_set(get_overwrite_guard(context.layout, inode));
}

void prefetch_times(Context& context, const Inode& inode);
// Like prefetch_times(), but also fetches times that are cached. For a caller that returns or
// compares them.
void refresh_times(Context& context, const Inode& inode);
Result<InodeTimes> load_times(Context& context, const Inode& inode);
// Copies the inode up if need be.
Result<void> store_time(Context& context, Inode& inode, InodeWord word, Timestamp time);
// The pool time, which is no earlier than the change time of `inode`.
Result<Timestamp> get_next_change_time(Context& context, const Inode& inode);
Result<void> update_change_time(Context& context, Inode& inode);
// Sets the modification and change times to now, and the last-use time unless `inode` is a
// directory.
Result<void> update_modify_time(Context& context, Inode& inode);

// The attributes that the record holds.
Attributes get_partial_attributes(const Inode& inode);

}  // namespace poolfs
