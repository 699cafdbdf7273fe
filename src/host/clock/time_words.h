// Whoever raises a partition's clock word across a gap first stores the resume time in its census
// word. So a host that loads a recent clock word, and then the census word, sees every outage.
#pragma once

#include "format/census_word.h"
#include "host/host_table.h"

namespace poolfs {

// The clock word and the census word of one partition, as a host has last seen them.
struct TimeWords {
  // A gap of up to this fraction of the lease counts towards the age of the heartbeats.
  static constexpr int kMaxGapDivisor = 4;

  Word clock;
  Word census;

  void add_loads(const Layout& layout, PartitionIndex partition,
                 std::vector<PoolOperation>& batch) {
    batch.push_back(
        PoolOperation::make_load(ClockWord::get_address(layout, partition), {&clock, 1}));
    batch.push_back(
        PoolOperation::make_load(CensusWord::get_address(layout, partition), {&census, 1}));
  }

  bool has_gap(const Layout& layout, Timestamp time) const {
    return abs(std::chrono::nanoseconds(time - ClockWord::decode(clock.value).time)) >
           get_lease(layout) / kMaxGapDivisor;
  }

  // The age of `heartbeat` at `time`, without the time before the end of the latest gap.
  std::chrono::nanoseconds compute_age(const Layout& layout, const Heartbeat& heartbeat,
                                       Timestamp time) const {
    if (heartbeat.pool_time == 0 || has_gap(layout, time)) return {};
    const Timestamp resume_time = CensusWord::decode(census.value).resume_time;
    return std::chrono::nanoseconds(time - std::max(heartbeat.pool_time, resume_time));
  }
};

}  // namespace poolfs
