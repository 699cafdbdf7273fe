// The *machine table* names the machines that have each partition's replicas. Every server of
// `serve --machines` keeps a copy. See journal/servers/machine-table.md.
//
// The table only says where replicas belong. Which files are current follows from the rules of
// docs/internals/replication.md, so an outdated table can delay a move, but cannot lose a change.
#pragma once

#include <array>
#include <optional>

#include "pool/pool_url.h"

namespace poolfs {

struct ReplicaSite {
  std::string machine;      // HOST:PORT.
  uint32_t file_index = 0;  // Also the offset of the replica's port from the machine's port.

  auto operator<=>(const ReplicaSite&) const = default;
  std::string get_address() const;
};

struct PartitionAssignment {
  uint32_t version = 0;                 // Odd during a move.
  std::array<ReplicaSite, 2> replicas;  // The first one prefers the primary role.
  // Of the latest move: `replicas[target_index]` replaces `source`.
  uint32_t target_index = 0;
  std::optional<ReplicaSite> source{};

  auto operator<=>(const PartitionAssignment&) const = default;
  bool is_moving() const { return version % 2 == 1; }
  // The replicas, and during a move also its source.
  std::vector<ReplicaSite> list_sites() const;
  MemberAddresses list_addresses() const;
};

struct MachineTable {
  // 0 until a command has recorded the table. Until then, `--machines` determines the placement.
  uint64_t pool_id = 0;
  // A moved replica of partition P has this file index plus P. So no address ever serves another
  // partition than the one that a host remembers.
  uint32_t first_moved_file_index = 0;
  std::vector<PartitionAssignment> partitions{};

  bool operator==(const MachineTable&) const = default;
  bool is_recorded() const { return pool_id != 0; }
  // Rises with each change of an assignment.
  uint64_t get_version() const;
  // The machines of all sites, sorted.
  std::vector<std::string> list_machines() const;
  std::vector<MemberAddresses> list_members() const;
  // Keeps the later assignment of each partition, so the order of merges does not matter. Ignores a
  // table that is not recorded. Fails with EXDEV for a table of another pool.
  Result<void> merge_table(const MachineTable& other);
};

// Returns the placement of a new pool. Each of `machines` is HOST or HOST:PORT.
Result<MachineTable> make_initial_table(const std::vector<std::string>& machines,
                                        size_t partition_count);

// The text has one line for each partition, and ends with its checksum.
std::string encode_machine_table(const MachineTable& table);
Result<MachineTable> decode_machine_table(const std::string& text);

}  // namespace poolfs
