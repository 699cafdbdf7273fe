#include <gtest/gtest.h>

#include "format/superblock.h"

namespace poolfs::test {
namespace {

constexpr uint64_t kGiB = uint64_t{1} << 30;

Layout plan_layout(uint64_t pool_size, const FormatOptions& options) {
  return plan_superblock(pool_size, options, 0).value().compute_layout().value();
}

uint64_t count_records(uint64_t pool_size, const FormatOptions& options) {
  return plan_layout(pool_size, options).get_unit_count(Heap::kRecord);
}

TEST(EntryLimitTest, MetadataOfALargePoolOnADiskTakesLessThanTwoPercent) {
  for (const uint64_t size : {128 * kGiB, 5120 * kGiB}) {
    const Layout layout = plan_layout(size, {.is_on_disk = true});
    EXPECT_GT(layout.get_data_heap().size, size / 100 * 98) << size;
    for (const uint32_t partition_count : {1, 12}) {
      EXPECT_NEAR(count_records(size, {.is_on_disk = true, .partition_count = partition_count}),
                  size / 32768.0, size / 32768.0 / 8)
          << size << " bytes in " << partition_count << " partitions";
    }
  }
}

TEST(EntryLimitTest, DiskChangesNeitherASmallPoolNorAnExplicitLimit) {
  EXPECT_EQ(count_records(4 * kGiB, {.is_on_disk = true}), count_records(4 * kGiB, {}));
  EXPECT_EQ(count_records(128 * kGiB, {.max_entries = 30'000'000, .is_on_disk = true}),
            count_records(128 * kGiB, {.max_entries = 30'000'000}));
}

}  // namespace
}  // namespace poolfs::test
