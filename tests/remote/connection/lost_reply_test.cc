#include "remote/fault_proxy.h"
#include "remote/file_system_fixture.h"

namespace poolfs::test {
namespace {

class LostReplyTest : public FileSystemFixture {};

// The calls take longer than the reconnect timeout in all. The target of each link makes its commit
// far larger than every batch that gets a reply.
TEST_F(LostReplyTest, CallsThatHaveCommittedDoNotAddUpToATimeout) {
  constexpr std::chrono::milliseconds kReconnectTimeout{3000};
  constexpr int kCallCount = 12;
  const std::string target(4000, 't');
  create_pool({.size = uint64_t{16} << 20, .max_hosts = 4});
  FaultProxy proxy(server_->get_address());
  const TestHost host = join_host(proxy.get_url(), {.reconnect_timeout = kReconnectTimeout});
  for (int index = 0; index < kCallCount; ++index) {
    proxy.arm_fault({.kind = FaultKind::kLoseReply, .min_size = target.size()});
    ASSERT_TRUE(host.make_symlink(std::to_string(index), target)) << index;
    ASSERT_EQ(proxy.get_fault_status(), FaultStatus::kInjected);
    std::this_thread::sleep_for(kReconnectTimeout / 8);
  }
  EXPECT_EQ(REQUIRE(host.list_names("")).size(), kCallCount);
}

}  // namespace
}  // namespace poolfs::test
