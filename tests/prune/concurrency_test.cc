// Pruners that race with writers and with each other.
#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "prune/prune_fixture.h"
#include "tools/prune/pruner.h"

namespace poolfs::test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

class PruneRaceTest : public PruneFixture {
 protected:
  // Prunes from the second host, and calls `interfere` between the scan and the first removal.
  prune::PruneReport prune_with_interference(prune::PruneOptions options, uint64_t file_count,
                                             std::function<void()> interfere) {
    prune::PruneObserver observer;
    observer.report_progress = [&](const prune::PruneReport& report) {
      if (report.scanned_count == file_count && interfere) std::exchange(interfere, nullptr)();
    };
    options.directory = get_cache(1);
    cluster_->wait_for_open_file_count(0);
    prune::PruneReport report = REQUIRE(prune::Pruner(options, observer).run_pass());
    EXPECT_FALSE(interfere);
    return report;
  }

  void prune_on_all_hosts(const std::vector<std::string>& options) {
    cluster_->wait_for_open_file_count(0);
    std::vector<std::unique_ptr<ChildProcess>> pruners;
    for (int host_index = 0; host_index < cluster_->get_host_count(); ++host_index) {
      pruners.push_back(spawn_poolfs(make_command(options, host_index)));
    }
    for (const std::unique_ptr<ChildProcess>& pruner : pruners) {
      const ProcessResult result = REQUIRE(pruner->wait_for_exit(kCommandTimeout));
      EXPECT_EQ(result.exit_status, 0) << result.standard_error;
    }
  }
};
POOLFS_INSTANTIATE_MOUNT_TEST_ON(PruneRaceTest, get_pool_transports());

// The scan reads the states of 512 files at a time.
TEST_P(PruneRaceTest, FindsEntriesRenamedAfterTheirListing) {
  start_cache();
  run_shell_checked(R"(cd "$1" && touch $(seq 513))", {get_cache()});
  fs::path last_path;
  for (const fs::directory_entry& entry : fs::directory_iterator(get_cache())) last_path = entry;
  const auto rename_entry = [&] { fs::rename(last_path, get_cache() / "renamed"); };
  prune::PruneOptions options;
  options.origin_filter.uid = geteuid();
  options.thread_count = 1;
  EXPECT_EQ(prune_with_interference(options, 512, rename_entry).unmet_target, "");
  EXPECT_TRUE(fs::is_empty(get_cache()));
}

// The scan has seen every name, and there is no subdirectory, so only the failed removal shows the
// rename.
TEST_P(PruneRaceTest, FindsEntryRenamedBetweenTheScanAndItsRemoval) {
  start_cache();
  const std::vector<prune::PruneOptions> targets = {
      {.directory = {}, .max_size = 0}, {.directory = {}, .origin_filter = {.uid = geteuid()}}};
  for (const prune::PruneOptions& options : targets) {
    create_file("entry", 1, 2h);
    const auto report = prune_with_interference(
        options, 1, [&] { fs::rename(get_cache() / "entry", get_cache() / "renamed"); });
    EXPECT_EQ(report.unmet_target, "");
    ASSERT_EQ(list_files(), Names{});
  }
}

TEST_P(PruneRaceTest, OriginFilterFindsEntryMovedIntoListedDirectory) {
  start_cache();
  run_shell_checked(R"(cd "$1" && mkdir a b && touch a/1 b/2)", {get_cache()});
  const auto exchange_entries = [&] {
    fs::rename(get_cache() / "a/1", get_cache() / "b/1");
    fs::rename(get_cache() / "b/2", get_cache() / "a/2");
    // The scan begins with the last directory of the listing, so its former entry is known.
    const bool is_a_scanned = fs::directory_iterator(get_cache())->path().filename() == "b";
    fs::remove(get_cache() / (is_a_scanned ? "b/1" : "a/2"));
  };
  prune::PruneOptions options;
  options.origin_filter.uid = geteuid();
  options.thread_count = 1;
  EXPECT_EQ(prune_with_interference(options, 1, exchange_entries).unmet_target, "");
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(get_cache()))
    EXPECT_TRUE(entry.is_directory()) << entry.path();
}

class PruneMoveTest : public PruneRaceTest {
 protected:
  // Prunes by `filter_` or `max_age_`, and calls `interfere` whenever a scan has listed a directory
  // with files.
  prune::PruneReport prune_beside(const std::function<void()>& interfere) {
    prune::PruneObserver observer;
    uint64_t scanned_count = 0;
    observer.report_progress = [&](const prune::PruneReport& report) {
      if (std::exchange(scanned_count, report.scanned_count) != report.scanned_count) interfere();
    };
    const prune::PruneOptions options{
        .directory = get_cache(1), .max_age = max_age_, .origin_filter = filter_};
    return REQUIRE(prune::Pruner(options, observer).run_pass());
  }

  // `entry_script` creates the matching files, and `$1/a` and `$1/b` each get an older one.
  void create_files(const std::string& entry_script) {
    start_cache();
    run_shell_checked(R"(cd "$1" && mkdir a b && touch a/old b/old)", {get_cache()});
    const FileDescriptor directory(open((get_cache() / "b").c_str(), O_RDONLY | O_CLOEXEC));
    filter_.start_time =
        REQUIRE(fuse::get_entry_state(directory.get(), "old")).origin.birth_time + 1;
    run_shell_checked(R"(cd "$1" && )" + entry_script, {get_cache()});
  }

  // Keeps `name` in the directory that is not listed next, during `scan_count` scans.
  prune::PruneReport prune_beside_moves(const std::string& name, int scan_count,
                                        bool sets_modify_time = false) {
    // A scan begins with the last directory of the listing.
    fs::rename(get_cache() / name, get_cache() / "a" / name);
    fs::path source = fs::directory_iterator(get_cache())->path() / name;
    fs::path target = get_cache() / (source.parent_path().filename() == "a" ? "b" : "a") / name;
    fs::rename(get_cache() / "a" / name, source);
    return prune_beside([&, move_count = 2 * scan_count]() mutable {
      if (move_count-- <= 0) return;
      fs::rename(source, target);
      if (sets_modify_time) run_shell_checked(R"(touch "$1")", {target});
      std::swap(source, target);
    });
  }

  static void exchange_paths(const fs::path& left, const fs::path& right) {
    EXPECT_EQ(renameat2(AT_FDCWD, left.c_str(), AT_FDCWD, right.c_str(), RENAME_EXCHANGE), 0);
  }

  // The files in `a` and `b` are too new to be removed, so that each scan reports both.
  void create_expired_directory() {
    create_files("true");
    create_file("moved/entry", 1, 2h);
    filter_ = {};
    max_age_ = 1h;
  }

  prune::OriginFilter filter_;
  std::optional<std::chrono::milliseconds> max_age_;
};
POOLFS_INSTANTIATE_MOUNT_TEST_ON(PruneMoveTest, get_pool_transports());

TEST_P(PruneMoveTest, RemovesEntryThatIsMovedDuringSeveralScans) {
  create_files("touch entry");
  EXPECT_EQ(prune_beside_moves("entry", 5, /*sets_modify_time=*/true).unmet_target, "");
  EXPECT_EQ(list_files(), (Names{"a/old", "b/old"}));
}

TEST_P(PruneMoveTest, RemovesEntryWhoseDirectoryIsMovedDuringSeveralScans) {
  create_files("mkdir a/moved && touch a/moved/entry && mv a/moved .");
  EXPECT_EQ(prune_beside_moves("moved", 5).unmet_target, "");
  EXPECT_EQ(list_files(), (Names{"a/old", "b/old"}));
}

TEST_P(PruneMoveTest, ReportsEntryThatIsMovedDuringEveryScan) {
  create_files("touch entry");
  EXPECT_THAT(prune_beside_moves("entry", 1000).unmet_target, testing::HasSubstr("may remain"));
}

// The scan opens the directory that it has listed already under the name of the other one.
TEST_P(PruneMoveTest, ReportsEntryWhoseDirectoryIsExchangedDuringEveryScan) {
  create_files("true");
  const fs::path last_path = fs::directory_iterator(get_cache())->path();
  const fs::path first_path = get_cache() / (last_path.filename() == "a" ? "b" : "a");
  run_shell_checked(R"(touch "$1/entry")", {last_path});
  const auto report = prune_beside([&] { exchange_paths(first_path, last_path); });
  EXPECT_THAT(report.unmet_target, testing::HasSubstr("may remain"));
}

// Each scan lists both directories. It then opens the large one again, for two batches of files.
TEST_P(PruneMoveTest, ReportsEntryWhoseDirectoryIsExchangedAfterEveryListing) {
  create_files("true");
  const bool is_a_first = fs::directory_iterator(get_cache())->path().filename() == "b";
  run_shell_checked(R"(cd "$1" && touch $(seq 512))", {get_cache() / (is_a_first ? "a" : "b")});
  const auto report = prune_beside([&, batch_index = 0]() mutable {
    if (batch_index++ % 3 != 1) exchange_paths(get_cache() / "a", get_cache() / "b");
  });
  EXPECT_THAT(report.unmet_target, testing::HasSubstr("may remain"));
}

// Each scan lists both directories and finds the entry, but its eviction opens the other one.
TEST_P(PruneMoveTest, ReportsEntryWhoseDirectoryIsExchangedBeforeEveryEviction) {
  create_files("touch a/entry");
  const auto report = prune_beside([&, directory_count = 0]() mutable {
    if (++directory_count % 2 == 0) exchange_paths(get_cache() / "a", get_cache() / "b");
  });
  EXPECT_THAT(report.unmet_target, testing::HasSubstr("may remain"));
}

TEST_P(PruneMoveTest, SucceedsBesideTouchedDirectoryAndUnrelatedRename) {
  create_files("mkdir ../other && touch a/entry ../outside");
  const auto change_directories = [&] {
    run_shell_checked(R"(cd "$1/.." && touch "$1/a" && mv other moved && mv moved other)",
                      {get_cache()});
  };
  EXPECT_EQ(prune_beside(change_directories).unmet_target, "");
  EXPECT_EQ(list_files(), (Names{"a/old", "b/old"}));
}

TEST_P(PruneMoveTest, MaxAgeRemovesEntryWhoseDirectoryIsMovedDuringSeveralScans) {
  create_expired_directory();
  EXPECT_EQ(prune_beside_moves("moved", 3).unmet_target, "");
  EXPECT_EQ(list_files(), (Names{"a/old", "b/old"}));
}

TEST_P(PruneMoveTest, MaxAgeReportsDirectoryThatIsMovedDuringEveryScan) {
  create_expired_directory();
  EXPECT_THAT(prune_beside_moves("moved", 1000).unmet_target, testing::HasSubstr("are moved"));
}

// A scan lists `moved`, then the other parent, and then opens `moved` again to read its files.
TEST_P(PruneMoveTest, MaxAgeRemovesLargeDirectoryThatIsMovedAfterSeveralListings) {
  create_expired_directory();
  for (int index = 0; index < 512; ++index) create_file(fmt::format("moved/{}", index), 1, 2h);
  fs::rename(get_cache() / "moved", get_cache() / "a/0");
  const bool is_a_first = fs::directory_iterator(get_cache())->path().filename() == "b";
  const fs::path parent = get_cache() / (is_a_first ? "a" : "b");
  fs::rename(get_cache() / "a/0", parent / "0");
  const auto report = prune_beside([&, batch_count = 0]() mutable {
    if (++batch_count % 2 != 0 || batch_count > 6) return;
    fs::rename(parent / std::to_string(batch_count / 2 - 1),
               parent / std::to_string(batch_count / 2));
  });
  EXPECT_EQ(report.unmet_target, "");
  EXPECT_EQ(list_files(), (Names{"a/old", "b/old"}));
}

// The first scan misses the directory. The second one finds it, but it moves before the eviction.
TEST_P(PruneMoveTest, MaxAgeRemovesMissedDirectoryThatIsMovedBeforeEviction) {
  create_expired_directory();
  fs::rename(get_cache() / "moved", get_cache() / "a/moved");
  const fs::path last_path = fs::directory_iterator(get_cache())->path();
  const fs::path first_path = get_cache() / (last_path.filename() == "a" ? "b" : "a");
  fs::rename(get_cache() / "a/moved", last_path / "moved");
  const auto report = prune_beside([&, batch_count = 0]() mutable {
    if (++batch_count == 1) fs::rename(last_path / "moved", first_path / "moved");
    if (batch_count == 5) fs::rename(first_path / "moved", first_path / "renamed");
  });
  EXPECT_EQ(report.unmet_target, "");
  EXPECT_EQ(list_files(), (Names{"a/old", "b/old"}));
}

TEST_P(PruneMoveTest, MaxAgeSucceedsBesideMountAndUnrelatedRename) {
  create_expired_directory();
  run_shell_checked(R"(cd "$1" && mkdir -p ../other covered/inner && mount -t tmpfs tmpfs covered)",
                    {get_cache(1)});
  const auto rename_directory = [&] {
    run_shell_checked(R"(cd "$1/.." && mv other moved && mv moved other)", {get_cache()});
  };
  EXPECT_EQ(prune_beside(rename_directory).unmet_target, "");
  run_shell_checked(R"(umount "$1/covered")", {get_cache(1)});
  EXPECT_EQ(list_files(), (Names{"a/old", "b/old"}));
}

// The nested tree is in neither directory when that is listed.
TEST_P(PruneMoveTest, RemovesEntryOfNestedTreeThatIsMovedDuringSeveralScans) {
  create_files("true");
  run_poolfs_checked({"cache", "create", "--independent", get_cache() / "../nested"});
  run_shell_checked(R"(cd "$1" && touch ../nested/entry && mv ../nested .)", {get_cache()});
  EXPECT_EQ(prune_beside_moves("nested", 5).unmet_target, "");
  EXPECT_EQ(list_files(), (Names{"a/old", "b/old"}));
}

TEST_P(PruneMoveTest, SucceedsBesideRenamesOfMatchingFilesOutsideItsTree) {
  create_files("touch a/entry ../plain");
  run_poolfs_checked({"cache", "create", get_cache() / "../other"});
  write_file(get_cache() / "../other/file", "");
  const auto rename_files = [&] {
    run_shell_checked(R"(cd "$1/.." && for path in plain other/file; do
                           mv $path $path.moved && mv $path.moved $path
                         done)",
                      {get_cache()});
  };
  EXPECT_EQ(prune_beside(rename_files).unmet_target, "");
  EXPECT_EQ(list_files(), (Names{"a/old", "b/old"}));
}

// 1000 files exceed one reply of the table scan.
TEST_P(PruneMoveTest, SucceedsBesideChangesOutsideItsDirectory) {
  create_files("mkdir ../other && touch entry ../log $(seq -f ../other/%g 1000)");
  const auto change_other_files = [&] {
    run_shell_checked(R"(cd "$1/.." && echo line >> log && mv other moved && mv moved other)",
                      {get_cache()});
  };
  EXPECT_EQ(prune_beside(change_other_files).unmet_target, "");
  EXPECT_EQ(list_files(), (Names{"a/old", "b/old"}));
}

TEST_P(PruneRaceTest, KeepsFilesUsedSinceScanAndEvictsNextOnes) {
  start_cache();
  create_objects(10, 4096);
  fs::create_hard_link(get_cache() / "d4/4", get_cache() / "link");
  const auto report = prune_with_interference({.directory = {}, .max_size = 5 * 4096}, 11, [&] {
    run_shell_checked(R"(
        cd "$1"
        touch d0/0
        echo rewritten > d1/1
        echo republished > temporary && touch -r d2/2 temporary && mv temporary d2/2
        rm d3/3
        touch link)",
                      {get_cache()});
  });
  EXPECT_EQ(list_files(), (Names{"d0/0", "d1/1", "d2/2", "d4/4", "link", "d2/9"}));
  EXPECT_EQ(report.changed_count, 4);
  EXPECT_EQ(report.removed_count, 4);
}

TEST_P(PruneRaceTest, ChmodAfterScanDoesNotSaveAnExpiredEntry) {
  start_cache();
  create_file("file", 1, 2h);
  const auto report = prune_with_interference({.directory = {}, .max_age = 1h}, 1, [&] {
    fs::permissions(get_cache() / "file", fs::perms::owner_read);
  });
  EXPECT_EQ(list_files(), Names{});
  EXPECT_EQ(report.unmet_target, "");
}

TEST_P(PruneRaceTest, RenameOfADirectoryAfterTheScanSavesNoEntry) {
  start_cache();
  const std::vector<prune::PruneOptions> targets = {
      {.directory = {}, .max_size = 0},
      {.directory = {}, .max_age = 1h},
      {.directory = {}, .origin_filter = {.uid = geteuid()}}};
  for (size_t index = 0; index < targets.size(); ++index) {
    const std::string name = fmt::format("job{}", index);
    create_file(name + "/file", 1, 2h);
    const auto report = prune_with_interference(targets[index], 1, [&] {
      fs::rename(get_cache(1) / name, get_cache(1) / (name + "-done"));
    });
    EXPECT_EQ(report.unmet_target, "");
    ASSERT_EQ(list_files(), Names{}) << index;
  }
}

TEST_P(PruneRaceTest, DoesNotFollowDirectoryReplacedBySymlink) {
  start_cache();
  // Only the root of a tree can leave another tree.
  run_poolfs_checked({"cache", "create", "--independent", get_cache() / "../directory"});
  fs::rename(get_cache() / "../directory", get_cache() / "directory");
  create_file("directory/file", 1, 1h);
  const auto report = prune_with_interference({.directory = {}, .max_size = 0}, 1, [&] {
    fs::rename(get_cache() / "directory", get_cache() / "../outside");
    fs::create_symlink("../outside", get_cache() / "directory");
  });
  EXPECT_EQ(report.removed_count, 0);
  EXPECT_TRUE(fs::exists(get_cache() / "../outside/file"));
}

TEST_P(PruneRaceTest, PrunerWithOutdatedScanEvictsNothingMore) {
  start_cache({.size = "64M"});
  create_objects(200, 256 << 10);
  auto report = prune_with_interference({.directory = {}, .min_free_fraction = 0.4}, 200, [&] {
    run_poolfs_checked(make_command({"--min-free", "40%"}, 0));
  });
  EXPECT_EQ(report.removed_count, 0);
  report =
      prune_with_interference({.directory = {}, .max_size = 10 << 20}, list_files().size(),
                              [&] { run_poolfs_checked(make_command({"--max-size=10M"}, 0)); });
  EXPECT_EQ(report.removed_count, 0);
  EXPECT_EQ(list_files(), get_object_names(160, 200));
}

TEST_P(PruneRaceTest, RetriesAFileWhoseCloseIsPublishedLate) {
  start_cache();
  create_file("open", 1, 2h);
  create_file("closed", 1, 1h);
  FileDescriptor file(open((get_cache() / "open").c_str(), O_WRONLY | O_CLOEXEC));
  cluster_->wait_for_open_file_count(1);
  std::vector<std::string> removed_paths;
  prune::PruneObserver observer;
  observer.report_removal = [&](const prune::CacheFile& removed_file) {
    removed_paths.push_back(removed_file.get_path());
    file = {};
    // The pruner's own host has a directory open.
    EXPECT_TRUE(wait_until([&] {
      const auto hosts = REQUIRE(read_pool_status(pool_context_->pool)).hosts;
      return std::ranges::count(hosts, 0U, &HostStatus::open_file_count) > 0;
    }));
  };
  prune::Pruner pruner({.directory = get_cache(1), .max_size = 0}, observer);
  const prune::PruneReport report = REQUIRE(pruner.run_pass());
  EXPECT_THAT(removed_paths, testing::ElementsAre("closed", "open"));
  EXPECT_EQ(report.changed_count, 0);
  EXPECT_EQ(report.unmet_target, "");
}

TEST_P(PruneRaceTest, SimultaneousPrunersEvictWhatOneWould) {
  // A pruner counts the other hosts' reservations as used. Their size is inverse to --max-hosts.
  start_cache({.host_count = 4,
               .size = "72M",
               .extra_arguments = {"--max-entries", "20k", "--max-hosts", "64"}});
  create_objects(1500, 32 << 10);
  prune_on_all_hosts({"--min-free", "50%"});
  expect_free_percent(&SpaceUsage::data_blocks, 50, 52);
  prune_on_all_hosts({"--max-size", "3200k"});
  EXPECT_EQ(list_files(), get_object_names(1400, 1500));
}

TEST_P(PruneRaceTest, KilledPrunerLeavesWorkForNextOne) {
  start_cache();
  create_objects(1500, 4096);
  cluster_->wait_for_open_file_count(0);
  for (const int removed_index : {0, 701}) {
    const auto pruner = spawn_poolfs(make_command({"--max-size", "400k", "--jobs", "1"}, 0));
    ASSERT_TRUE(
        wait_until([&] { return !fs::exists(get_cache(1) / get_object_name(removed_index)); }));
    pruner->send_signal(SIGKILL);
    ASSERT_OK(pruner->wait_for_exit(kCommandTimeout));
    EXPECT_TRUE(std::ranges::includes(list_files(), get_object_names(1400, 1500)));
  }
  prune_cache({"--max-size", "400k"});
  EXPECT_EQ(list_files(), get_object_names(1400, 1500));
}

TEST_P(PruneRaceTest, WatchEnforcesMaxSizeOnNewFiles) {
  start_cache();
  const auto pruner =
      spawn_poolfs(make_command({"--max-size", "8k", "--watch", "--interval", "10ms"}, 1));
  for (int index = 0; index < 6; ++index) {
    write_file(get_cache() / std::to_string(index), "content");
    cluster_->wait_for_open_file_count(0);
    if (index < 2) continue;
    ASSERT_TRUE(wait_until([&] { return !fs::exists(get_cache() / std::to_string(index - 2)); }));
  }
  EXPECT_EQ(list_files(), (Names{"4", "5"}));
}

// Each burst writes less than the free tenth of the pool, and the next one starts once that tenth
// is free again, so the result does not depend on the speed of the machine.
TEST_P(PruneRaceTest, WatchKeepsMainJobRunningThroughTenTurnovers) {
  start_cache({.size = "64M"});
  const std::vector<std::string> options = {"--min-free", "10%", "--watch", "--interval", "5ms"};
  const std::array pruners = {spawn_poolfs(make_command(options, 0)),
                              spawn_poolfs(make_command(options, 1))};
  const uint64_t capacity = fs::space(get_cache()).capacity;
  for (uint64_t written_bytes = 0; written_bytes < 11 * capacity;) {
    const std::string output = run_poolfs_checked(
        {"bench", get_cache(0), get_cache(1), "--external-eviction", "--keep", "--json", "--sizes",
         "128K", "--mix", "publish=3,race=1,hit=3,miss=1", "--rate", "2000", "--duration", "25ms",
         "--shared-names", "4", "--clients", "1"});
    const nlohmann::json total = nlohmann::json::parse(output).at("total");
    ASSERT_EQ(total.at("no_space_errors"), 0);
    written_bytes += total.at("written_bytes").get<uint64_t>();
    ASSERT_TRUE(wait_until([&] { return fs::space(get_cache()).free >= capacity / 10; }));
  }
  expect_free_percent(&SpaceUsage::data_blocks, 10, 20);
}

}  // namespace
}  // namespace poolfs::test
