// Descriptors and mappings that were writable before their file was renamed into a cache tree.
#include "fuse/fixtures.h"
#include "support/shared_mapping.h"

namespace poolfs::test {
namespace {

class EarlierWriterTest : public TwoMountTest {
 protected:
  void SetUp() override {
    TwoMountTest::SetUp();
    if (!IsSkipped()) run_poolfs_checked({"cache", "create", "--independent", first_ / "cache"});
  }

  void expect_content(const std::string& content) {
    for (const Path& mount : {first_, second_}) {
      const FileDescriptor file = open_file(mount / "cache/object", O_RDONLY);
      EXPECT_EQ(read_range(file, 0, content.size() + 1), content) << mount;
      EXPECT_EQ(Mapping(file, content.size(), PROT_READ, MAP_PRIVATE).get_content(), content)
          << mount;
    }
  }
};
POOLFS_INSTANTIATE_MOUNT_TEST_ON(EarlierWriterTest, get_pool_transports());

TEST_P(EarlierWriterTest, SystemCallsFail) {
  for (const Path& mount : {first_, second_}) {
    const FileDescriptor file = open_file(first_ / "temporary", O_RDWR | O_CREAT);
    write_all(file, "content");
    rename(mount / "temporary", mount / "cache/object");
    EXPECT_EQ(get_call_errno(write(file.get(), "x", 1)), EPERM);
    EXPECT_EQ(get_call_errno(pwrite(file.get(), "x", 1, 0)), EPERM);
    EXPECT_EQ(get_call_errno(ftruncate(file.get(), 0)), EPERM);
    EXPECT_EQ(get_call_errno(fallocate(file.get(), 0, 0, 100)), EPERM);
    EXPECT_EQ(get_call_errno(truncate((mount / "cache/object").c_str(), 0)), EPERM);
    expect_content("content");
  }
}

TEST_P(EarlierWriterTest, OnlyStoresBeforeTheRenameAreSaved) {
  if (!check_shared_mapping_support(first_)) return;
  for (const Path& mount : {first_, second_}) {
    const FileDescriptor file = open_file(first_ / "temporary", O_RDWR | O_CREAT);
    write_all(file, "content");
    const SharedMapping mapping(file, kPageSize);
    mapping.store_byte(0, 'C');
    // A rename saves the stores of its own host.
    if (mount != first_) {
      ASSERT_EQ(mapping.try_sync(), 0);
    }
    rename(mount / "temporary", mount / "cache/object");
    mapping.store_byte(1, 'x');
    EXPECT_NE(mapping.try_sync(), 0);
    expect_content("Content");
  }
}

TEST_P(EarlierWriterTest, LaterReadersNeverSeeARefusedStore) {
  if (!check_shared_mapping_support(first_)) return;
  for (const Path& mount : {first_, second_}) {
    const FileDescriptor file = open_file(first_ / "temporary", O_RDWR | O_CREAT);
    write_all(file, "content");
    const SharedMapping mapping(file, kPageSize);
    EXPECT_EQ(mapping.load_byte(0), 'c');
    rename(mount / "temporary", mount / "cache/published");
    const FileDescriptor reader = open_file(first_ / "cache/published", O_RDONLY);
    const Mapping reader_mapping(reader, 7, PROT_READ, MAP_SHARED);
    mapping.store_byte(1, 'x');
    EXPECT_EQ(reader_mapping.get_content(), "content");
    EXPECT_EQ(read_range(reader, 0, 8), "content");
    EXPECT_EQ(get_status(reader).st_ino, get_status(file).st_ino);
    rename(first_ / "cache/published", first_ / "cache/object");
    EXPECT_EQ(get_call_errno(futimens(reader.get(), nullptr)), 0);
    expect_content("content");
    EXPECT_NE(mapping.try_sync(), 0);
  }
}

}  // namespace
}  // namespace poolfs::test
