#include "fs/runtime/lease.h"

#include "host/host_table.h"

namespace poolfs {

Result<void> renew_expired_lease(Context& context, PartitionIndex partition) {
  const HostIndex index = context.host.get_index();
  PoolContext& pool_context = context.host.get_pool_context();
  const Word word = TRY(context.txn.load_original(context.layout.get_host_word(index, partition)));
  const auto record = HostRecord::decode(word.value);
  if (record.state != HostState::kExpired || record.incarnation != pool_context.incarnation)
    return {};
  pool_context.has_seen_expiry = true;
  ReconnectingConnection& connection = context.txn.get_connection();
  const PoolOffset home_address = context.layout.get_host_word(index);
  const Word home_word =
      context.layout.is_partitioned() ? TRY(load_word(connection, home_address)) : word;
  if (!pool_context.confirm_membership(home_word)) return request_retry(RetryReason::kFenced);
  TRY(change_host_state(connection, index, home_word, HostState::kLive));
  // The validation fails, and so replaces a remote host's cached copy of `word`. Otherwise the next
  // attempt would find the expired record again.
  TRY(context.txn.validate());
  return request_retry(RetryReason::kConflict);
}

void prefetch_lease(Context& context) {
  if (context.txn.get_conflict_count() == 0 || context.layout.is_partitioned()) return;
  context.txn.refresh(context.layout.get_host_word(context.host.get_index()));
}

}  // namespace poolfs
