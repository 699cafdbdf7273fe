#include "admin/admin.h"
#include "host/host.h"
#include "host/host_liveness.h"

namespace poolfs {
namespace {

// Nothing can stop a mapped host from storing, so fencing one that still runs would corrupt the
// pool.
Result<void> check_not_running(ReconnectingConnection& connection, uint32_t host_index,
                               const HostRecord& record) {
  const Liveness liveness = TRY(verify_liveness(connection, HostIndex{host_index}, record));
  if (liveness == Liveness::kGone) return {};
  if (liveness == Liveness::kRunning) {
    return make_error(
        EBUSY, "host {} is a process on this machine that still exists; kill it first", host_index);
  }
  if (TRY(is_sending_heartbeats(connection, HostIndex{host_index}))) {
    return make_error(EBUSY, "host {} still sends heartbeats; power it off first", host_index);
  }
  return {};
}

}  // namespace

Result<void> fence_host(const std::shared_ptr<Pool>& pool, uint32_t host_index,
                        Environment& environment) {
  const auto pool_context = TRY(attach_pool(pool, environment));
  ReconnectingConnection connection(*pool_context);
  const auto hosts = TRY(load_host_table(connection));
  if (host_index >= hosts.size() || hosts[host_index].get_record().state == HostState::kFree) {
    return make_error(ENOENT, "{} has no host {}", pool->get_location(), host_index);
  }
  TRY(pool_context->identity->acquire_dirty_flag());
  const HostIndex index{host_index};
  const HostRecord record = hosts[host_index].get_record();
  const bool is_invalid = record.state == kInvalidHostState;
  if (record.is_remote && !pool->is_remote() && record.state != HostState::kDead &&
      record.incarnation != 0) {
    return make_error(EINVAL, "host {} uses the memory server; fence it through tcp://HOST:PORT",
                      host_index);
  }
  if (is_invalid || (record.is_joined() && !record.is_remote)) {
    TRY(check_not_running(connection, host_index, record));
  }
  if (is_invalid) {
    if (pool->is_remote() && record.incarnation != 0)
      TRY(connection.revoke_with_retries(record.incarnation));
    if (!TRY(reset_host_record(connection, index, hosts[host_index].record_word))) {
      return make_error(EAGAIN, "host record {} has changed meanwhile; check `poolfs status`",
                        host_index);
    }
  }
  TRY(declare_dead(connection, index, record.incarnation));
  TRY(Host::recover(connection, index));
  return {};
}

Result<void> fence_host(const std::shared_ptr<Pool>& pool, uint32_t host_index) {
  return fence_host(pool, host_index, get_system_environment());
}

}  // namespace poolfs
