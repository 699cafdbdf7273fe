// `poolfs upgrade` on a pool file.
#include <gmock/gmock.h>

#include "admin/mkfs/make_pool_in_place.h"
#include "pool/mapped/mapped_pool.h"
#include "support/commands.h"
#include "support/paths.h"
#include "support/result_assertions.h"
#include "upgrade_fixture.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

class UpgradeCommandTest : public testing::Test {
 protected:
  void SetUp() override { write_file(path_, bytes_); }

  void expect_refusal(const std::vector<std::string>& arguments, const char* cause) const {
    const ProcessResult result = run_poolfs(arguments);
    EXPECT_EQ(result.exit_status, 1) << arguments[0];
    EXPECT_THAT(result.standard_error + result.standard_output, HasSubstr(cause)) << arguments[0];
    EXPECT_TRUE(read_file(path_) == bytes_) << arguments[0] << " modified the file";
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.get_path() / "pool";
  const std::string bytes_ = read_version1_bytes("full-data");
};

TEST_F(UpgradeCommandTest, UpgradesOnceAndThenDoesNothing) {
  expect_refusal({"upgrade", path_}, "--fence-hosts");
  EXPECT_THAT(run_poolfs_checked({"upgrade", "--fence-hosts", path_}),
              HasSubstr("upgraded from format version 1 to 2, with 11 names rewritten"));
  const auto pool = REQUIRE(open_pool(path_));
  EXPECT_THAT(run_poolfs_checked({"upgrade", path_}), HasSubstr("already has format version 2"));
  expect_upgraded_manifest(pool, "full-data");
}

TEST_F(UpgradeCommandTest, OtherCommandsNameIt) {
  expect_refusal({"status", path_}, "`poolfs upgrade`");
  expect_refusal({"fsck", path_}, "`poolfs upgrade`");
  expect_refusal({"fence", path_, "0"}, "`poolfs upgrade`");
  expect_refusal({"serve", path_, "--listen", "127.0.0.1:0"}, "`poolfs upgrade`");
  expect_refusal({"mount", path_, directory_.get_path()}, "`poolfs upgrade`");
}

// A mount or a server, running or paused, has the pool open like this.
TEST_F(UpgradeCommandTest, RefusesAPoolThatIsOpenOnThisMachine) {
  const auto pool = REQUIRE(open_pool(path_));
  expect_refusal({"upgrade", "--fence-hosts", path_}, "in use by a mount or a server");
}

// The geometry, and so the host table, is found elsewhere in a format 1 superblock.
TEST_F(UpgradeCommandTest, MkfsSeesTheHostsOfAFormat1Device) {
  const auto result = make_pool_in_place(REQUIRE(MappedPool::open_path(path_)),
                                         {.max_hosts = 1, .should_overwrite = true});
  ASSERT_ERRNO(result, EBUSY);
  EXPECT_THAT(result.error().message, HasSubstr("in use by host 0"));
  EXPECT_TRUE(read_file(path_) == bytes_);
}

TEST_F(UpgradeCommandTest, KeepsOtherProcessesOut) {
  const auto pool = REQUIRE(MappedPool::open_path(path_));
  ASSERT_OK(pool->acquire_exclusive_lock());
  expect_refusal({"status", path_}, "`poolfs upgrade` or a recovery is running");
}

TEST_F(UpgradeCommandTest, RefusesAServerAddress) {
  expect_refusal({"upgrade", "tcp://pool.invalid:7000"}, "run `poolfs upgrade` on its machine");
}

}  // namespace
}  // namespace poolfs::test
