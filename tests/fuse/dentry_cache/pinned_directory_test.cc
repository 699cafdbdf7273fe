// The kernel caches a directory's name only while no host can change it.
#include <sys/mount.h>

#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

class PinnedDirectoryTest : public ObservedMountTest {
 protected:
  void SetUp() override {
    ObservedMountTest::SetUp();
    if (IsSkipped()) return;
    cluster_ = &start_cluster({.host_count = 1});
    remote_ = cluster_->get_mount(0);
    local_ = observed_.emplace(*cluster_, GetParam(), false).get_path();
    run_poolfs_checked({"cache", "create", remote_ / "tree"});
    create_directory(remote_ / "tree/sub");
    write_file(remote_ / "tree/sub/file", "old");
  }

  // Returns the LOOKUPs of a repeated miss in `directory`.
  int count_lookups(const Path& directory) {
    for (int count = 0; count < 2; ++count) {
      observed_->take_request_counts();
      EXPECT_EQ(run_in_process([&] { return try_stat(local_ / directory / "missing"); }), ENOENT);
    }
    return observed_->take_request_counts()["lookup"];
  }

  // O_PATH sends no request for a cached name.
  int open_path(const Path& path) {
    return run_in_process([&] { return try_open(local_ / path, O_PATH); });
  }

  // Runs `action` between the pool's lookup of "sub" and the reply.
  void delay_lookup_reply(const std::function<void()>& action) {
    const auto hook = [this, action] {
      observed_->set_hook(0, "", nullptr);
      action();
    };
    observed_->set_hook(FUSE_LOOKUP, "sub", hook, ObservedMount::HookTime::kBeforeReply);
    EXPECT_EQ(open_path("tree/sub"), 0);
  }

  void replace_directory() {
    rename(remote_ / "tree/sub", remote_ / "tree/moved");
    create_directory(remote_ / "tree/sub");
    write_file(remote_ / "tree/sub/file", "new");
  }

  void expect_new_directory() {
    EXPECT_EQ(run_in_process([&] {
                publish_file(local_ / "tree/sub/result", "");
                return read_file(local_ / "tree/sub/file") == "new" ? 0 : 1;
              }),
              0);
    EXPECT_EQ(try_stat(remote_ / "tree/sub/result"), 0);
  }

  // Returns the result of `poolfs unpin`, once it no longer finds the killed host.
  ProcessResult unpin_as_only_host(const Path& path) {
    cluster_->kill_host(0);
    ProcessResult result;
    EXPECT_TRUE(wait_until([&] {
      result = run_poolfs({"unpin", local_ / path});
      return !has_error(result, "another host");
    }));
    return result;
  }

  static bool has_error(const ProcessResult& result, std::string_view text) {
    return result.exit_status == 1 && result.standard_error.find(text) != std::string::npos;
  }

  TestCluster* cluster_ = nullptr;
};

TEST_P(PinnedDirectoryTest, MuchUsedDirectoryIsNotCachedWithoutAPin) {
  for (int count = 0; count < 20; ++count) EXPECT_EQ(count_lookups("tree/sub"), 3);
  remove_all(remote_ / "tree/sub");
  EXPECT_EQ(open_path("tree/sub"), ENOENT);
}

TEST_P(PinnedDirectoryTest, LateReplyDoesNotRestoreAnOldName) {
  run_poolfs_checked({"pin", remote_ / "tree"});
  delay_lookup_reply([&] {
    replace_directory();
    EXPECT_EQ(open_path("tree/moved/file"), 0);
  });
  expect_new_directory();
}

// The late reply moves the kernel's entry, and another thread could then give it a timeout.
TEST_P(PinnedDirectoryTest, NodeOfALateReplyIsNotCachedUnderANewName) {
  run_poolfs_checked({"pin", remote_ / "tree"});
  delay_lookup_reply([&] {
    replace_directory();
    run_poolfs_checked({"pin", remote_ / "tree/moved"});
    EXPECT_EQ(count_lookups("tree/moved"), 2);
  });
  expect_new_directory();
}

TEST_P(PinnedDirectoryTest, PinCoversTheRequestedLevels) {
  create_directories(remote_ / "tree/sub/a/b");
  create_directory(remote_ / "outside");
  create_directory_symlink(Path("../outside"), remote_ / "tree/link");
  run_poolfs_checked({"pin", "--depth", "1", remote_ / "tree/"});
  EXPECT_EQ(count_lookups("tree/sub/a/b"), 3);
  run_poolfs_checked({"pin", "--recursive", remote_ / "tree"});
  EXPECT_EQ(count_lookups("tree/sub/a/b"), 1);
  EXPECT_EQ(count_lookups("outside"), 2);
}

TEST_P(PinnedDirectoryTest, PruneLeavesAPinnedDirectoryWithoutAnError) {
  run_poolfs_checked({"cache", "create", "--independent", remote_ / "cache"});
  for (const char* path : {"cache/pinned", "cache/plain"}) {
    create_directory(remote_ / path);
    publish_file(remote_ / path / "entry", "content");
  }
  run_poolfs_checked({"pin", remote_ / "cache/pinned"});
  const ProcessResult result = run_poolfs({"prune", remote_ / "cache", "--max-size", "0"});
  EXPECT_EQ(result.exit_status, 0);
  EXPECT_EQ(result.standard_error, "");
  EXPECT_TRUE(std::filesystem::is_empty(remote_ / "cache/pinned"));
  EXPECT_EQ(open_path("cache/plain"), ENOENT);
}

TEST_P(PinnedDirectoryTest, UnpinNeedsTheOtherHostsUnmountedAndDropsTheCachedNames) {
  run_poolfs_checked({"pin", remote_ / "tree/sub"});
  EXPECT_TRUE(has_error(run_poolfs({"unpin", local_ / "tree"}), "another host"));
  EXPECT_EQ(count_lookups("tree/sub"), 1);
  EXPECT_EQ(unpin_as_only_host("tree/").standard_error, "");
  cluster_->restart_host(0);
  replace_directory();
  expect_new_directory();
  rename(remote_ / "tree", remote_ / "other");
  EXPECT_EQ(open_path("tree"), ENOENT);
}

TEST_P(PinnedDirectoryTest, UnpinOfTheRootDropsEveryCachedName) {
  run_poolfs_checked({"pin", remote_ / "tree/sub"});
  EXPECT_EQ(count_lookups("tree/sub"), 1);
  EXPECT_EQ(unpin_as_only_host(".").standard_error, "");
  EXPECT_EQ(count_lookups("tree/sub"), 3);
  run_poolfs_checked({"pin", local_ / "tree/sub"});
  EXPECT_EQ(count_lookups("tree/sub"), 1);
}

TEST_P(PinnedDirectoryTest, UnpinIsRefusedWhileAReplyIsUnprocessed) {
  EXPECT_EQ(open_path("tree/sub"), 0);
  run_poolfs_checked({"pin", remote_ / "tree/sub"});
  delay_lookup_reply([&] { EXPECT_TRUE(has_error(unpin_as_only_host("tree/sub"), "in use")); });
}

TEST_P(PinnedDirectoryTest, RefusedUnpinKeepsPathsAndMounts) {
  run_poolfs_checked({"pin", remote_ / "tree/sub"});
  const Path tree = local_ / "tree";
  const FileDescriptor directory = open_file(tree, O_PATH);
  EXPECT_TRUE(has_error(unpin_as_only_host("tree"), "in use"));
  EXPECT_EQ(read_symlink(Path("/proc/self/fd") / std::to_string(directory.get())), tree);
  EXPECT_EQ(run_in_process([&] {
              check_call(unshare(CLONE_NEWNS), "unshare");
              check_call(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "mount");
              check_call(mount("tmpfs", (tree / "sub").c_str(), "tmpfs", 0, nullptr), "mount");
              return has_error(run_poolfs({"unpin", tree}), "tree/sub is a mount point") ? 0 : 1;
            }),
            0);
}

POOLFS_INSTANTIATE_MOUNT_TEST(PinnedDirectoryTest);

// A daemon thread can pause between its lookup in the pool and its choice of the node.
TEST(PinnedNodeTest, DelayedLookupNeitherMovesNorPinsANode) {
  using Clock = fuse::DentryMirror::Clock;
  fuse::NodeTable nodes({.inode = kRootInode, .mode = S_IFDIR});
  fuse::DentryMirror tree(nodes);
  const Clock::time_point start_time = Clock::now();
  const auto bind_name = [&](const char* name, bool is_pinned) {
    return tree.bind_directory({FUSE_ROOT_ID, name},
                               {.inode = InodeNumber{2}, .mode = S_IFDIR, .is_pinned = is_pinned},
                               {}, start_time, 0);
  };
  const fuse::DentryMirror::Binding pinned = bind_name("new", true);
  EXPECT_TRUE(pinned.is_pinned);
  EXPECT_NE(bind_name("old", false).node_id, pinned.node_id);
  tree.begin_unpin();
  EXPECT_FALSE(bind_name("new", true).is_pinned);
  tree.end_unpin();
  EXPECT_FALSE(bind_name("new", true).is_pinned);
}

}  // namespace
}  // namespace poolfs::test
