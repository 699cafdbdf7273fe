#include <gmock/gmock.h>

#include <map>

#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

class ListInodeVersionsTest : public LibraryTest {
 protected:
  void SetUp() override { create_pool({}); }

  // Returns the files that `host` is shown for `directory`.
  static std::map<InodeNumber, InodeVersion> list_files(const TestHost& host, const Caller& caller,
                                                        std::string_view directory) {
    InodeQuery query{.bucket_count = InodeVersionPage::kMaxBucketCount,
                     .max_origin = {INT64_MAX, UINT32_MAX, UINT32_MAX}};
    std::map<InodeNumber, InodeVersion> files;
    for (uint64_t end = 1; query.first_bucket < end; query.first_bucket += query.bucket_count) {
      const InodeVersionPage page =
          REQUIRE(host->list_inode_versions(caller, REQUIRE(host.find_inode(directory)), query));
      end = page.table_bucket_count;
      for (const InodeVersion& version : std::span(page.versions).first(page.count))
        if (version.parent == InodeNumber{}) files[version.inode] = version;
    }
    return files;
  }

  void create_files() {
    for (const char* path : {"tree", "tree/part", "other"}) REQUIRE(first_.make_directory(path));
    REQUIRE(first_.write_file("tree/part/older", "content"));
    for (const char* path : {"tree", "other"}) REQUIRE(first_.create_cache_tree(path, {}));
    for (const char* path : {"plain", "other/file", "other/shared"})
      REQUIRE(first_.write_file(path, "content"));
    REQUIRE(first_.link("other/shared", "tree/shared"));
  }

  InodeLocation get_location(std::string_view directory, std::string_view path) {
    return list_files(second_, {}, directory).at(REQUIRE(second_.find_inode(path))).location;
  }
};
INSTANTIATE_FOR_BACKENDS(ListInodeVersionsTest);

TEST_P(ListInodeVersionsTest, LocatesFilesAsFarAsTreesDecide) {
  using enum InodeLocation;
  create_files();
  EXPECT_EQ(get_location("tree", "tree/part/older"), kBelow);
  EXPECT_EQ(get_location("tree", "plain"), kOutside);
  EXPECT_EQ(get_location("tree", "other/file"), kOutside);
  EXPECT_EQ(get_location("tree", "tree/shared"), kUnknown);
  EXPECT_EQ(get_location("tree/part", "tree/part/older"), kUnknown);
  EXPECT_EQ(get_location("", "other/file"), kBelow);
  EXPECT_EQ(get_location("", "plain"), kUnknown);
}

TEST_P(ListInodeVersionsTest, UserSeesOnlyTheNumbersOfOtherUsersFilesBelowTheDirectory) {
  create_files();
  const auto files = list_files(second_, {.uid = 1000, .gid = 1000}, "tree");
  ASSERT_THAT(files,
              testing::ElementsAre(testing::Key(REQUIRE(first_.find_inode("tree/part/older")))));
  EXPECT_EQ(files.begin()->second.modify_time, 0);
  EXPECT_EQ(files.begin()->second.change_time, 0);
}

}  // namespace
}  // namespace poolfs::test
