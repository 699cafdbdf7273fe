#include "host/clock/clock_synchronizer.h"

#include <spdlog/spdlog.h>

namespace poolfs {
namespace {

using std::chrono::nanoseconds;
using namespace std::chrono_literals;

constexpr nanoseconds kMaxTickDelay = 2ms;
// The most that the pool time is ahead of the clock word, unless all hosts have missed a tick.
constexpr nanoseconds kMaxWordAge = 300ms;
constexpr nanoseconds kPollInterval = 500us;
// A joining host takes live hosts that miss their ticks for this long to be paused or dead.
constexpr nanoseconds kJoinTimeout = 2s;
// An older heartbeat may precede a step of the pool time, so its skew counts as 0.
constexpr nanoseconds kMaxVoteAge = 2s;
// Below this excess, the difference is the error of reading two clocks.
constexpr nanoseconds kMinExcess = 20us;
// 2020-01-01. A wall clock before it was never set, and has no vote.
constexpr Timestamp kMinWallTime = nanoseconds(1'577'836'800s).count();
// Running slower would take too long beyond these, so the pool time steps back. A single host is
// as likely to be wrong as the pool time is, so it needs an excess that no drift or zone explains.
constexpr nanoseconds kMaxExcess = std::chrono::days(1);
constexpr nanoseconds kMaxExcessOfSingleHost = std::chrono::years(2);

}  // namespace

nanoseconds ClockSynchronizer::get_time_until_tick(const PoolClock& clock, uint64_t random) {
  return kTickInterval - nanoseconds(clock.get_time()) % kTickInterval +
         nanoseconds(random % kMaxTickDelay.count());
}

Result<Word> ClockSynchronizer::load_clock_word() {
  const Layout& layout = connection_.get_layout();
  PoolContext& pool_context = connection_.get_pool_context();
  // Load the host record after the clock word. If the record is still this host's, the word was not
  // from a newly formatted pool.
  Word word;
  Word record;
  std::array loads = {
      PoolOperation::make_load(ClockWord::get_address(layout), {&word, 1}),
      PoolOperation::make_load(layout.get_host_word(*pool_context.host), {&record, 1})};
  TRY(connection_.execute_reads(loads));
  if (!pool_context.confirm_membership(record)) {
    return request_retry(RetryReason::kFenced, "this host has been fenced");
  }
  const auto published = ClockWord::decode(word.value);
  published.generation == clock_.get_word().generation ? clock_.catch_up(published)
                                                       : clock_.reset(published);
  return word;
}

// The swap fails if another host has just written its time, which serves as well.
Result<void> ClockSynchronizer::swap_clock_word(const Word& expected, const ClockWord& desired) {
  TRY(swap_word(connection_, ClockWord::get_address(connection_.get_layout()), expected,
                desired.encode()));
  return {};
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

Result<void> ClockSynchronizer::start_clock(bool can_wait) {
  const auto hosts = TRY(load_host_table(connection_));
  const auto heartbeats = TRY(load_heartbeats(connection_));
  Environment& environment = connection_.get_pool_context().environment;
  bool has_peer = false;
  for (size_t index = 0; index < hosts.size(); ++index) {
    has_peer =
        has_peer ||
        (is_other_live_host(hosts, index) && Heartbeat::decode(heartbeats[index]).pool_time != 0 &&
         environment.probe_liveness(hosts[index].get_record().incarnation) != Liveness::kGone);
  }
  const auto published = ClockWord::decode(TRY(load_clock_word()).value);
  clock_.reset(published);
  const nanoseconds wall_lead(clock_.get_heartbeat().wall_time - published.time);
  const bool does_wall_clock_fit = wall_lead >= 0ns && wall_lead <= kMaxWordAge;
  const bool is_synchronized =
      has_peer && can_wait && !does_wall_clock_fit && TRY(wait_for_next_word(kJoinTimeout));
  if (!is_synchronized) {
    const std::chrono::milliseconds lease(
        connection_.get_layout().get_geometry().lease_milliseconds);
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
  return has_peer && can_wait && does_wall_clock_fit ? Result<void>() : exchange_time(false);
}

Result<void> ClockSynchronizer::exchange_time(bool can_wait) {
  Word word = TRY(load_clock_word());
  if (can_wait && clock_.is_lagging()) {
    TRY(wait_for_next_word(kMaxWordAge));
    word = TRY(load_clock_word());
  }
  clock_.clear_lag();
  return swap_clock_word(word, clock_.get_word());
}

Result<void> ClockSynchronizer::follow_majority(std::span<const HostWords> hosts,
                                                std::span<const Word> heartbeats) {
  const Heartbeat own = clock_.get_heartbeat();
  std::vector<int64_t> skews;
  if (own.wall_time >= kMinWallTime) skews.push_back(own.get_skew());
  for (size_t index = 0; index < hosts.size(); ++index) {
    const auto heartbeat = Heartbeat::decode(heartbeats[index]);
    if (!is_other_live_host(hosts, index) || heartbeat.wall_time < kMinWallTime) continue;
    const bool is_recent = std::abs(own.pool_time - heartbeat.pool_time) <= kMaxVoteAge.count();
    skews.push_back(is_recent ? heartbeat.get_skew() : 0);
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
  if (excess <= (skews.size() > 1 ? kMaxExcess : kMaxExcessOfSingleHost) ||
      own.get_skew() != -excess.count()) {
    return {};
  }

  const uint8_t generation = clock_.get_word().generation;
  const Word word = TRY(load_clock_word());
  if (ClockWord::decode(word.value).generation != generation) return {};
  const ClockWord next{clock_.get_heartbeat().wall_time, static_cast<uint8_t>(generation + 1)};
  TRY(swap_clock_word(word, next));
  if (ClockWord::decode(TRY(load_clock_word()).value).generation != generation) {
    clock_.catch_up_with_wall_clock();
    spdlog::warn("the pool time was {} days ahead of most hosts' clocks, and has been set back",
                 excess / std::chrono::days(1));
  }
  return {};
}

}  // namespace poolfs
