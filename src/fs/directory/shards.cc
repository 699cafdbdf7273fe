#include "fs/directory/shards.h"

#include <algorithm>

#include "fs/inode/last_use.h"

namespace poolfs {
namespace {

// A host has at most kMaxLanesPerHost shards in a directory, and adds a second one only while the
// directory has fewer than kMaxLaneCountForExtraLane. That leaves room for the first shards of
// other hosts.
constexpr size_t kMaxLanesPerHost = 8;
constexpr size_t kMaxLaneCountForExtraLane = kMaxLaneCount * 7 / 8;

Result<ImageInode> read_base_directory(Context& context, const Inode& directory) {
  if (is_base_inode(directory.record.number)) {
    return context.volume.read_base_inode(context.worker.channel, directory.record.number);
  }
  return ImageInode{.attributes = {.link_count = 2}};
}

// Reserves the shard with `line` among this host's threads until the commit ends. A remote commit
// takes a round trip, and a second commit on the same shard in that time would conflict.
bool try_lock_lane(Context& context, uint32_t line) {
  SlotLock& lock = context.shard_locks[context.shard_locks[0] ? 1 : 0];
  lock = context.volume.get_shard_state(line).try_lock();
  return lock != nullptr;
}

Result<bool> should_add_lane(Context& context, size_t lane_count, size_t own_lane_count) {
  if (lane_count == 0) return true;
  if (own_lane_count >= (lane_count < kMaxLaneCountForExtraLane ? kMaxLanesPerHost : 1))
    return false;
  if (context.txn.get_conflict_count() == 0 || lane_count == kMaxLaneCount) return false;
  Allocator& allocator = context.get_allocator();
  const Heap record_heap = Allocator::get_record_heap((lane_count + 1) * sizeof(LaneTableEntry));
  return TRY(allocator.try_require(Heap::kLine, 1)) && TRY(allocator.try_require(record_heap, 1));
}

// Returns the index and the line of the host's own lane, of a new one, or of one that it shares.
Result<std::pair<uint32_t, uint32_t>> choose_lane(Context& context, const Inode& directory) {
  Transaction& txn = context.txn;
  const PoolOffset table_address = get_inode_word(context.layout, directory, kLaneTableWord);
  const Word table_word = TRY(txn.load_original(table_address));
  // A mapped host remembers its own shard for as long as `table_word` is unchanged. That saves
  // copying and searching a table that grows with the number of hosts.
  auto& hints = get_worker_state(context.worker).lane_hints;
  LaneHint& hint = hints[directory.record.line % hints.size()];
  if (hint.table_address == table_address && hint.table_word == table_word)
    return std::pair(hint.index, hint.line);

  const auto lanes = TRY(load_lanes(context, directory));
  const auto host = static_cast<uint32_t>(context.host.get_index());
  const uint32_t owner = host % kMaxLaneCount + 1;
  size_t own_lane_count = 0;
  uint32_t shared_index = lanes.empty() ? 0 : host % lanes.size();
  for (uint32_t index = 0; index < lanes.size(); ++index) {
    if (lanes[index].owner != owner) continue;
    if (!context.volume.is_remote()) hint = {table_word, table_address, index, lanes[index].line};
    if (!context.volume.is_remote() || try_lock_lane(context, lanes[index].line)) {
      return std::pair(index, lanes[index].line);
    }
    if (context.worker.channel.generate_random() % ++own_lane_count == 0) shared_index = index;
  }
  if (!TRY(should_add_lane(context, lanes.size(), own_lane_count))) {
    return std::pair(shared_index, lanes[shared_index].line);
  }
  const uint32_t line = TRY(context.get_allocator().allocate_unit(Heap::kLine, Priority::kNormal));
  txn.refresh(get_lane_word(context.layout, line, kLaneVersionWord), kWordsPerLine);
  std::pmr::vector<LaneTableEntry> new_lanes(lanes.begin(), lanes.end(), txn.get_arena());
  new_lanes.push_back({line, owner});
  TRY(store_lanes(context, directory, new_lanes, Priority::kNormal));
  return std::pair(static_cast<uint32_t>(lanes.size()), line);
}

// Returns the lanes, after starting to load them.
Result<std::span<const LaneTableEntry>> refresh_lanes(Context& context, const Inode& directory) {
  const auto lanes = TRY(load_lanes(context, directory));
  for (const LaneTableEntry& lane : lanes) {
    context.txn.refresh(get_lane_word(context.layout, lane.line, kLaneVersionWord), kWordsPerLine);
  }
  return lanes;
}

Result<void> add_to_lane_word(Context& context, const Lane& lane, LaneWord word, uint64_t addend) {
  if (addend == 0) return {};
  const PoolOffset address = get_lane_word(context.layout, lane.line, word);
  return context.txn.store(address, TRY(context.txn.load(address)) + addend);
}

}  // namespace

Result<std::span<const LaneTableEntry>> load_lanes(Context& context, const Inode& directory) {
  if (!directory.is_in_overlay()) return std::span<const LaneTableEntry>();
  const PoolOffset address = get_inode_word(context.layout, directory, kLaneTableWord);
  const uint64_t value = TRY(context.txn.load(address));
  if (value == 0) return std::span<const LaneTableEntry>();
  return decode_lane_table(context.layout,
                           TRY(context.txn.copy_record(address, RecordReference(value))));
}

Result<void> store_lanes(Context& context, const Inode& directory,
                         std::span<const LaneTableEntry> lanes, Priority priority) {
  Transaction& txn = context.txn;
  const PoolOffset address = get_inode_word(context.layout, directory, kLaneTableWord);
  if (const uint64_t value = TRY(txn.load(address)); value != 0) {
    TRY(context.get_allocator().free_record(RecordReference(value)));
  }
  if (lanes.empty()) return txn.store(address, 0);
  const auto bytes = txn.build_record({std::as_bytes(lanes)});
  const RecordReference reference = TRY(context.get_allocator().write_record(bytes, priority));
  txn.add_copy_hint(address, TRY(reference.locate(context.layout)), bytes);
  return txn.store(address, kHasRecord | reference.get_value());
}

Result<void> prefetch_usable_lanes(Context& context, const Inode& directory) {
  const auto lanes = TRY(load_lanes(context, directory));
  const auto host = static_cast<uint32_t>(context.host.get_index());
  for (size_t index = 0; index < lanes.size(); ++index) {
    if (lanes[index].owner != host % kMaxLaneCount + 1 && index != host % lanes.size()) continue;
    context.txn.prefetch(get_lane_word(context.layout, lanes[index].line, kLaneVersionWord),
                         kWordsPerLine);
  }
  return {};
}

Result<Lane> enter_lane(Context& context, Inode& directory) {
  Transaction& txn = context.txn;
  if (!directory.is_in_overlay()) TRY(store_inode(context, directory));
  const auto [index, line] = TRY(choose_lane(context, directory));
  const PoolOffset version_word = get_lane_word(context.layout, line, kLaneVersionWord);
  if (txn.get_channel().is_remote()) txn.prefetch(version_word, kWordsPerLine);
  const Lane lane{
      line, LaneVersion::make(index, TRY(decode_lane_version(TRY(txn.load(version_word)))) + 1)};
  const PoolOffset time_word = get_lane_word(context.layout, lane.line, kLaneTimeWord);
  context.observe_change_time(static_cast<Timestamp>(TRY(txn.load(time_word))));
  TRY(txn.store(time_word, context.get_time()));
  return lane;
}

Result<void> add_to_counts(Context& context, const Lane& lane, int entry_count,
                           int subdirectory_count) {
  Transaction& txn = context.txn;
  TRY(add_to_lane_word(context, lane, kLaneEntryCountWord, LaneCounts{entry_count, 0}.encode()));
  if (subdirectory_count != 0) {
    const PoolOffset address = get_lane_word(context.layout, lane.line, kLaneRootWord);
    auto root = LaneRoot::decode(TRY(txn.load(address)));
    root.subdirectory_count += subdirectory_count;
    TRY(txn.store(address, root.encode()));
  }
  return {};
}

Result<void> count_record_changes(Context& context, const Lane& lane, int added_count,
                                  int removed_count) {
  TRY(add_to_lane_word(context, lane, kLaneVersionWord, added_count + removed_count));
  return add_to_lane_word(context, lane, kLaneEntryCountWord,
                          LaneCounts{0, added_count - removed_count}.encode());
}

Result<void> require_unchanged_permissions(Context& context, const Inode& directory) {
  if (!directory.is_in_overlay()) return list_entry(context.txn, directory.entry);
  const auto lanes = TRY(load_lanes(context, directory));
  if (lanes.empty())
    return context.txn.list(get_inode_word(context.layout, directory, kLaneTableWord));
  const uint32_t line = lanes[static_cast<uint32_t>(context.host.get_index()) % lanes.size()].line;
  return context.txn.list(get_lane_word(context.layout, line, kLaneTimeWord));
}

Result<void> require_removable_directory(Context& context, const Inode& directory) {
  if (directory.record.has_flag(kPinned)) return make_error(EBUSY);
  Transaction& txn = context.txn;
  const auto lanes = TRY(refresh_lanes(context, directory));
  uint64_t entry_count = TRY(read_base_directory(context, directory)).entry_count;
  for (const LaneTableEntry& lane : lanes) {
    entry_count += TRY(txn.load(get_lane_word(context.layout, lane.line, kLaneEntryCountWord)));
  }
  if (LaneCounts::decode(entry_count).entry_count != 0) return make_error(ENOTEMPTY);
  for (const LaneTableEntry& lane : lanes) {
    TRY(txn.list(get_lane_word(context.layout, lane.line, kLaneTimeWord)));
  }
  // A base directory that is not in the overlay has no shard table word. Removing it and creating
  // its first entry both insert its inode record, so both write the same bucket version, and only
  // one commits (R5).
  if (!directory.is_in_overlay()) return {};
  return txn.list(get_inode_word(context.layout, directory, kLaneTableWord));
}

Result<void> finish_restamping(Context& context, Inode& directory) {
  for (const LaneTableEntry& lane : TRY(refresh_lanes(context, directory))) {
    const PoolOffset address = get_lane_word(context.layout, lane.line, kLaneTimeWord);
    TRY(directory.record.has_flag(kClearsLaneTimes) ? context.txn.store(address, 0)
                                                    : context.txn.list(address));
  }
  TRY(context.txn.list(get_inode_word(context.layout, directory, kLaneTableWord)));
  directory.record.set_flag(kRestamping, false);
  directory.record.set_flag(kClearsLaneTimes, false);
  return store_inode(context, directory);
}

Result<void> refresh_attributes(Context& context, const Inode& inode) {
  if (inode.is_directory()) TRY(refresh_lanes(context, inode));
  refresh_times(context, inode);
  return {};
}

Result<Attributes> load_attributes(Context& context, const Inode& inode) {
  refresh_times(context, inode);
  std::span<const LaneTableEntry> lanes;
  if (inode.is_directory()) {
    lanes = TRY(refresh_lanes(context, inode));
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

  uint64_t link_count = TRY(read_base_directory(context, inode)).attributes.link_count;
  std::optional<Timestamp> latest_time;
  for (const LaneTableEntry& lane : lanes) {
    const uint64_t root =
        TRY(context.txn.load(get_lane_word(context.layout, lane.line, kLaneRootWord)));
    link_count += LaneRoot::decode(root).subdirectory_count;
    // The shard times stay out of the read set: each change of an entry writes one, so validating
    // them could starve in a busy directory. Only their maximum is used, which needs no common
    // instant.
    const auto time = static_cast<Timestamp>(
        TRY(context.txn.peek(get_lane_word(context.layout, lane.line, kLaneTimeWord))));
    if (time != 0) latest_time = std::max(latest_time.value_or(time), time);
  }
  if (!inode.record.is_orphan()) {
    attributes.link_count = extract_bits(link_count, 0, LaneRoot::kSubdirectoryBits);
  }
  if (latest_time && !inode.record.has_flag(kClearsLaneTimes)) {
    context.observe_change_time(*latest_time);
    attributes.modify_time = *latest_time;
    attributes.change_time = std::max(attributes.change_time, *latest_time);
  }
  return attributes;
}

}  // namespace poolfs
