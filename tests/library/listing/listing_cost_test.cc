// The batches, bytes and restarts of listings. A hook changes the directory before every batch of
// the listing, so a writer is faster than the listing by a fixed ratio on any machine.
#include <barrier>
#include <map>
#include <set>
#include <thread>

#include "bench/library/observed_pool.h"
#include "library/concurrency.h"
#include "library/manual_clock_fixture.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;

constexpr int kRemovalLogCapacity = 128;
// Each batch of a listing finds a writer's removal log overrun.
constexpr int kChangesPerBatch = 2 * kRemovalLogCapacity;
// A listing that has not ended after this many batches is interrupted.
constexpr uint64_t kMaxBatchCount = 400;

class ListingCostTest : public ManualClockTest {
 protected:
  void SetUp() override {
    create_pool({.format = {.max_entries = 50'000, .removal_log_capacity = kRemovalLogCapacity},
                 .populate_base =
                     [](const std::filesystem::path& base) {
                       std::filesystem::create_directories(base / "base");
                       for (int id = 0; id < 100; ++id)
                         std::filesystem::create_symlink("target", base / "base" / get_name(id, 0));
                     }},
                environment_.make_host_options());
    writer_ = first_;
    const auto observe_batch = [this](std::span<const PoolOperation> batch) {
      for (const PoolOperation& operation : batch) byte_count_ += operation.length;
      if (!before_batch_) return;
      if (++batch_count_ < kMaxBatchCount) return before_batch_();
      stop_source_.request_stop();
    };
    lister_ = TestHost(REQUIRE(FileSystem::join(
                           std::make_shared<bench::ObservedPool>(pool_->open(), observe_batch),
                           environment_.make_host_options())),
                       {.stop_token = stop_source_.get_token()});
  }
  void TearDown() override {
    lister_ = writer_ = {};
    ManualClockTest::TearDown();
  }

  static std::string get_name(int id, int generation) {
    return fmt::format("{}.{}", id, generation);
  }
  static std::string get_path(const std::string& directory, int id, int generation) {
    return directory + "/" + get_name(id, generation);
  }

  TestHost join_mapped_host() { return pool_->join_mapped_host(environment_.make_host_options()); }

  void create_files(const std::string& directory, int file_count) {
    const TestHost host = join_mapped_host();
    REQUIRE(host.make_directory(directory));
    for (int id = 0; id < file_count; ++id)
      REQUIRE(host.make_node(get_path(directory, id, 0), S_IFREG | 0644));
    generations_[directory].resize(file_count);
  }

  // Gives the next `rename_count` files of `directory` their next generation.
  void rename_files(const std::string& directory, int rename_count) {
    std::vector<int>& generations = generations_[directory];
    for (int count = 0; count < rename_count; ++count) {
      // Descending, so that it removes the records that a scan has not reached yet.
      const int id = static_cast<int>(generations.size() - 1 -
                                      rename_counts_[directory]++ % generations.size());
      const int generation = generations[id];
      REQUIRE(writer_.rename(get_path(directory, id, generation),
                             get_path(directory, id, generation + 1)));
      ++generations[id];
    }
  }

  // Expects one name of each file, with the generations of one instant.
  void list_during_changes(const std::string& directory, const std::function<void()>& change) {
    std::set<std::vector<int>> states;
    before_batch_ = [&] {
      change();
      states.insert(generations_[directory]);
    };
    const auto names = lister_.list_names(directory);
    before_batch_ = nullptr;
    ASSERT_TRUE(names) << describe_error(names.error()) << " after " << count_restarts()
                       << " restarts";
    ASSERT_EQ(names->size(), generations_[directory].size());
    std::vector<int> generations(names->size(), -1);
    for (const std::string& name : *names)
      generations.at(std::stoi(name)) = std::stoi(name.substr(name.find('.') + 1));
    EXPECT_TRUE(states.contains(generations));
    EXPECT_LT(batch_count_, kMaxBatchCount);
    // Writers wait for a priority request.
    EXPECT_EQ(lister_->get_counter(Counter::kAnnouncements), 0);
  }

  uint64_t count_restarts() const { return lister_->get_counter(Counter::kListingRestarts); }

  uint64_t count_listing_bytes(const std::string& directory, size_t expected_entry_count) {
    byte_count_ = 0;
    EXPECT_EQ(REQUIRE(lister_.list_names(directory)).size(), expected_entry_count);
    return byte_count_;
  }

  uint64_t count_overflow_tree_pages() const {
    return pool_->check_exactly().listing_pages.retired;
  }

  TestHost writer_;
  TestHost lister_;
  std::stop_source stop_source_;
  std::function<void()> before_batch_;
  uint64_t batch_count_ = 0;
  std::atomic<uint64_t> byte_count_ = 0;
  std::map<std::string, std::vector<int>> generations_;  // By directory and file.
  std::map<std::string, size_t> rename_counts_;
};
INSTANTIATE_FOR_BACKENDS(ListingCostTest);

TEST_P(ListingCostTest, RenamesInAnotherDirectoryCauseNoRestart) {
  create_files("listed", 20'000);
  create_files("other", 1);
  writer_ = join_mapped_host();
  list_during_changes("listed", [&] {
    REQUIRE(second_.make_node("listed/temporary", S_IFREG | 0644));
    REQUIRE(second_.unlink("listed/temporary"));
    rename_files("other", kChangesPerBatch);
  });
  EXPECT_GT(writer_->get_counter(Counter::kRingWraps), batch_count_ * kRemovalLogCapacity);
  EXPECT_EQ(count_restarts(), 0);
}

TEST_P(ListingCostTest, EndsWhileMappedHostRenamesAllFiles) {
  writer_ = join_mapped_host();
  for (const int file_count : {1, 2000}) {
    const std::string directory = std::to_string(file_count);
    create_files(directory, file_count);
    const uint64_t initial_restart_count = count_restarts();
    list_during_changes(directory, [&] { rename_files(directory, 2 * kChangesPerBatch); });
    EXPECT_EQ(count_restarts() - initial_restart_count, 2) << file_count;
  }
  // The writer has copied what existed at each snapshot version, and few of the later records.
  EXPECT_GT(rename_counts_["1"] + rename_counts_["2000"], 20'000);
  EXPECT_LT(pool_->check_exactly().records.retired, 3000);
}

TEST_P(ListingCostTest, EndsWhileHostOfSameBackendRenamesAllFiles) {
  create_files("listed", 100);
  list_during_changes("listed", [&] { rename_files("listed", kRemovalLogCapacity); });
  EXPECT_EQ(count_restarts(), 2);
}

// At each request and each snapshot version, the writer has prepared a rename that it has not
// committed yet.
TEST_P(ListingCostTest, EndsAlthoughWriterIsPreemptedBeforeCommits) {
  create_files("listed", 1);
  // Both threads meet when the writer pauses, and again when it may continue.
  std::barrier handover(2);
  std::optional<size_t> next_pause_count;
  const auto pause_before_commit = [&](std::span<const PoolOperation> batch) {
    if (!next_pause_count || rename_counts_["listed"] < *next_pause_count ||
        std::ranges::count(batch, PoolOperation::Kind::kWrite, &PoolOperation::kind) == 0) {
      return;
    }
    *next_pause_count += kChangesPerBatch;
    handover.arrive_and_wait();
    handover.arrive_and_wait();
  };
  writer_ = TestHost(REQUIRE(FileSystem::join(
      std::make_shared<bench::ObservedPool>(pool_->open_mapped(), pause_before_commit),
      environment_.make_host_options())));
  next_pause_count = 0;
  std::jthread writer_thread([&] {
    while (next_pause_count) rename_files("listed", 1);
  });
  handover.arrive_and_wait();
  list_during_changes("listed", [&] {
    handover.arrive_and_wait();
    handover.arrive_and_wait();
  });
  next_pause_count.reset();
  handover.arrive_and_wait();
  writer_thread.join();
  writer_ = {};  // Its last batches still call `pause_before_commit`.
  EXPECT_EQ(count_restarts(), 2);
}

TEST_P(ListingCostTest, EndsWhileBaseEntriesAreRenamed) {
  generations_["base"].resize(100);
  writer_ = join_mapped_host();
  list_during_changes("base",
                      [&] { rename_files("base", batch_count_ < 8 ? 10 : kChangesPerBatch); });
  EXPECT_LE(count_restarts(), 2);
}

TEST_P(ListingCostTest, WriterFreesRetainedNamesAfterDeadline) {
  create_files("listed", 100);
  list_during_changes("listed", [&] { rename_files("listed", kRemovalLogCapacity / 2); });
  EXPECT_GT(count_overflow_tree_pages(), 0);
  run_maintenance_for(3s, {writer_});
  EXPECT_EQ(count_overflow_tree_pages(), 0);
  rename_files("listed", 10);
  EXPECT_EQ(count_overflow_tree_pages(), 0);
}

TEST_P(ListingCostTest, AnotherHostFreesRetainedNamesOfPausedWriter) {
  create_files("listed", 100);
  writer_ = join_mapped_host();
  list_during_changes("listed", [&] { rename_files("listed", kChangesPerBatch); });
  EXPECT_GT(count_overflow_tree_pages(), 0);
  run_maintenance_for(8s, {second_});
  EXPECT_EQ(count_overflow_tree_pages(), 0);
}

TEST_P(ListingCostTest, RetainedNamesNeverCauseNoSpaceError) {
  create_files("listed", 500);
  writer_ = join_mapped_host();
  list_during_changes("listed", [&] { rename_files("listed", kChangesPerBatch); });
  EXPECT_GT(count_overflow_tree_pages(), 0);
  int file_count = 0;
  while (writer_.make_node(std::to_string(file_count), S_IFREG | 0644)) ++file_count;
  EXPECT_GT(writer_->get_counter(Counter::kNoRecordSpace), 0);
  EXPECT_EQ(pool_->check_exactly().records.retired, 0);
  // R8: deleting works on the full pool while the request is still active.
  EXPECT_OK(writer_.clear_directory("listed"));
}

TEST_P(ListingCostTest, RepeatedListingReadsOnlyChanges) {
  constexpr int kFileCount = 20'000;
  create_files("listed", kFileCount);
  writer_ = join_mapped_host();
  EXPECT_LT(count_listing_bytes("listed", kFileCount), 100 * kFileCount);
  EXPECT_LT(count_listing_bytes("listed", kFileCount), 4000);

  int removed_count = 0;
  const auto remove_files = [&](int count) {
    while (count-- > 0) REQUIRE(writer_.unlink(get_path("listed", removed_count++, 0)));
  };
  remove_files(100);
  EXPECT_LT(count_listing_bytes("listed", kFileCount - removed_count), 20'000);
  // A new name is found through the index pages.
  rename_files("listed", 100);
  EXPECT_LT(count_listing_bytes("listed", kFileCount - removed_count), 3 * kFileCount);
  // After more removals than the removal log holds, all slots are loaded, but no record.
  remove_files(1024);
  EXPECT_LT(count_listing_bytes("listed", kFileCount - removed_count), 20 * kFileCount);
}

TEST_P(ListingCostTest, ConcurrentListingsShareOneScan) {
  constexpr int kFileCount = 20'000;
  create_files("listed", kFileCount);
  byte_count_ = 0;
  run_threads(8, [&](int) { EXPECT_EQ(REQUIRE(lister_.list_names("listed")).size(), kFileCount); });
  EXPECT_LT(byte_count_, 120 * kFileCount);
}

TEST_P(ListingCostTest, DropsSnapshotThatNobodyHolds) {
  create_files("listed", 1000);
  const uint64_t first_byte_count = count_listing_bytes("listed", 1000);
  run_maintenance_for(5s, {lister_});
  EXPECT_LT(count_listing_bytes("listed", 1000), first_byte_count / 10);
  run_maintenance_for(12s, {lister_});
  EXPECT_GT(count_listing_bytes("listed", 1000), first_byte_count / 2);
}

}  // namespace
}  // namespace poolfs::test
