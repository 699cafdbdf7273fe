#include "admin/fsck/correct_records.h"

#include "format/checksums.h"
#include "fs/directory/listing_pages.h"

namespace poolfs {
namespace {

class RecordCorrector {
 public:
  RecordCorrector(Worker& worker, SlotIndex slot)
      : txn_(worker.txn),
        allocator_(*worker.allocator),
        layout_(txn_.get_layout()),
        slot_(layout_.get_slot(slot)) {}

  Result<bool> correct_entry(bool corrects_nodes) {
    const uint64_t value = TRY(txn_.load(slot_));
    if (value == 0) return false;
    const std::span<std::byte> record = TRY(copy_record(slot_, value));
    if (verify_record(layout_, record)) {
      const EntryKey key = TRY(decode_key(record));
      if (key.kind != RecordKind::kInode) return false;
      const InodeRecord inode = TRY(decode_inode(layout_, record)).record;
      if (S_ISDIR(inode.mode) && !inode.has_flag(kDeleted)) return correct_shard_table(inode);
      if (!corrects_nodes ||
          !TRY(correct_children(record.subspan(inode.get_stored_size()), inode.tree_height)))
        return false;
      set_record_checksum(layout_, record);
      // The overwrite guard, since extent nodes are freed.
      TRY(txn_.add_to_write_set(layout_.get_bucket(KeyHash::compute(layout_, key).home_bucket)));
    } else if (!correct_record(record)) {
      return false;
    }
    const uint64_t reference = TRY(replace_record(value, record)).get_value();
    if (TRY(decode_key(record)).kind == RecordKind::kName) {
      const NameRecord name = TRY(decode_name(record)).record;
      const PoolOffset page = TRY(locate_unit(layout_, Heap::kPage, name.listing_page));
      TRY(txn_.store(get_page_slot(page, name.listing_slot), kHasRecord | reference));
    }
    TRY(txn_.store(slot_, get_slot_tag(value) << RecordReference::kBitCount | reference));
    return true;
  }

 private:
  Result<std::span<std::byte>> copy_record(PoolOffset guard, uint64_t reference) {
    return txn_.build_record({TRY(txn_.copy_record(guard, RecordReference(reference)))});
  }

  // The copy stays in its heap, so this works on a full pool (R8).
  Result<RecordReference> replace_record(uint64_t reference, std::span<const std::byte> record) {
    const RecordReference old_reference(reference);
    TRY(allocator_.free_record(old_reference));
    return allocator_.get_partition(layout_.get_partition(slot_))
        .write_record(record, Priority::kEmergency, old_reference.get_heap());
  }

  Result<bool> correct_shard_table(const InodeRecord& directory) {
    const PoolOffset address =
        get_word_address(layout_.get_unit(Heap::kLine, directory.line), kShardTableWord);
    const uint64_t value = TRY(txn_.load(address));
    if (value == 0) return false;
    const std::span<std::byte> table = TRY(copy_record(address, value));
    if (verify_referenced_record(layout_, value, table) || !correct_referenced_record(value, table))
      return false;
    const RecordReference reference = TRY(replace_record(value, table));
    TRY(txn_.store(address, kHasRecord | make_checked_reference(layout_, reference, table)));
    return true;
  }

  // Corrects one extent node below `node`, replaces the nodes in between, and updates `node`.
  Result<bool> correct_children(std::span<std::byte> node, uint32_t height) {
    if (height == 0) return false;
    const std::span<const Extent> entries = TRY(decode_extents(layout_, node, height));
    for (size_t index = 0; index < entries.size(); ++index) {
      const uint64_t target = entries[index].target;
      const std::span<std::byte> child = TRY(copy_record(slot_, target));
      const bool is_changed = verify_referenced_record(layout_, target, child)
                                  ? TRY(correct_children(child, height - 1))
                                  : correct_referenced_record(target, child);
      if (!is_changed) continue;
      TRY(decode_extents(layout_, child, height - 1));
      const uint64_t new_target =
          make_checked_reference(layout_, TRY(replace_record(target, child)), child);
      copy_bytes(get_bytes(new_target),
                 node.subspan(index * sizeof(Extent) + offsetof(Extent, target)));
      return true;
    }
    return false;
  }

  Transaction& txn_;
  Allocator& allocator_;
  const Layout& layout_;
  const PoolOffset slot_;
};

}  // namespace

Result<bool> correct_one_record(Worker& worker, SlotIndex slot, bool corrects_nodes) {
  return RecordCorrector(worker, slot).correct_entry(corrects_nodes);
}

}  // namespace poolfs
