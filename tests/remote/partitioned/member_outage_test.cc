// The hosts of a partitioned pool while a member is unreachable.
#include "remote/fault_proxy.h"
#include "remote/file_system_fixture.h"
#include "remote/member_servers.h"
#include "session/reconnecting_connection.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using MemberOutageTest = FileSystemFixture;

const RemotePoolOptions kOptions{.stall_timeout = std::chrono::hours(1),
                                 .reconnect_timeout = std::chrono::milliseconds(1500)};

TEST_F(MemberOutageTest, HeartbeatContinuesAfterAnAbandonedWrite) {
  MemberServers servers;
  const TestHost host = join_host(servers.get_url(), kOptions);
  const auto observer =
      REQUIRE(attach_pool(REQUIRE(open_pool(servers.get_url())), get_system_environment()));
  ReconnectingConnection connection(*observer);
  const auto read_heartbeat = [&] {
    Word heartbeat;
    REQUIRE(connection.read_bytes(observer->layout.get_heartbeat(HostIndex{host->get_host_index()}),
                                  get_writable_bytes(heartbeat)));
    return heartbeat;
  };
  Word heartbeat = read_heartbeat();
  const PartitionIndex home =
      observer->layout.get_home_partition(HostIndex{host->get_host_index()});
  const uint32_t member_index = (to_integer(home) + 1) % MemberServers::kMemberCount;
  File file =
      REQUIRE(host.open(servers.find_name(kRootInode, "file", member_index), O_WRONLY | O_CREAT));

  servers.stop_server(member_index);
  EXPECT_ERRNO(write_string(file, 0, generate_content(1, 30'000)), EIO);
  for (int count = 0; count < 3; ++count) {
    // The work after the heartbeat waits for the abandoned write.
    EXPECT_ERRNO(host->run_maintenance(), EIO);
    const Word previous_heartbeat = std::exchange(heartbeat, read_heartbeat());
    EXPECT_NE(heartbeat, previous_heartbeat);
  }
  servers.start_server(member_index);
  wait_for_reconnection(host);
  EXPECT_OK(host->run_maintenance());
}

TEST_F(MemberOutageTest, BlocksOfAnAbandonedWriteGetNoOtherOwner) {
  const MemberServers servers("file", 1);
  FaultProxy proxy(servers.get_address(1));
  {
    const TestHost host = join_host(servers.make_url(1, proxy.get_url()), kOptions);
    File file = REQUIRE(host.open("file", O_WRONLY | O_CREAT));
    proxy.arm_fault({.kind = FaultKind::kDelayRequest, .cut_index = 1, .on_injection = [&] {
                       proxy.set_link_state(LinkState::kResetting);
                     }});
    EXPECT_ERRNO(write_string(file, 0, generate_content(1, 30'000)), EIO);
    EXPECT_ERRNO(file.allocate({}, 0, 0, 8 * kBlockSize), EIO);
  }
  const TestHost other_host = join_host(servers.get_url());
  File file = REQUIRE(other_host.open("other", O_RDWR | O_CREAT));
  const std::string block = generate_content(2, kBlockSize);
  std::string content;
  while (append_string(file, block)) content += block;
  EXPECT_ERRNO(append_string(file, block), ENOSPC);
  proxy.deliver_delayed_bytes();  // Refused if the recovery of the first host has revoked it.
  EXPECT_TRUE(REQUIRE(join_host(servers.get_url()).read_file("other")) == content);
}

}  // namespace
}  // namespace poolfs::test
