// What the kernel caches (R12), measured by the requests that reach the daemon.

#include <sys/mount.h>

#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

using RequestCounts = ObservedMount::RequestCounts;

class KernelCacheTest : public ObservedMountTest {
 protected:
  void SetUp() override {
    ObservedMountTest::SetUp();
    if (IsSkipped()) return;
    const Path base = base_.get_path();
    create_directories(base / "usr/include/private");
    write_file(base / "usr/include/header", "declarations");
    write_file(base / "usr/include/private/secret", "key");
    chmod((base / "usr/include/private").c_str(), 0700);
    create_symlink("header", base / "usr/include/link");
    write_file(base / "usr/mutable", "old");
    start_hosts({"--base", base, "--seal", "usr/include"}, allows_other_users());
  }

  virtual bool allows_other_users() const { return false; }

  RequestCounts count_requests(const std::function<void()>& action) {
    observed_->take_request_counts();
    EXPECT_EQ(run_in_process([&] {
                action();
                return 0;
              }),
              0);
    return observed_->take_request_counts();
  }

  RequestCounts count_repeated_requests(const std::function<void()>& action) {
    // Reading an inode makes the kernel refresh its access time once, in the second run.
    count_requests(action);
    count_requests(action);
    return count_requests(action);
  }

  void expect_local_content(const Path& path, const std::string& expected) {
    EXPECT_EQ(run_in_process([&] {
                const bool is_equal = read_file(local_ / path) == expected &&
                                      file_size(local_ / path) == expected.size();
                return is_equal ? 0 : 1;
              }),
              0)
        << path << " should hold " << expected;
  }

  // Uses a descriptor, since the lookup of a path would refresh any cached attributes.
  void expect_mode_change_is_visible(const Path& path) {
    const mode_t new_mode = get_status(remote_ / path).st_mode ^ S_IWOTH;
    observed_->set_hook(FUSE_LOOKUP, "trigger",
                        [this, path, new_mode] { chmod((remote_ / path).c_str(), new_mode); });
    EXPECT_EQ(run_in_process([&] {
                const FileDescriptor file = open_file(local_ / path, O_RDONLY);
                struct stat status {};
                fstat(file.get(), &status);
                try_stat(local_ / "trigger");
                return fstat(file.get(), &status) == 0 && status.st_mode == new_mode ? 0 : 1;
              }),
              0)
        << path << " has a stale mode";
  }

  TemporaryDirectory base_;
};

TEST_P(KernelCacheTest, SealedSubtreeNeedsOnlyOpenAndCloseRequests) {
  const Path sealed = local_ / "usr/include";
  EXPECT_EQ(count_repeated_requests([&] {
              get_status(sealed / "header");
              try_stat(sealed / "missing");
              if (read_file(sealed / read_symlink(sealed / "link")) != "declarations") abort();
              if (std::distance(std::filesystem::directory_iterator(sealed), {}) != 3) abort();
            }),
            (RequestCounts{{"open", 1}, {"flush", 1}, {"opendir", 1}}));
  EXPECT_EQ(try_open(remote_ / "usr/include/header", O_WRONLY), EROFS);
  EXPECT_EQ(try_open(remote_ / "usr/include/new", O_WRONLY | O_CREAT), EROFS);
}

TEST_P(KernelCacheTest, MutableStateIsNeverCached) {
  create_directory(remote_ / "directory");
  for (const char* content : {"first", "SECOND", "3rd"}) {
    expect_local_content("usr/mutable", read_file(remote_ / "usr/mutable"));
    write_file(remote_ / "usr/mutable", content);
    expect_local_content("usr/mutable", content);
    expect_mode_change_is_visible("usr/mutable");
    expect_mode_change_is_visible("directory");
    EXPECT_EQ(run_in_process([&] { return try_stat(local_ / "usr/new"); }), ENOENT);
    publish_file(remote_ / "usr/new", "published");
    expect_local_content("usr/new", "published");
    publish_file(remote_ / "usr/new", content);
    expect_local_content("usr/new", content);
    remove(remote_ / "usr/new");
  }
}

TEST_P(KernelCacheTest, OpenDescriptorSeesLaterWritesOfAnotherHost) {
  observed_->set_hook(FUSE_LOOKUP, "trigger",
                      [this] { write_file(remote_ / "usr/mutable", "new"); });
  EXPECT_EQ(run_in_process([&] {
              const FileDescriptor file = open_file(local_ / "usr/mutable", O_RDONLY);
              const std::string before = read_range(file, 0, 10);
              try_stat(local_ / "trigger");
              // A cached read past the end of the file sends GETATTR, which drops stale pages.
              if (read_range(file, 0, 3) != "new") return 2;
              return before == "old" && read_range(file, 0, 10) == "new" ? 0 : 1;
            }),
            0);
}

TEST_P(KernelCacheTest, OpenDescriptorSeesLaterAttributesOfAnotherHost) {
  observed_->set_hook(FUSE_LOOKUP, "trigger", [this] { resize_file(remote_ / "usr/mutable", 42); });
  EXPECT_EQ(run_in_process([&] {
              const FileDescriptor file = open_file(local_ / "usr/mutable", O_RDONLY);
              struct stat status {};
              fstat(file.get(), &status);
              try_stat(local_ / "trigger");
              fstat(file.get(), &status);
              return static_cast<int>(status.st_size);
            }),
            42);
}

TEST_P(KernelCacheTest, PinningRemovesTheLookupsOfThePath) {
  create_directories(remote_ / "cache/shard");
  const Path shard = local_ / "cache/shard";
  const auto miss = [&] { try_open(shard / "missing", O_RDONLY); };
  EXPECT_EQ(count_repeated_requests(miss), (RequestCounts{{"lookup", 3}}));

  run_poolfs_checked({"pin", remote_ / "cache/shard/"});
  EXPECT_EQ(count_repeated_requests(miss), (RequestCounts{{"lookup", 1}}));
  EXPECT_EQ(
      count_requests([&] { publish_file(shard / "object", "content"); }),
      (RequestCounts{{"lookup", 3}, {"create", 1}, {"write", 1}, {"flush", 1}, {"rename", 1}}));
  EXPECT_EQ(count_requests([&] {
              const FileDescriptor file = open_file(shard / "object", O_RDONLY);
              read_range(file, 0, 100);
              futimens(file.get(), nullptr);
            }),
            (RequestCounts{{"lookup", 1}, {"open", 1}, {"read", 1}, {"setattr", 1}, {"flush", 1}}));
  EXPECT_EQ(get_call_errno(std::rename((remote_ / "cache").c_str(), (remote_ / "moved").c_str())),
            EBUSY);
}

class MultiUserKernelCacheTest : public KernelCacheTest {
  bool allows_other_users() const override { return geteuid() == 0; }
};

TEST_P(MultiUserKernelCacheTest, CachedEntriesNeverBypassSearchPermission) {
  if (geteuid() != 0) GTEST_SKIP() << "switching users needs root";
  create_directories(remote_ / "private/pinned");
  chmod((remote_ / "private").c_str(), 0700);
  run_poolfs_checked({"pin", remote_ / "private/pinned"});
  for (const char* name :
       {"usr/include/private/secret", "usr/include/private/missing", "private/pinned"}) {
    EXPECT_EQ(run_in_process([&] {
                try_stat(local_ / name);
                if (setuid(1000) != 0) return errno;
                return try_stat(local_ / name);
              }),
              EACCES)
        << name;
  }
}

TEST_P(KernelCacheTest, NodesOfRemovedFilesAreForgotten) {
  count_requests([&] {
    for (int index = 0; index < 200; ++index) publish_file(local_ / "object", "content");
    remove(local_ / "object");
  });
  EXPECT_TRUE(wait_until([&] { return observed_->count_nodes() == 0; }));
}

POOLFS_INSTANTIATE_MOUNT_TEST(KernelCacheTest);
POOLFS_INSTANTIATE_MOUNT_TEST(MultiUserKernelCacheTest);

using NodeLimitTest = ObservedMountTest;

TEST_P(NodeLimitTest, UnusedNodesArePruned) {
  constexpr uint64_t kFileCount = 2 * fuse::NodeTable::kRetainedNodeCount;
  start_hosts({"--max-entries", std::to_string(4 * kFileCount)});
  EXPECT_EQ(run_in_process([&] {
              for (uint64_t index = 0; index < kFileCount; ++index) {
                if (mknod((local_ / std::to_string(index)).c_str(), S_IFREG, 0) != 0) return errno;
              }
              return 0;
            }),
            0);
  EXPECT_TRUE(wait_until([&] { return observed_->count_nodes() <= kFileCount * 3 / 4; }));
}

POOLFS_INSTANTIATE_MOUNT_TEST(NodeLimitTest);

}  // namespace
}  // namespace poolfs::test
