#include <fmt/format.h>

#include <csignal>

#include "experiment/observed_host.h"
#include "experiment/scenarios.h"

namespace poolfs::fault {
namespace {

// In this order, each change finds the state that it needs to succeed.
constexpr std::array kChanges = {
    EventKind::kLink, EventKind::kRename, EventKind::kEvict,      EventKind::kRenameNoReplace,
    EventKind::kFill, EventKind::kEvict,  EventKind::kWriteBlock, EventKind::kAdvance};

// Each victim has a key, a block and a token that nobody else changes.
class Victim : public ObservedHost {
 public:
  Victim(Experiment& experiment, int host)
      : ObservedHost(experiment, host),
        key_(session_.get_parameters().key_count + host),
        block_(session_.get_parameters().block_count + host) {
    session_.write_block(block_);
  }

  void kill_after_change(EventKind change) {
    const TestCluster& cluster = experiment_.get_cluster();
    const pid_t pid = cluster.get_host_pid(host_);
    experiment_.record_fault(
        recorder_, EventKind::kKill, host_, [&](const auto& wait_for_survivors) {
          session_.set_call_hook([&](EventKind kind, const std::function<void()>& call) {
            call();
            if (kind == change) kill(pid, SIGKILL);
          });
          const int result = make_change(change);
          session_.set_call_hook({});
          require_coverage(result == 0 || change == EventKind::kFill,
                           fmt::format("{} -> {}", get_kind_name(change), get_result_name(result)));
          observe_objects(observer_);
          wait_for_survivors();
          cluster.restart_host(host_);
        });
    session_.reconnect();
    observe_objects(session_);
  }

 private:
  int make_change(EventKind change) {
    if (change == EventKind::kEvict) return session_.evict_key(key_);
    if (change == EventKind::kWriteBlock) return session_.write_block(block_);
    if (change == EventKind::kAdvance) return session_.advance_token(host_);
    // After a kill that follows the close, the rename fails, and the discard checks the content.
    return session_.publish_key(key_, kBlockSize,
                                change == EventKind::kFill ? EventKind::kRename : change);
  }

  void observe_objects(Session& session) const {
    session.fetch_key(key_);
    session.read_block(block_);
    session.probe_token(host_);
  }

  uint32_t key_;
  uint32_t block_;
};

std::string kill_writers(Experiment& experiment, int victim_count) {
  std::atomic<size_t> kill_count = 0;
  run_in_parallel(victim_count, [&](int host) {
    Victim victim(experiment, host);
    do {
      for (const EventKind change : kChanges) victim.kill_after_change(change);
      kill_count += kChanges.size();
    } while (experiment.has_time_left());
  });
  return fmt::format("{} kills after link, rename, unlink, write and close", kill_count.load());
}

}  // namespace

Scenario make_kill_after_return_scenario(const ExperimentOptions& options) {
  const int victim_count = std::max(options.host_count / 12, 2);
  return {{.parameters = {.reserved_token_count = static_cast<uint32_t>(victim_count),
                          .lease_seconds = 3600}},
          [=](Experiment& experiment) { return kill_writers(experiment, victim_count); }};
}

}  // namespace poolfs::fault
