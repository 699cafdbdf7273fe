#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "support/test_image.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

constexpr size_t kMebibyte = size_t{1} << 20;

TEST(ImageReaderTest, DataChecksumsCoverEveryBlock) {
  // The tasks of the writer end within files, after 1 MiB and after 1,024 files.
  std::vector<ImageItem> items;
  for (size_t index = 0; index < 1500; ++index) {
    items.push_back({.path = std::to_string(index),
                     .content = generate_content(index, index == 7 ? kMebibyte + 5 : index % 100)});
  }
  ImagePlan plan = REQUIRE(plan_image(items));
  plan.add_data_checksums();
  TestImage image(plan, 4);
  for (const size_t cache_size : {size_t{0}, kMebibyte}) {
    const auto reader = REQUIRE(image.open_reader(cache_size));
    for (const ImageItem& item : items)
      ASSERT_EQ(image.read_content(*reader, item.path), item.content);
  }
  const auto reader = REQUIRE(image.open_reader());
  const ImageHeader& header = plan.get_header();
  for (uint64_t end = header.get_data_end(); end > header.data_offset; end -= 1001) {
    std::byte output{};
    image.get_bytes()[end - 1] ^= std::byte{1};
    EXPECT_ERRNO(reader->read_data(image, TestImage::kOffset + (end - 1), {&output, 1}), EIO);
    image.get_bytes()[end - 1] ^= std::byte{1};
  }
}

TEST(ImageReaderTest, FindsAndListsEveryName) {
  for (const size_t name_count : {0, 1, 2, 3, 100, 3000}) {
    std::vector<ImageItem> items;
    for (size_t index = 0; index < name_count; ++index) {
      // Long names also make buckets that exceed the lookup's stack buffer.
      items.push_back({.path = fmt::format("{:0{}}", index, index % 2 == 0 ? 255 : 1)});
    }
    TestImage image(REQUIRE(plan_image(items)));
    const auto reader = REQUIRE(image.open_reader());
    const ImageInode root = REQUIRE(reader->read_inode(image, kRootInode));
    const auto entries = REQUIRE(reader->list_entries(image, root));
    ASSERT_EQ(entries.size(), name_count);
    for (const DirectoryEntry& entry : entries) {
      EXPECT_EQ(entry.name, items.at(static_cast<uint64_t>(entry.inode) - 2).path);
      const uint64_t read_count = image.get_read_count();
      const auto found = REQUIRE(reader->find_entry(image, root, entry.name));
      EXPECT_EQ(image.get_read_count() - read_count, 2);
      EXPECT_EQ(found.value_or(ImageEntry{}).inode, entry.inode);
      EXPECT_FALSE(REQUIRE(reader->find_entry(image, root, entry.name + "x")));
    }
    EXPECT_EQ(reader->read_inode(image, InodeNumber{name_count + 2}).error().code, ESTALE);
    EXPECT_EQ(reader->read_inode(image, InodeNumber{0}).error().code, ESTALE);
  }
}

TEST(ImageReaderTest, RefusesDataOutsideTheImage) {
  TestImage image(REQUIRE(plan_image({})));
  const auto reader = REQUIRE(image.open_reader());
  std::array<std::byte, 2> output{};
  for (const PoolOffset offset : {PoolOffset{0}, PoolOffset{UINT64_MAX},
                                  TestImage::kOffset + (image.get_bytes().size() - 1)}) {
    EXPECT_EQ(reader->read_data(image, offset, output).error().code, EIO);
  }
}

class ImageCacheTest : public testing::Test {
 protected:
  static std::vector<ImageItem> make_items() {
    std::vector<ImageItem> items = {
        {.path = "large", .content = generate_content(1, 8 * kMebibyte)}};
    for (size_t index = 0; index < 200; ++index) {
      items.push_back(
          {.path = fmt::format("{}.h", index), .content = generate_content(index, 3000)});
    }
    return items;
  }

  uint64_t count_reads(const std::function<void()>& action) {
    const uint64_t read_count = image_.get_read_count();
    action();
    return image_.get_read_count() - read_count;
  }

  void expect_large_range(const ImageReader& reader, uint64_t offset, size_t size) {
    const ImageInode inode = REQUIRE(image_.resolve_path(reader, "large"));
    std::string bytes(size, '\0');
    REQUIRE(
        reader.read_data(image_, inode.data_offset + offset, as_writable_bytes(std::span(bytes))));
    ASSERT_TRUE(bytes == std::string_view(items_.front().content).substr(offset, size)) << offset;
  }

  void stream_large_file(const ImageReader& reader) {
    for (uint64_t offset = 0; offset < 8 * kMebibyte; offset += 4096) {
      expect_large_range(reader, offset, 4096);
    }
  }

  void read_headers(const ImageReader& reader) {
    for (const ImageItem& item : std::span(items_).subspan(1)) {
      ASSERT_TRUE(image_.read_content(reader, item.path) == item.content) << item.path;
    }
  }

  const std::vector<ImageItem> items_ = make_items();
  TestImage image_{REQUIRE(plan_image(items_))};
};

TEST_F(ImageCacheTest, SmallFilesShareRoundTripsAndAreFetchedOnce) {
  const auto reader = REQUIRE(image_.open_reader(32 * kMebibyte));
  EXPECT_LE(count_reads([&] { read_headers(*reader); }), 5);
  EXPECT_EQ(count_reads([&] { read_headers(*reader); }), 0);
}

TEST_F(ImageCacheTest, SequentialReadsFetchAheadAndEachByteOnce) {
  const auto reader = REQUIRE(image_.open_reader(32 * kMebibyte));
  EXPECT_LE(count_reads([&] { stream_large_file(*reader); }), 21);
  EXPECT_LE(image_.get_fetched_size(), 9 * kMebibyte);
}

TEST_F(ImageCacheTest, IsBoundedAndLargeFileEvictsNoMetadata) {
  const auto reader = REQUIRE(image_.open_reader(kMebibyte));
  stream_large_file(*reader);
  EXPECT_EQ(count_reads([&] { REQUIRE(image_.resolve_path(*reader, "7.h")); }), 0);
  const uint64_t fetched_size = image_.get_fetched_size();
  stream_large_file(*reader);
  EXPECT_GE(image_.get_fetched_size() - fetched_size, 7 * kMebibyte);
}

TEST_F(ImageCacheTest, ConcurrentRandomReadsAreCorrectAtEveryCacheSize) {
  for (const size_t cache_size : {0, 1, 65536, 200'000, 1 << 20, 32 << 20}) {
    const auto reader = REQUIRE(image_.open_reader(cache_size));
    std::vector<std::jthread> threads;
    for (uint64_t seed = 0; seed < 3; ++seed) {
      threads.emplace_back([&, seed] {
        std::mt19937_64 random(seed);
        for (int round = 0; round < 300; ++round) {
          const size_t size = random() % (size_t{1} << random() % 20);
          expect_large_range(*reader, random() % (8 * kMebibyte - size), size);
        }
        read_headers(*reader);
      });
    }
  }
}

}  // namespace
}  // namespace poolfs::test
