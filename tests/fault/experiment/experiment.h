#pragma once

#include <atomic>
#include <mutex>

#include "client/session.h"
#include "support/test_cluster.h"

namespace poolfs::fault {

struct ExperimentOptions {
  MountTransports transports;
  int host_count = 48;
  int server_count = 1;
  bool places_inodes_at_random = false;
  int replica_count = 1;
  double load = 1;  // A multiple of the peak load.
  std::chrono::seconds duration{30};
  uint64_t pool_size = uint64_t{1} << 30;
  bool should_pin = false;  // Pins every second directory, so renames also cross between the kinds.
  bool should_preload = false;  // Only the second client of every second host then uses FUSE.
  bool should_use_cache_tree = false;  // A third of the jobs on keys then use HTTP.
  bool should_use_grpc = false;  // In a cache tree. A quarter of the jobs on keys then use gRPC.
  std::vector<std::string> mount_options;
  std::filesystem::path history_directory;
};

// What a scenario chooses before the cluster starts.
struct Setup {
  Parameters parameters{};
  int idle_host_count = 0;  // The first hosts. They get no random workload.
  std::vector<std::string> mkfs_arguments{};
};

// A cluster under the random workload. Methods are thread-safe, and throw std::runtime_error.
class Experiment {
 public:
  Experiment(const ExperimentOptions& options, const Setup& setup);

  const ExperimentOptions& get_options() const { return options_; }
  const TestCluster& get_cluster() const { return cluster_; }
  bool is_remote() const { return options_.transports.pool == "tcp"; }
  // Returns false once the options' duration has passed.
  bool has_time_left() const { return std::chrono::steady_clock::now() < end_time_.load(); }
  // Counts the duration from now.
  void restart_timer() { end_time_ = std::chrono::steady_clock::now() + options_.duration; }

  // A connected session for scripted calls.
  Session open_session(int host);
  Recorder open_fault_recorder();

  // Records a fault of `host` around `inject`, which must start and end it. While the fault lasts,
  // `inject` must call its argument, which waits until every other host has finished a call.
  using WaitForSurvivors = std::function<void()>;
  void record_fault(Recorder& recorder, EventKind kind, int host,
                    const std::function<void(const WaitForSurvivors&)>& inject,
                    uint32_t object = 0);

  // Pauses the first client of `host` inside a call, or kills and replaces it, and requires
  // progress of the host's other client meanwhile. Not thread-safe.
  void interrupt_client(Recorder& recorder, EventKind kind, int host);

  // Stops the workload, audits the objects from two hosts, and requires that fsck passes.
  void finish();

 private:
  struct Client {
    int host;
    uint16_t id;
    double load;
    std::filesystem::path event_file;
    std::unique_ptr<ChildProcess> process;
  };

  // The directory that holds the objects.
  std::filesystem::path get_root(int host) const;
  std::filesystem::path get_host_file(int host, const char* extension) const;
  // Saves the first URL after `log_offset` in the daemon's log, for the clients of `host`.
  void save_http_url(int host, size_t log_offset) const;
  ClientIdentity create_identity(int host);
  Client start_client(int host, double load, bool is_preloaded);
  void wait_for_clients() const;

  ExperimentOptions options_;
  uint16_t next_client_ = 0;
  std::atomic<uint16_t> next_scripted_client_{kFirstScriptedClient};
  std::vector<std::atomic<uint32_t>> fault_boundary_counts_;  // Odd while the host has a fault.
  // Before the cluster, so that its shutdown has failed their blocked calls when they are killed.
  std::vector<Client> clients_;
  TestCluster cluster_;
  std::atomic<std::chrono::steady_clock::time_point> end_time_;
};

// Runs `task(0)` to `task(count - 1)`, each on its own thread.
void run_in_parallel(int count, const std::function<void(int)>& task);

// Throws unless a scenario reached the situation that it is meant to test.
void require_coverage(bool condition, const std::string& description);

}  // namespace poolfs::fault
