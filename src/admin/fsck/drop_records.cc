#include "admin/fsck/drop_records.h"

#include "fs/directory/names.h"
#include "fs/eviction/tree_usage.h"
#include "fs/inode/file_usage.h"

namespace poolfs {
namespace {

// Returns the entry of `slot` without reading its record.
Result<TableEntry> load_damaged_entry(Context& context, SlotIndex slot) {
  const uint64_t value = TRY(context.txn.load(context.layout.get_slot(slot)));
  TableEntry entry;
  entry.is_present = true;
  entry.position = get_slot_position(value);
  entry.slot = slot;
  entry.reference = RecordReference(value);
  // Only an overflow position needs the home bucket, from which it has a fixed distance.
  const Layout& layout = context.layout;
  const uint64_t distance = KeyHash().get_bucket(layout, entry.position);
  entry.hash = {.home_bucket = static_cast<uint64_t>(slot) / kWordsPerBucket,
                .partition = layout.get_partition(slot)};
  entry.hash.home_bucket =
      entry.hash.get_neighbor(layout, layout.get_partition_bucket_count() - distance);
  return entry;
}

// With only an extent node damaged, hosts can still change, link and free the inode.
Result<bool> has_slot_changed(Context& context, const SlotWord& inode_slot) {
  return TRY(context.txn.load_original(context.layout.get_slot(inode_slot.slot))) !=
         inode_slot.word;
}

// Stores an orphan without extents for `file`, so that reclamation frees its line and
// its extended attributes. The old record leaks for now: if the damage is in the word of `slot`,
// that refers to a unit which the inode does not own.
Result<void> replace_by_orphan(Context& context, const DamagedOrphan& file) {
  const auto& [inode, line, inode_slot] = file;
  const SlotIndex slot = inode_slot.slot;
  Transaction& txn = context.txn;
  InodeRecord orphan{.number = inode, .flags = kDeleting, .mode = S_IFREG, .line = line};
  const TableEntry attributes = TRY(find_entry(txn, {RecordKind::kExtendedAttributes, inode}));
  orphan.set_flag(kHasExtendedAttributes, attributes.is_present);
  TableEntry entry = TRY(load_damaged_entry(context, slot));
  entry.hash = KeyHash::compute(context.layout, {RecordKind::kInode, inode});
  const auto bytes = txn.build_table_record({get_bytes(orphan).first(orphan.get_stored_size())});
  TRY(store_entry(
      txn, entry,
      TRY(context.get_allocator(entry.hash.partition).write_record(bytes, Priority::kNormal)),
      bytes));
  TRY(invalidate_guard(txn, entry));  // The overwrite guard, since the file's blocks will be freed.
  return set_reclaim_bit(txn, slot, true);
}

Result<std::string> apply_step(Context& context, const DamagedName& name) {
  Inode directory = TRY(load_directory(context, name.directory));
  const PartitionIndex partition = context.layout.get_partition(name.slot);
  const DirectoryShard shard = TRY(enter_shard(context, directory, partition));
  const bool is_restored = name.base_inode != kNoInode;
  if (!is_restored) TRY(add_to_counts(context, shard, -1, 0));
  TableEntry entry = TRY(load_damaged_entry(context, name.slot));
  if (!name.hidden_base_name.empty()) {
    entry.hash = KeyHash::compute(
        context.layout, {RecordKind::kName, name.directory, name.hidden_base_name, partition});
    // Without an inode, this is a whiteout.
    Name replacement{.directory = name.directory,
                     .entry_name = name.hidden_base_name,
                     .inode = name.base_inode,
                     .partition = partition,
                     .entry = entry,
                     .listing_position = name.position};
    if (is_restored) {
      const InodeRecord record = TRY(load_inode(context, name.base_inode)).record;
      replacement.type = record.mode & S_IFMT;
      replacement.serial_number = record.get_serial_number();
    }
    TRY(count_record_changes(context, shard, 1, 1));
    TRY(replace_name_without_log(context, shard, replacement));
    return fmt::format("{} the damaged entry {:?} of directory {}",
                       is_restored ? "restored" : "removed", name.hidden_base_name,
                       to_integer(name.directory));
  }
  TRY(count_record_changes(context, shard, 0, 1));
  TRY(free_listing_slot(context, name.position));
  TRY(context.get_allocator().free_record(entry.reference));
  TRY(remove_entry(context.txn, entry));
  return fmt::format("removed a damaged entry of directory {}", to_integer(name.directory));
}

Result<std::string> apply_step(Context& context, const NameOfDamagedFile& file) {
  const NameRecord& record = file.record;
  Inode directory = TRY(load_directory(context, record.parent));
  Name name = TRY(find_name(context, directory, file.name));
  if (name.inode != record.inode || TRY(has_slot_changed(context, file.inode_slot)))
    return make_error(ErrorKind::kPreconditionFailed);
  TRY(remove_name(context, TRY(enter_shard(context, directory, name.partition)), name));
  TRY(context.txn.add_to_write_set(context.layout.get_slot(file.inode_slot.slot)));
  if (file.is_last_name)
    TRY(replace_by_orphan(context, {record.inode, record.serial_number - kFirstOverlaySerialNumber,
                                    file.inode_slot}));
  return fmt::format("removed entry {:?} of directory {}, whose inode is damaged", file.name,
                     to_integer(record.parent));
}

Result<std::string> apply_step(Context& context, const DamagedOrphan& file) {
  if (TRY(has_slot_changed(context, file.inode_slot)))
    return make_error(ErrorKind::kPreconditionFailed);
  TRY(replace_by_orphan(context, file));
  return fmt::format("removed inode {}, which is damaged and has no name", to_integer(file.inode));
}

Result<std::string> apply_step(Context& context, const ExcessLinks& links) {
  Inode inode = TRY(load_inode(context, links.inode));
  if (inode.record.link_count < links.count) return make_error(ErrorKind::kPreconditionFailed);
  inode.record.link_count -= links.count;
  // The lost names may have been the file's only ones in its cache tree.
  if (inode.record.link_count > 0 && inode.record.cache_tree != 0)
    TRY(store_has_verified_files(context, inode.record.cache_tree, false));
  TRY(store_inode(context, inode));
  return fmt::format("lowered the link count of inode {} to {}", to_integer(links.inode),
                     inode.record.link_count);
}

Result<std::string> apply_step(Context& context, const LeakedUnits& leak) {
  TRY(context.get_allocator().free_range(leak.heap, leak.units.first_unit, leak.units.count));
  return "";
}

}  // namespace

Result<std::string> apply_repair_step(Context& context, const RepairStep& step) {
  context.priority = Priority::kEmergency;
  return std::visit([&](const auto& arguments) { return apply_step(context, arguments); }, step);
}

}  // namespace poolfs
