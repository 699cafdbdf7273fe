// The kernel caches the directories of a cache tree, and another host can still remove them.
#include "fixtures.h"
#include "support/manual_environment.h"
#include "support/result_assertions.h"
#include "support/test_host.h"

namespace poolfs::test {
namespace {

class DirectoryLeaseTest : public ObservedMountTest {
 protected:
  void SetUp() override {
    ObservedMountTest::SetUp();
    if (IsSkipped()) return;
    start_hosts();
    run_poolfs_checked({"cache", "create", remote_ / "tree"});
    create_directory(remote_ / "tree/sub");
    write_file(remote_ / "tree/sub/file", "old");
  }

  // Returns once a miss takes only the LOOKUP of its last name.
  void wait_for_leases() {
    ASSERT_TRUE(wait_until([&] {
      observed_->take_request_counts();
      EXPECT_EQ(run_in_process([&] { return try_stat(local_ / "tree/sub/missing"); }), ENOENT);
      return observed_->take_request_counts()["lookup"] == 1;
    }));
  }
};

TEST_P(DirectoryLeaseTest, RemovalIsVisibleEvenToACallWithoutARequest) {
  wait_for_leases();
  remove_all(remote_ / "tree/sub");
  EXPECT_EQ(run_in_process([&] { return try_open(local_ / "tree/sub", O_PATH); }), ENOENT);
  EXPECT_EQ(run_in_process([&] { return create_directory(local_ / "tree/sub") ? 0 : 1; }), 0);
}

TEST_P(DirectoryLeaseTest, UnpinnedDirectoryCanBeRenamed) {
  run_poolfs_checked({"pin", remote_ / "tree/sub"});
  wait_for_leases();
  run_poolfs_checked({"unpin", remote_ / "tree/"});
  rename(remote_ / "tree/sub", remote_ / "tree/moved");
  EXPECT_EQ(run_in_process([&] { return try_open(local_ / "tree/sub", O_PATH); }), ENOENT);
}

// A host that does not wait stands for a kernel whose clock has stood still during the wait.
TEST_P(DirectoryLeaseTest, LeaseThatOutlastsTheWaitGivesNoOldContent) {
  ManualEnvironment environment;
  environment.skip_sleeps();
  const TestHost host(REQUIRE(
      FileSystem::join(REQUIRE(open_pool(pool_location_)), environment.make_host_options())));
  wait_for_leases();
  REQUIRE(host.rename("tree/sub", "tree/moved"));
  REQUIRE(host.make_directory("tree/sub"));
  REQUIRE(host.write_file("tree/sub/file", "new"));
  EXPECT_EQ(run_in_process([&] { return read_file(local_ / "tree/sub/file") == "new" ? 0 : 1; }),
            0);
}

// The kernel counts the lease from the time at which its thread gets the reply.
TEST_P(DirectoryLeaseTest, LeaseInADelayedReplyGivesNoOldContent) {
  wait_for_leases();
  const auto replace_directory = [this] {
    observed_->set_hook(0, "", nullptr);
    remove_all(remote_ / "tree/sub");
    create_directory(remote_ / "tree/sub");
    write_file(remote_ / "tree/sub/new", "");
  };
  observed_->set_hook(FUSE_LOOKUP, "sub", replace_directory, ObservedMount::HookTime::kBeforeReply);
  EXPECT_EQ(run_in_process([&] {
              while (try_stat(remote_ / "tree/sub/new") != 0) try_open(local_ / "tree/sub", O_PATH);
              return try_stat(local_ / "tree/sub/new");
            }),
            0);
}

TEST_P(DirectoryLeaseTest, WaitForTheLeasesBlocksNoOtherRequest) {
  wait_for_leases();
  remove(remote_ / "tree/sub/file");
  std::atomic<bool> has_started = false;
  observed_->set_hook(FUSE_RMDIR, "", [&] { has_started = true; });
  bind_to_current_cpu();
  ForkedProcess remover([&] { return get_call_errno(rmdir((local_ / "tree/sub").c_str())); });
  ASSERT_TRUE(wait_until([&] { return has_started.load(); }));
  EXPECT_EQ(run_in_process([&] { return try_stat(local_ / "missing"); }), ENOENT);
  EXPECT_EQ(try_stat(remote_ / "tree/sub"), 0);
  EXPECT_EQ(remover.wait_for_exit(), 0);
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(DirectoryLeaseTest, get_pool_transports());

}  // namespace
}  // namespace poolfs::test
