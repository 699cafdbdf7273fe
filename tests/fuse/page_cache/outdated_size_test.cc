// Shrunk sequences of the comparison with tmpfs, in which another host has changed a file's size.
#include <sys/mman.h>

#include "fuse/fixtures.h"
#include "support/asynchronous_io.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

class OutdatedSizeTest : public TwoMountTest {
 protected:
  // Opens a new file of four bytes on the first host.
  FileDescriptor open_log(int flags = 0) {
    write_file(second_ / "log", "old;");
    return open_file(first_ / "log", O_RDWR | flags);
  }

  void write_remotely(off_t offset, std::string_view data) {
    write_range(open_file(second_ / "log", O_WRONLY), offset, data);
  }
};
POOLFS_INSTANTIATE_MOUNT_TEST(OutdatedSizeTest);

TEST_P(OutdatedSizeTest, LockUpdatesTheSizeOfAFileThatWasMappedBeforeItsLastClose) {
  EXPECT_EQ(Mapping(open_log(), 4, PROT_READ, MAP_PRIVATE).get_content(), "old;");
  // The mapping lock of the second host's page fault succeeds only after the first host's RELEASE.
  EXPECT_EQ(Mapping(open_file(second_ / "log", O_RDWR), 4, PROT_READ, MAP_PRIVATE).get_content(),
            "old;");
  const FileDescriptor file = open_file(first_ / "log", O_WRONLY | O_APPEND);
  write_remotely(4, "remote;");
  set_lock(file, LockKind::kFlock, F_WRLCK);
  write_all(file, "new;");
  EXPECT_EQ(lseek(file.get(), 0, SEEK_CUR), 15);
}

TEST_P(OutdatedSizeTest, FstatGivesTheKernelTheSizeZeroRightAfterATruncatingOpen) {
  const FileDescriptor file = open_log(O_TRUNC | O_APPEND);
  write_all(file, "local;");
  resize_file(second_ / "log", 0);
  EXPECT_EQ(get_status(file).st_size, 0);
  write_all(file, "new;");
  EXPECT_EQ(lseek(file.get(), 0, SEEK_CUR), 4);
}

TEST_P(OutdatedSizeTest, IoUringAppendDoesNotFillAHoleOfAnotherHost) {
  write_file(second_ / "log", "");
  const FileDescriptor file = open_file(first_ / "log", O_RDWR);
  write_remotely(kMebibyte, "remote;");
  const auto append = [&] {
    return write_through(IoInterface::kIoUring, file, 0, "new;", RWF_APPEND);
  };
  const int64_t result = append();
  EXPECT_EQ(result == -EAGAIN ? append() : result, 4);
  EXPECT_EQ(read_range(file, kMebibyte, 100), "remote;new;");
}

// The order in which the parts of the write arrive varies, hence the repetitions.
TEST_P(OutdatedSizeTest, LargeAppendKeepsItsOrderAfterAnotherHostHasTruncatedTheFile) {
  const std::string content = generate_content(0, kMebibyte + 2 * kPageSize);
  for (int round = 0; round < 40; ++round) {
    const IoInterface interface = round % 2 == 0 ? IoInterface::kAio : IoInterface::kIoUring;
    const FileDescriptor file = open_log();
    write_range(file, 100'000, "x");
    resize_file(second_ / "log", 4);
    set_lock(file, LockKind::kFlock, F_RDLCK);
    write_remotely(4, "remote;");
    int64_t result = write_through(interface, file, 0, content, RWF_APPEND);
    if (result == -EAGAIN && interface == IoInterface::kIoUring) {
      result = write_through(interface, file, 0, content, RWF_APPEND);
    }
    ASSERT_EQ(result, std::ssize(content)) << "round " << round;
    ASSERT_TRUE(read_file(second_ / "log") == "old;remote;" + content) << "round " << round;
  }
}

TEST_P(OutdatedSizeTest, AioWriteAtAFormerSizeSucceedsAfterALookup) {
  for (const int open_flags : {0, O_APPEND}) {
    if (open_flags != 0 && !is_kernel_at_least(6, 9)) continue;  // RWF_NOAPPEND.
    const FileDescriptor file = open_log(open_flags);
    write_remotely(4, "remote;");
    get_status(first_ / "log");
    EXPECT_EQ(write_through(IoInterface::kAio, file, 4, "RE", open_flags != 0 ? kRwfNoAppend : 0),
              2);
    EXPECT_EQ(read_file(second_ / "log"), "old;REmote;");
  }
}

TEST_P(OutdatedSizeTest, IoUringWriteWithoutAppendSucceedsBetweenTwoSizes) {
  const FileDescriptor file = open_log(O_APPEND);
  write_remotely(4, "remote;");
  get_status(file);
  const bool is_supported = is_kernel_at_least(6, 9);
  EXPECT_EQ(write_through(IoInterface::kIoUring, file, 6, "MO", kRwfNoAppend),
            is_supported ? 2 : -EOPNOTSUPP);
  EXPECT_EQ(read_file(second_ / "log"), is_supported ? "old;reMOte;" : "old;remote;");
}

}  // namespace
}  // namespace poolfs::test
