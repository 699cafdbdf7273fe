// Commits that involve a name in one partition, and its inode in another.
#include <fcntl.h>

#include "format/records.h"
#include "fs/mount_support.h"
#include "simulation/partition_fixture.h"

namespace poolfs::simulation {
namespace {

class PartitionCommitTest : public PartitionFixture {
 protected:
  PartitionCommitTest() {
    for (int index = 0; target_ == kNoInode; ++index) {
      const InodeNumber directory = make_directory(kRootInode, fmt::format("target{}", index));
      if (get_partition(directory) != get_partition(source_)) target_ = directory;
    }
  }

  PartitionIndex get_partition(InodeNumber inode) const {
    return cluster_.get_layout().get_home_partition(inode);
  }
  InodeNumber create_source_file(FileSystem& host) const {
    return REQUIRE(host.publish_file({}, source_, "file", 0644, get_bytes(kContent)));
  }

  static constexpr uint64_t kContent = 42;
  const InodeNumber source_ = make_directory(kRootInode, "source");
  InodeNumber target_ = kNoInode;
};

TEST_F(PartitionCommitTest, CachedNameInUnwrittenPartitionIsValidated) {
  const InodeNumber moved_file = create_source_file(get_first());
  REQUIRE(get_first().rename({}, source_, "file", target_, "name", RenameMode::kReplace));
  REQUIRE(get_first().link({}, moved_file, source_, "link"));
  // The next truncation then finds every word in the cache, and sends only its commit.
  File old_file = REQUIRE(get_first().open_at({}, target_, "name", O_WRONLY | O_TRUNC, 0));
  REQUIRE(old_file.write({}, 0, get_bytes(kContent)));

  REQUIRE(get_second().unlink({}, target_, "name"));
  const InodeNumber new_file =
      REQUIRE(get_second().publish_file({}, target_, "name", 0644, get_bytes(kContent)));
  REQUIRE(old_file.write({}, 0, get_bytes(kContent)));

  const File file = REQUIRE(get_first().open_at({}, target_, "name", O_WRONLY | O_TRUNC, 0));
  EXPECT_EQ(file.get_initial_attributes().inode, new_file);
  EXPECT_EQ(REQUIRE(get_second().get_attributes({}, moved_file)).size, sizeof(kContent));
}

TEST_F(PartitionCommitTest, RenameBetweenPartitionsTakesTwoBatches) {
  std::vector<uint64_t> batch_counts;
  for (int index = 0; index < 41; ++index) {
    create_source_file(get_first());
    const uint64_t initial_count = get_first().get_counter(Counter::kBatches);
    REQUIRE(get_first().rename({}, source_, "file", target_, std::to_string(index),
                               RenameMode::kReplace));
    batch_counts.push_back(get_first().get_counter(Counter::kBatches) - initial_count);
  }
  // Some renames also fetch a page, refill a reservation, or guess a slot that is in use.
  std::ranges::sort(batch_counts);
  EXPECT_EQ(batch_counts[batch_counts.size() / 2], 2U) << testing::PrintToString(batch_counts);
}

TEST_F(PartitionCommitTest, LookupOfRenamedFileTakesTwoBatches) {
  const std::string name = "name";
  const InodeNumber file = create_source_file(get_first());
  REQUIRE(get_first().rename({}, source_, "file", target_, name, RenameMode::kReplace));
  const auto count_batches = [&](bool accepts_later_times) {
    const uint64_t initial_count = get_second().get_counter(Counter::kBatches);
    const ResolvedPaths result = REQUIRE(get_second().resolve_paths(
        {},
        {.directory = target_, .paths = {&name, 1}, .accepts_later_times = accepts_later_times}));
    EXPECT_EQ(REQUIRE(result.steps.at(0).attributes).inode, file);
    return get_second().get_counter(Counter::kBatches) - initial_count;
  };
  for (const InodeNumber directory : {source_, target_})
    REQUIRE(get_second().get_attributes({}, directory));
  EXPECT_EQ(count_batches(true), 2U) << "first lookup";
  EXPECT_EQ(count_batches(true), 2U) << "repeated lookup";
  EXPECT_EQ(count_batches(false), 3U);
}

TEST_F(PartitionCommitTest, PublicationOfNewNameTakesOneRequest) {
  const InodeNumber tree = make_directory(kRootInode, "tree");
  REQUIRE(get_first().create_cache_tree({}, tree, {.is_independent = true}));
  const auto count_requests = [&] {
    uint64_t count = 0;
    for (const SimulatedServer& server : cluster_.get_simulator().get_servers())
      count += server.get_request_count();
    return count;
  };
  std::vector<uint64_t> request_counts;
  for (int index = 0; index < 200; ++index) {
    const uint64_t initial_count = count_requests();
    REQUIRE(get_first().publish_entry({}, kRootInode, fmt::format("tree/{}", index),
                                      get_bytes(kContent), {}));
    request_counts.push_back(count_requests() - initial_count);
  }
  // The others are first in their partition, refill a reservation, or guess a slot that is in use.
  std::ranges::sort(request_counts);
  EXPECT_EQ(request_counts[request_counts.size() / 4], 1U)
      << testing::PrintToString(request_counts);
}

TEST_F(PartitionCommitTest, WriteToStalledPartitionLeavesTheOnlyWriterToOthers) {
  using namespace std::chrono_literals;
  Process& process = first_host_.process;
  const auto create_file = [&](InodeNumber directory, const char* name) {
    REQUIRE(get_first().publish_file({}, directory, name, 0644, get_bytes(kContent)));
  };
  for (const InodeNumber directory : {source_, target_}) create_file(directory, "first");
  for (SimulatedServer& server : cluster_.get_simulator().get_servers()) {
    if (PartitionIndex{server.get_member_index()} == get_partition(source_))
      server.pause_for(500ms);
  }
  std::vector<InodeNumber> finished_directories;
  process.spawn_fiber([&] { REQUIRE(get_first().lookup({}, source_, "first")); });
  for (const InodeNumber directory : {source_, target_}) {
    process.spawn_fiber([&, directory] {
      process.sleep_for(directory == source_ ? 50ms : 100ms);
      create_file(directory, "second");
      finished_directories.push_back(directory);
    });
  }
  cluster_.run_fibers();
  EXPECT_EQ(finished_directories, (std::vector{target_, source_}));
}

TEST_F(PartitionCommitTest, DirectoryShowsRenamesWithoutAnotherPartition) {
  const auto get_version = [&](InodeNumber directory) {
    return REQUIRE(MountSupport::get_directory_state(get_second(), {}, directory)).rename_version;
  };
  const auto count_requests = [&](InodeNumber directory) {
    uint64_t count = 0;
    for (const SimulatedServer& server : cluster_.get_simulator().get_servers()) {
      if (PartitionIndex{server.get_member_index()} != get_partition(directory))
        count += server.get_request_count();
    }
    return count;
  };
  const auto old_version = get_version(source_);
  EXPECT_EQ(get_version(target_), old_version);
  make_directory(source_, "old");
  REQUIRE(get_first().rename({}, source_, "old", source_, "new", RenameMode::kReplace));
  const uint64_t new_version =
      REQUIRE(MountSupport::get_directory_rename_version(get_second(), {}));
  EXPECT_NE(old_version, new_version);
  for (const InodeNumber directory : {source_, target_}) {
    const uint64_t initial_count = count_requests(directory);
    EXPECT_EQ(get_version(directory), new_version);
    EXPECT_EQ(count_requests(directory), initial_count);
  }
}

}  // namespace
}  // namespace poolfs::simulation
