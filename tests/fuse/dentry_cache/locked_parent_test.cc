// A call that holds the lock of a moved directory must not wait for that of its new parent, whose
// holder can be a rename that waits for the former.
#include <sys/xattr.h>

#include <csignal>

#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

using LockedParentTest = ObservedMountTest;

TEST_P(LockedParentTest, SetxattrOfAMovedDirectorySucceeds) {
  start_hosts({}, /*should_allow_other=*/true);
  create_directories(remote_ / "old/directory");
  create_directory(remote_ / "new");
  ForkedProcess setter([&] {
    const FileDescriptor directory = open_file(local_ / "old/directory", O_RDONLY);
    raise(SIGSTOP);
    return get_call_errno(fsetxattr(directory.get(), "user.state", "x", 1, 0));
  });
  ASSERT_TRUE(wait_until([&] { return setter.read_state() == 'T'; }));
  std::atomic<int> result = -1;
  const auto move_and_set = [&] {
    std::filesystem::rename(remote_ / "old/directory", remote_ / "new/directory");
    setter.send_signal(SIGCONT);
    result = setter.wait_for_exit();
  };
  // The caller of mkdir() holds the lock of `new`.
  observed_->set_hook(FUSE_MKDIR, "", move_and_set, ObservedMount::HookTime::kBeforeReply);
  EXPECT_EQ(run_in_process([&] { return mkdir((local_ / "new/other").c_str(), 0755); }), 0);
  EXPECT_EQ(result, 0);
}

POOLFS_INSTANTIATE_MOUNT_TEST(LockedParentTest);

}  // namespace
}  // namespace poolfs::test
