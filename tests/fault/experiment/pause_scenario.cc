#include <fmt/format.h>

#include <latch>
#include <thread>

#include "experiment/scenarios.h"
#include "experiment/stop_points.h"

namespace poolfs::fault {
namespace {

// The call in which each of the first hosts is paused.
constexpr std::array kPausedCalls = {EventKind::kReread, EventKind::kReadBlock, EventKind::kFill,
                                     EventKind::kWriteBlock};
constexpr int kVictimCount = kPausedCalls.size();
constexpr uint32_t kTurnoverKeyCount = 8;

// Publishes one victim's share of twice the pool's size.
void turn_pool_over(Experiment& experiment) {
  const ExperimentOptions& options = experiment.get_options();
  Session session = experiment.open_session(options.host_count - 1);
  const uint32_t first_key = session.get_parameters().key_count + kVictimCount;
  for (uint64_t index = 0; index * kMaxObjectSize * kVictimCount < 2 * options.pool_size; ++index) {
    session.publish_key(first_key + index % kTurnoverKeyCount, kMaxObjectSize, EventKind::kRename);
  }
}

class Victim {
 public:
  Victim(Experiment& experiment, int host)
      : experiment_(experiment),
        host_(host),
        kind_(kPausedCalls.at(host)),
        session_(experiment.open_session(host)),
        rival_(experiment.open_session(experiment.get_options().host_count - 1 - host % 2)),
        key_(session_.get_parameters().key_count + host),
        block_(session_.get_parameters().block_count + host) {}

  // `hold` runs while the host is stopped. Returns the result of the interrupted call.
  int pause_in_call(const std::function<void()>& hold) {
    const Value old_value = rival_.get_next_value();
    overwrite_object();
    if (kind_ == EventKind::kReread) session_.fetch_key(key_, true);
    const bool is_read = kind_ == EventKind::kReread || kind_ == EventKind::kReadBlock;
    const Value copied_value = is_read ? old_value : session_.get_next_value();

    Recorder recorder = experiment_.open_fault_recorder();
    session_.set_call_hook([&](EventKind kind, const std::function<void()>& call) {
      if (kind != kind_) return call();
      experiment_.record_fault(recorder, EventKind::kPause, host_,
                               [&](const auto& wait_for_survivors) {
                                 interrupt_call(call, copied_value, [&] {
                                   wait_for_survivors();
                                   overwrite_object();
                                   hold();
                                 });
                               });
    });
    const int result = make_call();
    session_.set_call_hook({});
    for (Session* observer : {&rival_, &session_}) {
      is_block_call() ? observer->read_block(block_) : observer->fetch_key(key_).has_value();
    }
    return result;
  }

 private:
  bool is_block_call() const {
    return kind_ == EventKind::kReadBlock || kind_ == EventKind::kWriteBlock;
  }

  void overwrite_object() {
    is_block_call() ? rival_.write_block(block_)
                    : rival_.publish_key(key_, kBlockSize, EventKind::kRename);
  }

  int make_call() {
    if (kind_ == EventKind::kReread) return session_.reread_held_file();
    if (kind_ == EventKind::kReadBlock) return session_.read_block(block_);
    if (kind_ == EventKind::kWriteBlock) return session_.write_block(block_);
    return session_.publish_key(key_, kBlockSize, EventKind::kRename);
  }

  void interrupt_call(const std::function<void()>& call, Value copied_value,
                      const std::function<void()>& hold) {
    const TestCluster& cluster = experiment_.get_cluster();
    const pid_t pid = cluster.get_host_pid(host_);
    const StopPoint stop_point =
        experiment_.is_remote()
            ? make_transfer_stop_point(kBlockSize / 8)
            : make_copy_stop_point(pid, cluster.get_pool_location(),
                                   make_content(copied_value, kBlockSize / sizeof(uint64_t)));
    std::future<void> pending_call;  // Outlives the tracer, which must resume the daemon first.
    Tracer tracer(pid, experiment_.is_remote() ? Tracer::Granularity::kSystemCall
                                               : Tracer::Granularity::kInstruction);
    pending_call = std::async(std::launch::async, call);
    const bool is_stopped = tracer.run_until(stop_point, pending_call);
    hold();
    require_coverage(is_stopped, fmt::format("{} made no copy to stop in", get_kind_name(kind_)));
  }

  Experiment& experiment_;
  int host_;
  EventKind kind_;
  Session session_;
  Session rival_;
  uint32_t key_;
  uint32_t block_;
};

std::string pause_victims(Experiment& experiment, std::chrono::seconds pause_duration) {
  std::latch paused(kVictimCount);
  std::latch turned_over(kVictimCount);
  std::array<std::string, kVictimCount> outcomes;
  run_in_parallel(kVictimCount, [&](int host) {
    const int result = Victim(experiment, host).pause_in_call([&] {
      paused.arrive_and_wait();
      const auto end_time = std::chrono::steady_clock::now() + pause_duration;
      turn_pool_over(experiment);
      turned_over.arrive_and_wait();
      std::this_thread::sleep_until(end_time);
    });
    outcomes.at(host) =
        fmt::format("{} -> {}", get_kind_name(kPausedCalls.at(host)), get_result_name(result));
  });
  return fmt::format("paused at least {} s inside: {}", pause_duration.count(),
                     fmt::join(outcomes, ", "));
}

}  // namespace

Scenario make_pause_scenario(const ExperimentOptions& options, bool exceeds_lease) {
  require_coverage(!options.should_use_cache_tree,
                   "with --cache-tree, the kernel serves the reread");
  // The long lease is beyond the experiment's timeout, so no slow machine can reach it.
  const auto lease_seconds = static_cast<uint32_t>(
      exceeds_lease ? std::max<int64_t>(options.duration.count() / 3, 3) : 3600);
  const auto pause_duration =
      exceeds_lease ? std::max(options.duration, std::chrono::seconds(2 * lease_seconds))
                    : options.duration;
  return {{.parameters = {.lease_seconds = lease_seconds}, .idle_host_count = kVictimCount},
          [=](Experiment& experiment) { return pause_victims(experiment, pause_duration); }};
}

}  // namespace poolfs::fault
