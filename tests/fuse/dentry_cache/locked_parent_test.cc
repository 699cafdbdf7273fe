// A call that holds the lock of a moved directory must not wait for that of its new parent, whose
// holder can be a rename that waits for the former.
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/xattr.h>

#include <csignal>

#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

class LockedParentTest : public ObservedMountTest {
 protected:
  // Runs `prepare_move` and then `call` on a descriptor of old/directory, while `new` is locked.
  // Returns the errno of `call`.
  int run_beside_locked_parent(const std::function<void()>& prepare_move,
                               const std::function<int(int)>& call) {
    start_hosts({}, /*should_allow_other=*/true);
    create_directories(remote_ / "old/directory");
    create_directory(remote_ / "new");
    ForkedProcess caller([&] {
      const FileDescriptor directory = open_file(local_ / "old/directory", O_RDONLY);
      raise(SIGSTOP);
      return get_call_errno(call(directory.get()));
    });
    EXPECT_TRUE(wait_until([&] { return caller.read_state() == 'T'; }));
    std::atomic<int> result = -1;
    const auto run_call = [&] {
      prepare_move();
      caller.send_signal(SIGCONT);
      result = caller.wait_for_exit();
    };
    // The caller of symlink() holds the lock of `new`.
    observed_->set_hook(FUSE_SYMLINK, "", run_call, ObservedMount::HookTime::kBeforeReply);
    EXPECT_EQ(run_in_process([&] { return symlink("target", (local_ / "new/link").c_str()); }), 0);
    return result;
  }

  void move_directory() const {
    std::filesystem::rename(remote_ / "old/directory", remote_ / "new/directory");
  }

  void expect_creation_succeeds(const std::function<int(int)>& create_child) {
    const auto move_at_lookup = [this] {
      observed_->set_hook(FUSE_LOOKUP, "child", [this] {
        observed_->set_hook(0, "", nullptr);
        move_directory();
      });
    };
    EXPECT_EQ(run_beside_locked_parent(move_at_lookup, create_child), 0);
    EXPECT_TRUE(exists(remote_ / "new/directory/child"));
  }
};

TEST_P(LockedParentTest, SetxattrOfAMovedDirectorySucceeds) {
  const auto set_attribute = [](int directory) {
    return fsetxattr(directory, "user.state", "x", 1, 0);
  };
  EXPECT_EQ(run_beside_locked_parent([this] { move_directory(); }, set_attribute), 0);
}

TEST_P(LockedParentTest, MkdirInADirectoryThatIsMovedAfterItsLockSucceeds) {
  expect_creation_succeeds([](int directory) { return mkdirat(directory, "child", 0755); });
}

TEST_P(LockedParentTest, BindInADirectoryThatIsMovedAfterItsLockSucceeds) {
  expect_creation_succeeds([](int directory) {
    sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
    fmt::format_to(address.sun_path, "/proc/self/fd/{}/child", directory);
    return bind(socket(AF_UNIX, SOCK_STREAM, 0), reinterpret_cast<sockaddr*>(&address),
                sizeof(address));
  });
}

POOLFS_INSTANTIATE_MOUNT_TEST(LockedParentTest);

}  // namespace
}  // namespace poolfs::test
