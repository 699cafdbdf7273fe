#include "fs/directory/barrier.h"

#include <algorithm>

#include "fs/directory/path_guards.h"
#include "fs/directory/shards.h"
#include "fs/inode/directory_copies.h"

namespace poolfs {
namespace {

// A barrier takes a few round trips for each partition. If every host that meets it helped at once,
// each would send a request to every partition. So a host first polls one copy.
constexpr std::chrono::microseconds kPollIntervalPerPartition{50};
constexpr uint64_t kMinPollCount = 8;
// One commit takes no further copy once it has this many shards and path guards.
constexpr size_t kMaxInvalidatedWordCount = 2048;

// Returns true if another host has changed a copy of `directory` in time.
Result<bool> wait_for_progress(Context& context, const Inode& directory) {
  DistributedDirectories& known = context.volume.get_distributed_directories();
  const InodeNumber number = directory.record.number;
  const uint32_t barrier_count = TRY(decode_copy_state(directory)).header.barrier_count;
  if (known.is_own_barrier(number, barrier_count)) return false;
  const Inode copy =
      TRY(load_inode_in_partition(context, number, choose_random_partition(context)));
  TRY(context.txn.validate());
  ReconnectingConnection& connection = context.worker.connection;
  const PoolOffset slot = get_inode_slot(context.layout, copy);
  const Word word = TRY(context.txn.load_original(slot));
  for (uint64_t count = kMinPollCount + connection.generate_random() % kMinPollCount; count > 0;
       --count) {
    context.volume.get_environment().sleep_for(kPollIntervalPerPartition *
                                               context.layout.get_partition_count());
    if (TRY(load_word(connection, slot)) != word) return true;
  }
  known.set_own_barrier(number, barrier_count);
  return false;
}

// Returns the copies on which this attempt takes step 2, of the `pending` ones. A larger commit is
// faster, but conflicts with more transactions, since path guards are bucket versions.
Result<std::span<Inode*>> select_copies(Context& context, std::span<Inode*> pending) {
  if (pending.empty()) return pending;
  std::ranges::rotate(
      pending, pending.begin() + static_cast<ptrdiff_t>(
                                     context.worker.connection.generate_random() % pending.size()));
  const size_t max_count =
      std::max<size_t>(pending.size() >> std::min(context.txn.get_conflict_count(), 8U), 1);
  size_t count = 0;
  for (size_t word_count = 0; count < max_count && word_count < kMaxInvalidatedWordCount; ++count)
    word_count += kPathGuardCount + TRY(load_shards(context, *pending[count])).size();
  for (const Inode* copy : pending.first(count)) {
    TRY(refresh_shards(context, *copy));
    refresh_all_path_guards(context, *copy);
  }
  return pending.first(count);
}

// Step 2. The versions are current at the commit, since every change of a name writes a shard.
Result<void> invalidate_copy(Context& context, const Inode& copy, DirectoryCopy& state) {
  const auto shards = TRY(load_shards(context, copy));
  const std::span versions(
      reinterpret_cast<uint64_t*>(context.txn.allocate_bytes(shards.size_bytes()).data()),
      shards.size());
  uint64_t count_sum = 0;
  for (size_t index = 0; index < shards.size(); ++index) {
    const auto load_shard_word = [&](ShardWord word) {
      return context.txn.load(get_shard_word(context.layout, shards[index].line, word));
    };
    versions[index] = TRY(load_shard_word(kShardVersionWord));
    count_sum += TRY(load_shard_word(kShardEntryCountWord));
  }
  TRY(invalidate_shards(context, copy));
  state.header.record_count = static_cast<uint32_t>(ShardCounts::decode(count_sum).record_count);
  state.header.state = BarrierState::kHasVersions;
  state.shard_versions = versions;
  // R8: a barrier must end on a full pool, so the record grows only into a free block.
  if (Allocator::get_record_heap(state.get_record_size()) == Heap::kData &&
      copy.entry.reference.get_heap() != Heap::kData &&
      !TRY(context.get_allocator(copy.get_partition()).try_require(Heap::kData, 1))) {
    state.header.state = BarrierState::kLacksVersions;
    state.shard_versions = {};
  }
  return {};
}

}  // namespace

Result<void> advance_barrier(Context& context, const Inode& directory) {
  if (TRY(wait_for_progress(context, directory))) return {};
  auto copies = TRY(load_copies(context, directory));
  std::pmr::vector<DirectoryCopy> states(context.txn.get_arena());
  std::pmr::vector<Inode*> pending(context.txn.get_arena());
  for (Inode& copy : copies) {
    if (states.emplace_back(TRY(decode_copy_state(copy))).header.state == BarrierState::kPending)
      pending.push_back(&copy);
  }
  TRY(fetch_shard_tables(context, copies));
  const std::span<Inode*> selected = TRY(select_copies(context, pending));
  const auto get_state = [&](const Inode& copy) -> DirectoryCopy& {
    return states[to_integer(copy.get_partition())];
  };
  for (const Inode* copy : selected) TRY(invalidate_copy(context, *copy, get_state(*copy)));
  if (selected.size() < pending.size()) {
    for (Inode* copy : selected) TRY(store_copy(context, *copy, get_state(*copy)));
    return {};
  }
  for (Inode& copy : copies) {
    copy.record.set_flag(kInvalidating, false);
    copy.record.set_flag(kClearsShardTimes, false);
    TRY(store_copy(context, copy, get_state(copy)));
  }
  return {};
}

}  // namespace poolfs
