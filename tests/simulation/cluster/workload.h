#pragma once

#include "simulation/cluster/client.h"
#include "simulation/cluster/known_tree.h"

namespace poolfs::simulation {

// Generates random operations for all clients of a cluster. Each seed enables its own subset of
// operations and sizes (swarm testing: Groce et al., 2012), so that the few enabled ones collide.
class Workload {
 public:
  // `uses_paths` adds whole paths and deferred releases, and with cache trees also pins.
  Workload(Cluster& cluster, bool uses_cache_trees, bool uses_paths);

  // Creates some directories and `file_count` files, ignoring errors.
  void populate_pool(Client& client, size_t file_count);
  const HistoryEntry& run_random_operation(Client& client);

 private:
  Operation generate_operation(OperationKind kind);
  Operation generate_handle_operation(Client& client, OperationKind kind);
  void generate_path(Operation& operation);
  AttributeUpdate generate_update(bool is_directory);
  Payload generate_payload();
  uint64_t generate_offset();
  uint32_t generate_mode(bool is_directory);
  const std::string& choose_name();
  InodeNumber choose_subject(bool prefers_directory);
  KnownTree::Binding choose_location(bool prefers_existing_name);
  const HistoryEntry& execute_operation(Client& client, const Operation& operation);

  Cluster& cluster_;
  Random random_;
  std::vector<OperationKind> weighted_kinds_;
  size_t name_count_;
  uint32_t max_write_size_;
  uint64_t max_file_offset_;
  bool uses_permissions_;
  bool uses_whole_blocks_;
  uint64_t interrupt_period_;
  bool uses_cache_trees_;
  bool uses_paths_;
  std::vector<InodeNumber> pinned_directories_;
  KnownTree tree_{random_};
  std::vector<const Operation*> operations_in_flight_;
  std::map<InodeNumber, UnlinkCondition> conditions_;
};

}  // namespace poolfs::simulation
