// Keeps one host's PoolClock equal to those of the others, and near the majority of wall clocks.
//
// A *tick* is a multiple of 250 ms in pool time. At each tick every host catches up with
// the clock word and swaps its own time into it, so all follow the one that is furthest ahead. A
// word only bounds the time from below, by its unknown age. Two measures remove that error:
// 1. Each host acts at a random delay after the tick, so that a lagging host often reads a word
//    that was written later in pool time. This makes up for drift.
// 2. A host that finds a larger lag polls the word, and takes its next value while that is new.
//
// Wall clocks only vote. The pool time moves towards them if more than half of the live hosts are
// on one side of it.
#pragma once

#include "host/clock/pool_clock.h"
#include "host/host_table.h"

namespace poolfs {

class ClockSynchronizer {
 public:
  // `connection` belongs to a host.
  ClockSynchronizer(PoolClock& clock, ReconnectingConnection& connection)
      : clock_(clock), connection_(connection) {}

  // Sets the clock's initial time. Unless `can_wait`, neither this nor exchange_time() polls for
  // another host's tick: a program without maintenance threads does not run them at ticks.
  Result<void> start_clock(bool can_wait);
  // The work of one tick.
  Result<void> exchange_time(bool can_wait);
  // `hosts` and `heartbeats` are the whole tables.
  Result<void> follow_majority(std::span<const HostWords> hosts, std::span<const Word> heartbeats);

  // `random` selects the delay after the tick.
  static std::chrono::nanoseconds get_time_until_tick(const PoolClock& clock, uint64_t random);

 private:
  // Loads the clock word, and catches up with it.
  Result<Word> load_clock_word();
  Result<void> swap_clock_word(const Word& expected, const ClockWord& desired);
  // Polls the clock word until it changes. Returns false if it does not within `timeout`.
  Result<bool> wait_for_next_word(std::chrono::nanoseconds timeout);
  bool is_other_live_host(std::span<const HostWords> hosts, size_t index) const;

  PoolClock& clock_;
  ReconnectingConnection& connection_;
};

}  // namespace poolfs
