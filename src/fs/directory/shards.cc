#include "fs/directory/shards.h"

#include <algorithm>

#include "format/checksums.h"
#include "fs/directory/barrier.h"
#include "fs/directory/path_guards.h"
#include "fs/inode/attached_image.h"
#include "fs/inode/directory_copies.h"
#include "fs/inode/last_use.h"

namespace poolfs {
namespace {

// A host has at most kMaxShardsPerHost shards in a directory, and adds a second one only while the
// directory has fewer than kMaxShardCountForExtraShard. That leaves room for the first shards of
// other hosts.
constexpr size_t kMaxShardsPerHost = 8;
constexpr size_t kMaxShardCountForExtraShard = kMaxDirectoryShardCount * 7 / 8;
// An operation without an own shard that has had this many conflicts is probably one of many. Of
// those, one in kBurstAdderPeriod adds shards.
constexpr uint32_t kMinBurstConflictCount = 2;
constexpr uint32_t kBurstAdderPeriod = 8;

Result<ImageInode> read_base_directory(Context& context, const Inode& directory) {
  if (is_base_inode(directory.record.number)) {
    return read_image_inode(context, directory.record.number);
  }
  return ImageInode{.attributes = {.link_count = 2}};
}

// Reserves the shard with `line` among this host's threads until the commit ends. A remote commit
// takes a round trip, and a second commit on the same shard in that time would conflict.
bool try_lock_shard(Context& context, uint32_t line) {
  SlotLock& lock = context.effects.shard_locks[context.effects.shard_locks[0] ? 1 : 0];
  lock = context.volume.get_shard_state(line).try_lock();
  return lock != nullptr;
}

uint32_t get_shard_owner(uint32_t host) { return host % kMaxDirectoryShardCount + 1; }

// The hosts of a partitioned pool have random indices, so a high index does not show that there are
// many. The host count may be out of date, so the table may always double.
size_t get_max_burst_shard_count(Context& context, const Inode& directory, size_t shard_count) {
  if (!context.layout.is_partitioned()) return kMaxDirectoryShardCount;
  const size_t copy_count = directory.is_distributed() ? context.layout.get_partition_count() : 1;
  const size_t writer_count = context.volume.get_membership().get_host_count() / copy_count;
  return std::min<size_t>(std::max(writer_count, 2 * shard_count), kMaxDirectoryShardCount);
}

// Returns the owners of the shards that this attempt should add, starting with this host.
//
// Only one change of the shard table commits in each round trip. So if many hosts start to write at
// once, most of them leave the table alone, and a few add the shards of all lower host indices too.
std::pmr::vector<uint32_t> select_new_owners(Context& context, const Inode& directory,
                                             std::span<const ShardTableEntry> shards,
                                             size_t own_shard_count) {
  std::pmr::vector<uint32_t> owners(context.txn.get_arena());
  const auto host = static_cast<uint32_t>(context.host.get_index());
  // Unlike get_conflict_count(), this survives a refill of the reservation.
  const uint32_t conflict_count = context.txn.get_history().conflict_count;
  const bool is_burst = own_shard_count == 0 && conflict_count >= kMinBurstConflictCount;
  if (!shards.empty() &&
      (own_shard_count >= (shards.size() < kMaxShardCountForExtraShard ? kMaxShardsPerHost : 1) ||
       shards.size() == kMaxDirectoryShardCount ||
       (is_burst ? (host + conflict_count) % kBurstAdderPeriod != 0
                 : context.txn.get_conflict_count() == 0))) {
    return owners;
  }
  owners.push_back(get_shard_owner(host));
  if (!is_burst || shards.empty()) return owners;
  const size_t max_count = get_max_burst_shard_count(context, directory, shards.size());
  for (uint32_t other = 0;
       other < std::min(host, kMaxDirectoryShardCount) && shards.size() + owners.size() < max_count;
       ++other) {
    const uint32_t owner = get_shard_owner(other);
    if (owner != owners.front() && std::ranges::count(shards, owner, &ShardTableEntry::owner) == 0)
      owners.push_back(owner);
  }
  return owners;
}

Result<bool> has_space_for_shards(Context& context, const Inode& directory, size_t old_count,
                                  size_t added_count) {
  PartitionAllocator& allocator = context.get_allocator(directory.get_partition());
  const Heap record_heap =
      Allocator::get_record_heap((old_count + added_count) * sizeof(ShardTableEntry));
  return TRY(allocator.try_require(Heap::kLine, added_count)) &&
         TRY(allocator.try_require(record_heap, 1));
}

// Returns the index and the line of the host's own shard, of a new one, or of one that it shares.
Result<std::pair<uint32_t, uint32_t>> choose_shard(Context& context, const Inode& directory) {
  Transaction& txn = context.txn;
  const PoolOffset table_address = get_inode_word(context.layout, directory, kShardTableWord);
  const Word table_word = TRY(txn.load_original(table_address));
  // A mapped host remembers its own shard for as long as `table_word` is unchanged. That saves
  // copying and searching a table that grows with the number of hosts.
  auto& hints = get_worker_state(context.worker).shard_hints;
  ShardHint& hint = hints[directory.record.line % hints.size()];
  if (hint.table_address == table_address && hint.table_word == table_word)
    return std::pair(hint.index, hint.line);

  const auto shards = TRY(load_shards(context, directory));
  const auto host = static_cast<uint32_t>(context.host.get_index());
  const uint32_t owner = get_shard_owner(host);
  size_t own_shard_count = 0;
  uint32_t shared_index = shards.empty() ? 0 : host % shards.size();
  for (uint32_t index = 0; index < shards.size(); ++index) {
    if (shards[index].owner != owner) continue;
    if (!context.volume.is_remote()) hint = {table_word, table_address, index, shards[index].line};
    if (!context.volume.is_remote() || try_lock_shard(context, shards[index].line)) {
      return std::pair(index, shards[index].line);
    }
    if (context.worker.connection.generate_random() % ++own_shard_count == 0) shared_index = index;
  }
  const auto new_owners = select_new_owners(context, directory, shards, own_shard_count);
  if (!shards.empty() &&
      (new_owners.empty() ||
       !TRY(has_space_for_shards(context, directory, shards.size(), new_owners.size())))) {
    return std::pair(shared_index, shards[shared_index].line);
  }
  std::pmr::vector<ShardTableEntry> new_shards(shards.begin(), shards.end(), txn.get_arena());
  for (const uint32_t new_owner : new_owners) {
    const uint32_t line = TRY(context.get_allocator(directory.get_partition())
                                  .allocate_unit(Heap::kLine, Priority::kNormal));
    new_shards.push_back({line, new_owner});
  }
  const uint32_t own_line = new_shards[shards.size()].line;
  txn.refresh(get_shard_word(context.layout, own_line, kShardVersionWord), kWordsPerLine);
  TRY(store_shards(context, directory, new_shards, Priority::kNormal));
  return std::pair(static_cast<uint32_t>(shards.size()), own_line);
}

Result<void> add_to_shard_word(Context& context, const DirectoryShard& shard, ShardWord word,
                               uint64_t addend) {
  if (addend == 0) return {};
  const PoolOffset address = get_shard_word(context.layout, shard.line, word);
  return context.txn.store(address, TRY(context.txn.load(address)) + addend);
}

// What the names of a directory add to the attributes in its record and its line.
struct EntryTotals {
  uint64_t subdirectory_count = 0;
  std::optional<Timestamp> latest_time;

  // The shard times stay out of the read set: each change of an entry writes one, so validating
  // them could starve in a busy directory. Only their maximum is used, which needs no common
  // instant.
  void add_shard_time(uint64_t value) {
    const auto time = static_cast<Timestamp>(value);
    if (time != 0) latest_time = std::max(latest_time.value_or(time), time);
  }
};

Result<EntryTotals> load_local_totals(Context& context, std::span<const ShardTableEntry> shards) {
  EntryTotals totals;
  for (const ShardTableEntry& shard : shards) {
    const uint64_t root =
        TRY(context.txn.load(get_shard_word(context.layout, shard.line, kShardRootWord)));
    totals.subdirectory_count += ShardRoot::decode(root).subdirectory_count;
    totals.add_shard_time(TRY(
        context.txn.load_unvalidated(get_shard_word(context.layout, shard.line, kShardTimeWord))));
  }
  return totals;
}

// A root word also changes when its shard gains its first name or loses its last. Validating those
// of all copies takes a further round trip, and could starve. So each copy has a word of its own
// for the subdirectories.
Result<EntryTotals> load_distributed_totals(Context& context, const Inode& directory) {
  EntryTotals totals;
  const auto copies = TRY(load_copies(context, directory));
  for (const Inode& copy : copies)
    context.txn.prefetch(TRY(locate_subdirectory_count(context.layout, copy)));
  TRY(fetch_shard_tables(context, copies));
  for (const Inode& copy : copies) {
    totals.subdirectory_count +=
        TRY(context.txn.load(TRY(locate_subdirectory_count(context.layout, copy))));
  }
  for (const ShardWords& shard : TRY(load_shard_lines(context, copies)))
    totals.add_shard_time(shard[kShardTimeWord].value);
  return totals;
}

}  // namespace

Result<std::span<const ShardTableEntry>> load_shards(Context& context, const Inode& directory) {
  if (!directory.is_in_overlay()) return std::span<const ShardTableEntry>();
  const PoolOffset address = get_inode_word(context.layout, directory, kShardTableWord);
  const uint64_t value = TRY(context.txn.load(address));
  if (value == 0) return std::span<const ShardTableEntry>();
  const auto bytes = TRY(context.txn.copy_record(address, RecordReference(value)));
  TRY(verify_referenced_record(context.layout, value, bytes));
  return decode_shard_table(context.layout, bytes);
}

Result<std::span<const ShardTableEntry>> refresh_shards(Context& context, const Inode& directory) {
  const auto shards = TRY(load_shards(context, directory));
  for (const ShardTableEntry& shard : shards) {
    context.txn.refresh(get_shard_word(context.layout, shard.line, kShardVersionWord),
                        kWordsPerLine);
  }
  return shards;
}

Result<void> fetch_shard_tables(Context& context, std::span<const Inode> directories) {
  if (directories.size() < 2) return {};
  for (const Inode& directory : directories)
    context.txn.prefetch(get_inode_word(context.layout, directory, kShardTableWord));
  std::pmr::vector<Transaction::GuardedRecord> tables(context.txn.get_arena());
  for (const Inode& directory : directories) {
    const PoolOffset address = get_inode_word(context.layout, directory, kShardTableWord);
    if (const uint64_t value = TRY(context.txn.load(address)))
      tables.push_back({address, RecordReference(value)});
  }
  return context.txn.fetch_records(tables);
}

Result<std::vector<ShardWords>> load_shard_lines(Context& context, std::span<const Inode> copies) {
  std::vector<PoolOffset> addresses;
  for (const Inode& copy : copies) {
    for (const ShardTableEntry& shard : TRY(load_shards(context, copy)))
      addresses.push_back(get_shard_word(context.layout, shard.line, kShardVersionWord));
  }
  std::vector<ShardWords> lines(addresses.size());
  std::vector<PoolOperation> loads;
  for (size_t index = 0; index < lines.size(); ++index)
    loads.push_back(PoolOperation::make_load(addresses[index], lines[index]));
  TRY(load_batch(context.worker.connection, loads));
  context.txn.require_validation();
  return lines;
}

Result<void> store_shards(Context& context, const Inode& directory,
                          std::span<const ShardTableEntry> shards, Priority priority) {
  Transaction& txn = context.txn;
  const PoolOffset address = get_inode_word(context.layout, directory, kShardTableWord);
  if (const uint64_t value = TRY(txn.load(address)); value != 0) {
    TRY(context.get_allocator().free_record(RecordReference(value)));
  }
  if (shards.empty()) return txn.store(address, 0);
  const auto bytes = txn.build_record({std::as_bytes(shards)});
  const RecordReference reference =
      TRY(context.get_allocator(directory.get_partition()).write_record(bytes, priority));
  txn.cache_copy(address, TRY(reference.locate(context.layout)), bytes);
  return txn.store(address, kHasRecord | make_checked_reference(context.layout, reference, bytes));
}

Result<void> prefetch_usable_shards(Context& context, const Inode& directory) {
  const auto shards = TRY(load_shards(context, directory));
  const auto host = static_cast<uint32_t>(context.host.get_index());
  for (size_t index = 0; index < shards.size(); ++index) {
    if (shards[index].owner != get_shard_owner(host) && index != host % shards.size()) continue;
    context.txn.prefetch(get_shard_word(context.layout, shards[index].line, kShardVersionWord),
                         kWordsPerLine);
  }
  return {};
}

Result<DirectoryShard> enter_shard(Context& context, Inode& directory, PartitionIndex partition) {
  Transaction& txn = context.txn;
  if (!directory.is_in_overlay()) TRY(store_inode(context, directory));
  if (partition != directory.get_partition()) [[unlikely]] {
    Inode copy = TRY(load_inode_in_partition(context, directory.record.number, partition));
    return enter_shard(context, copy, partition);
  }
  const auto [index, line] = TRY(choose_shard(context, directory));
  const PoolOffset version_word = get_shard_word(context.layout, line, kShardVersionWord);
  if (txn.get_connection().is_remote()) txn.prefetch(version_word, kWordsPerLine);
  DirectoryShard shard{
      line, ShardVersion::make(index, TRY(decode_shard_version(TRY(txn.load(version_word)))) + 1)};
  if (directory.is_distributed())
    shard.subdirectory_count_word = TRY(locate_subdirectory_count(context.layout, directory));
  const PoolOffset time_word = get_shard_word(context.layout, shard.line, kShardTimeWord);
  context.observe_change_time(static_cast<Timestamp>(TRY(txn.load(time_word))));
  TRY(txn.store(time_word, context.get_time()));
  // A remote host has loaded the table anyway, and saves the check of a single shard.
  if (!txn.get_connection().is_remote() || directory.is_distributed() ||
      TRY(load_shards(context, directory)).size() > 1) {
    context.effects.shard_times[context.effects.shard_times[0].time == 0 ? 0 : 1] = {
        directory.record.number, line, context.get_time()};
  }
  return shard;
}

Result<DirectoryShard> enter_shard_keeping_times(Context& context, Inode& copy) {
  const DirectoryShard shard = TRY(enter_shard(context, copy, copy.get_partition()));
  const PoolOffset time_word = get_shard_word(context.layout, shard.line, kShardTimeWord);
  TRY(context.txn.store(time_word, TRY(context.txn.load_original(time_word)).value));
  context.effects.shard_times = {};
  return shard;
}

Result<void> renew_hidden_time(Context& context, const ShardTime& shard_time) {
  Transaction& txn = context.txn;
  const Inode directory = TRY(load_inode(
      context, shard_time.directory, context.layout.get_partition(Heap::kLine, shard_time.line)));
  const auto shards = TRY(refresh_shards(context, directory));
  if (std::ranges::count(shards, shard_time.line, &ShardTableEntry::line) == 0) return {};
  const PoolOffset time_word = get_shard_word(context.layout, shard_time.line, kShardTimeWord);
  // Otherwise a later change or utimens() has set the time.
  if (static_cast<Timestamp>(TRY(txn.load(time_word))) != shard_time.time) return {};
  Timestamp latest_time = 0;
  for (const ShardTableEntry& shard : shards) {
    const PoolOffset address = get_shard_word(context.layout, shard.line, kShardTimeWord);
    latest_time = std::max(latest_time, static_cast<Timestamp>(TRY(txn.load_unvalidated(address))));
  }
  // Loading the shards of all copies would multiply the requests of an overloaded pool.
  if (latest_time == shard_time.time && !directory.is_distributed()) return {};
  context.observe_change_time(latest_time);
  return txn.store(time_word, context.get_time());
}

Result<void> add_to_counts(Context& context, const DirectoryShard& shard, int entry_count,
                           int subdirectory_count) {
  Transaction& txn = context.txn;
  TRY(add_to_shard_word(context, shard, kShardEntryCountWord,
                        ShardCounts{entry_count, 0}.encode()));
  if (subdirectory_count != 0 && shard.subdirectory_count_word) {
    const PoolOffset address = *shard.subdirectory_count_word;
    TRY(txn.store(address, TRY(txn.load(address)) + subdirectory_count));
  } else if (subdirectory_count != 0) {
    const PoolOffset address = get_shard_word(context.layout, shard.line, kShardRootWord);
    auto root = ShardRoot::decode(TRY(txn.load(address)));
    root.subdirectory_count += subdirectory_count;
    TRY(txn.store(address, root.encode()));
  }
  return {};
}

Result<void> count_record_changes(Context& context, const DirectoryShard& shard, int added_count,
                                  int removed_count) {
  TRY(add_to_shard_word(context, shard, kShardVersionWord, added_count + removed_count));
  return add_to_shard_word(context, shard, kShardEntryCountWord,
                           ShardCounts{0, added_count - removed_count}.encode());
}

Result<void> require_unchanged_permissions(Context& context, const Inode& directory) {
  if (!directory.is_in_overlay()) return add_entry_to_write_set(context.txn, directory.entry);
  const auto shards = TRY(load_shards(context, directory));
  if (shards.empty())
    return context.txn.add_to_write_set(get_inode_word(context.layout, directory, kShardTableWord));
  const uint32_t line =
      shards[static_cast<uint32_t>(context.host.get_index()) % shards.size()].line;
  return context.txn.add_to_write_set(get_shard_word(context.layout, line, kShardTimeWord));
}

Result<void> add_shards_to_write_set(Context& context, const Inode& directory) {
  for (const ShardTableEntry& shard : TRY(load_shards(context, directory))) {
    TRY(context.txn.add_to_write_set(get_shard_word(context.layout, shard.line, kShardTimeWord)));
  }
  return context.txn.add_to_write_set(get_inode_word(context.layout, directory, kShardTableWord));
}

Result<void> require_removable_directory(Context& context, const Inode& directory) {
  if (directory.record.has_flag(kPinned)) return make_error(EBUSY);
  const uint32_t base_entry_count = TRY(read_base_directory(context, directory)).entry_count;
  const auto copies = TRY(load_copies(context, directory));
  TRY(fetch_shard_tables(context, copies));
  uint64_t counts = base_entry_count;
  for (const Inode& copy : copies) {
    // The first copy gets a round trip of its own, which decides in a large directory.
    if (&copy - copies.data() == 1) {
      for (const Inode& other : std::span(copies).subspan(2)) TRY(refresh_shards(context, other));
    }
    for (const ShardTableEntry& shard : TRY(refresh_shards(context, copy))) {
      counts +=
          TRY(context.txn.load(get_shard_word(context.layout, shard.line, kShardEntryCountWord)));
    }
    // Without whiteouts, one copy with an entry decides, and the other copies may stay busy.
    if (base_entry_count == 0 && ShardCounts::decode(counts).entry_count != 0) break;
  }
  if (ShardCounts::decode(counts).entry_count != 0) return make_error(ENOTEMPTY);
  // A base directory that is not in the overlay has no shard table word. Removing it and creating
  // its first entry both insert its inode record, so both write the same bucket version, and only
  // one commits (R5).
  if (!directory.is_in_overlay()) return {};
  for (const Inode& copy : copies) TRY(add_shards_to_write_set(context, copy));
  return {};
}

Result<void> invalidate_shards(Context& context, const Inode& directory) {
  for (const ShardTableEntry& shard : TRY(refresh_shards(context, directory))) {
    if (directory.record.has_flag(kClearsShardTimes))
      TRY(context.txn.store(get_shard_word(context.layout, shard.line, kShardTimeWord), 0));
  }
  TRY(add_shards_to_write_set(context, directory));
  return invalidate_path_guards(context, directory);
}

Result<void> finish_invalidating(Context& context, Inode& directory) {
  if (directory.is_distributed()) return advance_barrier(context, directory);
  TRY(invalidate_shards(context, directory));
  directory.record.set_flag(kInvalidating, false);
  directory.record.set_flag(kClearsShardTimes, false);
  return store_inode(context, directory);
}

// Loading the inode runs finish_invalidating().
Result<void> complete_invalidation(Volume& volume, InodeNumber directory) {
  Result<void> result = volume.run({}, Access::kRead, [&](Context& context) -> Result<void> {
    TRY(load_inode(context, directory));
    return {};
  });
  if (!result && result.error().code != EIO) return {};
  return result;
}

Result<void> refresh_attributes(Context& context, const Inode& inode) {
  if (inode.is_directory() && !inode.is_distributed()) TRY(refresh_shards(context, inode));
  refresh_times(context, inode);
  return {};
}

Result<Attributes> load_attributes(Context& context, const Inode& inode) {
  refresh_times(context, inode);
  std::span<const ShardTableEntry> shards;
  if (inode.is_directory() && !inode.is_distributed()) {
    shards = TRY(refresh_shards(context, inode));
    // If loading the shard table took a batch, that has consumed the first refresh. Repeat it, so
    // that the times arrive in the same batch as the shards.
    refresh_times(context, inode);
  }
  Attributes attributes = get_partial_attributes(inode);
  const InodeTimes times = TRY(load_times(context, inode));
  attributes.access_time = times[kAccessTimeWord];
  attributes.modify_time = times[kModifyTimeWord];
  attributes.change_time = times[kChangeTimeWord];
  TRY(load_use_attributes(context, inode, attributes));
  if (!inode.is_directory()) return attributes;

  const uint64_t base_link_count = TRY(read_base_directory(context, inode)).attributes.link_count;
  const auto [subdirectory_count, latest_time] =
      TRY(inode.is_distributed() ? load_distributed_totals(context, inode)
                                 : load_local_totals(context, shards));
  if (!inode.record.is_orphan()) {
    attributes.link_count =
        extract_bits(base_link_count + subdirectory_count, 0, ShardRoot::kSubdirectoryBits);
  }
  if (latest_time && !inode.record.has_flag(kClearsShardTimes)) {
    context.observe_change_time(*latest_time);
    attributes.modify_time = *latest_time;
    attributes.change_time = std::max(attributes.change_time, *latest_time);
  }
  return attributes;
}

}  // namespace poolfs
