// Stops a host at every pool access of a call that moves or frees a file's reserved blocks.
#include <fcntl.h>

#include "fs/mount_support.h"
#include "simulation/cluster/cluster.h"
#include "simulation/test_scale.h"
#include "support/result_assertions.h"

namespace poolfs::simulation {
namespace {

constexpr uint64_t kBlockCount = 32;

Result<size_t> write_blocks(File& file, uint64_t first_block, uint64_t block_count) {
  return file.write({}, first_block * kBlockSize,
                    std::vector(block_count * kBlockSize, std::byte{1}));
}

// Two hosts that have one file open.
struct SharedFile {
  explicit SharedFile(bool is_remote)
      : cluster({.simulator = {.is_remote = is_remote},
                 .format = {.max_entries = 64,
                            .max_hosts = 3,
                            .workers_per_host = 1,
                            .data_block_count = 128}}) {}

  File join_and_open(Host& host) {
    REQUIRE(cluster.join_host(host));
    return REQUIRE(host.file_system->open_at({}, kRootInode, "file", O_RDWR | O_CREAT, 0644));
  }

  uint64_t get_block_count() const {
    return REQUIRE(survivor.file_system->get_attributes(
                       {}, survivor_file.get_initial_attributes().inode))
        .block_count;
  }

  void fill_pool() {
    REQUIRE(survivor.file_system->reclaim_space());
    while (filler.append({}, std::vector(kBlockSize, std::byte{2}))) {
    }
  }

  // Returns false if `action` has no access with `access_index`.
  bool run_victim(const std::function<void()>& action, uint64_t access_index,
                  std::function<void()> stop) {
    victim.process.call_before_access(access_index, std::move(stop));
    victim.process.spawn_fiber([this, action] {
      action();
      victim.process.call_before_access(0, nullptr);
    });
    cluster.run_fibers();
    return victim.process.is_paused() || victim.process.has_crashed();
  }

  Cluster cluster;
  Host& survivor = cluster.add_host();
  Host& victim = cluster.add_host();
  File survivor_file = join_and_open(survivor);
  File victim_file = join_and_open(victim);
  File filler =
      REQUIRE(survivor.file_system->open_at({}, kRootInode, "filler", O_WRONLY | O_CREAT, 0644));
};

class ReservedBlocksTest : public testing::TestWithParam<bool> {
 protected:
  static void check_killed_writer(const std::function<void(SharedFile&)>& recover_victim) {
    bool is_stopped = true;
    for (uint64_t access_index = 0; is_stopped; access_index += kSamplingPeriod) {
      SharedFile shared(GetParam());
      REQUIRE(shared.survivor_file.allocate({}, 0, 0, kBlockCount * kBlockSize));
      shared.fill_pool();
      is_stopped = shared.run_victim(
          [&] { std::ignore = write_blocks(shared.victim_file, 0, kBlockCount / 2); }, access_index,
          [&] { shared.cluster.crash_host(shared.victim, CrashKind::kKill); });
      recover_victim(shared);
      shared.fill_pool();
      for (uint64_t block = 0; block < kBlockCount; ++block) {
        ASSERT_TRUE(write_blocks(shared.survivor_file, block, 1))
            << "access " << access_index << ", block " << block;
      }
      ASSERT_EQ(shared.cluster.get_failure(), std::nullopt);
    }
  }
};

TEST_P(ReservedBlocksTest, MonitorCompletesTheBlockTransferOfAKilledWriter) {
  check_killed_writer(
      [](SharedFile& shared) { shared.cluster.expire_other_hosts(shared.survivor); });
}

TEST_P(ReservedBlocksTest, JoiningHostCompletesTheBlockTransferOfAKilledWriter) {
  check_killed_writer([](SharedFile& shared) {
    Host& successor = shared.cluster.add_host();
    REQUIRE(shared.cluster.join_host(successor));
    shared.cluster.leave_host(successor);
  });
}

TEST_P(ReservedBlocksTest, FenceKeepsTheBlockTransferOfAKilledWriter) {
  check_killed_writer([](SharedFile& shared) {
    shared.cluster.fence_records(nullptr, shared.survivor.process);
    shared.fill_pool();
    shared.cluster.run_maintenance(shared.survivor);
  });
}

TEST_P(ReservedBlocksTest, PunchKeepsTheBlockOfAPageThatWasMappedMeanwhile) {
  bool is_stopped = true;
  for (uint64_t access_index = 0; is_stopped; ++access_index) {
    SharedFile shared(GetParam());
    File& file = shared.survivor_file;
    REQUIRE(file.allocate({}, 0, 0, kBlockCount * kBlockSize));
    const uint64_t expected_count = shared.get_block_count();
    is_stopped = shared.run_victim(
        [&] {
          EXPECT_OK(shared.victim_file.allocate({}, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0,
                                                kBlockSize));
        },
        access_index, [&] { shared.victim.process.pause(); });
    REQUIRE(MountSupport::claim_mapping(file, {}));
    std::array<std::byte, kBlockSize> page{};
    REQUIRE(MountSupport::read_mapped_range(file, {}, 0, page));
    shared.victim.process.resume();
    shared.cluster.run_fibers();
    ASSERT_GE(shared.get_block_count(), expected_count) << "access " << access_index;
  }
}

INSTANTIATE_TEST_SUITE_P(Simulation, ReservedBlocksTest, testing::Bool(),
                         [](const auto& instance) { return instance.param ? "Remote" : "Mapped"; });

}  // namespace
}  // namespace poolfs::simulation
