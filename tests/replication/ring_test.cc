// `serve --machines`, with one process for each machine.
#include <fmt/format.h>

#include <future>
#include <list>
#include <set>

#include "admin/mkfs/served_pool.h"
#include "admin/pool_member.h"
#include "daemon/join_formatted_pool.h"
#include "format/superblock.h"
#include "pool/ring_placement.h"
#include "poolfs/admin.h"
#include "replication_fixture.h"
#include "support/test_pool.h"
#include "tools/cluster/server_set.h"
#include "tools/replicas/stored_files.h"

namespace poolfs::test {
namespace {

class RingTest : public testing::Test {
 protected:
  struct Machine {
    void destroy_machine() {
      server.stop_process(SIGKILL);
      run_shell_checked("rm -f $1 $1.?", {path});
    }

    // Consecutive ports cannot be reserved. These are below the kernel's ephemeral range.
    std::string address = generate_loopback_address() + ":27468";
    TemporaryDirectory directory;
    std::filesystem::path path = directory.get_path() / "pool";
    TestServer server;
  };

  void add_machines(size_t count) {
    while (ring_.size() < count) ring_.push_back(&machines_.emplace_back());
  }

  MemberAddresses get_addresses() const {
    MemberAddresses addresses;
    std::ranges::transform(ring_, std::back_inserter(addresses), &Machine::address);
    return addresses;
  }
  size_t get_partition_count() const { return 2 * ring_.size(); }
  std::string get_url() const { return format_member_url(get_addresses()); }

  std::vector<std::string> get_arguments(const Machine& machine) const {
    std::vector<std::string> arguments = {
        "serve",
        machine.path,
        fmt::format("--machines={}", fmt::join(get_addresses(), ",")),
        "--this-machine=" + machine.address,
        fmt::format("--size={}M", has_random_placement_ ? 32 * ring_.size() : 48),
        "--threads=2",
        "--failover-timeout=1h"};
    if (has_random_placement_)
      arguments.insert(arguments.end(),
                       {"--partitions=auto", "--random-placement", "--max-hosts=4"});
    std::ranges::copy(further_arguments_, std::back_inserter(arguments));
    return arguments;
  }
  void start_machine(Machine& machine) const {
    machine.server.start_process(get_arguments(machine));
  }

  void start_ring(size_t machine_count = 3) {
    add_machines(machine_count);
    for (Machine* machine : ring_) start_machine(*machine);
    wait_for_redundancy(get_url());
    ASSERT_TRUE(
        wait_until([&] { return open_pool(get_url()).and_then(read_pool_status).has_value(); }));
  }

  // Until then, a host of the workload would lose the pool with the last machine that it knows.
  void wait_for_announcement(const Machine& machine, uint32_t file_index) const {
    const std::string address = REQUIRE(get_replica_address(machine.address, file_index));
    host_log_.wait_for_message(address + " is announced", Workload::kHostCount);
  }

  // Starts a machine with a new address in the place of another.
  void start_replacement(size_t index) {
    ring_[index] = &machines_.emplace_back();
    start_machine(*ring_[index]);
    for (const MemberPlacement& member :
         compute_ring_placement(ring_.size(), get_partition_count())) {
      for (const auto& [machine_index, file_index] : member) {
        if (machine_index != index) continue;
        ring_[index]->server.wait_for_message(
            get_replica_path("pool", file_index).string() +
            (file_index % 2 == 0 ? " has a backup now" : " is now backup"));
      }
    }
    wait_for_redundancy(get_url());
  }

  ReplicaStatus fetch_first_replica(size_t member_index) const {
    const auto members = REQUIRE(expand_ring(get_addresses(), get_partition_count()));
    return fetch_member(format_member_url(members.at(member_index)))
        .replicas[0]
        .status.value_or(ReplicaStatus());
  }

  void replace_machines_under_load() {
    Workload workload(get_url());
    for (Machine* machine : ring_) {
      machine->destroy_machine();
      workload.wait_for_progress();
      start_machine(*machine);
      wait_for_redundancy(get_url());
    }
    expect_files(get_url(), workload.finish_workload());
  }

  bool has_random_placement_ = false;
  std::vector<std::string> further_arguments_;
  HostLog host_log_;
  std::list<Machine> machines_;
  std::vector<Machine*> ring_;
};

// The parameter selects --random-placement.
class RingKindTest : public RingTest, public testing::WithParamInterface<bool> {
 protected:
  RingKindTest() { has_random_placement_ = GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(, RingKindTest, testing::Bool(), testing::PrintToStringParamName());

class RingSizeTest : public RingTest, public testing::WithParamInterface<size_t> {};

TEST_P(RingSizeTest, EveryMachineIsDestroyedAndReplacedUnderLoad) {
  start_ring(GetParam());
  replace_machines_under_load();
  for (size_t index = 0; index < get_partition_count(); ++index) {
    EXPECT_TRUE(wait_until([&] { return fetch_first_replica(index).is_serving(); })) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(, RingSizeTest, testing::Values(3, 6), testing::PrintToStringParamName());

TEST_P(RingKindTest, HostsFollowReplacementsWithNewAddresses) {
  start_ring();
  Workload workload(get_url());
  for (size_t index = 0; index < ring_.size(); ++index) {
    ring_[index]->destroy_machine();
    start_replacement(index);
    workload.wait_for_progress();
  }
  ring_[0]->destroy_machine();
  expect_files(get_url(), workload.finish_workload());
}

TEST_F(RingTest, HostReportsRoundTripsOnlyOfTheCurrentServers) {
  start_ring();
  const TestHost host = join_pool(get_url());
  const auto has_current_servers = [&] {
    std::set<std::string> expected_addresses;
    for (const MemberAddresses& member :
         REQUIRE(expand_ring(get_addresses(), get_partition_count())))
      expected_addresses.insert(member.begin(), member.end());
    std::set<std::string> addresses;
    for (const ServerStatus& status : host->get_server_statuses()) {
      for (const auto& [address, time] : status.round_trips) {
        if (time.count() > 0 && status.url.find(address) != std::string::npos)
          addresses.insert(address);
      }
    }
    return addresses == expected_addresses;
  };
  EXPECT_TRUE(wait_until(has_current_servers));
  ring_[1]->destroy_machine();
  start_replacement(1);
  EXPECT_TRUE(wait_until(has_current_servers));
}

TEST_F(RingTest, IdleHostHasFewerThreadsThanThePoolHasMembers) {
  constexpr size_t kMachineCount = 5;
  start_ring(kMachineCount);
  const auto count_threads = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
  };
  const auto initial_count = count_threads();
  const auto pool = REQUIRE(open_pool(get_url()));
  EXPECT_TRUE(
      wait_until([&] { return std::cmp_less(count_threads() - initial_count, kMachineCount); }));
}

// The parameter is the index of the machine that fails at the end.
class RingArbiterTest : public RingTest, public testing::WithParamInterface<size_t> {};

INSTANTIATE_TEST_SUITE_P(, RingArbiterTest, testing::Values(0, 5),
                         testing::PrintToStringParamName());

TEST_P(RingArbiterTest, FirstAndLastMachineFindAnArbiterAfterAllOthersHaveNewAddresses) {
  start_ring(6);
  Workload workload(get_url());
  for (size_t index = 1; index < ring_.size() - 1; ++index) {
    ring_[index]->destroy_machine();
    start_replacement(index);
    wait_for_announcement(*ring_[1], 0);
  }
  // The remaining replica of member 0 needs one of the new machines as its arbiter.
  ring_.at(GetParam())->destroy_machine();
  workload.wait_for_progress();
  expect_files(get_url(), workload.finish_workload());
}

TEST_F(RingTest, ExistingPoolOfFiveServersGainsACopy) {
  add_machines(5);
  run_poolfs_checked({"mkfs", ring_[0]->path, "--size=48M", "--partitions=5"});
  for (size_t index = 0; index < ring_.size(); ++index) {
    Machine& machine = *ring_[index];
    rename(get_member_path(ring_[0]->path, index), machine.path);
    machine.server.start_process(
        {"serve", machine.path, "--threads=2", "--listen", machine.address});
  }
  const uint64_t file_count =
      Workload(fmt::format("tcp://{}", fmt::join(get_addresses(), ","))).finish_workload();
  for (Machine* machine : ring_) machine->server.stop_process(SIGTERM);
  start_ring(5);
  ring_[4]->destroy_machine();
  expect_files(get_url(), file_count);
}

TEST_F(RingTest, MachineWithAnotherCreationOptionCreatesNoMember) {
  add_machines(3);
  for (Machine* machine : {ring_[0], ring_[1]}) start_machine(*machine);
  std::vector<std::string> arguments = get_arguments(*ring_[2]);
  arguments.emplace_back("--lease=7s");
  EXPECT_THAT(run_poolfs(arguments).standard_error, HasSubstr("--lease cannot change"));
  EXPECT_FALSE(exists(ring_[2]->path));
  start_machine(*ring_[2]);
  wait_for_redundancy(get_url());
}

TEST_F(RingTest, MovedReplicasRetireOnlyAfterTheCopy) {
  start_ring();
  Workload workload(get_url());
  Machine& old_machine = *ring_[0];
  start_replacement(0);
  old_machine.server.wait_for_message("pool is now unassigned: a new replica has replaced it");
  old_machine.server.wait_for_message("pool.1 is now unassigned: a new replica has replaced it");
  old_machine.destroy_machine();
  expect_files(get_url(), workload.finish_workload());
}

TEST_P(RingKindTest, AllServersRestartWithoutAnOperator) {
  start_ring();
  Workload workload(get_url());
  for (const int signal_number : {SIGTERM, SIGKILL}) {
    for (Machine* machine : ring_) machine->server.stop_process(signal_number);
    start_ring();
    workload.wait_for_progress();
  }
  expect_files(get_url(), workload.finish_workload());
}

TEST_F(RingTest, ExistingPoolGainsACopyWhileItIsMounted) {
  add_machines(3);
  Machine& first = *ring_[0];
  run_poolfs_checked({"mkfs", first.path, "--size=32M"});
  first.server.start_process({"serve", first.path, "--listen", first.address});
  Workload workload("tcp://" + first.address);
  first.server.stop_process(SIGTERM);
  start_ring();
  workload.wait_for_progress();
  wait_for_announcement(*ring_[1], 1);
  first.destroy_machine();
  expect_files(get_url(), workload.finish_workload());
}

TEST_F(RingTest, LostMemberIsNeverCreatedAgain) {
  further_arguments_ = {"--partitions=3"};  // Only member 1 is lost.
  start_ring();
  Workload(get_url()).finish_workload();
  ring_[1]->destroy_machine();
  ASSERT_TRUE(wait_until([&] { return fetch_first_replica(0).record.state == FileState::kSole; }));
  ring_[2]->destroy_machine();
  start_machine(*ring_[1]);
  ring_[1]->server.wait_for_message("is now joining");
  start_machine(*ring_[2]);
  ring_[1]->server.wait_for_message("both copies of member 1 are lost");
  EXPECT_FALSE(exists(ring_[1]->path));
}

TEST_F(RingTest, NoPoolIsCreatedWhileAMachineMayHaveOne) {
  start_ring();
  ring_[2]->server.stop_process(SIGTERM);
  for (const size_t index : {0, 1}) ring_[index]->destroy_machine();
  for (const size_t index : {0, 1}) start_machine(*ring_[index]);
  ring_[0]->server.wait_for_message("creates no pool while .* does not answer");
  start_machine(*ring_[2]);
  ring_[0]->server.wait_for_message("creates no pool while .* has a file");
  EXPECT_FALSE(exists(ring_[0]->path));
}

class PartitionedRingTest : public RingTest {
 protected:
  PartitionedRingTest() { has_random_placement_ = true; }
};

TEST_F(PartitionedRingTest, EveryMachineIsDestroyedAndReplacedUnderLoad) {
  start_ring(6);
  EXPECT_EQ(REQUIRE(open_pool(get_url()))->get_member_count(), 12);
  replace_machines_under_load();
  EXPECT_THAT(run_poolfs_checked({"fsck", "--repair", get_url()}), HasSubstr(": consistent"));
  EXPECT_THAT(run_poolfs_checked({"promote", get_url()}), HasSubstr("member 11: has a primary"));
}

TEST_F(PartitionedRingTest, FirstMachineCompletesAnInterruptedCreation) {
  add_machines(3);
  const std::filesystem::path base = ring_[0]->directory.get_path() / "base";
  create_directory(base);
  const std::string content = generate_content(1, 1'000'000);  // It reaches every partition.
  write_file(base / "file", content);
  const MakePoolOptions options{
      .size = 96 << 20, .base_directory = base, .max_hosts = 4, .partition_count = 6};
  REQUIRE(make_unformatted_member(ring_[0]->path, options));
  for (Machine* machine : ring_) {
    std::vector<std::string> arguments = get_arguments(*machine);
    std::erase(arguments, "--size=96M");
    machine->server.start_process(arguments);
  }
  wait_for_redundancy(get_url());
  EXPECT_THAT(run_poolfs({"status", get_url()}).standard_error, HasSubstr("not formatted yet"));
  const auto join_within = [url = get_url()](std::chrono::milliseconds timeout) -> Result<void> {
    TRY(join_formatted_pool(TRY(open_pool(url)), {.reconnect_timeout = timeout}, {}));
    return {};
  };
  EXPECT_EQ(join_within(std::chrono::milliseconds(300)).error().code, EAGAIN);
  auto waiting_host = std::async(std::launch::async, join_within, std::chrono::minutes(2));

  // The remains of an earlier attempt.
  const auto pool = REQUIRE(open_pool(get_url()));
  const Layout layout = REQUIRE(REQUIRE(fetch_unchecked_superblock(*pool)).compute_layout());
  auto store = PoolOperation::make_store(layout.get_bitmap_word(Heap::kData, 0), {UINT32_MAX, 4});
  const auto connection = pool->create_connection(0);
  REQUIRE(connection->reconnect({}));
  REQUIRE(connection->execute({&store, 1}, {}));

  ring_[0]->server.stop_process(SIGKILL);
  std::vector<std::string> arguments = get_arguments(*ring_[0]);
  EXPECT_THAT(run_poolfs(arguments).standard_error, HasSubstr("restore --base"));
  arguments.push_back("--base=" + base.string());
  ring_[0]->server.start_process(arguments);
  ring_[0]->server.wait_for_message("has formatted the pool");
  REQUIRE(waiting_host.get());
  EXPECT_TRUE(REQUIRE(join_pool(get_url()).read_file("file")) == content);
  expect_files(get_url(), Workload(get_url()).finish_workload());
}

TEST_F(PartitionedRingTest, AnotherPartitionCountIsRefused) {
  start_ring();
  ring_[1]->server.stop_process(SIGTERM);
  const auto get_error = [&](const char* option) {
    std::vector<std::string> arguments = get_arguments(*ring_[1]);
    std::erase(arguments, "--random-placement");
    std::ranges::replace(arguments, std::string("--partitions=auto"), option);
    return run_poolfs(arguments).standard_error;
  };
  EXPECT_THAT(get_error("--partitions=2"), HasSubstr("each of the 3 machines needs one"));
  for (const bool has_files : {true, false}) {
    if (!has_files) run_shell_checked("rm $1 $1.?", {ring_[1]->path});
    EXPECT_THAT(get_error("--partitions=3"), HasSubstr("the pool has 6 partitions, not 3"));
  }
}

TEST_F(RingTest, RestartNeedsNoPartitionCount) {
  further_arguments_ = {"--partitions=4"};
  start_ring();
  further_arguments_.clear();
  const uint64_t file_count = Workload(get_url()).finish_workload();
  for (Machine* machine : ring_) machine->server.stop_process(SIGTERM);
  start_ring();
  // A machine without files asks the others.
  ring_[1]->destroy_machine();
  start_machine(*ring_[1]);
  wait_for_redundancy(get_url());
  EXPECT_EQ(REQUIRE(open_pool(get_url()))->get_member_count(), 4);
  expect_files(get_url(), file_count);
}

}  // namespace
}  // namespace poolfs::test
