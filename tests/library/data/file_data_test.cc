// Reads, writes, holes and sizes.
#include <linux/falloc.h>

#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

constexpr int kPunchHole = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;

using FileDataTest = EmptyPoolTest;
INSTANTIATE_FOR_BACKENDS(FileDataTest);

TEST_P(FileDataTest, ContentOfEverySizeClassReachesOtherHost) {
  for (const size_t size :
       {0, 1, 100, 4095, 4096, 4097, 131072, 1048575, 1048576, 1048577, 5000000}) {
    const std::string content = generate_content(size, size);
    ASSERT_OK(first_.write_file("file", content));
    EXPECT_TRUE(REQUIRE(second_.read_file("file")) == content) << "size " << size;
    EXPECT_EQ(REQUIRE(second_.get_attributes("file")).size, size);
  }
}

TEST_P(FileDataTest, OpenHandleSeesWritesOfOtherHost) {
  File writer = REQUIRE(first_.open("file", O_WRONLY | O_CREAT));
  File reader = REQUIRE(second_.open("file", O_RDONLY));
  ASSERT_OK(write_string(writer, 0, "0123456789"));
  EXPECT_EQ(REQUIRE(read_to_end(reader)), "0123456789");
  ASSERT_OK(write_string(writer, 3, "abc"));
  EXPECT_EQ(REQUIRE(read_to_end(reader)), "012abc6789");
  EXPECT_EQ(REQUIRE(read_string(reader, 8, 100)), "89");
  EXPECT_EQ(REQUIRE(read_string(reader, 10, 100)), "");
  EXPECT_EQ(REQUIRE(read_string(reader, kMaxFileSize * 2, 100)), "");
  EXPECT_EQ(REQUIRE(read_string(reader, 0, 0)), "");
}

TEST_P(FileDataTest, EmptyWriteDoesNotExtend) {
  File file = REQUIRE(first_.open("file", O_RDWR | O_CREAT));
  EXPECT_EQ(REQUIRE(write_string(file, 100, "")), 0);
  EXPECT_EQ(REQUIRE(first_.get_attributes("file")).size, 0);
}

TEST_P(FileDataTest, AccessModeOfHandleIsEnforced) {
  File writer = REQUIRE(first_.open("file", O_WRONLY | O_CREAT));
  File reader = REQUIRE(first_.open("file", O_RDONLY));
  File path_handle = REQUIRE(first_.open("file", O_PATH));
  EXPECT_ERRNO(read_string(writer, 0, 1), EBADF);
  EXPECT_ERRNO(read_string(path_handle, 0, 1), EBADF);
  EXPECT_ERRNO(write_string(reader, 0, "x"), EBADF);
  EXPECT_ERRNO(append_string(reader, "x"), EBADF);
  EXPECT_ERRNO(reader.allocate({}, 0, 0, 1), EBADF);
  EXPECT_ERRNO(reader.set_attributes({}, {.size = 1}), EINVAL);
}

TEST_P(FileDataTest, AppendUsesSizeAtCommit) {
  File first_file = REQUIRE(first_.open("file", O_RDWR | O_CREAT));
  File second_file = REQUIRE(second_.open("file", O_WRONLY));
  ASSERT_OK(append_string(first_file, "one "));
  ASSERT_OK(append_string(second_file, "two "));
  ASSERT_OK(append_string(first_file, "three"));
  EXPECT_EQ(REQUIRE(read_to_end(first_file)), "one two three");
}

TEST_P(FileDataTest, HolesReadAsZeroAndTakeNoBlocks) {
  File file = REQUIRE(first_.open("file", O_RDWR | O_CREAT));
  ASSERT_OK(write_string(file, 100 * kBlockSize + 10, "x"));
  EXPECT_TRUE(REQUIRE(read_to_end(file)) == std::string(100 * kBlockSize + 10, '\0').append("x"));
  EXPECT_EQ(REQUIRE(second_.get_attributes("file")).block_count, 1);
}

TEST_P(FileDataTest, TruncatedBytesNeverReappear) {
  File file = REQUIRE(first_.open("file", O_RDWR | O_CREAT));
  const std::string expected = std::string(5000, 'x') + std::string(5000, '\0');
  const std::vector<std::function<void()>> extensions = {
      [&] { REQUIRE(second_.set_attributes("file", {.size = 10000})); },
      [&] { REQUIRE(file.allocate({}, 0, 9000, 1000)); },
      [&] { REQUIRE(write_string(file, 9999, std::string(1, '\0'))); },
      [&] { REQUIRE(write_string(file, 6000, std::string(4000, '\0'))); },
  };
  for (size_t index = 0; index < extensions.size(); ++index) {
    ASSERT_OK(write_string(file, 0, std::string(20000, 'x')));
    ASSERT_OK(file.set_attributes({}, {.size = 5000}));
    extensions[index]();
    EXPECT_TRUE(REQUIRE(read_to_end(file)) == expected) << "extension " << index;
  }
}

TEST_P(FileDataTest, TruncateChecksFileType) {
  ASSERT_OK(first_.make_directory("directory"));
  ASSERT_OK(first_.make_node("fifo", S_IFIFO | 0644));
  EXPECT_ERRNO(first_.set_attributes("directory", {.size = 0}), EISDIR);
  EXPECT_ERRNO(first_.set_attributes("fifo", {.size = 0}), EINVAL);
}

TEST_P(FileDataTest, AllocateReservesBlocksThatReadAsZeros) {
  File file = REQUIRE(first_.open("file", O_RDWR | O_CREAT));
  ASSERT_OK(file.allocate({}, FALLOC_FL_KEEP_SIZE, 0, 1 << 20));
  EXPECT_EQ(REQUIRE(second_.get_attributes("file")).size, 0);
  ASSERT_OK(file.allocate({}, 0, 100, 1 << 20));
  ASSERT_OK(file.allocate({}, 0, 0, 10));
  const Attributes attributes = REQUIRE(second_.get_attributes("file"));
  EXPECT_EQ(attributes.size, 100 + (1 << 20));
  EXPECT_GE(attributes.block_count, 257);
  EXPECT_TRUE(REQUIRE(second_.read_file("file")) == std::string(attributes.size, '\0'));
  EXPECT_ERRNO(file.seek({}, 0, SEEK_DATA), ENXIO);
  EXPECT_EQ(REQUIRE(file.seek({}, 0, SEEK_HOLE)), 0);
  EXPECT_ERRNO(file.allocate({}, 0, 0, 0), EINVAL);
  EXPECT_ERRNO(file.allocate({}, FALLOC_FL_COLLAPSE_RANGE, 0, kBlockSize), EOPNOTSUPP);
}

TEST_P(FileDataTest, PunchedRangeIsZeroAndFreesWholeBlocks) {
  std::string expected = generate_content(1, 10 * kBlockSize);
  ASSERT_OK(first_.write_file("file", expected));
  File file = REQUIRE(first_.open("file", O_RDWR));
  ASSERT_OK(file.allocate({}, kPunchHole, kBlockSize + 1, 4 * kBlockSize));
  expected.replace(kBlockSize + 1, 4 * kBlockSize, 4 * kBlockSize, '\0');
  ASSERT_OK(file.allocate({}, kPunchHole, 10, 10));
  expected.replace(10, 10, 10, '\0');
  ASSERT_OK(file.allocate({}, kPunchHole, 20 * kBlockSize, kBlockSize));
  EXPECT_TRUE(REQUIRE(second_.read_file("file")) == expected);
  EXPECT_EQ(REQUIRE(second_.get_attributes("file")).block_count, 7);
}

TEST_P(FileDataTest, SeekFindsDataAndHoles) {
  File file = REQUIRE(first_.open("file", O_RDWR | O_CREAT));
  EXPECT_ERRNO(file.seek({}, 0, SEEK_HOLE), ENXIO);
  ASSERT_OK(write_string(file, 2 * kBlockSize, std::string(2 * kBlockSize, 'x')));
  ASSERT_OK(write_string(file, 8 * kBlockSize, "x"));
  EXPECT_EQ(REQUIRE(file.seek({}, 5, SEEK_HOLE)), 5);
  EXPECT_EQ(REQUIRE(file.seek({}, 5, SEEK_DATA)), 2 * kBlockSize);
  EXPECT_EQ(REQUIRE(file.seek({}, 2 * kBlockSize + 5, SEEK_DATA)), 2 * kBlockSize + 5);
  EXPECT_EQ(REQUIRE(file.seek({}, 2 * kBlockSize + 5, SEEK_HOLE)), 4 * kBlockSize);
  EXPECT_EQ(REQUIRE(file.seek({}, 8 * kBlockSize, SEEK_HOLE)), 8 * kBlockSize + 1);
  EXPECT_ERRNO(file.seek({}, 8 * kBlockSize + 1, SEEK_DATA), ENXIO);
  ASSERT_OK(file.set_attributes({}, {.size = 20 * kBlockSize}));
  EXPECT_ERRNO(file.seek({}, 9 * kBlockSize, SEEK_DATA), ENXIO);
  EXPECT_ERRNO(file.seek({}, 0, SEEK_SET), EINVAL);
}

}  // namespace
}  // namespace poolfs::test
