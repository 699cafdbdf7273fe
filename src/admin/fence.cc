// R10: nothing can stop a mapped host from storing. Its record is therefore freed only if its state
// file proves that its process is gone, or if the operator states that its machine is powered off.
#include "admin/admin.h"
#include "host/host.h"
#include "host/monitor.h"

namespace poolfs {
namespace {

// Returns true if the host is known to be gone. Fails if it is evidently running.
Result<bool> is_mapped_host_gone(ReconnectingConnection& connection, uint32_t host_index,
                                 const HostRecord& record, const FenceOptions& options) {
  const Liveness liveness =
      connection.get_pool_context().environment.probe_liveness(record.incarnation);
  if (liveness == Liveness::kGone) return true;
  if (liveness == Liveness::kRunning) {
    return make_error(
        EBUSY, "host {} is a process on this machine that still exists; kill it first", host_index);
  }
  if (std::ranges::count(TRY(list_heartbeat_senders(connection)), HostIndex{host_index}) != 0) {
    return make_error(EBUSY, "host {} still sends heartbeats; power it off first", host_index);
  }
  return options.is_powered_off;
}

auto make_changed_record_error(HostIndex index) {
  return make_error(EAGAIN, "host record {} has changed meanwhile; check `poolfs status`",
                    static_cast<uint32_t>(index));
}

Result<void> expire_host(ReconnectingConnection& connection, HostIndex index, const Word& word) {
  TRY(change_host_state(connection, index, word, HostState::kExpired));
  // The CAS also fails if another host has expired this one first.
  const HostRecord record =
      TRY(load_host_table(connection))[static_cast<uint32_t>(index)].get_record();
  if (record.state == HostState::kExpired &&
      record.incarnation == decode_host_record(word).incarnation) {
    return {};
  }
  return make_changed_record_error(index);
}

}  // namespace

Result<FenceOutcome> fence_host(const std::shared_ptr<Pool>& pool, uint32_t host_index,
                                const FenceOptions& options, Environment& environment) {
  const auto pool_context = TRY(attach_pool(pool, environment));
  ReconnectingConnection connection(*pool_context);
  const auto hosts = TRY(load_host_table(connection));
  if (host_index >= hosts.size() || hosts[host_index].get_record().state == HostState::kFree) {
    return make_error(ENOENT, "{} has no host {}", pool->get_location(), host_index);
  }
  TRY(pool_context->identity->acquire_dirty_flag());
  const HostIndex index{host_index};
  const Word& word = hosts[host_index].record_word;
  const HostRecord record = hosts[host_index].get_record();
  const bool is_invalid = record.state == kInvalidHostState;
  if (record.is_remote && !pool->is_remote() && record.state != HostState::kDead &&
      record.incarnation != 0) {
    return make_error(EINVAL, "host {} uses the memory server; fence it through tcp://HOST:PORT",
                      host_index);
  }
  const bool may_be_mapped = is_invalid || (record.is_joined() && !record.is_remote);
  if (may_be_mapped && !TRY(is_mapped_host_gone(connection, host_index, record, options))) {
    if (is_invalid) {
      return make_error(EBUSY,
                        "host record {} is damaged, and its owner may only be paused; make sure "
                        "that the owner is gone, and add --powered-off",
                        host_index);
    }
    TRY(expire_host(connection, index, word));
    return FenceOutcome::kExpired;
  }
  if (is_invalid) {
    TRY(copy_host_record(connection, index));
    if (pool->is_remote() && record.incarnation != 0)
      TRY(connection.revoke_with_retries(record.incarnation));
    if (!TRY(reset_host_record(connection, index, word))) return make_changed_record_error(index);
  }
  TRY(declare_dead(connection, index, record.incarnation));
  TRY(Host::recover(connection, index));
  return FenceOutcome::kRecovered;
}

Result<FenceOutcome> fence_host(const std::shared_ptr<Pool>& pool, uint32_t host_index,
                                const FenceOptions& options) {
  return fence_host(pool, host_index, options, get_system_environment());
}

}  // namespace poolfs
