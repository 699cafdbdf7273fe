// What fallocate and a writable mapping reserve can be written on a full pool.
#include <algorithm>
#include <numeric>
#include <random>
#include <thread>

#include "fs/mount_support.h"
#include "support/commands.h"
#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

constexpr uint64_t kBlockCount = 1500;
constexpr uint64_t kSize = kBlockCount * kBlockSize;

std::span<const std::byte> view_bytes(std::string_view text) {
  return std::as_bytes(std::span(text));
}

class ReservedBlocksTest : public LibraryTest {
 protected:
  void SetUp() override {
    create_pool({.format = {.data_block_count = 4096},
                 .populate_base = [](const std::filesystem::path& base) {
                   write_file(base / "base_file", generate_content(9, kSize));
                 }});
    file_.emplace(REQUIRE(first_.open("file", O_RDWR | O_CREAT)));
    filler_.emplace(REQUIRE(second_.open("filler", O_RDWR | O_CREAT)));
  }

  void TearDown() override {
    file_.reset();
    filler_.reset();
    LibraryTest::TearDown();
  }

  // The other host takes every block that it can get.
  void fill_pool() {
    REQUIRE(first_->reclaim_space());
    for (const size_t size : {64 * kBlockSize, kBlockSize}) {
      while (append_string(*filler_, std::string(size, 'f'))) {
      }
    }
  }

  // Calls `write_block` for each block in random order, and keeps the pool full.
  void write_shuffled_blocks(const std::function<void(uint64_t offset)>& write_block) {
    std::vector<uint64_t> blocks(kBlockCount);
    std::iota(blocks.begin(), blocks.end(), 0);
    std::ranges::shuffle(blocks, std::minstd_rand(1));
    for (size_t index = 0; index < blocks.size(); ++index) {
      if (index % 20 == 0) fill_pool();
      write_block(blocks[index] * kBlockSize);
    }
  }

  static std::string read_mapped_content(File& file) {
    std::string content;
    std::string buffer(kMaxAtomicWriteSize, '\0');
    while (const size_t size = REQUIRE(MountSupport::read_mapped_range(
               file, {}, content.size(), std::as_writable_bytes(std::span(buffer))))) {
      content.append(buffer, 0, size);
    }
    return content;
  }

  static void flush_dirty_pages(File& file, uint64_t offset, std::string_view original,
                                std::string_view modified) {
    REQUIRE(MountSupport::save_mapped_stores(file, {},
                                             {offset, view_bytes(original), view_bytes(modified)}));
  }

  std::atomic<uint64_t> content_version_ = 0;
  std::optional<File> file_;
  std::optional<File> filler_;
};

TEST_P(ReservedBlocksTest, SequentialWritesSucceedOnAFullPool) {
  ASSERT_OK(file_->allocate({}, FALLOC_FL_KEEP_SIZE, 0, kSize));
  const std::string content = generate_content(1, kSize);
  for (size_t offset = 0, size = 1000; offset < kSize; offset += size, size = size * 3 % 900'001) {
    fill_pool();
    const std::string_view part = std::string_view(content).substr(offset, size);
    ASSERT_EQ(REQUIRE(append_string(*file_, part)), part.size());
  }
  EXPECT_TRUE(REQUIRE(second_.read_file("file")) == content);
}

TEST_P(ReservedBlocksTest, RandomWritesSucceedOnAFullPoolAfterReopening) {
  ASSERT_OK(file_->allocate({}, 0, 0, kSize));
  file_ = REQUIRE(first_.open("file", O_RDWR));
  const std::string content = generate_content(1, kSize);
  write_shuffled_blocks([&](uint64_t offset) {
    REQUIRE(write_string(*file_, offset, content.substr(offset, kBlockSize)));
  });
  EXPECT_TRUE(REQUIRE(second_.read_file("file")) == content);
}

TEST_P(ReservedBlocksTest, ShrunkFileKeepsItsReservation) {
  ASSERT_OK(file_->allocate({}, 0, 0, kSize + 5000));
  ASSERT_OK(file_->set_attributes({}, {.size = kSize}));
  std::string page(kBlockSize, '\0');
  write_shuffled_blocks([&](uint64_t offset) {
    // A new handle finds that earlier writes have used up some spare blocks.
    if (offset % (100 * kBlockSize) == 0) file_ = REQUIRE(first_.open("file", O_RDWR));
    REQUIRE(MountSupport::read_mapped_range(*file_, {}, offset,
                                            std::as_writable_bytes(std::span(page))));
    flush_dirty_pages(*file_, offset, page, std::string(kBlockSize, 'x'));
  });
  EXPECT_TRUE(REQUIRE(second_.read_file("file")) == std::string(kSize, 'x'));
  ASSERT_OK(file_->set_attributes({}, {.size = 1}));
  REQUIRE(first_->reclaim_space());
  EXPECT_EQ(REQUIRE(second_.get_attributes("file")).block_count, 1);
}

TEST_P(ReservedBlocksTest, ConcurrentWritesOfTwoHostsSucceedOnAFullPool) {
  constexpr uint64_t kThreadCount = 16;
  constexpr uint64_t kWrittenSize = 8 * kThreadCount * kBlockSize;
  ASSERT_OK(file_->allocate({}, 0, 0, kWrittenSize));
  File other_file = REQUIRE(second_.open("file", O_RDWR));
  fill_pool();
  std::vector<std::jthread> threads(kThreadCount);
  for (uint64_t index = 0; index < kThreadCount; ++index) {
    threads[index] = std::jthread([&, index] {
      for (uint64_t block = index; block * kBlockSize < kWrittenSize; block += kThreadCount) {
        EXPECT_OK(write_string(index % 2 == 0 ? *file_ : other_file, block * kBlockSize,
                               std::string(kBlockSize, 'x')));
      }
    });
  }
  threads.clear();
  EXPECT_TRUE(REQUIRE(second_.read_file("file")) == std::string(kWrittenSize, 'x'));
}

TEST_P(ReservedBlocksTest, UnreservedWriteTakesNoSpareBlock) {
  ASSERT_OK(file_->allocate({}, 0, 0, kSize));
  fill_pool();
  EXPECT_ERRNO(append_string(*file_, std::string(4 * kBlockSize, 'x')), ENOSPC);
}

TEST_P(ReservedBlocksTest, RefusedAllocationChangesNothing) {
  ASSERT_OK(write_string(*file_, 5 * kBlockSize, "content"));
  const Attributes before = REQUIRE(second_.get_attributes("file"));
  const Usage usage = REQUIRE(first_->get_space_usage({})).data_blocks;
  // The second size passes the estimate of the free space, and fails at the spare blocks.
  for (const uint64_t block_count : {usage.capacity * 10, usage.capacity - usage.used - 8}) {
    EXPECT_ERRNO(file_->allocate({}, 0, 0, block_count * kBlockSize), ENOSPC);
    const Attributes after = REQUIRE(second_.get_attributes("file"));
    EXPECT_EQ(std::tie(after.size, after.block_count, after.change_time),
              std::tie(before.size, before.block_count, before.change_time));
  }
}

TEST_P(ReservedBlocksTest, RefusedAllocationKeepsNoCopyOfBaseBlocks) {
  File file = REQUIRE(first_.open("base_file", O_RDWR));
  const auto count_free_blocks = [this] {
    REQUIRE(first_->reclaim_space());
    REQUIRE(second_->reclaim_space());
    const Usage usage = REQUIRE(first_->get_space_usage({})).data_blocks;
    return usage.capacity - usage.used;
  };
  // The first count passes the estimate of the free space, and fails at the spare blocks.
  for (const uint64_t free_count : {kBlockCount + 4, kBlockCount / 2}) {
    while (count_free_blocks() > free_count) {
      const uint64_t count = std::min<uint64_t>(count_free_blocks() - free_count, 128);
      REQUIRE(append_string(*filler_, std::string(count * kBlockSize, 'f')));
    }
    const uint64_t old_count = count_free_blocks();
    EXPECT_ERRNO(file.allocate({}, 0, 0, kSize), ENOSPC);
    EXPECT_EQ(count_free_blocks(), old_count);
    EXPECT_TRUE(REQUIRE(second_.read_file("base_file")) == generate_content(9, kSize));
  }
}

TEST_P(ReservedBlocksTest, AllocatedWrittenBlocksStayReservedAfterClose) {
  const std::string content = generate_content(1, 64 * kBlockSize);
  ASSERT_OK(write_string(*file_, 0, content));
  ASSERT_OK(file_->allocate({}, 0, 0, content.size()));
  file_.reset();
  ASSERT_OK(first_.set_attributes("file", {.size = content.size()}));
  file_ = REQUIRE(first_.open("file", O_RDWR));
  for (uint64_t offset = 0; offset < content.size(); offset += 2 * kBlockSize) {
    fill_pool();
    ASSERT_OK(write_string(*file_, offset, "new"));
  }
  EXPECT_EQ(REQUIRE(second_.get_attributes("file")).device, 0);
}

TEST_P(ReservedBlocksTest, HoleIsPunchedWholeOrNotAtAll) {
  constexpr uint64_t kHoleSize = 3 * kMaxAtomicWriteSize + 100;
  File file = REQUIRE(first_.open("base_file", O_RDWR));
  std::string expected = generate_content(9, kSize);
  fill_pool();
  for (int index = 0; first_.write_file(fmt::format("block{}", index), "x"); ++index) {
  }
  EXPECT_ERRNO(file.allocate({}, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, 0, kHoleSize), ENOSPC);
  EXPECT_TRUE(REQUIRE(second_.read_file("base_file")) == expected);
  ASSERT_OK(filler_->set_attributes({}, {.size = 0}));
  REQUIRE(second_->reclaim_space());
  ASSERT_OK(file.allocate({}, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, 50, kHoleSize));
  expected.replace(50, kHoleSize, kHoleSize, '\0');
  EXPECT_TRUE(REQUIRE(second_.read_file("base_file")) == expected);
}

TEST_P(ReservedBlocksTest, UnlocksOfManyRangesSucceedOnAFullPool) {
  constexpr uint64_t kRangeCount = 1000;
  File other = REQUIRE(first_.open("file", O_RDWR));
  const auto make_lock = [](LockType type, uint64_t byte, uint64_t owner) {
    return FileLock{.type = type, .owner = owner, .first_byte = byte, .last_byte = byte};
  };
  // The ranges of three owners alternate, so each has some in every lock record.
  std::optional<File> closed = REQUIRE(first_.open("file", O_RDWR));
  for (uint64_t byte = 0; byte < 2 * kRangeCount; ++byte) {
    File& file = byte % 3 == 0 ? *file_ : byte % 3 == 1 ? other : *closed;
    REQUIRE(file.set_lock({}, make_lock(LockType::kExclusive, byte, byte % 3), false));
  }
  fill_pool();
  ASSERT_OK(file_->set_lock({}, make_lock(LockType::kUnlock, 0, 0), false));
  ASSERT_OK(other.set_lock({}, {.type = LockType::kUnlock, .owner = 1}, false));
  closed.reset();
  File observer = REQUIRE(second_.open("file", O_RDWR));
  for (uint64_t byte = 0; byte < 2 * kRangeCount; byte += 7) {
    const auto lock =
        REQUIRE(observer.find_conflicting_lock({}, make_lock(LockType::kShared, byte, 9)));
    ASSERT_EQ(lock.has_value(), byte % 3 == 0 && byte > 0) << "byte " << byte;
  }
}

TEST_P(ReservedBlocksTest, WrittenFileKeepsNoSpareBlockAfterClose) {
  ASSERT_OK(file_->allocate({}, 0, 0, 3 * kBlockSize));
  ASSERT_OK(write_string(*file_, 0, generate_content(1, 3 * kBlockSize)));
  file_.reset();
  EXPECT_EQ(REQUIRE(second_.get_attributes("file")).block_count, 3);
}

TEST_P(ReservedBlocksTest, TruncationAndPunchingFreeReservedBlocks) {
  ASSERT_OK(file_->allocate({}, FALLOC_FL_KEEP_SIZE, 0, kSize));
  const uint64_t block_count = REQUIRE(second_.get_attributes("file")).block_count;
  ASSERT_OK(file_->allocate({}, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, 0, kSize));
  EXPECT_EQ(REQUIRE(second_.get_attributes("file")).block_count, block_count - kBlockCount);
  ASSERT_OK(file_->set_attributes({}, {.size = 0}));
  EXPECT_EQ(REQUIRE(second_.get_attributes("file")).block_count, 0);
}

TEST_P(ReservedBlocksTest, MappedStoresAreSavedRepeatedlyOnAFullPool) {
  File file = REQUIRE(first_.open("base_file", O_RDWR));
  EXPECT_TRUE(read_mapped_content(file) == generate_content(9, kSize));
  const std::string first = generate_content(9, kSize);
  const std::string second = generate_content(1, kSize);
  write_shuffled_blocks([&](uint64_t offset) {
    flush_dirty_pages(file, offset, first.substr(offset, kBlockSize),
                      second.substr(offset, kBlockSize));
  });
  EXPECT_TRUE(REQUIRE(second_.read_file("base_file")) == second);
  for (uint64_t offset = 0; offset < kSize; offset += kMaxAtomicWriteSize) {
    fill_pool();
    flush_dirty_pages(file, offset, second.substr(offset, kMaxAtomicWriteSize),
                      first.substr(offset, kMaxAtomicWriteSize));
  }
  EXPECT_TRUE(REQUIRE(second_.read_file("base_file")) == first);
}

TEST_P(ReservedBlocksTest, MappedStoresKeepOtherWritesAndTheSize) {
  MountSupport::track_content_version(*file_, content_version_);
  ASSERT_OK(second_.write_file("file", "aXcd"));
  flush_dirty_pages(*file_, 0, "abcdef", "AbCdEF");
  EXPECT_EQ(REQUIRE(second_.read_file("file")), "AXCd");
  EXPECT_EQ(content_version_, 0) << "another host's change must stay visible in the version";
  content_version_ = REQUIRE(second_.get_attributes("file")).content_version;
  EXPECT_EQ(read_mapped_content(*file_), "AXCd");
  flush_dirty_pages(*file_, 0, "AXCd", "AXCD");
  EXPECT_EQ(content_version_, REQUIRE(second_.get_attributes("file")).content_version);
}

TEST_P(ReservedBlocksTest, OneHostAtATimeHoldsTheMappingLock) {
  File other = REQUIRE(second_.open("file", O_RDWR));
  ASSERT_OK(MountSupport::claim_mapping(*file_, {}));
  EXPECT_ERRNO(MountSupport::claim_mapping(other, {}), EBUSY);
  EXPECT_OK(other.set_lock({}, {.type = LockType::kExclusive}, false));
  file_.reset();
  EXPECT_OK(MountSupport::claim_mapping(other, {}));
}

INSTANTIATE_FOR_BACKENDS(ReservedBlocksTest);

}  // namespace
}  // namespace poolfs::test
