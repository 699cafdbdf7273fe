// Hosts and commands of a pool whose addresses also reach another pool with the same token.
#include "machine_fixture.h"
#include "pool/remote/replicas/replica_locator.h"

namespace poolfs::test {
namespace {

class TwoPoolsTest : public MachineTest {
 protected:
  // The machines 0 to 2 have the pool of `url_`, and 3 to 5 the other one.
  void SetUp() override {
    start_pool(3, 0);
    REQUIRE(join_pool(url_).write_file("saved", "content"));
    machines_.resize(6);
    start_other_machines({3, 4, 5});
  }

  void start_other_machines(const std::vector<size_t>& indices) {
    listed_addresses_ = {machines_[3].address, machines_[4].address, machines_[5].address};
    other_url_ = format_member_url(listed_addresses_);
    for (const size_t index : indices) start_machine(index);
    run_poolfs_checked({"status", other_url_, "--wait-redundant"});
  }

  // Machine 1 is lost, and machine 4 restarts with its address.
  void reuse_address() {
    machines_[1].destroy_machine();
    machines_[4].server.stop_process(SIGTERM);
    machines_[4].address = machines_[1].address;
    start_other_machines({4});
  }

  std::string list_file_sizes(size_t index) const {
    return run_shell_checked("stat -c '%n %s' $1/pool $1/pool.[0-9]",
                             {machines_[index].directory.get_path()});
  }

  std::string other_url_;
};

TEST_F(TwoPoolsTest, RunningAndNewHostsIgnoreTheOtherPool) {
  const TestHost host = join_pool(url_);
  reuse_address();
  for (int index = 0; index < 30; ++index) REQUIRE(host.write_file(std::to_string(index), "new"));
  EXPECT_EQ(REQUIRE(join_pool(url_).read_file("saved")), "content");
  EXPECT_THAT(run_poolfs({"status", url_}).standard_output, HasSubstr("has another pool"));
  EXPECT_THAT(REQUIRE(join_pool(other_url_).list_names("")), testing::IsEmpty());
}

TEST_F(TwoPoolsTest, NewHostIgnoresAFileOfTheOtherPoolThatHasOverwrittenAReplica) {
  const uint64_t pool_id = fetch_reply(0).pool_id;
  machines_[4].server.stop_process(SIGTERM);
  run_shell_checked("cp $1/pool.1 $2/pool.1",
                    {machines_[4].directory.get_path(), machines_[1].directory.get_path()});
  ControlClient client(REQUIRE(get_replica_address(machines_[1].address, 1)), key_);
  ASSERT_TRUE(wait_until([&] {
    const Result<ReplicaStatus> status = client.fetch_status();
    return status && status->identity.is_known() && status->identity.pool_id != pool_id;
  }));
  EXPECT_THAT(run_poolfs_checked({"export", url_}), HasSubstr("saved"));
}

TEST_F(TwoPoolsTest, GrowthExtendsNoFileOfTheOtherPool) {
  const MachineTable table = load_table();
  reuse_address();
  // This report selects the files of a growth that is already running.
  EXPECT_ERRNO(fetch_partition_report(table, 1, key_).replicas[0].status, EINVAL);
  const std::string sizes = list_file_sizes(4);
  expect_refusal({"grow", url_, "--size=256M"}, "has another pool");
  EXPECT_EQ(list_file_sizes(4), sizes);
}

TEST_F(TwoPoolsTest, HostDoesNotAdoptTheTableOfTheOtherPool) {
  start_machine(6);
  run_poolfs_checked({"machine", "add", other_url_, machines_[6].address});
  const auto ring = std::make_shared<RingDirectory>(3, fetch_reply(0).pool_id);
  const std::string other_address = fetch_reply(6).table.list_members()[0][0];
  ASSERT_GT(REQUIRE(ControlClient(other_address, key_).fetch_status()).table_version, 0);
  ReplicaLocator locator({other_address}, key_, ring, std::make_shared<TaskScheduler>());
  EXPECT_ERRNO(locator.wait_for_first_primary(kCommandTimeout), EHOSTDOWN);
  EXPECT_EQ(ring->get_table_version(), 0);
}

TEST_F(TwoPoolsTest, HostFailsOnceAnotherPoolHasReplacedItsOwn) {
  const TestHost host = join_pool(url_);
  for (size_t index = 0; index < 3; ++index) machines_[index].destroy_machine();
  listed_addresses_ = {machines_[0].address, machines_[1].address, machines_[2].address};
  for (size_t index = 0; index < 3; ++index) start_machine(index);
  wait_until_redundant();
  EXPECT_TRUE(has_error_kind(host.write_file("later", "content"), ErrorKind::kPoolReplaced));
}

}  // namespace
}  // namespace poolfs::test
