#include "fs/usage/tree_records.h"

#include <numeric>

#include "fs/runtime/volume.h"

namespace poolfs {
namespace {

constexpr size_t kTreesPerTransaction = 32;
// A requested recount follows the previous one after this time, which is about 100 times its cost
// on a mapped pool.
constexpr std::chrono::nanoseconds kRecountIntervalPerFile = std::chrono::microseconds(100);
constexpr int64_t kTurnoversPerRecount = 4;
constexpr int64_t kMinFilesPerTurnover = 1024;

EntryKey make_key(uint64_t tree, std::string_view name = {}) {
  return {RecordKind::kCacheTree, InodeNumber{tree}, name};
}

// Returns the entry of `key`, which the caller replaces or removes. A damaged record leaks until
// `fsck --repair`: if the damage is in its slot, that refers to a unit of another owner.
Result<TableEntry> free_entry_record(Context& context, const EntryKey& key) {
  const Result<TableEntry> entry = find_entry(context.txn, key);
  if (is_corruption(entry)) return find_damaged_entry(context.txn, key);
  if (TRY(entry).is_present) TRY(context.get_allocator().free_record(entry->reference));
  return *entry;
}

// Returns true if it has inserted the record.
Result<bool> store_record(Context& context, std::span<const std::byte> record) {
  const auto bytes = context.txn.build_table_record({record});
  TableEntry entry = TRY(free_entry_record(context, TRY(decode_key(bytes))));
  PartitionAllocator& allocator = context.get_allocator(entry.hash.partition);
  const bool is_new = !entry.is_present;
  const RecordReference reference =
      TRY(allocator.write_record(bytes, is_new ? Priority::kNormal : Priority::kEmergency));
  TRY(store_entry(context.txn, entry, reference, bytes));
  return is_new;
}

Result<void> fetch_tree_records(Transaction& txn, std::span<const uint16_t> indices) {
  if (!txn.get_connection().is_remote()) return {};
  std::vector<EntryKey> keys;
  for (const uint16_t index : indices) {
    keys.insert(keys.end(), {make_key(index), make_key(index, CacheUsageRecord::kName)});
  }
  const Result<void> result = fetch_entries(txn, keys);
  return is_corruption(result) ? Result<void>() : result;
}

}  // namespace

Result<std::optional<CacheTreeRecord>> load_tree_record(Transaction& txn, uint16_t tree) {
  const TableEntry entry = TRY(find_entry(txn, make_key(tree)));
  if (!entry.is_present) return std::nullopt;
  return TRY(decode_cache_tree(entry.record));
}

Result<std::optional<CacheTree>> load_cache_tree(Transaction& txn, uint16_t tree) {
  const auto record = TRY(load_tree_record(txn, tree));
  if (!record) return std::nullopt;
  const Result<TableEntry> result = find_entry(txn, make_key(tree, CacheUsageRecord::kName));
  if (is_corruption(result)) return CacheTree{*record, {}, TreeDamage::kUsageRecord};
  const TableEntry entry = TRY(result);
  if (!entry.is_present || entry.record.size() < sizeof(CacheUsageRecord)) {
    return CacheTree{*record, {}};
  }
  CacheUsageRecord state = view_as_array<CacheUsageRecord>(entry.record).front();
  state.usage = state.usage.clamp_counts(TreeUsage{} - kUnlimitedUsage, kUnlimitedUsage);
  return CacheTree{*record, state};
}

Result<std::vector<CacheTree>> load_cache_trees(Transaction& txn, TreeIndexCache& cache) {
  const Word word = TRY(load_word(txn.get_connection(), txn.get_layout().get_cache_tree_word()));
  std::vector<uint16_t> indices = cache.indices;
  if (word != cache.word) {
    indices.resize(std::min<uint64_t>(word.value, kMaxCacheTreeCount));
    std::iota(indices.begin(), indices.end(), 1);
  }
  std::vector<CacheTree> trees;
  for (std::span<const uint16_t> remainder = indices; !remainder.empty();) {
    const size_t loaded_count = trees.size();
    remainder = remainder.subspan(TRY(run_transaction(txn, [&]() -> Result<size_t> {
      const size_t count = txn.get_conflict_count() < 2 ? kTreesPerTransaction : 1;
      const auto group = remainder.first(std::min(remainder.size(), count));
      TRY(fetch_tree_records(txn, group));
      trees.resize(loaded_count);
      for (const uint16_t index : group) {
        auto result = load_cache_tree(txn, index);
        if (is_corruption(result))
          result = CacheTree{{.index = index}, {}, TreeDamage::kTreeRecord};
        if (const auto tree = TRY(std::move(result))) trees.push_back(*tree);
      }
      return group.size();
    })));
  }
  cache = {word, std::vector<uint16_t>(trees.size())};
  std::ranges::transform(trees, cache.indices.begin(), &CacheTree::get_index);
  return trees;
}

Result<void> store_tree_record(Context& context, const CacheTreeRecord& record) {
  TRY(store_record(context, get_bytes(record)));
  return {};
}

Result<void> store_tree_state(Context& context, const CacheTree& tree) {
  CacheUsageRecord state = tree.state;
  state.header.index = tree.record.index;
  state.header.root = tree.record.root;
  if (!TRY(store_record(context, get_bytes(state)))) return {};
  // R2: the tree must still exist at the commit.
  return context.txn.add_to_write_set(context.layout.get_cache_tree_word());
}

Result<void> remove_tree_records(Context& context, uint16_t tree) {
  for (const std::string_view name : {std::string_view(), CacheUsageRecord::kName}) {
    TableEntry entry = TRY(free_entry_record(context, make_key(tree, name)));
    if (!entry.is_present && name.empty()) {
      return make_corruption_error("cache tree {} has no record", tree);
    }
    if (entry.is_present) TRY(remove_entry(context.txn, entry));
  }
  return context.txn.add_to_write_set(context.layout.get_cache_tree_word());
}

bool is_recount_due(const CacheUsageRecord& state, Timestamp now) {
  // A time after `now` is from before the pool time stepped back.
  return std::ranges::all_of(
      std::array{state.recount_start_time, state.recount_time}, [&](Timestamp time) {
        return time > now || time <= now - state.usage.file_count * kRecountIntervalPerFile.count();
      });
}

void postpone_recount(CacheUsageRecord& state) {
  state.recount_threshold =
      state.counts[kCacheEvictions] +
      kTurnoversPerRecount * std::max(state.usage.file_count, kMinFilesPerTurnover);
}

}  // namespace poolfs
