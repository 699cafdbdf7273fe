#include "admin/tree_placement.h"

#include "fs/directory/placement.h"

namespace poolfs {

Result<bool> needs_fixed_partition(const std::shared_ptr<Pool>& pool, InodeNumber directory) {
  const auto pool_context = TRY(attach_pool(pool, get_system_environment()));
  ReconnectingConnection connection(*pool_context);
  const auto txn = std::make_unique<Transaction>(connection, std::nullopt);
  return run_transaction(*txn, [&] { return needs_fixed_partition(*txn, directory); });
}

}  // namespace poolfs
