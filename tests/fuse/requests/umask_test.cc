// The daemon applies the umask, without its group bits in a shared directory of a cache tree.
#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

class UmaskTest : public MultiUserTest {
 protected:
  // Returns the modes of a directory, a file, a FIFO and a file with the explicit mode 0600, which
  // kUser creates with `mask` in a new subdirectory of `parent` that has `directory_mode`.
  static std::string get_created_modes(const Path& parent, mode_t directory_mode, mode_t mask) {
    const Path directory = parent / fmt::format("{:o}.{:o}", directory_mode, mask);
    create_directory(directory);
    check_call(chown(directory.c_str(), 0, kSharedGroup), "chown");
    check_call(chmod(directory.c_str(), directory_mode), "chmod");
    const auto create_children = [&] {
      umask(mask);
      check_call(mkdir((directory / "directory").c_str(), 0777), "mkdir");
      check_call(mkfifo((directory / "fifo").c_str(), 0666), "mkfifo");
      open_file(directory / "file", O_WRONLY | O_CREAT, 0666);
      return try_open(directory / "private", O_WRONLY | O_CREAT, 0600);
    };
    EXPECT_EQ(run_as_user({kSharedGroup}, create_children), 0);
    const auto get_mode = [&](const char* name) {
      return get_status(directory / name).st_mode & ALLPERMS;
    };
    return fmt::format("{:o} {:o} {:o} {:o}", get_mode("directory"), get_mode("file"),
                       get_mode("fifo"), get_mode("private"));
  }
};

TEST_P(UmaskTest, GroupBitsAreIgnoredOnlyInASharedDirectoryOfACacheTree) {
  run_poolfs_checked({"cache", "create", second_ / "cache"});
  EXPECT_EQ(get_created_modes(first_ / "cache", 02775, 022), "2775 664 664 600");
  EXPECT_EQ(get_created_modes(first_ / "cache", 02770, 077), "2770 660 660 600");
  EXPECT_EQ(get_created_modes(first_ / "cache", 03775, 022), "2755 644 644 600");
  EXPECT_EQ(get_created_modes(first_ / "cache", 0775, 022), "755 644 644 600");
  EXPECT_EQ(get_created_modes(first_, 02775, 077), "2700 600 600 600");
}

POOLFS_INSTANTIATE_MOUNT_TEST(UmaskTest);

}  // namespace
}  // namespace poolfs::test
