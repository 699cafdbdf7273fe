#include "fs/directory/names.h"

#include "fs/directory/placement.h"
#include "fs/directory/retained_names.h"
#include "fs/inode/attached_image.h"
#include "fs/inode/file_usage.h"
#include "fs/inode/permissions.h"
#include "host/worker/removal_log.h"
#include "txn/read_cache/recent_word.h"

namespace poolfs {
namespace {

Result<std::optional<ImageEntry>> find_base_entry(Context& context, const Name& name) {
  if (!is_base_inode(name.directory)) return std::nullopt;
  if (get_image_index(name.directory) != 0) [[unlikely]] {
    return TRY(AttachedImage::open(context, name.directory))
        .find_entry(name.directory, name.entry_name);
  }
  ReconnectingConnection& connection = context.worker.connection;
  const ImageInode directory = TRY(context.volume.read_base_inode(connection, name.directory));
  if (directory.entry_count == 0) return std::nullopt;
  return context.get_image().find_entry(connection, directory, name.entry_name);
}

// Requires that name.entry is present.
Result<void> decode_name_entry(Name& name) {
  const NameRecord record = TRY(decode_name(name.entry.record)).record;
  name.inode = record.inode;
  name.type = uint32_t{record.type} << kTypeShift;
  name.serial_number = record.serial_number;
  name.listing_position = {record.listing_page, record.listing_slot};
  return {};
}

// A name of an overflowed directory is in the home partition or in its hashed one. Every insertion
// writes the bucket version of the latter, which keeps the name unique (R5).
Result<void> find_overflowed_name(Context& context, Name& name, DependentReadScope read_scope) {
  EntryKey key{RecordKind::kName, name.directory, name.entry_name};
  const TableEntry home_entry =
      TRY(find_entry(context.txn, key, std::min(read_scope, DependentReadScope::kRemoval)));
  name.entry = home_entry;
  if (!home_entry.is_present) {
    key.partition = name.partition;
    name.entry =
        TRY(find_entry(context.txn, key, std::min(read_scope, DependentReadScope::kRemoval)));
  }
  if (!name.entry.is_present && context.txn.get_worker() &&
      (context.layout.places_inodes_at_random()
           ? context.worker.connection.generate_random() % 2 == 0
           : context.get_allocator().should_move_name(name.partition, home_entry.hash.partition))) {
    name.hashed_bucket_version = context.layout.get_bucket(name.entry.hash.home_bucket);
    name.entry = home_entry;
  }
  name.partition = name.entry.hash.partition;
  return {};
}

Result<void> update_counts(Context& context, const DirectoryShard& shard, Name& name,
                           InodeNumber inode, uint32_t type, uint32_t serial_number) {
  const int entry_count = int{inode != kNoInode} - int{name.exists()};
  const int subdirectory_count = int{S_ISDIR(type)} - int{S_ISDIR(name.type)};
  name.inode = inode;
  name.type = type;
  name.serial_number = serial_number;
  return add_to_counts(context, shard, entry_count, subdirectory_count);
}

SlotIndex get_slot_hint(const Inode& inode) {
  return inode.is_in_overlay() ? inode.entry.slot : SlotIndex{0};
}

// Writes the record for name.inode, at name.listing_position.
Result<void> write_name_record(Context& context, const DirectoryShard& shard, Name& name,
                               Priority priority = Priority::kNormal) {
  const NameRecord record{.parent = name.directory,
                          .name_length = static_cast<uint8_t>(name.entry_name.size()),
                          .type = static_cast<uint8_t>(name.type >> kTypeShift),
                          .listing_slot = static_cast<uint8_t>(name.listing_position.slot),
                          .listing_page = name.listing_position.page,
                          .inode = name.inode,
                          .insert_version = shard.version,
                          .serial_number = name.serial_number};
  const auto bytes = context.txn.build_table_record(
      {get_bytes(record), std::as_bytes(std::span(name.entry_name))});
  const RecordReference reference =
      TRY(context.get_allocator(name.entry.hash.partition).write_record(bytes, priority));
  if (bytes.size() <= kInodeSlotHintOffset) {
    const auto hint = context.txn.allocate_bytes(sizeof(uint32_t));
    copy_bytes(get_bytes(static_cast<uint32_t>(name.inode_slot)), hint);
    context.txn.stage_write(TRY(reference.locate(context.layout)) + kInodeSlotHintOffset, hint);
  }
  TRY(store_listing_slot(context, name.listing_position, reference));
  if (name.hashed_bucket_version) TRY(context.txn.add_to_write_set(*name.hashed_bucket_version));
  return store_entry(context.txn, name.entry, reference, bytes);
}

// Keeps the record of `name` available to the listings whose snapshot version precedes its removal.
Result<void> log_name_removal(Context& context, const DirectoryShard& shard, const Name& name) {
  TRY(retain_name(context, name, shard.version));
  return append_to_removal_log(context.worker, name.entry.reference, name.directory, shard.version);
}

// True for some of the insertions into a local directory whose partition is overfull.
Result<bool> should_check_overflow(Context& context, const DirectoryShard& shard,
                                   const Name& name) {
  constexpr int64_t kCheckPeriod = 8;
  if (!context.layout.is_partitioned() || shard.subdirectory_count_word) return false;
  if (context.layout.places_inodes_at_random())
    return context.worker.connection.generate_random() % kCheckPeriod == 0;
  const Allocator& allocator = context.get_allocator();
  const bool takes_block =
      Allocator::get_record_heap(sizeof(NameRecord) + name.entry_name.size()) == Heap::kData;
  if (!allocator.has_excess_entries(name.partition) &&
      !(takes_block && allocator.has_excess_blocks(name.partition))) {
    return false;
  }
  const uint64_t counts =
      TRY(context.txn.load(get_shard_word(context.layout, shard.line, kShardEntryCountWord)));
  return ShardCounts::decode(counts).record_count % kCheckPeriod == 0;
}

Result<void> remove_name_record(Context& context, const DirectoryShard& shard, Name& name) {
  TRY(count_record_changes(context, shard, 0, 1));
  TRY(log_name_removal(context, shard, name));
  TRY(free_listing_slot(context, name.listing_position));
  return remove_entry(context.txn, name.entry);
}

}  // namespace

Result<void> store_name(Context& context, const DirectoryShard& shard, Name& name) {
  TRY(count_record_changes(context, shard, 1, name.entry.is_present ? 1 : 0));
  if (name.entry.is_present) {
    // R8: without space, a whiteout frees the record that it replaces at once, as if the removal
    // log had been released. A listing that needs that record restarts.
    PartitionAllocator& allocator = context.get_allocator(name.entry.hash.partition);
    if (!name.exists() && context.priority == Priority::kEmergency &&
        !TRY(allocator.try_require(name.entry.reference.get_heap(), 1))) {
      return replace_name_without_log(context, shard, name);
    }
    TRY(log_name_removal(context, shard, name));
  } else {
    name.listing_position = TRY(allocate_listing_slot(context, shard));
    if (TRY(should_check_overflow(context, shard, name)))
      context.effects.growing_directory = name.directory;
  }
  return write_name_record(context, shard, name);
}

Result<Name> find_name(Context& context, const Inode& directory, std::string_view entry_name,
                       DependentReadScope read_scope) {
  TRY(check_permission(context.caller, directory, X_OK));
  if (entry_name.empty()) return make_error(ENOENT);
  if (entry_name.size() > kMaxNameLength) return make_error(ENAMETOOLONG);
  if (is_dot_or_dot_dot(entry_name) || entry_name.find('/') != std::string_view::npos ||
      entry_name.find('\0') != std::string_view::npos) {
    return make_error(EINVAL);
  }
  Name name;
  name.directory = directory.record.number;
  name.entry_name = entry_name;
  name.cache_tree = directory.record.cache_tree;
  name.partition = get_name_partition(context.layout, directory, entry_name);
  context.space_consumer = {name.cache_tree};
  // A directory that is not in the overlay has no name records, so a reader skips the table. A
  // writer still scans, because inserting the name needs its bucket version (R5).
  if (directory.record.has_overflowed()) [[unlikely]] {
    TRY(find_overflowed_name(context, name, read_scope));
  } else if (directory.is_in_overlay() || (context.txn.get_worker() && !directory.is_sealed)) {
    name.entry = TRY(find_entry(
        context.txn, {RecordKind::kName, name.directory, entry_name, name.partition}, read_scope));
  }
  if (name.entry.is_present) {
    TRY(decode_name_entry(name));
  } else if (const auto base_entry = TRY(find_base_entry(context, name))) {
    name.inode = base_entry->inode;
    name.type = base_entry->type;
    name.serial_number = get_base_serial_number(base_entry->inode);
  }
  return name;
}

Result<Inode> load_named_inode(Context& context, const Name& name) {
  if (!name.exists()) {
    context.effects.cache_event = {name.cache_tree, CacheEvent::kMiss};
    return make_error(ENOENT);
  }
  auto inode = load_inode(context, name.inode);
  if (get_image_index(name.inode) != 0 && !inode) return inode;  // ESTALE for a revoked image.
  // A concurrent unlink or rename can cause this between the two loads. The name's slot then fails
  // validation and the attempt is repeated, so only real damage returns EIO.
  if (inode ? inode->record.is_orphan() || (inode->record.mode & S_IFMT) != name.type
            : inode.error().code == ESTALE) {
    return make_corruption_error("an entry of directory {} refers to the invalid inode {}",
                                 to_integer(name.directory), to_integer(name.inode));
  }
  if (inode && inode->is_distributed())
    context.volume.get_distributed_directories().add_child(name.directory, name.entry_name,
                                                           name.inode);
  return inode;
}

Result<void> prefetch_name_change(Context& context, const Name& name) {
  if (!name.entry.is_present) return {};
  prefetch_listing_slot(context, name.listing_position);
  return prefetch_removal_log(context.txn, name.entry.hash.partition);
}

Result<void> bind_name(Context& context, const DirectoryShard& shard, Name& name,
                       const Inode& inode) {
  TRY(update_counts(context, shard, name, inode.record.number, inode.record.mode & S_IFMT,
                    inode.get_serial_number()));
  name.inode_slot = get_slot_hint(inode);
  return store_name(context, shard, name);
}

Result<void> remove_name(Context& context, const DirectoryShard& shard, Name& name) {
  TRY(update_counts(context, shard, name, kNoInode, 0, 0));
  if (TRY(find_base_entry(context, name))) return store_name(context, shard, name);
  return remove_name_record(context, shard, name);
}

Result<Name> take_name_record(Context& context, const DirectoryShard& shard, const Inode& directory,
                              std::string_view entry_name) {
  Name name{.directory = directory.record.number,
            .entry_name = entry_name,
            .partition = directory.get_partition(),
            .entry = TRY(
                find_entry(context.txn, {RecordKind::kName, directory.record.number, entry_name})),
            .listing_position = {}};
  if (!name.entry.is_present) {
    return make_corruption_error("a listed entry of directory {} is not in the table",
                                 to_integer(name.directory));
  }
  TRY(decode_name_entry(name));
  TRY(remove_name_record(context, shard, name));
  return name;
}

Result<void> replace_name_without_log(Context& context, const DirectoryShard& shard, Name& name) {
  TRY(context.get_allocator().free_record(name.entry.reference));
  return write_name_record(context, shard, name, Priority::kEmergency);
}

Result<void> move_name(Context& context, const DirectoryShard& source_shard, Name& source,
                       const DirectoryShard& target_shard, Name& target, const Inode& inode) {
  target.inode_slot = get_slot_hint(inode);
  if (source.directory != target.directory || source.partition != target.partition ||
      target.exists() || target.entry.is_present || TRY(find_base_entry(context, source))) {
    TRY(update_counts(context, target_shard, target, source.inode, source.type,
                      source.serial_number));
    TRY(store_name(context, target_shard, target));
    return remove_name(context, source_shard, source);
  }
  // The target takes over the source's listing slot, so no count and no page header changes.
  target.inode = source.inode;
  target.type = source.type;
  target.serial_number = source.serial_number;
  target.listing_position = source.listing_position;
  TRY(count_record_changes(context, target_shard, 1, 1));
  TRY(write_name_record(context, target_shard, target));
  TRY(log_name_removal(context, source_shard, source));
  return remove_entry(context.txn, source.entry);
}

void refresh_link_drop(Context& context, const Name& name, const Inode& inode) {
  if (name.entry.is_present && context.volume.is_remote()) {
    refresh_listing_slot(context, name.listing_position);
  }
  refresh_times(context, inode);
  if (inode.record.link_count <= 1 && inode.is_in_overlay()) {
    prefetch_reclaim_bit(context.txn, inode.entry.slot);
  }
}

// Another host's listing page changes often, so its cached words are probably stale and would fail
// the commit. They are trusted only if the reclaim word and the listing slot are both cached, which
// suggests that a DependentReadScope::kRemoval lookup has just fetched them.
void prefetch_link_drop(Context& context, const Name& name, const Inode& inode) {
  const ReconnectingConnection& connection = context.worker.connection;
  const bool has_hints =
      connection.is_remote() && name.entry.is_present && inode.is_in_overlay() &&
      find_recent_word(connection, get_reclaim_word(context.layout, inode.entry.slot)) &&
      has_listing_slot_hint(context, name.listing_position, name.entry.reference);
  has_hints ? prefetch_times(context, inode) : refresh_link_drop(context, name, inode);
}

Result<void> drop_link(Context& context, const Name& name, Inode& inode) {
  count_removed_name(context, inode, name.cache_tree, inode.record.link_count - 1);
  --inode.record.link_count;
  inode.record.set_eviction_mark(0);
  TRY(store_inode(context, inode));
  // R2: this also orders the last removal against a touch, which does not write the inode's slot.
  return update_change_time(context, inode);
}

}  // namespace poolfs
