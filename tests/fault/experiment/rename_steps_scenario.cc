#include <fmt/format.h>

#include <deque>

#include "experiment/observed_host.h"
#include "experiment/scenarios.h"
#include "experiment/stop_points.h"

namespace poolfs::fault {
namespace {

enum class RenameKind : uint8_t { kFile, kDirectory, kReplacement };
constexpr std::array kRenameKindNames = {"file", "directory", "replacement"};

// The trials of one kind of rename, which the victims share.
struct Sweep {
  std::atomic<uint32_t> next_trial{0};
  std::atomic<uint32_t> applied_count{0};
  std::atomic<uint32_t> dropped_count{0};
};

class Victim : public ObservedHost {
 public:
  using ObservedHost::ObservedHost;

  // Takes trials until the rename finishes before the trial's step. Each step gets one pause and
  // one kill.
  void run_sweep(RenameKind kind, Sweep& sweep) {
    kind_ = kind;
    while (true) {
      const uint32_t trial = sweep.next_trial++;
      const EventKind fault_kind = trial % 2 == 0 ? EventKind::kPause : EventKind::kKill;
      // A host's first changes also reserve space, which would shift the steps.
      rename_object();
      const Value expected_state = kind == RenameKind::kReplacement
                                       ? session_.get_next_value()
                                       : session_.get_generation(get_token()) + 1;
      if (!interrupt_rename(trial / 2, fault_kind)) return;
      if (fault_kind == EventKind::kPause) continue;
      session_.reconnect();
      ++(observe_object(session_) == expected_state ? sweep.applied_count : sweep.dropped_count);
    }
  }

 private:
  uint32_t get_token() const { return 2 * host_ + (kind_ == RenameKind::kDirectory ? 1 : 0); }
  uint32_t get_key() const { return session_.get_parameters().key_count + host_; }

  void rename_object() {
    kind_ == RenameKind::kReplacement ? session_.publish_key(get_key(), 4096, EventKind::kRename)
                                      : session_.advance_token(get_token());
  }

  Value observe_object(Session& session) {
    // Either kind of read may be the first to meet the interrupted rename.
    if (session.get_random()() % 2 == 0) session.list_directory(0);
    if (kind_ != RenameKind::kReplacement) session.probe_token(get_token());
    const Value value = session.fetch_key(get_key()).value_or(0);
    session.list_directory(0);
    return kind_ == RenameKind::kReplacement ? value : session.get_generation(get_token());
  }

  // Returns false if the rename has no step `step_index`.
  bool interrupt_rename(uint32_t step_index, EventKind fault_kind) {
    observe_object(observer_);
    bool is_stopped = false;
    session_.set_call_hook([&](EventKind kind, const std::function<void()>& call) {
      if (kind != EventKind::kRename && kind != EventKind::kAdvance) return call();
      experiment_.record_fault(recorder_, fault_kind, host_, [&](const auto& wait_for_survivors) {
        const bool is_remote = experiment_.is_remote();
        std::future<void> pending_call;  // Outlives the tracer, which must resume the daemon first.
        Tracer tracer(experiment_.get_cluster().get_host_pid(host_),
                      is_remote ? Tracer::Granularity::kSystemCall : Tracer::Granularity::kCas);
        pending_call = std::async(std::launch::async, call);
        is_stopped = tracer.run_until(
            is_remote ? make_send_stop_point(step_index) : make_cas_stop_point(step_index),
            pending_call);
        if (!is_stopped) return;
        if (fault_kind == EventKind::kKill) tracer.kill_daemon();
        observe_object(observer_);
        wait_for_survivors();
        if (fault_kind == EventKind::kKill) experiment_.get_cluster().restart_host(host_);
      });
    });
    rename_object();
    session_.set_call_hook({});
    observe_object(observer_);
    return is_stopped;
  }

  RenameKind kind_ = RenameKind::kFile;
};

// Retries and helping change the number of steps from one rename to the next, so one pass over the
// step indices can miss a step. Passes repeat until enough kills fell on each side of the commit.
std::string sweep_renames(Experiment& experiment, int victim_count) {
  constexpr uint32_t kMinOutcomeCount = 3;
  constexpr int kMaxPassCount = 40;
  std::deque<Victim> victims;
  for (int host = 0; host < victim_count; ++host) victims.emplace_back(experiment, host);
  std::vector<std::string> lines;
  for (size_t kind = 0; kind < kRenameKindNames.size(); ++kind) {
    Sweep sweep;
    const auto is_covered = [&] {
      return sweep.applied_count >= kMinOutcomeCount && sweep.dropped_count >= kMinOutcomeCount;
    };
    int pass_count = 0;
    for (; pass_count < kMaxPassCount && !is_covered(); ++pass_count) {
      sweep.next_trial = 0;
      run_in_parallel(victim_count, [&](int host) {
        victims.at(host).run_sweep(static_cast<RenameKind>(kind), sweep);
      });
    }
    lines.push_back(fmt::format("{}: {} completed and {} disappeared in {} passes",
                                kRenameKindNames.at(kind), sweep.applied_count.load(),
                                sweep.dropped_count.load(), pass_count));
    require_coverage(is_covered(), lines.back());
  }
  return fmt::format("{}", fmt::join(lines, "; "));
}

}  // namespace

Scenario make_rename_steps_scenario(const ExperimentOptions& options) {
  const int victim_count = std::max(options.host_count / 6, 2);
  const auto reserved_token_count = static_cast<uint32_t>(2 * victim_count);
  // With this lease, no timeout can unblock a survivor.
  return {{.parameters = {.directory_count = 1,
                          .token_count = reserved_token_count + 16,
                          .reserved_token_count = reserved_token_count,
                          .lease_seconds = 3600},
           .idle_host_count = victim_count},
          [=](Experiment& experiment) { return sweep_renames(experiment, victim_count); }};
}

}  // namespace poolfs::fault
