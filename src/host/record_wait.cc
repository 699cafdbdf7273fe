#include "host/record_wait.h"

#include <spdlog/spdlog.h>

namespace poolfs {
namespace {

using std::chrono::nanoseconds;

constexpr nanoseconds kPollInterval = std::chrono::milliseconds(100);
// A record that another host is recovering looks live, and is free within this many polls.
constexpr int kMinPollCount = 50;
// A healthy host sends a heartbeat within this time of the end of an outage: it replaces a stalled
// connection after 5 s, and a connection attempt takes at most 2 s.
constexpr nanoseconds kMaxReconnectionTime = std::chrono::seconds(10);

}  // namespace

RecordWait::RecordWait(ReconnectingConnection& connection)
    : connection_(connection),
      environment_(connection.get_pool_context().environment),
      lease_(get_lease(connection.get_layout())),
      confirmation_poll_count_(
          static_cast<int>(std::min(lease_, kMaxReconnectionTime) / kPollInterval) + 1),
      table_(connection.get_layout()),
      observations_(table_.get_size()) {}

Result<bool> RecordWait::wait_for_record() {
  bool has_overdue_host = false;
  if (connection_.is_remote()) {
    TRY(table_.load_range(connection_, 0, table_.get_size()));
    if (TRY(fence_expired_host())) return true;
    has_overdue_host = TRY(expire_overdue_hosts());
  }
  if (++poll_count_ > kMinPollCount + (has_overdue_host ? 2 * confirmation_poll_count_ : 0))
    return false;
  environment_.sleep_for(kPollInterval);
  return true;
}

Result<bool> RecordWait::fence_expired_host() {
  std::vector<uint32_t> candidates;
  for (uint32_t index = 0; index < table_.get_size(); ++index) {
    const HostRecord record = table_.hosts[index].get_record();
    if (record.state == HostState::kExpired && record.is_remote) candidates.push_back(index);
  }
  if (candidates.empty()) return false;
  // The oldest is the least likely to resume. If another joining host has taken that record, many
  // are probably competing for the next one too.
  const auto get_time = [&](uint32_t index) {
    return Heartbeat::decode(table_.heartbeats[index]).pool_time;
  };
  const uint32_t index = std::exchange(has_fenced_, true)
                             ? candidates[environment_.generate_random() % candidates.size()]
                             : std::ranges::min(candidates, {}, get_time);
  // The CAS fails if the host has resumed.
  const HostWords& words = table_.hosts[index];
  if (TRY(change_host_state(connection_, HostIndex{index}, words.record_word, HostState::kFenced)))
    spdlog::info("no host record is free, so the expired host {} has been fenced", index);
  return true;
}

// The pool time stands still while no host runs, and nothing in the pool tells that from an outage
// that has just ended. So wall clocks count too, once every healthy host would have reconnected.
Result<bool> RecordWait::expire_overdue_hosts() {
  const nanoseconds now = environment_.get_monotonic_time();
  const bool was_interrupted = now - std::exchange(previous_poll_time_, now).value_or(now) >
                               kPollInterval + confirmation_poll_count_ * kPollInterval / 2;
  // The earliest wall clock of this host and the running ones, since any of them may be wrong.
  Timestamp wall_time = clamp_pool_time(environment_.get_wall_time());
  for (uint32_t index = 0; index < table_.get_size(); ++index) {
    Observation& observation = observations_[index];
    const uint64_t record = table_.hosts[index].record_word.value;
    const Word& heartbeat = table_.heartbeats[index];
    if (poll_count_ != 0 && observation.heartbeat != heartbeat) observation.has_advanced = true;
    if (was_interrupted || observation.record != record || observation.heartbeat != heartbeat) {
      observation = {record, heartbeat, observation.has_advanced};
    } else {
      ++observation.poll_count;
    }
    if (observation.has_advanced)
      wall_time = std::min(wall_time, Heartbeat::decode(heartbeat).wall_time);
  }
  bool has_overdue_host = false;
  for (uint32_t index = 0; index < table_.get_size(); ++index) {
    const HostWords& words = table_.hosts[index];
    if (words.get_record().state != HostState::kLive || !words.get_record().is_remote) continue;
    const TimeWords& time_words = table_.get_time_words(connection_.get_layout(), index);
    const Timestamp pool_time = ClockWord::decode(time_words.clock.value).time;
    const Timestamp resume_time = CensusWord::decode(time_words.census.value).resume_time;
    const auto heartbeat = Heartbeat::decode(table_.heartbeats[index]);
    const int poll_count = observations_[index].poll_count;
    nanoseconds age =
        std::max(poll_count * kPollInterval,
                 time_words.compute_age(connection_.get_layout(), heartbeat, pool_time));
    if (resume_time <= heartbeat.pool_time + CensusWord::kTimeResolution)
      age = std::max(age,
                     nanoseconds(wall_time - std::max(heartbeat.wall_time, heartbeat.pool_time)));
    // A host without a pool time has stopped within its join.
    if (age < lease_ && heartbeat.pool_time != 0) continue;
    has_overdue_host = true;
    if (poll_count >= confirmation_poll_count_)
      TRY(change_host_state(connection_, HostIndex{index}, words.record_word, HostState::kExpired));
  }
  return has_overdue_host;
}

}  // namespace poolfs
