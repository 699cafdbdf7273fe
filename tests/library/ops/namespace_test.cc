// Creation, lookup and removal of names.
#include <sys/sysmacros.h>

#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using NamespaceTest = EmptyPoolTest;
INSTANTIATE_FOR_BACKENDS(NamespaceTest);

TEST_P(NamespaceTest, NewPoolHasEmptyRoot) {
  const Attributes root = REQUIRE(first_->get_attributes({}, kRootInode));
  EXPECT_TRUE(S_ISDIR(root.mode));
  EXPECT_EQ(root.link_count, 2);
  EXPECT_THAT(REQUIRE(first_.list_names("")), IsEmpty());
  EXPECT_ERRNO(first_.find_inode("missing"), ENOENT);
  EXPECT_NE(first_->get_host_index(), second_->get_host_index());
  EXPECT_EQ(first_->is_remote(), GetParam() == Backend::kTcp);
}

TEST_P(NamespaceTest, CreatedFileIsVisibleOnOtherHost) {
  EXPECT_ERRNO(second_.find_inode("file"), ENOENT);
  const File file = REQUIRE(first_.open("file", O_WRONLY | O_CREAT | O_EXCL, 0640));
  EXPECT_TRUE(file.was_created());
  const Attributes attributes = REQUIRE(second_.get_attributes("file"));
  EXPECT_EQ(attributes.inode, file.get_initial_attributes().inode);
  EXPECT_EQ(attributes.mode, S_IFREG | 0640);
  EXPECT_EQ(attributes.link_count, 1);
  EXPECT_EQ(attributes.size, 0);
}

TEST_P(NamespaceTest, OpenFlagsSelectCreationAndTruncation) {
  ASSERT_OK(first_.write_file("file", "content"));
  EXPECT_ERRNO(second_.open("missing", O_RDONLY), ENOENT);
  EXPECT_ERRNO(second_.open("file", O_WRONLY | O_CREAT | O_EXCL), EEXIST);
  EXPECT_FALSE(REQUIRE(second_.open("file", O_WRONLY | O_CREAT, 0600)).was_created());
  EXPECT_EQ(REQUIRE(first_.get_attributes("file")).mode, S_IFREG | 0644);
  EXPECT_EQ(REQUIRE(first_.read_file("file")), "content");
  ASSERT_OK(second_.open("file", O_WRONLY | O_TRUNC));
  EXPECT_EQ(REQUIRE(first_.read_file("file")), "");
  ASSERT_OK(first_.write_file("file", "content"));
  ASSERT_OK(second_->open({}, REQUIRE(second_.find_inode("file")), O_RDWR | O_TRUNC));
  EXPECT_EQ(REQUIRE(first_.read_file("file")), "");
}

TEST_P(NamespaceTest, OpenChecksFileType) {
  ASSERT_OK(first_.make_directory("directory"));
  ASSERT_OK(first_.make_symlink("symlink", "directory"));
  EXPECT_ERRNO(first_.open("directory", O_WRONLY), EISDIR);
  EXPECT_ERRNO(first_.open("directory", O_RDONLY | O_CREAT), EISDIR);
  EXPECT_ERRNO(first_.open("directory", O_RDONLY | O_CREAT | O_EXCL), EEXIST);
  EXPECT_ERRNO(first_.read_file("directory"), EISDIR);
  EXPECT_ERRNO(first_.open("symlink", O_RDONLY), ELOOP);
  EXPECT_ERRNO(first_.open("symlink", O_WRONLY | O_CREAT | O_EXCL), EEXIST);
  EXPECT_OK(first_.open("symlink", O_PATH));
}

TEST_P(NamespaceTest, ParentMustBeDirectory) {
  ASSERT_OK(first_.write_file("file", ""));
  EXPECT_ERRNO(first_.find_inode("file/name"), ENOTDIR);
  EXPECT_ERRNO(first_.open("file/name", O_WRONLY | O_CREAT), ENOTDIR);
  EXPECT_ERRNO(first_.make_directory("file/name"), ENOTDIR);
  EXPECT_ERRNO(first_.link("file", "file/name"), ENOTDIR);
  EXPECT_ERRNO(first_.unlink("file/name"), ENOTDIR);
  EXPECT_ERRNO(first_.list_names("file"), ENOTDIR);
}

TEST_P(NamespaceTest, DotNamesResolveAndCannotBeChanged) {
  const InodeNumber outer = REQUIRE(first_.make_directory("outer")).inode;
  const InodeNumber inner = REQUIRE(first_.make_directory("outer/inner")).inode;
  EXPECT_EQ(REQUIRE(second_->lookup({}, inner, ".")).inode, inner);
  EXPECT_EQ(REQUIRE(second_->lookup({}, inner, "..")).inode, outer);
  EXPECT_EQ(REQUIRE(second_->lookup({}, kRootInode, "..")).inode, kRootInode);
  EXPECT_EQ(REQUIRE(second_.find_inode("/outer//inner/../inner/")), inner);
  EXPECT_EQ(REQUIRE(second_->list_directory({}, inner)).parent, outer);
  for (const char* name : {".", ".."}) {
    EXPECT_ERRNO(first_->make_directory({}, inner, name, 0755), EEXIST);
    EXPECT_FALSE(first_->remove_directory({}, inner, name));
    EXPECT_FALSE(first_->unlink({}, inner, name));
    EXPECT_FALSE(first_->rename({}, inner, name, kRootInode, "moved"));
    EXPECT_FALSE(first_->rename({}, outer, "inner", kRootInode, name));
  }
  EXPECT_THAT(REQUIRE(first_.list_names("outer/inner")), IsEmpty());
}

TEST_P(NamespaceTest, InvalidNamesAreRefused) {
  EXPECT_ERRNO(first_->make_directory({}, kRootInode, "", 0755), ENOENT);
  EXPECT_ERRNO(first_->make_directory({}, kRootInode, "a/b", 0755), EINVAL);
  EXPECT_ERRNO(first_->make_directory({}, kRootInode, std::string("a\0b", 3), 0755), EINVAL);
  EXPECT_THAT(REQUIRE(first_.list_names("")), IsEmpty());
}

TEST_P(NamespaceTest, DirectoryLinkCountFollowsSubdirectoriesOfAllHosts) {
  ASSERT_OK(first_.make_directory("parent"));
  ASSERT_OK(first_.make_directory("parent/a"));
  ASSERT_OK(second_.make_directory("parent/b"));
  ASSERT_OK(second_.write_file("parent/file", ""));
  EXPECT_EQ(REQUIRE(first_.get_attributes("parent")).link_count, 4);
  ASSERT_OK(second_.remove_directory("parent/a"));
  EXPECT_EQ(REQUIRE(first_.get_attributes("parent")).link_count, 3);
  EXPECT_EQ(REQUIRE(first_.get_attributes("")).link_count, 3);
}

TEST_P(NamespaceTest, RemovalChecksTypeAndEmptiness) {
  ASSERT_OK(first_.make_directory("directory"));
  ASSERT_OK(second_.write_file("directory/file", ""));
  EXPECT_ERRNO(first_.make_directory("directory"), EEXIST);
  EXPECT_ERRNO(first_.unlink("directory"), EISDIR);
  EXPECT_ERRNO(first_.unlink("missing"), ENOENT);
  EXPECT_ERRNO(first_.remove_directory("missing"), ENOENT);
  EXPECT_ERRNO(first_.remove_directory("directory/file"), ENOTDIR);
  EXPECT_ERRNO(first_.remove_directory("directory"), ENOTEMPTY);
  ASSERT_OK(first_.unlink("directory/file"));
  ASSERT_OK(first_.remove_directory("directory"));
  EXPECT_ERRNO(second_.find_inode("directory"), ENOENT);
}

TEST_P(NamespaceTest, RemovedDirectoryAcceptsNoEntries) {
  const InodeNumber directory = REQUIRE(first_.make_directory("directory")).inode;
  ASSERT_OK(second_.write_file("directory/file", ""));
  ASSERT_OK(second_.rename("directory/file", "file"));
  const File handle = REQUIRE(second_.open("directory", O_RDONLY));
  ASSERT_OK(first_.remove_directory("directory"));
  EXPECT_EQ(REQUIRE(second_->get_attributes({}, directory)).link_count, 0);
  EXPECT_ERRNO(second_->make_directory({}, directory, "name", 0755), ENOENT);
  EXPECT_ERRNO(second_->open_at({}, directory, "name", O_WRONLY | O_CREAT, 0644), ENOENT);
  EXPECT_ERRNO(second_->rename({}, kRootInode, "file", directory, "name"), ENOENT);
}

TEST_P(NamespaceTest, HardLinksShareOneInode) {
  ASSERT_OK(first_.write_file("original", "old"));
  ASSERT_OK(first_.make_directory("directory"));
  EXPECT_EQ(REQUIRE(second_.link("original", "directory/link")).link_count, 2);
  EXPECT_ERRNO(second_.link("original", "directory/link"), EEXIST);
  EXPECT_ERRNO(second_.link("directory", "other"), EPERM);
  ASSERT_OK(second_.write_file("directory/link", "new"));
  EXPECT_EQ(REQUIRE(first_.read_file("original")), "new");
  ASSERT_OK(first_.unlink("original"));
  reclaim_and_check();
  EXPECT_EQ(REQUIRE(first_.get_attributes("directory/link")).link_count, 1);
  EXPECT_EQ(REQUIRE(first_.read_file("directory/link")), "new");
}

TEST_P(NamespaceTest, OrphanCannotBeLinked) {
  const File file = REQUIRE(first_.open("file", O_WRONLY | O_CREAT));
  ASSERT_OK(second_.unlink("file"));
  EXPECT_ERRNO(first_->link({}, file.get_initial_attributes().inode, kRootInode, "name"), ENOENT);
}

TEST_P(NamespaceTest, SymlinkKeepsTargetOfAnyLength) {
  for (const size_t length : {1, 100, 200, 300, 1000, 4095}) {
    const std::string name = std::to_string(length);
    const std::string target(length, 't');
    const Attributes attributes = REQUIRE(first_.make_symlink(name, target));
    EXPECT_EQ(attributes.mode, S_IFLNK | 0777);
    EXPECT_EQ(attributes.size, length);
    EXPECT_EQ(REQUIRE(second_.read_symlink(name)), target);
  }
  EXPECT_ERRNO(first_.make_symlink("empty", ""), ENOENT);
  EXPECT_ERRNO(first_.make_symlink("1", "target"), EEXIST);
  EXPECT_ERRNO(first_.read_symlink(""), EINVAL);
}

TEST_P(NamespaceTest, SpecialFilesKeepTypeAndDevice) {
  for (const uint32_t type : {S_IFREG, S_IFIFO, S_IFSOCK, S_IFCHR, S_IFBLK}) {
    const uint64_t device = S_ISCHR(type) || S_ISBLK(type) ? makedev(259, 70000) : 0;
    ASSERT_OK(first_.make_node("node", type | 0600, device));
    const Attributes attributes = REQUIRE(second_.get_attributes("node"));
    EXPECT_EQ(attributes.mode, type | 0600);
    EXPECT_EQ(attributes.device, device);
    EXPECT_THAT(
        REQUIRE(second_->list_directory({}, kRootInode)).entries,
        ElementsAre(testing::FieldsAre("node", attributes.inode, type, attributes.serial_number)));
    ASSERT_OK(second_.unlink("node"));
  }
  EXPECT_FALSE(first_.make_node("node", S_IFDIR | 0700));
  EXPECT_ERRNO(first_.make_node("node", S_IFLNK | 0700), EINVAL);
}

TEST_P(NamespaceTest, RemovedDirectoryIsListedAfterItsParentIsFreed) {
  const Attributes parent = REQUIRE(first_.make_directory("parent"));
  const Attributes child = REQUIRE(first_.make_directory("parent/child"));
  const File handle = REQUIRE(second_.open("parent/child", O_RDONLY));
  ASSERT_OK(first_.remove_directory("parent/child"));
  EXPECT_EQ(REQUIRE(second_->list_directory({}, child.inode)).parent_serial_number,
            parent.serial_number);
  ASSERT_OK(first_.remove_directory("parent"));
  ASSERT_OK(first_->reclaim_space());
  EXPECT_THAT(REQUIRE(second_->list_directory({}, child.inode)),
              testing::FieldsAre(parent.inode, testing::IsEmpty(), child.serial_number,
                                 child.serial_number));
}

TEST_P(NamespaceTest, FreedInodeNumberIsStaleAndNotReused) {
  const InodeNumber inode = REQUIRE(first_.make_node("file", S_IFREG | 0644)).inode;
  ASSERT_OK(first_.unlink("file"));
  reclaim_and_check();
  EXPECT_NE(REQUIRE(first_.make_node("file", S_IFREG | 0644)).inode, inode);
  EXPECT_ERRNO(first_->get_attributes({}, inode), ESTALE);
  EXPECT_ERRNO(first_->set_attributes({}, inode, {.mode = 0600}), ESTALE);
  EXPECT_ERRNO(first_->set_attributes({}, inode, {.modify_time = kTimeNow}), ESTALE);
  EXPECT_ERRNO(first_->open({}, inode, O_RDONLY), ESTALE);
  EXPECT_ERRNO(first_->link({}, inode, kRootInode, "link"), ESTALE);
  EXPECT_ERRNO(first_->get_attributes({}, InodeNumber{0}), ESTALE);
  EXPECT_ERRNO(first_->get_attributes({}, InodeNumber{12345}), ESTALE);
}

TEST_P(NamespaceTest, ConditionalUnlinkRefusesChangedFile) {
  const auto read_condition = [&] {
    const Attributes file = REQUIRE(first_.get_attributes("file"));
    return UnlinkCondition{file.inode, file.access_time, file.modify_time, file.change_time};
  };
  ASSERT_OK(first_.write_file("file", "old"));
  UnlinkCondition condition = read_condition();
  ASSERT_OK(second_.set_attributes("file", {.modify_time = kTimeNow}));
  EXPECT_ERRNO(first_->unlink({}, kRootInode, "file", condition), ECANCELED);

  condition = read_condition();
  ASSERT_OK(second_.write_file("file", "rewritten"));
  EXPECT_ERRNO(first_->unlink({}, kRootInode, "file", condition), ECANCELED);

  const InodeNumber old_inode = condition.inode;
  ASSERT_OK(second_.write_file("temporary", "new"));
  ASSERT_OK(second_.rename("temporary", "file"));
  condition = read_condition();
  condition.inode = old_inode;
  EXPECT_ERRNO(first_->unlink({}, kRootInode, "file", condition), ECANCELED);

  condition = read_condition();
  EXPECT_OK(first_->unlink({}, kRootInode, "file", condition));
  EXPECT_ERRNO(first_->unlink({}, kRootInode, "file", condition), ENOENT);
}

TEST_P(NamespaceTest, ReadOnlyHostRefusesEveryChange) {
  ASSERT_OK(first_.write_file("file", "content"));
  ASSERT_OK(first_.make_directory("directory"));
  const TestHost reader = pool_->join_host({.is_read_only = true, .has_maintenance_thread = false});
  EXPECT_EQ(REQUIRE(reader.read_file("file")), "content");
  EXPECT_ERRNO(reader.open("file", O_WRONLY), EROFS);
  EXPECT_ERRNO(reader.open("file", O_RDONLY | O_TRUNC), EROFS);
  EXPECT_ERRNO(reader.open("new", O_RDONLY | O_CREAT), EROFS);
  EXPECT_ERRNO(reader.check_access("file", W_OK), EROFS);
  EXPECT_ERRNO(reader.set_attributes("file", {.mode = 0600}), EROFS);
  EXPECT_ERRNO(reader.set_attributes("file", {.modify_time = kTimeNow}), EROFS);
  EXPECT_ERRNO(reader.make_directory("new"), EROFS);
  EXPECT_ERRNO(reader.make_symlink("new", "file"), EROFS);
  EXPECT_ERRNO(reader.link("file", "new"), EROFS);
  EXPECT_ERRNO(reader.unlink("file"), EROFS);
  EXPECT_ERRNO(reader.remove_directory("directory"), EROFS);
  EXPECT_ERRNO(reader.rename("file", "new"), EROFS);
  EXPECT_ERRNO(reader.pin_directory("directory"), EROFS);
}

TEST_P(NamespaceTest, ContentOutlivesAllHosts) {
  ASSERT_OK(first_.write_file("file", "content"));
  first_ = {};
  second_ = {};
  EXPECT_THAT(pool_->read_status().hosts, IsEmpty());
  EXPECT_EQ(REQUIRE(pool_->join_host().read_file("file")), "content");
}

}  // namespace
}  // namespace poolfs::test
