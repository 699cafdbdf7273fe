// State that earlier programs have written to pools of format 2, and that is no damage.
#include <gmock/gmock.h>

#include "admin/admin.h"
#include "damage/sample_pool.h"
#include "format/superblock.h"
#include "pool_editor.h"
#include "support/manual_environment.h"
#include "support/result_assertions.h"
#include "support/test_host.h"

namespace poolfs::test {
namespace {

TEST(ObsoleteStateTest, NameLeaseFlagAndWordAreIgnored) {
  const auto pool = std::make_shared<BufferPool>(make_sample_pool());
  ASSERT_THAT(REQUIRE(check_pool(pool)).errors, testing::IsEmpty());
  const PoolEditor editor(*pool);
  editor.get_inode("files").set_flag(InodeFlag{64});
  // Epoch 5, a time, and the state "draining".
  editor.get_value(editor.get_layout().get_pin_word()) =
      uint64_t{5} << 34 | uint64_t{1'799'000'000} << 2 | 1;
  EXPECT_THAT(REQUIRE(check_pool(pool)).errors, testing::IsEmpty());

  ManualEnvironment environment;
  FileSystemOptions options = environment.make_host_options();
  options.caches_pinned_names = true;
  const TestHost host(REQUIRE(FileSystem::join(pool, options)));
  EXPECT_FALSE(REQUIRE(host.get_attributes("files")).is_immutable);
  EXPECT_OK(host.rename("files", "renamed"));
  EXPECT_EQ(REQUIRE(host.read_file("renamed/small")), "small");
  EXPECT_THAT(REQUIRE(check_pool(pool)).errors, testing::IsEmpty());
}

void expect_refusal_until_fence(uint64_t incarnation, uint64_t missing_feature) {
  for (const HostState state : {HostState::kLive, HostState::kExpired}) {
    const auto pool = std::make_shared<BufferPool>(make_sample_pool());
    ManualEnvironment environment;
    environment.skip_sleeps();
    const auto join_pool = [&] { return FileSystem::join(pool, environment.make_host_options()); };
    const uint32_t index = REQUIRE(join_pool())->get_host_index();
    const PoolEditor editor(*pool);
    editor.get_value(editor.get_layout().get_host_word(HostIndex{index})) =
        HostRecord{.state = state, .incarnation = incarnation}.encode();
    auto& superblock = editor.get_object<Superblock>(PoolOffset{0});
    superblock.features &= ~missing_feature;
    superblock.checksum = compute_superblock_checksum(superblock);
    const auto refusal = join_pool();
    ASSERT_ERRNO(refusal, EBUSY);
    EXPECT_THAT(refusal.error().message,
                testing::HasSubstr(fmt::format("host {} runs an older version", index)));
    EXPECT_EQ(superblock.features & missing_feature, 0);
    ASSERT_OK(fence_host(pool, index, {.is_powered_off = true}, environment));
    EXPECT_OK(join_pool());
  }
}

TEST(ObsoleteStateTest, JoinIsRefusedUntilAHostWithNameLeasesIsFenced) {
  expect_refusal_until_fence(7, kPathGuardFeature);
}

TEST(ObsoleteStateTest, JoinIsRefusedUntilAHostWithoutPathGuardsIsFenced) {
  expect_refusal_until_fence(6, kPathGuardFeature);
}

TEST(ObsoleteStateTest, JoinIsRefusedUntilAHostWithoutMountMarksIsFenced) {
  expect_refusal_until_fence(4, kMountMarkFeature);
}

}  // namespace
}  // namespace poolfs::test
