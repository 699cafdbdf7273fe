// The CacheStore under races and at every crash point. The model knows no objects, so the cache
// tree is used outside the history, and removed before the final checks of the pool.
#include "fs/cache_store/cache_store.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <set>

#include "simulation/cluster/final_check.h"
#include "simulation/scenario.h"
#include "simulation/test_scale.h"

namespace poolfs::simulation {
namespace {

constexpr uint64_t kSeedCount = 100;
// Parts end inside blocks, so that an append also rewrites a block that others compare.
constexpr size_t kPartSize = 3 * kBlockSize + 100;
constexpr const char* kObjectPath = "/n6/cache/directory/object";

// Each letter of `parts` stands for one part of the content.
std::string expand_parts(std::string_view parts) {
  std::string content;
  for (const char letter : parts) content.append(kPartSize, letter);
  return content;
}

ObjectPath make_object_path() {
  return ObjectPath::create({"n6", "cache", "directory", "object"}).value();
}

Result<void> upload_object(const Host& host, std::string_view parts,
                           PublishCondition condition = {},
                           const std::function<void()>& before_commit = {}) {
  const std::string content = expand_parts(parts);
  // Without a declared size, uploads of different lengths meet in one file too.
  Upload upload =
      CacheStore(*host.file_system).begin_upload({}, make_object_path(), {.condition = condition});
  for (auto data = std::as_bytes(std::span(content)); !data.empty(); data = data.subspan(kPartSize))
    TRY(upload.write_part(data.first(kPartSize)));
  if (before_commit) before_commit();
  return upload.commit_object({});
}

// Sends the first part before its commit, as a listener of a remote host does.
Result<void> upload_pipelined_object(const Host& host, std::string_view parts) {
  const std::string content = expand_parts(parts);
  const auto bytes = std::as_bytes(std::span(content));
  Upload upload = CacheStore(*host.file_system).begin_upload({}, make_object_path());
  TRY(upload.open_file());
  const auto wait_for_predecessor = [] { return true; };
  const bool is_written =
      TRY(upload.try_write_pipelined_part(0, bytes.first(kPartSize), wait_for_predecessor));
  return upload.commit_object(bytes.subspan(is_written ? kPartSize : 0));
}

// Fails unless the object is that of one of `expected_parts`, where "" stands for no object.
Result<void> check_object(const Host& host, const std::set<std::string>& expected_parts) {
  auto object = CacheStore(*host.file_system).open_object({}, kObjectPath, kBlockSize);
  const bool is_missing = !object && object.error().code == ENOENT;
  const std::string content = is_missing ? "" : TRY(TRY(std::move(object)).read_all({}));
  for (const std::string& parts : expected_parts) {
    if (content == expand_parts(parts) && is_missing == parts.empty()) return {};
  }
  return make_error(EIO, "the object has {} unexpected bytes", content.size());
}

class StoreScenario {
 public:
  StoreScenario(bool is_remote, uint64_t seed, uint64_t block_count = 512,
                uint32_t partition_count = 1)
      : cluster({.simulator = {.seed = seed, .is_remote = is_remote, .is_clock_frozen = true},
                 .format = {.max_hosts = 4,
                            .lease = kLeaseTicks * kTickInterval,
                            .partition_count = partition_count,
                            .workers_per_host = 2,
                            .hazard_slots_per_host = 32,
                            .removal_log_capacity = partition_count > 1 ? 16U : 0U,
                            .bucket_count = 16,
                            .record_count = 512,
                            .word_line_count = 256,
                            .listing_page_count = 256,
                            .data_block_count = block_count}}) {
    for (Host* host : hosts) cluster.report_error(cluster.join_host(*host));
    run_step([&]() -> Result<void> {
      const Operation creation = make_operation(OperationKind::kMakeDirectory, kRootInode, "n6");
      parent_ = Client(cluster, *hosts[0]).execute(creation).outcome.attributes.inode;
      tree_ = TRY(get_observer().make_directory({}, parent_, "cache", ACCESSPERMS)).inode;
      return get_observer().create_cache_tree({}, tree_);
    });
  }

  FileSystem& get_observer() const { return *hosts[0]->file_system; }

  void spawn_step(size_t host_index, std::function<Result<void>(const Host&)> step) {
    Host& host = *hosts[host_index % hosts.size()];
    host.process.spawn_fiber(
        [this, &host, step = std::move(step)] { cluster.report_error(step(host)); });
  }
  // Runs `step` on the first host, beside the steps that were spawned.
  void run_step(const std::function<Result<void>()>& step) {
    spawn_step(0, [&](const Host&) { return step(); });
    cluster.run_fibers();
  }

  // The final checks find each block, inode and lock record that an upload has leaked.
  testing::AssertionResult finish_scenario() {
    run_step([&]() -> Result<void> {
      std::ignore = CacheStore(get_observer()).remove_object({}, make_object_path());
      std::ignore = get_observer().remove_directory({}, tree_, "directory");
      return get_observer().remove_directory({}, parent_, "cache");
    });
    for (Host* host : hosts) cluster.leave_host(*host);
    const Result<Statistics> result = finish_simulation(cluster);
    return result ? testing::AssertionSuccess()
                  : testing::AssertionFailure() << describe_error(result.error());
  }

  Cluster cluster;
  const std::array<Host*, 3> hosts{&cluster.add_host(), &cluster.add_host(), &cluster.add_host()};

 private:
  InodeNumber parent_{};
  InodeNumber tree_{};
};

class CacheStoreRaceTest : public testing::TestWithParam<bool> {
 protected:
  static void run_seeds(const std::function<void(StoreScenario&)>& run_race) {
    for (uint64_t seed = 0; seed < kSeedCount; seed += kSamplingPeriod) {
      StoreScenario scenario(GetParam(), seed);
      run_race(scenario);
      ASSERT_TRUE(scenario.finish_scenario()) << "seed " << seed;
    }
  }

  // Returns the number of used data blocks at the
  // instant when an upload of each of `contents` has stored all of its parts.
  static uint64_t measure_used_blocks(StoreScenario& scenario,
                                      const std::vector<std::string>& contents) {
    size_t waiter_count = 0;
    uint64_t block_count = 0;
    for (size_t index = 0; index < contents.size(); ++index) {
      scenario.spawn_step(index, [&, index](const Host& host) {
        return upload_object(host, contents[index], {}, [&] {
          ++waiter_count;
          while (block_count == 0 && !scenario.cluster.get_failure())
            host.process.sleep_for(kTickInterval);
        });
      });
    }
    scenario.run_step([&]() -> Result<void> {
      while (waiter_count < contents.size() && !scenario.cluster.get_failure())
        scenario.hosts[0]->process.sleep_for(kTickInterval);
      for (const Host* host : scenario.hosts) TRY(host->file_system->reclaim_space());
      block_count = TRY(scenario.get_observer().get_space_usage({})).data_blocks.used;
      return {};
    });
    return block_count;
  }
};

TEST_P(CacheStoreRaceTest, UploadsOfOneContentTakeTheSpaceOfOne) {
  const std::string parts = "abcdefghijkl";
  StoreScenario baseline(GetParam(), 0);
  const uint64_t single_block_count = measure_used_blocks(baseline, {parts});
  run_seeds([&](StoreScenario& scenario) {
    EXPECT_LT(measure_used_blocks(scenario, std::vector(6, parts)),
              single_block_count + parts.size() * kPartSize / kBlockSize);
    scenario.run_step([&] { return check_object(*scenario.hosts[0], {parts}); });
  });
}

TEST_P(CacheStoreRaceTest, UploadsOfTwoContentsTakeTheSpaceOfTwo) {
  const std::string first = "abcdefghijkl";
  const std::string second = "abcdefghijkX";
  StoreScenario baseline(GetParam(), 0);
  const uint64_t single_block_count = measure_used_blocks(baseline, {first});
  run_seeds([&](StoreScenario& scenario) {
    EXPECT_LT(measure_used_blocks(scenario, {first, second, first, second, first, second}),
              single_block_count + 2 * first.size() * kPartSize / kBlockSize);
    scenario.run_step([&] { return check_object(*scenario.hosts[0], {first, second}); });
  });
}

// The contents are prefixes of each other, or differ in the first, a middle or the last part.
TEST_P(CacheStoreRaceTest, ReaderBesideReplacementsGetsOneWholeVersion) {
  const std::set<std::string> versions = {"abc", "ab", "abcd", "Xbc", "aXc", "abX"};
  run_seeds([&](StoreScenario& scenario) {
    scenario.run_step([&] { return upload_object(*scenario.hosts[0], "abc"); });
    size_t host_index = 0;
    for (const std::string& parts : versions) {
      scenario.spawn_step(host_index++, [&](const Host& host) -> Result<void> {
        TRY(upload_object(host, parts));
        TRY(host.file_system->reclaim_space());
        return check_object(host, versions);
      });
    }
    scenario.run_step([&]() -> Result<void> {
      for (int count = 0; count < 6; ++count) TRY(check_object(*scenario.hosts[0], versions));
      return {};
    });
  });
}

TEST_P(CacheStoreRaceTest, EachPipelinedUploadStoresOneWholeVersion) {
  const std::set<std::string> versions = {"ab", "abc", "Xb", "aX"};
  run_seeds([&](StoreScenario& scenario) {
    size_t host_index = 0;
    for (const std::string& parts : versions) {
      scenario.spawn_step(host_index++, [&](const Host& host) -> Result<void> {
        TRY(upload_pipelined_object(host, parts));
        return check_object(host, versions);
      });
    }
    scenario.cluster.run_fibers();
  });
}

TEST_P(CacheStoreRaceTest, ExactlyOneCreateOnlyUploadSucceeds) {
  run_seeds([&](StoreScenario& scenario) {
    std::vector<std::string> stored_parts;
    size_t host_index = 0;
    for (const char* parts : {"abc", "abc", "abc", "ab", "abcd", "abX"}) {
      scenario.spawn_step(host_index++, [&, parts](const Host& host) -> Result<void> {
        Result<void> result = upload_object(host, parts, {.allows_existing = false});
        if (result) stored_parts.emplace_back(parts);
        return has_error_kind(result, ErrorKind::kPreconditionFailed) ? Result<void>() : result;
      });
    }
    scenario.cluster.run_fibers();
    ASSERT_EQ(stored_parts.size(), 1);
    scenario.run_step([&] { return check_object(*scenario.hosts[0], {stored_parts[0]}); });
  });
}

TEST_P(CacheStoreRaceTest, UploadStoresAnObjectThatWasRemovedAfterItsComparison) {
  run_seeds([&](StoreScenario& scenario) {
    scenario.run_step([&]() -> Result<void> {
      TRY(upload_object(*scenario.hosts[0], "abc"));
      const CacheStore store(scenario.get_observer());
      TRY(upload_object(*scenario.hosts[1], "abc", {}, [&] {
        scenario.cluster.report_error(store.remove_object({}, make_object_path()));
        scenario.cluster.report_error(scenario.get_observer().reclaim_space());
      }));
      return check_object(*scenario.hosts[0], {"abc"});
    });
  });
}

INSTANTIATE_TEST_SUITE_P(Backends, CacheStoreRaceTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Remote" : "Mapped"; });

// The final checks also find an announcement that is left over.
TEST(PartitionedCacheStoreTest, RacingUploadsShareAFileWithoutLockingTheRoot) {
  StoreScenario scenario(/*is_remote=*/true, /*seed=*/0, /*block_count=*/512,
                         /*partition_count=*/3);
  scenario.run_step([&]() -> Result<void> {
    FileSystem& observer = scenario.get_observer();
    Upload upload = CacheStore(observer).begin_upload({}, make_object_path());
    TRY(upload.open_file());
    File root = TRY(observer.open({}, kRootInode, O_PATH));
    EXPECT_FALSE(TRY(root.find_conflicting_lock({}, {.type = LockType::kShared})));
    Upload racer = CacheStore(*scenario.hosts[1]->file_system).begin_upload({}, make_object_path());
    TRY(racer.open_file());
    // Only the creator of a file pipelines.
    const std::string content = expand_parts("a");
    const auto part = std::as_bytes(std::span(content));
    const auto wait_for_predecessor = [] { return true; };
    EXPECT_FALSE(TRY(racer.try_write_pipelined_part(0, part, wait_for_predecessor)));
    EXPECT_TRUE(TRY(upload.try_write_pipelined_part(0, part, wait_for_predecessor)));
    TRY(racer.commit_object(part));
    return check_object(*scenario.hosts[2], {"a"});
  });
  EXPECT_TRUE(scenario.finish_scenario());
}

enum class Fault : uint8_t { kCrash, kPause, kOutage };

class CacheStoreCrashPointTest : public testing::TestWithParam<std::tuple<Fault, bool>> {
 protected:
  // Returns false if the upload has no access with `access_index`.
  static bool run_crash_point(StoreScenario& scenario, uint64_t access_index, bool is_pipelined) {
    const Fault fault = std::get<0>(GetParam());
    const std::string other_parts = access_index % 2 == 0 ? "aX" : "ab";
    const Host& survivor = *scenario.hosts[0];
    Host& victim = *scenario.hosts[1];
    bool is_stopped = false;
    victim.process.call_before_access(access_index, [&] {
      is_stopped = true;
      if (fault == Fault::kCrash) return scenario.cluster.crash_host(victim, CrashKind::kKill);
      fault == Fault::kOutage ? victim.process.begin_outage() : victim.process.pause();
    });
    bool is_confirmed = false;
    scenario.spawn_step(1, [&](const Host&) {
      Result<void> result =
          is_pipelined ? upload_pipelined_object(victim, "ab") : upload_object(victim, "ab");
      victim.process.call_before_access(0, nullptr);
      is_confirmed = result.has_value();
      return fault == Fault::kPause ? result : Result<void>();
    });
    scenario.cluster.run_fibers();
    if (fault == Fault::kOutage) victim.process.end_outage();
    scenario.run_step([&]() -> Result<void> {
      TRY(check_object(survivor, {"ab", is_confirmed ? "ab" : ""}));
      TRY(upload_object(survivor, other_parts));
      // The victim's last batch may still be in flight.
      return check_object(survivor, {other_parts, is_confirmed ? other_parts : "ab"});
    });
    victim.process.resume();
    scenario.cluster.run_fibers();
    scenario.run_step([&] { return check_object(survivor, {"ab", other_parts}); });
    return is_stopped;
  }

  static void run_crash_points(bool is_pipelined) {
    uint64_t access_index = 0;
    for (bool is_stopped = true; is_stopped; access_index += kSamplingPeriod) {
      StoreScenario scenario(std::get<1>(GetParam()), access_index, /*block_count=*/128);
      is_stopped = run_crash_point(scenario, access_index, is_pipelined);
      ASSERT_TRUE(scenario.finish_scenario()) << "before access " << access_index;
    }
    fmt::print("{} crash points\n", access_index / kSamplingPeriod - 1);
  }
};

TEST_P(CacheStoreCrashPointTest, RacingUploadSucceedsAndNoPartialObjectAppears) {
  run_crash_points(/*is_pipelined=*/false);
}

// Only a remote host pipelines.
class PipelinedUploadCrashPointTest : public CacheStoreCrashPointTest {};

TEST_P(PipelinedUploadCrashPointTest, LeavesNoPartialObject) {
  run_crash_points(/*is_pipelined=*/true);
}

std::string format_case(const testing::TestParamInfo<CacheStoreCrashPointTest::ParamType>& info) {
  constexpr std::array kFaultNames = {"Crash", "Pause", "Outage"};
  const auto [fault, is_remote] = info.param;
  return fmt::format("{}{}", kFaultNames[static_cast<size_t>(fault)],
                     is_remote ? "Remote" : "Mapped");
}

INSTANTIATE_TEST_SUITE_P(Faults, CacheStoreCrashPointTest,
                         testing::Combine(testing::Values(Fault::kCrash, Fault::kPause),
                                          testing::Bool()),
                         format_case);
INSTANTIATE_TEST_SUITE_P(Outages, CacheStoreCrashPointTest,
                         testing::Combine(testing::Values(Fault::kOutage), testing::Values(true)),
                         format_case);
INSTANTIATE_TEST_SUITE_P(Faults, PipelinedUploadCrashPointTest,
                         testing::Combine(testing::Values(Fault::kCrash, Fault::kPause,
                                                          Fault::kOutage),
                                          testing::Values(true)),
                         format_case);

}  // namespace
}  // namespace poolfs::simulation
