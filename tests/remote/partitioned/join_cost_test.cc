// The handshakes that a host needs to join a partitioned pool.
#include <gtest/gtest.h>

#include "remote/fault_proxy.h"
#include "remote/file_system_fixture.h"
#include "remote/member_servers.h"

namespace poolfs::test {
namespace {

TEST(JoinCostTest, StepsOfAJoinShareOneSocketToEachMember) {
  const MemberServers servers;
  REQUIRE(open_pool(servers.get_url()));  // The first user of a server's run verifies it.
  const FaultProxy proxy(servers.get_address(1));
  const auto pool = REQUIRE(open_pool(servers.make_url(1, proxy.get_url())));
  const auto host = REQUIRE(FileSystem::join(pool, {.has_maintenance_thread = false}));
  // The probe of the server, the socket before the host has an incarnation, and the host's own.
  EXPECT_LE(proxy.get_connection_count(), 3);
}

}  // namespace
}  // namespace poolfs::test
