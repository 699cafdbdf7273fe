// Kills the upgrade after each of its stores.
#include <gmock/gmock.h>

#include "admin/admin.h"
#include "format/superblock.h"
#include "support/result_assertions.h"
#include "upgrade_fixture.h"

namespace poolfs::test {
namespace {

class UpgradeCrashTest : public testing::TestWithParam<std::string> {
 protected:
  // Format 1 programs check only the version, and then the fields that they know.
  void expect_version1_or_refusal(const std::shared_ptr<BufferPool>& pool) {
    const auto& superblock = view_as_array<Superblock>(pool->get_bytes()).front();
    const auto status = read_pool_status(pool);
    if (superblock.format_version == 1) {
      ++version1_count_;
      EXPECT_EQ(superblock.version1_fields, version1_fields_);
      // Completing a dead host's transaction leaves its records as they are.
      const Layout layout = REQUIRE(Layout::compute(version1_geometry_));
      const auto get_heaps = [&](BufferPool& source) {
        return source.get_bytes()
            .first(to_integer(layout.get_metadata().offset))
            .subspan(kSuperblockSize);
      };
      EXPECT_TRUE(std::ranges::equal(get_heaps(*pool), get_heaps(*original_)));
    } else if (!status) {
      ++incomplete_count_;
      EXPECT_EQ(superblock.format_version, 2);
      EXPECT_THAT(status.error().message, testing::HasSubstr("run `poolfs upgrade` again"));
    }
  }

  const std::string variant_ = GetParam();
  const std::shared_ptr<BufferPool> original_ = load_version1_pool(variant_);
  const decltype(Superblock::version1_fields) version1_fields_ =
      view_as_array<Superblock>(original_->get_bytes()).front().version1_fields;
  const Geometry version1_geometry_ = view_as_array<Geometry>(version1_fields_).front();
  uint64_t version1_count_ = 0;
  uint64_t incomplete_count_ = 0;
};

TEST_P(UpgradeCrashTest, SecondRunCompletesIt) {
  const auto pool = std::make_shared<BufferPool>(original_->get_content());
  uint64_t crash_point = 0;
  const auto continue_on_copy = [&] {
    if (HasFailure()) return;
    SCOPED_TRACE(fmt::format("crash point {}", crash_point++));
    expect_version1_or_refusal(pool);
    const auto copy = std::make_shared<BufferPool>(pool->get_content());
    ASSERT_OK(upgrade_with_fencing(copy, 4));
    expect_upgraded_manifest(copy, variant_);
  };
  const UpgradeReport report =
      REQUIRE(upgrade_with_fencing(std::make_shared<ObservedPool>(pool, continue_on_copy)));
  EXPECT_GT(version1_count_, 0);
  // A transaction writes at least a record, a descriptor, two write intents and the commit.
  EXPECT_GT(incomplete_count_, 5 * report.rewritten_name_count);
  EXPECT_GT(report.rewritten_name_count, 0);
  RecordProperty("crash_point_count", std::to_string(crash_point));
}

INSTANTIATE_TEST_SUITE_P(, UpgradeCrashTest,
                         testing::Values("", "full-data", "full-records", "full-table",
                                         "growing-names", "unfinished"));

}  // namespace
}  // namespace poolfs::test
