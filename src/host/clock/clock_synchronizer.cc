#include "host/clock/clock_synchronizer.h"

#include <spdlog/spdlog.h>

#include "host/heartbeat_table.h"

namespace poolfs {
namespace {

using std::chrono::nanoseconds;
using namespace std::chrono_literals;

constexpr int kMinTicksPerLease = 8;
constexpr nanoseconds kMinTickDelayRange = 2ms;
// Spreads the ticks of many hosts, so that they do not queue at the server.
constexpr nanoseconds kTickDelayRangePerHost = 100us;
// A census that finds most wall clocks this far ahead makes every host count the votes.
constexpr nanoseconds kMaxIgnoredLead = 100ms;
constexpr uint32_t kFirstPeerSearchCount = 16;
// The most that the pool time is ahead of the clock word, unless all hosts have missed a tick.
constexpr nanoseconds kMaxWordAge = 300ms;
constexpr nanoseconds kPollInterval = 500us;
// A joining host takes live hosts that miss their ticks for this long to be paused or dead.
constexpr nanoseconds kJoinTimeout = 2s;
// An older heartbeat may precede a step of the pool time.
constexpr nanoseconds kMaxVoteAge = 2s;
// Two skews are equal if they differ by at most this much, and by at most a quarter. Each join that
// sees no tick changes them by kMaxWordAge.
constexpr nanoseconds kMaxSkewDifference = 2s;
// Below this excess, the difference is the error of reading two clocks.
constexpr nanoseconds kMinExcess = 20us;
// 2020-01-01. A wall clock before it was never set, and has no vote.
constexpr Timestamp kMinWallTime = nanoseconds(1'577'836'800s).count();
// Running slower would take too long beyond these, so the pool time steps back. A single host is
// as likely to be wrong as the pool time is, so it needs an excess that no drift or zone explains.
constexpr nanoseconds kMaxExcess = std::chrono::days(1);
constexpr nanoseconds kMaxExcessOfSingleHost = std::chrono::years(2);

// Otherwise the word is of an earlier generation or damaged, and must be swapped.
bool can_raise(const Word& word, const ClockWord& time) {
  return is_clean(word) && ClockWord::decode(word.value).generation == time.generation;
}

// The skew for which the host of `heartbeat` votes. An old heartbeat counts only if it has the skew
// of `own`, which shows that the pool time has not stepped since. Otherwise it votes for no change.
int64_t compute_vote(const Heartbeat& heartbeat, const Heartbeat& own) {
  if (std::abs(own.pool_time - heartbeat.pool_time) <= kMaxVoteAge.count())
    return heartbeat.get_skew();
  const int64_t tolerance = std::min(kMaxSkewDifference.count(), std::abs(own.get_skew()) / 4);
  return std::abs(heartbeat.get_skew() - own.get_skew()) <= tolerance ? own.get_skew() : 0;
}

}  // namespace

nanoseconds ClockSynchronizer::get_tick_interval(const Layout& layout) {
  return std::min(get_lease(layout) / kMinTicksPerLease, kTickInterval);
}

nanoseconds ClockSynchronizer::get_time_until_tick(const Layout& layout, const PoolClock& clock,
                                                   uint32_t host_count, uint64_t random) {
  const nanoseconds interval = get_tick_interval(layout);
  const nanoseconds delay_range =
      std::min(std::max(host_count * kTickDelayRangePerHost, kMinTickDelayRange), interval / 2);
  return interval - nanoseconds(clock.get_time()) % interval +
         nanoseconds(random % delay_range.count());
}

PartitionIndex ClockSynchronizer::get_home_partition() const {
  return connection_.get_layout().get_home_partition(
      connection_.get_pool_context().host.value_or(HostIndex{}));
}

PartitionIndex ClockSynchronizer::get_tick_partition() const {
  const Layout& layout = connection_.get_layout();
  return PartitionIndex(nanoseconds(clock_.get_time()) / get_tick_interval(layout) %
                        layout.get_partition_count());
}

// A step back reaches the partitions one by one, so some may still have the previous generation.
void ClockSynchronizer::follow_word(const Word& word) {
  const auto published = ClockWord::decode(word.value);
  const bool is_newer =
      static_cast<int8_t>(published.generation - clock_.get_word().generation) > 0;
  is_newer ? clock_.reset(published) : clock_.catch_up(published);
}

Result<Word> ClockSynchronizer::load_clock_word() {
  const Layout& layout = connection_.get_layout();
  PoolContext& pool_context = connection_.get_pool_context();
  // Load the host record after the clock word. If the record is still this host's, the word was not
  // from a newly formatted pool.
  Word word;
  Word record;
  std::array loads = {
      PoolOperation::make_load(ClockWord::get_address(layout, get_home_partition()), {&word, 1}),
      PoolOperation::make_load(layout.get_host_word(*pool_context.host), {&record, 1})};
  TRY(connection_.execute_reads(loads));
  if (!pool_context.confirm_membership(record)) {
    return request_retry(RetryReason::kFenced, "this host has been fenced");
  }
  follow_word(word);
  return word;
}

Result<bool> ClockSynchronizer::wait_for_next_word(nanoseconds timeout) {
  Environment& environment = connection_.get_pool_context().environment;
  const Word first_word = TRY(load_clock_word());
  const nanoseconds deadline = environment.get_monotonic_time() + timeout;
  // `count` bounds the loop if a test's clock does not advance.
  for (int64_t count = 0;
       count < timeout / kPollInterval && environment.get_monotonic_time() < deadline; ++count) {
    if (connection_.is_stop_requested()) return make_error(EINTR);
    environment.sleep_for(kPollInterval);
    if (TRY(load_clock_word()) != first_word) return true;
  }
  return false;
}

bool ClockSynchronizer::is_other_live_host(std::span<const HostWords> hosts, size_t index) const {
  return hosts[index].get_record().state == HostState::kLive &&
         HostIndex{static_cast<uint32_t>(index)} != connection_.get_pool_context().host;
}

Result<bool> ClockSynchronizer::find_peer() {
  Environment& environment = connection_.get_pool_context().environment;
  HeartbeatTable table(connection_.get_layout());
  for (uint32_t index = 0, end = 0; index < table.get_size(); ++index) {
    if (index == end) {
      end = std::min(std::max(4 * end, kFirstPeerSearchCount), table.get_size());
      TRY(table.load_range(connection_, index, end - index));
    }
    if (is_other_live_host(table.hosts, index) &&
        Heartbeat::decode(table.heartbeats[index]).pool_time != 0 &&
        environment.probe_liveness(table.hosts[index].get_record().incarnation) !=
            Liveness::kGone) {
      return true;
    }
  }
  return false;
}

Result<void> ClockSynchronizer::start_clock(bool can_wait) {
  const bool has_peer = TRY(find_peer());
  const auto published = ClockWord::decode(TRY(load_clock_word()).value);
  clock_.reset(published);
  const nanoseconds wall_lead(clock_.get_heartbeat().wall_time - published.time);
  const bool does_wall_clock_fit = wall_lead >= 0ns && wall_lead <= kMaxWordAge;
  const bool is_synchronized =
      has_peer && can_wait && !does_wall_clock_fit && TRY(wait_for_next_word(kJoinTimeout));
  if (!is_synchronized) {
    const nanoseconds lease = get_lease(connection_.get_layout());
    // Peers that miss their ticks may only be paused, and then outvote this host's wall clock.
    // follow_majority() moves the pool time once they have resumed or expired.
    if (wall_lead < 0ns || (has_peer && (can_wait ? !does_wall_clock_fit : wall_lead > lease))) {
      clock_.catch_up({published.time + kMaxWordAge.count(), published.generation});
    } else {
      clock_.catch_up_with_wall_clock();
    }
  }
  if (!has_peer) TRY(follow_majority({}, {}));
  clock_.clear_lag();
  // In this case the time was only estimated from the wall clock. Do not publish it, since a host
  // that is waiting for the next clock word would take it as exact.
  if (has_peer && can_wait && does_wall_clock_fit) return {};
  const Layout& layout = connection_.get_layout();
  std::vector<TimeWords> words(layout.get_partition_count());
  TRY(exchange_time(has_peer ? PartitionSet::make(get_home_partition()) : layout.get_partitions(),
                    words));
  return {};
}

// A clock word's tag stays the same within a generation, so a delayed raise fails after a step
// back, and is harmless otherwise.
Result<bool> ClockSynchronizer::exchange_time(PartitionSet partitions, std::span<TimeWords> words,
                                              std::vector<PoolOperation> batch) {
  const Layout& layout = connection_.get_layout();
  const bool has_writes = !batch.empty();
  const ClockWord now = clock_.get_word();
  std::vector<TimeWords> loaded_words(words.size());
  PartitionSet raised_partitions;
  for (const PartitionIndex partition : partitions) {
    const TimeWords& known = words[to_integer(partition)];
    loaded_words[to_integer(partition)].add_loads(layout, partition, batch);
    if (known.has_gap(layout, now.time) || !can_raise(known.clock, now)) continue;
    batch.push_back(PoolOperation::make_raise(ClockWord::get_address(layout, partition),
                                              {now.encode(), known.clock.tag}));
    raised_partitions.insert(partition);
  }
  TRY(has_writes ? connection_.execute_private_writes(batch) : connection_.execute_reads(batch));
  if (has_writes && batch.front().observed != batch.front().expected) return false;
  PartitionSet remaining_partitions;
  for (const PartitionIndex partition : partitions) {
    TimeWords& known = words[to_integer(partition)];
    const TimeWords& loaded = loaded_words[to_integer(partition)];
    const bool is_raised =
        raised_partitions.contains(partition) && loaded.clock.tag == known.clock.tag;
    known = loaded;
    previous_word_ = ClockWord::decode(loaded.clock.value);
    follow_word(loaded.clock);
    if (is_raised) known.clock.value = std::max(known.clock.value, now.encode());
    if (!is_raised) remaining_partitions.insert(partition);
  }
  TRY(store_time(clock_.get_word(), remaining_partitions, words));
  return true;
}

// If another host changes one of `words` meanwhile, the next tick repeats this.
Result<void> ClockSynchronizer::store_time(const ClockWord& time, PartitionSet partitions,
                                           std::span<const TimeWords> words) {
  const Layout& layout = connection_.get_layout();
  Environment& environment = connection_.get_pool_context().environment;
  std::vector<PoolOperation> batch;
  for (const PartitionIndex partition : partitions) {
    const TimeWords& known = words[to_integer(partition)];
    if (known.has_gap(layout, time.time)) {
      auto census = CensusWord::decode(known.census.value);
      census.resume_time = time.time;
      batch.push_back(
          PoolOperation::make_cas(CensusWord::get_address(layout, partition), known.census,
                                  make_single_word(environment, census.encode()), true));
    }
    const PoolOffset address = ClockWord::get_address(layout, partition);
    batch.push_back(can_raise(known.clock, time)
                        ? PoolOperation::make_raise(address, {time.encode(), known.clock.tag})
                        : PoolOperation::make_cas(address, known.clock,
                                                  make_single_word(environment, time.encode())));
  }
  return connection_.execute_reads(batch);
}

Result<void> ClockSynchronizer::visit_tick_partition(std::span<TimeWords> words) {
  const Layout& layout = connection_.get_layout();
  const ClockWord now = clock_.get_word();
  const PartitionSet partitions = PartitionSet::make(get_tick_partition());
  TRY(exchange_time(partitions, words));
  const Timestamp tick_time = now.time - now.time % get_tick_interval(layout).count();
  if (previous_word_.generation == now.generation &&
      previous_word_.time >= ClockWord::decode(tick_time).time) {
    return {};
  }
  TRY(exchange_time(layout.get_partitions() - partitions, words));
  return {};
}

Result<void> ClockSynchronizer::remove_lag() {
  // The timeout is kMaxWordAge, or less if the lease shortens the interval.
  if (clock_.is_lagging())
    TRY(wait_for_next_word(get_tick_interval(connection_.get_layout()) * 6 / 5));
  clock_.clear_lag();
  return {};
}

Result<int64_t> ClockSynchronizer::follow_majority(std::span<const HostWords> hosts,
                                                   std::span<const Word> heartbeats) {
  const Heartbeat own = clock_.get_heartbeat();
  std::vector<int64_t> skews;
  Timestamp reached_time = own.wall_time;
  if (own.wall_time >= kMinWallTime) skews.push_back(own.get_skew());
  for (size_t index = 0; index < hosts.size(); ++index) {
    const auto heartbeat = Heartbeat::decode(heartbeats[index]);
    if (!is_other_live_host(hosts, index) || heartbeat.wall_time < kMinWallTime) continue;
    skews.push_back(compute_vote(heartbeat, own));
    reached_time = std::min(reached_time, heartbeat.wall_time);
  }
  if (skews.empty()) skews.push_back(0);
  std::ranges::sort(skews);
  // More than half of the wall clocks are at least `lead` ahead, or at least `excess` behind.
  const int64_t lead = skews[(skews.size() - 1) / 2];
  const nanoseconds excess(-skews[skews.size() / 2]);
  clock_.slow_down(excess >= kMinExcess ? excess.count() : 0);
  // A host can read only its own wall clock exactly. So it steps the pool time forward to that
  // clock, and only if a majority is at least as far ahead.
  if (own.get_skew() > 0 && own.get_skew() <= lead) clock_.catch_up_with_wall_clock();
  // Hosts that run one at a time have different skews, but all wall clocks have passed this time.
  // The median would step more often than once in a lease, and each long step delays all expiries.
  if (reached_time - own.pool_time > kMaxIgnoredLead.count())
    clock_.catch_up({reached_time, clock_.get_word().generation});
  if (excess <= (skews.size() > 1 ? kMaxExcess : kMaxExcessOfSingleHost)) {
    if (lead > kMaxIgnoredLead.count()) return CensusWord::kNeedsStep;
    return excess >= kMinExcess ? std::min(excess.count(), CensusWord::kMaxExcess) : 0;
  }
  if (own.get_skew() != -excess.count()) return CensusWord::kNeedsStep;

  const uint8_t generation = clock_.get_word().generation;
  const PartitionIndex home = get_home_partition();
  std::vector<TimeWords> words(connection_.get_layout().get_partition_count());
  TimeWords& home_words = words[to_integer(home)];
  home_words.clock = TRY(load_clock_word());
  if (ClockWord::decode(home_words.clock.value).generation != generation) return 0;
  home_words.census =
      TRY(load_word(connection_, CensusWord::get_address(connection_.get_layout(), home)));
  const ClockWord next{clock_.get_heartbeat().wall_time, static_cast<uint8_t>(generation + 1)};
  TRY(store_time(next, PartitionSet::make(home), words));
  if (ClockWord::decode(TRY(load_clock_word()).value).generation != generation) {
    clock_.catch_up_with_wall_clock();
    spdlog::warn("the pool time was {} days ahead of most hosts' clocks, and has been set back",
                 excess / std::chrono::days(1));
  }
  return 0;
}

}  // namespace poolfs
