#include "fs/listing/snapshot_builder.h"

#include <algorithm>

#include "format/checksums.h"
#include "fs/listing/listing_scan.h"
#include "fs/listing/overflow_trees.h"
#include "host/worker/removal_log.h"
#include "image/image_format.h"

namespace poolfs {
namespace {

// An update reads the removal logs instead of scanning all pages only if they have gained at most
// this many entries, or at most as many as the directory has records.
constexpr uint64_t kMinRemovalLogEntryLimit = 256;

// The entries of a base directory are ordered by bucket, so these keys ascend with `entry_index`.
uint64_t make_base_key(std::string_view name, uint32_t entry_count, uint32_t entry_index) {
  return get_image_bucket_index(name, entry_count) << 32 | entry_index;
}

KeyedEntry make_keyed_entry(const DecodedName& name, uint64_t key, uint64_t slot_tag) {
  return {key,
          slot_tag,
          {name.name, name.record.inode, uint32_t{name.record.type} << kTypeShift,
           name.record.serial_number}};
}

uint64_t get_slot_key(const NameRecord& record) {
  return make_slot_key(record.listing_page, record.listing_slot);
}

class SnapshotBuilder {
 public:
  SnapshotBuilder(ReconnectingConnection& connection, InodeNumber directory, SnapshotState& state)
      : connection_(connection),
        directory_(directory),
        state_(state),
        snapshot_version_(state.snapshot_version) {}

  // Drops the records that were removed between `previous.snapshot_version` and
  // `snapshot_version_`. Returns false, and changes nothing, unless the removal logs still have
  // every one of those removals.
  Result<bool> remove_dead_records(const SnapshotState& previous) {
    const uint64_t expected_removal_count =
        snapshot_version_.count_removals_since(previous.snapshot_version);
    if (expected_removal_count == 0 || previous.records.get_size() == 0) return true;
    if (previous.removal_logs.empty()) return false;
    RecordBatch storage;
    std::vector<KeyedEntry> removals;
    uint64_t removal_count = 0;
    const uint64_t max_entry_count =
        std::max(snapshot_version_.record_count, kMinRemovalLogEntryLimit);
    for (const auto& [name, remove_version] :
         TRY(copy_logged_names(previous, max_entry_count, storage))) {
      if (name.record.parent != directory_ ||
          snapshot_version_.is_before(get_partition(name), remove_version))
        continue;
      ++removal_count;
      if (!previous.snapshot_version.is_before(get_partition(name), name.record.insert_version))
        removals.push_back({get_slot_key(name.record)});
    }
    if (removal_count != expected_removal_count) return false;
    apply_changes(removals);
    return true;
  }

  // Adds the records in the listing pages that existed at `snapshot_version_`. If
  // `are_records_proven`, the same is known of all of `state_.records`, so their slots are skipped.
  // Otherwise such a record stays only if its slot still holds the word that it was copied from.
  Result<void> scan_pages(bool are_records_proven) {
    std::vector<uint32_t> leaves = TRY(collect_leaf_pages(connection_, snapshot_version_.roots));
    if (are_records_proven) {
      std::erase_if(leaves, [&](uint32_t page) {
        const uint64_t first_key = make_slot_key(page, 0);
        return state_.records.count_range(first_key, first_key + PageHeader::kSlotCount) ==
               PageHeader::kSlotCount;
      });
    }
    uint64_t next_key = 0;
    std::vector<KeyedEntry> changes;
    TRY(scan_leaf_pages(connection_, leaves, kHasRecord, [&](auto slots) -> Result<void> {
      changes.clear();
      if (are_records_proven) {
        std::erase_if(slots, [&](const ListedSlot& slot) { return has_record(slot.key); });
      } else if (!slots.empty()) {
        const uint64_t end_key = slots.back().key + 1;
        changes = compare_with_slots(std::exchange(next_key, end_key), end_key, slots);
      }
      const CopiedRecords copies = TRY(copy_listed_records(connection_, std::move(slots)));
      changes.reserve(changes.size() + copies.records.size());
      for (const auto& [slot, bytes] : copies.records) {
        TRY(verify_record(connection_.get_layout(), bytes));
        const DecodedName name = TRY(decode_name(bytes));
        if (is_inserted_by_snapshot(name))
          changes.push_back(make_keyed_entry(name, slot.key, slot.word.tag));
      }
      apply_changes(changes);
      return {};
    }));
    if (are_records_proven) return {};
    std::vector<ListedSlot> no_slots;
    changes = compare_with_slots(next_key, UINT64_MAX, no_slots);
    apply_changes(changes);
    return {};
  }

  Result<void> add_logged_names() {
    RecordBatch storage;
    add_removed_names(TRY(copy_logged_names(state_, UINT64_MAX, storage)));
    return {};
  }

  void add_removed_names(std::span<const RemovedName> names) {
    std::vector<KeyedEntry> additions;
    for (const auto& [name, remove_version] : names) {
      const uint64_t key = get_slot_key(name.record);
      if (is_inserted_by_snapshot(name) &&
          snapshot_version_.is_before(get_partition(name), remove_version) && !has_record(key)) {
        additions.push_back(make_keyed_entry(name, key, 0));
      }
    }
    apply_changes(additions);
  }

 private:
  PartitionIndex get_partition(const DecodedName& name) const {
    return connection_.get_layout().get_partition(Heap::kPage, name.record.listing_page);
  }
  bool is_inserted_by_snapshot(const DecodedName& name) const {
    return name.record.parent == directory_ &&
           !snapshot_version_.is_before(get_partition(name), name.record.insert_version);
  }
  bool has_record(uint64_t key) const { return state_.records.count_range(key, key + 1) > 0; }

  // Returns the removals of the records from `first_key` up to `end_key` whose slot has changed,
  // and erases from `slots` those that have not.
  std::vector<KeyedEntry> compare_with_slots(uint64_t first_key, uint64_t end_key,
                                             std::vector<ListedSlot>& slots) const {
    std::vector<KeyedEntry> removals;
    auto slot = slots.begin();
    for (const KeyedEntry& record : state_.records.copy_range(first_key, end_key)) {
      while (slot != slots.end() && slot->key < record.key) ++slot;
      if (slot != slots.end() && slot->key == record.key && slot->word.tag == record.slot_tag) {
        slot->word = {};
      } else {
        removals.push_back({record.key});
      }
    }
    std::erase_if(slots, [](const ListedSlot& other) { return other.word.value == 0; });
    return removals;
  }

  // Of several `changes` with one key, the last one applies.
  void apply_changes(std::vector<KeyedEntry>& changes) {
    const auto apply_to_map = [](EntryMap& map, std::vector<KeyedEntry>& map_changes) {
      if (!std::ranges::is_sorted(map_changes, {}, &KeyedEntry::key)) {
        std::ranges::stable_sort(map_changes, {}, &KeyedEntry::key);
      }
      const auto duplicates =
          std::ranges::unique(map_changes.rbegin(), map_changes.rend(), {}, &KeyedEntry::key);
      map.apply_changes(std::span(map_changes).subspan(duplicates.size()));
    };
    // A base entry that a record hides never becomes visible again: removal leaves a whiteout.
    std::vector<KeyedEntry> hidden_entries;
    for (const KeyedEntry& change : changes) {
      if (state_.base_entries.get_size() == 0) break;
      const uint64_t first_key = make_base_key(change.entry.name, state_.base_entry_count, 0);
      for (const KeyedEntry& base :
           state_.base_entries.copy_range(first_key, first_key + UINT32_MAX)) {
        if (base.entry.name == change.entry.name) hidden_entries.push_back({base.key});
      }
    }
    apply_to_map(state_.base_entries, hidden_entries);
    apply_to_map(state_.records, changes);
  }

  // Returns the logged records with this directory's tag that were removed after
  // `origin.snapshot_version`. Tags can collide, so the caller checks the parent. Returns nothing
  // if the logs have gained more than `max_entry_count` entries since then.
  Result<std::vector<RemovedName>> copy_logged_names(const SnapshotState& origin,
                                                     uint64_t max_entry_count,
                                                     RecordBatch& storage) {
    const Layout& layout = connection_.get_layout();
    const bool has_all_logs = origin.removal_logs.size() > layout.get_worker_count();
    const PartitionIndex first_partition =
        has_all_logs ? PartitionIndex{0} : layout.get_home_partition(directory_);
    const auto load_positions = [&] {
      return load_directory_removal_logs(connection_, directory_, has_all_logs);
    };
    const std::vector<RemovalLogState> ends = TRY(load_positions());
    std::vector<RemovalLogState> starts = origin.removal_logs;
    uint64_t entry_count = 0;
    for (size_t worker = 0; worker < ends.size(); ++worker) {
      uint64_t& start = starts[worker].head;
      start = std::clamp(start, ends[worker].get_tail(), ends[worker].head);
      entry_count += ends[worker].head - start;
    }
    std::vector<RemovedName> names;
    if (entry_count > max_entry_count) return names;

    struct LoggedRemoval {
      size_t worker;
      uint64_t position;
      ShardVersion remove_version;
    };
    std::vector<LoggedRemoval> entries;
    const std::vector<RemovalLogEntry> records =
        TRY(load_removal_log_entries(connection_, starts, ends, first_partition));
    auto record = records.begin();
    for (size_t worker = 0; worker < ends.size(); ++worker) {
      const auto partition =
          PartitionIndex(to_integer(first_partition) + worker / layout.get_worker_count());
      for (uint64_t position = starts[worker].head; position < ends[worker].head;
           ++position, ++record) {
        const ShardVersion remove_version{record->remove_version.value};
        if (record->get_tag() == RemovalLogEntry::compute_tag(directory_) &&
            origin.snapshot_version.is_before(partition, remove_version)) {
          TRY(storage.add_record(layout, record->record.value));
          entries.push_back({worker, position, remove_version});
        }
      }
    }
    if (entries.empty()) return names;
    std::vector<PoolOperation> reads = storage.make_reads();
    TRY(connection_.execute_reads(reads));
    // R3: a record is freed when the log's tail passes its entry, and may have been reused during
    // the copy. So load the tails again, and drop those entries.
    const std::vector<RemovalLogState> removal_logs = TRY(load_positions());
    for (size_t index = 0; index < entries.size(); ++index) {
      const LoggedRemoval& entry = entries[index];
      const RemovalLogState& removal_log = removal_logs[entry.worker];
      if (entry.position < removal_log.get_tail() || entry.position >= removal_log.head) continue;
      const auto bytes = RecordBatch::get_record(reads[index]);
      TRY(verify_record(layout, bytes));
      names.push_back({TRY(decode_name(bytes)), entry.remove_version});
    }
    return names;
  }

  ReconnectingConnection& connection_;
  const InodeNumber directory_;
  SnapshotState& state_;
  const SnapshotVersion& snapshot_version_;
};

}  // namespace

Result<std::vector<RemovalLogState>> load_directory_removal_logs(ReconnectingConnection& connection,
                                                                 InodeNumber directory,
                                                                 bool is_distributed) {
  if (is_distributed) return load_removal_log_states(connection);
  return load_partition_removal_logs(connection,
                                     connection.get_layout().get_home_partition(directory));
}

SnapshotState make_base_snapshot(std::span<const DirectoryEntry> entries) {
  const auto entry_count = static_cast<uint32_t>(entries.size());
  std::vector<KeyedEntry> additions;
  additions.reserve(entries.size());
  for (const DirectoryEntry& entry : entries) {
    additions.push_back({make_base_key(entry.name, entry_count, additions.size()),
                         0,
                         {entry.name, entry.inode, entry.type, entry.serial_number}});
  }
  SnapshotState state{.base_entry_count = entry_count};
  state.base_entries.apply_changes(additions);
  return state;
}

Result<SnapshotState> advance_snapshot(ReconnectingConnection& connection, InodeNumber directory,
                                       const SnapshotState& previous,
                                       SnapshotVersion snapshot_version,
                                       std::vector<RemovalLogState> removal_logs,
                                       bool has_requested_retention) {
  SnapshotState state{std::move(snapshot_version), std::move(removal_logs), previous.records,
                      previous.base_entries, previous.base_entry_count};
  SnapshotBuilder builder(connection, directory, state);
  const bool are_records_proven = TRY(builder.remove_dead_records(previous));
  if (!are_records_proven || !state.is_complete()) TRY(builder.scan_pages(are_records_proven));
  // A record that existed at the snapshot version and that the scan missed has been removed since,
  // so look in the removal logs.
  if (!state.is_complete() && !state.removal_logs.empty()) TRY(builder.add_logged_names());
  if (!state.is_complete() && has_requested_retention) {
    TRY(visit_retained_names(
        connection, state.snapshot_version.get_partitions(connection.get_layout(), directory),
        std::bind_front(&SnapshotBuilder::add_removed_names, &builder)));
  }
  state.records.index_visible_entries();
  state.base_entries.index_visible_entries();
  return state;
}

}  // namespace poolfs
