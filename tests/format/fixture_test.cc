// Every later version of poolfs must upgrade a pool that format version 1 wrote.
#include <gmock/gmock.h>

#include "damage/sample_pool.h"
#include "support/result_assertions.h"
#include "support/test_host.h"
#include "upgrade_fixture.h"

namespace poolfs::test {
namespace {

class FormatVersion1Test : public testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(upgrade_with_fencing(pool_)); }

  const std::shared_ptr<Pool> pool_ = load_version1_pool();
};

TEST_F(FormatVersion1Test, EveryNameAttributeAndByteMatchesTheManifest) {
  expect_upgraded_manifest(pool_);
}

// The manifest came from the library too, so this compares with what was written.
TEST_F(FormatVersion1Test, HoldsWhatItsWriterWrote) {
  const TestHost host(REQUIRE(FileSystem::join(pool_, {.has_maintenance_thread = false})));
  EXPECT_THAT(REQUIRE(host.list_names("moves")), testing::ElementsAre("target"));
  EXPECT_EQ(REQUIRE(host.read_file("moves/target")), "moved");
  EXPECT_THAT(REQUIRE(host.list_names("base")),
              testing::ElementsAre("device", "kept", "linked", "new_name", "truncated", "written"));
  EXPECT_EQ(REQUIRE(host.read_file("base/written")),
            make_sample_content("written", 13'000).replace(kBlockSize + 10, 11, "overwritten"));
  EXPECT_EQ(REQUIRE(host.read_file("files/large")), make_sample_content("large", 70'000));
  File file = REQUIRE(host.open("files/sparse", O_RDONLY));
  for (uint64_t index = 0; index < 40; ++index) {
    EXPECT_EQ(REQUIRE(read_string(file, index * index * index << 24, kBlockSize)),
              make_sample_content(std::to_string(index), kBlockSize));
  }
}

TEST_F(FormatVersion1Test, FreesItsOrphansAndFiles) {
  const TestHost host(REQUIRE(FileSystem::join(pool_, {.has_maintenance_thread = false})));
  for (const char* directory : {"a", "base", "files", "many", "moves"}) {
    ASSERT_OK(host.write_file(fmt::format("{}/new", directory), "content"));
    ASSERT_OK(host.clear_directory(directory));
  }
  ASSERT_OK(host->reclaim_space());
  const CheckReport report = REQUIRE(check_pool(pool_));
  EXPECT_TRUE(report.is_exact);
  EXPECT_THAT(report.errors, testing::IsEmpty());
  EXPECT_EQ(report.orphan_count, 0);
  EXPECT_EQ(report.data_blocks.live + report.data_blocks.orphaned, 0);
}

}  // namespace
}  // namespace poolfs::test
