#pragma once

#include <array>
#include <functional>
#include <string>
#include <vector>

#include "common/os/environment.h"
#include "pool/pool.h"
#include "simulation/backend/scheduler.h"

namespace poolfs::simulation {

class Simulator;

constexpr bool is_mutation(PoolOperation::Kind kind) {
  using enum PoolOperation::Kind;
  return kind == kWrite || kind == kStore || kind == kCas || kind == kRaise || kind == kRetag;
}

enum class CrashKind : uint8_t {
  kKill,       // Processes on the same machine see Liveness::kGone.
  kPowerLoss,  // Every process sees Liveness::kUnknown.
};

enum class AccessFilter : uint8_t {
  kAny,
  kMutation,         // A plain write, store or CAS.
  kAfterComparison,  // A mutation directly after a comparison: a commit that has been validated.
};

// A simulated operating system process, whose threads are fibers.
class Process final : public Environment {
 public:
  Process(Simulator& simulator, std::string name, uint32_t machine_index);

  const std::string& get_name() const { return name_; }
  const std::shared_ptr<Pool>& get_pool() const { return pool_; }
  void spawn_fiber(std::function<void()> body);

  // Every later pool access of the process fails with EIO, so that its fibers return. The remainder
  // of a remote batch may still run.
  void crash(CrashKind kind = CrashKind::kKill);
  bool has_crashed() const { return has_crashed_; }
  // A running fiber of the process stops before its next access.
  void pause();
  void resume();
  bool is_paused() const { return fiber_group_.is_paused; }
  // As an outage that has timed out: the current batch breaks, and reconnections fail with
  // ETIMEDOUT.
  void begin_outage() {
    has_outage_ = true;
    ++outage_count_;
  }
  void end_outage() { has_outage_ = false; }
  bool has_outage() const { return has_outage_; }
  uint64_t get_outage_count() const { return outage_count_; }
  // Shifts the wall clock, and makes both clocks run at `rate_percent` of the true rate.
  void set_clock_skew(std::chrono::nanoseconds offset, int64_t rate_percent = 100);

  // An access is one word operation, or one fragment of a plain copy.
  uint64_t get_access_count() const { return access_count_; }
  // Calls `action` once, when the process has made `access_count` further accesses that pass
  // `filter`, and is about to make another. Replaces the previous action.
  void call_before_access(uint64_t access_count, std::function<void()> action,
                          AccessFilter filter = AccessFilter::kAny);

  Timestamp get_wall_time() override;
  std::chrono::nanoseconds get_monotonic_time() override;
  uint64_t generate_random() override { return random_.generate(); }
  void sleep_for(std::chrono::nanoseconds duration) override;
  Result<std::unique_ptr<LivenessLock>> acquire_liveness_lock(uint64_t incarnation) override;
  Liveness probe_liveness(uint64_t incarnation) override;
  void remove_liveness_evidence(uint64_t incarnation) override;

 private:
  friend class BatchRunner;
  friend class Simulator;
  friend class TrappingView;
  class SimulatedLivenessLock;

  struct BufferedStore {
    PoolOffset offset;
    size_t length;
    std::array<std::byte, sizeof(Word)> bytes;
  };

  void begin_access(uint64_t site, PoolOperation::Kind kind);
  void store_bytes(PoolOffset offset, std::span<const std::byte> bytes);
  bool has_buffered_store(PoolOffset offset, uint64_t length) const;
  void drain_store_buffer();

  Simulator& simulator_;
  std::string name_;
  uint32_t machine_index_;
  Random random_;
  std::shared_ptr<Pool> pool_;
  FiberGroup fiber_group_;
  uint32_t fiber_count_ = 0;
  bool has_crashed_ = false;
  bool has_lost_power_ = false;
  bool has_outage_ = false;
  uint64_t outage_count_ = 0;
  std::chrono::nanoseconds clock_offset_{};
  int64_t clock_rate_percent_ = 100;
  uint64_t access_count_ = 0;
  uint64_t action_countdown_ = 0;
  AccessFilter action_filter_ = AccessFilter::kAny;
  PoolOperation::Kind previous_access_kind_{};
  std::function<void()> action_;
  // The x86-TSO store buffer of one fiber. It drains before another fiber of the process accesses
  // the pool, since the two may have synchronized through process memory.
  std::vector<BufferedStore> store_buffer_;
  const void* store_buffer_owner_ = nullptr;
};

}  // namespace poolfs::simulation
