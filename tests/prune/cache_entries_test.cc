// In a cache tree that is not declared independent, only cache entries are evicted or frozen.
#include "prune/prune_fixture.h"
#include "support/cache_entry_paths.h"
#include "support/system_calls.h"

namespace poolfs::test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::HasSubstr;

class PruneEntriesTest : public PruneFixture {
 protected:
  void SetUp() override {
    PruneFixture::SetUp();
    if (IsSkipped()) return;
    start_cache({.extra_arguments = {"--mount-option=--http-listen=127.0.0.1:0"}},
                /*is_independent=*/false);
  }

  void put_object(const std::string& path, size_t size) const {
    run_shell_checked(R"sh(head -c "$3" /dev/zero | curl --noproxy '*' -fsS -T - \
        "$(sed -n 's/.*serving cache trees on //p' "$1/host0.log")/cache/$2")sh",
                      {cluster_->get_directory(), path, std::to_string(size)});
  }
};
POOLFS_INSTANTIATE_MOUNT_TEST(PruneEntriesTest);

TEST_P(PruneEntriesTest, EvictsKnownLayoutsAndReportsTheRest) {
  Names other_paths;
  for (const auto& [path, kind, mode] : list_sample_paths()) {
    create_file(path, 1, 2h);
    fs::permissions(get_cache() / path, static_cast<fs::perms>(mode));
    if (kind == CacheEntryKind::kNone) other_paths.insert(path);
  }
  cluster_->wait_for_open_file_count(0);
  for (const char* directory : {"extracted/.git/objects", "extracted/.git/objects/ab/"}) {
    EXPECT_THAT(run_poolfs_checked({"prune", get_cache() / directory, "--max-age", "1h"}),
                HasSubstr("removed 0 files"));
  }
  EXPECT_THAT(run_poolfs_checked({"prune", get_cache() / "go/ab/", "--max-age", "1h"}),
              HasSubstr("removed 2 files"));
  EXPECT_THAT(prune_cache({"--max-age", "1h"}),
              HasSubstr(fmt::format("left {} files", other_paths.size())));
  EXPECT_EQ(list_files(), other_paths);
}

TEST_P(PruneEntriesTest, LeavesExtractedArchiveWholeAndCountsItsSize) {
  create_file("archive/src/file.c", 8192, 3h);
  fs::create_symlink("src/file.c", get_cache() / "archive/link");
  fs::create_directories(get_cache() / "archive/.git/refs");
  run_shell_checked(R"(touch -d '1 day ago' "$1")", {get_cache() / "archive/.git/refs"});
  create_file("cas/ab/" + make_digest(64), 1, 1h);
  const ProcessResult result = run_pruner({"--max-size", "8k"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_output, HasSubstr("cache/archive/src/file.c"));
  EXPECT_THAT(result.standard_error, HasSubstr("still take 12.0 KiB"));
  EXPECT_EQ(list_files(), (Names{"archive/link", "archive/src/file.c"}));
  EXPECT_TRUE(fs::exists(get_cache() / "archive/.git/refs"));
}

TEST_P(PruneEntriesTest, UploadIsAnEntryOnlyInItsDirectory) {
  put_object("uploads/deep/small", 1);
  put_object("uploads/large", 2 * kMebibyte);
  put_object("mixed/object", 1);
  create_file("mixed/notes", 1, 1h);
  fs::create_directory(get_cache() / "checkout");
  fs::create_hard_link(get_cache() / "mixed/object", get_cache() / "checkout/object");
  prune_cache({"--max-age", "0"}, 0);
  EXPECT_EQ(list_files(), (Names{"checkout/object", "mixed/notes"}));
  EXPECT_FALSE(fs::exists(get_cache() / "uploads"));
}

TEST_P(PruneEntriesTest, KeepsTheRootOfATree) {
  put_object("object", 1);
  cluster_->wait_for_open_file_count(0);
  run_poolfs_checked({"prune", cluster_->get_mount(1), "--max-size", "0"});
  EXPECT_TRUE(fs::is_empty(get_cache()));
}

TEST_P(PruneEntriesTest, DeclarationCoversExistingFilesAndOutlivesThem) {
  create_file("own/directory/file", 1, 2h);
  create_file("other", 1, 2h);
  run_poolfs_checked({"cache", "create", "--independent", get_cache() / "own"});
  prune_cache({"--max-age", "1h"});
  create_file("own/later", 1, 2h);
  prune_cache({"--max-age", "1h"});
  EXPECT_EQ(list_files(), Names{"other"});
}

TEST_P(PruneEntriesTest, EvictsWhatEachBenchPatternWrites) {
  for (const char* pattern : {"minimal", "ccache", "bazel"}) {
    run_poolfs_checked({"bench", get_cache(), "--pattern", pattern, "--sizes", "small",
                        "--working-set", "64k", "--prefill", "--hot-directories", "4", "--duration",
                        "100ms", "--keep"});
  }
  ASSERT_GT(list_files().size(), 3);
  prune_cache({"--max-age", "0"}, 0);
  EXPECT_THAT(list_files(), testing::Each(testing::EndsWith("/CACHEDIR.TAG")));
}

TEST_P(PruneEntriesTest, OtherFilesAreWritableAfterARename) {
  const FileDescriptor file = open_file(get_cache() / "log.tmp", O_CREAT | O_WRONLY | O_APPEND);
  write_all(file, "first");
  fs::rename(get_cache() / "log.tmp", get_cache() / "log");
  EXPECT_EQ(read_file(get_cache(1) / "log"), "first");
  write_all(file, " second");
  write_all(open_file(get_cache() / "log", O_WRONLY | O_APPEND), " third");
  EXPECT_EQ(read_file(get_cache(1) / "log"), "first second third");
}

}  // namespace
}  // namespace poolfs::test
