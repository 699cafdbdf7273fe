#include "pool/mapped/mapped_pool.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "pool/mapped/dax_device.h"
#include "support/commands.h"
#include "support/paths.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class MappedPoolTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  fs::path path_ = directory_.get_path() / "pool";
};

TEST_F(MappedPoolTest, CreatedFileIsPrivateAllocatedAndSharedBetweenMappings) {
  constexpr uint64_t kSize = 2 * kHugePageSize + 4096;
  const auto first = REQUIRE(MappedPool::create_file(path_, kSize));
  struct stat status {};
  ASSERT_EQ(stat(path_.c_str(), &status), 0);
  EXPECT_EQ(status.st_size, kSize);
  EXPECT_GE(status.st_blocks * 512, kSize);
  EXPECT_EQ(status.st_mode & 0777, 0600);
  EXPECT_EQ(read_file(path_).find_first_not_of('\0'), std::string::npos);

  auto store = PoolOperation::make_store(PoolOffset{kSize - 16}, {1, 2});
  REQUIRE(first->get_memory().execute({&store, 1}));
  auto compare = PoolOperation::make_compare(store.offset, store.desired);
  EXPECT_EQ(REQUIRE(REQUIRE(open_pool(path_))->create_connection(0)->execute({&compare, 1}, {})),
            1);
}

TEST_F(MappedPoolTest, CreationKeepsAnExistingFile) {
  write_file(path_, "content");
  EXPECT_ERRNO(MappedPool::create_file(path_, 4096), EEXIST);
  EXPECT_EQ(read_file(path_), "content");
}

TEST_F(MappedPoolTest, CreationBeyondTheFreeSpaceLeavesNoFile) {
  const auto pool = MappedPool::create_file(path_, uint64_t{1} << 50);
  ASSERT_ERRNO(pool, ENOSPC);
  EXPECT_THAT(pool.error().message, HasSubstr(path_.string()));
  EXPECT_FALSE(fs::exists(path_));
}

TEST_F(MappedPoolTest, OpeningALargePoolTouchesNoPage) {
  write_file(path_, "");
  fs::resize_file(path_, uint64_t{512} << 30);
  EXPECT_EQ(REQUIRE(open_pool(path_))->get_size(), uint64_t{512} << 30);
  struct stat status {};
  ASSERT_EQ(stat(path_.c_str(), &status), 0);
  EXPECT_EQ(status.st_blocks, 0);
}

TEST_F(MappedPoolTest, RefusesWhatIsNoPool) {
  EXPECT_ERRNO(open_pool(path_), ENOENT);
  EXPECT_ERRNO(open_pool(directory_.get_path()), EISDIR);
  EXPECT_THAT(open_pool("/dev/null").error().message, HasSubstr("not a DAX device"));
  write_file(path_, "");
  EXPECT_THAT(open_pool(path_).error().message, HasSubstr("empty"));
  const fs::path fifo = directory_.get_path() / "fifo";
  ASSERT_EQ(mkfifo(fifo.c_str(), 0600), 0);
  EXPECT_ERRNO(open_pool(fifo), ENODEV);
}

TEST_F(MappedPoolTest, DetectsOtherUsers) {
  const auto pool = REQUIRE(MappedPool::create_file(path_, 4096));
  auto other_pool = REQUIRE(open_pool(path_));
  EXPECT_TRUE(REQUIRE(pool->is_open_elsewhere()));
  other_pool.reset();
  EXPECT_FALSE(REQUIRE(pool->is_open_elsewhere()));
}

// The directory has the layout of a DAX device in sysfs.
TEST_F(MappedPoolTest, ReadsDaxGeometry) {
  const fs::path& device = directory_.get_path();
  EXPECT_ERRNO(read_dax_geometry(device), ENODEV);
  fs::create_symlink("../../../bus/dax", device / "subsystem");
  EXPECT_ERRNO(read_dax_geometry(device), EIO);

  write_file(device / "size", "549757911040\n");
  write_file(device / "align", "1073741824\n");
  const DaxGeometry geometry = REQUIRE(read_dax_geometry(device));
  EXPECT_EQ(geometry.size, uint64_t{512} << 30);
  EXPECT_EQ(geometry.alignment, uint64_t{1} << 30);

  write_file(device / "size", "0\n");
  EXPECT_ERRNO(read_dax_geometry(device), EINVAL);
}

TEST_F(MappedPoolTest, MappingHasTheRequestedAlignment) {
  constexpr uint64_t kAlignment = uint64_t{1} << 30;
  const FileDescriptor file(memfd_create("test", MFD_CLOEXEC));
  const MemoryMapping mapping = REQUIRE(MemoryMapping::map_file(file.get(), 4096, kAlignment));
  EXPECT_EQ(reinterpret_cast<uintptr_t>(mapping.get_bytes().data()) % kAlignment, 0);
}

}  // namespace
}  // namespace poolfs::test
