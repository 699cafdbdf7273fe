#include "host/monitor.h"

#include <spdlog/spdlog.h>

#include "host/clock_synchronizer.h"

namespace poolfs {
namespace {

using std::chrono::nanoseconds;

constexpr std::chrono::milliseconds kMaxPollInterval{250};
constexpr std::chrono::seconds kMaxRemoteWatchInterval{1};
constexpr int kPollsPerLease = 8;
// One interval counts for at most this fraction of the lease, so that a stall of the observer or of
// the server expires nobody.
constexpr int kMinPollsBeforeExpiry = 4;
// Revocation is always safe, but costs the host its requests in flight and its file locks.
constexpr int kLeasesBeforeRevocation = 10;

nanoseconds get_lease(const Layout& layout) {
  return std::chrono::milliseconds(layout.get_geometry().lease_milliseconds);
}

}  // namespace

Monitor::Monitor(Host& host, PoolClock& clock)
    : host_(host),
      clock_(clock),
      channel_(host.get_monitor_channel()),
      environment_(host.get_attachment().environment),
      lease_(get_lease(channel_.get_layout())),
      previous_poll_time_(environment_.get_monotonic_time()),
      observations_(channel_.get_layout().get_geometry().max_hosts) {}

nanoseconds Monitor::get_poll_interval(const Layout& layout) {
  return std::min<nanoseconds>(get_lease(layout) / kPollsPerLease, kMaxPollInterval);
}

uint64_t Monitor::get_heartbeats_per_watch(const Layout& layout, bool is_remote) {
  if (!is_remote) return 1;
  return std::clamp<nanoseconds>(get_lease(layout) / kPollsPerLease, kMaxPollInterval,
                                 kMaxRemoteWatchInterval) /
         kMaxPollInterval;
}

Result<void> Monitor::send_heartbeat(HazardTable& hazards) {
  const Layout& layout = channel_.get_layout();
  // This precedes the loop, so that take_expiry() reports only an expiry that has ended.
  if (host_.get_attachment().has_seen_expiry.exchange(false)) was_expired_ = true;
  while (true) {
    const Word word = TRY(load_word(channel_, layout.get_host_word(host_.get_index())));
    const auto record = HostRecord::decode(word.value);
    if (!host_.get_attachment().confirm_membership(word)) {
      return make_error(kFenced, "this host has been fenced");
    }
    if (record.state == HostState::kLive) break;
    was_expired_ = true;
    TRY(change_host_state(channel_, host_.get_index(), word, HostState::kLive));
  }
  const auto store = PoolOperation::make_store(layout.get_heartbeat(host_.get_index()),
                                               clock_.get_heartbeat().encode(++beat_count_));
  return hazards.clear_slots(channel_, {store});
}

Result<void> Monitor::watch_hosts() {
  const auto hosts = TRY(load_host_table(channel_));
  const auto heartbeats = TRY(load_heartbeats(channel_));
  const nanoseconds now = environment_.get_monotonic_time();
  const nanoseconds interval =
      std::min(now - std::exchange(previous_poll_time_, now), lease_ / kMinPollsBeforeExpiry);

  Result<void> first_failure =
      ClockSynchronizer(clock_, channel_).follow_majority(hosts, heartbeats);
  for (uint32_t index = 0; index < hosts.size(); ++index) {
    const HostRecord record = hosts[index].get_record();
    if (HostIndex{index} == host_.get_index() || record.state == HostState::kFree) continue;
    Observation& observation = observations_[index];
    if (record.is_joined() &&
        (observation.record != record.encode() || observation.heartbeat != heartbeats[index])) {
      observation = {record.encode(), heartbeats[index]};
      continue;
    }
    observation.still_duration += interval;
    auto result =
        handle_still_host(HostIndex{index}, hosts[index].record_word, observation.still_duration);
    if (first_failure) first_failure = std::move(result);
  }
  return first_failure;
}

Result<void> Monitor::handle_still_host(HostIndex index, const Word& word,
                                        nanoseconds still_duration) {
  const auto record = HostRecord::decode(word.value);
  const bool is_revocable = record.state == HostState::kExpired && record.is_remote &&
                            channel_.is_remote() &&
                            still_duration >= kLeasesBeforeRevocation * lease_;
  if (!record.is_joined() || is_revocable ||
      environment_.probe_liveness(record.incarnation) == Liveness::kGone) {
    if (TRY(declare_dead(channel_, index, record.incarnation))) TRY(recover_host(index));
  } else if (record.state == HostState::kLive && still_duration >= lease_ &&
             TRY(change_host_state(channel_, index, word, HostState::kExpired))) {
    channel_.add_count(Counter::kExpiredHosts);
    spdlog::warn("host {} has expired: its heartbeat stood still for the lease",
                 static_cast<uint32_t>(index));
  }
  return {};
}

Result<void> Monitor::recover_host(HostIndex index) {
  if (TRY(Host::recover(channel_, index))) {
    channel_.add_count(Counter::kRecoveredHosts);
    spdlog::info("recovered the space of dead host {}", static_cast<uint32_t>(index));
  }
  return {};
}

}  // namespace poolfs
