// Cache entries with more extents than an inode in the record heap can hold.
#include "remote/file_system_fixture.h"
#include "remote/member_servers.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

class FragmentedEntryTest : public FileSystemFixture {
 protected:
  static constexpr int kSampleCount = 21;

  explicit FragmentedEntryTest(uint64_t pool_size = uint64_t{8} << 20) : servers_(pool_size) {}

  void SetUp() override {
    REQUIRE(host_.create_cache_tree("d"));
    directory_inode_ = REQUIRE(host_.find_inode("d"));
  }

  // The entries rotate over the first `partition_count_` partitions, so the counts do not depend on
  // the hash seed. A name of this length is in the same partition as NAME.tmp.
  std::string get_name(int index) const {
    return servers_.find_name(directory_inode_, fmt::format("{:024}", index),
                              index % partition_count_);
  }
  std::string get_path(int index) const { return "d/" + get_name(index); }

  // Returns the content, in which holes separate the extents.
  std::string publish_by_rename(int index, size_t extent_count) const {
    File file = REQUIRE(host_.open(get_path(index) + ".tmp", O_WRONLY | O_CREAT | O_EXCL));
    std::string content;
    for (size_t extent_index = 0; extent_index < extent_count; ++extent_index) {
      const std::string block = generate_content(extent_index, kBlockSize);
      content.resize(2 * extent_index * kBlockSize);
      REQUIRE(write_string(file, content.size(), block));
      content += block;
    }
    REQUIRE(host_.rename(get_path(index) + ".tmp", get_path(index)));
    return content;
  }

  // Leaves only free blocks that are not adjacent.
  void fragment_free_space() const {
    File file = REQUIRE(host_.open("filler", O_WRONLY | O_CREAT));
    const std::string block(kBlockSize, 'x');
    uint64_t size = 0;
    while (append_string(file, block)) size += kBlockSize;
    for (uint64_t offset = 0; offset < size; offset += 2 * kBlockSize) {
      REQUIRE(file.allocate({}, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, kBlockSize));
    }
  }

  // The median over the entries, on a host that has seen none of them.
  uint64_t count_lookup_batches() const {
    const TestHost host = join_host(servers_.get_url());
    const InodeNumber directory = REQUIRE(host.find_inode("d"));
    std::vector<uint64_t> counts;
    for (int index = 0; index < kSampleCount; ++index) {
      const uint64_t initial_count = host->get_counter(Counter::kBatches);
      REQUIRE(host->lookup({}, directory, get_name(index)));
      counts.push_back(host->get_counter(Counter::kBatches) - initial_count);
    }
    std::ranges::sort(counts);
    return counts[kSampleCount / 2];
  }

  void expect_consistent_members() const {
    expect_consistent_pool(REQUIRE(open_pool(servers_.get_url())));
  }

  MemberServers servers_;
  TestHost host_ = join_host(servers_.get_url());
  InodeNumber directory_inode_{};
  uint32_t partition_count_ = MemberServers::kMemberCount;
};

TEST_F(FragmentedEntryTest, RenameKeepsTheContentForEachExtentCount) {
  const TestHost reader = join_host(servers_.get_url());
  for (const int extent_count : {8, 9, 12, 13, 24, 25, 64, 65}) {
    const std::string content = publish_by_rename(extent_count, extent_count);
    EXPECT_TRUE(REQUIRE(reader.read_file(get_path(extent_count))) == content) << extent_count;
  }
  expect_consistent_members();
}

TEST_F(FragmentedEntryTest, LookupAfterARenameTakesOneBatch) {
  for (int index = 0; index < kSampleCount; ++index) publish_by_rename(index, 9 + index);
  EXPECT_EQ(count_lookup_batches(), 1);
}

TEST_F(FragmentedEntryTest, LookupAfterAPublishTakesOneBatch) {
  fragment_free_space();
  const std::string content = generate_content(1, 14 * kBlockSize);
  for (int index = 0; index < kSampleCount; ++index) {
    REQUIRE(
        host_->publish_entry({}, kRootInode, get_path(index), std::as_bytes(std::span(content))));
    EXPECT_TRUE(REQUIRE(host_.read_file(get_path(index))) == content);
  }
  EXPECT_EQ(count_lookup_batches(), 1);
  expect_consistent_members();
}

// A transaction frees at most 1 / 256 of the data heap.
class FragmentedEntryInLargePoolTest : public FragmentedEntryTest {
 protected:
  FragmentedEntryInLargePoolTest() : FragmentedEntryTest(uint64_t{256} << 20) {
    partition_count_ = 1;
  }
};

// The parameter is `partition_count_`.
class SharedReclamationTest : public FragmentedEntryInLargePoolTest,
                              public testing::WithParamInterface<uint32_t> {
 protected:
  SharedReclamationTest() { partition_count_ = GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(, SharedReclamationTest, testing::Values(1, MemberServers::kMemberCount),
                         testing::PrintToStringParamName());

TEST_P(SharedReclamationTest, RemovedEntriesShareTheirReclamation) {
  for (int index = 0; index < kSampleCount; ++index) publish_by_rename(index, 9);
  REQUIRE(host_.clear_directory("d"));
  const uint64_t initial_count = host_->get_counter(Counter::kBatches);
  REQUIRE(host_->reclaim_space(ReclaimScope::kOrphans));
  EXPECT_LT(host_->get_counter(Counter::kBatches) - initial_count, 2 * kSampleCount);
  expect_consistent_members();
}

// Holes separate the extents, so the file needs another extent node in its own partition for every
// few hundred blocks, wherever those are.
TEST_F(FragmentedEntryInLargePoolTest, ShortWritesOfOneFileFillAllPartitions) {
  // These are the most blocks that one write needs, with its extent nodes.
  constexpr uint64_t kMaxWriteBlockCount = 12;
  const std::string data(8 * kBlockSize, 'x');
  File file = REQUIRE(host_.open("filler", O_WRONLY | O_CREAT));
  for (uint64_t offset = 0; write_string(file, offset, data);) offset += data.size() + kBlockSize;
  const Usage usage = REQUIRE(host_->get_space_usage({})).data_blocks;
  EXPECT_LT(usage.capacity - usage.used, MemberServers::kMemberCount * kMaxWriteBlockCount);
  expect_consistent_members();
}

// The files grow in turn, so the blocks of each are in different bitmap words.
TEST_F(FragmentedEntryInLargePoolTest, LargestRootsAreReclaimedOnAFullPool) {
  constexpr int kFileCount = 33;
  constexpr uint64_t kExtentCount = 64;
  const std::string block(kBlockSize, 'x');
  for (uint64_t extent_index = 0; extent_index < kExtentCount; ++extent_index) {
    for (int index = 0; index < kFileCount; ++index) {
      File file = REQUIRE(host_.open(get_path(index) + ".tmp", O_WRONLY | O_CREAT));
      REQUIRE(write_string(file, 2 * extent_index * kBlockSize, block));
    }
  }
  for (int index = 0; index < kFileCount; ++index) {
    REQUIRE(host_.rename(get_path(index) + ".tmp", get_path(index)));
  }
  ASSERT_EQ(count_lookup_batches(), 1);
  File filler = REQUIRE(host_.open("filler", O_WRONLY | O_CREAT));
  for (uint64_t offset = 0, length = uint64_t{64} << 20; length >= kBlockSize; length /= 2) {
    while (filler.allocate({}, 0, offset, length)) offset += length;
  }
  File last_filler = REQUIRE(host_.open("last-filler", O_WRONLY | O_CREAT));
  while (append_string(last_filler, block)) {
  }
  ASSERT_EQ(get_errno(append_string(last_filler, block)), ENOSPC);

  const auto count_used_blocks = [&] {
    return REQUIRE(host_->get_space_usage({})).data_blocks.used;
  };
  const uint64_t initial_count = count_used_blocks();
  REQUIRE(host_.clear_directory("d"));
  REQUIRE(host_->reclaim_space(ReclaimScope::kOrphans));
  EXPECT_EQ(host_->get_counter(Counter::kReclaimedInodes), kFileCount);
  EXPECT_LT(count_used_blocks(), initial_count);
  expect_consistent_members();
}

}  // namespace
}  // namespace poolfs::test
