#include "simulation/cluster/concurrent_simulation.h"

namespace poolfs::simulation {
namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;

// Clients, maintenance and faults all start this close to a tick, so that they overlap.
constexpr uint64_t kMaxTickJitterNanoseconds = 1'000'000;
constexpr int kMaxJoinAttempts = 3;
// Each unknown outcome can double the time of the linearizability search.
constexpr int kMaxUnknownOutcomesPerClient = 2;

class ConcurrentSimulation {
 public:
  ConcurrentSimulation(Cluster& cluster, Workload& workload)
      : host_count_(cluster.get_layout().get_geometry().max_hosts),
        is_remote_(cluster.get_simulator().get_options().is_remote),
        cluster_(cluster),
        random_(cluster.get_random()),
        workload_(workload) {}

  void run_simulation() {
    for (uint64_t count = 2 + random_.generate_below(host_count_ - 1); count > 0; --count) {
      start_host();
    }
    cluster_.run_fibers();
  }

 private:
  // The fibers of a host share this. The last one to end leaves the pool.
  struct Membership {
    ~Membership() { cluster.leave_host(host); }
    Cluster& cluster;
    Host& host;
    uint64_t client_count = 0;
  };

  void start_host() {
    // A remote host on another machine leaves no evidence of its death.
    Host& host = cluster_.add_host(is_remote_ ? random_.generate_below(2) : 0);
    if (has_clock_skew_) {
      host.process.set_clock_skew(1h - random_.generate_below(7200) * 1s,
                                  random_.choose_value({25, 100, 400}));
    }
    schedule_fault(host);
    host.process.spawn_fiber([this, &host] {
      for (int attempt = 1; !cluster_.join_host(host); ++attempt) {
        if (attempt == kMaxJoinAttempts || host.process.has_crashed()) return;
        sleep_for_ticks(1);
      }
      start_host_fibers(host);
    });
  }

  void start_host_fibers(Host& host) {
    const auto membership = std::make_shared<Membership>(
        cluster_, host, has_many_clients_ ? 4 : 1 + random_.generate_below(2));
    for (uint64_t index = 0; index < membership->client_count; ++index) {
      host.process.spawn_fiber([this, membership] {
        run_client(membership->host);
        --membership->client_count;
      });
    }
    host.process.spawn_fiber([this, membership] {
      for (uint64_t tick = 0; membership->client_count != 0 || tick < min_membership_ticks_;
           ++tick) {
        if (membership->host.process.has_crashed()) return;
        cluster_.run_maintenance(membership->host);
        sleep_for_ticks(1);
      }
    });
  }

  void run_client(Host& host) {
    Client client(cluster_, host);
    sleep_for_ticks(1);
    int unknown_outcome_count = 0;
    for (uint64_t count = operations_per_client_; count > 0; --count) {
      if (unknown_outcome_count == kMaxUnknownOutcomesPerClient) return;
      if (random_.is_one_in(sleep_period_)) sleep_for_ticks(random_.generate_log_uniform(5));
      wait_for_resumption(host);
      while (host.process.has_outage() && !host.process.has_crashed() && !random_.is_one_in(16))
        sleep_for_ticks(1);
      if (random_.is_one_in(reclaim_period_)) cluster_.reclaim_space(host);
      if (host.process.has_crashed()) return;
      if (!workload_.run_random_operation(client).has_returned()) ++unknown_outcome_count;
    }
  }

  // Often saves operations for the end of another host's long pause, when that host has expired.
  void wait_for_resumption(const Host& host) {
    Scheduler& scheduler = cluster_.get_simulator().get_scheduler();
    const int64_t tick_count = resume_time_ / kTickInterval - scheduler.get_time() / kTickInterval;
    if (tick_count > 0 && !host.process.has_crashed() && random_.is_one_in(2))
      sleep_for_ticks(tick_count);
  }

  void schedule_fault(Host& host) {
    const auto inject = [this, &host] {
      if (remaining_fault_count_ == 0) return;
      --remaining_fault_count_;
      inject_fault(host);
    };
    const auto [filter, count_per_operation] =
        random_.choose_value<std::pair<AccessFilter, uint64_t>>(
            {{AccessFilter::kAny, 150},
             {AccessFilter::kMutation, 20},
             {AccessFilter::kAfterComparison, 1}});
    host.process.call_before_access(
        random_.generate_below(count_per_operation * operations_per_client_), inject, filter);
  }

  // Runs in a fiber of `host`, just before a pool access.
  void inject_fault(Host& host) {
    Process& controller = cluster_.get_simulator().get_controller();
    switch (random_.generate_below(is_remote_ ? 6 : 4)) {
      case 0:
        cluster_.crash_host(host, random_.choose_value({CrashKind::kKill, CrashKind::kPowerLoss}));
        return controller.spawn_fiber([this, &host] {
          sleep_for_fault_duration();
          if (random_.is_one_in(2)) start_fence(host);
          if (!random_.is_one_in(4)) start_host();
        });
      case 1:
        return stall_threads(host, has_many_clients_ ? 3 : 1);
      case 4:
      case 5:
        host.process.begin_outage();
        return controller.spawn_fiber([this, &host] {
          if (random_.is_one_in(6)) start_fence(host);
          sleep_for_fault_duration();
          schedule_fault(host);
          host.process.end_outage();
        });
      default:
        host.process.pause();
        return controller.spawn_fiber([this, &host] {
          if (is_remote_ && random_.is_one_in(3)) start_fence(host);
          Scheduler& scheduler = cluster_.get_simulator().get_scheduler();
          const nanoseconds duration =
              random_.is_one_in(2) ? choose_fault_duration() : compute_tick_delay(2 * kLeaseTicks);
          resume_time_ = scheduler.get_time() + duration;
          scheduler.sleep_for(duration);
          schedule_fault(host);
          host.process.resume();
        });
    }
  }

  // This thread stalls, and so do the next ones that store. The other threads of the host go on,
  // and borrow writers if the stalled ones occupy all.
  void stall_threads(Host& host, int thread_count) {
    if (thread_count == 1) {
      schedule_fault(host);
    } else {
      host.process.call_before_access(
          0, [=, this, &host] { stall_threads(host, thread_count - 1); }, AccessFilter::kMutation);
    }
    host.process.sleep_for(choose_fault_duration());
  }

  // The operator's process may itself stall or die during the recovery.
  void start_fence(const Host& host) {
    Process& process = cluster_.get_simulator().add_process("fence");
    process.call_before_access(random_.generate_below(100), [this, &process] {
      random_.is_one_in(2) ? process.crash() : process.sleep_for(choose_fault_duration());
    });
    process.spawn_fiber(
        [this, &host, &process] { cluster_.fence_records(&host.process, process); });
  }

  // Ends within the current tick, or in a later one.
  nanoseconds choose_fault_duration() {
    if (random_.is_one_in(3))
      return nanoseconds(random_.generate_log_uniform(kMaxTickJitterNanoseconds));
    return compute_tick_delay(1 + random_.generate_below(max_fault_ticks_));
  }

  nanoseconds compute_tick_delay(uint64_t tick_count) {
    const nanoseconds time = cluster_.get_simulator().get_scheduler().get_time();
    return kTickInterval * static_cast<int64_t>(tick_count) - time % kTickInterval +
           nanoseconds(random_.generate_below(
               random_.choose_value({kMaxTickJitterNanoseconds / 100, kMaxTickJitterNanoseconds})));
  }

  void sleep_for_fault_duration() {
    cluster_.get_simulator().get_scheduler().sleep_for(choose_fault_duration());
  }

  void sleep_for_ticks(uint64_t tick_count) {
    cluster_.get_simulator().get_scheduler().sleep_for(compute_tick_delay(tick_count));
  }

  uint32_t host_count_;
  bool is_remote_;
  Cluster& cluster_;
  Random& random_;
  Workload& workload_;
  bool has_many_clients_ = random_.is_one_in(6);
  uint64_t operations_per_client_ = has_many_clients_ ? 4 : random_.choose_value({6, 12, 12, 24});
  uint64_t sleep_period_ = random_.choose_value({0, 4, 8});
  uint64_t reclaim_period_ = random_.choose_value({0, 3, 10});
  uint64_t remaining_fault_count_ = random_.choose_value({0, 1, 2, 3, 6});
  // The longest value lets a remote host's lease run out often enough for it to be revoked.
  uint64_t max_fault_ticks_ = kLeaseTicks * random_.choose_value({1, 3, 3, is_remote_ ? 16 : 3});
  uint64_t min_membership_ticks_ = random_.is_one_in(2) ? max_fault_ticks_ : 0;
  nanoseconds resume_time_{};  // Of the latest pause.
  bool has_clock_skew_ = random_.is_one_in(3);
};

}  // namespace

void run_concurrent_simulation(Cluster& cluster, Workload& workload) {
  ConcurrentSimulation(cluster, workload).run_simulation();
}

}  // namespace poolfs::simulation
