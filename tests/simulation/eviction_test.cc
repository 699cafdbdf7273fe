// Stops an evicting host at every pool access. The model knows no eviction, so the cache tree is
// used outside the history, and removed before the final checks of the pool.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "simulation/cluster/final_check.h"
#include "simulation/scenario.h"
#include "simulation/test_scale.h"

namespace poolfs::simulation {
namespace {

constexpr size_t kEntrySize = 12 * kBlockSize;

enum class Trigger : uint8_t { kMaintenance, kFullPool };
enum class Fault : uint8_t { kCrash, kPause, kPauseUntilTreeIsRemoved, kOutage };

std::vector<std::byte> make_content(char name) {
  return {kEntrySize, static_cast<std::byte>(name)};
}

// The entries are named by letters, in the order of their last use. "0" is older, but no entry.
class EvictionScenario : public Scenario {
 public:
  using Scenario::Scenario;

  Result<void> fill_tree(Trigger trigger) {
    cluster.get_simulator().set_clock_frozen(false);
    FileSystem& host = *victim_host.file_system;
    tree_ = TRY(host.make_directory({}, second_directory, "cache", ACCESSPERMS)).inode;
    TRY(host.create_cache_tree({}, tree_, {.max_size = 2 << 20}));
    TRY(host.make_node({}, tree_, "0", S_IFREG | DEFFILEMODE));
    for (uint64_t free_count = UINT64_MAX; free_count >= kEntrySize / kBlockSize; ++next_name_) {
      TRY(publish_entry(host, next_name_));
      TRY(host.reclaim_space());
      const Usage blocks = TRY(host.get_space_usage({})).data_blocks;
      free_count = blocks.capacity - blocks.used;
    }
    open_file_ = TRY(survivor_host.file_system->open_at({}, tree_, "a", O_RDONLY | O_NOATIME));
    trigger_ = trigger;
    return {};
  }

  Result<void> run_eviction(FileSystem& host) {
    if (trigger_ == Trigger::kFullPool) return publish_entry(host, next_name_);
    return host.run_maintenance();
  }

  // Uses the oldest entries, unless they are gone, in each way that must prevent their eviction.
  Result<void> use_candidates(bool should_replace) {
    FileSystem& host = *survivor_host.file_system;
    const Result<Attributes> entry = host.lookup({}, tree_, "b");
    if (!entry) return entry.error().code == ENOENT ? Result<void>() : make_error(EIO);
    if (should_replace) {
      TRY(host.publish_file({}, tree_, "b", DEFFILEMODE, {}));
    } else {
      const auto result = host.set_attributes({}, entry->inode, {.modify_time = 1});
      if (!result || result->link_count == 0) return {};
    }
    required_names_ += 'b';
    return {};
  }

  // Returns the number of evicted entries.
  Result<size_t> check_entries() {
    FileSystem& host = *survivor_host.file_system;
    for (const char name : required_names_) {
      if (!host.lookup({}, tree_, {&name, 1})) return make_error(EIO, "{} was evicted", name);
    }
    size_t evicted_count = 0;
    for (char name = 'a'; name < next_name_; ++name) {
      std::vector<std::byte> content(kEntrySize);
      auto file = host.open_at({}, tree_, {&name, 1}, O_RDONLY | O_NOATIME);
      if (!file && file.error().code == ENOENT) {
        ++evicted_count;
        continue;
      }
      const bool is_replaced = TRY(TRY(std::move(file)).read({}, 0, content)) == 0 && name == 'b';
      if (!is_replaced && content != make_content(name)) {
        return make_error(EIO, "{} has wrong content", name);
      }
    }
    return evicted_count;
  }

  // Each publish needs an eviction, whatever state the victim has left.
  Result<void> turn_over_tree() {
    for (const char name : {'y', 'z'}) TRY(publish_entry(*survivor_host.file_system, name));
    return survivor_host.file_system->run_maintenance();
  }

  Result<void> remove_cache_tree() {
    FileSystem& host = *survivor_host.file_system;
    open_file_.reset();
    const Listing listing = TRY(host.list_directory({}, tree_));
    for (const DirectoryEntry& entry : listing.entries) TRY(host.unlink({}, tree_, entry.name));
    TRY(host.remove_directory({}, second_directory, "cache"));
    return host.reclaim_space();
  }

  void check_as_survivor(const std::function<Result<void>()>& action) {
    run_as_survivor([&] { cluster.report_error(action()); });
  }

 private:
  Result<void> publish_entry(FileSystem& host, char name) {
    TRY(host.publish_file({}, tree_, {&name, 1}, DEFFILEMODE, make_content(name)));
    return {};
  }

  Trigger trigger_{};
  InodeNumber tree_{};
  char next_name_ = 'a';
  std::string required_names_ = "0a";
  std::optional<File> open_file_;
};

class EvictionCrashPointTest : public testing::TestWithParam<std::tuple<Trigger, Fault, bool>> {
 protected:
  // Returns false if the eviction has no access with `access_index`.
  static bool run_crash_point(EvictionScenario& scenario, uint64_t access_index) {
    const Fault fault = std::get<Fault>(GetParam());
    Host& victim = scenario.victim_host;
    const auto prepare_eviction = [&](Scenario&) {
      scenario.cluster.report_error(scenario.fill_tree(std::get<Trigger>(GetParam())));
      return [&] { std::ignore = scenario.run_eviction(*victim.file_system); };
    };
    bool is_stopped = false;
    scenario.run_victim(prepare_eviction, access_index, [&] {
      is_stopped = true;
      if (fault == Fault::kCrash) return scenario.cluster.crash_host(victim, CrashKind::kKill);
      fault == Fault::kOutage ? victim.process.begin_outage() : victim.process.pause();
    });
    if (fault == Fault::kOutage) victim.process.end_outage();
    scenario.check_as_survivor([&]() -> Result<void> {
      const size_t evicted_count = TRY(scenario.check_entries());
      if (!is_stopped && evicted_count == 0) return make_error(EIO, "nothing was evicted");
      TRY(scenario.use_candidates(/*should_replace=*/access_index % 2 == 0));
      return fault == Fault::kPause ? Result<void>() : scenario.turn_over_tree();
    });
    if (fault == Fault::kPause) {
      victim.process.resume();
      scenario.cluster.run_fibers();
    }
    scenario.check_as_survivor([&]() -> Result<void> {
      const Result<size_t> result = scenario.check_entries();
      TRY(scenario.remove_cache_tree());
      TRY(result);
      if (fault == Fault::kPauseUntilTreeIsRemoved) fill_data_heap(scenario.survivor);
      return {};
    });
    return is_stopped;
  }
};

TEST_P(EvictionCrashPointTest, OtherHostProceedsAndKeepsWhatItUses) {
  uint64_t access_index = 0;
  for (bool is_stopped = true; is_stopped; access_index += kSamplingPeriod) {
    EvictionScenario scenario(std::get<bool>(GetParam()));
    is_stopped = run_crash_point(scenario, access_index);
    const Result<Statistics> result = scenario.finish_scenario();
    ASSERT_TRUE(result) << "before access " << access_index << ": "
                        << describe_error(result.error());
  }
  fmt::print("{} crash points\n", access_index / kSamplingPeriod - 1);
}

std::string format_case(const testing::TestParamInfo<EvictionCrashPointTest::ParamType>& info) {
  constexpr std::array kFaultNames = {"Crash", "Pause", "LongPause", "Outage"};
  const auto [trigger, fault, is_remote] = info.param;
  return fmt::format("{}{}{}", trigger == Trigger::kFullPool ? "FullPool" : "Maintenance",
                     kFaultNames.at(static_cast<size_t>(fault)), is_remote ? "Remote" : "Mapped");
}

INSTANTIATE_TEST_SUITE_P(
    Simulation, EvictionCrashPointTest,
    testing::Combine(testing::Values(Trigger::kMaintenance, Trigger::kFullPool),
                     testing::Values(Fault::kCrash, Fault::kPause, Fault::kPauseUntilTreeIsRemoved),
                     testing::Bool()),
    format_case);
INSTANTIATE_TEST_SUITE_P(Outage, EvictionCrashPointTest,
                         testing::Combine(testing::Values(Trigger::kMaintenance,
                                                          Trigger::kFullPool),
                                          testing::Values(Fault::kOutage), testing::Values(true)),
                         format_case);

}  // namespace
}  // namespace poolfs::simulation
