#include "fs/inode/inode.h"

#include "fs/inode/attached_image.h"
#include "fs/inode/base_file.h"
#include "fs/inode/directory_copies.h"
#include "fs/inode/file_usage.h"
#include "fs/inode/last_use.h"

namespace poolfs {
namespace {

Result<Inode> load_base_inode(Context& context, InodeNumber number) {
  const ImageInode base = TRY(read_image_inode(context, number));
  const Attributes& attributes = base.attributes;
  if (attributes.size > kMaxFileSize) {
    return make_corruption_error("base inode {} has {} bytes", to_integer(number), attributes.size);
  }
  Inode inode;
  const bool is_directory = S_ISDIR(attributes.mode);
  inode.record = {.number = number,
                  .mode = static_cast<uint16_t>(attributes.mode),
                  .uid = attributes.uid,
                  .gid = attributes.gid,
                  .link_count = is_directory ? 1 : attributes.link_count,
                  .size = is_directory ? 0 : attributes.size,
                  .parent = base.parent,
                  .device = attributes.device};
  inode.record.set_flag(kPinned, attributes.is_pinned);

  inode.record.block_count = divide_up(inode.record.size, kBlockSize);
  const bool is_attached = get_image_index(number) != 0;
  if (is_attached) inode.image_serial_number = attributes.serial_number;
  if (inode.record.size > 0) {
    // The content of an attached image has no contiguous pool range, so read_data() ignores this.
    auto* extent = new (context.txn.allocate_bytes(sizeof(Extent)).data())
        Extent{0, inode.record.block_count, is_attached ? 0 : to_integer(base.data_offset)};
    inode.root = {extent, 1};
  }
  inode.is_sealed = attributes.is_sealed;
  inode.is_pinned_by_image = attributes.is_pinned;
  inode.is_traversed = base.is_traversed;
  inode.initial_times = {attributes.access_time, attributes.modify_time, attributes.change_time};
  return inode;
}

uint32_t get_time_word_count(const Inode& inode) {
  return inode.is_directory() ? uint32_t{kShardTableWord} : kWordsPerLine;
}

// Returns the number with the home `partition` for the transaction ID that is `distance` after the
// current one. In a partitioned pool, each ID has a range of kMaxPartitionCount numbers.
InodeNumber make_inode_number(const Context& context, PartitionIndex partition, uint64_t distance) {
  const TransactionId current_id = context.txn.get_transaction_id();
  const uint64_t count = context.layout.get_partition_count();
  const uint64_t sequence = get_transaction_sequence(current_id) + distance;
  const uint64_t number =
      kOverlayInodeBit | static_cast<uint64_t>(make_transaction_id(
                             get_transaction_worker(current_id),
                             count == 1 ? sequence : sequence * kMaxPartitionCount));
  return InodeNumber{
      count == 1 ? number : number + (count + to_integer(partition) - number % count) % count};
}

bool needs_reclaim_bit(const Layout& layout, const InodeRecord& record, const TableEntry& entry) {
  return record.needs_reclamation() &&
         entry.hash.partition == layout.get_home_partition(record.number);
}

// Only the home copy shows whether a removed directory is being freed.
Result<void> check_home_copy(Context& context, InodeNumber number, bool is_copy_missing) {
  TRY(load_unrecovered_inode(context, number));
  if (!is_copy_missing) return {};
  return make_corruption_error("a copy of directory {} is missing", to_integer(number));
}

Result<void> allocate_line(Context& context, Inode& inode) {
  inode.record.line = TRY(
      context.get_allocator(inode.get_partition()).allocate_unit(Heap::kLine, Priority::kNormal));
  context.txn.prefetch(get_inode_word(context.layout, inode, kAccessTimeWord), kWordsPerLine);
  return {};
}

}  // namespace

Result<Inode> decode_inode_entry(const Layout& layout, const TableEntry& entry) {
  const DecodedInode decoded = TRY(decode_inode(layout, entry.record));
  return Inode{.record = decoded.record,
               .root = decoded.root,
               .entry = entry,
               .has_reclaim_bit = needs_reclaim_bit(layout, decoded.record, entry),
               .stored_usage = StoredUsage::make(decoded.record),
               .name = decoded.record.is_distributed()
                           ? TRY(decode_directory_copy(entry.record)).name
                           : std::string_view()};
}

Result<Inode> load_inode_in_partition(Context& context, InodeNumber number,
                                      PartitionIndex partition) {
  Result<Inode> inode = make_error(ESTALE);
  if (is_base_inode(number)) {
    inode = load_base_inode(context, number);
    if (!inode || inode->is_sealed) return inode;
  }
  const TableEntry entry =
      TRY(find_entry(context.txn, {RecordKind::kInode, number, {}, partition}));
  const bool is_home = partition == context.layout.get_home_partition(number);
  if (!entry.is_present) {
    if (!is_home) TRY(check_home_copy(context, number, /*is_copy_missing=*/true));
    if (inode) inode->entry = entry;
    return inode;
  }
  const bool is_pinned_by_image = inode && inode->is_pinned_by_image;
  const bool is_traversed = inode && inode->is_traversed;
  inode = decode_inode_entry(context.layout, entry);
  if (!inode) return inode;
  if (!context.space_consumer) context.space_consumer = SpaceConsumer::make(inode->record);
  inode->is_pinned_by_image = is_pinned_by_image;
  inode->is_traversed = is_traversed;
  if (inode->record.has_flag(kDeleting) || inode->record.has_flag(kDeleted)) {
    return make_error(ESTALE);
  }
  const PoolOffset slot = get_inode_slot(context.layout, *inode);
  inode->content_version =
      static_cast<uint64_t>(get_transaction_id(TRY(context.txn.load_original(slot))));
  if (!inode->is_distributed()) return inode;
  if (!is_home && inode->record.is_orphan())
    TRY(check_home_copy(context, number, /*is_copy_missing=*/false));
  if (!context.txn.is_in_write_set(slot))
    context.volume.get_distributed_directories().add_directory(number);
  return inode;
}

Result<bool> is_unchanged_base_file(Context& context, const Inode& file) {
  if (!is_base_inode(file.record.number)) return false;
  const Inode base = TRY(load_base_inode(context, file.record.number));
  const auto get_fields = [](const InodeRecord& record) {
    return std::tuple(record.mode, record.uid, record.gid, record.size,
                      record.has_flag(kHasExtendedAttributes));
  };
  return get_fields(file.record) == get_fields(base.record) &&
         std::ranges::equal(std::as_bytes(file.root), std::as_bytes(base.root)) &&
         TRY(load_times(context, file))[kModifyTimeWord] == base.initial_times[kModifyTimeWord];
}

Result<Inode> load_unrecovered_inode(Context& context, InodeNumber number,
                                     std::optional<PartitionIndex> preferred_partition) {
  return load_inode_in_partition(context, number,
                                 preferred_partition
                                     ? choose_copy(context, number, *preferred_partition)
                                     : context.layout.get_home_partition(number));
}

Result<Inode> load_inode(Context& context, InodeNumber number,
                         std::optional<PartitionIndex> preferred_partition) {
  auto inode = load_unrecovered_inode(context, number, preferred_partition);
  if (inode && inode->record.has_flag(kInvalidating)) {
    return context.request_retry_action(RetryAction::kFinishInvalidating, number);
  }
  return inode;
}

Result<Inode> load_directory(Context& context, InodeNumber number,
                             std::optional<PartitionIndex> preferred_partition) {
  auto inode = load_inode(context, number, preferred_partition);
  if (inode && !inode->is_directory()) return make_error(ENOTDIR);
  return inode;
}

Result<Inode> create_inode(Context& context, PartitionIndex partition, uint32_t mode,
                           uint32_t gid) {
  if (context.layout.places_inodes_at_random()) {
    partition = PartitionIndex(context.worker.connection.generate_random() %
                               context.layout.get_partition_count());
  }
  partition = TRY(context.get_allocator().select_inode_partition(partition));
  // An inode number is derived from a transaction ID of this worker: the successor of the ID of its
  // previous creation in `partition`, or for the first creation this attempt's ID. These strictly
  // increase and never exceed the current ID, so no number repeats, even after a restart. The
  // number is known one creation ahead, so prefetch_next_inode() can fetch its buckets.
  const InodeNumber next_number =
      std::exchange(get_worker_state(context.worker).next_inode_numbers[to_integer(partition)],
                    make_inode_number(context, partition, 1));
  const InodeNumber number =
      next_number != kNoInode ? next_number : make_inode_number(context, partition, 0);
  const Timestamp time = context.get_time();
  return Inode{.record = {.number = number,
                          .mode = static_cast<uint16_t>(mode),
                          .uid = context.caller.uid,
                          .gid = gid,
                          .link_count = 1,
                          .origin = {time, context.caller.get_creator_id(), context.host.get_id()}},
               .root = {},
               .entry = make_unique_entry(context.layout, {RecordKind::kInode, number}),
               .initial_times = {time, time, time}};
}

void prefetch_new_inode(Context& context, const Inode& inode) {
  for (const uint64_t bucket : {inode.entry.hash.home_bucket, inode.entry.hash.second_bucket}) {
    context.txn.prefetch(context.layout.get_bucket(bucket), kWordsPerBucket);
  }
  if (const auto line = context.get_allocator(inode.get_partition()).get_next_unit(Heap::kLine))
    context.txn.prefetch(context.layout.get_unit(Heap::kLine, *line), kWordsPerLine);
}

void prefetch_next_inode(Context& context, PartitionIndex partition) {
  const InodeNumber number =
      get_worker_state(context.worker).next_inode_numbers[to_integer(partition)];
  if (number != kNoInode) prefetch_unique_entry(context.txn, {RecordKind::kInode, number});
  if (const auto line = context.get_allocator(partition).get_next_unit(Heap::kLine))
    context.txn.refresh(context.layout.get_unit(Heap::kLine, *line), kWordsPerLine);
}

Result<void> store_inode(Context& context, Inode& inode) {
  if (inode.is_distributed()) [[unlikely]]
    return store_copies(context, inode);
  const StoredUsage old_usage = inode.stored_usage;
  TRY(count_usage_change(context, inode));
  inode.record.kind =
      inode.record.origin.is_known() ? RecordKind::kInodeWithOrigin : RecordKind::kInode;
  TRY(store_inode_record(context, inode, std::as_bytes(inode.root)));
  count_orphan_change(context, inode, old_usage);
  return {};
}

Result<void> store_inode_record(Context& context, Inode& inode, std::span<const std::byte> suffix) {
  PartitionAllocator& allocator = context.get_allocator(inode.get_partition());
  const bool is_new = !inode.is_in_overlay();
  const auto header = get_bytes(inode.record).first(inode.record.get_stored_size());
  const size_t size = header.size() + suffix.size();
  Priority priority = Priority::kNormal;
  if (is_new) {
    TRY(allocate_line(context, inode));
  } else {
    const bool is_same_heap = inode.entry.reference.get_heap() == Allocator::get_record_heap(size);
    priority = is_same_heap ? Priority::kEmergency : context.priority;
    TRY(context.get_allocator().free_record(inode.entry.reference));
  }

  const auto bytes = context.txn.build_table_record({header, suffix});
  // A record that shrinks stays in the data heap if the record heap is full.
  const bool stays_in_block = !is_new && inode.entry.reference.get_heap() == Heap::kData &&
                              priority == Priority::kNormal &&
                              !TRY(allocator.try_require(Heap::kRecord, 1));
  const RecordReference reference =
      TRY(stays_in_block ? allocator.write_record(bytes, Priority::kEmergency, Heap::kData)
                         : allocator.write_record(bytes, priority));
  TRY(store_entry(context.txn, inode.entry, reference, bytes));

  inode.content_version = static_cast<uint64_t>(context.txn.get_transaction_id());
  if (is_new) {
    for (const InodeWord word : {kAccessTimeWord, kModifyTimeWord, kChangeTimeWord}) {
      TRY(context.txn.store(get_inode_word(context.layout, inode, word),
                            inode.initial_times[word]));
    }
    if (!is_base_inode(inode.record.number)) TRY(store_last_use(context, inode));
  }
  const bool needs_reclamation = needs_reclaim_bit(context.layout, inode.record, inode.entry);
  if (needs_reclamation != inode.has_reclaim_bit) {
    TRY(set_reclaim_bit(context.txn, inode.entry.slot, needs_reclamation));
    inode.has_reclaim_bit = needs_reclamation;
    if (needs_reclamation) context.effects.slot_to_reclaim = inode.entry.slot;
  }
  return {};
}

Result<void> invalidate_orphan(Context& context, const Inode& inode) {
  if (!inode.record.is_orphan()) return {};
  if (!context.txn.get_worker()) return context.request_retry_action(RetryAction::kBorrowWriter);
  return context.txn.add_to_write_set(get_inode_slot(context.layout, inode));
}

void prefetch_times(Context& context, const Inode& inode) {
  if (!inode.is_in_overlay()) return;
  context.txn.prefetch(get_inode_word(context.layout, inode, kAccessTimeWord),
                       get_time_word_count(inode));
}

void refresh_times(Context& context, const Inode& inode) {
  if (!inode.is_in_overlay()) return;
  context.txn.refresh(get_inode_word(context.layout, inode, kAccessTimeWord),
                      get_time_word_count(inode));
}

Result<InodeTimes> load_times(Context& context, const Inode& inode) {
  if (!inode.is_in_overlay()) return inode.initial_times;
  InodeTimes times{};
  for (const InodeWord word : {kAccessTimeWord, kModifyTimeWord, kChangeTimeWord}) {
    times[word] =
        static_cast<Timestamp>(TRY(context.txn.load(get_inode_word(context.layout, inode, word))));
  }
  context.observe_change_time(times[kChangeTimeWord]);
  return times;
}

Result<void> store_time(Context& context, Inode& inode, InodeWord word, Timestamp time) {
  if (!inode.is_in_overlay()) TRY(store_inode(context, inode));
  if (!inode.is_distributed())
    return context.txn.store(get_inode_word(context.layout, inode, word), time);
  const auto copies = TRY(load_copies(context, inode));
  for (const Inode& copy : copies) prefetch_times(context, copy);
  for (const Inode& copy : copies)
    TRY(context.txn.store(get_inode_word(context.layout, copy, word), time));
  return {};
}

Result<Timestamp> get_next_change_time(Context& context, const Inode& inode) {
  if (inode.is_in_overlay()) {
    context.observe_change_time(static_cast<Timestamp>(
        TRY(context.txn.load(get_inode_word(context.layout, inode, kChangeTimeWord)))));
  }
  return context.get_time();
}

Result<void> update_change_time(Context& context, Inode& inode) {
  return store_time(context, inode, kChangeTimeWord, TRY(get_next_change_time(context, inode)));
}

Result<void> update_modify_time(Context& context, Inode& inode) {
  TRY(store_time(context, inode, kModifyTimeWord, TRY(get_next_change_time(context, inode))));
  TRY(store_last_use(context, inode));
  return update_change_time(context, inode);
}

Attributes get_partial_attributes(const Inode& inode) {
  const InodeRecord& record = inode.record;
  return {.inode = record.number,
          .serial_number = inode.get_serial_number(),
          .mode = record.mode,
          .link_count = inode.is_directory() ? 2 * record.link_count : record.link_count,
          .uid = record.uid,
          .gid = record.gid,
          .size = inode.is_directory() ? kBlockSize : record.size,
          .block_count =
              record.has_flag(kHasExcessBlocks)
                  ? std::min<uint64_t>(record.block_count, divide_up(record.size, kBlockSize))
                  : record.block_count,
          .device = inode.is_directory() || record.can_be_evicted() ? 0 : record.device,
          .content_version = inode.content_version,
          .is_sealed = inode.is_sealed,
          .is_pinned = record.has_flag(kPinned),
          .is_immutable = record.is_immutable(),
          .is_independent = record.is_independent(),
          .cache_tree = record.cache_tree,
          .publish_directory = S_ISREG(record.mode) ? record.parent : kNoInode,
          .has_extended_attributes = record.has_flag(kHasExtendedAttributes),
          .origin = record.origin};
}

}  // namespace poolfs
