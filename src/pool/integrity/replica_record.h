// What a replica's file remembers of its role. The record is local to the file, like the dirty
// flag.
#pragma once

#include "pool/mapped/pool_memory.h"

namespace poolfs {

inline constexpr PoolOffset kReplicaRecordOffset{2080};

enum class FileState : uint32_t {
  kUnreplicated,  // A pool that has never had a role.
  kIncomplete,    // The target of a join that has not ended.
  kBackup,
  kPaired,  // Of a primary whose backup may have taken over.
  kSole,    // Of a primary that needed nobody else.
  // A server does not map a file in these two states.
  kAbsent,
  kDamaged,
};

struct ReplicaRecord {
  FileState state = FileState::kUnreplicated;
  uint32_t term = 0;    // Rises whenever a replica of the member becomes sole.
  uint64_t log_id = 0;  // The latest log that the file received, or sent with a ticket. 0 if sole.
  uint64_t replica_id = 0;
  uint64_t partner_id = 0;

  bool is_complete() const { return state != FileState::kIncomplete && state <= FileState::kSole; }
};
static_assert(sizeof(ReplicaRecord) == 32 && offsetof(ReplicaRecord, replica_id) == 16);

// Returns a zero record if `memory` ends before it.
ReplicaRecord load_replica_record(const PoolMemory& memory);
// The first three fields change atomically, and last.
void store_replica_record(const PoolMemory& memory, const ReplicaRecord& record);

}  // namespace poolfs
