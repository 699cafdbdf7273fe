// Which renames make a file immutable.
#include "support/cache_entry_paths.h"
#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

class CacheEntryTest : public LibraryTest {
 protected:
  void SetUp() override {
    create_pool({.populate_base = [](const std::filesystem::path& base) {
      std::filesystem::create_directories(base / "base/cas/ab");
    }});
    REQUIRE(first_.create_cache_tree("cache", {}));
    REQUIRE(first_.make_directory("independent", 0777));
    REQUIRE(first_.create_cache_tree("independent", {.is_independent = true}));
    REQUIRE(first_.make_directory("plain", 0777));
  }

  // Renames a new file to `path`, and returns true if another host can then not write to it.
  bool is_frozen_by_rename(const std::filesystem::path& path, uint32_t mode = 0644) {
    std::filesystem::path directory;
    for (const auto& component : path.parent_path()) {
      directory /= component;
      if (!first_.get_attributes(directory.native()))
        REQUIRE(first_.make_directory(directory.native()));
    }
    REQUIRE(first_.write_file("cache/temporary", "content"));
    REQUIRE(first_.set_attributes("cache/temporary", {.mode = mode}));
    REQUIRE(first_.rename("cache/temporary", path.native()));
    const auto result = second_.write_file(path.native(), "rewritten");
    EXPECT_TRUE(result || result.error().code == EPERM);
    EXPECT_EQ(REQUIRE(first_.read_file(path.native())), result ? "rewritten" : "content");
    return !result;
  }

  const std::string digest_ = make_digest(64);
};
INSTANTIATE_FOR_BACKENDS(CacheEntryTest);

TEST_P(CacheEntryTest, RenameFreezesOnlyWriteOnceEntriesOfATree) {
  for (const auto& [path, kind, mode] : list_sample_paths()) {
    EXPECT_EQ(is_frozen_by_rename("cache/" + path, mode), kind == CacheEntryKind::kWriteOnce)
        << path;
    EXPECT_EQ(is_frozen_by_rename("independent/" + path, mode), kind != CacheEntryKind::kRewritable)
        << path;
    EXPECT_FALSE(is_frozen_by_rename("plain/" + path, mode)) << path;
  }
}

TEST_P(CacheEntryTest, FileWithAnotherLinkStaysMutable) {
  REQUIRE(first_.write_file("plain/log", "content"));
  REQUIRE(first_.link("plain/log", "independent/temporary"));
  REQUIRE(first_.rename("independent/temporary", "independent/entry"));
  EXPECT_OK(second_.write_file("plain/log", "rewritten"));
  EXPECT_EQ(REQUIRE(first_.read_file("independent/entry")), "rewritten");
}

TEST_P(CacheEntryTest, OnlyItsOwnerFreezesAFile) {
  const TestHost owner = first_.switch_user(1000, 1000);
  REQUIRE(owner.write_file("plain/log", "content"));
  REQUIRE(second_.switch_user(1001, 1000).rename("plain/log", "independent/log"));
  EXPECT_OK(owner.write_file("independent/log", "rewritten"));
  REQUIRE(owner.rename("independent/log", "independent/entry"));
  EXPECT_ERRNO(owner.write_file("independent/entry", "x"), EPERM);
}

TEST_P(CacheEntryTest, FollowsRenamesOfTheDirectoryAndItsParent) {
  EXPECT_FALSE(is_frozen_by_rename("cache/store/staging-directory/" + digest_));
  REQUIRE(second_.rename("cache/store/staging-directory", "cache/store/ab"));
  EXPECT_TRUE(is_frozen_by_rename("cache/store/ab/" + make_digest(38)));
  REQUIRE(second_.rename("cache/store", "cache/objects"));
  EXPECT_FALSE(is_frozen_by_rename("cache/objects/ab/" + make_digest(38)));
  REQUIRE(second_.rename("cache/objects/ab", "cache/objects/src"));
  EXPECT_FALSE(is_frozen_by_rename("cache/objects/src/" + digest_));
  EXPECT_EQ(REQUIRE(first_.get_attributes("cache/objects")).device, 0);
}

TEST_P(CacheEntryTest, CreatingATreeStoresMissingShortNames) {
  REQUIRE(second_.create_cache_tree("base", {}));
  EXPECT_TRUE(is_frozen_by_rename("base/cas/ab/" + digest_));
}

TEST_P(CacheEntryTest, DeclarationCoversSubdirectoriesButNoneThatIsMovedIn) {
  for (const char* path : {"cache/own", "cache/own/existing", "cache/archive"}) {
    REQUIRE(first_.make_directory(path, 0777));
  }
  EXPECT_ERRNO(
      first_.switch_user(1000, 1000).create_cache_tree("cache/own", {.is_independent = true}),
      EPERM);
  EXPECT_FALSE(is_frozen_by_rename("cache/own/file"));
  REQUIRE(second_.create_cache_tree("cache/own", {.is_independent = true}));
  REQUIRE(second_.rename("cache/archive", "cache/own/archive"));
  REQUIRE(second_.create_cache_tree("cache", {}));
  for (const char* path : {"cache/own/file", "cache/own/existing/file", "cache/own/new/file"}) {
    EXPECT_TRUE(is_frozen_by_rename(path)) << path;
  }
  EXPECT_FALSE(is_frozen_by_rename("cache/own/archive/file"));
  EXPECT_FALSE(is_frozen_by_rename("cache/file"));
}

}  // namespace
}  // namespace poolfs::test
