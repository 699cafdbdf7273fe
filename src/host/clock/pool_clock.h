// One process's copy of the pool time, which every timestamp comes from.
//
// Invariants:
// 1. The time advances with the monotonic clock, so a step of the wall clock does not move it.
// 2. Within a generation it never decreases: it is raised at once, and lowered only by running
//    slower.
// 3. Every time that it is raised to is one that some host's pool time or a majority of the wall
//    clocks has already reached. Hosts therefore cannot push each other ahead.
#pragma once

#include <atomic>
#include <mutex>

#include "format/clock_words.h"
#include "session/reconnecting_connection.h"

namespace poolfs {

inline constexpr std::chrono::nanoseconds kTickInterval = std::chrono::milliseconds(250);

// Thread-safe. Reading takes no lock.
class PoolClock {
 public:
  explicit PoolClock(Environment& environment) : environment_(environment) {}

  Timestamp get_time() const;
  // Like get_time(), after catching up with the clock word as `connection` last saw it. That word
  // is the only evidence of a pause during which the monotonic clock stood still.
  Timestamp get_time(const ReconnectingConnection& connection);
  ClockWord get_word() const { return {get_time(), generation_}; }
  Heartbeat get_heartbeat() const;

  // Does nothing unless `word` is of the current generation and ahead.
  void catch_up(const ClockWord& word);
  // Raises the time past `change_time`, which another host took from its pool time. Returns false
  // if that is not ahead, or is too far ahead to be from the current generation.
  bool catch_up_with_change_time(Timestamp change_time);
  void catch_up_with_wall_clock();
  // Sets the time, also backwards.
  void reset(const ClockWord& word);
  // Runs slower until it has lost `excess` nanoseconds. Replaces the previous call.
  void slow_down(int64_t excess);

  // True if catching up has revealed a lag, which may be larger than what was made up.
  bool is_lagging() const { return is_lagging_; }
  void clear_lag() { is_lagging_ = false; }

 private:
  Timestamp compute_time(int64_t monotonic_time) const;
  // Calls `adjust` with the current time, and continues from the time that it returns.
  void adjust_time(const auto& adjust);

  Environment& environment_;
  std::mutex mutex_;  // Serializes adjustments.
  // A sequence lock for the four members below it: odd during an adjustment.
  std::atomic<uint64_t> version_ = 0;
  std::atomic<int64_t> base_monotonic_time_ = 0;
  std::atomic<Timestamp> base_time_ = 0;
  std::atomic<int64_t> excess_ = 0;  // What remains to be lost after the base time.
  std::atomic<double> loss_rate_ = 0;
  std::atomic<uint8_t> generation_ = 0;
  std::atomic<bool> is_lagging_ = false;
};

}  // namespace poolfs
