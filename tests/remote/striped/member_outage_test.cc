// The hosts of a striped pool while a member that holds only file data is unreachable.
#include "remote/file_system_fixture.h"
#include "remote/striped_servers.h"
#include "support/test_pool.h"
#include "txn/connection/reconnecting_connection.h"

namespace poolfs::test {
namespace {

using MemberOutageTest = FileSystemFixture;

TEST_F(MemberOutageTest, HeartbeatContinuesAfterAnAbandonedWrite) {
  StripedServers servers;
  const TestHost host =
      join_host(servers.get_url(), {.stall_timeout = std::chrono::hours(1),
                                    .reconnect_timeout = std::chrono::milliseconds(1500)});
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
  File file = REQUIRE(host.open("file", O_WRONLY | O_CREAT));

  servers.stop_server(2);
  EXPECT_ERRNO(write_string(file, 0, generate_content(1, 30'000)), EIO);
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

}  // namespace
}  // namespace poolfs::test
