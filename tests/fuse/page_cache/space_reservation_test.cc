// fallocate() and page faults reserve space, so that no confirmed write or store is lost.
#include <gmock/gmock.h>

#include <csignal>
#include <random>

#include "fuse/small_pool.h"
#include "support/shared_mapping.h"

namespace poolfs::test {
namespace {

constexpr off_t kFileSize = 2 * kMebibyte;

std::vector<off_t> shuffle_page_offsets(off_t file_size, int seed) {
  std::vector<off_t> offsets;
  for (off_t offset = 0; offset < file_size; offset += kPageSize) offsets.push_back(offset);
  std::ranges::shuffle(offsets, std::mt19937(seed));
  return offsets;
}

class FallocateTest : public SmallPoolTest {
 protected:
  // Writes to each block of `kFileSize` reserved bytes through `mount`, on a full pool.
  void expect_reserved_writes_succeed(int mode, const Path& mount) {
    ASSERT_EQ(fallocate(open_file(first_ / "file", O_WRONLY | O_CREAT).get(), mode, 0, kFileSize),
              0);
    fill_pool();
    const FileDescriptor file = open_file(mount / "file", O_WRONLY);
    std::string expected(kFileSize, '\0');
    for (const off_t offset : shuffle_page_offsets(kFileSize, 1)) {
      // Every other write covers only the end of its block.
      const off_t size = offset / kPageSize % 2 == 0 ? kPageSize : 100;
      const off_t start = offset + kPageSize - size;
      expected.replace(start, size, size, static_cast<char>('a' + offset / kPageSize % 26));
      ASSERT_EQ(get_call_errno(pwrite(file.get(), &expected[start], size, start)), 0)
          << "at offset " << start;
      if (offset % (64 * kPageSize) == 0) fill_pool();
    }
    EXPECT_TRUE(read_file(second_ / "file") == expected);
  }
};

TEST_P(FallocateTest, RequestBeyondTheFreeSpaceFailsAndChangesNothing) {
  write_file(first_ / "file", "content");
  const FileDescriptor file = open_file(first_ / "file", O_WRONLY);
  const struct stat before = get_status(file);
  const off_t free_size = get_free_size();
  for (const int mode : {0, FALLOC_FL_KEEP_SIZE}) {
    for (const off_t size : {free_size + kMebibyte, 5 * 1024 * kMebibyte}) {
      SCOPED_TRACE(fmt::format("mode {}, size {}", mode, size));
      ASSERT_EQ(get_call_errno(fallocate(file.get(), mode, 0, size)), ENOSPC);
      EXPECT_EQ(read_file(second_ / "file"), "content");
      EXPECT_EQ(get_status(second_ / "file").st_blocks, before.st_blocks);
      EXPECT_TRUE(wait_until([&] { return get_free_size() >= free_size; }));
    }
  }
}

TEST_P(FallocateTest, ReservationIsCountedAndEndsWithTheFile) {
  const off_t free_size = get_free_size();
  for (const int mode : {0, FALLOC_FL_KEEP_SIZE}) {
    SCOPED_TRACE(fmt::format("mode {}", mode));
    constexpr off_t kSize = 20 * kMebibyte;
    ASSERT_EQ(fallocate(open_file(first_ / "file", O_WRONLY | O_CREAT).get(), mode, 0, kSize), 0);
    EXPECT_EQ(get_status(second_ / "file").st_size, mode == 0 ? kSize : 0);
    EXPECT_GE(get_status(second_ / "file").st_blocks * 512, kSize);
    EXPECT_LE(get_free_size(), free_size - kSize + kMebibyte);
    // The range is already reserved, and the pool has no room for it twice.
    EXPECT_EQ(fallocate(open_file(second_ / "file", O_WRONLY).get(), mode, 0, kSize), 0);
    remove(first_ / "file");
    EXPECT_TRUE(wait_until([&] { return get_free_size() >= free_size - kMebibyte; }));
  }
}

TEST_P(FallocateTest, ReservedBlocksReadAsZerosAndKeepExistingData) {
  // Every free block then holds bytes of a removed file.
  fill_pool_except(4 * kFileSize);
  for (const int mode : {0, FALLOC_FL_KEEP_SIZE}) {
    const std::string name = fmt::format("file{}", mode);
    const FileDescriptor file = open_file(first_ / name, O_WRONLY | O_CREAT);
    std::string expected(kFileSize, '\0');
    for (const off_t offset : {off_t{1}, 5 * kPageSize - 2}) {
      write_range(file, offset, "data");
      expected.replace(offset, 4, "data");
    }
    ASSERT_EQ(fallocate(file.get(), mode, 0, kFileSize), 0);
    ASSERT_EQ(ftruncate(file.get(), kFileSize), 0);
    EXPECT_TRUE(read_file(second_ / name) == expected) << "mode " << mode;
  }
}

TEST_P(FallocateTest, WritesToReservedBlocksSucceedOnAFullPool) {
  expect_reserved_writes_succeed(0, first_);
}

TEST_P(FallocateTest, WritesOfAnotherHostToReservedBlocksSucceedOnAFullPool) {
  expect_reserved_writes_succeed(0, second_);
}

TEST_P(FallocateTest, WritesToReservedBlocksBeyondTheSizeSucceedOnAFullPool) {
  expect_reserved_writes_succeed(FALLOC_FL_KEEP_SIZE, first_);
}

TEST_P(FallocateTest, LargeAppendsToReservedBlocksSucceedOnAFullPool) {
  const FileDescriptor file = open_file(first_ / "file", O_WRONLY | O_CREAT | O_APPEND);
  ASSERT_EQ(fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, kFileSize), 0);
  fill_pool();
  const std::string content(kFileSize, 'a');
  write_all(file, content);
  EXPECT_TRUE(read_file(second_ / "file") == content);
}

POOLFS_INSTANTIATE_MOUNT_TEST(FallocateTest);

class MappedSpaceTest : public SmallPoolTest {
 protected:
  // Stores to each page in random order, and expects exactly the stores that raised no SIGBUS to
  // be saved. Returns their number.
  int store_to_pages(const SharedMapping& mapping, int round) {
    const off_t size = mapping.get_content().size();
    const char value = static_cast<char>('a' + round);
    std::string expected = read_file(second_ / "file");
    int store_count = 0;
    int error_count = 0;
    for (const off_t offset : shuffle_page_offsets(size, round)) {
      if (mapping.try_store(offset + round, value) != 0) continue;
      expected[offset + round] = value;
      // Write-back in small steps fragments the file.
      if (++store_count % 16 == 0 && mapping.try_sync() != 0) ++error_count;
    }
    EXPECT_EQ(error_count, 0);
    EXPECT_EQ(mapping.try_sync(), 0);
    EXPECT_TRUE(read_file(second_ / "file") == expected) << "in round " << round;
    return store_count;
  }

  FileDescriptor create_sparse_file(off_t size) {
    FileDescriptor file = open_file(first_ / "file", O_RDWR | O_CREAT);
    check_call(ftruncate(file.get(), size), "ftruncate");
    return file;
  }

  // Loads from each page, fills the pool, and expects repeated stores to be saved.
  void expect_faulted_pages_stay_writable(const FileDescriptor& file) {
    const SharedMapping mapping(file, kFileSize);
    for (const off_t offset : shuffle_page_offsets(kFileSize, 0)) mapping.load_byte(offset);
    for (int round = 0; round < 3; ++round) {
      fill_pool();
      EXPECT_EQ(store_to_pages(mapping, round), kFileSize / kPageSize);
    }
  }

  // Links a program of 20 MiB into the first mount.
  ProcessResult link_program() {
    const TemporaryDirectory directory;
    write_file(directory.get_path() / "main.c", R"(
      char data[20 << 20] = {1, [(20 << 20) - 1] = 2};
      int main(void) { return data[0] + data[sizeof(data) - 1] == 3 ? 0 : 1; })");
    return run_shell(R"(ulimit -c 0; gcc -fuse-ld=mold "$1/main.c" -o "$2/program")",
                     {directory.get_path(), first_});
  }
};

TEST_P(MappedSpaceTest, StoreBeyondTheFreeSpaceRaisesSigbusAndAllOthersAreSaved) {
  if (!check_shared_mapping_support(first_)) return;
  const SharedMapping mapping(create_sparse_file(2 * kFileSize), 2 * kFileSize);
  fill_pool_except(kFileSize);
  EXPECT_THAT(store_to_pages(mapping, 0),
              testing::AllOf(testing::Gt(0), testing::Lt(2 * kFileSize / kPageSize)));
}

TEST_P(MappedSpaceTest, StoreToAHoleOnAFullPoolRaisesSigbusUntilSpaceIsFree) {
  if (!check_shared_mapping_support(first_)) return;
  const SharedMapping mapping(create_sparse_file(kFileSize), kFileSize);
  fill_pool();
  EXPECT_EQ(mapping.try_store(0, 'a'), SIGBUS);
  remove(first_ / "filler");
  EXPECT_TRUE(wait_until([&] { return get_free_size() > kPoolSize / 2; }));
  EXPECT_EQ(store_to_pages(mapping, 1), kFileSize / kPageSize);
}

TEST_P(MappedSpaceTest, FaultedHolesStayWritableOnAFullPool) {
  if (!check_shared_mapping_support(first_)) return;
  expect_faulted_pages_stay_writable(create_sparse_file(kFileSize));
}

TEST_P(MappedSpaceTest, FaultedDataStaysWritableOnAFullPool) {
  if (!check_shared_mapping_support(first_)) return;
  write_file(first_ / "file", std::string(kFileSize, '.'));
  expect_faulted_pages_stay_writable(open_file(first_ / "file", O_RDWR));
}

TEST_P(MappedSpaceTest, AllocatedFileCanBeFaultedInOnAFullPool) {
  if (!check_shared_mapping_support(first_)) return;
  const FileDescriptor file = open_file(first_ / "file", O_RDWR | O_CREAT);
  ASSERT_EQ(posix_fallocate(file.get(), 0, kFileSize), 0);
  fill_data_heap();
  EXPECT_EQ(store_to_pages(SharedMapping(file, kFileSize), 0), kFileSize / kPageSize);
}

// The mapping lock takes a record.
TEST_P(MappedSpaceTest, StoreFailsAtItsFaultIfNoRecordIsFree) {
  if (!check_shared_mapping_support(first_)) return;
  const FileDescriptor file = open_file(first_ / "file", O_RDWR | O_CREAT);
  ASSERT_EQ(posix_fallocate(file.get(), 0, kFileSize), 0);
  fill_pool();
  // This checks that exactly the stores without SIGBUS are saved.
  store_to_pages(SharedMapping(file, kFileSize), 0);
}

TEST_P(MappedSpaceTest, HolesThatWereCachedBeforeTheWritableOpenLoseNoStore) {
  if (!check_shared_mapping_support(first_)) return;
  create_sparse_file(kFileSize);
  cluster_->wait_for_open_file_count(0);  // Beside an O_RDWR handle, a load reserves a block.
  const Mapping reader(open_file(first_ / "file", O_RDONLY), kFileSize, PROT_READ, MAP_SHARED);
  ASSERT_EQ(reader.get_content().find_first_not_of('\0'), std::string_view::npos);
  fill_pool();
  const SharedMapping mapping(open_file(first_ / "file", O_RDWR), kFileSize);
  EXPECT_LT(store_to_pages(mapping, 0), kFileSize / kPageSize);
}

TEST_P(MappedSpaceTest, HolesThatAnotherHostPunchesIntoFaultedPagesLoseNoStore) {
  if (!check_shared_mapping_support(first_)) return;
  const SharedMapping mapping(create_sparse_file(kFileSize), kFileSize);
  EXPECT_EQ(store_to_pages(mapping, 0), kFileSize / kPageSize);
  ASSERT_EQ(fallocate(open_file(second_ / "file", O_WRONLY).get(),
                      FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kFileSize),
            0);
  fill_pool();
  open_file(first_ / "file", O_RDONLY);  // Drops the outdated pages.
  store_to_pages(mapping, 1);
}

TEST_P(MappedSpaceTest, MoldFailsIfItsOutputDoesNotFit) {
  fill_pool_except(4 * kMebibyte);
  const ProcessResult result = link_program();
  EXPECT_NE(result.exit_status, 0);
  EXPECT_THAT(result.standard_error, testing::HasSubstr("mold: "));
}

TEST_P(MappedSpaceTest, ProgramThatMoldLinkedRunsOnAnotherHost) {
  if (!check_shared_mapping_support(first_)) return;
  const ProcessResult result = link_program();
  ASSERT_EQ(result.exit_status, 0) << result.standard_error;
  EXPECT_EQ(run_shell(R"("$1/program")", {second_}).exit_status, 0);
}

POOLFS_INSTANTIATE_MOUNT_TEST(MappedSpaceTest);

}  // namespace
}  // namespace poolfs::test
