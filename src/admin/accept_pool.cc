#include "admin/pool_member.h"
#include "host/host_table.h"
#include "pool/integrity/batch_history.h"
#include "pool/integrity/dirty_flag.h"
#include "pool/integrity/replica_record.h"
#include "pool/mapped/file_lock.h"
#include "pool/partitioned/member_connection.h"

namespace poolfs {
namespace {

// Like declare_all_hosts_dead(), for the records and copies in one partition. A word that is not
// clean may belong to a transaction with other partitions, which cannot be helped here, and which
// keeps the word's value.
Result<void> declare_partition_hosts_dead(const MappedPool& member, const Layout& layout,
                                          PartitionIndex partition) {
  const PoolMemory& memory = member.get_memory();
  for (uint32_t index = 0; index < layout.get_geometry().max_hosts; ++index) {
    const PoolOffset address =
        get_member_offset(layout, layout.get_host_word(HostIndex{index}, partition));
    const Word word = TRY(memory.load_word(address));
    if (HostRecord::decode(word.value).state == HostState::kFree) continue;
    const TransactionId transaction_id =
        make_transaction_id(kNoWorker, get_system_environment().generate_random());
    TRY(memory.swap_word(address, word,
                         make_word(HostRecord{.state = HostState::kDead}.encode(), transaction_id,
                                   WordState::kClean)));
  }
  return {};
}

}  // namespace

// The hosts of a copy may still use the original. The dead records therefore name no incarnation,
// so that their recovery does not remove the liveness evidence of those hosts.
Result<void> declare_all_hosts_dead(ReconnectingConnection& connection) {
  Environment& environment = connection.get_pool_context().environment;
  const auto hosts = TRY(load_host_table(connection));
  for (uint32_t index = 0; index < hosts.size(); ++index) {
    const HostRecord record = hosts[index].get_record();
    if (record.state == HostState::kFree) continue;
    TRY(reset_host_record(connection, HostIndex{index}, hosts[index].record_word));
    if (environment.probe_liveness(record.incarnation) == Liveness::kGone) {
      environment.remove_liveness_evidence(record.incarnation);
    }
  }
  return {};
}

Result<void> check_clean_shutdown(const std::shared_ptr<Pool>& pool) {
  const auto* mapped_pool = dynamic_cast<const MappedPool*>(pool.get());
  return mapped_pool == nullptr ? Result<void>() : check_dirty_flag(*mapped_pool);
}

Result<void> accept_pool(const std::shared_ptr<Pool>& pool) {
  const auto* mapped_pool = dynamic_cast<const MappedPool*>(pool.get());
  if (mapped_pool == nullptr) {
    return make_error(EINVAL, "{}: a pool can be accepted only by its path", pool->get_location());
  }
  // A file lock cannot show whether another machine uses a device. So only a device that is being
  // refused may be accepted, since its hosts stop by themselves.
  if (TRY(mapped_pool->is_device()) && check_dirty_flag(*mapped_pool)) {
    return make_error(EINVAL, "{}: the device is not refused, and other machines may be using it",
                      pool->get_location());
  }
  const FileDescriptor lock_holder = TRY(mapped_pool->reopen_file());
  if (!TRY(try_set_file_lock(lock_holder, F_WRLCK, LockByte::kDirtyFlag))) {
    return make_error(EBUSY, "{}: in use by a mount or a server; stop it first",
                      pool->get_location());
  }
  const std::optional<MemberLabel> label = read_member_label(*pool);
  const auto pool_context =
      TRY((label ? attach_member : attach_pool)(pool, get_system_environment()));
  ReconnectingConnection connection(*pool_context);
  if (load_replica_record(mapped_pool->get_memory()).state == FileState::kIncomplete) {
    return make_error(EINVAL, "{}: is a replica that had not caught up; accept the other copy",
                      pool->get_location());
  }
  // The flag is cleared last, so that an interrupted call leaves the pool refused.
  TRY(clear_batch_history(mapped_pool->get_memory()));
  if (label) TRY(clear_high_water_marks(mapped_pool->get_memory()));
  if (label) {
    TRY(declare_partition_hosts_dead(*mapped_pool, pool_context->layout,
                                     PartitionIndex{label->member_index}));
  } else {
    TRY(declare_all_hosts_dead(connection));
  }
  record_acceptance(mapped_pool->get_memory(), /*is_torn=*/!check_dirty_flag(*mapped_pool));
  TRY(set_replication_feature(*mapped_pool, false));
  return reset_dirty_flag(*mapped_pool,
                          label ? label->get_trailer() : pool_context->layout.get_end(),
                          connection.generate_random());
}

}  // namespace poolfs
