#include "host/monitor.h"

#include <spdlog/spdlog.h>

#include "host/clock/clock_synchronizer.h"
#include "txn/damaged_intents.h"

namespace poolfs {
namespace {

using std::chrono::nanoseconds;

constexpr std::chrono::seconds kMaxRemoteWatchInterval{1};
constexpr int kPollsPerLease = 8;
// One poll adds at most 1 / kMinPollsBeforeExpiry of the lease to a heartbeat's age. So a long
// pause of the observer or of the server expires no host.
constexpr int kMinPollsBeforeExpiry = 4;
// Revocation is always safe, but costs the host its requests in flight and its file locks.
constexpr int kLeasesBeforeRevocation = 10;
// The time in a heartbeat counts only once the heartbeat has not changed for this long. A host that
// resumes from a pause first stores an old time.
constexpr nanoseconds kMaxConfirmationTime = std::chrono::seconds(1);
constexpr uint32_t kWatcherCount = 3;
// A host with an older heartbeat may be gone, and does not count as a watcher.
constexpr nanoseconds kMaxWatcherAge = std::chrono::seconds(5);
constexpr uint32_t kInitialFollowingCount = 16;

Result<void> recover_host(ReconnectingConnection& connection, HostIndex index,
                          const Host::BlockTransferHandler& complete_block_transfer) {
  if (TRY(Host::recover(connection, index, complete_block_transfer))) {
    connection.add_count(Counter::kRecoveredHosts);
    spdlog::info("recovered the space of dead host {}", static_cast<uint32_t>(index));
  }
  return {};
}

}  // namespace

Monitor::Monitor(const PoolContext& pool_context, PoolClock& clock,
                 Host::BlockTransferHandler complete_block_transfer)
    : clock_(clock),
      complete_block_transfer_(std::move(complete_block_transfer)),
      environment_(pool_context.environment),
      lease_(get_lease(pool_context.layout)),
      previous_poll_time_(environment_.get_monotonic_time()),
      table_(pool_context.layout),
      checked_partition_(pool_context.layout.is_partitioned() ? environment_.generate_random() : 0),
      following_count_(std::min(kInitialFollowingCount, table_.get_size())),
      observations_(table_.get_size()) {}

nanoseconds Monitor::get_watch_interval(const Layout& layout, bool is_remote) {
  return std::min<nanoseconds>(get_lease(layout) / kPollsPerLease,
                               is_remote ? kMaxRemoteWatchInterval : kTickInterval);
}

Result<uint32_t> Monitor::load_watched_records(ReconnectingConnection& connection, uint32_t first,
                                               Timestamp time) {
  const uint32_t size = table_.get_size();
  // The ranges of all hosts cover the table kWatcherCount times, so they need not know their number
  // to take 1.5 censuses in an interval.
  const bool is_census = !connection.is_remote() || needs_step_ ||
                         environment_.generate_random() % (2 * size) < following_count_;
  uint32_t loaded_count = is_census ? size : following_count_;
  TRY(table_.load_range(connection, first, loaded_count));
  following_count_ = 0;
  for (uint32_t running_count = 0; running_count < kWatcherCount && following_count_ < size;) {
    if (following_count_ == loaded_count) {
      loaded_count = std::min(4 * loaded_count, size);
      TRY(table_.load_range(connection, first + following_count_, loaded_count - following_count_));
    }
    const uint32_t index = (first + following_count_++) % size;
    const HostRecord record = table_.hosts[index].get_record();
    const nanoseconds age(time - Heartbeat::decode(table_.heartbeats[index]).pool_time);
    if (record.state == HostState::kLive && record.is_remote &&
        abs(age) <= std::min(lease_ / kMinPollsBeforeExpiry, kMaxWatcherAge)) {
      ++running_count;
    }
  }
  return loaded_count;
}

Result<void> Monitor::take_census(ReconnectingConnection& connection) {
  const Layout& layout = connection.get_layout();
  const int64_t excess =
      TRY(ClockSynchronizer(clock_, connection).follow_majority(table_.hosts, table_.heartbeats));
  const auto get_state = [](const HostWords& host) { return host.get_record().state; };
  host_count_ =
      std::max<uint32_t>(std::ranges::count(table_.hosts, HostState::kLive, get_state), 1);
  needs_step_ = excess == CensusWord::kNeedsStep;
  // Up to kWatcherCount hosts all watch every record.
  if (!connection.is_remote() || host_count_ <= kWatcherCount) return {};
  std::vector<PoolOperation> batch;
  for (const PartitionIndex partition : layout.get_partitions()) {
    const Word& word = table_.time_words[to_integer(partition)].census;
    const CensusWord census{CensusWord::decode(word.value).resume_time, excess, host_count_};
    batch.push_back(PoolOperation::make_cas(CensusWord::get_address(layout, partition), word,
                                            make_single_word(environment_, census.encode())));
  }
  return connection.execute_reads(batch);
}

void Monitor::follow_census(const Word& word) {
  const auto census = CensusWord::decode(word.value);
  host_count_ = std::max(census.host_count, 1U);
  needs_step_ = census.excess == CensusWord::kNeedsStep;
  if (std::exchange(followed_census_, word) != word && !needs_step_)
    clock_.slow_down(census.excess);
}

// A live host updates its own copies, and recovery those of a fenced or dead one.
Result<void> Monitor::check_record_copies(ReconnectingConnection& connection, uint32_t first) {
  const Layout& layout = connection.get_layout();
  const PartitionIndex partition{++checked_partition_ % layout.get_partition_count()};
  std::vector<HostIndex> hosts;
  std::vector<Word> copies(following_count_);
  std::vector<PoolOperation> loads;
  for (uint32_t position = first; position < first + following_count_; ++position) {
    const HostIndex host{position % table_.get_size()};
    if (table_.hosts[static_cast<uint32_t>(host)].get_record().state != HostState::kExpired)
      continue;
    loads.push_back(PoolOperation::make_load(layout.get_host_word(host, partition),
                                             {&copies[hosts.size()], 1}));
    hosts.push_back(host);
  }
  TRY(load_batch_or_damage(connection, loads));
  for (size_t index = 0; index < hosts.size(); ++index) {
    if (decode_host_record(copies[index]).state == HostState::kLive)
      TRY(copy_host_record(connection, hosts[index]));
  }
  return {};
}

Result<void> Monitor::watch_hosts(ReconnectingConnection& connection) {
  // Taken before the loads, so that a pause of this host adds nothing to a heartbeat's age.
  const Timestamp time = clock_.get_time();
  const HostIndex own_index = connection.get_pool_context().host.value_or(HostIndex{});
  const uint32_t first = static_cast<uint32_t>(own_index) + 1;
  const uint32_t count = TRY(load_watched_records(connection, first, time));
  const nanoseconds now = environment_.get_monotonic_time();
  const nanoseconds interval =
      std::min(now - std::exchange(previous_poll_time_, now), lease_ / kMinPollsBeforeExpiry);

  Result<void> first_failure;
  const Layout& layout = connection.get_layout();
  const Word census_word = table_.get_time_words(layout, first % table_.get_size()).census;
  if (count == table_.get_size()) {
    followed_census_ = census_word;
    first_failure = take_census(connection);
  } else {
    follow_census(census_word);
  }
  if (first_failure && layout.is_partitioned())
    first_failure = check_record_copies(connection, first);
  for (uint32_t position = first; position < first + count; ++position) {
    const HostIndex index{position % table_.get_size()};
    if (index == own_index) continue;
    auto result = observe_host(connection, index, time, interval);
    if (first_failure) first_failure = std::move(result);
  }
  return first_failure;
}

Result<void> Monitor::observe_host(ReconnectingConnection& connection, HostIndex index,
                                   Timestamp time, nanoseconds interval) {
  const HostWords& words = table_.hosts[static_cast<uint32_t>(index)];
  const Word& heartbeat = table_.heartbeats[static_cast<uint32_t>(index)];
  const HostRecord record = words.get_record();
  if (record.state == HostState::kFree) return {};
  if (!record.is_joined()) return handle_missed_heartbeat(connection, index, words.record_word, {});
  Observation& observation = observations_[static_cast<uint32_t>(index)];
  if (observation.record.incarnation != record.incarnation || observation.heartbeat != heartbeat) {
    observation = {record, heartbeat};
    return {};
  }
  if (observation.record.state == HostState::kExpired && record.state == HostState::kLive) {
    observation = {.record = record, .heartbeat = heartbeat, .is_renewed = true};
    return {};
  }
  observation.record = record;
  observation.duration += interval;
  const nanoseconds age = TRY(load_heartbeat_age(connection, index, time));
  return handle_missed_heartbeat(connection, index, words.record_word, age);
}

// The heartbeat's own time also covers the period before this monitor began to watch it.
Result<nanoseconds> Monitor::load_heartbeat_age(ReconnectingConnection& connection, HostIndex index,
                                                Timestamp time) {
  const Layout& layout = connection.get_layout();
  const Observation& observation = observations_[static_cast<uint32_t>(index)];
  const nanoseconds age = table_.get_time_words(layout, static_cast<uint32_t>(index))
                              .compute_age(layout, Heartbeat::decode(observation.heartbeat), time);
  const int lease_count =
      observation.record.state == HostState::kLive ? 1 : kLeasesBeforeRevocation;
  if (age < lease_count * lease_ || observation.is_renewed ||
      observation.duration < std::min(lease_ / kMinPollsBeforeExpiry, kMaxConfirmationTime) ||
      (lease_count > 1 && !observation.record.is_remote)) {
    return observation.duration;
  }
  // The heartbeat may be that of the record's previous owner. A new owner stores its first
  // heartbeat before its HostInfo.
  uint64_t incarnation = 0;
  Word heartbeat;
  std::array batch = {
      PoolOperation::make_read(layout.get_host_info(index) + offsetof(HostInfo, incarnation),
                               get_writable_bytes(incarnation)),
      PoolOperation::make_load(layout.get_heartbeat(index), {&heartbeat, 1})};
  TRY(connection.execute_reads(batch));
  if (heartbeat != observation.heartbeat) return nanoseconds();
  return incarnation == observation.record.incarnation ? age : observation.duration;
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
      TRY(recover_host(connection, index, complete_block_transfer_));
  } else if (record.state == HostState::kLive && heartbeat_age >= lease_ &&
             TRY(change_host_state(connection, index, word, HostState::kExpired))) {
    observations_[static_cast<uint32_t>(index)].record.state = HostState::kExpired;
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
      kObservedPollCount * ClockSynchronizer::get_tick_interval(connection.get_layout()));
  const auto later_heartbeats = TRY(load_heartbeats(connection));
  std::vector<HostIndex> senders;
  for (uint32_t index = 0; index < heartbeats.size(); ++index) {
    if (later_heartbeats[index] != heartbeats[index]) senders.push_back(HostIndex{index});
  }
  return senders;
}

}  // namespace poolfs
