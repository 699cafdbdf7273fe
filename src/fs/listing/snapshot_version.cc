#include "fs/listing/snapshot_version.h"

#include <algorithm>
#include <deque>
#include <numeric>

#include "common/thread/abortable_wait.h"
#include "format/image_record.h"
#include "fs/directory/retained_names.h"
#include "fs/directory/shards.h"
#include "fs/inode/directory_copies.h"

namespace poolfs {
namespace {

// A collect loads each shard once, and a snapshot version needs two equal collects in a row. Under
// contention one batch carries up to this many. Two of them are then only microseconds apart,
// instead of a round trip.
constexpr size_t kMaxCollectCount = 128;
constexpr size_t kMaxLoadCount = kMaxBatchOperations / 2;

// In a distributed directory, each collect is a round trip.
constexpr int kMaxRoundCount = 3;
// A host pauses for this multiple of the duration of a barrier before it begins the next.
constexpr int kBarrierPauseFactor = 9;
// The duration may include an outage, or a pause of this host.
constexpr std::chrono::seconds kMaxBarrierPause{2};
constexpr std::chrono::milliseconds kPauseStep{5};

constexpr std::array kSnapshotVersionWords = {kShardVersionWord, kShardEntryCountWord,
                                              kShardRootWord};

Result<uint32_t> load_parent_serial_number(Context& context, const Inode& inode) {
  const InodeRecord& directory = inode.record;
  if (is_base_inode(directory.parent) && get_image_index(directory.parent) == 0)
    return get_base_serial_number(directory.parent);
  const auto parent = load_unrecovered_inode(context, directory.parent, inode.get_partition());
  // Only a removed directory can outlive its parent.
  if (!parent && parent.error().code == ESTALE && directory.is_orphan()) {
    return directory.get_serial_number();
  }
  return parent.map(&Inode::get_serial_number);
}

// Returns the snapshot version without its shards.
Result<SnapshotVersion> begin_snapshot_version(Context& context, const Inode& directory) {
  return SnapshotVersion{.dot_entries = {directory.record.parent, directory.get_serial_number(),
                                         TRY(load_parent_serial_number(context, directory))},
                         .is_removed = directory.record.is_orphan(),
                         .is_distributed = directory.is_distributed()};
}

void add_shards(SnapshotVersion& snapshot_version, PartitionIndex partition,
                std::span<const ShardWords> shards) {
  snapshot_version.shard_versions.resize(to_integer(partition) + 1);
  uint64_t count_sum = 0;
  for (const ShardWords& shard : shards) {
    snapshot_version.shard_versions.back().push_back(shard[kShardVersionWord].value);
    snapshot_version.roots.push_back(ShardRoot::decode(shard[kShardRootWord].value));
    count_sum += shard[kShardEntryCountWord].value;
  }
  snapshot_version.record_count +=
      static_cast<uint32_t>(ShardCounts::decode(count_sum).record_count);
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

// Adds the shards of all copies of `directory`, unless they keep changing. A batch for several
// partitions has no order, so the two equal collects must be in separate batches. Otherwise they
// could show a later change without an earlier one. specs/snapshot_version.pml models this.
Result<bool> collect_copies(Context& context, const Inode& directory,
                            SnapshotVersion& snapshot_version) {
  const auto copies = TRY(load_copies(context, directory));
  TRY(fetch_shard_tables(context, copies));
  std::vector<ShardWords> lines = TRY(load_shard_lines(context, copies));
  for (int round_count = 2;; ++round_count) {
    const auto previous_lines = std::exchange(lines, TRY(load_shard_lines(context, copies)));
    if (std::ranges::equal(previous_lines, lines, is_shard_stable)) break;
    if (round_count == kMaxRoundCount) return false;
  }
  std::span<const ShardWords> remainder = lines;
  for (const Inode& copy : copies) {
    const size_t shard_count = TRY(load_shards(context, copy)).size();
    add_shards(snapshot_version, copy.get_partition(), remainder.first(shard_count));
    remainder = remainder.subspan(shard_count);
  }
  return true;
}

// If the directory is distributed and its shards keep changing, sets `barrier_count` to its current
// one. The result is then incomplete.
//
// The shard table word is in the read set. If a host adds a shard during the collects, validation
// fails, so no shard is missing from the result.
Result<SnapshotVersion> collect_snapshot_version(
    Context& context, InodeNumber directory, std::optional<std::chrono::nanoseconds> retention_time,
    std::optional<uint32_t>& barrier_count) {
  barrier_count.reset();
  const Inode inode = TRY(load_directory(context, directory));
  SnapshotVersion snapshot_version = TRY(begin_snapshot_version(context, inode));
  if (snapshot_version.is_removed) return snapshot_version;
  const auto shards = TRY(load_shards(context, inode));
  if (shards.empty() && !inode.is_distributed()) return snapshot_version;

  std::vector<PoolOperation> batch;
  if (retention_time) batch = TRY(make_retention_requests(context, inode, *retention_time));
  if (!inode.is_distributed()) {
    add_shards(snapshot_version, inode.get_partition(),
               TRY(collect_shards(context, shards, std::move(batch))));
    return snapshot_version;
  }
  if (!batch.empty()) TRY(context.txn.execute_loads(batch));
  if (!TRY(collect_copies(context, inode, snapshot_version)))
    barrier_count = TRY(decode_copy_state(inode)).header.barrier_count;
  return snapshot_version;
}

// Returns once a barrier has ended that began after `directory` had `barrier_count`.
Result<void> run_barrier(Volume& volume, const Caller& caller, InodeNumber directory,
                         uint32_t barrier_count) {
  Environment& environment = volume.get_environment();
  auto& next_time = volume.get_distributed_directories().next_barrier_time;
  for (auto pause = next_time.load() - environment.get_monotonic_time(); pause.count() > 0;
       pause -= kPauseStep) {
    if (is_stopped_or_aborted(caller.stop_token)) return make_error(EINTR);
    environment.sleep_for(std::min<std::chrono::nanoseconds>(pause, kPauseStep));
  }
  const auto start_time = environment.get_monotonic_time();
  const bool has_begun =
      TRY(volume.run(caller, Access::kCoordinate, [&](Context& context) -> Result<bool> {
        Inode inode = TRY(load_directory(context, directory));
        if (TRY(decode_copy_state(inode)).header.barrier_count != barrier_count) return false;
        context.priority = Priority::kEmergency;
        inode.record.set_flag(kInvalidating);
        TRY(store_inode(context, inode));
        return true;
      }));
  if (!has_begun) return {};
  TRY(complete_invalidation(volume, directory));
  const auto end_time = environment.get_monotonic_time();
  next_time = end_time + std::min<std::chrono::nanoseconds>(
                             kBarrierPauseFactor * (end_time - start_time), kMaxBarrierPause);
  return {};
}

// Returns the snapshot version at the latest barrier, or nothing if a full partition has not stored
// its part.
Result<std::optional<SnapshotVersion>> load_barrier_version(Context& context,
                                                            InodeNumber directory) {
  const Inode inode = TRY(load_directory(context, directory));
  SnapshotVersion snapshot_version = TRY(begin_snapshot_version(context, inode));
  if (snapshot_version.is_removed) return snapshot_version;
  const auto copies = TRY(load_copies(context, inode));
  for (const Inode& copy : copies) {
    const DirectoryCopy state = TRY(decode_copy_state(copy));
    if (state.header.state != BarrierState::kHasVersions) return std::nullopt;
    snapshot_version.shard_versions.emplace_back(state.shard_versions.begin(),
                                                 state.shard_versions.end());
    snapshot_version.record_count += state.header.record_count;
  }
  TRY(fetch_shard_tables(context, copies));
  for (const ShardWords& shard : TRY(load_shard_lines(context, copies)))
    snapshot_version.roots.push_back(ShardRoot::decode(shard[kShardRootWord].value));
  return snapshot_version;
}

}  // namespace

uint64_t SnapshotVersion::count_events() const {
  uint64_t count = 0;
  for (const auto& versions : shard_versions)
    count = std::accumulate(versions.begin(), versions.end(), count);
  return count;
}

// Between two versions, count_events() grows by insertions + removals, and `record_count` by
// insertions - removals. Half the difference is the number of removals.
uint64_t SnapshotVersion::count_removals_since(const SnapshotVersion& earlier_version) const {
  return (count_events() - earlier_version.count_events() -
          (record_count - earlier_version.record_count)) /
         2;
}

Result<SnapshotVersion> load_snapshot_version(
    Volume& volume, const Caller& caller, InodeNumber directory,
    std::optional<std::chrono::nanoseconds> retention_time) {
  SnapshotVersion snapshot_version;
  std::optional<uint32_t> barrier_count;
  const auto collect_version = [&]() -> Result<void> {
    snapshot_version = TRY(volume.run(caller, Access::kRead, [&](Context& context) {
      return collect_snapshot_version(context, directory, retention_time, barrier_count);
    }));
    return {};
  };
  TRY(collect_version());
  while (barrier_count) {
    TRY(run_barrier(volume, caller, directory, *barrier_count));
    auto barrier_version = TRY(volume.run(caller, Access::kRead, [&](Context& context) {
      return load_barrier_version(context, directory);
    }));
    if (barrier_version) return std::move(*barrier_version);
    TRY(run_with_priority(volume, caller, volume.get_layout().get_partitions(), collect_version));
  }
  return snapshot_version;
}

Result<void> run_with_priority(Volume& volume, const Caller& caller, PartitionSet partitions,
                               FunctionRef<Result<void>()> function) {
  return volume.run_with_connection(caller.stop_token, [&](ReconnectingConnection& connection) {
    std::deque<PriorityRequest> requests;
    Result<void> result;
    for (const PartitionIndex partition : partitions) {
      if (result)
        result = requests.emplace_back(connection)
                     .publish_words(partition, {}, kMaxPriorityRequestTimeout);
    }
    if (result) result = function();
    for (PriorityRequest& request : requests) {
      if (request.is_published()) request.withdraw_words();
    }
    return result;
  });
}

}  // namespace poolfs
