// Extended attributes follow xattr(7), and their space returns with the inode.
#include <sys/xattr.h>

#include "support/commands.h"
#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

using testing::ElementsAre;

const Caller kUser{.uid = 1000, .gid = 1000};

class ExtendedAttributeTest : public LibraryTest {
 protected:
  InodeNumber create_file(std::string_view path, uint32_t mode = 0644) {
    return REQUIRE(first_.make_node(path, mode)).inode;
  }
};

TEST_P(ExtendedAttributeTest, ChangesAreVisibleOnAnotherHost) {
  create_pool();
  const InodeNumber file = create_file("file");
  const Attributes before = REQUIRE(second_.get_attributes("file"));
  EXPECT_ERRNO(second_->get_extended_attribute({}, file, "user.a"), ENODATA);
  EXPECT_ERRNO(first_->set_extended_attribute({}, file, "user.a", "1", XATTR_REPLACE), ENODATA);
  EXPECT_OK(first_->set_extended_attribute({}, file, "user.a", "1", XATTR_CREATE));
  EXPECT_ERRNO(second_->set_extended_attribute({}, file, "user.a", "2", XATTR_CREATE), EEXIST);
  EXPECT_OK(second_->set_extended_attribute({}, file, "user.a", "3", XATTR_REPLACE));
  EXPECT_OK(second_->set_extended_attribute({}, file, "user.empty", ""));
  EXPECT_EQ(REQUIRE(first_->get_extended_attribute({}, file, "user.a")), "3");
  EXPECT_EQ(REQUIRE(first_->get_extended_attribute({}, file, "user.empty")), "");
  EXPECT_OK(first_->remove_extended_attribute({}, file, "user.a"));
  EXPECT_ERRNO(second_->remove_extended_attribute({}, file, "user.a"), ENODATA);
  EXPECT_THAT(REQUIRE(second_->list_extended_attributes({}, file)), ElementsAre("user.empty"));
  const Attributes after = REQUIRE(second_.get_attributes("file"));
  EXPECT_GT(after.change_time, before.change_time);
  EXPECT_EQ(after.modify_time, before.modify_time);
}

TEST_P(ExtendedAttributeTest, InvalidArgumentsAreRefused) {
  create_pool();
  const InodeNumber file = create_file("file");
  const std::map<std::string, int> codes{{"", ERANGE},
                                         {"user." + std::string(251, 'n'), ERANGE},
                                         {"user.", EINVAL},
                                         {"name", EOPNOTSUPP},
                                         {"system.posix_acl_access", EOPNOTSUPP},
                                         {"security.capability", EOPNOTSUPP}};
  for (const auto& [name, code] : codes)
    EXPECT_ERRNO(first_->set_extended_attribute({}, file, name, ""), code) << name;
  EXPECT_ERRNO(first_->set_extended_attribute({}, file, "user.a", "", 4), EINVAL);

  const std::string name = "user." + std::string(250, 'n');
  const std::string value = generate_content(1, kMaxExtendedAttributesSize - 3 - name.size());
  EXPECT_OK(first_->set_extended_attribute({}, file, name, value));
  EXPECT_ERRNO(first_->set_extended_attribute({}, file, name, value + 'x'), E2BIG);
  EXPECT_ERRNO(first_->set_extended_attribute({}, file, "user.a", ""), E2BIG);
  EXPECT_EQ(REQUIRE(second_->get_extended_attribute({}, file, name)), value);
}

TEST_P(ExtendedAttributeTest, PermissionsDependOnTheNamespace) {
  create_pool();
  const InodeNumber file = create_file("file", 0600);
  for (const char* name : {"security.a", "trusted.a", "user.a"})
    REQUIRE(first_->set_extended_attribute({}, file, name, "1"));
  EXPECT_THAT(REQUIRE(first_->list_extended_attributes(kUser, file)),
              ElementsAre("security.a", "user.a"));
  EXPECT_OK(first_->get_extended_attribute(kUser, file, "security.a"));
  EXPECT_ERRNO(first_->get_extended_attribute(kUser, file, "user.a"), EACCES);
  EXPECT_ERRNO(first_->remove_extended_attribute(kUser, file, "user.a"), EACCES);
  REQUIRE(second_.set_attributes("file", {.uid = kUser.uid}));
  EXPECT_OK(first_->remove_extended_attribute(kUser, file, "user.a"));
  EXPECT_ERRNO(first_->get_extended_attribute(kUser, file, "trusted.a"), ENODATA);
  EXPECT_ERRNO(first_->remove_extended_attribute(kUser, file, "trusted.a"), EPERM);
  EXPECT_ERRNO(first_->remove_extended_attribute(kUser, file, "security.a"), EPERM);

  const InodeNumber fifo = create_file("fifo", S_IFIFO | 0666);
  EXPECT_ERRNO(first_->set_extended_attribute({}, fifo, "user.a", ""), EPERM);
  EXPECT_OK(first_->set_extended_attribute({}, fifo, "trusted.a", ""));
  const InodeNumber directory = REQUIRE(first_.make_directory("sticky", 01777)).inode;
  EXPECT_ERRNO(first_->set_extended_attribute(kUser, directory, "user.a", ""), EPERM);
  REQUIRE(second_.set_attributes("sticky", {.mode = 0777}));
  EXPECT_OK(first_->set_extended_attribute(kUser, directory, "user.a", ""));
}

TEST_P(ExtendedAttributeTest, BaseFileIsCopiedUpUnlessSealed) {
  const auto populate_base = [](const std::filesystem::path& root) {
    create_directory(root / "sealed");
    write_file(root / "file", "content");
  };
  create_pool({.populate_base = populate_base, .sealed_paths = {"sealed"}});
  const InodeNumber sealed = REQUIRE(first_.find_inode("sealed"));
  EXPECT_ERRNO(first_->set_extended_attribute({}, sealed, "user.a", ""), EROFS);
  EXPECT_ERRNO(first_->get_extended_attribute({}, sealed, "user.a"), ENODATA);
  const InodeNumber file = REQUIRE(first_.find_inode("file"));
  EXPECT_OK(first_->set_extended_attribute({}, file, "user.a", "1"));
  EXPECT_EQ(REQUIRE(second_->get_extended_attribute({}, file, "user.a")), "1");
  EXPECT_EQ(REQUIRE(second_.read_file("file")), "content");
  REQUIRE(second_.unlink("file"));
  reclaim_and_check();
  EXPECT_ERRNO(first_->get_extended_attribute({}, file, "user.a"), ESTALE);
}

TEST_P(ExtendedAttributeTest, FullPoolRemovesAttributesAndTheirFiles) {
  create_pool({.format = {.record_count = 256, .data_block_count = 64}});
  std::vector<InodeNumber> files;
  for (const size_t size : {1, 1000, 1, 1000}) {
    files.push_back(create_file(fmt::format("file{}", files.size())));
    REQUIRE(first_->set_extended_attribute({}, files.back(), "user.a", std::string(size, 'x')));
    REQUIRE(first_->set_extended_attribute({}, files.back(), "user.b", ""));
  }
  const InodeNumber plain_file = create_file("plain");
  for (const size_t size : {kBlockSize, uint64_t{0}}) {
    int index = 0;
    while (first_.write_file(fmt::format("{}.{}", size, index), std::string(size, 'x'))) ++index;
  }
  EXPECT_ERRNO(first_->set_extended_attribute({}, plain_file, "user.a", std::string(1000, 'x')),
               ENOSPC);
  EXPECT_THAT(REQUIRE(second_->list_extended_attributes({}, plain_file)), ElementsAre());
  for (const char* name : {"user.a", "user.b"}) {
    EXPECT_OK(second_->remove_extended_attribute({}, files[0], name));
    EXPECT_OK(second_->remove_extended_attribute({}, files[1], name));
  }
  REQUIRE(second_.clear_directory(""));
  const CheckReport report = reclaim_and_check();
  EXPECT_EQ(report.used_table_slots, new_pool_report_.used_table_slots);
  EXPECT_EQ(report.data_blocks.free, new_pool_report_.data_blocks.free);
}

INSTANTIATE_FOR_BACKENDS(ExtendedAttributeTest);

}  // namespace
}  // namespace poolfs::test
