// The check never reports a false error, whatever hosts do while it runs.
#include <random>
#include <thread>

#include "admin/admin.h"
#include "damage/buffer_pool.h"
#include "damage/pool_editor.h"
#include "damage/sample_pool.h"
#include "support/commands.h"
#include "support/library_fixture.h"
#include "support/test_cluster.h"

namespace poolfs::test {
namespace {

// Errors are expected, since the hosts race for the same names.
void change_random_path(const TestHost& host, std::mt19937_64& random) {
  const auto make_path = [&] {
    return random() % 2 == 0 ? fmt::format("{}", random() % 6)
                             : fmt::format("{}/{}", random() % 6, random() % 40);
  };
  const std::string path = make_path();
  switch (random() % 10) {
    case 0:
      std::ignore = host.make_directory(path);
      break;
    case 1:
      std::ignore =
          host.clear_directory(path).and_then([&] { return host.remove_directory(path); });
      break;
    case 2:
      std::ignore = host.unlink(path);
      break;
    case 3:
      std::ignore = host.rename(path, make_path(), static_cast<RenameMode>(random() % 3));
      break;
    case 4:
      std::ignore = host.link(path, make_path());
      break;
    case 5:
      std::ignore = host.set_attributes(path, {.mode = 0777, .modify_time = kTimeNow});
      break;
    case 6:
      std::ignore = host->reclaim_space();
      break;
    default:
      if (auto file = host.open(path, O_RDWR | O_CREAT | (random() % 8 == 0 ? O_TRUNC : 0))) {
        std::ignore = file->set_lock({}, {.type = LockType::kShared}, false);
        std::ignore = write_string(*file, random() % 64 * kBlockSize, "content");
      }
  }
}

using LiveCheckTest = LibraryTest;

TEST_P(LiveCheckTest, ReportsNoErrorWhileHostsWriteJoinAndLeave) {
  create_pool({.size = 16 << 20, .format = {.removal_log_capacity = 4, .extent_fanout = 4}});
  std::atomic<uint64_t> operation_count = 0;
  std::vector<std::jthread> writers;
  for (uint64_t seed = 0; seed < 3; ++seed) {
    writers.emplace_back([&, seed](const std::stop_token& stop_token) {
      std::mt19937_64 random(seed);
      while (!stop_token.stop_requested()) {
        const TestHost host = pool_->join_host();
        for (int count = 0; count < 200; ++count, ++operation_count) {
          change_random_path(host, random);
        }
      }
    });
  }
  const auto pool = pool_->open();
  // Without the delays between its passes, a check takes milliseconds.
  SeededEnvironment environment(0, Liveness::kUnknown);
  const uint64_t min_inexact_count = GetParam() == Backend::kMapped ? 20 : 3;
  for (uint64_t count = 0; count < min_inexact_count || operation_count < 3000;) {
    const CheckReport report = REQUIRE(check_pool(pool, environment));
    ASSERT_THAT(report.errors, testing::IsEmpty());
    count += report.is_exact ? 0 : 1;
  }
}

INSTANTIATE_FOR_BACKENDS(LiveCheckTest);

TEST(DisturbedCheckTest, IsInexactIfAHostWritesDuringEachPass) {
  for (const bool is_remote : {false, true}) {
    const auto pool = std::make_shared<BufferPool>(make_sample_pool(true));
    pool->set_remote(is_remote);
    SeededEnvironment environment(2, Liveness::kUnknown);
    const TestHost host(REQUIRE(FileSystem::join(pool, environment.make_host_options())));
    const PoolOffset table_offset = PoolEditor(*pool).get_layout().get_bucket(0);
    bool should_write = true;
    environment.observe_sleeps([&] { should_write = true; });
    pool->observe_batches([&](std::span<const PoolOperation> batch) {
      if (!batch.empty() && batch.front().offset == table_offset &&
          std::exchange(should_write, false))
        REQUIRE(host.write_file("file", "content"));
    });
    const CheckReport report = REQUIRE(check_pool(pool, environment));
    pool->observe_batches(nullptr);
    environment.observe_sleeps(nullptr);
    EXPECT_FALSE(report.is_exact);
    EXPECT_THAT(report.errors, testing::IsEmpty());
    EXPECT_TRUE(REQUIRE(check_pool(pool, environment)).is_exact);
  }
}

using LiveFsckTest = MountTest;

// Status 3 needs a write during each pass, which regressions/operations/
// fsck_exits_with_3_beside_writer enforces.
TEST_P(LiveFsckTest, FindsNoErrorWhileAMountWritesAndExitsWith0WhenItIsIdle) {
  const TestCluster& cluster = start_cluster({.host_count = 1});
  const auto run_fsck = [&] {
    const ProcessResult result = run_poolfs({"fsck", cluster.get_pool_location()});
    EXPECT_THAT(result.exit_status, testing::AnyOf(0, 3)) << result.standard_output;
    return result.exit_status;
  };
  std::jthread writer([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) write_file(cluster.get_mount(0) / "file", "content");
  });
  for (int count = 0; count < 3; ++count) run_fsck();
  writer = {};
  EXPECT_TRUE(wait_until([&] { return run_fsck() == 0; }));
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(LiveFsckTest, get_pool_transports());

}  // namespace
}  // namespace poolfs::test
