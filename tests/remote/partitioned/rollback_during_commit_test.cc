// The server returns with an older copy while the outcome of a commit is unknown.
#include "remote/fault_proxy.h"
#include "remote/file_system_fixture.h"
#include "support/commands.h"

namespace poolfs::test {
namespace {

class RollbackDuringCommitTest : public FileSystemFixture {
 protected:
  void SetUp() override { create_pool({.size = 16 << 20, .max_hosts = 2}); }

  void restart_server_on_copy(const std::string& content) {
    server_.reset();
    for (size_t offset = 0; offset < content.size(); offset += kMaxBatchBytes) {
      auto write = PoolOperation::make_write(
          PoolOffset{offset}, std::as_bytes(std::span(content)).subspan(offset, kMaxBatchBytes));
      REQUIRE(memory_->get_memory().execute({&write, 1}));
    }
    restart_server();
  }
};

TEST_F(RollbackDuringCommitTest, CallFailsAtEveryCutPointAndChangesNothing) {
  server_.reset();
  const std::string empty_pool = read_file(memory_->get_location());
  restart_server();
  FaultProxy proxy(server_->get_address());
  size_t cut_index = 0;
  for (;; ++cut_index) {
    const TestHost host = join_host(proxy.get_url());
    REQUIRE(host.make_directory("first"));
    proxy.arm_fault({.kind = FaultKind::kExecutePrefix,
                     .cut_index = cut_index,
                     .on_injection = [&] { restart_server_on_copy(empty_pool); }});
    const auto result = host.make_directory("second");
    if (proxy.get_fault_status() == FaultStatus::kCutIndexOutOfRange) break;
    ASSERT_ERRNO(result, EIO) << "cut point " << cut_index;
    EXPECT_ERRNO(host.make_directory("third"), EIO);
    EXPECT_EQ(server_->get_statistics().batch_count, 0);
  }
  EXPECT_GT(cut_index, 10);
}

}  // namespace
}  // namespace poolfs::test
