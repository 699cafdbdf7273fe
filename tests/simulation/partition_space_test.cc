// Blocks and inodes that are in another partition than their inode or name.
#include <fcntl.h>

#include <set>

#include "fs/data/extent_tree.h"
#include "fs/reclaim/reclaim.h"
#include "fs/transfer_support.h"
#include "simulation/partition_fixture.h"

namespace poolfs::simulation {
namespace {

constexpr uint64_t kPartitionBlockCount = 2048;

class PartitionSpaceTest : public PartitionFixture {
 protected:
  static constexpr uint64_t kPoolSize = kPartitionCount * kPartitionBlockCount * kBlockSize;

  PartitionSpaceTest() : PartitionFixture(kPartitionBlockCount) {}

  static std::vector<std::byte> make_content(uint64_t size, uint64_t value) {
    const std::vector<uint64_t> words(size / sizeof(value), value);
    const auto bytes = std::as_bytes(std::span(words));
    return {bytes.begin(), bytes.end()};
  }
  File create_file(std::string_view name) const {
    return REQUIRE(get_first().open_at({}, directory_, name, O_RDWR | O_CREAT, 0644));
  }
  // Each write has its offset as content. Returns the file's size.
  static uint64_t write_parts(File& file, uint64_t part_size, uint64_t max_size = UINT64_MAX) {
    uint64_t size = 0;
    for (; size < max_size; size += part_size) {
      const Result<size_t> result = file.write({}, size, make_content(part_size, size));
      if (result) continue;
      EXPECT_EQ(result.error().code, ENOSPC);
      break;
    }
    return size;
  }
  void expect_parts(std::string_view name, uint64_t part_size, uint64_t size) const {
    File file = REQUIRE(get_second().open_at({}, directory_, name, O_RDONLY, 0));
    std::vector<std::byte> content(part_size);
    for (uint64_t offset = 0; offset < size; offset += part_size) {
      ASSERT_EQ(REQUIRE(file.read({}, offset, content)), part_size);
      ASSERT_EQ(content, make_content(part_size, offset)) << "offset " << offset;
    }
  }
  PartitionSet find_block_partitions(const File& file) const {
    const auto find_partitions = [&](Context& context) -> Result<PartitionSet> {
      const Inode inode = TRY(load_inode(context, file.get_initial_attributes().inode));
      PartitionSet partitions;
      for (const Extent& extent : TRY(find_extents(context, inode, {0, kMaxExtentBlocks}))) {
        const uint64_t unit = find_data_unit(context.layout, extent).value_or(0);
        partitions.insert(context.layout.get_partition(Heap::kData, unit));
      }
      return partitions;
    };
    return REQUIRE(
        TransferSupport::get_volume(get_first()).run({}, Access::kRead, find_partitions));
  }

  const InodeNumber directory_ = make_directory(kRootInode, "plain");
};

TEST_F(PartitionSpaceTest, OnlyLargeWritesAfterTheSecondMebibyteRotate) {
  constexpr uint64_t kSize = 10 * kMaxAtomicWriteSize;
  File large = create_file("large");
  ASSERT_EQ(write_parts(large, kMaxAtomicWriteSize, 2 * kMaxAtomicWriteSize),
            2 * kMaxAtomicWriteSize);
  EXPECT_EQ(find_block_partitions(large).size(), 1U);
  ASSERT_EQ(write_parts(large, kMaxAtomicWriteSize, kSize), kSize);
  EXPECT_EQ(find_block_partitions(large).size(), kPartitionCount);
  expect_parts("large", kMaxAtomicWriteSize, kSize);

  File sparse = create_file("sparse");
  for (uint64_t offset = 0; offset < kSize; offset += kMaxAtomicWriteSize)
    REQUIRE(sparse.write({}, offset, make_content(kBlockSize, offset)));
  EXPECT_EQ(find_block_partitions(sparse).size(), 1U);
}

TEST_F(PartitionSpaceTest, OneFileFillsThePoolRepeatedly) {
  for (const uint64_t part_size : {kMaxAtomicWriteSize / 4, 16 * kBlockSize}) {
    {
      File file = create_file("file");
      const uint64_t size = write_parts(file, part_size);
      EXPECT_GT(size, kPoolSize / 8 * 7) << "part_size " << part_size;
      expect_parts("file", part_size, size);
    }
    REQUIRE(get_first().unlink({}, directory_, "file"));
    cluster_.reclaim_space(second_host_);
  }
}

TEST_F(PartitionSpaceTest, OnePlainDirectoryFillsThePool) {
  constexpr uint64_t kFileSize = 32 * kBlockSize;
  uint64_t file_count = 0;
  const auto publish_next_file = [&] {
    FileSystem& host = file_count % 2 == 0 ? get_first() : get_second();
    // A long name takes a block in the directory's partition.
    return host.publish_file({}, directory_, fmt::format("{:0200}", file_count), 0644,
                             make_content(kFileSize, 0));
  };
  while (publish_next_file()) ++file_count;
  EXPECT_EQ(publish_next_file().error().code, ENOSPC);
  EXPECT_GT(file_count * kFileSize, kPoolSize / 8 * 7);
  for (uint64_t index = 0; index < file_count; ++index)
    expect_parts(fmt::format("{:0200}", index), kFileSize, kFileSize);
}

TEST_F(PartitionSpaceTest, TableUsageCountsEveryPartition) {
  constexpr uint64_t kFileCount = 200;
  const auto get_used_count = [&] {
    return static_cast<double>(REQUIRE(get_second().get_space_usage({})).table_slots.used);
  };
  const double initial_count = get_used_count();
  for (uint64_t index = 0; index < kFileCount; ++index) create_file(std::to_string(index));
  // One partition alone would give 0, or 8 times as many.
  EXPECT_NEAR(get_used_count() - initial_count, 2 * kFileCount, 1.5 * kFileCount);
}

TEST_F(PartitionSpaceTest, ReservedRangeOfRotatedFileIsWritableOnFullPool) {
  constexpr uint64_t kSize = 4 * kMaxAtomicWriteSize;
  File file = create_file("file");
  ASSERT_EQ(write_parts(file, kMaxAtomicWriteSize, kSize), kSize);
  ASSERT_GT(find_block_partitions(file).size(), 1U);
  REQUIRE(file.allocate({}, 0, 0, kSize + kMaxAtomicWriteSize));
  EXPECT_EQ(find_block_partitions(file).size(), 1U);
  expect_parts("file", kMaxAtomicWriteSize, kSize);
  // These writes would rotate in any other file.
  ASSERT_EQ(write_parts(file, kMaxAtomicWriteSize, kSize), kSize);
  EXPECT_EQ(find_block_partitions(file).size(), 1U);

  File large_filler = create_file("large");
  File small_filler = create_file("small");
  write_parts(large_filler, 16 * kBlockSize);
  write_parts(small_filler, kBlockSize);
  for (int pass = 0; pass < 3; ++pass) {
    ASSERT_EQ(write_parts(file, kMaxAtomicWriteSize, kSize + kMaxAtomicWriteSize),
              kSize + kMaxAtomicWriteSize);
    ASSERT_EQ(small_filler.append({}, make_content(8 * kBlockSize, 0)).error().code, ENOSPC);
  }
  expect_parts("file", kMaxAtomicWriteSize, kSize + kMaxAtomicWriteSize);
}

TEST_F(PartitionSpaceTest, FileWithReservedBlocksLeavesRoomForExtentNodes) {
  File reserving_file = create_file("reserving");
  File file = create_file("file");
  REQUIRE(reserving_file.allocate({}, 0, 0, kBlockSize));
  EXPECT_LT(write_parts(reserving_file, 16 * kBlockSize), kPartitionBlockCount * kBlockSize);
  EXPECT_GT(write_parts(file, 32 * kBlockSize), kPoolSize / 2);
}

TEST_F(PartitionSpaceTest, ReservationEvictsRotatedEntriesButNotInVain) {
  constexpr uint64_t kPartitionSize = kPartitionBlockCount * kBlockSize;
  constexpr uint64_t kEntrySize = 10 * kMaxAtomicWriteSize;
  const std::array names = {"0", "1", "2", "3", "4"};
  REQUIRE(get_first().create_cache_tree({}, directory_,
                                        {.is_independent = true, .max_size = kPoolSize}));
  PartitionSet homes;
  for (const char* name : names) {
    File entry = create_file(name);
    ASSERT_EQ(write_parts(entry, kMaxAtomicWriteSize, kEntrySize), kEntrySize);
    homes.insert(cluster_.get_layout().get_home_partition(entry.get_initial_attributes().inode));
  }
  const auto count_entries = [&] {
    return std::ranges::count_if(names, [&](const char* name) {
      return get_second().lookup({}, directory_, name).has_value();
    });
  };
  File file = create_file("file0");
  for (int index = 1; homes.contains(
           cluster_.get_layout().get_home_partition(file.get_initial_attributes().inode));
       ++index) {
    file = create_file(fmt::format("file{}", index));
  }
  EXPECT_EQ(file.allocate({}, 0, 0, kPartitionSize).error().code, ENOSPC);
  EXPECT_EQ(count_entries(), names.size());
  REQUIRE(file.allocate({}, 0, 0, kPartitionSize / 2));
  EXPECT_LT(count_entries(), names.size());
}

// The blocks that a reader is about to read get the content of another file, with valid checksums.
TEST_F(PartitionSpaceTest, ReadOfOtherPartitionIsValidatedAfterwards) {
  constexpr uint64_t kOffset = 2 * kMaxAtomicWriteSize;
  constexpr uint64_t kSize = 32 * kBlockSize;
  File file = create_file("file");
  File other_file = create_file("other");
  File reader = REQUIRE(get_second().open_at({}, directory_, "file", O_RDONLY, 0));
  const auto expected = make_content(kSize, 1);
  std::vector<std::byte> content(kSize);
  Process& process = second_host_.process;
  // The simulator varies the order in which the parts of a batch run.
  for (int repetition = 0; repetition < 8; ++repetition) {
    bool was_paused = true;
    for (uint64_t access_index = 0; std::exchange(was_paused, false); ++access_index) {
      REQUIRE(file.write({}, kOffset, expected));
      REQUIRE(reader.read({}, kOffset, content));
      process.call_before_access(access_index, [&] {
        was_paused = true;
        process.pause();
      });
      process.spawn_fiber([&] {
        EXPECT_EQ(reader.read({}, kOffset, content).value_or(0), kSize);
        process.call_before_access(0, nullptr);
      });
      cluster_.run_fibers();
      first_host_.process.spawn_fiber([&] {
        REQUIRE(file.write({}, kOffset, expected));
        for (int count = 0; count < 4; ++count)
          REQUIRE(other_file.write({}, kOffset, make_content(kSize, 2)));
      });
      cluster_.run_fibers();
      process.resume();
      cluster_.run_fibers();
      ASSERT_TRUE(content == expected) << "access " << access_index;
    }
  }
}

}  // namespace
}  // namespace poolfs::simulation
