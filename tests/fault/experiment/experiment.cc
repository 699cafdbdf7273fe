#include "experiment/experiment.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <future>
#include <nlohmann/json.hpp>

#include "client/names.h"
#include "client/workload.h"

namespace poolfs::fault {
namespace {

using namespace std::chrono_literals;

constexpr int kClientsPerHost = 2;
constexpr int kFsckHostsAreWriting = 3;
constexpr auto kProgressTimeout = 30s;

TestClusterOptions make_cluster_options(const ExperimentOptions& options, const Setup& setup) {
  std::vector<std::string> arguments = setup.mkfs_arguments;
  arguments.push_back(fmt::format("--lease={}s", setup.parameters.lease_seconds));
  // No spare record, so a restart must reuse that of its dead predecessor.
  arguments.push_back(fmt::format("--max-hosts={}", options.host_count));
  arguments.push_back(fmt::format("--mount-option=--reconnect-timeout={}s",
                                  setup.parameters.reconnect_timeout_seconds));
  if (options.should_use_cache_tree)
    arguments.emplace_back("--mount-option=--http-listen=127.0.0.1:0");
  if (options.should_use_grpc) arguments.emplace_back("--mount-option=--grpc-listen=127.0.0.1:0");
  if (options.places_inodes_at_random) arguments.emplace_back("--random-placement");
  for (const std::string& option : options.mount_options)
    arguments.push_back("--mount-option=" + option);
  return {.host_count = options.host_count,
          .server_count = options.server_count,
          .replica_count = options.replica_count,
          .size = std::to_string(options.pool_size),
          .extra_arguments = arguments,
          .timeout = options.duration + 500s,
          .should_check_pool = false};
}

// Reservations, removed files that are still open and the other objects may take an eighth of a
// resource. A file takes two table slots, two records, one word line and at most one listing page.
void set_full_pool_counts(Parameters& parameters, const TestCluster& cluster) {
  const nlohmann::json status =
      nlohmann::json::parse(run_poolfs_checked({"status", cluster.get_pool_location(), "--json"}));
  const auto get_usable_count = [&](const char* resource) {
    return status.at("space").at(resource).at("capacity").get<uint64_t>() * 7 / 8;
  };
  parameters.full_pool_block_count = get_usable_count("data_blocks");
  parameters.full_pool_file_count =
      std::min({get_usable_count("table_slots") / 2, get_usable_count("records") / 2,
                get_usable_count("word_lines"), get_usable_count("listing_pages")});
}

uintmax_t get_size_or_zero(const std::filesystem::path& path) {
  return std::filesystem::exists(path) ? std::filesystem::file_size(path) : 0;
}

// Leaves `client` stopped while the last event of `event_file` has no reply.
void stop_inside_call(ChildProcess& client, const std::filesystem::path& event_file) {
  for (std::minstd_rand random;; std::this_thread::sleep_for(random() % 100 * 1us)) {
    client.send_signal(SIGSTOP);
    siginfo_t status{};
    waitid(P_PID, client.get_pid(), &status, WSTOPPED | WEXITED | WNOWAIT);
    if (status.si_code != CLD_STOPPED) throw std::runtime_error("a client has exited");
    Event event{.result = 0};
    std::ifstream(event_file)
        .seekg(-std::streamoff{sizeof event}, std::ios::end)
        .read(reinterpret_cast<char*>(&event), sizeof event);
    if (event.result == kNoReply) return;
    client.send_signal(SIGCONT);
  }
}

}  // namespace

Experiment::Experiment(const ExperimentOptions& options, const Setup& setup)
    : options_(options),
      fault_boundary_counts_(static_cast<size_t>(options.host_count)),
      cluster_(options.transports, make_cluster_options(options, setup)) {
  Parameters parameters = setup.parameters;
  parameters.is_cache_tree = options.should_use_cache_tree;
  if (parameters.allows_exhaustion) set_full_pool_counts(parameters, cluster_);
  save_parameters(options.history_directory, parameters);
  if (parameters.is_cache_tree) {
    run_poolfs_checked({"cache", "create", "--independent", get_root(0)});
    for (int host = 0; host < options.host_count; ++host) save_http_url(host, 0);
  }
  Session(get_root(0), create_identity(0)).create_objects();
  if (options.should_pin) {
    for (uint32_t directory = 0; directory < setup.parameters.directory_count; directory += 2) {
      run_poolfs_checked({"pin", get_root(0) / get_directory_path(directory)});
    }
  }
  const int client_count = (options.host_count - setup.idle_host_count) * kClientsPerHost;
  for (int index = 0; index < client_count; ++index) {
    clients_.push_back(start_client(setup.idle_host_count + index / kClientsPerHost,
                                    options.load / client_count,
                                    options.should_preload && index % 4 != 3));
  }
  wait_for_clients();
  restart_timer();
}

std::filesystem::path Experiment::get_root(int host) const {
  return options_.should_use_cache_tree ? cluster_.get_mount(host) / "cache"
                                        : cluster_.get_mount(host);
}

std::filesystem::path Experiment::get_host_file(int host, const char* extension) const {
  return cluster_.get_mount(host) += extension;
}

void Experiment::save_http_url(int host, size_t log_offset) const {
  const auto read_log = [&] { return read_file(get_host_file(host, ".log")).substr(log_offset); };
  std::string urls = wait_for_match(read_log, "serving cache trees on (\\S+)\n");
  if (options_.should_use_grpc)
    urls += ' ' + wait_for_match(read_log, "Remote Execution API on (\\S+)\n");
  std::ofstream(get_host_file(host, ".url")) << urls;
}

ClientIdentity Experiment::create_identity(int host) {
  return {options_.history_directory, static_cast<uint16_t>(host), next_scripted_client_++, {}};
}

Experiment::Client Experiment::start_client(int host, double load, bool is_preloaded) {
  const uint16_t client = next_client_++;
  std::vector<std::string> command(
      {std::filesystem::read_symlink("/proc/self/exe"), "client", options_.history_directory,
       get_root(host), fmt::format("--host={}", host), fmt::format("--client={}", client),
       fmt::format("--load={}", load)});
  if (options_.should_use_cache_tree) {
    command.push_back("--http-url-file=" + get_host_file(host, ".url").string());
  }
  if (is_preloaded) command.insert(command.begin(), {get_poolfs_binary(), "run"});
  auto process = ChildProcess::spawn(command);
  if (!process) throw std::runtime_error("cannot start a client process");
  return {host, client, load, get_event_file(options_.history_directory, client),
          std::move(*process)};
}

Session Experiment::open_session(int host) {
  Session session(get_root(host), create_identity(host));
  if (!session.connect()) throw std::runtime_error(fmt::format("cannot open host {}", host));
  return session;
}

Recorder Experiment::open_fault_recorder() { return Recorder(create_identity(0)); }

// A timeout is not an error here: the checker finds the blocked call in the history.
void Experiment::wait_for_clients() const {
  // One record may belong to a call that began earlier. The second proves that it has returned.
  std::vector<uintmax_t> expected_sizes;
  std::vector<uint32_t> boundary_counts;
  for (const Client& client : clients_) {
    expected_sizes.push_back(get_size_or_zero(client.event_file) + 2 * sizeof(Event));
    boundary_counts.push_back(fault_boundary_counts_[client.host]);
  }
  size_t index = 0;
  const auto has_progressed = [&] {
    return boundary_counts[index] % 2 == 1 ||
           boundary_counts[index] != fault_boundary_counts_[clients_[index].host] ||
           get_size_or_zero(clients_[index].event_file) >= expected_sizes[index];
  };
  std::ignore = wait_until(
      [&] {
        while (index < clients_.size() && has_progressed()) ++index;
        return index == clients_.size();
      },
      kProgressTimeout);
}

void Experiment::record_fault(Recorder& recorder, EventKind kind, int host,
                              const std::function<void(const WaitForSurvivors&)>& inject,
                              uint32_t object) {
  Event fault{.object = object, .kind = kind, .host = static_cast<uint16_t>(host)};
  recorder.record_invocation(fault);
  if (host != kAllHosts) ++fault_boundary_counts_[host];
  // The next daemon listens on another port, and any process may take the previous one.
  const bool may_change_url =
      options_.should_use_cache_tree && kind == EventKind::kKill && object == 0;
  const size_t log_size = may_change_url ? file_size(get_host_file(host, ".log")) : 0;
  const pid_t daemon_pid = may_change_url ? cluster_.get_host_pid(host) : 0;
  if (may_change_url) rename(get_host_file(host, ".url"), get_host_file(host, ".old-url"));
  inject([&] {
    const Time begin = recorder.get_time();
    wait_for_clients();
    fault.set_progress_interval(begin, recorder.get_time());
  });
  if (may_change_url && cluster_.get_host_pid(host) == daemon_pid) {
    rename(get_host_file(host, ".old-url"), get_host_file(host, ".url"));
  } else if (may_change_url) {
    save_http_url(host, log_size);
  }
  if (host != kAllHosts) ++fault_boundary_counts_[host];
  fault.return_time = recorder.get_time();
  fault.result = 0;
  recorder.record_reply(fault);
}

void Experiment::interrupt_client(Recorder& recorder, EventKind kind, int host) {
  const auto client = std::ranges::find(clients_, host, &Client::host);
  record_fault(
      recorder, kind, host,
      [&](const WaitForSurvivors& wait_for_survivors) {
        stop_inside_call(*client->process, client->event_file);
        if (kind == EventKind::kKill) client->process->send_signal(SIGKILL);
        const std::filesystem::path& other_file = std::next(client)->event_file;
        const uintmax_t expected_size = get_size_or_zero(other_file) + 20 * sizeof(Event);
        wait_for_survivors();
        if (!wait_until([&] { return get_size_or_zero(other_file) >= expected_size; },
                        kProgressTimeout)) {
          throw std::runtime_error(fmt::format("a stopped client blocks another on host {}", host));
        }
        client->process->send_signal(SIGCONT);
        if (kind == EventKind::kKill) *client = start_client(host, client->load, true);
      },
      client->id + 1);
}

void Experiment::finish() {
  // A new client has not blocked SIGTERM yet.
  if (next_client_ > clients_.size()) wait_for_clients();
  for (const Client& client : clients_) client.process->send_signal(SIGTERM);
  for (const Client& client : clients_) {
    const Result<ProcessResult> result = client.process->wait_for_exit(kProgressTimeout);
    if (!result || result->exit_status != 0) {
      throw std::runtime_error(fmt::format("a client of host {} did not stop: {}", client.host,
                                           client.process->read_standard_error()));
    }
  }
  if (options_.should_preload) {
    uint64_t served_count = 0;
    for (int host = 0; host < options_.host_count; ++host)
      served_count += cluster_.count_emulated_calls(host);
    fmt::print("  the current daemons count {} emulated calls\n", served_count);
    require_coverage(served_count > 0, "no call was served directly");
  }
  for (const int host : {0, options_.host_count - 1}) {
    Session session = open_session(host);
    audit_objects(session);
  }
  // The hosts go on reclaiming for a while, and fsck accounts for every unit only when they rest.
  ProcessResult fsck;
  std::ignore = wait_until([&] {
    fsck = run_poolfs({"fsck", cluster_.get_pool_location()});
    return fsck.exit_status != kFsckHostsAreWriting;
  });
  if (fsck.exit_status != 0) {
    throw std::runtime_error(fmt::format("fsck exited with {}: {}{}", fsck.exit_status,
                                         fsck.standard_output, fsck.standard_error));
  }
}

void run_in_parallel(int count, const std::function<void(int)>& task) {
  std::vector<std::future<void>> futures;
  for (int index = 0; index < count; ++index) {
    futures.push_back(std::async(std::launch::async, task, index));
  }
  for (std::future<void>& future : futures) future.get();
}

void require_coverage(bool condition, const std::string& description) {
  if (!condition) throw std::runtime_error("the scenario missed its purpose: " + description);
}

}  // namespace poolfs::fault
