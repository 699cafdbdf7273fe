// O_TMPFILE, and linkat() of such a file.
#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

using UnnamedFileTest = TwoMountTest;

int try_link(const FileDescriptor& file, const Path& target) {
  const std::string source = fmt::format("/proc/self/fd/{}", file.get());
  return get_call_errno(
      linkat(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), AT_SYMLINK_FOLLOW));
}

TEST_P(UnnamedFileTest, LinkPublishesTheFile) {
  write_file(second_ / "existing", "old");
  {
    const FileDescriptor file = open_file(first_, O_TMPFILE | O_RDWR, 0600);
    write_all(file, "content");
    reclaim_orphans(second_);
    EXPECT_EQ(get_status(file).st_nlink, 0);
    EXPECT_EQ(read_range(file, 0, 100), "content");
    EXPECT_EQ(try_link(file, first_ / "existing"), EEXIST);
    ASSERT_EQ(try_link(file, first_ / "file"), 0);
    write_all(file, " appended");
  }
  reclaim_orphans(second_);
  EXPECT_EQ(read_file(second_ / "file"), "content appended");
  EXPECT_EQ(get_status(second_ / "file").st_nlink, 1);
  EXPECT_EQ(get_status(second_ / "file").st_mode, S_IFREG | 0600);
}

TEST_P(UnnamedFileTest, ExclusiveOrUnlinkedFileCannotBeLinked) {
  EXPECT_EQ(try_link(open_file(first_, O_TMPFILE | O_WRONLY | O_EXCL), first_ / "file"), ENOENT);
  const FileDescriptor file = open_file(first_, O_TMPFILE | O_WRONLY);
  ASSERT_EQ(try_link(file, first_ / "file"), 0);
  check_call(unlink((second_ / "file").c_str()), "unlink");
  EXPECT_EQ(try_link(file, first_ / "file"), ENOENT);
}

// The cluster's final fsck compares the tree's usage with its files.
TEST_P(UnnamedFileTest, LinkCrossesTheBoundaryOfACacheTree) {
  const Path cache = first_ / "cache";
  run_poolfs_checked({"cache", "create", cache, "--max-size", "50%"});
  for (const auto& [directory, name] : std::initializer_list<std::pair<Path, std::string>>{
           {cache, "cache/inside"}, {cache, "exported"}, {first_, "cache/imported"}}) {
    const FileDescriptor file = open_file(directory, O_TMPFILE | O_WRONLY);
    write_all(file, name);
    ASSERT_EQ(try_link(file, first_ / name), 0);
    EXPECT_EQ(read_file(second_ / name), name);
  }
}

POOLFS_INSTANTIATE_MOUNT_TEST(UnnamedFileTest);

}  // namespace
}  // namespace poolfs::test
