// A local directory whose names outgrow its partition.
#include <map>

#include "fs/inode/inode.h"
#include "fs/transfer_support.h"
#include "simulation/partition_fixture.h"

namespace poolfs::simulation {
namespace {

constexpr uint64_t kRecordCount = 512;

bool has_overflowed(FileSystem& host, InodeNumber directory) {
  const auto load_record = [&](Context& context) -> Result<InodeRecord> {
    return TRY(load_inode(context, directory)).record;
  };
  return REQUIRE(TransferSupport::get_volume(host).run({}, Access::kRead, load_record))
      .has_overflowed();
}

class DirectoryOverflowTest : public PartitionFixture {
 protected:
  DirectoryOverflowTest() : PartitionFixture(256, kRecordCount) {}

  Result<InodeNumber> create_file(FileSystem& host, const std::string& name) const {
    return host.publish_file({}, directory_, name, 0644, {}, {.allows_existing = false});
  }
  // Creates files until the directory has overflowed, and then as many again.
  void overflow_directory() {
    const auto add_file = [&] {
      const std::string name = std::to_string(files_.size());
      files_[name] = REQUIRE(create_file(get_first(), name));
    };
    while (!has_overflowed(get_first(), directory_)) add_file();
    for (size_t count = files_.size(); count > 0; --count) add_file();
  }
  void expect_files(FileSystem& host) const {
    std::map<std::string, InodeNumber> listed_files;
    for (const DirectoryEntry& entry : REQUIRE(host.list_directory({}, directory_)).entries)
      EXPECT_TRUE(listed_files.emplace(entry.name, entry.inode).second) << entry.name;
    EXPECT_EQ(listed_files, files_);
    for (const auto& [name, inode] : files_)
      EXPECT_EQ(REQUIRE(host.lookup({}, directory_, name)).inode, inode);
  }

  const InodeNumber parent_ = make_directory(kRootInode, "parent");
  const InodeNumber directory_ = make_directory(parent_, "plain");
  std::map<std::string, InodeNumber> files_;
};

TEST_F(DirectoryOverflowTest, EmptyFilesFillTheRecordsOfAllPartitions) {
  uint64_t index = 0;
  for (int round = 0; round < 2; ++round) {
    for (;; ++index) {
      const std::string name = fmt::format("{:05}", index);
      const auto file = create_file(index % 2 == 0 ? get_first() : get_second(), name);
      if (!file) {
        EXPECT_EQ(file.error().code, ENOSPC);
        break;
      }
      files_[name] = *file;
    }
    EXPECT_GT(2 * files_.size(), kPartitionCount * kRecordCount * 7 / 8) << "round " << round;
    expect_files(get_second());
    // The oldest names are those of the home partition.
    for (size_t count = files_.size() / 4; count > 0; --count)
      REQUIRE(get_first().unlink({}, directory_, files_.extract(files_.begin()).key()));
    cluster_.reclaim_space(first_host_);
  }
}

TEST_F(DirectoryOverflowTest, SmallDirectoryGainsNamesAfterFilesHaveTakenAllRecords) {
  const InodeNumber small_directory = make_directory(parent_, "small");
  const InodeNumber file = REQUIRE(get_first().publish_file({}, small_directory, "a", 0644, {}));
  for (uint64_t index = 0; index < kPartitionCount * kRecordCount * 3 / 4; ++index)
    std::ignore = create_file(get_first(), std::to_string(index));
  EXPECT_ERRNO(create_file(get_first(), "last"), ENOSPC);
  for (const char* name : {"b", "c", "d", "e"})
    REQUIRE(get_first().link({}, file, small_directory, name));
}

TEST_F(DirectoryOverflowTest, NamesWithOneStemUseAllPartitions) {
  for (uint64_t index = 0; 2 * index < kPartitionCount * kRecordCount * 3 / 4; ++index)
    REQUIRE(create_file(get_first(), fmt::format("{:024}.{}", 0, index)));
}

TEST_F(DirectoryOverflowTest, SmallDirectoriesThatGrowEvenlyUseAllPartitions) {
  constexpr uint64_t kDirectoryCount = 100;
  std::vector<InodeNumber> directories;
  while (directories.size() < kDirectoryCount)
    directories.push_back(make_directory(directory_, std::to_string(directories.size())));
  for (uint64_t index = 0; 2 * index < kPartitionCount * kRecordCount / 2; ++index) {
    REQUIRE(get_first().publish_file({}, directories[index % kDirectoryCount],
                                     std::to_string(index), 0644, {}));
  }
}

TEST_F(DirectoryOverflowTest, NamesInBothPartitionsStayUnique) {
  files_["early"] = REQUIRE(create_file(get_second(), "early"));
  expect_files(get_second());  // The second host has cached the local directory.
  overflow_directory();
  for (const auto& [name, inode] : files_) EXPECT_FALSE(create_file(get_second(), name)) << name;
  expect_files(get_second());

  const std::string late_name = std::to_string(files_.size() - 1);
  REQUIRE(get_second().rename({}, directory_, late_name, directory_, "1", RenameMode::kReplace));
  files_["1"] = files_.extract(late_name).mapped();
  REQUIRE(get_second().rename({}, directory_, "2", directory_, "moved", RenameMode::kNoReplace));
  files_["moved"] = files_.extract("2").mapped();
  REQUIRE(get_second().unlink({}, directory_, "early"));
  files_["early"] = REQUIRE(create_file(get_first(), "early"));
  expect_files(get_first());
  expect_files(get_second());
}

TEST_F(DirectoryOverflowTest, OverflowedDirectoryCanBeRenamedAndRemoved) {
  files_["subdirectory"] = make_directory(directory_, "subdirectory");
  overflow_directory();
  EXPECT_EQ(REQUIRE(get_second().get_attributes({}, directory_)).link_count, 3U);
  REQUIRE(get_second().rename({}, parent_, "plain", kRootInode, "moved", RenameMode::kNoReplace));
  EXPECT_ERRNO(get_first().lookup({}, parent_, "plain"), ENOENT);
  expect_files(get_first());

  files_.erase("subdirectory");
  for (const auto& [name, inode] : files_) REQUIRE(get_first().unlink({}, directory_, name));
  EXPECT_ERRNO(get_first().remove_directory({}, kRootInode, "moved"), ENOTEMPTY);
  REQUIRE(get_first().remove_directory({}, directory_, "subdirectory"));
  REQUIRE(get_first().remove_directory({}, kRootInode, "moved"));
  cluster_.reclaim_space(second_host_);
}

TEST_F(DirectoryOverflowTest, BatchedLookupFindsNamesInTheHomePartition) {
  overflow_directory();
  REQUIRE(get_first().create_cache_tree({}, directory_, {.is_independent = true}));
  std::vector<std::string> paths;
  for (const auto& [name, inode] : files_) paths.push_back("parent/plain/" + name);
  const auto sizes = REQUIRE(get_second().use_files({}, paths));
  EXPECT_EQ(std::ranges::count(sizes, std::optional<uint64_t>(0)), std::ssize(paths));
}

// With inodes at random, a directory overflows at once, and a new name takes either partition.
TEST(DirectoryOverflowRaceTest, OnlyOneHostCreatesAName) {
  Cluster cluster({.simulator = {.is_remote = true},
                   .format = {.max_hosts = 2,
                              .partition_count = 2,
                              .workers_per_host = 1,
                              .hazard_slots_per_host = 16,
                              .removal_log_capacity = 2,
                              .bucket_count = 64,
                              .record_count = 256,
                              .word_line_count = 256,
                              .listing_page_count = 64,
                              .data_block_count = 64,
                              .places_inodes_at_random = true},
                   .should_poison = false});
  Host& victim = cluster.add_host();
  Host& survivor = cluster.add_host();
  for (Host& host : cluster.get_hosts()) REQUIRE(cluster.join_host(host));
  InodeNumber directory = kNoInode;
  const auto create_file = [&](Host& host) {
    return host.file_system->make_node({}, directory, "name", 0644).has_value();
  };
  for (int index = 0; directory == kNoInode || !has_overflowed(*victim.file_system, directory);
       ++index) {
    if (directory != kNoInode) REQUIRE(victim.file_system->unlink({}, directory, "name"));
    if (index % 16 == 0)
      directory =
          REQUIRE(victim.file_system->make_directory({}, kRootInode, std::to_string(index), 0777))
              .inode;
    ASSERT_TRUE(create_file(victim));
  }

  bool was_paused = true;
  for (uint64_t access_index = 0; std::exchange(was_paused, false); ++access_index) {
    for (int round = 0; round < 4; ++round) {
      REQUIRE(survivor.file_system->unlink({}, directory, "name"));
      cluster.reclaim_space(survivor);
      int success_count = 0;
      victim.process.call_before_access(access_index, [&] {
        was_paused = true;
        victim.process.pause();
      });
      victim.process.spawn_fiber([&] {
        success_count += create_file(victim) ? 1 : 0;
        victim.process.call_before_access(0, nullptr);
      });
      cluster.run_fibers();
      survivor.process.spawn_fiber([&] { success_count += create_file(survivor) ? 1 : 0; });
      cluster.run_fibers();
      victim.process.resume();
      cluster.run_fibers();
      ASSERT_EQ(success_count, 1) << "pause before access " << access_index;
    }
  }
  EXPECT_EQ(cluster.get_failure(), std::nullopt);
}

}  // namespace
}  // namespace poolfs::simulation
