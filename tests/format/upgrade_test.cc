// When the upgrade refuses a pool, and what it leaves of one that it accepts.
#include <gmock/gmock.h>

#include "admin/admin.h"
#include "damage/pool_editor.h"
#include "format/superblock.h"
#include "support/result_assertions.h"
#include "support/test_host.h"
#include "upgrade_fixture.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

template <typename T>
T& get_object(BufferPool& pool, PoolOffset offset) {
  return *reinterpret_cast<T*>(&pool.get_bytes()[to_integer(offset)]);
}

Layout get_version1_layout(BufferPool& pool) {
  return REQUIRE(Layout::compute(
      get_object<Geometry>(pool, PoolOffset{offsetof(Superblock, version1_fields)})));
}

// Expects the upgrade to fail, and every byte to stay as it is.
void expect_refusal(const std::shared_ptr<BufferPool>& pool, Environment& environment,
                    const UpgradeOptions& options, int code, const char* cause) {
  const PoolContent content = pool->get_content();
  const auto result = upgrade_pool(pool, options, environment);
  ASSERT_ERRNO(result, code);
  EXPECT_THAT(result.error().message, HasSubstr(cause));
  EXPECT_TRUE(pool->get_content() == content);
}

using UpgradedPoolTest = testing::TestWithParam<std::string>;

TEST_P(UpgradedPoolTest, IsIdempotentAndKeepsTheEmergencyReserves) {
  const auto pool = load_version1_pool(GetParam());
  EXPECT_EQ(REQUIRE(upgrade_with_fencing(pool)).previous_version, 1);
  const PoolContent content = pool->get_content();
  EXPECT_THAT(REQUIRE(upgrade_with_fencing(pool)), testing::FieldsAre(2, 2, 0));
  EXPECT_TRUE(pool->get_content() == content);

  const uint32_t worker_count = PoolEditor(*pool).get_layout().get_worker_count();
  const CheckReport report = REQUIRE(check_pool(pool));
  EXPECT_EQ(report.data_blocks.reserved, worker_count * kEmergencyUnitCounts[Heap::kData]);
  EXPECT_EQ(report.records.reserved, worker_count * kEmergencyUnitCounts[Heap::kRecord]);
  EXPECT_EQ(report.data_blocks.retired + report.records.retired, 0);
}

TEST_P(UpgradedPoolTest, FreesAllItsFilesAndTakesNewOnes) {
  const auto pool = load_version1_pool(GetParam());
  ASSERT_OK(upgrade_with_fencing(pool));
  SeededEnvironment environment(5, Liveness::kUnknown);
  const TestHost host(REQUIRE(FileSystem::join(pool, environment.make_host_options())));
  for (const std::string& name : REQUIRE(host.list_names(""))) {
    if (name == "base") continue;
    if (!S_ISDIR(REQUIRE(host.get_attributes(name)).mode)) {
      ASSERT_OK(host.unlink(name));
      continue;
    }
    ASSERT_OK(host.clear_directory(name));
  }
  ASSERT_OK(host->reclaim_space());
  ASSERT_OK(host.write_file("new", "content"));
  const CheckReport report = REQUIRE(check_pool(pool));
  EXPECT_THAT(report.errors, testing::IsEmpty());
  EXPECT_EQ(report.orphan_count, 0);
}

INSTANTIATE_TEST_SUITE_P(, UpgradedPoolTest,
                         testing::Values("full-data", "full-records", "full-table", "growing-names",
                                         "unfinished"));

// A format 1 host that reconnects to a server would otherwise take the pool for its own.
TEST(UpgradeTest, ClearsTheHashSeedThatFormat1HostsCompare) {
  const auto pool = load_version1_pool();
  const uint64_t hash_seed = get_version1_layout(*pool).get_geometry().hash_seed;
  ASSERT_OK(upgrade_with_fencing(pool));
  const auto& superblock = get_object<Superblock>(*pool, {});
  EXPECT_EQ(superblock.geometry.hash_seed, hash_seed);
  EXPECT_THAT(superblock.version1_fields, testing::Each(std::byte{0}));
}

TEST(UpgradeTest, RefusesAPoolThatLacksBlocksForItsLongNames) {
  SeededEnvironment environment(3, Liveness::kUnknown);
  expect_refusal(load_version1_pool("lacks-one-block"), environment, {}, ENOSPC,
                 "9 names of 153 to 160 bytes need 10 free data blocks, but the pool has 9");
}

TEST(UpgradeTest, RefusesADamagedPool) {
  SeededEnvironment environment(3, Liveness::kUnknown);
  auto pool = load_version1_pool("growing-names");
  get_object<Word>(*pool, get_version1_layout(*pool).get_bitmap_word(Heap::kRecord, 0)).value ^= 1;
  expect_refusal(pool, environment, {}, EIO, "the pool is damaged (record heap");

  pool = load_version1_pool("growing-names");
  pool->get_bytes()[offsetof(Superblock, version1_fields) + 17] ^= std::byte{1};
  expect_refusal(pool, environment, {}, EIO, "superblock is corrupt");
}

TEST(UpgradeTest, RefusesAHostThatMayBePaused) {
  SeededEnvironment environment(3, Liveness::kUnknown);
  expect_refusal(load_version1_pool("full-data"), environment, {}, EBUSY, "--fence-hosts");
}

TEST(UpgradeTest, NeverFencesAProcessThatExists) {
  SeededEnvironment environment(3, Liveness::kRunning);
  expect_refusal(load_version1_pool("full-data"), environment, {.should_fence_hosts = true}, EBUSY,
                 "host 0 is a process on this machine that still exists");
}

TEST(UpgradeTest, NeedsNoPromiseForAMappedProcessThatIsGone) {
  SeededEnvironment environment(3, Liveness::kGone);
  EXPECT_OK(upgrade_pool(load_version1_pool(), {}, environment));
  EXPECT_THAT(upgrade_pool(load_version1_pool("unfinished"), {}, environment).error().message,
              HasSubstr("hosts with index 1 have not left"));
}

TEST(UpgradeTest, NeverFencesAHostThatSendsHeartbeats) {
  const auto pool = load_version1_pool("full-data");
  Word& heartbeat = get_object<Word>(*pool, get_version1_layout(*pool).get_heartbeat(HostIndex{0}));
  SeededEnvironment environment(3, Liveness::kUnknown);
  environment.observe_sleeps([&] { ++heartbeat.value; });
  const auto result = upgrade_pool(pool, {.should_fence_hosts = true}, environment);
  ASSERT_ERRNO(result, EBUSY);
  EXPECT_THAT(result.error().message, HasSubstr("host 0 still sends heartbeats"));
}

TEST(UpgradeTest, RestoresFormat1IfAHostJoinsBeforeTheVersionChanges) {
  const auto pool = load_version1_pool("growing-names");
  const Superblock original = get_object<Superblock>(*pool, {});
  Word& record = get_object<Word>(*pool, get_version1_layout(*pool).get_host_word(HostIndex{2}));
  // The first change of the upgrade follows its checks.
  const auto result = upgrade_with_fencing(std::make_shared<ObservedPool>(pool, [&] {
    record.value = HostRecord{.state = HostState::kLive, .incarnation = 7}.encode();
  }));
  ASSERT_ERRNO(result, EBUSY);
  EXPECT_THAT(result.error().message, HasSubstr("host 2 has used the pool meanwhile"));
  EXPECT_TRUE(std::ranges::equal(pool->get_bytes().first(offsetof(Superblock, geometry)),
                                 get_bytes(original).first(offsetof(Superblock, geometry))));
  ASSERT_OK(upgrade_with_fencing(pool));
  expect_upgraded_manifest(pool, "growing-names");
}

TEST(UpgradeTest, DoesNotCompleteWhileAHostThatJoinedLateHasARecord) {
  const auto pool = load_version1_pool("growing-names");
  Word& record = get_object<Word>(*pool, get_version1_layout(*pool).get_host_word(HostIndex{2}));
  const auto join_after_commit = [&] {
    if (get_object<Superblock>(*pool, {}).upgrade_state != UpgradeState::kCommitted) return;
    record.value = HostRecord{.state = HostState::kLive, .incarnation = 7}.encode();
  };
  EXPECT_ERRNO(upgrade_with_fencing(std::make_shared<ObservedPool>(pool, join_after_commit)),
               EBUSY);
  EXPECT_THAT(read_pool_status(pool).error().message, HasSubstr("is incomplete"));
}

// An upgrade on another machine runs to its end while this one is paused after a store.
TEST(UpgradeTest, DoesNotUndoAConcurrentUpgrade) {
  const PoolContent content = load_version1_pool("growing-names")->get_content();
  int refusal_count = 0;
  for (int pause_point = 0; pause_point < 12; ++pause_point) {
    SCOPED_TRACE(pause_point);
    const auto pool = std::make_shared<BufferPool>(content);
    int store_count = 0;
    const auto result = upgrade_with_fencing(std::make_shared<ObservedPool>(pool, [&] {
      SeededEnvironment environment(4, Liveness::kUnknown);
      if (store_count++ == pause_point) std::ignore = upgrade_pool(pool, {}, environment);
    }));
    refusal_count += get_errno(result) == EBUSY ? 1 : 0;
    expect_upgraded_manifest(pool, "growing-names");
  }
  EXPECT_GT(refusal_count, 0);
}

}  // namespace
}  // namespace poolfs::test
