// `serve --machines`, with one process for each machine.
#include <fmt/format.h>

#include <list>

#include "replication_fixture.h"

namespace poolfs::test {
namespace {

class RingTest : public testing::Test {
 protected:
  struct Machine {
    // Reserves two consecutive ports.
    Machine() {
      while (!next_port) {
        address = port.emplace().get_address();
        const uint16_t number = REQUIRE(split_address(address)).port;
        next_port =
            bind_socket(REQUIRE(resolve_address(fmt::format("127.0.0.1:{}", number + 1)))[0]);
      }
    }

    void destroy_machine() {
      server.stop_process(SIGKILL);
      run_shell_checked("rm -f $1 $1.1", {path});
    }

    std::optional<ReservedPort> port;
    Result<FileDescriptor> next_port = make_error(ENOENT);
    std::string address;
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
  std::string get_url() const { return format_member_url(get_addresses()); }

  std::vector<std::string> get_arguments(const Machine& machine) const {
    return {"serve",
            machine.path,
            fmt::format("--machines={}", fmt::join(get_addresses(), ",")),
            "--this-machine=" + machine.address,
            "--size=48M",
            "--threads=2",
            "--failover-timeout=1h"};
  }
  void start_machine(Machine& machine) const {
    machine.server.start_process(get_arguments(machine));
  }

  void start_ring(size_t machine_count = 3) {
    add_machines(machine_count);
    for (Machine* machine : ring_) start_machine(*machine);
    wait_for_redundancy(get_url());
  }

  // Starts a machine with a new address in the place of another.
  void start_replacement(size_t index) {
    ring_[index] = &machines_.emplace_back();
    start_machine(*ring_[index]);
    ring_[index]->server.wait_for_message("pool has a backup now");
    ring_[index]->server.wait_for_message("pool.1 is now backup");
    wait_for_redundancy(get_url());
  }

  ReplicaStatus fetch_first_replica(size_t member_index) const {
    return fetch_member(get_url(), member_index).replicas[0].status.value_or(ReplicaStatus());
  }

  std::list<Machine> machines_;
  std::vector<Machine*> ring_;
};

class RingSizeTest : public RingTest, public testing::WithParamInterface<size_t> {};

TEST_P(RingSizeTest, EveryMachineIsDestroyedAndReplacedUnderLoad) {
  start_ring(GetParam());
  Workload workload(get_url());
  for (Machine* machine : ring_) {
    machine->destroy_machine();
    workload.wait_for_progress();
    start_machine(*machine);
    wait_for_redundancy(get_url());
  }
  expect_files(get_url(), workload.finish_workload());
  for (size_t index = 0; index < ring_.size(); ++index) {
    EXPECT_TRUE(wait_until([&] { return fetch_first_replica(index).is_serving(); })) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(, RingSizeTest, testing::Values(3, 8), testing::PrintToStringParamName());

TEST_F(RingTest, HostsFollowReplacementsWithNewAddresses) {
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

TEST_F(RingTest, AllServersRestartWithoutAnOperator) {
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
  first.destroy_machine();
  expect_files(get_url(), workload.finish_workload());
}

TEST_F(RingTest, LostMemberIsNeverCreatedAgain) {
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

}  // namespace
}  // namespace poolfs::test
