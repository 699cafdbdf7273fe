#include <fmt/format.h>

#include <thread>

#include "experiment/scenarios.h"

namespace poolfs::fault {
namespace {

constexpr uint32_t kReconnectTimeoutSeconds = 2;

// Each attempt has another temporary name, so the attempts reach every partition.
bool wait_for_result(std::vector<Session>& sessions, int expected_result) {
  std::atomic<bool> has_result = true;
  run_in_parallel(static_cast<int>(sessions.size()), [&](int host) {
    const auto publish_object = [&] {
      return sessions[host].publish_key(host, kMaxObjectSize, EventKind::kRename) ==
             expected_result;
    };
    if (!wait_until(publish_object)) has_result = false;
  });
  return has_result;
}

// A paused server still has the batches that timed out in its sockets when it resumes.
void inject_outage(Experiment& experiment, std::vector<Session>& sessions, int member_index,
                   bool is_pause) {
  const TestCluster& cluster = experiment.get_cluster();
  Recorder recorder = experiment.open_fault_recorder();
  experiment.record_fault(recorder, EventKind::kPause, kAllHosts, [&](const auto&) {
    is_pause ? cluster.pause_server(member_index) : cluster.kill_server(member_index);
    const bool has_timed_out = wait_for_result(sessions, EIO);
    is_pause ? cluster.resume_server(member_index) : cluster.restart_server(member_index);
    if (!has_timed_out) throw std::runtime_error("a host's calls did not time out");
    if (!wait_for_result(sessions, 0)) throw std::runtime_error("a host did not resume");
  });
}

std::string inject_outages(Experiment& experiment) {
  require_coverage(experiment.is_remote(), "it needs --transport tcp");
  std::vector<Session> sessions;
  for (int host = 0; host < experiment.get_options().host_count; ++host) {
    sessions.push_back(experiment.open_session(host));
  }
  const int server_count = experiment.get_options().server_count;
  int count = 0;
  for (; count < 2 * server_count || experiment.has_time_left(); ++count) {
    inject_outage(experiment, sessions, count / 2 % server_count, count % 2 == 0);
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
  }
  return fmt::format("{} outages beyond the timeout", count);
}

}  // namespace

Scenario make_outage_scenario(const ExperimentOptions& /*options*/) {
  return {{.parameters = {.reconnect_timeout_seconds = kReconnectTimeoutSeconds}}, inject_outages};
}

}  // namespace poolfs::fault
