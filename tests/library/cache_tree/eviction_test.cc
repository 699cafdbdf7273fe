#include <future>
#include <thread>

#include "bench/library/observed_pool.h"
#include "fs/eviction/evictor.h"
#include "fs/usage/pressure.h"
#include "library/concurrency.h"
#include "support/commands.h"
#include "support/library_fixture.h"
#include "support/skewed_environment.h"

namespace poolfs::test {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

constexpr uint64_t kMiB = 1 << 20;
constexpr size_t kEntrySize = 64 << 10;
constexpr uint64_t kPoolSize = 64 * kMiB;

class EvictionTest : public LibraryTest {
 protected:
  void create_tree(const std::string& path, std::optional<uint64_t> max_size,
                   bool is_independent = true) {
    if (!pool_) create_pool({.size = kPoolSize});
    REQUIRE(first_.create_cache_tree(path, {is_independent, max_size}));
  }
  // The names sort in the order of their creation.
  std::string generate_name() { return fmt::format("{:06}", entry_count_++); }
  void publish_entries(const TestHost& host, const std::string& path, size_t count,
                       size_t size = kEntrySize) {
    const InodeNumber directory = REQUIRE(host.find_inode(path));
    const std::vector<std::byte> content(size);
    for (size_t index = 0; index < count; ++index) {
      REQUIRE(host->publish_file({}, directory, generate_name(), 0644, content));
    }
  }
  void run_maintenance() {
    REQUIRE(first_->run_maintenance());
    REQUIRE(second_->run_maintenance());
  }
  size_t count_names(const std::string& path) { return REQUIRE(first_.list_names(path)).size(); }
  CacheTreeStatus get_status() { return REQUIRE(second_->get_cache_trees({})).at(0); }
  void expect_sample_keeps_write(const std::function<void(const TestHost&)>& write);

  std::atomic<size_t> entry_count_ = 0;
};
INSTANTIATE_FOR_BACKENDS(EvictionTest);

TEST_P(EvictionTest, SmallTreeLosesItsLeastRecentlyUsedClosedEntries) {
  create_tree("cache", 2 * kMiB);
  publish_entries(first_, "cache", 40);
  const File open_file = REQUIRE(second_.open("cache/000001", O_RDONLY | O_NOATIME));
  REQUIRE(first_.set_attributes("cache/000000", {.modify_time = 1}));
  run_maintenance();

  const auto names = REQUIRE(second_.list_names("cache"));
  ASSERT_EQ(names.size(), 32);
  EXPECT_THAT(std::vector(names.begin(), names.begin() + 3),
              testing::ElementsAre("000000", "000001", "000010"));
  const CacheTreeStatus status = get_status();
  EXPECT_EQ(status.size, 2 * kMiB);
  EXPECT_EQ(status.file_count, 32);
  EXPECT_EQ(status.counts[kCacheEvictions], 8);
  EXPECT_EQ(status.counts[kCacheEvictedBytes], 8 * kEntrySize);
}

TEST_P(EvictionTest, LargeTreeKeepsItsBudgetAndItsRecentEntries) {
  constexpr size_t kDirectoryCount = 20;
  constexpr size_t kMaxEntryCount = 4096;
  create_tree("cache", kMaxEntryCount * kBlockSize);
  const TestHost publisher = pool_->join_mapped_host();
  const auto get_path = [](size_t index) {
    return fmt::format("cache/{}", index % kDirectoryCount);
  };
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    REQUIRE(first_.make_directory(get_path(index)));
  }
  for (size_t index = 0; index < 600; ++index) {
    publish_entries(index < 400 ? publisher : first_, get_path(index), 10, 1);
    if (index == 399) REQUIRE(publisher->run_maintenance());
    if (index % 20 == 19) run_maintenance();
  }
  std::vector<std::string> names;
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    std::ranges::copy(REQUIRE(second_.list_names(get_path(index))), std::back_inserter(names));
  }
  EXPECT_EQ(names.size(), kMaxEntryCount);
  EXPECT_EQ(std::ranges::count_if(names, [](const auto& name) { return name >= "005000"; }), 1000);
}

TEST_P(EvictionTest, SmallClaimsShareOneSample) {
  constexpr size_t kMaxEntryCount = 2048;
  create_tree("cache", kMaxEntryCount * kBlockSize);
  publish_entries(first_, "cache", kMaxEntryCount, 1);
  run_maintenance();
  size_t read_count = 0;
  const auto count_reads = [&](std::span<const PoolOperation> batch) {
    read_count += std::ranges::count(batch, PoolOperation::Kind::kRead, &PoolOperation::kind);
  };
  const TestHost host(
      REQUIRE(FileSystem::join(std::make_shared<bench::ObservedPool>(pool_->open(), count_reads),
                               {.has_maintenance_thread = false})));
  // The smallest sample reads 384 names. Kept candidates can expire between two rounds.
  EXPECT_TRUE(wait_until([&] {
    publish_entries(host, "cache", 2, 1);
    read_count = 0;
    REQUIRE(host->run_maintenance());
    return read_count < 384 && count_names("cache") == kMaxEntryCount;
  }));
}

TEST_P(EvictionTest, OnlyCacheEntriesOfTheTreeAreEvicted) {
  create_tree("cache", 2 * kMiB, /*is_independent=*/false);
  create_tree("inner", std::nullopt);
  publish_entries(first_, "inner", 40);
  REQUIRE(first_.rename("inner", "cache/inner"));
  for (const char* path : {"outside", "cache/a", "cache/b", "cache/c"}) {
    REQUIRE(first_.write_file(path, std::string(kMiB, 'x')));
  }
  publish_entries(first_, "cache", 8);
  run_maintenance();
  EXPECT_THAT(REQUIRE(second_.list_names("cache")), testing::ElementsAre("a", "b", "c", "inner"));
  EXPECT_EQ(count_names("cache/inner"), 40);
  EXPECT_OK(second_.get_attributes("outside"));
}

TEST_P(EvictionTest, BudgetCoversOlderFilesAndCanBeChanged) {
  create_pool({.size = kPoolSize, .populate_base = [](const std::filesystem::path& base) {
                 std::filesystem::create_directories(base / "cache/base");
               }});
  // A name this long has no room for the slot hint of its inode.
  const auto get_path = [](int index) { return fmt::format("cache/base/{:0200}", index); };
  for (int index = 0; index < 100; ++index) {
    REQUIRE(second_.write_file(get_path(index), std::string(kEntrySize, 'x')));
  }
  for (const uint64_t max_size : {4 * kMiB, 2 * kMiB}) {
    create_tree("cache", max_size);
    run_maintenance();
    EXPECT_EQ(count_names("cache/base"), max_size / kEntrySize);
  }
  REQUIRE(first_.unlink(get_path(99)));
  run_maintenance();
  EXPECT_EQ(get_status().file_count, 31);

  create_tree("cache", std::nullopt);
  EXPECT_EQ(get_status().max_size, 2 * kMiB);
  create_tree("cache", 0);
  publish_entries(first_, "cache/base", 40);
  run_maintenance();
  EXPECT_EQ(count_names("cache/base"), 71);
}

TEST_P(EvictionTest, OnlyTheOwnerOfAWholeTreeSetsItsBudget) {
  create_pool();
  REQUIRE(first_.set_attributes("", {.mode = 0777}));
  const TestHost owner = first_.switch_user(1000, 1000);
  const CacheTreeOptions options{.max_size = 2 * kMiB};
  ASSERT_OK(owner.create_cache_tree("cache", options));
  EXPECT_ERRNO(first_.switch_user(1001, 1000).create_cache_tree("cache", options), EPERM);
  EXPECT_ERRNO(owner.create_cache_tree("cache", {.max_size = kMiB}), EINVAL);
  EXPECT_ERRNO(owner.create_cache_tree("cache/inner", options), EINVAL);
  REQUIRE(first_.make_directory("cache/foreign"));
  EXPECT_ERRNO(owner.create_cache_tree("cache", options), EPERM);
}

TEST_P(EvictionTest, PressureKeepsATenthOfTheBlocksFree) {
  create_tree("cache", kPoolSize);
  publish_entries(first_, "cache", kPoolSize / kEntrySize);
  run_maintenance();
  const Usage blocks = REQUIRE(first_->get_space_usage({})).data_blocks;
  EXPECT_THAT(100 * blocks.used / blocks.capacity, AllOf(Ge(87), Le(90)));
}

TEST_P(EvictionTest, PressureKeepsATenthOfTheRecordsFree) {
  create_pool({.size = kPoolSize, .format = {.max_entries = 2048}});
  create_tree("cache", kPoolSize);
  publish_entries(first_, "cache", 2000, 0);
  run_maintenance();
  const Usage records = REQUIRE(first_->get_space_usage({})).records;
  EXPECT_THAT(100 * records.used / records.capacity, AllOf(Ge(87), Le(90)));
}

// No maintenance runs, so each write that finds the pool full has to evict.
TEST_P(EvictionTest, FloodGetsNoErrorAndLeavesOtherTreeComplete) {
  create_tree("team", 16 * kMiB);
  create_tree("flood", kPoolSize);
  publish_entries(second_, "team", 326, 32 << 10);
  run_maintenance();
  {
    const std::jthread thread([&] { publish_entries(second_, "flood", kPoolSize / kEntrySize); });
    publish_entries(first_, "flood", kPoolSize / kEntrySize);
  }
  run_maintenance();
  EXPECT_EQ(count_names("team"), 326);
}

TEST_P(EvictionTest, WriteToAFullPoolEvictsFewEntriesOfASmallTree) {
  create_tree("cache", kPoolSize);
  size_t max_entry_count = 0;
  for (size_t index = 0; index < 2 * kPoolSize / kMiB; ++index) {
    publish_entries(first_, "cache", 1, kMiB / 2);
    max_entry_count = std::max(max_entry_count, count_names("cache"));
    ASSERT_LE(max_entry_count - count_names("cache"), 4);
  }
}

// The free blocks are adjacent, so the random probes of a new host often miss them.
TEST_P(EvictionTest, LargeWriteEvictsAtMostOneStepWhileManyBlocksAreFree) {
  constexpr size_t kSize = 256 << 10;
  constexpr size_t kMaxStepSize = 16;  // For a tree of up to 2,048 entries.
  create_pool({.size = 8 * kPoolSize, .format = {.max_hosts = 64}});
  create_tree("cache", 8 * kPoolSize);
  const Usage blocks = REQUIRE(first_->get_space_usage({})).data_blocks;
  const size_t entry_count = blocks.capacity * 88 / 100 * kBlockSize / kSize;
  const TestHost filler = pool_->join_mapped_host({.has_maintenance_thread = false});
  for (int round = 0; round < 20; ++round) {
    publish_entries(filler, "cache", entry_count - count_names("cache"), kSize);
    REQUIRE(filler->run_maintenance());
    const TestHost host = pool_->join_host({.has_maintenance_thread = false});
    REQUIRE(host.write_file("cache/empty", ""));
    REQUIRE(host.unlink("cache/empty"));
    REQUIRE(host->run_maintenance());  // After a change, this finds the budget.
    const size_t previous_count = count_names("cache");
    const std::vector<std::byte> content(kMaxWholeFileSize);  // It takes one transaction.
    REQUIRE(host->publish_file({}, kRootInode, "large", 0644, content));
    ASSERT_LE(previous_count - count_names("cache"), kMaxStepSize) << "in round " << round;
    REQUIRE(host.unlink("large"));
    REQUIRE(host->reclaim_space());
  }
}

// Runs a hook whenever the thread "evictor" reads the clock, and sums the sleeps of each thread.
class EvictorHookEnvironment final : public SkewedEnvironment {
 public:
  EvictorHookEnvironment() : SkewedEnvironment(get_system_environment(), {}) {}

  void set_hook(std::function<void()> hook) {
    const std::scoped_lock lock(mutex_);
    hook_ = std::move(hook);
  }
  static std::chrono::nanoseconds& get_sleep_time() {
    thread_local std::chrono::nanoseconds sleep_time{};
    return sleep_time;
  }

  std::chrono::nanoseconds get_monotonic_time() override {
    std::array<char, 16> name{};
    pthread_getname_np(pthread_self(), name.data(), name.size());
    if (std::string_view(name.data()) == "evictor") {
      const std::scoped_lock lock(mutex_);
      if (hook_) hook_();
    }
    return SkewedEnvironment::get_monotonic_time();
  }
  void sleep_for(std::chrono::nanoseconds duration) override {
    get_sleep_time() += duration;
    SkewedEnvironment::sleep_for(duration);
  }

 private:
  std::mutex mutex_;
  std::function<void()> hook_;
};

// A third host, whose evictor thread the tests can block, in a tree with a budget of kBudget.
class BackgroundEvictionTest : public EvictionTest {
 protected:
  static constexpr uint64_t kBudget = 8 * kMiB;
  static constexpr size_t kEntryCount = 4 * kBudget / kEntrySize;

  // Publishes kEntryCount entries through `writer`, while the evictor of `host_` is blocked. Then
  // runs `hook` in that thread whenever it reads the clock, until the tree is within its budget.
  void evict_excess(const TestHost& writer, const std::function<void()>& hook) {
    create_tree("cache", kBudget);
    host_ = pool_->join_mapped_host({.environment = &environment_});
    bool has_published = false;
    std::atomic<bool> has_started = false;
    environment_.set_hook([&] {
      if (std::exchange(has_published, true)) return hook();
      run_in_other_thread([&] {
        publish_entries(writer, "cache", kEntryCount);
        if (&writer != &host_) create_tree("cache", kBudget);  // Counts the entries.
        publish_entries(host_, "cache", 1, 0);
      });
      has_started = true;
    });
    EXPECT_TRUE(wait_until(
        [&] { return has_started && count_names("cache") <= kBudget / kEntrySize + 1; }));
    environment_.set_hook({});
  }
  std::chrono::nanoseconds measure_write_delay() {
    std::chrono::nanoseconds delay{};
    run_in_other_thread([&] {
      EXPECT_OK(host_->publish_file({}, kRootInode, "other", 0644, {}));
      delay = EvictorHookEnvironment::get_sleep_time();
    });
    return delay;
  }
  static void run_in_other_thread(const std::function<void()>& function) {
    const std::jthread thread([&] {
      pthread_setname_np(pthread_self(), "writer");  // It has inherited a name.
      function();
    });
  }

  EvictorHookEnvironment environment_;
  TestHost host_;
};
INSTANTIATE_FOR_BACKENDS(BackgroundEvictionTest);

// The evictor is blocked during each write of its hook, so only the limit ends the delay.
TEST_P(BackgroundEvictionTest, WriteIsDelayedOnlyWhileItsHostHasABacklog) {
  bool was_delayed = false;
  evict_excess(host_,
               [&] { was_delayed = was_delayed || measure_write_delay() >= kMaxWriteDelay; });
  EXPECT_TRUE(was_delayed);
  EXPECT_TRUE(wait_until([&] { return measure_write_delay().count() == 0; }));
}

TEST_P(BackgroundEvictionTest, WriteIsDelayedWhileItsHostEvictsFromAPoolThatItHasNearlyFilled) {
  create_tree("cache", kPoolSize);
  host_ = pool_->join_mapped_host({.environment = &environment_});
  const Usage blocks = REQUIRE(first_->get_space_usage({})).data_blocks;
  // The excess must be more than the kMinEvictionsPerSample entries that one round reserves.
  constexpr size_t kSize = kEntrySize / 4;
  const size_t entry_count = (blocks.capacity * 97 / 100 - blocks.used) * kBlockSize / kSize;
  bool has_published = false;
  std::atomic<bool> was_delayed = false;
  environment_.set_hook([&] {
    if (!std::exchange(has_published, true))
      return run_in_other_thread([&] { publish_entries(host_, "cache", entry_count, kSize); });
    was_delayed = was_delayed || measure_write_delay() > kMaxWriteDelay / 10;
  });
  EXPECT_TRUE(wait_until([&] { return was_delayed.load(); }));
  environment_.set_hook({});
  EXPECT_TRUE(wait_until([&] { return measure_write_delay().count() == 0; }));
}

TEST_P(BackgroundEvictionTest, WriteIsNotDelayedForTheExcessOfAnotherHost) {
  size_t write_count = 0;
  evict_excess(first_, [&] {
    ++write_count;
    // A conflict sleeps too. The throttle would sleep for kMaxWriteDelay, since the evictor is
    // blocked.
    EXPECT_LT(measure_write_delay(), kMaxWriteDelay);
  });
  EXPECT_GT(write_count, 0);
}

// Each round reserves a part of the other host's excess, evicts one block, and releases the rest.
TEST_P(BackgroundEvictionTest, WriteIsNotDelayedForAReleasedClaim) {
  create_tree("cache", kPoolSize, /*is_independent=*/false);
  const Usage blocks = REQUIRE(first_->get_space_usage({})).data_blocks;
  const size_t file_count = (blocks.capacity * 97 / 100 - blocks.used) * kBlockSize / kEntrySize;
  for (size_t index = 0; index < file_count; ++index)
    REQUIRE(first_.write_file("cache/" + generate_name(), std::string(kEntrySize, 'x')));
  run_maintenance();
  host_ = pool_->join_mapped_host({.environment = &environment_});
  std::atomic<size_t> published_count = 0;
  environment_.set_hook([&] {
    EXPECT_LT(measure_write_delay(), kMaxWriteDelay / 10);
    run_in_other_thread([&] {
      if (count_names("cache") > file_count) return;
      publish_entries(host_, "cache", 1, kBlockSize);
      ++published_count;
    });
  });
  EXPECT_TRUE(wait_until([&] { return published_count > 8; }));
  environment_.set_hook({});
}

TEST_P(BackgroundEvictionTest, OneThreadEvictsASmallExcessOfAnotherHost) {
  constexpr size_t kMaxEntryCount = 8192;
  create_pool({.size = 2 * kPoolSize, .format = {.max_entries = 4 * kMaxEntryCount}});
  create_tree("cache", std::nullopt);
  host_ = pool_->join_host({.environment = &environment_});
  REQUIRE(host_->run_maintenance());  // Counts the hosts.
  publish_entries(pool_->join_mapped_host(), "cache", kMaxEntryCount + 1000, kBlockSize);
  create_tree("cache", kMaxEntryCount * kBlockSize);
  std::set<pid_t> thread_ids;  // A thread that the evictor starts inherits its name.
  environment_.set_hook([&] { thread_ids.insert(gettid()); });
  publish_entries(host_, "cache", 1, kBlockSize);
  EXPECT_TRUE(wait_until([&] { return count_names("cache") <= kMaxEntryCount + 100; }));
  environment_.set_hook({});
  EXPECT_EQ(thread_ids.size(), 1);
}

TEST_P(BackgroundEvictionTest, StatusIncludesWhatIsStillToBeEvicted) {
  uint64_t max_size = 0;
  evict_excess(host_, [&] {
    run_in_other_thread([&] {
      const uint64_t size = get_status().size;
      if (size == 0) return;  // The first report is still to come.
      max_size = std::max(max_size, size);
      EXPECT_GE(size / kEntrySize + 1 + kMinEvictionsPerSample, count_names("cache"));
    });
  });
  EXPECT_GT(max_size, 3 * kBudget);
}

TEST_P(EvictionTest, NewTreeGetsItsShareFromTheLargest) {
  create_tree("large", kPoolSize);
  create_tree("new", 16 * kMiB);
  publish_entries(first_, "large", kPoolSize / kEntrySize);
  run_maintenance();
  publish_entries(second_, "new", 256);
  run_maintenance();
  EXPECT_EQ(count_names("new"), 256);
}

TEST_P(EvictionTest, TreeWithoutBudgetFillsThePoolButEmptiesNoOtherTree) {
  create_tree("team", kPoolSize);
  create_tree("flood", std::nullopt);
  publish_entries(second_, "team", 326);
  size_t flood_count = 0;
  Result<void> result;
  for (; result; ++flood_count) {
    if (flood_count % 16 == 0) run_maintenance();
    result = first_.write_file("flood/" + generate_name(), std::string(kEntrySize, 'x'));
  }
  EXPECT_ERRNO(result, ENOSPC);
  run_maintenance();
  EXPECT_EQ(count_names("flood"), flood_count);
  EXPECT_EQ(count_names("team"), 326);
}

// No host runs a round, so none learns of another's evictions from a report.
TEST_P(EvictionTest, HostsTogetherLeaveTheProtectedShare) {
  create_tree("team", kPoolSize);
  create_tree("empty", kPoolSize);
  const uint64_t capacity = REQUIRE(first_->get_space_usage({})).data_blocks.capacity * kBlockSize;
  publish_entries(first_, "team", capacity * 8 / 10 / kEntrySize);
  run_maintenance();
  for (const TestHost& host : {first_, second_, pool_->join_host()}) {
    while (host.write_file(generate_name(), std::string(kMiB, 'x'))) {
    }
  }
  EXPECT_NEAR(count_names("team"), divide_up(capacity / 4, kEntrySize), 1);
}

TEST_P(EvictionTest, ManyUnlinkedFilesLeaveAProtectedTree) {
  create_tree("team", kPoolSize);
  create_tree("flood", kPoolSize);
  publish_entries(first_, "team", 100);
  run_maintenance();
  std::vector<File> files;
  do {
    files.push_back(REQUIRE(second_.open("flood/scratch", O_WRONLY | O_CREAT)));
    REQUIRE(second_.unlink("flood/scratch"));
  } while (append_string(files.back(), std::string(kMiB, 'x')));
  EXPECT_EQ(count_names("team"), 100);
}

TEST_P(EvictionTest, ConcurrentUploadsTakeAtMostHalfOfTheTree) {
  create_tree("cache", kPoolSize);
  publish_entries(first_, "cache", 600);
  run_maintenance();
  std::vector<File> uploads;
  while (uploads.size() < 8) {
    uploads.push_back(
        REQUIRE(second_->create_unnamed_file({}, REQUIRE(second_.find_inode("cache")), 0644)));
  }
  Result<size_t> result;
  for (size_t index = 0; result; ++index) {
    result = append_string(uploads[index % uploads.size()], std::string(kMiB, 'x'));
  }
  EXPECT_ERRNO(result, EFBIG);
  EXPECT_GE(count_names("cache"), 300);
}

TEST_P(EvictionTest, RecountFindsEntriesThatAreReplacedMeanwhile) {
  create_tree("cache", std::nullopt);
  const auto replace_entries = [&] {
    entry_count_ = 0;
    publish_entries(first_, "cache", 5, 1);
  };
  replace_entries();
  run_maintenance();
  int remaining_batch_count = -1;
  const auto observe_batch = [&](std::span<const PoolOperation>) {
    if (remaining_batch_count-- == 0) replace_entries();
  };
  const TestHost host(
      REQUIRE(FileSystem::join(std::make_shared<bench::ObservedPool>(pool_->open(), observe_batch),
                               {.has_maintenance_thread = false})));
  for (int batch_index = 0;; ++batch_index) {
    remaining_batch_count = batch_index;
    REQUIRE(host.create_cache_tree("cache"));
    if (std::exchange(remaining_batch_count, -1) >= 0) break;
    ASSERT_EQ(get_status().file_count, 5) << "batch " << batch_index;
  }
}

TEST_P(EvictionTest, ExcessThatCannotBeEvictedIsReported) {
  create_tree("cache", 2 * kMiB, /*is_independent=*/false);
  for (int index = 0; index < 5; ++index) {
    REQUIRE(first_.write_file("cache/" + generate_name(), std::string(kMiB, 'x')));
  }
  run_maintenance();
  EXPECT_EQ(get_status().size, 5 * kMiB);
}

// The new entries are a tenth of the tree, but have 30 of its 31 directories.
TEST_P(EvictionTest, SampleDoesNotFavorSmallDirectories) {
  constexpr size_t kOldEntryCount = 60'000;
  constexpr size_t kDirectoryCount = 30;
  constexpr size_t kNewEntryCount = 200;
  constexpr size_t kExcessCount = 64;
  constexpr size_t kRoundCount = 4;
  create_pool({.size = 400 * kMiB, .format = {.max_entries = 3 * kOldEntryCount}});
  create_tree("cache", std::nullopt);
  {
    const TestHost publisher = pool_->join_mapped_host();
    for (size_t index = 0; index <= kDirectoryCount; ++index) {
      const std::string path = fmt::format("cache/{}", index);
      REQUIRE(publisher.make_directory(path));
      publish_entries(publisher, path, index == 0 ? kOldEntryCount : kNewEntryCount, 1);
    }
  }
  // A small excess takes one small sample, which the new entries alone could fill.
  // One in 20 biased samples also finds the old entries, so several hosts each take one.
  for (size_t round = 1; round <= kRoundCount; ++round) {
    const size_t old_entry_count = kOldEntryCount - round * kExcessCount;
    const uint64_t max_size = (old_entry_count + kDirectoryCount * kNewEntryCount) * kBlockSize;
    const TestHost evictor = pool_->join_host({.has_maintenance_thread = false});
    REQUIRE(evictor.create_cache_tree("cache", {true, max_size}));
    REQUIRE(evictor->run_maintenance());
    ASSERT_EQ(count_names("cache/0"), old_entry_count) << round;
  }
  run_maintenance();
  EXPECT_EQ(count_names("cache/0"), kOldEntryCount - kRoundCount * kExcessCount);
}

TEST_P(EvictionTest, OversizedFileTakesAtMostHalfOfTheTree) {
  create_tree("cache", 8 * kMiB);
  publish_entries(first_, "cache", 128);
  File file = REQUIRE(second_.open("cache/large", O_WRONLY | O_CREAT));
  const std::string part(kMiB, 'x');
  for (int index = 0; index < 4; ++index) REQUIRE(append_string(file, part));
  EXPECT_ERRNO(append_string(file, part), EFBIG);
  run_maintenance();
  EXPECT_EQ(count_names("cache"), 64 + 1);
}

TEST_P(EvictionTest, OversizedUploadLeavesATreeThatOtherFilesHaveShrunk) {
  create_tree("cache", kPoolSize);
  REQUIRE(first_.write_file("other", std::string(40 * kMiB, 'x')));
  publish_entries(first_, "cache", 128);
  REQUIRE(first_->run_maintenance());
  File file = REQUIRE(second_->create_unnamed_file({}, REQUIRE(second_.find_inode("cache")), 0644));
  Result<size_t> result;
  while (result) result = append_string(file, std::string(kMiB, 'x'));
  EXPECT_ERRNO(result, EFBIG);
  EXPECT_GE(count_names("cache"), 64);
}

TEST_P(EvictionTest, UnreportedRemovalsCauseNoEvictionInASmallTree) {
  create_tree("cache", 2 * kMiB);
  publish_entries(first_, "cache", 32);
  run_maintenance();
  REQUIRE(first_.clear_directory("cache"));
  publish_entries(second_, "cache", 20);
  REQUIRE(second_->run_maintenance());
  EXPECT_EQ(count_names("cache"), 20);
  EXPECT_EQ(get_status().file_count, 20);
}

TEST_P(EvictionTest, RecountFindsTheFilesOfAHostThatNeverReports) {
  create_tree("cache", 2 * kMiB);
  REQUIRE(second_.write_file("cache/open", std::string(kMiB, 'x')));
  const File file = REQUIRE(second_.open("cache/open", O_RDONLY));
  publish_entries(pool_->join_mapped_host(), "cache", 5000, 1);
  for (int index = 0; index < 3; ++index) REQUIRE(first_->run_maintenance());
  EXPECT_EQ(count_names("cache"), 256 + 1);
  EXPECT_EQ(get_status().size, 2 * kMiB);
  EXPECT_EQ(get_status().file_count, 256 + 1);
}

TEST_P(EvictionTest, HostThatTakesTheRecordOfADeadOneCountsTheTree) {
  create_tree("cache", 8 * kMiB);
  HostProcess process(*pool_, [](const TestHost&, auto& progress) { wait_for_kill(progress); });
  ASSERT_TRUE(wait_until([&] { return first_->run_maintenance() && process.get_progress() > 0; }));
  publish_entries(second_, "cache", 16);  // It never reports them, like the dead host.
  process.kill_process();
  const TestHost successor(
      REQUIRE(FileSystem::join(pool_->open(), {.has_maintenance_thread = false})));
  ASSERT_EQ(successor->get_host_index(), process.get_host_index());
  REQUIRE(successor->run_maintenance());
  EXPECT_EQ(REQUIRE(successor->get_cache_trees({})).at(0).size, 16 * kEntrySize);
}

// Unreported removals make `host` count the tree. `write` runs before each batch of that in turn.
void EvictionTest::expect_sample_keeps_write(const std::function<void(const TestHost&)>& write) {
  int remaining_batch_count = -1;
  for (int batch_index = 0;; ++batch_index) {
    TearDown();
    create_pool({.size = 16 * kMiB});
    create_tree("cache", 2 * kMiB);
    TestHost host;
    const auto observe_batch = [&](std::span<const PoolOperation>) {
      if (remaining_batch_count-- == 0) write(host);
    };
    host = TestHost(REQUIRE(
        FileSystem::join(std::make_shared<bench::ObservedPool>(pool_->open(), observe_batch),
                         {.has_maintenance_thread = false})));
    publish_entries(first_, "cache", 4, kMiB / 2);
    REQUIRE(first_->run_maintenance());
    REQUIRE(first_.clear_directory("cache"));
    publish_entries(host, "cache", 1);
    remaining_batch_count = batch_index;
    REQUIRE(host->run_maintenance());
    if (std::exchange(remaining_batch_count, -1) >= 0) return;
    REQUIRE(host->run_maintenance());
    ASSERT_GE(get_status().file_count, count_names("cache")) << "batch " << batch_index;
  }
}

TEST_P(EvictionTest, CompleteSampleKeepsConcurrentWrites) {
  expect_sample_keeps_write([&](const TestHost& host) { publish_entries(host, "cache", 5); });
}

TEST_P(EvictionTest, CompleteSampleKeepsAConcurrentReport) {
  expect_sample_keeps_write([&](const TestHost&) {
    publish_entries(second_, "cache", 5, 0);
    REQUIRE(second_->run_maintenance());
  });
}

TEST_P(EvictionTest, CountsTheEventsOfAllHosts) {
  create_tree("cache", std::nullopt);
  publish_entries(first_, "cache", 2, 100);
  REQUIRE(second_.write_file("cache/temporary", "content"));
  REQUIRE(second_.rename("cache/temporary", "cache/entry"));
  REQUIRE(first_.read_file("cache/entry"));
  REQUIRE(first_.open("cache/entry", O_RDONLY | O_NOATIME));
  std::array<std::byte, 1> buffer{};
  REQUIRE(second_->read_file({}, "cache/000000", buffer));
  EXPECT_ERRNO(second_->read_file({}, "cache/missing", buffer), ENOENT);
  EXPECT_ERRNO(first_.open("cache/missing", O_RDONLY), ENOENT);
  EXPECT_ERRNO(first_.unlink("cache/missing"), ENOENT);
  EXPECT_ERRNO(first_.open("missing", O_RDONLY), ENOENT);
  run_maintenance();
  EXPECT_EQ(get_status().counts, (CacheCounts{2, 2, 107, 3, 207}));
}

TEST(WriteDelayTest, GrowsWithTheSmallerOfTheExcessAndTheOwnShare) {
  const auto compute_delay = [](int64_t excess, int64_t backlog) {
    return TreeExcess{{excess, 0}, {backlog, 0}, {1000, 1000}, 10}.compute_write_delay({});
  };
  EXPECT_EQ(compute_delay(1000, 1000).count(), 0);
  EXPECT_EQ(compute_delay(1500, 1500), kMaxWriteDelay / 2);
  EXPECT_EQ(compute_delay(9000, 9000), kMaxWriteDelay);
  EXPECT_EQ(compute_delay(9000, 100).count(), 0);
  EXPECT_EQ(compute_delay(9000, 125), kMaxWriteDelay / 4);
  const TreeExcess file_excess{{0, 500}, {0, 500}, {1000, 1000}};
  EXPECT_EQ(file_excess.compute_write_delay({0, 1000}), kMaxWriteDelay / 2);
}

TEST(PressureLimitTest, TakesTheDeficitFromTheLargestTrees) {
  const auto compute_limit = [](uint64_t used_count, const std::vector<TreeUsage>& trees) {
    PerHeap<Usage> heaps;
    heaps.values.fill({1000, 0});
    heaps[Heap::kData].used = used_count;
    return compute_pressure_limit(heaps, trees).block_count;
  };
  EXPECT_EQ(compute_limit(800, {{800}}), kUnlimitedUsage.block_count);
  EXPECT_EQ(compute_limit(880, {{800}}), 820);
  EXPECT_EQ(compute_limit(1000, {{100}, {900}}), 800);
  EXPECT_EQ(compute_limit(1000, {{100}, {440}, {460}}), 400);
  EXPECT_EQ(compute_limit(1000, {{100}, {300}}), 250) << "half the pool is protected";
  EXPECT_EQ(compute_limit(1000, {{100}}), 100);
  EXPECT_EQ(compute_limit(960, {{0}}), 20);
}

}  // namespace
}  // namespace poolfs::test
