// A pool that fills, turns over and is emptied through mounts.
#include "frontend/mount_api/ioctl.h"
#include "library/system_call_host.h"
#include "support/result_assertions.h"
#include "support/test_cluster.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

constexpr size_t kFileSize = 40 * kBlockSize;

// Writes files in `directory` until ENOSPC. Returns the count of complete ones.
uint64_t fill_directory(const SystemCallHost& host, const std::string& directory) {
  REQUIRE(host.make_directory(directory, 0755));
  for (uint64_t index = 0;; ++index) {
    const std::string content = generate_content(index, kFileSize);
    const Result<size_t> result =
        host.open(fmt::format("{}/{}", directory, index), O_WRONLY | O_CREAT | O_EXCL, 0644)
            .and_then([&](SystemCallFile file) {
              return file.write({}, 0, std::as_bytes(std::span(content)));
            });
    if (get_errno(result) == ENOSPC) return index;
    EXPECT_EQ(REQUIRE(result), kFileSize);
  }
}

CheckReport check_cluster(const TestCluster& cluster) {
  return REQUIRE(check_pool(REQUIRE(open_pool(cluster.get_pool_location()))));
}

// Returns the report once the mounts have freed all orphans and hold only their emergency reserve.
CheckReport wait_for_empty_heaps(const TestCluster& cluster, uint64_t reserved_record_count) {
  CheckReport report;
  EXPECT_TRUE(wait_until([&] {
    // An open directory holds a lock record, whose host returns it to the heap once it is idle.
    const bool needs_reclamation =
        !report.is_exact || report.orphan_count + report.records.retired > 0;
    for (int index = 0; needs_reclamation && index < cluster.get_host_count(); ++index) {
      const FileDescriptor root(open(cluster.get_mount(index).c_str(), O_RDONLY | O_CLOEXEC));
      REQUIRE(fuse::reclaim_space(root.get()));
    }
    report = check_cluster(cluster);
    // Any further slot holds the lock of a directory whose close has not been processed yet.
    return report.is_exact && report.used_table_slots == report.inode_count + report.name_count &&
           report.orphan_count == 0 && report.records.retired == 0 &&
           report.records.reserved == reserved_record_count;
  }));
  EXPECT_EQ(report.errors, std::vector<std::string>{});
  return report;
}

using MountExhaustionTest = MountTest;
POOLFS_INSTANTIATE_MOUNT_TEST_ON(MountExhaustionTest, get_pool_transports());

TEST_P(MountExhaustionTest, TwentyTurnoversReturnAllSpace) {
  const TestCluster& cluster = start_cluster({.size = "48M"});
  const uint64_t reserved_record_count = check_cluster(cluster).records.reserved;
  // The parent keeps exactly one shard, because only that shard's host changes it. The root's first
  // shard may be the other host's.
  const std::filesystem::path cache = cluster.get_mount(0) / "parent/cache";
  std::filesystem::create_directories(cache);
  std::filesystem::remove(cache);
  const CheckReport empty = wait_for_empty_heaps(cluster, reserved_record_count);
  const uint64_t capacity = empty.data_blocks.capacity;

  std::filesystem::create_directory(cache);
  for (int turnover = 0; turnover < 21; ++turnover) {
    const std::string name = fmt::format("parent/cache/turnover{}", turnover);
    const uint64_t file_count = fill_directory(SystemCallHost(cluster.get_mount(0)), name);
    ASSERT_GE(file_count * kFileSize / kBlockSize * 100, capacity * 95) << name;
    const std::filesystem::path directory = cluster.get_mount(1) / name;
    for (uint64_t index = 0; index < file_count; ++index) {
      ASSERT_TRUE(read_file(directory / std::to_string(index)) ==
                  generate_content(index, kFileSize));
    }
    run_shell_checked(R"(rm -r "$1")", {directory});
  }
  std::filesystem::remove(cache);

  const CheckReport report = wait_for_empty_heaps(cluster, reserved_record_count);
  EXPECT_EQ(report.data_blocks.free, empty.data_blocks.free);
  EXPECT_EQ(report.records.free, empty.records.free);
  EXPECT_EQ(report.word_lines.free, empty.word_lines.free);
  EXPECT_EQ(report.listing_pages.free, empty.listing_pages.free);
  EXPECT_EQ(report.used_table_slots, empty.used_table_slots);
}

}  // namespace
}  // namespace poolfs::test
