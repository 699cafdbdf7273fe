// Stops a host at every pool access of every operation. Another host must finish its own operations
// in a bounded number of accesses on a frozen clock, and every answer must be right.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "simulation/cluster/final_check.h"
#include "simulation/scenario.h"
#include "simulation/test_scale.h"

namespace poolfs::simulation {
namespace {

using enum OperationKind;

constexpr uint64_t kMaxAccessesPerOperation = 2000;
constexpr Payload kLargePayload{.source_offset = 2, .length = 3 * kBlockSize};
// In the base image.
constexpr InodeNumber kBaseFile{2};
constexpr InodeNumber kBaseDirectory{3};

struct CrashCase {
  std::string name;
  Scenario::Preparation prepare;
};

void PrintTo(const CrashCase& crash_case, std::ostream* output) { *output << crash_case.name; }

void orphan_file(Scenario& scenario) {
  scenario.execute_checked(scenario.victim,
                           make_operation(kUnlink, scenario.first_directory, "n0"));
  scenario.victim.close_handles();
}

Scenario::Action prepare_orphan_open(Scenario& scenario) {
  orphan_file(scenario);
  return scenario.make_victim_action(make_operation(kOpen, scenario.file));
}

Scenario::Action prepare_base_write(Scenario& scenario) {
  const OperationId handle =
      scenario.execute_checked(scenario.victim, make_operation(kOpen, kBaseFile)).id;
  return scenario.make_victim_action(
      make_transfer(kWrite, handle, kBlockSize, Scenario::kSmallPayload));
}

void add_extended_attribute(Scenario& scenario) {
  scenario.execute_checked(
      scenario.victim,
      {.kind = kSetExtendedAttribute, .inode = scenario.file, .payload = Scenario::kSmallPayload});
}

Scenario::Action prepare_attribute_removal(Scenario& scenario) {
  add_extended_attribute(scenario);
  return scenario.make_victim_action({.kind = kSetExtendedAttribute, .inode = scenario.file});
}

Scenario::Action prepare_reclamation(Scenario& scenario) {
  add_extended_attribute(scenario);
  orphan_file(scenario);
  scenario.execute_checked(scenario.victim,
                           make_operation(kRemoveDirectory, scenario.first_directory, "n2"));
  scenario.execute_checked(scenario.victim, make_operation(kUnlink, kBaseDirectory, "n0"));
  return [&scenario] { scenario.cluster.reclaim_space(scenario.victim_host); };
}

// A third host dies in the middle of a commit, and the victim recovers it.
Scenario::Action prepare_recovery(Scenario& scenario) {
  constexpr uint64_t kMutationCount = 6;
  Cluster& cluster = scenario.cluster;
  Host& dead_host = cluster.add_host();
  cluster.report_error(cluster.join_host(dead_host));
  Client client(cluster, dead_host);
  scenario.execute_checked(client, make_create(scenario.second_directory, "n1"));
  dead_host.process.call_before_access(
      kMutationCount, [&] { cluster.crash_host(dead_host, CrashKind::kPowerLoss); },
      AccessFilter::kMutation);
  client.execute(make_rename(scenario.second_directory, "n1", scenario.second_directory, "n2"));
  return [&] { cluster.fence_records(&dead_host.process, scenario.victim_host.process); };
}

Scenario::Action prepare_rejoin(Scenario& scenario) {
  scenario.victim.close_handles();
  return [&scenario] {
    scenario.cluster.leave_host(scenario.victim_host);
    std::ignore = scenario.cluster.join_host(scenario.victim_host);
  };
}

std::map<std::string, Operation> list_single_operations(const ScenarioTree& tree) {
  const InodeNumber first = tree.first_directory;
  const InodeNumber second = tree.second_directory;
  const InodeNumber file = tree.file;
  const OperationId handle = tree.file_handle;
  const Payload small = Scenario::kSmallPayload;
  return {
      {"Create", make_create(first, "n3")},
      {"CreateInBaseDirectory", make_create(kBaseDirectory, "n3")},
      {"MakeDirectory", make_operation(kMakeDirectory, first, "n3")},
      {"MakeSymlink", {.kind = kMakeSymlink, .inode = first, .name = "n3", .payload = small}},
      {"Link", {.kind = kLink, .inode = file, .target_parent = second, .target_name = "n3"}},
      {"Unlink", make_operation(kUnlink, first, "n1")},
      {"UnlinkBaseFile", make_operation(kUnlink, kBaseDirectory, "n0")},
      {"RemoveDirectory", make_operation(kRemoveDirectory, first, "n2")},
      {"Rename", make_rename(first, "n1", first, "n3")},
      {"RenameOverFile", make_rename(first, "n1", second, "n0")},
      {"RenameOverDirectory", make_rename(kRootInode, "n7", first, "n2")},
      {"RenameBaseDirectory", make_rename(kRootInode, "n1", second, "n3")},
      {"Exchange", make_rename(first, "n2", second, "n0", RenameMode::kExchange)},
      {"Pin", make_operation(kPin, first)},
      {"CreateCacheTree", make_cache_tree_creation(tree)},
      {"CreateUnnamedFile", make_operation(kCreateUnnamedFile, first)},
      {"Lookup", make_operation(kLookup, first, "n1")},
      {"OpenPath", make_path_operation(kOpenPath, {"n6", "n1"})},
      {"ReadPath", make_path_operation(kReadPath, {"n6", "n1"})},
      {"List", make_operation(kList, first)},
      {"Write", make_transfer(kWrite, handle, 50, kLargePayload)},
      {"Append", make_transfer(kAppend, handle, 0, small)},
      {"PunchHole", make_transfer(kPunchHole, handle, 50, {.length = 4 * kBlockSize})},
      {"Allocate", make_transfer(kAllocate, handle, Scenario::kFileSize, small)},
      {"Read", make_transfer(kRead, handle, 0, {.length = Scenario::kFileSize})},
      {"Truncate", make_update(file, {.size = 50})},
      {"OpenWithTruncation", {.kind = kOpen, .inode = file, .flags = O_RDWR | O_TRUNC}},
      {"Touch", make_update(file, {.access_time = 1, .modify_time = 2})},
      {"ChmodFile", make_update(file, {.mode = 0600})},
      {"ChmodDirectory", make_update(first, {.mode = 0700})},
      {"TouchDirectory", make_update(first, {.modify_time = 2})},
      {"SetExtendedAttribute", {.kind = kSetExtendedAttribute, .inode = file, .payload = small}},
      {"Lock", make_exclusive_lock(handle)},
  };
}

// The empty directory becomes a cache tree before `make_action` is called.
Scenario::Preparation prepare_cache_tree(const std::function<Operation(Scenario&)>& make_action) {
  return [make_action](Scenario& scenario) {
    scenario.execute_checked(scenario.victim,
                             make_operation(kCreateCacheTree, scenario.empty_directory));
    return scenario.make_victim_action(make_action(scenario));
  };
}

std::vector<CrashCase> list_cache_tree_cases() {
  return {
      {"RenameIntoCacheTree", prepare_cache_tree([](Scenario& scenario) {
         return make_rename(scenario.first_directory, "n0", scenario.empty_directory, "n0");
       })},
      {"RemoveCacheTree", prepare_cache_tree([](Scenario& scenario) {
         return make_operation(kRemoveDirectory, scenario.first_directory, "n2");
       })},
      {"PublishFile", prepare_cache_tree([](Scenario& scenario) {
         return Operation{.kind = kPublishFile,
                          .inode = scenario.empty_directory,
                          .name = "n0",
                          .payload = kLargePayload};
       })},
      {"PublishHandle", prepare_cache_tree([](Scenario& scenario) {
         scenario.execute_checked(scenario.victim,
                                  make_operation(kPublishFile, scenario.empty_directory, "n0"));
         return make_publication(scenario.create_unnamed_file(scenario.victim),
                                 scenario.empty_directory, "n0");
       })},
  };
}

std::vector<CrashCase> list_crash_cases() {
  std::vector<CrashCase> cases = {{"OpenOrphan", prepare_orphan_open},
                                  {"WriteBaseFile", prepare_base_write},
                                  {"RemoveExtendedAttribute", prepare_attribute_removal},
                                  {"Reclaim", prepare_reclamation},
                                  {"Recover", prepare_recovery},
                                  {"LeaveAndJoin", prepare_rejoin}};
  for (const auto& named_operation : list_single_operations({})) {
    cases.push_back({named_operation.first, [name = named_operation.first](Scenario& scenario) {
                       return scenario.make_victim_action(
                           list_single_operations(scenario).at(name));
                     }});
  }
  std::ranges::move(list_cache_tree_cases(), std::back_inserter(cases));
  return cases;
}

// The survivor repeats the victim's operation, and reads the tree.
void run_conflicting_operations(Scenario& scenario) {
  const History& history = scenario.cluster.get_history();
  Client& client = scenario.survivor;
  const size_t first_own_index = history.size();
  if (scenario.first_action_index < first_own_index) {
    Operation operation = history[scenario.first_action_index].operation;
    if (operation.handle != kNoHandle) {
      Operation open = make_operation(kOpen, operation.inode);
      if (operation.kind == kPublishHandle) open.flags = O_RDONLY;
      operation.handle = scenario.execute_checked(client, open).id;
    }
    if (operation.kind < kExpireHost) client.execute(operation);
  }
  read_tree(client, kRootInode);
  client.close_handles();
  for (size_t index = first_own_index; index < history.size(); ++index) {
    EXPECT_NE(history[index].outcome.error, ENOSPC) << format_call(history[index]);
  }
}

enum class Fault : uint8_t {
  kCrash,
  kPause,               // The victim expires, and resumes after all free blocks have been reused.
  kPauseWithConflicts,  // The survivor also repeats its operation and deletes every name.
};

class CrashPointTest : public testing::TestWithParam<std::tuple<CrashCase, bool>> {
 protected:
  // Sets `is_stopped_` unless the action ends before the access with `access_index`.
  Result<Statistics> run_crash_point(Fault fault, uint64_t access_index) {
    Scenario scenario(std::get<1>(GetParam()));
    Cluster& cluster = scenario.cluster;
    is_stopped_ = scenario.run_victim(std::get<0>(GetParam()).prepare, access_index, [&] {
      if (fault == Fault::kCrash) return cluster.crash_host(scenario.victim_host, CrashKind::kKill);
      scenario.victim_host.process.pause();
    });
    scenario.run_as_survivor([&] {
      if (fault != Fault::kPause) run_conflicting_operations(scenario);
      // An operation on a distributed directory does its work in each partition.
      max_access_count_ =
          std::max(max_access_count_, scenario.survivor.get_max_access_count() /
                                          cluster.get_layout().get_partition_count());
      cluster.get_simulator().set_clock_frozen(false);
      // The second lease passes with the victim already expired.
      for (int count = 0; count < 2; ++count) cluster.expire_other_hosts(scenario.survivor_host);
      if (fault == Fault::kPauseWithConflicts) remove_tree(cluster, scenario.survivor, kRootInode);
      cluster.reclaim_space(scenario.survivor_host);
      fill_data_heap(scenario.survivor);
    });
    return scenario.finish_scenario();
  }

  bool is_stopped_ = true;
  uint64_t max_access_count_ = 0;
};

TEST_P(CrashPointTest, OtherHostProceeds) {
  uint64_t access_index = 0;
  for (; is_stopped_; access_index += kSamplingPeriod * get_partitioned_sampling_period()) {
    for (const Fault fault : {Fault::kCrash, Fault::kPause, Fault::kPauseWithConflicts}) {
      const Result<Statistics> result = run_crash_point(fault, access_index);
      ASSERT_TRUE(result) << "fault " << static_cast<int>(fault) << " before access "
                          << access_index << ": " << describe_error(result.error());
    }
  }
  const uint64_t crash_point_count =
      access_index / kSamplingPeriod / get_partitioned_sampling_period() - 1;
  EXPECT_GT(crash_point_count, 0U);
  EXPECT_LE(max_access_count_, kMaxAccessesPerOperation);
  fmt::print("{} crash points; at most {} accesses per operation of the other host\n",
             crash_point_count, max_access_count_);
}

INSTANTIATE_TEST_SUITE_P(Simulation, CrashPointTest,
                         testing::Combine(testing::ValuesIn(list_crash_cases()), testing::Bool()),
                         [](const auto& info) {
                           return std::get<0>(info.param).name +
                                  (std::get<1>(info.param) ? "Remote" : "Mapped");
                         });

using OutagePointTest = testing::TestWithParam<CrashCase>;

// The victim's next call touches none of the words of its action, which must be final afterwards.
TEST_P(OutagePointTest, TimedOutChangePrecedesTheNextCall) {
  bool is_stopped = true;
  for (uint64_t access_index = 0; is_stopped;
       access_index += kSamplingPeriod * get_partitioned_sampling_period()) {
    Scenario scenario(true);
    Host& host = scenario.victim_host;
    scenario.run_victim(GetParam().prepare, access_index, [&] {
      // The next random numbers decide how much of the batch still arrives. Every scenario has the
      // same seed, so without this they would all choose the same length.
      for (uint64_t count = 0; count < access_index; ++count)
        scenario.cluster.get_random().generate_below(2);
      host.process.begin_outage();
    });
    is_stopped = host.process.has_outage();
    host.process.end_outage();
    if (host.file_system) scenario.victim.execute(make_operation(kGetAttributes, kRootInode));
    scenario.run_as_survivor([&] { read_tree(scenario.survivor, kRootInode); });
    if (host.file_system) {
      fill_data_heap(scenario.victim);
      // Maintenance must recover a record that the action has abandoned, without an operator.
      for (int count = 0; count < 3; ++count) scenario.cluster.run_maintenance(host);
      host.may_have_abandoned_record = false;
    }
    const Result<Statistics> result = scenario.finish_scenario();
    ASSERT_TRUE(result) << "before access " << access_index << ": "
                        << describe_error(result.error());
  }
}

INSTANTIATE_TEST_SUITE_P(Simulation, OutagePointTest, testing::ValuesIn(list_crash_cases()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace poolfs::simulation
