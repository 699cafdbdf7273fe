#include "fs/listing/snapshot_version.h"

#include <algorithm>
#include <numeric>

#include "format/image_record.h"
#include "fs/directory/retained_names.h"
#include "fs/directory/shards.h"

namespace poolfs {
namespace {

// A collect loads each shard once, and a snapshot version needs two equal collects in a row. Under
// contention one batch carries up to this many. Two of them are then only microseconds apart,
// instead of a round trip.
constexpr size_t kMaxCollectCount = 128;
constexpr size_t kMaxLoadCount = kMaxBatchOperations / 2;

using ShardWords = std::array<Word, kWordsPerLine>;
constexpr std::array kSnapshotVersionWords = {kShardVersionWord, kShardEntryCountWord,
                                              kShardRootWord};

Result<uint32_t> load_parent_serial_number(Context& context, const InodeRecord& directory) {
  if (is_base_inode(directory.parent) && get_image_index(directory.parent) == 0)
    return get_base_serial_number(directory.parent);
  const auto parent = load_unrecovered_inode(context, directory.parent);
  // Only a removed directory can outlive its parent.
  if (!parent && parent.error().code == ESTALE && directory.is_orphan()) {
    return directory.get_serial_number();
  }
  return parent.map([](const Inode& inode) { return inode.get_serial_number(); });
}

bool is_shard_stable(const ShardWords& first, const ShardWords& second) {
  return std::ranges::all_of(kSnapshotVersionWords, [&](ShardWord word) {
    return is_clean(first[word]) && first[word] == second[word];
  });
}

// Loads all `shards` repeatedly, and returns the last collect that equals its predecessor. No word
// returns to an earlier state (R1), so all held their values at an instant between the two. `batch`
// runs directly before the collects.
//
// The words stay out of the read set: repeated conflicts there would lead to a priority request,
// and writers would wait for the listing.
Result<std::vector<ShardWords>> collect_shards(Context& context,
                                               std::span<const ShardTableEntry> shards,
                                               std::vector<PoolOperation> batch) {
  const bool is_contended = context.txn.get_conflict_count() > 1 || !batch.empty();
  const size_t collect_count =
      is_contended ? std::min(kMaxCollectCount, kMaxLoadCount / shards.size()) : 2;
  const auto get_address = [&](size_t index, ShardWord word) {
    return get_shard_word(context.layout, shards[index % shards.size()].line, word);
  };
  std::vector<ShardWords> words(collect_count * shards.size());
  for (size_t index = 0; index < words.size(); ++index) {
    batch.push_back(PoolOperation::make_load(get_address(index, kShardVersionWord), words[index]));
  }
  TRY(context.txn.execute_loads(batch));

  const auto get_collect = [&](size_t index) {
    return std::span(words).subspan(index * shards.size(), shards.size());
  };
  for (size_t index = collect_count - 1; index > 0; --index) {
    const auto collect = get_collect(index);
    if (std::ranges::equal(get_collect(index - 1), collect, is_shard_stable)) {
      return std::vector(collect.begin(), collect.end());
    }
  }
  // A write intent that lasted through all collects may belong to a paused or dead host. Complete
  // its transaction, or no retry would ever find the shard stable.
  for (size_t index = 0; index < shards.size(); ++index) {
    for (const ShardWord word : kSnapshotVersionWords) {
      if (words[index][word] != get_collect(collect_count - 1)[index][word]) continue;
      TRY(context.txn.resolve(get_address(index, word), words[index][word]));
    }
  }
  return request_retry(RetryReason::kConflict);
}

}  // namespace

uint64_t SnapshotVersion::count_events() const {
  return std::accumulate(shard_versions.begin(), shard_versions.end(), uint64_t{0});
}

// Between two versions, count_events() grows by insertions + removals, and `record_count` by
// insertions - removals. Half the difference is the number of removals.
uint64_t SnapshotVersion::count_removals_since(const SnapshotVersion& earlier_version) const {
  return (count_events() - earlier_version.count_events() -
          (record_count - earlier_version.record_count)) /
         2;
}

// The shard table word is in the read set. If a host adds a shard during the collects, validation
// fails, so no shard is missing from the result.
Result<SnapshotVersion> load_snapshot_version(
    Volume& volume, const Caller& caller, InodeNumber directory,
    std::optional<std::chrono::nanoseconds> retention_time) {
  return volume.run(caller, Access::kRead, [&](Context& context) -> Result<SnapshotVersion> {
    const Inode inode = TRY(load_directory(context, directory));
    SnapshotVersion snapshot_version{{inode.record.parent, inode.get_serial_number(),
                                      TRY(load_parent_serial_number(context, inode.record))},
                                     inode.record.is_orphan()};
    if (snapshot_version.is_removed) return snapshot_version;
    const auto shards = TRY(load_shards(context, inode));
    if (shards.empty()) return snapshot_version;

    std::vector<PoolOperation> batch;
    if (retention_time) {
      batch.push_back(TRY(make_retention_request(context, directory, *retention_time)));
    }
    uint64_t count_sum = 0;
    for (const ShardWords& shard : TRY(collect_shards(context, shards, std::move(batch)))) {
      snapshot_version.shard_versions.push_back(shard[kShardVersionWord].value);
      snapshot_version.roots.push_back(ShardRoot::decode(shard[kShardRootWord].value));
      count_sum += shard[kShardEntryCountWord].value;
    }
    snapshot_version.record_count =
        static_cast<uint32_t>(ShardCounts::decode(count_sum).record_count);
    return snapshot_version;
  });
}

}  // namespace poolfs
