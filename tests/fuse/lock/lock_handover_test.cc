// What taking and releasing a lock do to the mappings of the host.
#include <sys/file.h>

#include <future>

#include "fuse/fixtures.h"
#include "support/shared_mapping.h"

namespace poolfs::test {
namespace {

class LockHandoverTest : public TwoMountTest {
 protected:
  void expect_store_precedes_release(const std::function<void()>& release_lock) {
    if (!check_shared_mapping_support(first_)) return;
    write_file(first_ / "data", "o");
    const SharedMapping mapping(open_file(first_ / "data", O_RDWR), 1);
    mapping.store_byte(0, 'n');
    release_lock();
    set_lock(open_file(second_ / "lock", O_RDONLY), LockKind::kFlock, F_WRLCK);
    EXPECT_EQ(read_file(second_ / "data"), "n");
  }
};

TEST_P(LockHandoverTest, LockThatEndsWithItsMappingSavesTheStoresOfOtherFiles) {
  write_file(first_ / "lock", "x");
  FileDescriptor file = open_file(first_ / "lock", O_RDONLY);
  set_lock(file, LockKind::kFlock, F_WRLCK);
  std::optional<Mapping> mapping(std::in_place, file, 1, PROT_READ, MAP_PRIVATE);
  file.reset();
  expect_store_precedes_release([&] { mapping.reset(); });
}

TEST_P(LockHandoverTest, LastCloseOfALockedDirectorySavesStores) {
  create_directory(first_ / "lock");
  FileDescriptor directory = open_file(first_ / "lock", O_RDONLY);
  set_lock(directory, LockKind::kFlock, F_WRLCK);
  expect_store_precedes_release([&] { directory.reset(); });
}

TEST_P(LockHandoverTest, FreeDirectoryLockRefreshesPages) {
  write_file(first_ / "data", "o");
  const Mapping mapping(open_file(first_ / "data", O_RDONLY), 1, PROT_READ, MAP_PRIVATE);
  EXPECT_EQ(mapping.get_content(), "o");
  write_range(open_file(second_ / "data", O_WRONLY), 0, "n");
  set_lock(open_file(first_, O_RDONLY), LockKind::kFlock, F_WRLCK);
  EXPECT_EQ(mapping.get_content(), "n");
}

POOLFS_INSTANTIATE_MOUNT_TEST(LockHandoverTest);

using FailedLockTest = ObservedMountTest;

TEST_P(FailedLockTest, FailedRequestLeavesOnlyTheEarlierLocks) {
  start_hosts();
  write_file(remote_ / "file", "o");
  // The daemon cannot give the kernel a new size while this lookup is blocked.
  std::promise<void> process_end;
  observed_->set_hook(
      FUSE_LOOKUP, std::string(NAME_MAX, '.') + std::to_string(fuse::kNodeDirectoryId),
      [future = process_end.get_future().share()] { future.wait(); },
      ObservedMount::HookTime::kBeforeReply);
  const auto find_failed_step = [&] {
    const FileDescriptor file = open_file(local_ / "file", O_RDONLY);
    const Mapping mapping(file, 1, PROT_READ, MAP_PRIVATE);
    if (mapping.get_content() != "o" || set_record_lock(file, F_SETLK, F_RDLCK, 1, 1) != 0)
      return 1;
    const FileDescriptor other = open_file(remote_ / "file", O_RDWR | O_APPEND);
    write_all(other, "x");
    if (try_flock(file, LOCK_EX) == 0 || set_record_lock(file, F_SETLK, F_RDLCK) == 0) return 2;
    if (try_flock(other, LOCK_EX) != 0) return 3;
    if (set_record_lock(other, F_SETLK, F_WRLCK, 0, 1) != 0) return 4;
    if (set_record_lock(other, F_SETLK, F_WRLCK, 2) != 0) return 5;
    return set_record_lock(other, F_SETLK, F_WRLCK, 1, 1) == EAGAIN ? 0 : 6;
  };
  EXPECT_EQ(run_in_process(find_failed_step), 0);
  process_end.set_value();
}

POOLFS_INSTANTIATE_MOUNT_TEST(FailedLockTest);

}  // namespace
}  // namespace poolfs::test
