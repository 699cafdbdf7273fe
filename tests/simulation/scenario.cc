#include "simulation/scenario.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdlib>

#include "fs/transfer_support.h"
#include "simulation/cluster/final_check.h"

namespace poolfs::simulation {

using enum OperationKind;

Partitioning get_default_partitioning() {
  const char* name = std::getenv("POOLFS_SIMULATION_PARTITIONS");
  if (name == nullptr) return Partitioning::kNone;
  return name == std::string_view("random") ? Partitioning::kRandom : Partitioning::kDistributed;
}

Scenario::Scenario(bool is_remote, uint32_t max_hosts, uint32_t workers_per_host,
                   uint32_t retained_name_count, uint32_t bucket_count, Partitioning partitioning)
    : cluster(
          {.simulator = {.is_remote = is_remote, .is_clock_frozen = true},
           .format = {.max_hosts = max_hosts,
                      .lease = kLeaseTicks * kTickInterval,
                      .partition_count = is_remote && partitioning != Partitioning::kNone ? 3U : 1U,
                      .workers_per_host = workers_per_host,
                      .hazard_slots_per_host = 16,
                      .removal_log_capacity = 2,
                      .fingerprint_bits = 2,
                      .extent_fanout = 4,
                      .bucket_count = bucket_count,
                      .record_count = 256 + retained_name_count,
                      .word_line_count = 128,
                      .listing_page_count = 128 + retained_name_count / kNamesPerListingPage,
                      .data_block_count = 128,
                      .image_stripe_size = kBlockSize,
                      .places_inodes_at_random = partitioning == Partitioning::kRandom},
           .has_base_content = true}) {
  cluster.report_error(cluster.join_host(survivor_host));
  cluster.report_error(cluster.join_host(victim_host));
  create_tree(partitioning);
}

void Scenario::create_tree(Partitioning partitioning) {
  const auto create_directory = [&](InodeNumber parent, const char* name) {
    return execute_checked(victim, make_operation(kMakeDirectory, parent, name))
        .outcome.attributes.inode;
  };
  first_directory = create_directory(kRootInode, "n6");
  second_directory = create_directory(kRootInode, "n7");
  empty_directory = create_directory(first_directory, "n2");
  if (partitioning == Partitioning::kDistributed) {
    for (const InodeNumber directory : {empty_directory, second_directory})
      cluster.report_error(
          TransferSupport::distribute_path(*victim_host.file_system, {}, directory));
  }
  for (const Operation& create :
       {make_create(first_directory, "n1"), make_create(second_directory, "n0")}) {
    const OperationId handle = execute_checked(victim, create).id;
    execute_checked(victim, make_transfer(kWrite, handle, 0, kSmallPayload));
    victim.close_handle(handle);
  }
  const HistoryEntry& open = execute_checked(victim, make_create(first_directory, "n0"));
  file = open.outcome.attributes.inode;
  file_handle = open.id;
  for (uint32_t offset = 0; offset < kFileSize; offset += 2 * kBlockSize) {
    execute_checked(victim, make_transfer(kWrite, file_handle, offset,
                                          {.source_offset = offset, .length = kBlockSize}));
  }
}

bool Scenario::run_victim(const Preparation& prepare, uint64_t access_index, Action stop) {
  Process& process = victim_host.process;
  const Action action = prepare(*this);
  first_action_index = cluster.get_history().size();
  process.call_before_access(access_index, std::move(stop));
  process.spawn_fiber([&process, action] {
    action();
    process.call_before_access(0, nullptr);
  });
  cluster.run_fibers();
  return process.is_paused() || process.has_crashed();
}

void Scenario::run_as_survivor(Action action) {
  survivor_host.process.spawn_fiber(std::move(action));
  cluster.run_fibers();
}

Result<Statistics> Scenario::finish_scenario() {
  victim_host.process.resume();
  cluster.run_fibers();
  for (const auto& [handle, open_file] : survivor.get_handles()) {
    survivor.execute(make_transfer(kRead, handle, 0, {.length = kFileSize}));
  }
  survivor.close_handles();
  victim.close_handles();
  for (Host& host : cluster.get_hosts()) cluster.leave_host(host);
  return finish_simulation(cluster);
}

const HistoryEntry& Scenario::execute_checked(Client& client, Operation operation) {
  const HistoryEntry& entry = client.execute(std::move(operation));
  if (entry.outcome.error != 0)
    cluster.report_failure(format_call(entry) + " -> " + format_outcome(entry));
  return entry;
}

OperationId Scenario::create_unnamed_file(Client& client) {
  const OperationId handle =
      execute_checked(client, make_operation(kCreateUnnamedFile, first_directory)).id;
  execute_checked(client, make_transfer(kAppend, handle, 0, kSmallPayload));
  return handle;
}

Scenario::Action Scenario::make_victim_action(Operation operation) {
  return [this, operation = std::move(operation)] { victim.execute(operation); };
}

Operation make_operation(OperationKind kind, InodeNumber inode, std::string name) {
  return {
      .kind = kind, .inode = inode, .name = std::move(name), .flags = O_RDWR, .mode = ACCESSPERMS};
}

Operation make_path_operation(OperationKind kind, std::vector<std::string> path) {
  return {.kind = kind,
          .inode = kRootInode,
          .path = std::move(path),
          .payload = {.length = Scenario::kFileSize}};
}

Operation make_create(InodeNumber parent, std::string name) {
  Operation operation = make_operation(kOpenAt, parent, std::move(name));
  operation.flags |= O_CREAT | O_EXCL;
  // The change of an executable writes one more word, which would hide a missing guard. So CTest
  // runs each scripted test with and without execute bits.
  if (std::getenv("POOLFS_SIMULATION_EXECUTABLES") == nullptr) operation.mode = DEFFILEMODE;
  return operation;
}

Operation make_rename(InodeNumber source_parent, std::string source_name, InodeNumber target_parent,
                      std::string target_name, RenameMode mode) {
  return {.kind = kRename,
          .inode = source_parent,
          .name = std::move(source_name),
          .target_parent = target_parent,
          .target_name = std::move(target_name),
          .rename_mode = mode};
}

Operation make_cache_tree_creation(const ScenarioTree& tree) {
  return {.kind = kCreateCacheTree,
          .inode = tree.first_directory,
          .subdirectories = {{tree.first_directory, "n2"},
                             {tree.first_directory, "n3"},
                             {tree.empty_directory, "n3"}}};
}

Operation make_publication(OperationId handle, InodeNumber parent, std::string name) {
  return {.kind = kPublishHandle,
          .target_parent = parent,
          .target_name = std::move(name),
          .handle = handle};
}

Operation make_update(InodeNumber inode, const AttributeUpdate& update) {
  return {.kind = kSetAttributes, .inode = inode, .update = update};
}

Operation make_transfer(OperationKind kind, OperationId handle, uint64_t offset, Payload payload) {
  return {.kind = kind, .handle = handle, .offset = offset, .payload = payload};
}

Operation make_exclusive_lock(OperationId handle) {
  return {.kind = kSetLock, .handle = handle, .lock_type = LockType::kExclusive};
}

}  // namespace poolfs::simulation
