#include "simulation/backend/process.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "simulation/backend/simulated_pool.h"
#include "simulation/backend/simulator.h"

namespace poolfs::simulation {
namespace {

using std::chrono::nanoseconds;

constexpr nanoseconds kInitialWallTime = std::chrono::seconds(1'700'000'000);
constexpr nanoseconds kInitialMonotonicTime = std::chrono::seconds(1000);
constexpr uint64_t kStoreBufferDrainPeriod = 16;

}  // namespace

class Process::SimulatedLivenessLock final : public LivenessLock {
 public:
  SimulatedLivenessLock(Simulator& simulator, uint64_t incarnation)
      : simulator_(simulator), incarnation_(incarnation) {}
  ~SimulatedLivenessLock() override {
    simulator_.liveness_evidence_[incarnation_].is_locked = false;
  }

 private:
  Simulator& simulator_;
  uint64_t incarnation_;
};

Process::Process(Simulator& simulator, std::string name, uint32_t machine_index)
    : simulator_(simulator),
      name_(std::move(name)),
      machine_index_(machine_index),
      random_(simulator.get_random().generate()),
      pool_(!simulator.get_servers().empty() ? make_simulated_server_pool(simulator, *this)
                                             : std::make_shared<SimulatedPool>(simulator, *this)) {}

void Process::spawn_fiber(std::function<void()> body) {
  simulator_.get_scheduler().spawn_fiber(fmt::format("{}.{}", name_, fiber_count_++), fiber_group_,
                                         [this, body = std::move(body)] {
                                           body();
                                           drain_store_buffer();
                                         });
}

void Process::crash(CrashKind kind) {
  if (has_crashed_) return;
  drain_store_buffer();
  has_crashed_ = true;
  has_lost_power_ = kind == CrashKind::kPowerLoss;
  fiber_group_.is_paused = false;
  simulator_.trace_event("{} {}", name_, has_lost_power_ ? "loses power" : "is killed");
}

void Process::pause() {
  if (has_crashed_) return;
  drain_store_buffer();
  fiber_group_.is_paused = true;
  simulator_.trace_event("{} pauses", name_);
}

void Process::resume() {
  fiber_group_.is_paused = false;
  simulator_.trace_event("{} resumes", name_);
}

void Process::set_clock_skew(nanoseconds offset, int64_t rate_percent) {
  clock_offset_ = offset;
  clock_rate_percent_ = rate_percent;
}

void Process::call_before_access(uint64_t access_count, std::function<void()> action,
                                 AccessFilter filter) {
  action_countdown_ = access_count;
  action_filter_ = filter;
  action_ = std::move(action);
}

Timestamp Process::get_wall_time() {
  return (kInitialWallTime + clock_offset_ + get_monotonic_time()).count();
}

nanoseconds Process::get_monotonic_time() {
  if (simulator_.get_options().is_clock_frozen) return kInitialMonotonicTime;
  return kInitialMonotonicTime + simulator_.get_scheduler().get_time() * clock_rate_percent_ / 100;
}

void Process::sleep_for(nanoseconds duration) {
  drain_store_buffer();
  simulator_.get_scheduler().sleep_for(duration * 100 / clock_rate_percent_);
}

Result<std::unique_ptr<LivenessLock>> Process::acquire_liveness_lock(uint64_t incarnation) {
  simulator_.liveness_evidence_[incarnation] = {.owner = this, .is_locked = true};
  return std::make_unique<SimulatedLivenessLock>(simulator_, incarnation);
}

Liveness Process::probe_liveness(uint64_t incarnation) {
  const auto evidence = simulator_.liveness_evidence_.find(incarnation);
  if (evidence == simulator_.liveness_evidence_.end() || evidence->second.is_removed) {
    return Liveness::kUnknown;
  }
  const Process& owner = *evidence->second.owner;
  if (owner.machine_index_ != machine_index_ || owner.has_lost_power_) return Liveness::kUnknown;
  return evidence->second.is_locked && !owner.has_crashed_ ? Liveness::kRunning : Liveness::kGone;
}

void Process::remove_liveness_evidence(uint64_t incarnation) {
  if (!has_crashed_ && probe_liveness(incarnation) != Liveness::kUnknown) {
    simulator_.liveness_evidence_.at(incarnation).is_removed = true;
  }
}

void Process::begin_access(uint64_t site, PoolOperation::Kind kind) {
  const bool follows_comparison =
      std::exchange(previous_access_kind_, kind) == PoolOperation::Kind::kCompare;
  const bool is_counted =
      action_filter_ == AccessFilter::kAny ||
      (is_mutation(kind) && (action_filter_ == AccessFilter::kMutation || follows_comparison));
  if (action_ && is_counted && action_countdown_-- == 0) {
    std::exchange(action_, nullptr)();
  }
  ++access_count_;
  Scheduler& scheduler = simulator_.get_scheduler();
  scheduler.take_step(site, static_cast<uint8_t>(kind));
  if (!store_buffer_.empty() && (store_buffer_owner_ != scheduler.get_fiber_identity() ||
                                 random_.is_one_in(kStoreBufferDrainPeriod))) {
    drain_store_buffer();
  }
}

// Only a store of at most one word by a fiber of a mapped host is buffered.
void Process::store_bytes(PoolOffset offset, std::span<const std::byte> bytes) {
  const void* fiber = simulator_.get_scheduler().get_fiber_identity();
  if (bytes.size() > sizeof(Word) || fiber == nullptr || simulator_.get_options().is_remote) {
    drain_store_buffer();
    std::ranges::copy(bytes, &simulator_.get_memory()[to_integer(offset)]);
    return;
  }
  store_buffer_.push_back({offset, bytes.size(), {}});
  std::ranges::copy(bytes, store_buffer_.back().bytes.begin());
  store_buffer_owner_ = fiber;
}

bool Process::has_buffered_store(PoolOffset offset, uint64_t length) const {
  return std::ranges::any_of(store_buffer_, [&](const BufferedStore& store) {
    return store.offset < offset + length && offset < store.offset + store.length;
  });
}

void Process::drain_store_buffer() {
  if (store_buffer_.empty()) return;
  for (const BufferedStore& store : store_buffer_) {
    std::memcpy(&simulator_.get_memory()[to_integer(store.offset)], store.bytes.data(),
                store.length);
  }
  simulator_.trace_event("{} drains {} buffered stores", name_, store_buffer_.size());
  store_buffer_.clear();
}

}  // namespace poolfs::simulation
