// What one run of `poolfs prune` removes, keeps and reports.
#include "prune/prune_fixture.h"

namespace poolfs::test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::AllOf;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;

using PruneTest = PruneFixture;
POOLFS_INSTANTIATE_MOUNT_TEST_ON(PruneTest, get_pool_transports());

TEST_P(PruneTest, MaxSizeKeepsMostRecentlyUsedFiles) {
  start_cache();
  create_objects(50, 5000);
  write_file(cluster_->get_mount(0) / "outside", "content");
  set_age(cluster_->get_mount(0) / "outside", 1000h);
  EXPECT_EQ(prune_cache({"--max-size", "160k"}), "removed 30 files (240.0 KiB)\n");
  EXPECT_EQ(list_files(), get_object_names(30, 50));
  EXPECT_THAT(prune_cache({"--max-size", "160k"}), HasSubstr("removed 0 files"));
  EXPECT_TRUE(fs::exists(cluster_->get_mount(0) / "outside"));
}

TEST_P(PruneTest, MaxAgeCountsTouchOfEitherTime) {
  start_cache();
  for (const char* name : {"old", "accessed", "modified"}) create_file(name, 1, 49h);
  create_file("recent", 1, 47h);
  run_shell_checked(R"(cd "$1"; touch -a accessed; touch -m modified)", {get_cache()});
  EXPECT_THAT(prune_cache({"--max-age", "5000w"}), HasSubstr("removed 0 files"));
  prune_cache({"--max-age", "2d"});
  EXPECT_EQ(list_files(), (Names{"accessed", "modified", "recent"}));
}

TEST_P(PruneTest, StrictestTargetDecides) {
  start_cache();
  create_objects(20, 4096);
  prune_cache({"--max-size", "60k", "--max-age", "10.5h", "--min-free", "1%"});
  EXPECT_EQ(list_files(), get_object_names(10, 20));
  prune_cache({"--max-size", "20k", "--max-age", "10.5h"});
  EXPECT_EQ(list_files(), get_object_names(15, 20));
}

TEST_P(PruneTest, MinFreeCountsBytes) {
  start_cache();
  create_objects(400, 256 << 10);
  ASSERT_LT(measure_free_percent(&SpaceUsage::data_blocks), 30);
  prune_cache({"--min-free", "40%"});
  expect_free_percent(&SpaceUsage::data_blocks, 40, 41);
  const Names names = list_files();
  EXPECT_EQ(names, get_object_names(400 - static_cast<int>(names.size()), 400));

  prune_cache({"--min-free", "80MiB"});
  const double free_mebibytes = static_cast<double>(fs::space(get_cache()).free) / (1 << 20);
  EXPECT_THAT(free_mebibytes, AllOf(Ge(79), Le(82)));
}

TEST_P(PruneTest, MinFreeCountsRecordsOfEmptyFiles) {
  start_cache({.extra_arguments = {"--records", "2048"}});
  create_objects(850, 0);
  ASSERT_LT(measure_free_percent(&SpaceUsage::records), 20);
  prune_cache({"--min-free", "50%"});
  expect_free_percent(&SpaceUsage::records, 50, 55);
}

TEST_P(PruneTest, MinFreeCountsTableSlots) {
  start_cache({.extra_arguments = {"--max-entries", "1500", "--records", "20k", "--word-lines",
                                   "20k", "--listing-pages", "2k"}});
  create_objects(700, 0);
  ASSERT_LT(measure_free_percent(&SpaceUsage::table_slots), 50);
  prune_cache({"--min-free", "70%"});
  expect_free_percent(&SpaceUsage::table_slots, 70, 72);
}

TEST_P(PruneTest, WorksOnFullPool) {
  start_cache({.size = "32M"});
  EXPECT_THAT(run_shell(R"(cd "$1"; split -b 100k -a 5 /dev/zero)", {get_cache()}).standard_error,
              HasSubstr("No space left"));
  prune_cache({"--min-free", "10%"});
  expect_free_percent(&SpaceUsage::data_blocks, 10);
}

TEST_P(PruneTest, DryRunListsOneLinePerFileAndRemovesNothing) {
  start_cache();
  create_file("line\nbreak\xFF", 4096, 3h);
  create_file("directory/" + std::string(255, 'n'), 4096, 2h);
  create_file("recent", 4096, 1h);
  const std::string listing = fmt::format("{0}/line\\x0abreak\\xff\n{0}/directory/{1}\n",
                                          get_cache(1).native(), std::string(255, 'n'));
  EXPECT_EQ(prune_cache({"--max-size", "4k", "--dry-run"}),
            listing + "would remove 2 files (8.0 KiB)\n");
  EXPECT_EQ(list_files().size(), 3);
  EXPECT_THAT(prune_cache({"--max-size", "4k", "--verbose"}), HasSubstr("/line\\x0abreak\\xff\n"));
  EXPECT_EQ(list_files(), Names{"recent"});
}

TEST_P(PruneTest, HardLinksCountOnceAndAreRemovedTogether) {
  start_cache();
  create_file("old", 8192, 2h);
  create_file("directory/recent", 8192, 1h);
  fs::create_hard_link(get_cache() / "old", get_cache() / "directory/old_link");
  fs::create_hard_link(get_cache() / "directory/recent", get_cache() / "recent_link");
  EXPECT_THAT(prune_cache({"--max-size", "16k"}), HasSubstr("removed 0 files"));
  prune_cache({"--max-size", "8k"});
  EXPECT_EQ(list_files(), (Names{"directory/recent", "recent_link"}));
}

TEST_P(PruneTest, KeepsBaseFilesDirectoriesAndTargetsOfSymlinks) {
  const TemporaryDirectory base;
  fs::create_directories(base.get_path() / "cache/sealed");
  write_file(base.get_path() / "cache/base", "content");
  write_file(base.get_path() / "cache/sealed/base", "content");
  start_cache({.extra_arguments = {"--base", base.get_path(), "--seal", "cache/sealed"}});
  create_file("../outside/file", 1, 1h);
  create_file("directory/file", 1, 1h);
  fs::create_symlink("../outside", get_cache() / "symlink");
  ASSERT_EQ(mkfifo((get_cache() / "fifo").c_str(), 0600), 0);
  // An emptied directory is kept while it is newer than --max-age.
  prune_cache({"--max-age", "30m"});
  EXPECT_TRUE(fs::is_empty(get_cache() / "directory"));
  prune_cache({"--max-age", "0"});
  EXPECT_EQ(list_files(), (Names{"base", "fifo", "sealed/base"}));
  EXPECT_TRUE(fs::exists(get_cache() / "../outside/file"));
}

TEST_P(PruneTest, DoesNotEnterOtherMounts) {
  if (geteuid() != 0) GTEST_SKIP() << "a bind mount needs root";
  start_cache();
  create_file("../outside/file", 1, 1h);
  create_file("file", 1, 1h);
  fs::create_directory(get_cache() / "mount_point");
  cluster_->wait_for_open_file_count(0);
  run_shell_checked(R"(
      unshare --mount bash -ec 'mount --bind "$1/../outside" "$1/mount_point"
                                "$2" prune "$1/" --max-age 0' bash "$1" "$2")",
                    {get_cache(), get_poolfs_binary()});
  EXPECT_EQ(list_files(), Names{});
  EXPECT_TRUE(fs::exists(get_cache() / "../outside/file"));
}

TEST_P(PruneTest, RefusesReadOnlyBindMount) {
  if (geteuid() != 0) GTEST_SKIP() << "a bind mount needs root";
  start_cache();
  create_file("file", 1, 1h);
  const ProcessResult result = run_shell(R"(
      unshare --mount bash -ec 'mount --bind -o ro "$1" "$1"
                                "$2" prune "$1" --max-age 0' bash "$1" "$2")",
                                         {get_cache(), get_poolfs_binary()});
  EXPECT_THAT(result.standard_error, HasSubstr("the mount is read-only"));
  EXPECT_EQ(list_files(), Names{"file"});
}

TEST_P(PruneTest, ReportsFilesThatUserMayNotRemoveAndContinues) {
  if (geteuid() != 0) GTEST_SKIP() << "switching users needs root";
  start_cache({.extra_arguments = {"--mount-option=--allow-other"}});
  create_file("protected/file", 1, 3h);
  create_file("public/file", 1, 2h);
  cluster_->wait_for_open_file_count(0);
  const ProcessResult result = run_shell(R"(
      cd "$1"
      chmod 755 . protected
      chmod 777 public
      exec 3< "$2"
      setpriv --reuid 1000 --regid 1000 --clear-groups /proc/self/fd/3 prune . --max-age 1h)",
                                         {get_cache(), get_poolfs_binary()});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("./protected/file: Permission denied"));
  EXPECT_EQ(list_files(), Names{"protected/file"});
}

TEST_P(PruneTest, ReportsTargetThatCannotBeMet) {
  start_cache({.size = "32M"});
  create_file("../outside", 16 << 20, 1h);
  create_file("file", 1, 1h);
  ProcessResult result = run_pruner({"--min-free", "1T"}, 0);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("not below the pool's data capacity"));
  EXPECT_EQ(list_files(), Names{"file"});

  result = run_pruner({"--min-free", "60%"}, 0);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("too few free data_blocks"));
}

TEST(PruneUsageTest, RefusesDirectoryOfOtherFileSystem) {
  const TemporaryDirectory directory;
  write_file(directory.get_path() / "file", "content");
  const ProcessResult result = run_poolfs({"prune", directory.get_path(), "--max-size", "0"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("not on a poolfs mount"));
  EXPECT_TRUE(fs::exists(directory.get_path() / "file"));
}

TEST(PruneUsageTest, NamesCauseOfWrongUsage) {
  const TemporaryDirectory directory;
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases = {
      {{}, "--max-size, --min-free or --max-age"},
      {{"--min-free", "100%"}, "100% is not a percentage"},
      {{"--min-free", "%"}, "% is not a percentage"},
      {{"--min-free", "nan%"}, "nan% is not a percentage"},
      {{"--min-free", "10"}, "'10' needs a unit"},
      {{"--max-size", "300"}, "'300' needs a unit"},
      {{"--max-age", "7"}, "'7' needs a unit"},
      {{"--max-age", "1M"}, "minutes or months"},
      {{"--min-free", "much"}, "much"},
      {{"--max-age", "1d", "--watch", "--dry-run"}, "--dry-run"},
      {{"--max-age", "1d", "--watch", "--interval", "0"}, "--interval"},
  };
  for (auto [arguments, expected] : cases) {
    arguments.insert(arguments.begin(), {"prune", directory.get_path()});
    const ProcessResult result = run_poolfs(arguments);
    EXPECT_EQ(result.exit_status, 2) << expected;
    EXPECT_THAT(result.standard_error, HasSubstr(expected));
  }
}

}  // namespace
}  // namespace poolfs::test
