#include "admin/admin.h"
#include "fs/eviction/budget.h"
#include "fs/lifecycle/joined_volume.h"
#include "fs/usage/tree_records.h"
#include "host/pool_features.h"

namespace poolfs {

Result<void> recount_cache_trees(const std::shared_ptr<Pool>& pool) {
  const auto pool_context = TRY(attach_pool(pool, get_system_environment()));
  ReconnectingConnection connection(*pool_context);
  TreeIndexCache cache;
  const auto txn = std::make_unique<Transaction>(connection, std::nullopt);
  const std::vector<CacheTree> trees = TRY(load_cache_trees(*txn, cache));
  // Joining the pool of an earlier version would make that version refuse it.
  if (trees.empty() || !TRY(has_host_features(connection))) return {};
  const auto joined = TRY(JoinedVolume::join(TRY(attach_pool(pool, pool_context->environment)),
                                             {.has_maintenance_thread = false}));
  for (const CacheTree& tree : trees) {
    if (tree.damage == TreeDamage::kTreeRecord) continue;
    Result<void> result = update_tree_records(joined->volume, {}, tree.record.root, {});
    // ESTALE: the tree has been removed.
    if (!result && result.error().code != ESTALE) return result;
  }
  return {};
}

}  // namespace poolfs
