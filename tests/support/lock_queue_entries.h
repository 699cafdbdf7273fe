#pragma once

#include "overlay/table.h"
#include "support/result_assertions.h"

namespace poolfs::test {

// Counts the queue entries in the first lock record of `inode`.
inline size_t count_lock_queue_entries(const std::shared_ptr<Pool>& pool, InodeNumber inode) {
  const auto pool_context = REQUIRE(attach_pool(pool, get_system_environment()));
  ReconnectingConnection connection(*pool_context);
  Transaction txn(connection, std::nullopt);
  return REQUIRE(run_transaction(txn, [&]() -> Result<size_t> {
    const char name = 0;
    const TableEntry entry = TRY(find_entry(txn, {RecordKind::kLocks, inode, {&name, 1}}));
    if (!entry.is_present) return 0;
    return std::ranges::count_if(TRY(decode_locks(txn.get_layout(), entry.record)),
                                 &LockEntry::is_queued);
  }));
}

}  // namespace poolfs::test
