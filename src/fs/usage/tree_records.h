// The two records of each cache tree. The first holds the budget and rarely changes, so that writes
// can depend on it. Hosts replace the second whenever they report their usage.
#pragma once

#include "format/cache_usage.h"
#include "overlay/table.h"

namespace poolfs {

struct Context;

enum class TreeDamage : uint8_t {
  kNone,
  kUsageRecord,  // `state` is empty, and store_tree_state() replaces the record.
  kTreeRecord,   // Only the index is known.
};

struct CacheTree {
  CacheTreeRecord record;
  CacheUsageRecord state;
  TreeDamage damage = TreeDamage::kNone;

  uint16_t get_index() const { return static_cast<uint16_t>(record.index); }
  bool has_budget() const { return record.max_block_count != 0; }
  // The usage above which the tree loses entries.
  TreeUsage get_limit(const TreeUsage& pressure_limit) const {
    if (!has_budget()) return kUnlimitedUsage;
    return {static_cast<int64_t>(
                std::min<uint64_t>(record.max_block_count, pressure_limit.block_count)),
            pressure_limit.file_count};
  }
  CacheTreeStatus get_status() const {
    const TreeUsage usage = state.usage.clamp_counts({}, kUnlimitedUsage);
    return {.index = get_index(),
            .root = record.root,
            .label = {state.label.begin(), std::ranges::find(state.label, '\0')},
            .max_size = record.max_block_count * kBlockSize,
            .size = static_cast<uint64_t>(usage.block_count) * kBlockSize,
            .file_count = static_cast<uint64_t>(usage.file_count),
            .counts = state.counts,
            .is_damaged = damage != TreeDamage::kNone,
            .awaits_recount = damage == TreeDamage::kNone && state.recount_threshold == 0};
  }
};

// The indices in use, which are valid while the cache tree word is `word`.
struct TreeIndexCache {
  Word word;
  std::vector<uint16_t> indices;
};

Result<std::optional<CacheTreeRecord>> load_tree_record(Transaction& txn, uint16_t tree);
// A tree from an earlier version of poolfs, or with a damaged usage record, gets an empty `state`,
// whose recount is due.
Result<std::optional<CacheTree>> load_cache_tree(Transaction& txn, uint16_t tree);
// Runs transactions of its own on `txn`. The result is no snapshot, and includes damaged trees.
Result<std::vector<CacheTree>> load_cache_trees(Transaction& txn, TreeIndexCache& cache);

// Each inserts or replaces the record.
Result<void> store_tree_record(Context& context, const CacheTreeRecord& record);
Result<void> store_tree_state(Context& context, const CacheTree& tree);
Result<void> remove_tree_records(Context& context, uint16_t tree);

// False until some time after the start or the end of the latest recount.
bool is_recount_due(const CacheUsageRecord& state, Timestamp now);
// Sets `state.recount_threshold`, so that the next recount is due after four times as many
// evictions as the tree has files, and at least 4,096.
void postpone_recount(CacheUsageRecord& state);

}  // namespace poolfs
