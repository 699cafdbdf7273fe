// Empty directories, and the resources other than data blocks.
#include <sys/statvfs.h>

#include "prune/prune_fixture.h"
#include "tools/prune/pruner.h"

namespace poolfs::test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::HasSubstr;

class PruneResourceTest : public PruneFixture {
 protected:
  // Publishes one directory with one file per entry until the pool is full. Returns their number.
  int fill_with_entries() {
    for (int count = 0;; ++count) {
      const fs::path entry = get_cache() / fmt::format("entry{}", next_entry_index_++);
      if (mkdir(entry.c_str(), 0755) != 0 || mknod((entry / "file").c_str(), 0644, 0) != 0) {
        EXPECT_EQ(errno, ENOSPC);
        return count;
      }
    }
  }

  double measure_free_inode_percent() const {
    struct statvfs status {};
    EXPECT_EQ(statvfs(get_cache().c_str(), &status), 0);
    return 100 * static_cast<double>(status.f_ffree) / static_cast<double>(status.f_files);
  }

  Names list_directories() const {
    Names names;
    for (const auto& entry : fs::recursive_directory_iterator(get_cache())) {
      if (entry.is_directory()) names.insert(entry.path().lexically_relative(get_cache()));
    }
    return names;
  }

  int next_entry_index_ = 0;
};
POOLFS_INSTANTIATE_MOUNT_TEST_ON(PruneResourceTest, get_pool_transports());

TEST_P(PruneResourceTest, DirectoryPerEntryKeepsItsCapacity) {
  start_cache({.extra_arguments = {"--max-entries", "2048"}});
  const int capacity = fill_with_entries();
  // Five records each.
  EXPECT_GT(capacity, 2048 / 5 * 9 / 10);
  for (int round = 0; round < 3; ++round) {
    prune_cache({"--min-free", "50%"});
    EXPECT_GT(list_files().size(), capacity / 3);
    EXPECT_GT(fill_with_entries(), capacity / 3);
  }
}

TEST_P(PruneResourceTest, FreeInodeCountReflectsListingPages) {
  start_cache({.extra_arguments = {"--listing-pages", "128"}});
  EXPECT_GT(measure_free_inode_percent(), 50);
  fill_with_entries();
  EXPECT_LT(measure_free_inode_percent(), 5);
}

TEST_P(PruneResourceTest, EmptyDirectoriesGoBeforeAnyFile) {
  start_cache({.extra_arguments = {"--max-entries", "2048"}});
  create_objects(20, 1);
  fill_with_entries();
  run_shell_checked(R"(rm "$1"/entry*/file)", {get_cache()});
  EXPECT_THAT(prune_cache({"--min-free", "70%"}), HasSubstr(" empty directories"));
  EXPECT_EQ(list_files(), get_object_names(0, 20));
}

TEST_P(PruneResourceTest, RemovesEmptiedAndOldDirectoriesButNotThoseInUse) {
  start_cache();
  run_shell_checked(R"(
      cd "$1"
      mkdir -p old/nested new emptied/nested staging go/{00,7f,ff} bazel/{ac,cas,tmp} pinned shared
      mkdir -p numbered/{7,100,101}
      chmod 755 .
      chmod 1777 shared
      "$2" pin pinned
      touch -d 2000-01-01 old old/nested go/* bazel/* pinned shared numbered numbered/*
      touch emptied/nested/file)",
                    {get_cache(), get_poolfs_binary()});
  create_file("staging/leftover", 1, 1h);
  run_shell_checked(R"(echo x > "$1"/emptied/nested/file)", {get_cache()});
  prune_cache({"--max-size", "0"});
  EXPECT_EQ(list_directories(), (Names{"new", "staging", "go", "go/00", "go/7f", "go/ff", "bazel",
                                       "bazel/ac", "bazel/cas", "bazel/tmp", "pinned", "shared"}));
}

TEST_P(PruneResourceTest, KeepsFilesThatHoldNoneOfTheScarceResource) {
  start_cache({.size = "32M"});
  create_file("empty", 0, 3h);
  create_file("linked", 1 << 20, 2h);
  fs::create_hard_link(get_cache() / "linked", get_cache() / "../link");
  create_file("large", 16 << 20, 1h);
  prune_cache({"--min-free", "60%"});
  EXPECT_EQ(list_files(), (Names{"empty", "linked"}));

  create_file("../outside", 16 << 20, 1h);
  EXPECT_THAT(run_pruner({"--min-free", "60%"}).standard_error,
              HasSubstr("too few free data_blocks, and the remaining files hold none"));
  EXPECT_EQ(list_files(), (Names{"empty", "linked"}));
}

TEST_P(PruneResourceTest, OutdatedBackgroundScanDoesNotEndThePass) {
  start_cache({.size = "32M"});
  create_file("small", 1, 1h);
  create_file("../outside", 10 << 20, 1h);
  std::atomic<bool> has_scanned = false;
  prune::PruneObserver observer;
  observer.report_progress = [&](const prune::PruneReport&) { has_scanned = true; };
  prune::Pruner pruner({.directory = get_cache(1), .min_free_fraction = 0.4}, observer);
  REQUIRE(pruner.prefetch_scan());
  ASSERT_TRUE(wait_until([&] { return has_scanned.load(); }));
  create_objects(50, 256 << 10);
  cluster_->wait_for_open_file_count(0);
  EXPECT_EQ(REQUIRE(pruner.run_pass()).unmet_target, "");
  expect_free_percent(&SpaceUsage::data_blocks, 40);
}

}  // namespace
}  // namespace poolfs::test
