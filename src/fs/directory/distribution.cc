#include "fs/directory/distribution.h"

#include "fs/directory/names.h"
#include "fs/directory/placement.h"

namespace poolfs {
namespace {

struct ShardTotals {
  int64_t record_count = 0;
  int64_t subdirectory_count = 0;
};

Result<ShardTotals> load_shard_totals(Context& context, const Inode& directory) {
  uint64_t counts = 0;
  uint64_t subdirectory_count = 0;
  for (const ShardTableEntry& shard : TRY(refresh_shards(context, directory))) {
    counts +=
        TRY(context.txn.load(get_shard_word(context.layout, shard.line, kShardEntryCountWord)));
    subdirectory_count +=
        ShardRoot::decode(
            TRY(context.txn.load(get_shard_word(context.layout, shard.line, kShardRootWord))))
            .subdirectory_count;
  }
  // The count is negative if subdirectories of the base image have been removed.
  constexpr unsigned kUnusedBitCount = 64 - ShardRoot::kSubdirectoryBits;
  return ShardTotals{
      ShardCounts::decode(counts).record_count,
      static_cast<int64_t>(subdirectory_count << kUnusedBitCount) >> kUnusedBitCount};
}

// Removes all name records of the local `directory`, whiteouts included, and returns their names.
Result<std::pmr::vector<Name>> take_names(Context& context, Inode& directory,
                                          const DirectoryShard& shard) {
  std::pmr::vector<Name> names(context.txn.get_arena());
  for (const ShardTableEntry& listed_shard : TRY(load_shards(context, directory))) {
    while (const auto record = TRY(copy_any_listed_record(context, listed_shard.line))) {
      if (std::ssize(names) == kMaxMovedNameCount) {
        return make_corruption_error("directory {} lists more name records than its shards count",
                                     to_integer(directory.record.number));
      }
      Name& name = names.emplace_back(
          TRY(take_name_record(context, shard, directory, TRY(decode_name(*record)).name)));
      TRY(add_to_counts(context, shard, -int{name.exists()}, 0));
    }
  }
  return names;
}

Result<void> put_names(Context& context, std::span<Inode> copies, std::span<Name> names,
                       const DirectoryShard& home_shard) {
  for (Name& name : names) {
    name.partition = hash_name_to_partition(context.layout, name.directory, name.entry_name);
    name.entry = TRY(find_entry(
        context.txn, {RecordKind::kName, name.directory, name.entry_name, name.partition}));
  }
  std::pmr::vector<std::optional<DirectoryShard>> shards(copies.size(), context.txn.get_arena());
  shards[to_integer(context.layout.get_partition(Heap::kLine, home_shard.line))] = home_shard;
  for (Name& name : names) {
    std::optional<DirectoryShard>& shard = shards[to_integer(name.partition)];
    if (!shard) shard = TRY(enter_shard_keeping_times(context, copies[to_integer(name.partition)]));
    TRY(add_to_counts(context, *shard, int{name.exists()}, 0));
    TRY(store_name(context, *shard, name));
  }
  return {};
}

Result<void> finish_distribution(Context& context, const Inode& directory,
                                 const ShardTotals& totals) {
  if (totals.subdirectory_count != 0) {
    TRY(context.txn.store(TRY(locate_subdirectory_count(context.layout, directory)),
                          totals.subdirectory_count));
  }
  // R6: a change in flight would put its name into the wrong partition.
  return add_shards_to_write_set(context, directory);
}

}  // namespace

Result<void> distribute_directory(Context& context, Inode& directory, std::string_view name) {
  const ShardTotals totals = TRY(load_shard_totals(context, directory));
  if (totals.record_count > kMaxMovedNameCount || !TRY(has_space_for_copies(context))) return {};
  std::optional<DirectoryShard> shard;
  std::pmr::vector<Name> names(context.txn.get_arena());
  if (totals.record_count > 0) {
    shard = TRY(enter_shard_keeping_times(context, directory));
    names = TRY(take_names(context, directory, *shard));
  }
  auto copies = TRY(insert_copies(context, directory, name, RecordKind::kDirectoryCopy));
  if (shard) TRY(put_names(context, copies, names, *shard));
  return finish_distribution(context, directory, totals);
}

Result<bool> can_overflow(Context& context, const Inode& directory) {
  if (!can_distribute(directory)) return false;
  const int64_t min_count = context.layout.places_inodes_at_random() ? 0 : kMaxMovedNameCount;
  return TRY(load_shard_totals(context, directory)).record_count > min_count &&
         TRY(has_space_for_copies(context));
}

Result<void> distribute_new_names(Context& context, Inode& directory, std::string_view name) {
  const ShardTotals totals = TRY(load_shard_totals(context, directory));
  TRY(insert_copies(context, directory, name, RecordKind::kOverflowedDirectoryCopy));
  return finish_distribution(context, directory, totals);
}

Result<int64_t> estimate_subdirectory_count(Context& context, const Inode& directory,
                                            int64_t max_count,
                                            const std::function<Result<void>()>& before_broadcast) {
  const auto load_count = [&](std::span<const Inode> copies) -> Result<int64_t> {
    std::pmr::vector<Word> words(copies.size(), context.txn.get_arena());
    std::pmr::vector<PoolOperation> loads(context.txn.get_arena());
    for (const Inode& copy : copies) {
      loads.push_back(PoolOperation::make_load(TRY(locate_subdirectory_count(context.layout, copy)),
                                               {&words[loads.size()], 1}));
    }
    TRY(context.worker.connection.execute_reads(loads));
    int64_t count = 0;
    for (const Word& word : words) count += static_cast<int64_t>(word.value);
    return std::min(count, max_count);
  };

  if (TRY(load_count({&directory, 1})) == max_count) return max_count;
  if (before_broadcast) TRY(before_broadcast());
  return load_count(TRY(load_copies(context, directory)));
}

}  // namespace poolfs
