// The test backend of Pool: many processes on one thread, switched at every pool access.
//
//   Simulator simulator(memory, {.seed = seed});
//   Process& host = simulator.add_process("host0");  // An Environment, with its view of the pool.
//   host.spawn_fiber([&] { use(host.get_pool(), host); });
//   host.call_before_access(17, [&] { host.crash(); });
//   ASSERT_TRUE(simulator.run_fibers());
//
// Code outside a fiber may use any pool too: it runs without switches or injected faults.
#pragma once

#include <fmt/core.h>

#include <map>
#include <span>

#include "pool/pool.h"
#include "simulation/backend/process.h"
#include "simulation/backend/scheduler.h"
#include "simulation/backend/simulated_server.h"

namespace poolfs::simulation {

struct SimulatorOptions {
  uint64_t seed = 0;
  SchedulerOptions scheduler{};
  bool is_remote = false;
  // A mapped pool offers its memory, as a real one does, so loads and commits bypass batches.
  // Each such access costs two signals.
  bool has_inline_access = false;
  // Zero unless the pool is partitioned. It is then remote, and `disconnect_period` also causes
  // faults of its servers.
  PartitionMap partitions{};
  // One remote batch in this many breaks its connection. 0: none does.
  uint64_t disconnect_period = 0;
  // A fiber sleeps for 0.5 to 1.5 times this duration before each batch.
  std::chrono::nanoseconds mean_batch_delay{};
  // Processes always read the same time. Sleeps still end.
  bool is_clock_frozen = false;
  // Receives one line for each pool access and each event.
  std::function<void(std::string_view line)> write_trace{};
  // Names an offset in the trace.
  std::function<std::string(PoolOffset)> describe_offset{};
};

struct ConnectionState {
  uint64_t incarnation = 0;
  uint32_t member_index = 0;
  bool is_broken = false;
  // Incremented by reconnection and revocation. A batch runs only while this is unchanged.
  uint64_t generation = 0;
};

class Simulator {
 public:
  // `memory` is the pool, and must outlive the simulator.
  Simulator(std::span<std::byte> memory, SimulatorOptions options);
  ~Simulator();

  // Processes see each other's liveness locks only if they have the same `machine_index`.
  Process& add_process(std::string name, uint32_t machine_index = 0);
  // A process that never fails, for formatting, checking and fault injection.
  Process& get_controller() { return *processes_.front(); }

  // Returns true when every fiber has finished or is paused, and false after `max_step_count`
  // steps. May be called again.
  bool run_fibers(uint64_t max_step_count = 1'000'000);
  // Crashes every process and lets its fibers return. The destructor calls it: call it earlier if
  // unfinished fibers refer to objects that are destroyed before the simulator.
  void shut_down();

  // `observer` runs after each successful CAS, before any other step.
  using CasObserver = std::function<void(PoolOffset offset, Word old_word, Word new_word)>;
  void set_cas_observer(CasObserver observer) { cas_observer_ = std::move(observer); }
  // `observer` runs before each plain write and word store.
  using StoreObserver =
      std::function<void(uint64_t incarnation, PoolOffset offset, uint64_t length)>;
  void set_store_observer(StoreObserver observer) { store_observer_ = std::move(observer); }
  void set_disconnect_period(uint64_t period) { options_.disconnect_period = period; }
  void set_clock_frozen(bool is_frozen) { options_.is_clock_frozen = is_frozen; }
  // Returns the process that acquired the liveness lock of `incarnation`, or null.
  const Process* find_incarnation_owner(uint64_t incarnation) const;

  template <typename... Arguments>
  void trace_event(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (is_tracing()) write_trace_line(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  bool is_tracing() const { return static_cast<bool>(options_.write_trace); }

  const SimulatorOptions& get_options() const { return options_; }
  std::span<std::byte> get_memory() const { return memory_; }
  // Empty unless the pool is partitioned.
  std::span<SimulatedServer> get_servers() { return servers_; }
  // Counts the dependent operations that were not skipped.
  uint64_t get_dependent_read_count() const { return dependent_read_count_; }
  // Counts the successful CASes outside a batch.
  uint64_t get_inline_cas_count() const { return inline_cas_count_; }
  Scheduler& get_scheduler() { return scheduler_; }
  Random& get_random() { return random_; }

 private:
  friend class BatchRunner;
  friend class Process;
  friend class SimulatedPool;
  friend class SimulatedServer;
  friend class TrappingView;

  struct LivenessEvidence {
    const Process* owner = nullptr;
    bool is_locked = false;
    bool is_removed = false;
  };

  void write_trace_line(std::string_view text);

  std::span<std::byte> memory_;
  SimulatorOptions options_;
  Random random_;
  uint64_t dependent_read_count_ = 0;
  uint64_t inline_cas_count_ = 0;
  CasObserver cas_observer_;
  StoreObserver store_observer_;
  std::map<uint64_t, LivenessEvidence> liveness_evidence_;
  std::vector<std::shared_ptr<ConnectionState>> connections_;
  std::vector<SimulatedServer> servers_;
  std::vector<std::unique_ptr<Process>> processes_;
  Scheduler scheduler_;
};

}  // namespace poolfs::simulation
