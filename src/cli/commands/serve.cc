#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdio>

#include "admin/mkfs/creation_options.h"
#include "admin/pool_member.h"
#include "cli/mkfs_options.h"
#include "common/os/descriptor_limit.h"
#include "common/thread/interruptible_sleep.h"
#include "common/units.h"
#include "pool/durable/log_file.h"
#include "pool/pool_url.h"
#include "server/server_metrics.h"
#include "session/reconnecting_connection.h"
#include "tools/replicas/replica_storage.h"
#include "tools/replicas/ring_formatter.h"
#include "tools/replicas/ring_machine.h"
#include "tools/replicas/stored_files.h"

namespace poolfs {
namespace {

using StoppableTask = std::function<Result<void>(const std::stop_token&)>;

constexpr std::chrono::milliseconds kMinFailoverTimeout{200};
constexpr std::chrono::hours kMaxFailoverTimeout{1};
constexpr std::chrono::milliseconds kDiskCheckPeriod{250};

struct ServeArguments {
  std::string pool_path;
  ReplicaServiceOptions options;
  RingOptions ring;
  MakePoolOptions new_pool;
  std::shared_ptr<RingFormatter> formatter;  // Null unless the ring may create a pool.
  std::string metrics_address;
  bool is_temporary = false;
};

sigset_t get_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

Result<int> serve_until_stopped(const ServeArguments& arguments, const std::string& url,
                                ReplicaGroup& group, std::vector<StoppableTask> tasks = {}) {
  const auto list_replicas = [&group] {
    std::vector<ReplicaStatus> statuses;
    for (const auto& service : group.list_services()) {
      service->visit_server(
          [&](MemoryServer& server) { statuses.push_back(server.get_replica()->get_status()); });
    }
    return statuses;
  };
  const ServerStatistics& statistics = arguments.options.server.process->statistics;
  std::unique_ptr<MetricsEndpoint> metrics_endpoint;
  if (!arguments.metrics_address.empty()) {
    metrics_endpoint = TRY(MetricsEndpoint::start(arguments.metrics_address,
                                                  make_server_metrics(statistics, list_replicas)));
  }
  fmt::print("listening on {}\n", url);
  std::fflush(stdout);

  tasks.emplace_back(std::bind_front(&ReplicaGroup::maintain_replicas, &group));
  std::vector<Result<void>> results(tasks.size());
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < tasks.size(); ++index) {
    threads.emplace_back([&, index](const std::stop_token& stop_token) {
      results[index] = tasks[index](stop_token);
      if (!results[index]) kill(getpid(), SIGTERM);
    });
  }
  const sigset_t signals = get_stop_signals();
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  for (std::jthread& thread : threads) thread.request_stop();
  threads.clear();
  for (const Result<void>& result : results) TRY(result);
  spdlog::info("stopping after {} batches, {} bytes received and {} bytes sent",
               statistics.batch_count.load(), statistics.received_bytes.load(),
               statistics.sent_bytes.load());
  return kExitSuccess;
}

Result<void> check_new_pool_options(const Superblock& superblock, const MakePoolOptions& options) {
  TRY(check_creation_options(superblock, options));
  if (superblock.creation_options[0] != '\0') return {};
  // The pool is from mkfs or from an earlier version, and may have been served with these options.
  if (options.size != 0 && options.size != superblock.geometry.pool_size) {
    spdlog::warn("--size has no effect on the existing pool, which has {}",
                 format_size(superblock.geometry.pool_size));
  }
  if (!options.base_directory.empty()) spdlog::info("--base has no effect on the existing pool");
  return {};
}

// Unlike the other options for a new pool, the partition count determines the files of each
// machine.
Result<void> check_partition_count(const Superblock& superblock, const ServeArguments& arguments,
                                   const MachineTable& table) {
  const size_t count = arguments.new_pool.partition_count <= 1 ? table.partitions.size()
                                                               : arguments.new_pool.partition_count;
  // A server that has reached no pool at its start assumes the default count. The placement of a
  // member does not depend on the count, and the surplus members stay unused.
  const bool is_assumed = arguments.new_pool.partition_count <= 1 && !table.is_recorded();
  if (superblock.partitions.count == count || (is_assumed && superblock.partitions.count < count))
    return {};
  if (superblock.is_partitioned()) {
    return make_error(EINVAL,
                      "the pool has {0} partitions, not {1}; start again without --partitions, or "
                      "with --partitions {0}",
                      superblock.partitions.count, count);
  }
  if (arguments.new_pool.partition_count <= 1) return {};
  return make_error(EINVAL,
                    "--partitions cannot change an existing pool, which has none; create a new "
                    "pool, and copy the files with `poolfs export` and `import`");
}

Result<void> plan_ring(ServeArguments& arguments, const TokenKey& key) {
  MakePoolOptions options = arguments.new_pool;
  RingOptions& ring = arguments.ring;
  if (options.partition_count <= 1) {
    options.partition_count = TRY(choose_partition_count(ring, arguments.pool_path, key));
  } else if (options.partition_count < ring.machines.size() &&
             options.partition_count !=
                 TRY(choose_partition_count(ring, arguments.pool_path, key))) {
    // Only an existing pool that gets its second copy may have more machines than partitions.
    return make_error(EINVAL,
                      "--partitions is {}, but each of the {} machines needs one; omit it for an "
                      "existing pool",
                      options.partition_count, ring.machines.size());
  }
  ring.partition_count = options.partition_count;
  if (options.size == 0) return {};
  if (!arguments.is_temporary) TRY(check_pool_survives_logout(arguments.pool_path));
  options.should_record_options = true;
  arguments.formatter = std::make_shared<RingFormatter>(options);
  ring.make_first_member = std::bind_front(&RingFormatter::make_first_member, arguments.formatter);
  return {};
}

// A file that is missing or damaged is checked when it is copied from its peer.
Result<void> check_existing_file(const ReplicaServiceOptions& options) {
  const std::optional<Superblock> superblock = read_stored_superblock(options.path);
  if (!superblock) return {};
  if (superblock->label.geometry.is_striped()) return make_striped_pool_error(options.path);
  const Result<void> result = options.check_superblock(*superblock);
  if (!result) return add_error_context(options.path.native(), result.error());
  return {};
}

Result<int> serve_replica(const ServeArguments& arguments, const TokenKey& key) {
  TRY(check_existing_file(arguments.options));
  ReplicaGroup group;
  const auto service = std::make_shared<ReplicaService>(arguments.options, key);
  TRY(service->restart_server());
  group.add_service(service);
  std::string url;
  service->visit_server([&](MemoryServer& server) { url = server.get_url(); });
  return serve_until_stopped(arguments, url, group);
}

Result<int> serve_ring(ServeArguments& arguments, const TokenKey& key) {
  TRY(plan_ring(arguments, key));
  MachineRecord record(arguments.pool_path, *arguments.options.server.process);
  TRY(record.load_table(arguments.ring, key));
  if (arguments.new_pool.partition_count <= 1)
    arguments.ring.partition_count = static_cast<uint32_t>(record.get_table().partitions.size());
  arguments.options.check_superblock = [&](const Superblock& superblock) -> Result<void> {
    TRY(check_partition_count(superblock, arguments, record.get_table()));
    return check_new_pool_options(superblock, arguments.new_pool);
  };
  ReplicaGroup group;
  RingMachine machine(arguments.ring, arguments.options, key, record, group);
  const std::vector<ReplicaServiceOptions> replicas = machine.plan_missing_replicas();
  for (const ReplicaServiceOptions& options : replicas) TRY(check_existing_file(options));
  TRY(check_reported_level({.pool_url = {record.get_table().list_members()}}, key));
  TRY(machine.start_servers(replicas));
  std::vector<StoppableTask> tasks = {std::bind_front(&RingMachine::follow_table, &machine)};
  if (arguments.formatter && !replicas.empty() && replicas.front().member_index == 0 &&
      replicas.front().create_member) {
    tasks.emplace_back([&](const std::stop_token& stop_token) {
      return arguments.formatter->ensure_formatted(replicas.front().pool_url.members, key,
                                                   stop_token);
    });
  }
  return serve_until_stopped(arguments, format_member_url(arguments.ring.machines), group, tasks);
}

Result<int> serve_single_copy(const ServeArguments& arguments) {
  const auto pool = TRY(MappedPool::open_path(arguments.pool_path));
  TRY(check_stored_level(*pool));
  TRY(check_grown_size(*pool));
  ServerOptions options = arguments.options.server;
  // check-fabric needs a server for a zero-filled pool. Every other client refuses such a pool.
  const auto pool_context = attach_pool(pool, get_system_environment());
  options.is_formatted = pool_context || read_member_label(*pool);
  if (!options.is_formatted) {
    const auto superblock = fetch_unchecked_superblock(*pool);
    if (superblock && (superblock->needs_upgrade() || superblock->label.geometry.is_striped()))
      return tl::make_unexpected(pool_context.error());
    spdlog::warn("{}", describe_error(pool_context.error()));
  }
  options.paged_regions = TRY(list_paged_regions(*pool));
  options.host_verified_regions = TRY(list_host_verified_regions(*pool));
  const auto server = TRY(MemoryServer::start(pool, options));
  const auto wait_for_disk_failure = [&](const std::stop_token& stop_token) -> Result<void> {
    while (sleep_unless_stopped(kDiskCheckPeriod, stop_token)) TRY(server->get_disk_failure());
    return {};
  };
  ReplicaGroup no_replicas;
  return serve_until_stopped(arguments, server->get_url(), no_replicas, {wait_for_disk_failure});
}

Result<int> run_serve(ServeArguments& arguments) {
  if (arguments.pool_path.starts_with(kTcpScheme)) {
    return make_error(EINVAL,
                      "{}: POOL must be a file or DAX device; give the address with --listen",
                      arguments.pool_path);
  }
  // Blocked before any thread starts, so that only sigwait receives them.
  const sigset_t signals = get_stop_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // The reader of stderr may exit.
  std::signal(SIGPIPE, SIG_IGN);
  TRY(raise_descriptor_limit());  // Every host has up to a few dozen connections.
  arguments.options.path = arguments.pool_path;
  arguments.options.check_superblock = [&arguments](const Superblock& superblock) {
    return check_new_pool_options(superblock, arguments.new_pool);
  };
  arguments.options.server.process = std::make_shared<ServerProcess>();
  if (arguments.pool_path.empty()) {
    const auto arbiter = TRY(MemoryServer::start(nullptr, arguments.options.server));
    ReplicaGroup no_replicas;
    return serve_until_stopped(arguments, arbiter->get_url(), no_replicas);
  }
  const bool is_ring = !arguments.ring.machines.empty();
  if (!is_ring && arguments.options.peer_address.empty()) return serve_single_copy(arguments);
  const ServerOptions& server_options = arguments.options.server;
  const TokenKey key =
      TRY(load_token_key(server_options.token_file, server_options.second_token_file));
  return is_ring ? serve_ring(arguments, key) : serve_replica(arguments, key);
}

// Returns --listen.
CLI::Option* add_listen_options(CLI::App& command, ServerOptions& options) {
  CLI::Option* listen = command
                            .add_option("--listen", options.listen_address,
                                        "Address to listen on; port 0 selects a free port")
                            ->type_name("HOST:PORT")
                            ->capture_default_str();
  const auto store_token_files = [&options](const std::vector<std::string>& files) {
    if (files.size() > 2) throw CLI::ValidationError("--token-file", "may be given at most twice");
    options.token_file = files.front();
    if (files.size() == 2) options.second_token_file = files.back();
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--token-file", store_token_files,
          "File with the secret that clients must know. Required for any address but loopback. "
          "Give it twice during a rotation")
      ->type_name("FILE")
      ->expected(1)
      ->take_all()
      ->allow_extra_args(false);
  return listen;
}

// Removes the scheme and surrounding spaces.
CLI::Validator make_address_transform(bool needs_port) {
  const auto transform = [needs_port](std::string& text) -> std::string {
    const Result<PoolUrl> url = parse_pool_url(text);
    if (!url || url->members.size() != 1 || url->members[0].size() != 1)
      return text + " is not one address";
    text = url->members[0][0];
    const auto parts = split_address(text);
    return parts || !needs_port ? "" : text + ": " + parts.error().message;
  };
  return {transform, ""};
}

void add_replication_options(CLI::App& command, ServeArguments& arguments, CLI::Option* listen) {
  ReplicaServiceOptions& options = arguments.options;
  command.option_defaults()->group("Replication options");
  CLI::Option* machines =
      command
          .add_option("--machines", arguments.ring.machines,
                      "Keep two copies of the pool on these machines, at least three, which all "
                      "run this command. "
                      "By default each has the files POOL and POOL.1 to POOL.3, "
                      "and serves them on consecutive ports from 7468")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->transform(make_address_transform(false))
          ->type_name("HOST[:PORT],...")
          ->excludes(listen);
  command
      .add_option("--this-machine", arguments.ring.own_machine,
                  "This machine's entry of --machines, or its name for `machine add` (default: "
                  "the one with a local address)")
      ->transform(make_address_transform(false))
      ->type_name("HOST[:PORT]")
      ->needs(machines);
  const auto add_address_option = [&](const char* name, auto& target, const char* description) {
    return command.add_option(name, target, description)
        ->transform(make_address_transform(true))
        ->type_name("HOST:PORT");
  };
  CLI::Option* peer = add_address_option("--peer", options.peer_address,
                                         "Instead of --machines: the server of the other copy of "
                                         "POOL. A missing POOL is created from it")
                          ->excludes(machines);
  peer->needs(add_address_option("--arbiter", options.arbiter_addresses,
                                 "Any server, or `poolfs arbiter`, on a third machine; repeatable")
                  ->delimiter(',')
                  ->allow_extra_args(false)
                  ->needs(peer));
  add_address_option(
      "--advertise", options.own_address,
      "Address at which others reach this server (default: --listen, or this machine's name)")
      ->needs(peer);
  add_duration_option(command, "--failover-timeout", options.failover_timeout,
                      "Silence after which a replica continues without its peer");
  add_size_option(command, "--copy-window", options.copy_window_size,
                  "Bytes that a machine's catch-ups send per round trip. More is faster, and "
                  "delays other traffic");
  command
      .add_option("--busy-rate", options.busy_batch_rate,
                  "A machine's requests per second above which its primaries save packets and add "
                  "a round trip. 0 disables that")
      ->check(CLI::Range(0, 1'000'000'000))
      ->capture_default_str();

  command.option_defaults()->group("Options for a new pool, which must stay the same afterwards");
  const size_t own_option_count = command.get_options().size();
  add_mkfs_options(command, arguments.new_pool);
  add_temporary_option(command, arguments.is_temporary);
  command.remove_option(command.get_option("--force"));
  const std::vector<CLI::Option*> all_options = command.get_options();
  for (CLI::Option* option : std::span(all_options).subspan(own_option_count))
    option->needs(machines);
  // Only the first machine reads the directory.
  command.get_option("--base")->get_validator(0)->active(false);
}

void define_serve(CLI::App& program) {
  const auto arguments = std::make_shared<ServeArguments>();
  CLI::App& command = add_command(
      program, "serve", "Let other machines mount a pool over TCP",
      "poolfs serve /dev/shm/pool --listen 0.0.0.0:7468 --token-file /etc/poolfs/token\n"
      "poolfs serve /dev/shm/pool --machines cache0,cache1,cache2 --size 96G --token-file token");
  command.add_option("POOL", arguments->pool_path, "Pool file or DAX device")->required();
  CLI::Option* listen = add_listen_options(command, arguments->options.server);
  add_count_option(command, "--threads", arguments->options.server.thread_count, {1, 1024},
                   "Number of threads that execute batches (default: one per core, up to 16)");
  add_metrics_option(command, arguments->metrics_address);
  add_replication_options(command, *arguments, listen);
  set_action(command, [arguments]() -> Result<int> {
    if (arguments->pool_path.empty()) return make_error(EINVAL, "POOL must not be empty");
    if (arguments->options.failover_timeout < kMinFailoverTimeout ||
        arguments->options.failover_timeout > kMaxFailoverTimeout) {
      return make_error(EINVAL, "--failover-timeout must be {}ms to {}h",
                        kMinFailoverTimeout.count(), kMaxFailoverTimeout.count());
    }
    const int exit_status = TRY(run_serve(*arguments));
    // The status 0 tells the operator that a copy of the files needs no log.
    const uint32_t file_count = arguments->ring.machines.empty() ? 1 : kNoFileIndex;
    for (uint32_t file_index = 0; file_index < file_count; ++file_index)
      TRY(check_log_is_detached(get_replica_path(arguments->pool_path, file_index)));
    return exit_status;
  });
}

void define_arbiter(CLI::App& program) {
  const auto arguments = std::make_shared<ServeArguments>();
  CLI::App& command = add_command(
      program, "arbiter", "Decide the failovers of replicated servers, on a machine without a pool",
      "poolfs arbiter --listen 0.0.0.0:7468 --token-file /etc/poolfs/token");
  add_listen_options(command, arguments->options.server)->required()->default_str("");
  arguments->options.server.thread_count = 1;
  set_action(command, [arguments] { return run_serve(*arguments); });
}

const CommandRegistration kArbiterRegistration(define_arbiter);
const CommandRegistration kRegistration(define_serve);

}  // namespace
}  // namespace poolfs
