// `second_` has a mount on job/scratch, and `first_` tries to rename or remove its directories.
#include "fs/mount_support.h"
#include "library/manual_clock_fixture.h"
#include "support/intercepted_pool.h"

namespace poolfs::test {
namespace {

class MountMarkTest : public ManualClockTest {
 protected:
  void SetUp() override {
    const auto populate_base = [](const std::filesystem::path& root) {
      create_directory(root / "base");
    };
    create_pool({.format = {.lease = kLease}, .populate_base = populate_base},
                environment_.make_host_options());
    for (const char* path : {"job", "job/scratch", "other"}) REQUIRE(first_.make_directory(path));
  }

  Result<void> update_marks(const std::vector<std::string>& paths = {"job", "job/scratch"}) {
    std::set<InodeNumber> directories;
    for (const std::string& path : paths) directories.insert(TRY(second_.find_inode(path)));
    return MountSupport::update_mount_marks(*second_, {}, directories, marks_);
  }

  MountMarks marks_;
};
INSTANTIATE_FOR_BACKENDS(MountMarkTest);

TEST_P(MountMarkTest, MarkedDirectoryKeepsItsNameUntilTheMarkIsRemoved) {
  ASSERT_OK(update_marks({"job", "job/scratch", "base"}));
  pool_->check_exactly();
  EXPECT_ERRNO(first_.rename("job", "renamed"), EBUSY);
  EXPECT_ERRNO(first_.rename("base", "renamed"), EBUSY);
  EXPECT_ERRNO(first_.rename("job/scratch", "renamed"), EBUSY);
  EXPECT_ERRNO(first_.rename("other", "job/scratch"), EBUSY);
  EXPECT_ERRNO(first_.rename("other", "job", RenameMode::kExchange), EBUSY);
  EXPECT_ERRNO(first_.remove_directory("job/scratch"), EBUSY);
  EXPECT_ERRNO(first_.rename("other", "job"), ENOTEMPTY);
  EXPECT_ERRNO(first_.remove_directory("job"), ENOTEMPTY);
  EXPECT_OK(first_.rename("other", "job/other"));

  ASSERT_OK(update_marks({"job"}));
  EXPECT_OK(first_.remove_directory("job/scratch"));
  EXPECT_ERRNO(first_.rename("job", "renamed"), EBUSY);
  ASSERT_OK(update_marks({}));
  EXPECT_OK(first_.rename("job", "renamed"));
}

TEST_P(MountMarkTest, MarkExcludesNoLock) {
  File directory = REQUIRE(first_.open("job", O_RDONLY));
  const FileLock lock{.type = LockType::kExclusive, .is_flock = true};
  ASSERT_OK(update_marks());
  ASSERT_OK(directory.set_lock({}, lock, false));
  EXPECT_ERRNO(first_.rename("job", "renamed"), EBUSY);
  ASSERT_OK(update_marks({}));
  EXPECT_ERRNO(REQUIRE(second_.open("job", O_RDONLY)).set_lock({}, lock, false), EAGAIN);
}

TEST_P(MountMarkTest, OwnMarkStopsOnlyTheRemovalOfACacheDirectory) {
  REQUIRE(first_.create_cache_tree("job"));
  ASSERT_OK(update_marks());
  const InodeNumber job = REQUIRE(second_.find_inode("job"));
  const InodeNumber scratch = REQUIRE(second_.find_inode("job/scratch"));
  const EntryScope scope = REQUIRE(first_->get_directory_position({}, job)).scope;
  for (const TestHost& host : {first_, second_}) {
    EXPECT_ERRNO(host->unlink_cache_entry({}, job, "scratch", {.inode = scratch}, scope, true),
                 EBUSY);
  }
  EXPECT_OK(second_.rename("job", "renamed"));
  EXPECT_OK(second_.remove_directory("renamed/scratch"));
  reclaim_and_check();
  EXPECT_OK(update_marks({}));
}

TEST_P(MountMarkTest, MarkCountsOnlyWhileItsHostIsLive) {
  ASSERT_OK(update_marks());
  expire_second_host();
  EXPECT_OK(first_.rename("job", "renamed"));
  run_maintenance_for(kLease, {first_, second_});
  EXPECT_ERRNO(first_.rename("renamed", "job"), EBUSY);
}

TEST_P(MountMarkTest, MarkEndsWhenItsHostLeaves) {
  MountMarks marks;
  TestHost host = pool_->join_host(environment_.make_host_options());
  ASSERT_OK(MountSupport::update_mount_marks(*host, {}, {REQUIRE(host.find_inode("job"))}, marks));
  EXPECT_ERRNO(first_.rename("job", "renamed"), EBUSY);
  host = {};
  EXPECT_OK(first_.rename("job", "renamed"));
}

TEST_P(MountMarkTest, MarkIsRemovedOnAFullPool) {
  ASSERT_OK(update_marks());
  File file = REQUIRE(second_.open("filler", O_CREAT | O_WRONLY));
  for (const size_t size : {size_t{1} << 20, size_t{4096}}) {
    while (append_string(file, std::string(size, 'x'))) continue;
  }
  ASSERT_OK(update_marks({}));
  EXPECT_OK(first_.remove_directory("job/scratch"));
}

// Only a remote host can be fenced while it runs.
class RemoteMountMarkTest : public MountMarkTest {};
INSTANTIATE_TEST_SUITE_P(, RemoteMountMarkTest, testing::Values(Backend::kTcp),
                         testing::PrintToStringParamName());

TEST_P(RemoteMountMarkTest, UpdateRestoresTheMarksAfterAFence) {
  ASSERT_OK(update_marks());
  ASSERT_OK(fence_host(pool_->open(), second_->get_host_index()));
  // The request that discovers the fence may fail. The host then joins anew.
  EXPECT_THAT(get_errno(second_.write_file("file", "")), testing::AnyOf(0, EIO));
  ASSERT_OK(update_marks());
  EXPECT_ERRNO(first_.rename("job", "renamed"), EBUSY);
}

class MappedMountMarkTest : public MountMarkTest {
 protected:
  // Calls `protect_job` before each pool operation of a rename of "job" in turn. The rename must
  // fail if the directory still has its name after that call.
  void interrupt_each_operation(const std::function<void()>& expose_job,
                                const std::function<void()>& protect_job) {
    int remaining_operation_count = -1;
    bool is_protected = false;
    const std::function<void()> before_operation = [&] {
      if (remaining_operation_count-- != 0) return;
      protect_job();
      is_protected = first_.find_inode("job").has_value();
    };
    const auto pool = std::make_shared<InterceptedPool>(pool_->open(), before_operation);
    pool->split_batches();
    int refusal_count = 0;
    for (int operation_index = 0, unused_count = -1; unused_count < 0; ++operation_index) {
      expose_job();
      const TestHost renamer(REQUIRE(FileSystem::join(pool, environment_.make_host_options())));
      is_protected = false;
      remaining_operation_count = operation_index;
      const Result<void> result = renamer.rename("job", "renamed");
      unused_count = std::exchange(remaining_operation_count, -1);
      EXPECT_ERRNO(result, is_protected ? EBUSY : 0) << "at operation " << operation_index;
      refusal_count += is_protected ? 1 : 0;
      if (result) REQUIRE(second_.rename("renamed", "job"));
    }
    EXPECT_GT(refusal_count, 1);
  }
};
INSTANTIATE_TEST_SUITE_P(, MappedMountMarkTest, testing::Values(Backend::kMapped),
                         testing::PrintToStringParamName());

TEST_P(MappedMountMarkTest, RenameInFlightConflictsWithANewMark) {
  const InodeNumber job = REQUIRE(second_.find_inode("job"));
  interrupt_each_operation(
      [&] { REQUIRE(update_marks({})); },
      [&] { REQUIRE(MountSupport::update_mount_marks(*second_, {}, {job}, marks_)); });
}

TEST_P(MappedMountMarkTest, RenameInFlightConflictsWithARenewedLease) {
  ASSERT_OK(update_marks());
  interrupt_each_operation([&] { expire_second_host(); },
                           [&] { run_maintenance_for(std::chrono::seconds(1), {second_}); });
}

}  // namespace
}  // namespace poolfs::test
