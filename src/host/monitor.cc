#include "host/monitor.h"

#include <spdlog/spdlog.h>

#include "host/clock/clock_synchronizer.h"

namespace poolfs {
namespace {

using std::chrono::nanoseconds;

constexpr std::chrono::milliseconds kMaxPollInterval{250};
constexpr std::chrono::seconds kMaxRemoteWatchInterval{1};
constexpr int kPollsPerLease = 8;
// One poll adds at most 1 / kMinPollsBeforeExpiry of the lease to a heartbeat's age. So a long
// pause of the observer or of the server expires no host.
constexpr int kMinPollsBeforeExpiry = 4;
// Revocation is always safe, but costs the host its requests in flight and its file locks.
constexpr int kLeasesBeforeRevocation = 10;

nanoseconds get_lease(const Layout& layout) {
  return std::chrono::milliseconds(layout.get_geometry().lease_milliseconds);
}

Result<void> recover_host(ReconnectingConnection& connection, HostIndex index,
                          const Host::LoanHandler& complete_loan) {
  if (TRY(Host::recover(connection, index, complete_loan))) {
    connection.add_count(Counter::kRecoveredHosts);
    spdlog::info("recovered the space of dead host {}", static_cast<uint32_t>(index));
  }
  return {};
}

}  // namespace

Monitor::Monitor(const PoolContext& pool_context, PoolClock& clock, Host::LoanHandler complete_loan)
    : clock_(clock),
      complete_loan_(std::move(complete_loan)),
      environment_(pool_context.environment),
      lease_(get_lease(pool_context.layout)),
      previous_poll_time_(environment_.get_monotonic_time()),
      observations_(pool_context.layout.get_geometry().max_hosts) {}

nanoseconds Monitor::get_poll_interval(const Layout& layout) {
  return std::min<nanoseconds>(get_lease(layout) / kPollsPerLease, kMaxPollInterval);
}

nanoseconds Monitor::get_watch_interval(const Layout& layout, bool is_remote) {
  return std::min<nanoseconds>(get_lease(layout) / kPollsPerLease,
                               is_remote ? kMaxRemoteWatchInterval : kMaxPollInterval);
}

Result<void> Monitor::watch_hosts(ReconnectingConnection& connection) {
  const auto hosts = TRY(load_host_table(connection));
  const auto heartbeats = TRY(load_heartbeats(connection));
  const nanoseconds now = environment_.get_monotonic_time();
  const nanoseconds interval =
      std::min(now - std::exchange(previous_poll_time_, now), lease_ / kMinPollsBeforeExpiry);

  Result<void> first_failure =
      ClockSynchronizer(clock_, connection).follow_majority(hosts, heartbeats);
  for (uint32_t index = 0; index < hosts.size(); ++index) {
    const HostRecord record = hosts[index].get_record();
    if (HostIndex{index} == connection.get_pool_context().host || record.state == HostState::kFree)
      continue;
    Observation& observation = observations_[index];
    if (record.is_joined() &&
        (observation.record != record.encode() || observation.heartbeat != heartbeats[index])) {
      observation = {record.encode(), heartbeats[index]};
      continue;
    }
    observation.heartbeat_age += interval;
    auto result = handle_missed_heartbeat(connection, HostIndex{index}, hosts[index].record_word,
                                          observation.heartbeat_age);
    if (first_failure) first_failure = std::move(result);
  }
  return first_failure;
}

Result<void> Monitor::handle_missed_heartbeat(ReconnectingConnection& connection, HostIndex index,
                                              const Word& word, nanoseconds heartbeat_age) {
  const auto record = HostRecord::decode(word.value);
  const bool is_revocable = record.state == HostState::kExpired && record.is_remote &&
                            connection.is_remote() &&
                            heartbeat_age >= kLeasesBeforeRevocation * lease_;
  if (!record.is_joined() || is_revocable ||
      environment_.probe_liveness(record.incarnation) == Liveness::kGone) {
    if (TRY(declare_dead(connection, index, record.incarnation, /*can_wait=*/false)))
      TRY(recover_host(connection, index, complete_loan_));
  } else if (record.state == HostState::kLive && heartbeat_age >= lease_ &&
             TRY(change_host_state(connection, index, word, HostState::kExpired))) {
    connection.add_count(Counter::kExpiredHosts);
    spdlog::warn("host {} has expired: its heartbeat stood still for the lease",
                 static_cast<uint32_t>(index));
  }
  return {};
}

Result<std::vector<HostIndex>> list_heartbeat_senders(ReconnectingConnection& connection) {
  constexpr int kObservedPollCount = 4;
  const auto heartbeats = TRY(load_heartbeats(connection));
  connection.get_pool_context().environment.sleep_for(
      kObservedPollCount * Monitor::get_poll_interval(connection.get_layout()));
  const auto later_heartbeats = TRY(load_heartbeats(connection));
  std::vector<HostIndex> senders;
  for (uint32_t index = 0; index < heartbeats.size(); ++index) {
    if (later_heartbeats[index] != heartbeats[index]) senders.push_back(HostIndex{index});
  }
  return senders;
}

}  // namespace poolfs
