// The hosts of a striped pool while a member that holds only file data is unreachable.
#include "remote/fault_proxy.h"
#include "remote/file_system_fixture.h"
#include "remote/striped_servers.h"
#include "support/test_pool.h"
#include "txn/connection/reconnecting_connection.h"

namespace poolfs::test {
namespace {

using MemberOutageTest = FileSystemFixture;

const RemotePoolOptions kOptions{.stall_timeout = std::chrono::hours(1),
                                 .reconnect_timeout = std::chrono::milliseconds(1500)};

TEST_F(MemberOutageTest, HeartbeatContinuesAfterAnAbandonedWrite) {
  StripedServers servers;
  const TestHost host = join_host(servers.get_url(), kOptions);
  const auto observer =
      REQUIRE(attach_pool(REQUIRE(open_pool(servers.get_url())), get_system_environment()));
  ReconnectingConnection connection(*observer, /*is_metadata_only=*/true);
  const auto read_heartbeat = [&] {
    Word heartbeat;
    REQUIRE(connection.read_bytes(observer->layout.get_heartbeat(HostIndex{host->get_host_index()}),
                                  get_writable_bytes(heartbeat)));
    return heartbeat;
  };
  Word heartbeat = read_heartbeat();
  File file = REQUIRE(host.open("file", O_WRONLY | O_CREAT));

  servers.stop_server(2);
  EXPECT_ERRNO(write_string(file, 0, generate_content(1, 30'000)), EIO);
  // With a new run of member 0, the resolution of that write needs every member.
  servers.stop_server(0);
  servers.start_server(0);
  for (int count = 0; count < 3; ++count) {
    // The work after the heartbeat waits for the abandoned write.
    EXPECT_ERRNO(host->run_maintenance(), EIO);
    const Word previous_heartbeat = std::exchange(heartbeat, read_heartbeat());
    EXPECT_NE(heartbeat, previous_heartbeat);
  }
  servers.start_server(2);
  wait_for_reconnection(host);
  EXPECT_OK(host->run_maintenance());
}

TEST_F(MemberOutageTest, MetadataCallsContinueAfterAnAbandonedWrite) {
  StripedServers servers;
  const TestHost host = join_host(servers.get_url(), kOptions);
  File file = REQUIRE(host.open("file", O_WRONLY | O_CREAT));
  const std::string content = generate_content(1, 30'000);
  servers.stop_server(2);
  EXPECT_ERRNO(write_string(file, 0, content), EIO);
  EXPECT_EQ(REQUIRE(host.read_file("file")), "");
  EXPECT_OK(host.write_file("empty", ""));
  EXPECT_OK(host.rename("empty", "renamed"));
  servers.start_server(2);
  wait_for_reconnection(host);
  EXPECT_OK(write_string(file, 0, content));
  EXPECT_TRUE(REQUIRE(host.read_file("file")) == content);
}

TEST_F(MemberOutageTest, BlocksOfAnAbandonedWriteGetNoOtherOwner) {
  const StripedServers servers;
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
