#include <fstream>

#include "common/bits.h"
#include "fs/mount_support.h"
#include "library/concurrency.h"
#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

class CacheTreeTest : public LibraryTest {
 protected:
  void SetUp() override {
    create_pool({.populate_base =
                     [](const std::filesystem::path& base) {
                       std::filesystem::create_directories(base / "base/unsealed/inner");
                       std::filesystem::create_directories(base / "base/sealed/inner");
                       std::ofstream(base / "base/file") << "base content";
                     },
                 .sealed_paths = {"base/sealed"}});
    REQUIRE(first_.create_cache_tree("cache"));
    REQUIRE(first_.make_directory("plain", 0777));
  }

  uint16_t get_tree(std::string_view path) {
    return REQUIRE(second_.get_attributes(path)).cache_tree;
  }
  bool is_immutable(std::string_view path) {
    return REQUIRE(second_.get_attributes(path)).is_immutable;
  }
  void expect_directories_in_tree(const std::string& path, uint16_t tree) {
    EXPECT_EQ(get_tree(path), tree) << path;
    for (const std::string& name : REQUIRE(first_.list_names(path))) {
      expect_directories_in_tree(fmt::format("{}/{}", path, name), tree);
    }
  }
};
INSTANTIATE_FOR_BACKENDS(CacheTreeTest);

TEST_P(CacheTreeTest, RenamedFileRefusesEveryChangeOfItsContent) {
  REQUIRE(first_.write_file("plain/file", "content"));
  File file = REQUIRE(second_.open("plain/file", O_RDWR));
  REQUIRE(write_string(file, 0, "C"));
  ASSERT_OK(first_.rename("plain/file", "cache/object"));
  REQUIRE(first_.link("cache/object", "plain/link"));

  EXPECT_ERRNO(write_string(file, 0, "x"), EPERM);
  EXPECT_ERRNO(append_string(file, "x"), EPERM);
  EXPECT_ERRNO(file.set_attributes({}, {.size = 1}), EPERM);
  for (const int mode : {0, FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE}) {
    EXPECT_ERRNO(file.allocate({}, mode, 0, 2 * kBlockSize), EPERM);
  }
  std::array<std::byte, kBlockSize> page{};
  EXPECT_OK(MountSupport::read_mapped_range(file, {}, 0, page)) << "loads need it too";
  EXPECT_ERRNO(MountSupport::save_mapped_stores(file, {}, {0, get_bytes('C'), get_bytes('x')}),
               EPERM);
  for (const char* path : {"cache/object", "plain/link"}) {
    for (const int flags : {O_WRONLY, O_RDWR | O_CREAT, O_RDONLY | O_TRUNC}) {
      EXPECT_ERRNO(second_.open(path, flags), EPERM);
    }
    EXPECT_ERRNO(second_.set_attributes(path, {.size = 0}), EPERM);
    EXPECT_EQ(REQUIRE(first_.read_file(path)), "Content");
    EXPECT_EQ(REQUIRE(first_.get_attributes(path)).block_count, 1);
  }
}

TEST_P(CacheTreeTest, ImmutableFileAllowsEverythingElse) {
  REQUIRE(first_.write_file("cache/temporary", "old"));
  REQUIRE(first_.rename("cache/temporary", "cache/object"));
  EXPECT_OK(second_.set_attributes("cache/object", {.mode = 0600, .uid = 7, .modify_time = 5}));
  EXPECT_OK(second_.check_access("cache/object", W_OK)) << "rm fails on EPERM from this check";
  EXPECT_OK(second_.link("cache/object", "cache/link"));
  EXPECT_OK(second_.rename("cache/link", "plain/moved"));
  EXPECT_TRUE(is_immutable("plain/moved"));
  EXPECT_EQ(get_tree("plain/moved"), get_tree("cache")) << "it still has a name there";
  EXPECT_OK(second_.rename("base/file", "cache/object"));
  EXPECT_EQ(get_tree("plain/moved"), 0);
  EXPECT_TRUE(is_immutable("cache/object"));
  EXPECT_EQ(REQUIRE(first_.read_file("cache/object")), "base content");
  EXPECT_OK(second_.unlink("cache/object"));
  EXPECT_OK(second_.unlink("plain/moved"));
  EXPECT_EQ(reclaim_and_check().orphan_count, 0);
}

TEST_P(CacheTreeTest, OnlyRenameIntoTreeMakesRegularFileImmutable) {
  for (const char* path : {"cache/created", "cache/leaving", "plain/entering", "plain/linked"}) {
    REQUIRE(first_.write_file(path, "content"));
  }
  REQUIRE(first_.make_symlink("plain/symlink", "target"));
  REQUIRE(first_.link("plain/linked", "cache/linked"));
  REQUIRE(first_.rename("cache/leaving", "plain/entering", RenameMode::kExchange));
  REQUIRE(first_.rename("plain/symlink", "cache/symlink"));
  EXPECT_TRUE(is_immutable("cache/leaving"));
  EXPECT_FALSE(is_immutable("cache/symlink"));
  for (const char* path : {"cache/created", "cache/leaving", "cache/symlink"}) {
    EXPECT_EQ(get_tree(path), get_tree("cache")) << path;
  }
  REQUIRE(first_.create_cache_tree("plain"));
  for (const char* path : {"cache/created", "cache/linked", "plain/entering"}) {
    EXPECT_OK(second_.write_file(path, "rewritten")) << path;
  }
}

TEST_P(CacheTreeTest, OnlyRootsCrossBoundaries) {
  REQUIRE(first_.create_cache_tree("plain/other"));
  for (const char* path : {"cache/a", "cache/b", "outside"}) REQUIRE(first_.make_directory(path));
  EXPECT_ERRNO(second_.rename("cache/a", "a"), EXDEV);
  EXPECT_ERRNO(second_.rename("cache/a", "plain/other/a"), EXDEV);
  EXPECT_ERRNO(second_.rename("outside", "cache/outside"), EXDEV);
  EXPECT_ERRNO(second_.rename("plain/other", "cache/a", RenameMode::kExchange), EXDEV);
  EXPECT_OK(second_.rename("cache/a", "cache/b/a"));
  EXPECT_OK(second_.rename("plain", "outside/plain"));
  EXPECT_OK(second_.rename("outside/plain/other", "cache/nested"));
  EXPECT_NE(get_tree("cache/nested"), get_tree("cache"));
  EXPECT_OK(second_.rename("cache", "outside/cache"));
}

TEST_P(CacheTreeTest, AddsExistingDirectoriesButNoSealedOnesAndNoOtherTree) {
  REQUIRE(first_.make_directory("cache/inner"));
  const uint16_t nested_tree = get_tree("cache");
  for (const char* path : {"", "", "cache/inner"}) ASSERT_OK(first_.create_cache_tree(path));
  EXPECT_THAT(get_tree(""), testing::Not(testing::AnyOf(0, nested_tree)));
  expect_directories_in_tree("base/unsealed", get_tree(""));
  expect_directories_in_tree("base/sealed", 0);
  expect_directories_in_tree("cache", nested_tree);
  EXPECT_ERRNO(first_.create_cache_tree("base/sealed"), EROFS);
  EXPECT_ERRNO(first_.create_cache_tree("base/file"), ENOTDIR);
}

TEST_P(CacheTreeTest, RequiresOwnershipOfEveryDirectory) {
  const TestHost owner = first_.switch_user(1000, 1000);
  const TestHost other_user = first_.switch_user(1001, 1000);
  REQUIRE(owner.make_directory("plain/shared", 0777));
  EXPECT_ERRNO(other_user.create_cache_tree("plain/shared"), EPERM);
  REQUIRE(other_user.make_directory("plain/shared/foreign"));
  EXPECT_ERRNO(owner.create_cache_tree("plain/shared"), EPERM);
  expect_directories_in_tree("plain", 0);
  REQUIRE(owner.remove_directory("plain/shared/foreign"));
  EXPECT_OK(owner.create_cache_tree("plain/shared"));
  EXPECT_OK(other_user.create_cache_tree("plain/shared")) << "nothing is left to change";
}

TEST_P(CacheTreeTest, RemovingRootFreesItsRecord) {
  const uint64_t slot_count = reclaim_and_check().used_table_slots;
  REQUIRE(first_.create_cache_tree("plain/first"));
  REQUIRE(first_.create_cache_tree("plain/second"));
  ASSERT_OK(second_.rename("plain/first", "plain/second"));
  ASSERT_OK(second_.remove_directory("plain/second"));
  EXPECT_EQ(reclaim_and_check().used_table_slots, slot_count);
}

TEST_P(CacheTreeTest, CoversDirectoriesThatAreCreatedAndMovedMeanwhile) {
  for (int round = 0; round < 10; ++round) {
    const std::string root = fmt::format("plain/{}", round);
    for (const char* path : {"", "/0", "/1", "/0/moving"}) {
      REQUIRE(first_.make_directory(root + path));
    }
    std::atomic<int> step_count = 0;
    run_threads(2, [&](int index) {
      if (index == 0) {
        step_count.wait(0);
        return REQUIRE(first_.create_cache_tree(root));
      }
      for (int parent = 0; ++step_count < 12; step_count.notify_one()) {
        const std::string source = fmt::format("{}/{}/moving", root, parent);
        EXPECT_OK(second_.make_directory(fmt::format("{}/{}", source, step_count.load())));
        if (second_.rename(source, fmt::format("{}/{}/moving", root, 1 - parent))) parent ^= 1;
      }
    });
    ASSERT_NE(get_tree(root), 0);
    expect_directories_in_tree(root, get_tree(root));
  }
}

}  // namespace
}  // namespace poolfs::test
