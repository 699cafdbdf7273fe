// Keeps one host's PoolClock equal to those of the others, and near the majority of wall clocks.
//
// A *tick* is a multiple of 250 ms in pool time. At each tick every host catches up with
// the clock word and raises it to its own time, so all follow the one that is furthest ahead. A
// word only bounds the time from below, by its unknown age. Two measures remove that error:
// 1. Each host acts at a random delay after the tick, so that a lagging host often reads a word
//    that was written later in pool time. This makes up for drift.
// 2. A host that finds a larger lag polls the word, and takes its next value while that is new.
//
// Wall clocks only vote. The pool time moves towards them if more than half of the live hosts are
// on one side of it.
//
// In a partitioned pool, all hosts use the clock word of the same partition at a tick, and of the
// next partition at the next. The host that raises it first also raises those of all others.
#pragma once

#include "host/clock/pool_clock.h"
#include "host/clock/time_words.h"

namespace poolfs {

class ClockSynchronizer {
 public:
  // `connection` belongs to a host.
  ClockSynchronizer(PoolClock& clock, ReconnectingConnection& connection)
      : clock_(clock), connection_(connection) {}

  // Sets the clock's initial time. Unless `can_wait`, it does not poll for another host's tick: a
  // program without maintenance threads does not run them at ticks.
  Result<void> start_clock(bool can_wait);
  // Exchanges the time with the clock words of `partitions`, usually in one batch, which begins
  // with `batch`. Returns false, and does nothing else, if that begins with a comparison that
  // fails. `words` has an element for each partition of the pool, from the previous call.
  Result<bool> exchange_time(PartitionSet partitions, std::span<TimeWords> words,
                             std::vector<PoolOperation> batch = {});
  // The work of one tick in a partitioned pool.
  Result<void> visit_tick_partition(std::span<TimeWords> words);
  PartitionIndex get_tick_partition() const;
  // Polls for the next tick of another host, if catching up has revealed a lag.
  Result<void> remove_lag();
  // `hosts` and `heartbeats` are the whole tables. Returns the `excess` for the CensusWord.
  Result<int64_t> follow_majority(std::span<const HostWords> hosts,
                                  std::span<const Word> heartbeats);

  // A lease of less than 2 s shortens the interval of the ticks.
  static std::chrono::nanoseconds get_tick_interval(const Layout& layout);
  // `random` selects the delay after the tick, whose range grows with `host_count`.
  static std::chrono::nanoseconds get_time_until_tick(const Layout& layout, const PoolClock& clock,
                                                      uint32_t host_count, uint64_t random);

 private:
  PartitionIndex get_home_partition() const;
  void follow_word(const Word& word);
  // Loads the clock word of the home partition, and catches up with it.
  Result<Word> load_clock_word();
  // Stores `time` in the clock words of `partitions`, after the resume time where there is a gap.
  Result<void> store_time(const ClockWord& time, PartitionSet partitions,
                          std::span<const TimeWords> words);
  Result<bool> find_peer();
  // Polls the clock word until it changes. Returns false if it does not within `timeout`.
  Result<bool> wait_for_next_word(std::chrono::nanoseconds timeout);
  bool is_other_live_host(std::span<const HostWords> hosts, size_t index) const;

  PoolClock& clock_;
  ReconnectingConnection& connection_;
  // What exchange_time() has found in the last of its partitions.
  ClockWord previous_word_;
};

}  // namespace poolfs
