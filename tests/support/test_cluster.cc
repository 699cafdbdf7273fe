#include "support/test_cluster.h"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <numeric>
#include <stdexcept>

#include "frontend/run/server/call_counts.h"
#include "poolfs/admin.h"
#include "support/result_assertions.h"
#include "support/system_calls.h"
#include "support/test_pool.h"
#include "tools/cluster/cluster.h"
#include "tools/replicas/replication_report.h"

namespace poolfs {
namespace {

// Takes the cluster down after a timeout or once the test process is gone.
constexpr const char* kWatchdogScript = R"(
  trap '' INT HUP TERM
  binary=$1 directory=$2 timeout=$3
  exec 3<> <(:) # Reads of this pipe replace `sleep`, which is costly to start under emulation.
  while kill -0 "$PPID" && ((SECONDS < timeout)); do read -r -t 0.2 -u 3; done
  "$binary" cluster down "$directory"
  kill -0 "$PPID" || rm -rf --one-file-system "$directory")";

pid_t read_pid(const std::filesystem::path& path) { return std::stoi(read_file(path)); }

// A thread in state D can be waiting for its own daemon's reply. Once another thread has stopped,
// it stops too before it leaves the kernel.
bool are_all_threads_stopped(pid_t pid) {
  std::string states;
  for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid))) {
    std::string status;
    std::getline(std::ifstream(task.path() / "stat"), status);
    if (!status.empty()) states += status.at(status.rfind(')') + 2);
  }
  return states.find('T') != std::string::npos &&
         states.find_first_not_of("TD") == std::string::npos;
}

ProcessHandle find_daemon_process(const std::filesystem::path& directory, const std::string& name) {
  std::optional<ProcessHandle> process = Daemon(directory, name).find_process();
  if (!process) throw std::runtime_error(name + " is not running");
  return std::move(*process);
}

void kill_daemon(const std::filesystem::path& directory, const std::string& name) {
  const ProcessHandle process = find_daemon_process(directory, name);
  process.send_signal(SIGKILL);
  if (!process.wait_for_exit(kCommandTimeout)) throw std::runtime_error(name + " did not exit");
}

void pause_daemon(const std::filesystem::path& directory, const std::string& name) {
  find_daemon_process(directory, name).send_signal(SIGSTOP);
  const pid_t pid = read_pid(directory / (name + ".pid"));
  if (!wait_until([&] { return are_all_threads_stopped(pid); })) {
    throw std::runtime_error(name + " did not stop");
  }
}

// The members of a partitioned pool can be checked only through their servers.
void check_stopped_pool(const std::filesystem::path& directory, int server_count) {
  const Cluster cluster = Cluster::load(directory).value();
  std::vector<std::unique_ptr<ChildProcess>> servers;
  std::vector<std::string> urls;
  for (int index = 0; server_count > 1 && index < server_count; ++index) {
    servers.push_back(
        spawn_poolfs({"serve", cluster.get_pool_path(index), "--listen=127.0.0.1:0"}));
    urls.push_back(wait_for_server_url(*servers.back()));
  }
  run_poolfs_checked({"fsck", urls.empty() ? cluster.get_pool_path().string()
                                           : fmt::to_string(fmt::join(urls, ","))});
}

void print_logs(const std::filesystem::path& directory) {
  fmt::print(stderr, "{}", run_shell(R"(tail -v -n 10 "$1"/*.log)", {directory}).standard_output);
}

}  // namespace

void PrintTo(const MountTransports& transports, std::ostream* stream) {
  *stream << transports.pool << '_' << transports.fuse;
}

TestCluster::TestCluster(const MountTransports& transports, TestClusterOptions options)
    : options_(std::move(options)) {
  watchdog_ = ChildProcess::spawn({"bash", "-c", kWatchdogScript, "watchdog", get_poolfs_binary(),
                                   get_directory(), std::to_string(options_.timeout.count())})
                  .value();
  std::vector<std::string> arguments = {"cluster",
                                        "up",
                                        get_directory(),
                                        "--hosts=" + std::to_string(options_.host_count),
                                        "--size=" + options_.size,
                                        "--transport=" + transports.pool,
                                        "--fuse-transport=" + transports.fuse};
  if (options_.server_count > 1)
    arguments.push_back(fmt::format("--servers={}", options_.server_count));
  if (options_.replica_count > 1) {
    arguments.emplace_back("--replicas=2");
    arguments.push_back(
        fmt::format("--server-option=--failover-timeout={}s", kTestFailoverTimeout.count()));
  }
  arguments.insert(arguments.end(), options_.extra_arguments.begin(),
                   options_.extra_arguments.end());
  run_poolfs_checked(arguments);
}

TestCluster::~TestCluster() {
  EXPECT_FALSE(watchdog_->wait_for_exit({}).has_value())
      << "the cluster exceeded its timeout of " << options_.timeout.count() << " s";
  EXPECT_NO_THROW(run_poolfs_checked({"cluster", "down", get_directory()}));
  if (options_.should_check_pool) {
    EXPECT_NO_THROW(check_stopped_pool(get_directory(), options_.server_count));
  }
  test::remove_host_state_files(get_directory() / "pool");
  if (testing::Test::HasFailure()) print_logs(get_directory());
}

std::filesystem::path TestCluster::get_directory() const { return directory_.get_path(); }

std::filesystem::path TestCluster::get_mount(int host_index) const {
  return get_directory() / get_host_name(host_index);
}

std::string TestCluster::get_pool_location() const {
  return Cluster::load(get_directory()).value().get_pool_location();
}

pid_t TestCluster::get_host_pid(int host_index) const {
  return read_pid(get_mount(host_index) += ".pid");
}

void TestCluster::wait_for_open_file_count(uint64_t expected_count) const {
  const std::shared_ptr<Pool> pool = REQUIRE(open_pool(get_pool_location()));
  uint64_t count = 0;
  const auto has_expected_count = [&] {
    const PoolStatus status = REQUIRE(read_pool_status(pool));
    count = 0;
    for (const HostStatus& host : status.hosts) count += host.open_file_count;
    return count == expected_count;
  };
  if (!wait_until(has_expected_count)) {
    throw std::runtime_error(fmt::format("{} files are open, expected {}", count, expected_count));
  }
}

uint64_t TestCluster::count_emulated_calls(int host_index) const {
  const run::CallCounts counts =
      run::get_call_counts(test::open_file(get_mount(host_index), O_RDONLY).get()).value();
  const auto& route_counts = counts.counts[static_cast<size_t>(run::CallRoute::kChannel)];
  return std::reduce(route_counts.begin(), route_counts.end());
}

pid_t TestCluster::get_server_pid() const { return read_pid(get_directory() / "server.pid"); }

void TestCluster::pause_host(int host_index) const {
  pause_daemon(get_directory(), get_host_name(host_index));
}

void TestCluster::resume_host(int host_index) const {
  find_daemon_process(get_directory(), get_host_name(host_index)).send_signal(SIGCONT);
}

void TestCluster::kill_host(int host_index) const {
  kill_daemon(get_directory(), get_host_name(host_index));
}

void TestCluster::restart_host(int host_index) const {
  run_poolfs_checked({"cluster", "restart", get_directory(), "--host", std::to_string(host_index)});
}

void TestCluster::pause_server(int member_index, int replica_index) const {
  pause_daemon(get_directory(), get_server_name(member_index, replica_index));
}

void TestCluster::resume_server(int member_index, int replica_index) const {
  find_daemon_process(get_directory(), get_server_name(member_index, replica_index))
      .send_signal(SIGCONT);
}

void TestCluster::kill_server(int member_index, int replica_index) const {
  kill_daemon(get_directory(), get_server_name(member_index, replica_index));
}

void TestCluster::restart_server(int member_index, int replica_index) const {
  std::vector<std::string> arguments = {"cluster", "restart", get_directory(), "--server"};
  if (options_.server_count > 1) arguments.push_back(fmt::format("--member={}", member_index));
  if (options_.replica_count > 1) arguments.push_back(fmt::format("--replica={}", replica_index));
  run_poolfs_checked(arguments);
}

void TestCluster::remove_pool_file(int member_index, int replica_index) const {
  remove(Cluster::load(get_directory()).value().get_pool_path(member_index, replica_index));
}

void wait_for_redundancy(const std::string& url) {
  const auto is_redundant = [&] {
    return std::ranges::all_of(
        fetch_member_reports(parse_pool_url(url).value(), derive_token_key("")),
        &MemberReport::is_redundant);
  };
  if (!wait_until(is_redundant)) throw std::runtime_error(url + " does not become redundant");
}

TestCluster& MountTest::start_cluster(TestClusterOptions options) {
  return cluster_.emplace(GetParam(), std::move(options));
}

bool has_fuse_transport(std::string_view transport) {
  const std::filesystem::path parameter = "/sys/module/fuse/parameters/enable_uring";
  return transport != "uring" || (exists(parameter) && read_file(parameter) == "Y\n");
}

void MountTest::SetUp() {
  if (!has_fuse_transport(GetParam().fuse)) GTEST_SKIP() << kMissingUringMessage;
}

std::vector<MountTransports> get_all_transports() {
  return {{"mmap", "dev"}, {"mmap", "uring"}, {"tcp", "dev"}, {"tcp", "uring"}};
}

std::vector<MountTransports> get_pool_transports() { return {{"mmap", "auto"}, {"tcp", "auto"}}; }

}  // namespace poolfs
