// What the write-back of a shared mapping saves, and when.
#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "fuse/fixtures.h"
#include "support/shared_mapping.h"

namespace poolfs::test {
namespace {

using testing::AnyOf;

constexpr std::array<timespec, 2> kExplicitTimes{{{1000, 0}, {2000, 0}}};

class WriteBackTest : public TwoMountTest {
 protected:
  // Maps a new file of the first host. Returns false if the kernel cannot.
  bool map_file(const std::string& content = "....") {
    if (!check_shared_mapping_support(first_)) return false;
    write_file(first_ / "file", content);
    file_ = open_file(first_ / "file", O_RDWR);
    mapping_.emplace(file_, content.size());
    return true;
  }

  // Returns the content that the second host reads after msync().
  std::string sync_and_read(const testing::Matcher<int>& expected_errno = 0) {
    EXPECT_THAT(mapping_->try_sync(), expected_errno);
    return read_file(second_ / "file");
  }

  // One thread stores to byte 0 and has it saved, while pwrite() through `mount` changes byte 1.
  void expect_no_undone_write(const Path& mount, const testing::Matcher<int>& expected_errno) {
    const FileDescriptor writer = open_file(mount / "file", O_WRONLY);
    const FileDescriptor reader = open_file(second_ / "file", O_RDONLY);
    std::atomic<int> store_count = 0;
    char stored_value = '.';
    std::jthread storer([&](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); ++store_count) {
        EXPECT_EQ(mapping_->try_store(0, ++stored_value), 0);
        EXPECT_THAT(mapping_->try_sync(), expected_errno);
      }
    });
    int undone_count = 0;
    std::string value;
    for (int round = 0; round < 1000 || store_count < 100; ++round) {
      value.assign(1, static_cast<char>(round));
      write_range(writer, 1, value);
      undone_count += read_range(reader, 1, 1) != value ? 1 : 0;
    }
    storer = {};
    EXPECT_EQ(undone_count, 0);
    EXPECT_EQ(sync_and_read(), stored_value + value + "..");
  }

  // Stores, sets the times through `mount`, and then has the store saved.
  void expect_explicit_time_is_kept(const Path& mount) {
    mapping_->store_byte(0, 'a');
    ASSERT_EQ(utimensat(AT_FDCWD, (mount / "file").c_str(), kExplicitTimes.data(), 0), 0);
    EXPECT_EQ(sync_and_read(), "a...");
    EXPECT_EQ(get_status(second_ / "file").st_mtime, 2000);
  }

  // Stores under each kind of write lock on `lock_file`, and then changes the lock to `type`.
  void expect_lock_change_flushes_dirty_pages(const FileDescriptor& lock_file, short type) {
    char value = 'a';
    for (const LockKind kind : kLockKinds) {
      set_lock(lock_file, kind, F_WRLCK);
      mapping_->store_byte(0, ++value);
      set_lock(lock_file, kind, type);
      EXPECT_EQ(read_file(second_ / "file")[0], value) << get_lock_name(kind);
      set_lock(lock_file, kind, F_UNLCK);
    }
  }

  FileDescriptor file_;
  std::optional<SharedMapping> mapping_;
};

TEST_P(WriteBackTest, ConcurrentWriteOfTheSameHostToThePageIsKept) {
  if (map_file()) expect_no_undone_write(first_, 0);
}

TEST_P(WriteBackTest, ConcurrentWriteOfAnotherHostToThePageIsKept) {
  if (map_file()) expect_no_undone_write(second_, AnyOf(0, EIO));
}

TEST_P(WriteBackTest, StoresDuringACopyIntoThePageAreKept) {
  if (!map_file()) return;
  write_file(first_ / "source", "c");
  const FileDescriptor source = open_file(first_ / "source", O_RDONLY);
  std::atomic<bool> is_copying = true;
  const std::jthread copier([&] {
    for (int round = 0; round < 50; ++round) {
      off_t source_offset = 0;
      off_t target_offset = 2;
      EXPECT_EQ(copy_file_range(source.get(), &source_offset, file_.get(), &target_offset, 1, 0),
                1);
    }
    is_copying = false;
  });
  char value = '.';
  while (is_copying) {
    ASSERT_EQ(mapping_->load_byte(0), value);
    mapping_->store_byte(0, ++value);
  }
  EXPECT_EQ(sync_and_read(), value + std::string(".c."));
}

TEST_P(WriteBackTest, WriteOfAnotherHostBetweenStoredBytesIsKept) {
  if (!map_file()) return;
  mapping_->store_byte(0, 'a');
  mapping_->store_byte(2, 'c');
  write_range(open_file(second_ / "file", O_WRONLY), 1, "b");
  EXPECT_EQ(sync_and_read(AnyOf(0, EIO)), "abc.");
}

// The periodic update may drop the outdated page before the store.
TEST_P(WriteBackTest, StoreOfTheCachedValueOverAnotherHostsWriteIsSavedOrReported) {
  if (!map_file()) return;
  ASSERT_EQ(mapping_->load_byte(0), '.');
  write_range(open_file(second_ / "file", O_WRONLY), 0, "b");
  mapping_->store_byte(0, '.');
  const int error = mapping_->try_sync();
  EXPECT_EQ(read_file(second_ / "file"), error == EIO ? "b..." : "....");
  get_status(file_);
  mapping_->store_byte(0, '.');
  EXPECT_EQ(sync_and_read(), "....");
}

TEST_P(WriteBackTest, AppendOfAnotherHostBeyondTheMappedLengthIsKept) {
  if (!map_file()) return;
  mapping_->store_byte(0, 'a');
  EXPECT_EQ(sync_and_read(), "a...");
  write_all(open_file(second_ / "file", O_WRONLY | O_APPEND), "appended");
  // The kernel now writes back the page up to the new size.
  EXPECT_EQ(get_status(file_).st_size, 12);
  mapping_->store_byte(1, 'b');
  EXPECT_EQ(sync_and_read(), "ab..appended");
}

// A store into the appended bytes would leave no trace, unless a write-back preceded the append.
TEST_P(WriteBackTest, AppendOfAnotherHostToADirtyPageIsKept) {
  if (!map_file()) return;
  mapping_->store_byte(0, 'a');
  write_all(open_file(second_ / "file", O_WRONLY | O_APPEND), "appended");
  EXPECT_EQ(get_status(file_).st_size, 12);
  mapping_->store_byte(1, 'b');
  EXPECT_EQ(sync_and_read(AnyOf(0, EIO)), "ab..appended");
  mapping_->store_byte(2, 'c');
  EXPECT_EQ(sync_and_read(), "abc.appended");
}

TEST_P(WriteBackTest, TruncationByAnotherHostIsKept) {
  if (!map_file(std::string(2 * kPageSize, '.'))) return;
  for (const off_t offset : {off_t{0}, off_t{3}, kPageSize}) mapping_->store_byte(offset, 'a');
  resize_file(second_ / "file", 2);
  EXPECT_EQ(sync_and_read(), "a.");
}

TEST_P(WriteBackTest, StoreThatRestoresTheServedValueIsSaved) {
  if (!map_file()) return;
  mapping_->store_byte(0, 'a');
  EXPECT_EQ(sync_and_read(), "a...");
  mapping_->store_byte(0, '.');
  EXPECT_EQ(sync_and_read(), "....");
  write_range(file_, 0, "b");
  EXPECT_EQ(mapping_->load_byte(0), 'b');
  mapping_->store_byte(0, '.');
  EXPECT_EQ(sync_and_read(), "....");
}

TEST_P(WriteBackTest, StoreThatRestoresATruncatedOrPunchedValueIsSaved) {
  if (!map_file()) return;
  const std::string expected("..\0.", 4);
  ASSERT_EQ(mapping_->load_byte(3), '.');
  ASSERT_EQ(ftruncate(file_.get(), 2), 0);
  ASSERT_EQ(ftruncate(file_.get(), 4), 0);
  mapping_->store_byte(3, '.');
  EXPECT_EQ(sync_and_read(), expected);
  ASSERT_EQ(fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 2, 2), 0);
  mapping_->store_byte(3, '.');
  EXPECT_EQ(sync_and_read(), expected);
}

TEST_P(WriteBackTest, SavedStoreIsNotRepeatedOverALaterWrite) {
  if (!map_file()) return;
  mapping_->store_byte(0, 'a');
  EXPECT_EQ(sync_and_read(), "a...");
  write_range(open_file(second_ / "file", O_WRONLY), 0, "A");
  mapping_->store_byte(1, 'b');
  EXPECT_EQ(sync_and_read(AnyOf(0, EIO)), "Ab..");
}

TEST_P(WriteBackTest, StoreAfterAnExtensionOfTheLastPageIsSaved) {
  if (!map_file()) return;
  mapping_->store_byte(0, 'a');
  ASSERT_EQ(ftruncate(file_.get(), 6), 0);
  mapping_->store_byte(5, 'b');
  EXPECT_EQ(sync_and_read(), std::string("a...\0b", 6));
}

TEST_P(WriteBackTest, ExplicitModificationTimeIsKept) {
  if (map_file()) expect_explicit_time_is_kept(first_);
}

// A store takes effect for other hosts at its write-back, and the kernel reports no earlier event.
TEST_P(WriteBackTest, StoreAfterAnotherHostsExplicitModificationTimeAdvancesIt) {
  if (!map_file()) return;
  mapping_->load_byte(0);
  ASSERT_EQ(utimensat(AT_FDCWD, (second_ / "file").c_str(), kExplicitTimes.data(), 0), 0);
  mapping_->store_byte(0, 'a');
  EXPECT_EQ(sync_and_read(), "a...");
  EXPECT_GT(get_status(second_ / "file").st_mtime, 2000);
}

TEST_P(WriteBackTest, StoreAfterAnExplicitModificationTimeAdvancesIt) {
  if (!map_file()) return;
  for (const char value : {'a', 'b'}) {
    ASSERT_EQ(futimens(file_.get(), kExplicitTimes.data()), 0);
    mapping_->store_byte(0, value);
    EXPECT_EQ(sync_and_read()[0], value);
    EXPECT_GT(get_status(second_ / "file").st_mtime, 2000) << "after the store of " << value;
  }
}

TEST_P(WriteBackTest, UnlockFlushesDirtyPages) {
  if (map_file()) expect_lock_change_flushes_dirty_pages(file_, F_UNLCK);
}

TEST_P(WriteBackTest, DowngradeOfALockFlushesDirtyPages) {
  if (map_file()) expect_lock_change_flushes_dirty_pages(file_, F_RDLCK);
}

TEST_P(WriteBackTest, UnlockOfAnotherFileFlushesDirtyPages) {
  if (!map_file()) return;
  expect_lock_change_flushes_dirty_pages(open_file(first_ / "lock", O_RDWR | O_CREAT), F_UNLCK);
}

TEST_P(WriteBackTest, CloseOfALockFileFlushesDirtyPages) {
  if (!map_file()) return;
  char value = 'a';
  for (const LockKind kind : kLockKinds) {
    FileDescriptor lock_file = open_file(first_ / "lock", O_RDWR | O_CREAT);
    set_lock(lock_file, kind, F_WRLCK);
    mapping_->store_byte(0, ++value);
    lock_file.reset();
    const FileDescriptor next_holder = open_file(second_ / "lock", O_RDWR);
    set_lock(next_holder, kind, F_WRLCK);
    EXPECT_EQ(read_file(second_ / "file")[0], value) << get_lock_name(kind);
  }
}

TEST_P(WriteBackTest, RenameAndLinkFlushDirtyPages) {
  if (!map_file()) return;
  file_.reset();
  mapping_->store_byte(0, 'a');
  rename(first_ / "file", first_ / "renamed");
  EXPECT_EQ(read_file(second_ / "renamed"), "a...");
  mapping_->store_byte(1, 'b');
  create_hard_link(first_ / "renamed", first_ / "linked");
  EXPECT_EQ(read_file(second_ / "linked"), "ab..");
  write_file(first_ / "exchanged", "");
  mapping_->store_byte(2, 'c');
  ASSERT_EQ(renameat2(AT_FDCWD, (first_ / "exchanged").c_str(), AT_FDCWD,
                      (first_ / "linked").c_str(), RENAME_EXCHANGE),
            0);
  EXPECT_EQ(read_file(second_ / "exchanged"), "abc.");
}

POOLFS_INSTANTIATE_MOUNT_TEST(WriteBackTest);

}  // namespace
}  // namespace poolfs::test
