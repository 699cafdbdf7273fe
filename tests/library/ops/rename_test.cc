#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RenameTest : public LibraryTest {
 protected:
  void SetUp() override {
    create_pool();
    for (const char* path : {"left", "left/inner", "right"}) REQUIRE(first_.make_directory(path));
    REQUIRE(first_.write_file("a", "content a"));
    REQUIRE(first_.write_file("b", "content b"));
  }

  uint32_t get_link_count(std::string_view path) {
    return REQUIRE(first_.get_attributes(path)).link_count;
  }
};
INSTANTIATE_FOR_BACKENDS(RenameTest);

TEST_P(RenameTest, MovesFileAndKeepsInode) {
  const InodeNumber inode = REQUIRE(first_.find_inode("a"));
  ASSERT_OK(second_.rename("a", "c"));
  ASSERT_OK(second_.rename("c", "right/d"));
  EXPECT_EQ(REQUIRE(first_.find_inode("right/d")), inode);
  EXPECT_THAT(REQUIRE(first_.list_names("")), ElementsAre("b", "left", "right"));
  EXPECT_THAT(REQUIRE(first_.list_names("right")), ElementsAre("d"));
}

TEST_P(RenameTest, ReplacesFileAndFreesIt) {
  const InodeNumber replaced = REQUIRE(first_.find_inode("b"));
  ASSERT_OK(second_.rename("a", "b"));
  EXPECT_EQ(REQUIRE(first_.read_file("b")), "content a");
  EXPECT_ERRNO(first_.find_inode("a"), ENOENT);
  reclaim_and_check();
  EXPECT_ERRNO(first_->get_attributes({}, replaced), ESTALE);
}

TEST_P(RenameTest, ReplacedFileKeepsItsOtherLink) {
  ASSERT_OK(first_.link("b", "link"));
  ASSERT_OK(second_.rename("a", "b"));
  reclaim_and_check();
  EXPECT_EQ(get_link_count("link"), 1);
  EXPECT_EQ(REQUIRE(first_.read_file("link")), "content b");
}

TEST_P(RenameTest, TwoNamesOfOneInodeStayUnchanged) {
  ASSERT_OK(first_.link("a", "link"));
  EXPECT_OK(second_.rename("a", "a"));
  EXPECT_OK(second_.rename("left", "left"));
  EXPECT_OK(second_.rename("a", "link"));
  EXPECT_OK(second_.rename("a", "link", RenameMode::kExchange));
  EXPECT_ERRNO(second_.rename("a", "link", RenameMode::kNoReplace), EEXIST);
  EXPECT_EQ(get_link_count("a"), 2);
  EXPECT_EQ(get_link_count("link"), 2);
}

TEST_P(RenameTest, MovesDirectoryWithContentAndParent) {
  ASSERT_OK(first_.write_file("left/inner/file", "content"));
  ASSERT_OK(second_.rename("left/inner", "right/moved"));
  EXPECT_EQ(REQUIRE(first_.read_file("right/moved/file")), "content");
  EXPECT_EQ(REQUIRE(first_.find_inode("right/moved/..")), REQUIRE(first_.find_inode("right")));
  EXPECT_EQ(get_link_count("left"), 2);
  EXPECT_EQ(get_link_count("right"), 3);
}

TEST_P(RenameTest, ReplacesOnlyEmptyDirectory) {
  EXPECT_ERRNO(second_.rename("right", "left"), ENOTEMPTY);
  ASSERT_OK(second_.rename("left", "right"));
  EXPECT_THAT(REQUIRE(first_.list_names("right")), ElementsAre("inner"));
  EXPECT_EQ(get_link_count(""), 3);
}

TEST_P(RenameTest, RefusesMismatchedTypesAndMissingNames) {
  EXPECT_ERRNO(first_.rename("a", "right"), EISDIR);
  EXPECT_ERRNO(first_.rename("right", "a"), ENOTDIR);
  EXPECT_ERRNO(first_.rename("missing", "a"), ENOENT);
  EXPECT_ERRNO(first_.rename("a", "b/name"), ENOTDIR);
  EXPECT_ERRNO(first_.rename("a", "b", RenameMode::kNoReplace), EEXIST);
  EXPECT_ERRNO(first_.rename("a", "missing", RenameMode::kExchange), ENOENT);
  EXPECT_THAT(REQUIRE(first_.list_names("")), ElementsAre("a", "b", "left", "right"));
  EXPECT_OK(first_.rename("a", "c", RenameMode::kNoReplace));
}

TEST_P(RenameTest, RefusesCycles) {
  EXPECT_ERRNO(first_.rename("left", "left/name"), EINVAL);
  EXPECT_ERRNO(first_.rename("left", "left/inner/name"), EINVAL);
  EXPECT_ERRNO(first_.rename("left", "left/inner"), EINVAL);
  EXPECT_ERRNO(first_.rename("left/inner", "left"), ENOTEMPTY);
  EXPECT_ERRNO(first_.rename("left", "left/inner", RenameMode::kExchange), EINVAL);
  EXPECT_ERRNO(first_.rename("left/inner", "left", RenameMode::kExchange), EINVAL);
}

TEST_P(RenameTest, ExchangesFiles) {
  ASSERT_OK(second_.rename("a", "b", RenameMode::kExchange));
  EXPECT_EQ(REQUIRE(first_.read_file("a")), "content b");
  EXPECT_EQ(REQUIRE(first_.read_file("b")), "content a");
}

TEST_P(RenameTest, ExchangesFileWithDirectoryOfOtherParent) {
  ASSERT_OK(second_.rename("a", "left/inner", RenameMode::kExchange));
  EXPECT_EQ(REQUIRE(first_.read_file("left/inner")), "content a");
  EXPECT_THAT(REQUIRE(first_.list_names("a")), IsEmpty());
  EXPECT_EQ(REQUIRE(first_.find_inode("a/..")), kRootInode);
  EXPECT_EQ(get_link_count("left"), 2);
  EXPECT_EQ(get_link_count(""), 5);
}

TEST_P(RenameTest, ExchangesDirectoriesOfDifferentParents) {
  ASSERT_OK(first_.write_file("right/file", ""));
  ASSERT_OK(second_.rename("right", "left/inner", RenameMode::kExchange));
  EXPECT_THAT(REQUIRE(first_.list_names("left/inner")), ElementsAre("file"));
  EXPECT_EQ(REQUIRE(first_.find_inode("left/inner/..")), REQUIRE(first_.find_inode("left")));
  EXPECT_EQ(REQUIRE(first_.find_inode("right/..")), kRootInode);
}

}  // namespace
}  // namespace poolfs::test
