#include "fs/listing/snapshot_version.h"

#include <algorithm>
#include <numeric>

#include "fs/directory/shards.h"
#include "fs/listing/retained_names.h"

namespace poolfs {
namespace {

// A collect loads each shard once, and a snapshot version needs two equal collects in a row. Under
// contention one batch carries up to this many. Two of them are then only microseconds apart,
// instead of a round trip.
constexpr size_t kMaxCollectCount = 128;
constexpr size_t kMaxLoadCount = kMaxBatchOperations / 2;

using LaneWords = std::array<Word, kWordsPerLine>;
constexpr std::array kCutWords = {kLaneVersionWord, kLaneEntryCountWord, kLaneRootWord};

Result<uint32_t> load_parent_serial_number(Context& context, const InodeRecord& directory) {
  if (is_base_inode(directory.parent)) return get_base_serial_number(directory.parent);
  const auto parent = load_unsettled_inode(context, directory.parent);
  // Only a removed directory can outlive its parent.
  if (!parent && parent.error().code == ESTALE && directory.is_orphan()) {
    return directory.get_serial_number();
  }
  return parent.map([](const Inode& inode) { return inode.record.get_serial_number(); });
}

bool is_lane_stable(const LaneWords& first, const LaneWords& second) {
  return std::ranges::all_of(kCutWords, [&](LaneWord word) {
    return is_clean(first[word]) && first[word] == second[word];
  });
}

// Loads all `lanes` repeatedly, and returns the last collect that equals its predecessor. No word
// returns to an earlier state (R1), so all held their values at an instant between the two. `batch`
// runs directly before the collects.
//
// The words stay out of the read set: repeated conflicts there would lead to a priority request,
// and writers would wait for the listing.
Result<std::vector<LaneWords>> collect_lanes(Context& context,
                                             std::span<const LaneTableEntry> lanes,
                                             std::vector<PoolOperation> batch) {
  const bool is_contended = context.txn.get_conflict_count() > 1 || !batch.empty();
  const size_t collect_count =
      is_contended ? std::min(kMaxCollectCount, kMaxLoadCount / lanes.size()) : 2;
  const auto get_address = [&](size_t index, LaneWord word) {
    return get_lane_word(context.layout, lanes[index % lanes.size()].line, word);
  };
  std::vector<LaneWords> words(collect_count * lanes.size());
  for (size_t index = 0; index < words.size(); ++index) {
    batch.push_back(PoolOperation::make_load(get_address(index, kLaneVersionWord), words[index]));
  }
  TRY(context.txn.execute_loads(batch));

  const auto get_collect = [&](size_t index) {
    return std::span(words).subspan(index * lanes.size(), lanes.size());
  };
  for (size_t index = collect_count - 1; index > 0; --index) {
    const auto collect = get_collect(index);
    if (std::ranges::equal(get_collect(index - 1), collect, is_lane_stable)) {
      return std::vector(collect.begin(), collect.end());
    }
  }
  // A write intent that lasted through all collects may belong to a paused or dead host. Complete
  // its transaction, or no retry would ever find the shard stable.
  for (size_t index = 0; index < lanes.size(); ++index) {
    for (const LaneWord word : kCutWords) {
      if (words[index][word] != get_collect(collect_count - 1)[index][word]) continue;
      TRY(context.txn.resolve(get_address(index, word), words[index][word]));
    }
  }
  return request_retry(RetryReason::kConflict);
}

}  // namespace

uint64_t Cut::count_events() const {
  return std::accumulate(lane_versions.begin(), lane_versions.end(), uint64_t{0});
}

// Between two versions, count_events() grows by insertions + removals, and `record_count` by
// insertions - removals. Half the difference is the number of removals.
uint64_t Cut::count_deaths_since(const Cut& earlier_cut) const {
  return (count_events() - earlier_cut.count_events() - (record_count - earlier_cut.record_count)) /
         2;
}

// The shard table word is in the read set. If a host adds a shard during the collects, validation
// fails, so no shard is missing from the result.
Result<Cut> load_cut(Volume& volume, const Caller& caller, InodeNumber directory,
                     std::optional<std::chrono::nanoseconds> retention_time) {
  return volume.run(caller, Access::kRead, [&](Context& context) -> Result<Cut> {
    const Inode inode = TRY(load_directory(context, directory));
    Cut cut{{inode.record.parent, inode.record.get_serial_number(),
             TRY(load_parent_serial_number(context, inode.record))},
            inode.record.is_orphan()};
    if (cut.is_removed) return cut;
    const auto lanes = TRY(load_lanes(context, inode));
    if (lanes.empty()) return cut;

    std::vector<PoolOperation> batch;
    if (retention_time) {
      batch.push_back(TRY(make_retention_request(context, directory, *retention_time)));
    }
    uint64_t count_sum = 0;
    for (const LaneWords& lane : TRY(collect_lanes(context, lanes, std::move(batch)))) {
      cut.lane_versions.push_back(lane[kLaneVersionWord].value);
      cut.roots.push_back(LaneRoot::decode(lane[kLaneRootWord].value));
      count_sum += lane[kLaneEntryCountWord].value;
    }
    cut.record_count = static_cast<uint32_t>(LaneCounts::decode(count_sum).record_count);
    return cut;
  });
}

}  // namespace poolfs
