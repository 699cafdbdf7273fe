// What the tests share that stop a host at every pool access of one scripted action.
#pragma once

#include <functional>

#include "simulation/cluster/client.h"

namespace poolfs::simulation {

// The tree that a scenario adds to the base image.
struct ScenarioTree {
  InodeNumber first_directory{};        // /n6, which also has the small file n1.
  InodeNumber second_directory{};       // /n7, which has the small file n0.
  InodeNumber empty_directory{};        // /n6/n2
  InodeNumber file{};                   // /n6/n0, with an extent tree of two levels.
  OperationId file_handle = kNoHandle;  // The victim's.
};

enum class Partitioning : uint8_t {
  kNone,
  kDistributed,  // Three partitions, and every directory of the ScenarioTree is distributed.
  kRandom,       // Three partitions, with FormatOptions::places_inodes_at_random.
};

// POOLFS_SIMULATION_PARTITIONS=distributed or =random selects that for every remote scenario.
Partitioning get_default_partitioning();

// An operation makes several times as many accesses in a partitioned pool, so the tests then stop
// at one in this many.
inline uint64_t get_partitioned_sampling_period() {
  return get_default_partitioning() == Partitioning::kNone ? 1 : 11;
}

// Two hosts: a victim that is stopped, and a survivor.
class Scenario : public ScenarioTree {
 public:
  using Action = std::function<void()>;
  // Makes any further preparation, and returns the victim's action.
  using Preparation = std::function<Action(Scenario&)>;

  static constexpr uint32_t kDefaultBucketCount = 16;
  static constexpr uint32_t kFileSize = 11 * kBlockSize;
  static constexpr Payload kSmallPayload{.source_offset = 1, .length = 100};

  // The clock is frozen. The pool gets additional space for `retained_name_count` copies of names.
  explicit Scenario(bool is_remote, uint32_t max_hosts = 3, uint32_t workers_per_host = 1,
                    uint32_t retained_name_count = 0, uint32_t bucket_count = kDefaultBucketCount,
                    Partitioning partitioning = get_default_partitioning());

  // Runs the action, and calls `stop` before its access with `access_index`. Returns false if the
  // action has no such access.
  bool run_victim(const Preparation& prepare, uint64_t access_index, Action stop);
  void run_as_survivor(Action action);
  // Resumes the victim, lets the survivor read its open files, and makes the final checks.
  Result<Statistics> finish_scenario();

  // Reports a failure unless the operation succeeds.
  const HistoryEntry& execute_checked(Client& client, Operation operation);
  // Returns the handle of an unnamed file with content.
  OperationId create_unnamed_file(Client& client);
  Action make_victim_action(Operation operation);

  Cluster cluster;
  Host& survivor_host = cluster.add_host();
  Host& victim_host = cluster.add_host();
  Client survivor{cluster, survivor_host};
  Client victim{cluster, victim_host};
  size_t first_action_index = 0;  // In the history.

 private:
  void create_tree(Partitioning partitioning);
};

Operation make_operation(OperationKind kind, InodeNumber inode, std::string name = "");
// `path` starts at the root.
Operation make_path_operation(OperationKind kind, std::vector<std::string> path);
Operation make_create(InodeNumber parent, std::string name);
Operation make_rename(InodeNumber source_parent, std::string source_name, InodeNumber target_parent,
                      std::string target_name, RenameMode mode = RenameMode::kReplace);
// For /n6. Besides n2, it may get the directories n3 and n2/n3 meanwhile.
Operation make_cache_tree_creation(const ScenarioTree& tree);
Operation make_publication(OperationId handle, InodeNumber parent, std::string name);
Operation make_update(InodeNumber inode, const AttributeUpdate& update);
Operation make_transfer(OperationKind kind, OperationId handle, uint64_t offset, Payload payload);
Operation make_exclusive_lock(OperationId handle);

}  // namespace poolfs::simulation
