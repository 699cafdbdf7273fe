// One failure of a server or a link, under load.

#include <future>

#include "pair_fixture.h"
#include "pool/protocol/batch_codec.h"
#include "pool/remote/remote_pool.h"
#include "pool/remote/replicas/backup_sockets.h"

namespace poolfs::test {
namespace {

class FailoverTest : public PairFixture {
 protected:
  void SetUp() override {
    PairFixture::SetUp();
    failover_timeout_ = kTestFailoverTimeout;
    start_pair();
    workload_.emplace(url_);
  }

  void TearDown() override {
    if (HasFailure()) return;
    wait_for_redundancy(url_);
    expect_files(url_, workload_->finish_workload());
  }

  void kill_and_restart(Machine& machine) {
    machine.server.stop_process(SIGKILL);
    workload_->wait_for_progress();
    start_machine(machine);
  }

  void pause_and_resume(const Machine& machine) {
    machine.server.send_signal(SIGSTOP);
    workload_->wait_for_progress();
    machine.server.send_signal(SIGCONT);
  }

  std::optional<Workload> workload_;
};

TEST_F(FailoverTest, PausedServerLogsItsStall) {
  Machine& backup = get_partner(find_primary());
  backup.server.send_signal(SIGSTOP);
  std::this_thread::sleep_for(kTestFailoverTimeout);
  workload_->wait_for_progress();
  backup.server.send_signal(SIGCONT);
  backup.server.wait_for_message("was stalled");
}

TEST_F(FailoverTest, KilledPrimaryOrBackupLosesNothing) {
  kill_and_restart(find_primary());
  kill_and_restart(find_primary());
  kill_and_restart(get_partner(find_primary()));
}

TEST_F(FailoverTest, PausedPrimaryOrBackupBlocksNobody) {
  pause_and_resume(find_primary());
  pause_and_resume(get_partner(find_primary()));
}

TEST_F(FailoverTest, HostLeavesAPausedPrimaryWithoutItsStallTimeout) {
  const Machine& primary = find_primary();
  const auto pool = REQUIRE(RemotePool::open_url(url_, {.stall_timeout = std::chrono::hours(1)}));
  const std::unique_ptr<PoolConnection> connection = pool->create_connection(0);
  ASSERT_OK(connection->reconnect({}));
  primary.server.send_signal(SIGSTOP);
  std::stop_source stop_source;
  auto reconnection = std::async(std::launch::async, [&, stop_token = stop_source.get_token()] {
    Word word;
    auto load = PoolOperation::make_load({}, {&word, 1});
    while (connection->execute({&load, 1}, stop_token)) std::this_thread::yield();
    return connection->reconnect(stop_token);
  });
  reconnection.wait_for(std::chrono::seconds(60));
  stop_source.request_stop();
  EXPECT_OK(reconnection.get());
  primary.server.send_signal(SIGCONT);
}

TEST_F(FailoverTest, PartitionBetweenTheReplicasLeavesOnePrimary) {
  set_peer_partition(true);
  workload_->wait_for_progress();
  EXPECT_TRUE(wait_until(
      [&] { return fetch_status(first_).is_serving() != fetch_status(second_).is_serving(); }));
  set_peer_partition(false);
}

TEST_F(FailoverTest, LostAcknowledgementsBlockNobody) {
  Machine& primary = find_primary();
  const uint64_t state_id = fetch_status(primary).state_id;
  get_partner(primary).peer_link.set_partition(false, true);
  ASSERT_TRUE(wait_until([&] { return fetch_status(primary).state_id != state_id; }));
  workload_->wait_for_progress();
  get_partner(primary).peer_link.set_partition(false, false);
}

TEST_F(FailoverTest, HostsNeedNotReachTheBackup) {
  Machine& backup = get_partner(find_primary());
  backup.host_link.set_partition(true, true);
  workload_->wait_for_progress();
  backup.host_link.set_partition(false, false);
}

TEST_F(FailoverTest, PrimaryThatNoHostReachesHandsOverWithoutACopy) {
  Machine& primary = find_primary();
  primary.host_link.set_partition(true, true);
  workload_->wait_for_progress();
  primary.server.wait_for_message("hosts reach only its backup");
  primary.server.wait_for_message("is now backup: it has handed over");
  primary.host_link.set_partition(false, false);
  kill_and_restart(find_primary());
}

TEST_F(FailoverTest, RestartedArbiterDecidesTheNextFailover) {
  arbiter_.stop_process(SIGKILL);
  wait_for_match([&] { return run_poolfs_checked({"status", url_}); }, "(has no arbiter)");
  // Otherwise one replica could report its obsolete ticket as valid in the wait for redundancy.
  ASSERT_TRUE(wait_until([&] {
    return fetch_status(first_).has_valid_ticket == 0 &&
           fetch_status(second_).has_valid_ticket == 0;
  }));
  start_arbiter();
  kill_and_restart(find_primary());
}

TEST_F(FailoverTest, ReplicasRecoverFromAPartitionWithoutTheArbiter) {
  arbiter_.stop_process(SIGKILL);
  set_peer_partition(true);
  ASSERT_TRUE(wait_until([&] {
    return fetch_status(first_).is_claiming != 0 && fetch_status(second_).is_claiming != 0;
  }));
  set_peer_partition(false);
  workload_->wait_for_progress();
  start_arbiter();
}

TEST_F(FailoverTest, OverwrittenPrimaryYieldsAndCatchesUp) {
  Machine& primary = find_primary();
  primary.server.send_signal(SIGSTOP);
  run_shell_checked("dd if=/dev/zero of=$1 bs=4K count=1 conv=notrunc", {primary.path});
  primary.server.send_signal(SIGCONT);
  primary.server.wait_for_message("its file was overwritten");
  workload_->wait_for_progress();
}

using ObsoletePrimaryTest = PairFixture;

// The primary never notices that its backup has taken over.
TEST_F(ObsoletePrimaryTest, ConfirmsNothing) {
  start_machine(first_);
  failover_timeout_ = kTestFailoverTimeout;
  start_machine(second_);
  wait_for_redundancy(url_);
  const TokenKey key = derive_token_key("");
  const auto open_socket = [&] {
    auto socket = REQUIRE(ClientSocket::connect_to(first_.port.get_address(), kCommandTimeout, {}));
    REQUIRE(socket.authenticate(key, {.connection_id = generate_random_id()}, {}));
    return socket;
  };
  std::array sockets = {open_socket(), open_socket(), open_socket()};
  BackupSocket backup = REQUIRE(BackupSocket::open_socket(second_.port.get_address(), key,
                                                          fetch_status(first_).backup_log_id, {}));
  ByteBuffer request;
  REQUIRE(encode_batch({}, request, &backup.get_route()));
  const auto confirm_read = [&] {
    backup.send_query();
    const Frame result = REQUIRE(sockets[0].exchange_frames(request, kMaxControlBodySize, {}));
    EXPECT_EQ(result.type, FrameType::kCleanResult);
    return backup.confirm_result(result.type, sockets[0].get_descriptor());
  };

  set_peer_partition(true);
  ASSERT_TRUE(wait_until([&] { return fetch_status(second_).is_serving(); }));
  ASSERT_TRUE(fetch_status(first_).is_serving());
  EXPECT_FALSE(confirm_read());
  REQUIRE(encode_batch({}, request));
  REQUIRE(send_all(sockets[1].get_descriptor(), request));
  REQUIRE(send_all(sockets[2].get_descriptor(), make_frame(FrameType::kRevoke, uint64_t{1})));
  first_.server.wait_for_message("revoked incarnation");
  set_peer_partition(false);
  EXPECT_ERRNO(sockets[1].exchange_frames({}, kMaxControlBodySize, {}), ECONNRESET);
  EXPECT_ERRNO(sockets[2].exchange_frames({}, kMaxControlBodySize, {}), ECONNRESET);
}

}  // namespace
}  // namespace poolfs::test
