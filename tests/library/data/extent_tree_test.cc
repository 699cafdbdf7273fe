// Files with many extents, compared with a string after random edits.
#include <linux/falloc.h>

#include <random>

#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

constexpr int kPunchHole = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;

class ExtentTreeTest : public LibraryTest {
 protected:
  // Writes every second block of "file", so that no extents merge. Returns the content.
  std::string create_fragmented_file(uint64_t extent_count) {
    const TestHost host = pool_->join_mapped_host();
    File file = REQUIRE(host.open("file", O_WRONLY | O_CREAT));
    std::string content;
    for (uint64_t index = 0; index < extent_count; ++index) {
      content.resize(2 * index * kBlockSize);
      const std::string block = generate_content(index, kBlockSize);
      REQUIRE(write_string(file, content.size(), block));
      content += block;
    }
    return content;
  }

  // Applies one random edit to both `file` and `expected`.
  static void edit_randomly(File& file, std::string& expected, std::mt19937_64& random) {
    constexpr uint64_t kMaxOffset = 8 << 20;
    uint64_t offset = random() % kMaxOffset;
    uint64_t length = 1 + random() % (random() % 30 == 0 ? kMaxOffset / 3 : 3 * kBlockSize);
    if (random() % 2 == 0) {
      offset -= offset % kBlockSize;
      length += kBlockSize - length % kBlockSize;
    }
    const uint64_t choice = random() % 100;
    if (choice < 2) {
      REQUIRE(file.set_attributes({}, {.size = offset}));
      expected.resize(offset);
    } else if (choice < 20) {
      REQUIRE(file.allocate({}, kPunchHole, offset, length));
      const uint64_t first = std::min(offset, expected.size());
      std::fill_n(expected.data() + first, std::min(length, expected.size() - first), '\0');
    } else {
      const std::string data = generate_content(random(), length);
      EXPECT_EQ(REQUIRE(write_string(file, offset, data)), length);
      expected.resize(std::max(expected.size(), offset + length));
      expected.replace(offset, length, data);
    }
  }

  void check_random_edits(uint32_t extent_fanout) {
    create_pool({.format = {.extent_fanout = extent_fanout}});
    std::string expected = create_fragmented_file(1000);
    std::array files = {REQUIRE(first_.open("file", O_RDWR)),
                        REQUIRE(second_.open("file", O_RDWR))};
    std::mt19937_64 random(extent_fanout);
    for (int step = 1; step <= 1500; ++step) {
      edit_randomly(files.at(random() % 2), expected, random);
      const uint64_t offset = random() % (expected.size() + 1);
      ASSERT_TRUE(REQUIRE(read_string(files[0], offset, 50000)) == expected.substr(offset, 50000))
          << "step " << step;
      if (step % 100 != 0) continue;
      ASSERT_TRUE(REQUIRE(read_to_end(files[1])) == expected) << "step " << step;
      pool_->check_exactly();
    }
    ASSERT_OK(files[0].set_attributes({}, {.size = 0}));
    EXPECT_EQ(reclaim_and_check().data_blocks.live, 0);
  }
};
INSTANTIATE_FOR_BACKENDS(ExtentTreeTest);

TEST_P(ExtentTreeTest, RandomEditsMatchModelWithMinimumFanout) { check_random_edits(4); }

TEST_P(ExtentTreeTest, RandomEditsMatchModelWithDefaultFanout) { check_random_edits(0); }

TEST_P(ExtentTreeTest, SeekVisitsEveryExtentOfDeepTree) {
  create_pool({.format = {.extent_fanout = 4}});
  create_fragmented_file(300);
  File file = REQUIRE(first_.open("file", O_RDONLY));
  uint64_t offset = 0;
  for (uint64_t index = 0; index < 300; ++index) {
    offset = REQUIRE(file.seek({}, offset, SEEK_DATA));
    ASSERT_EQ(offset, 2 * index * kBlockSize);
    offset = REQUIRE(file.seek({}, offset, SEEK_HOLE));
  }
  EXPECT_ERRNO(file.seek({}, offset, SEEK_DATA), ENXIO);
}

TEST_P(ExtentTreeTest, RepeatedLargeTruncationsFreeEveryBlock) {
  create_pool({.format = {.extent_fanout = 4}});
  std::string expected = create_fragmented_file(4000);
  File file = REQUIRE(first_.open("file", O_RDWR));
  // No reclamation runs between the truncations, so their detached blocks accumulate.
  for (const uint64_t size : {24'000'001, 16'000'000, 20'000'000, 8'000'003, 100}) {
    ASSERT_OK(file.set_attributes({}, {.size = size}));
    expected.resize(size);
    ASSERT_TRUE(REQUIRE(second_.read_file("file")) == expected) << "size " << size;
    pool_->check_exactly();
  }
  EXPECT_EQ(reclaim_and_check().data_blocks.live, 1);
  EXPECT_EQ(REQUIRE(second_.get_attributes("file")).block_count, 1);
}

TEST_P(ExtentTreeTest, UnlinkFreesDeepTree) {
  create_pool({.format = {.extent_fanout = 4}});
  create_fragmented_file(4000);
  ASSERT_OK(second_.unlink("file"));
  const CheckReport report = reclaim_and_check();
  EXPECT_EQ(report.data_blocks.free, new_pool_report_.data_blocks.free);
}

}  // namespace
}  // namespace poolfs::test
