// Pauses a host at every pool access of a removal by a budget or by `prune`. Meanwhile another host
// ends the reason for that removal.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "fs/directory/placement.h"
#include "simulation/scenario.h"
#include "simulation/test_scale.h"

namespace poolfs::simulation {
namespace {

enum class Remover : uint8_t { kBudget, kPrune, kDeepPrune };
enum class Change : uint8_t { kOpenFiles, kRenameDirectory, kMoveAncestor, kRemoveBudget };

// The entries are in `cache/top/d/.../cas`.
class RemovalScenario : public Scenario {
 public:
  using Scenario::Scenario;

  Result<void> create_entries(Remover remover) {
    cluster.get_simulator().set_clock_frozen(false);
    FileSystem& host = *victim_host.file_system;
    tree_ = TRY(add_directory(second_directory, "cache"));
    TRY(host.create_cache_tree(
        {}, tree_, {remover == Remover::kDeepPrune, remover == Remover::kBudget ? 2 << 20 : 0}));
    archive_ = TRY(add_directory(TRY(add_directory(tree_, "packages")), "archive"));
    parent_ = top_ = TRY(add_directory(tree_, "top"));
    for (int depth = 0; depth < (remover == Remover::kDeepPrune ? 33 : 1); ++depth) {
      parent_ = TRY(add_directory(parent_, "d"));
    }
    directory_ = TRY(add_directory(parent_, "cas"));
    const std::vector<std::byte> content(12 * kBlockSize);
    for (int index = 0;; ++index) {
      File file = TRY(host.open_at({}, directory_, make_name(index), O_WRONLY | O_CREAT, 0644));
      TRY(file.write({}, 0, content));
      const Usage blocks = TRY(host.get_space_usage({})).data_blocks;
      if (remover != Remover::kBudget || cluster.get_layout().is_partitioned() ||
          blocks.capacity - blocks.used < 12)
        break;
    }
    const Attributes file = TRY(host.lookup({}, directory_, make_name(0)));
    condition_ = {file.inode, file.access_time, file.modify_time, file.change_time};
    scope_ = TRY(host.get_directory_position({}, top_)).scope;
    return {};
  }

  Result<void> remove_entries(Remover remover) {
    FileSystem& host = *victim_host.file_system;
    if (remover == Remover::kBudget && cluster.get_layout().is_partitioned()) {
      // The pool as a whole has space, so only blocks that cannot leave their partition evict.
      File file = TRY(host.open_at({}, directory_, make_name(1), O_WRONLY | O_CREAT, 0644));
      return file.allocate({}, 0, 0,
                           cluster.get_layout().get_partition_capacity(Heap::kData) * kBlockSize);
    }
    if (remover == Remover::kBudget) return host.run_maintenance();
    return host.unlink_cache_entry({}, directory_, make_name(0), condition_, scope_,
                                   /*ignores_use=*/false);
  }

  Result<void> apply_change(Change change) {
    FileSystem& host = *survivor_host.file_system;
    if (change == Change::kRemoveBudget) return host.create_cache_tree({}, tree_, {.max_size = 0});
    if (change == Change::kRenameDirectory)
      return host.rename({}, parent_, "cas", parent_, "saved");
    if (change == Change::kMoveAncestor) return host.rename({}, top_, "d", archive_, "d");
    auto file = host.open_at({}, directory_, make_name(0), O_RDONLY | O_NOATIME);
    if (file || file.error().code != ENOENT) open_file_ = TRY(std::move(file));
    return {};
  }

  bool has_oldest_entry() {
    return survivor_host.file_system->lookup({}, directory_, make_name(0)).has_value();
  }

  // The model knows nothing of the tree, so the final checks must not find it.
  Result<void> remove_recursively(InodeNumber parent, const std::string& name) {
    FileSystem& host = *survivor_host.file_system;
    open_file_.reset();
    const Attributes child = TRY(host.lookup({}, parent, name));
    if (!S_ISDIR(child.mode)) return host.unlink({}, parent, name);
    const Listing listing = TRY(host.list_directory({}, child.inode));
    for (const auto& entry : listing.entries)
      TRY(remove_recursively(child.inode, std::string(entry.name)));
    TRY(host.remove_directory({}, parent, name));
    return host.reclaim_space();
  }

 private:
  // All entries are in this partition, which is not the home of the tree's root if there are
  // several.
  PartitionIndex get_entry_partition() const {
    const Layout& layout = cluster.get_layout();
    return PartitionIndex((to_integer(layout.get_home_partition(tree_)) + 1) %
                          layout.get_partition_count());
  }

  std::string make_name(int index) const {
    for (int number = 0;; ++number) {
      std::string name = fmt::format("{:064}", number);
      if (hash_name_to_partition(cluster.get_layout(), directory_, name) == get_entry_partition() &&
          index-- == 0)
        return name;
    }
  }

  Result<InodeNumber> add_directory(InodeNumber parent, std::string_view name) {
    return TRY(victim_host.file_system->make_directory({}, parent, name, ACCESSPERMS)).inode;
  }

  InodeNumber tree_{};
  InodeNumber archive_{};
  InodeNumber top_{};
  InodeNumber parent_{};
  InodeNumber directory_{};
  UnlinkCondition condition_;
  EntryScope scope_;
  std::optional<File> open_file_;
};

void explore_removal(Remover remover, Change change, bool is_remote, Partitioning partitioning) {
  const uint64_t sampling_period = kSamplingPeriod * (partitioning == Partitioning::kNone ? 1 : 17);
  bool is_paused = true;
  for (uint64_t access_index = 0; is_paused; access_index += sampling_period) {
    SCOPED_TRACE(fmt::format("before access {}", access_index));
    RemovalScenario scenario(is_remote, 3, 1, 0, Scenario::kDefaultBucketCount, partitioning);
    const auto prepare_removal = [&](Scenario&) {
      scenario.cluster.report_error(scenario.create_entries(remover));
      return [&] { std::ignore = scenario.remove_entries(remover); };
    };
    is_paused = false;
    scenario.run_victim(prepare_removal, access_index, [&] {
      is_paused = true;
      scenario.victim_host.process.pause();
    });
    bool had_entry = false;
    scenario.run_as_survivor([&] {
      scenario.cluster.report_error(scenario.apply_change(change));
      had_entry = scenario.has_oldest_entry();
    });
    if (is_paused) scenario.victim_host.process.resume();
    scenario.cluster.run_fibers();
    bool has_entry = false;
    scenario.run_as_survivor([&] {
      has_entry = scenario.has_oldest_entry();
      scenario.cluster.report_error(
          scenario.remove_recursively(scenario.second_directory, "cache"));
    });
    const Result<Statistics> result = scenario.finish_scenario();
    ASSERT_TRUE(result) << describe_error(result.error());
    ASSERT_EQ(has_entry, is_paused && had_entry);
  }
}

class RemovalRaceTest : public testing::TestWithParam<std::tuple<Remover, Change, bool>> {};

TEST_P(RemovalRaceTest, FileThatOutlastsTheChangeStays) {
  const auto [remover, change, is_remote] = GetParam();
  explore_removal(remover, change, is_remote, Partitioning::kNone);
}

TEST(DistributedRemovalRaceTest, EvictionAndRenameOfItsDirectory) {
  explore_removal(Remover::kBudget, Change::kRenameDirectory, true, Partitioning::kDistributed);
}

TEST(DistributedRemovalRaceTest, EvictionAndRemovalOfItsBudget) {
  explore_removal(Remover::kBudget, Change::kRemoveBudget, true, Partitioning::kDistributed);
}

TEST(DistributedRemovalRaceTest, PruneAndMoveOfAnAncestor) {
  explore_removal(Remover::kPrune, Change::kMoveAncestor, true, Partitioning::kDistributed);
}

std::string format_case(const testing::TestParamInfo<RemovalRaceTest::ParamType>& info) {
  constexpr std::array kRemoverNames = {"Budget", "Prune", "DeepPrune"};
  constexpr std::array kChangeNames = {"Open", "Rename", "AncestorMove", "NoBudget"};
  const auto [remover, change, is_remote] = info.param;
  return fmt::format("{}{}{}", kRemoverNames.at(static_cast<size_t>(remover)),
                     kChangeNames.at(static_cast<size_t>(change)), is_remote ? "Remote" : "Mapped");
}

INSTANTIATE_TEST_SUITE_P(Simulation, RemovalRaceTest,
                         testing::Combine(testing::Values(Remover::kBudget, Remover::kPrune),
                                          testing::Values(Change::kOpenFiles,
                                                          Change::kRenameDirectory,
                                                          Change::kMoveAncestor),
                                          testing::Bool()),
                         format_case);
INSTANTIATE_TEST_SUITE_P(Mapped, RemovalRaceTest,
                         testing::Values(std::tuple(Remover::kBudget, Change::kRemoveBudget, false),
                                         std::tuple(Remover::kDeepPrune, Change::kMoveAncestor,
                                                    false)),
                         format_case);

}  // namespace
}  // namespace poolfs::simulation
