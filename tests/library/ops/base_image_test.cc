// The overlay on top of a base image: copy-up, whiteouts, seals and pins.
#include "support/commands.h"
#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kLargeSize = (3 << 20) + 123;
constexpr Timestamp kBaseTime = 1'000'000'000'123'456'789;

void populate_base(const std::filesystem::path& directory) {
  write_file(directory / "large", generate_content(1, kLargeSize));
  run_shell_checked(R"(
      cd "$1"
      mkdir -p source/nested empty opt/sealed/nested
      printf alpha > source/a
      printf beta > source/b
      printf gamma > source/nested/c
      printf tool > opt/sealed/tool
      ln source/b link_to_b
      ln opt/sealed/tool link_to_tool
      ln -s source/a symlink
      chmod 640 source/a
      touch -d @1000000000.123456789 source/a source)",
                    {directory});
}

class BaseImageTest : public LibraryTest {
 protected:
  void SetUp() override {
    create_pool({.populate_base = populate_base, .sealed_paths = {"opt/sealed"}});
  }
};
INSTANTIATE_FOR_BACKENDS(BaseImageTest);

TEST_P(BaseImageTest, ReadingNeedsNoOverlayEntry) {
  const uint64_t initial_slot_count = pool_->check_exactly().used_table_slots;
  EXPECT_THAT(REQUIRE(first_.list_names("source")), ElementsAre("a", "b", "nested"));
  EXPECT_TRUE(REQUIRE(first_.read_file("large")) == generate_content(1, kLargeSize));
  EXPECT_EQ(REQUIRE(first_.read_symlink("symlink")), "source/a");
  const Attributes attributes = REQUIRE(first_.get_attributes("source/nested/../a"));
  EXPECT_EQ(attributes.mode, S_IFREG | 0640);
  EXPECT_EQ(attributes.modify_time, kBaseTime);
  EXPECT_EQ(REQUIRE(first_.get_attributes("source")).link_count, 3);
  EXPECT_ERRNO(first_.find_inode("source/missing"), ENOENT);
  EXPECT_EQ(pool_->check_exactly().used_table_slots, initial_slot_count);
}

TEST_P(BaseImageTest, BaseNameIsTaken) {
  EXPECT_ERRNO(first_.open("source/a", O_WRONLY | O_CREAT | O_EXCL), EEXIST);
  EXPECT_ERRNO(first_.make_directory("source/nested"), EEXIST);
  EXPECT_ERRNO(first_.rename("large", "source/a", RenameMode::kNoReplace), EEXIST);
  EXPECT_ERRNO(first_.rename("empty", "source"), ENOTEMPTY);
  EXPECT_ERRNO(first_.remove_directory("source"), ENOTEMPTY);
}

TEST_P(BaseImageTest, CopyUpKeepsInodeNumberAndOtherAttributes) {
  for (const char* path : {"source/a", "source"}) {
    const Attributes before = REQUIRE(second_.get_attributes(path));
    ASSERT_OK(first_.set_attributes(path, {.mode = 0700}));
    const Attributes after = REQUIRE(second_.get_attributes(path));
    EXPECT_EQ(after.inode, before.inode);
    EXPECT_EQ(after.mode & ALLPERMS, 0700);
    EXPECT_EQ(after.modify_time, kBaseTime);
    EXPECT_EQ(after.link_count, before.link_count);
  }
  ASSERT_OK(first_.set_attributes("symlink", {.uid = 5}));
  EXPECT_EQ(REQUIRE(second_.read_symlink("symlink")), "source/a");
  EXPECT_EQ(REQUIRE(second_.read_file("source/a")), "alpha");
}

TEST_P(BaseImageTest, CopyUpCopiesOnlyWrittenBlocks) {
  File reader = REQUIRE(second_.open("large", O_RDONLY));
  ASSERT_OK(first_.set_attributes("large", {.modify_time = kTimeNow}));
  ASSERT_OK(first_.rename("large", "renamed"));
  EXPECT_EQ(reclaim_and_check().data_blocks.live, 0);

  std::string expected = generate_content(1, kLargeSize);
  File writer = REQUIRE(first_.open("renamed", O_WRONLY));
  ASSERT_OK(write_string(writer, 1'000'000, "edit"));
  expected.replace(1'000'000, 4, "edit");
  ASSERT_OK(append_string(writer, "end"));
  expected += "end";
  EXPECT_TRUE(REQUIRE(read_to_end(reader)) == expected);
  EXPECT_EQ(reclaim_and_check().data_blocks.live, 2);
}

TEST_P(BaseImageTest, ExtensionShowsNoBytesOfNeighborsInImage) {
  ASSERT_OK(first_.set_attributes("source/a", {.size = 5000}));
  EXPECT_TRUE(REQUIRE(second_.read_file("source/a")) == "alpha" + std::string(4995, '\0'));
  ASSERT_OK(first_.set_attributes("large", {.size = 10}));
  ASSERT_OK(first_.set_attributes("large", {.size = 10000}));
  EXPECT_TRUE(REQUIRE(second_.read_file("large")) ==
              generate_content(1, 10) + std::string(9990, '\0'));
}

TEST_P(BaseImageTest, WhiteoutHidesNameThroughRecreation) {
  const InodeNumber inode = REQUIRE(second_.find_inode("source/a"));
  for (int round = 0; round < 2; ++round) {
    ASSERT_OK(first_.unlink("source/a"));
    reclaim_and_check();
    EXPECT_ERRNO(second_.find_inode("source/a"), ENOENT);
    EXPECT_ERRNO(second_.unlink("source/a"), ENOENT);
    EXPECT_THAT(REQUIRE(second_.list_names("source")), ElementsAre("b", "nested"));
    ASSERT_OK(second_.open("source/a", O_WRONLY | O_CREAT | O_EXCL));
    EXPECT_THAT(REQUIRE(first_.list_names("source")), ElementsAre("a", "b", "nested"));
  }
  EXPECT_ERRNO(second_->open({}, inode, O_RDONLY), ESTALE);
  EXPECT_ERRNO(second_->link({}, inode, kRootInode, "revived"), ESTALE);
}

TEST_P(BaseImageTest, RenameOverBaseNameAndAwayLeavesWhiteouts) {
  ASSERT_OK(first_.rename("source/a", "source/b"));
  EXPECT_EQ(REQUIRE(second_.read_file("source/b")), "alpha");
  ASSERT_OK(second_.rename("source/b", "source/new"));
  EXPECT_THAT(REQUIRE(first_.list_names("source")), ElementsAre("nested", "new"));
  ASSERT_OK(first_.rename("source/new", "source/a"));
  EXPECT_THAT(REQUIRE(second_.list_names("source")), ElementsAre("a", "nested"));
}

TEST_P(BaseImageTest, HardLinksOfImageStayOneInode) {
  EXPECT_EQ(REQUIRE(first_.get_attributes("link_to_b")).link_count, 2);
  ASSERT_OK(first_.write_file("source/b", "changed"));
  EXPECT_EQ(REQUIRE(second_.read_file("link_to_b")), "changed");
  EXPECT_EQ(REQUIRE(second_.link("link_to_b", "third")).link_count, 3);
  ASSERT_OK(first_.unlink("source/b"));
  ASSERT_OK(first_.unlink("link_to_b"));
  reclaim_and_check();
  EXPECT_EQ(REQUIRE(second_.get_attributes("third")).link_count, 1);
  EXPECT_EQ(REQUIRE(second_.read_file("third")), "changed");
}

TEST_P(BaseImageTest, OpenBaseFileSurvivesUnlink) {
  File file = REQUIRE(second_.open("source/a", O_RDONLY));
  ASSERT_OK(first_.unlink("source/a"));
  EXPECT_EQ(reclaim_and_check().orphan_count, 1);
  EXPECT_EQ(REQUIRE(read_to_end(file)), "alpha");
}

TEST_P(BaseImageTest, RenamedDirectoryKeepsBaseAndOverlayEntries) {
  ASSERT_OK(first_.unlink("source/b"));
  ASSERT_OK(first_.write_file("source/new", ""));
  ASSERT_OK(second_.rename("source", "empty/moved"));
  EXPECT_THAT(REQUIRE(first_.list_names("empty/moved")), ElementsAre("a", "nested", "new"));
  EXPECT_EQ(REQUIRE(first_.read_file("empty/moved/nested/c")), "gamma");
  EXPECT_EQ(REQUIRE(first_.find_inode("empty/moved/..")), REQUIRE(first_.find_inode("empty")));
  EXPECT_ERRNO(first_.rename("empty", "empty/moved/nested/cycle"), EINVAL);
  ASSERT_OK(first_.make_directory("source"));
  EXPECT_THAT(REQUIRE(second_.list_names("source")), IsEmpty());
}

TEST_P(BaseImageTest, RemovedDirectoryDoesNotRestoreItsEntries) {
  const InodeNumber directory = REQUIRE(second_.find_inode("source"));
  ASSERT_OK(first_.clear_directory("source"));
  ASSERT_OK(first_.remove_directory("source"));
  ASSERT_OK(first_.remove_directory("empty"));
  reclaim_and_check();
  EXPECT_ERRNO(second_->lookup({}, directory, "a"), ESTALE);
  EXPECT_ERRNO(second_->list_directory({}, directory), ESTALE);
  EXPECT_EQ(REQUIRE(second_.get_attributes("")).link_count, 3);
}

TEST_P(BaseImageTest, SealedSubtreeRefusesEveryChange) {
  EXPECT_TRUE(REQUIRE(first_.get_attributes("opt/sealed/tool")).is_sealed);
  EXPECT_EQ(REQUIRE(first_.read_file("opt/sealed/tool")), "tool");
  for (const char* path : {"opt/sealed/tool", "link_to_tool"}) {
    EXPECT_ERRNO(first_.open(path, O_WRONLY), EROFS);
    EXPECT_ERRNO(first_.open(path, O_RDONLY | O_TRUNC), EROFS);
    EXPECT_ERRNO(first_.check_access(path, W_OK), EROFS);
    EXPECT_ERRNO(first_.set_attributes(path, {.mode = 0600}), EROFS);
    EXPECT_ERRNO(first_.set_attributes(path, {.modify_time = kTimeNow}), EROFS);
    EXPECT_ERRNO(first_.unlink(path), EROFS);
    EXPECT_ERRNO(first_.link(path, "new"), EXDEV);
    EXPECT_ERRNO(first_.rename("large", path), EROFS);
  }
  EXPECT_ERRNO(first_.write_file("opt/sealed/new", ""), EROFS);
  EXPECT_ERRNO(first_.make_directory("opt/sealed/nested/new"), EROFS);
  EXPECT_ERRNO(first_.remove_directory("opt/sealed/nested"), EROFS);
  EXPECT_ERRNO(first_.rename("opt/sealed/tool", "new"), EROFS);
  EXPECT_ERRNO(first_.rename("large", "opt/sealed/new"), EROFS);
  EXPECT_FALSE(first_.rename("opt/sealed", "opt/moved"));
}

TEST_P(BaseImageTest, AncestorOfSealIsPinnedAndWritable) {
  const Attributes attributes = REQUIRE(first_.get_attributes("opt"));
  EXPECT_TRUE(attributes.is_pinned);
  EXPECT_FALSE(attributes.is_sealed);
  EXPECT_OK(first_.write_file("opt/new", ""));
  EXPECT_ERRNO(second_.rename("opt", "moved"), EBUSY);
  EXPECT_ERRNO(second_.set_attributes("opt", {.mode = 0700}), EBUSY);
}

TEST_P(BaseImageTest, PinFixesNameModeAndOwnerOfAncestors) {
  ASSERT_OK(first_.make_directory("source/cache"));
  ASSERT_OK(first_.pin_directory("source/cache"));
  ASSERT_OK(second_.pin_directory("source/cache"));
  for (const char* path : {"source", "source/cache"}) {
    EXPECT_TRUE(REQUIRE(second_.get_attributes(path)).is_pinned);
    EXPECT_ERRNO(second_.rename(path, "moved"), EBUSY);
    EXPECT_ERRNO(second_.rename("empty", path, RenameMode::kExchange), EBUSY);
    EXPECT_ERRNO(second_.set_attributes(path, {.mode = 0700}), EBUSY);
    EXPECT_ERRNO(second_.set_attributes(path, {.uid = 5}), EBUSY);
    EXPECT_OK(second_.set_attributes(path, {.modify_time = 5}));
  }
  EXPECT_ERRNO(second_.remove_directory("source/cache"), EBUSY);
  EXPECT_ERRNO(second_.rename("empty", "source/cache"), EBUSY);
  EXPECT_OK(second_.rename("source/nested", "source/cache/nested"));
  EXPECT_ERRNO(second_.pin_directory("large"), ENOTDIR);
}

}  // namespace
}  // namespace poolfs::test
