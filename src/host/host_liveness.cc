#include "host/host_liveness.h"

#include <spdlog/spdlog.h>

#include "host/monitor.h"

namespace poolfs {

constexpr int kObservedPollCount = 4;

Result<bool> is_sending_heartbeats(ReconnectingConnection& connection, HostIndex host) {
  const auto index = static_cast<size_t>(host);
  const Word heartbeat = TRY(load_heartbeats(connection))[index];
  connection.get_pool_context().environment.sleep_for(
      kObservedPollCount * Monitor::get_poll_interval(connection.get_layout()));
  return TRY(load_heartbeats(connection))[index] != heartbeat;
}

Result<Liveness> verify_liveness(ReconnectingConnection& connection, HostIndex host,
                                 const HostRecord& record) {
  Environment& environment = connection.get_pool_context().environment;
  if (record.state == HostState::kLive && environment.has_reboot_evidence(record.incarnation) &&
      TRY(is_sending_heartbeats(connection, host))) {
    spdlog::warn(
        "host {} is running, but this machine has its disk content and its firmware UUID; give "
        "each clone a UUID of its own",
        static_cast<uint32_t>(host));
    environment.remove_liveness_evidence(record.incarnation);
    return Liveness::kUnknown;
  }
  return environment.probe_liveness(record.incarnation);
}

}  // namespace poolfs
