#include "host/host_table.h"
#include "pool/batch_history.h"
#include "pool/file_lock.h"
#include "pool/use_mark.h"

namespace poolfs {
namespace {

// Returns null unless `pool` is a mapped file.
Result<const MappedPool*> get_pool_file(const Pool& pool) {
  const auto* mapped_pool = dynamic_cast<const MappedPool*>(&pool);
  return mapped_pool == nullptr || TRY(mapped_pool->is_device()) ? nullptr : mapped_pool;
}

// The hosts of a copy may still use the original. The dead records therefore name no incarnation,
// so that their recovery does not remove the liveness evidence of those hosts.
Result<void> declare_all_hosts_dead(Channel& channel) {
  Environment& environment = channel.get_attachment().environment;
  const auto hosts = TRY(load_host_table(channel));
  for (uint32_t index = 0; index < hosts.size(); ++index) {
    const HostRecord record = hosts[index].get_record();
    if (record.state == HostState::kFree) continue;
    TRY(reset_host_record(channel, HostIndex{index}, hosts[index].record_word));
    if (environment.probe_liveness(record.incarnation) == Liveness::kGone) {
      environment.remove_liveness_evidence(record.incarnation);
    }
  }
  return {};
}

}  // namespace

Result<void> check_clean_shutdown(const std::shared_ptr<Pool>& pool) {
  const MappedPool* file = TRY(get_pool_file(*pool));
  return file == nullptr ? Result<void>() : check_use_mark(*file);
}

Result<void> accept_pool(const std::shared_ptr<Pool>& pool) {
  const MappedPool* file = TRY(get_pool_file(*pool));
  if (file == nullptr) {
    return make_error(EINVAL, "{}: only a pool file can be accepted, by its path",
                      pool->get_location());
  }
  const FileDescriptor lock_holder = TRY(file->reopen_file());
  if (!TRY(try_set_file_lock(lock_holder, F_WRLCK, LockByte::kUseMark))) {
    return make_error(EBUSY, "{}: in use by a mount or a server; stop it first",
                      pool->get_location());
  }
  const auto attachment = TRY(attach_pool(pool, get_system_environment()));
  Channel channel(*attachment);
  // The mark is cleared last, so that an interrupted call leaves the file refused.
  TRY(clear_batch_history(file->get_memory()));
  TRY(declare_all_hosts_dead(channel));
  return clear_use_mark(*file);
}

}  // namespace poolfs
