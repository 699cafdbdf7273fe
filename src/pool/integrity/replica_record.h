// What a replica's file remembers of its role. The record is local to the file, like the dirty
// flag.
#pragma once

#include "pool/mapped/pool_memory.h"

namespace poolfs {

inline constexpr PoolOffset kReplicaRecordOffset{2080};
// A promoted file outranks every term that an unreachable replica can have reached alone.
inline constexpr uint32_t kPromotionTermIncrement = 1 << 12;
// The `log_id` of a former replica between `fsck --accept` and its first use.
inline constexpr uint64_t kUnusedAcceptedLogId = 1;

enum class FileState : uint32_t {
  kUnreplicated,  // A pool that has never had a role, or has been accepted since.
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
  bool is_accepted_and_unused() const {
    return state == FileState::kUnreplicated && log_id == kUnusedAcceptedLogId;
  }
  // True if the file has been used alone since it was accepted, and has every change that
  // `partner` had confirmed.
  bool supersedes_partner(const ReplicaRecord& partner) const {
    return state == FileState::kUnreplicated && !is_accepted_and_unused() && partner_id != 0 &&
           partner.replica_id == partner_id && partner.term + kPromotionTermIncrement <= term;
  }
};
static_assert(sizeof(ReplicaRecord) == 32 && offsetof(ReplicaRecord, replica_id) == 16);

// Returns a zero record if `memory` ends before it, and one with kDamaged if its check code is
// wrong.
ReplicaRecord load_replica_record(const PoolMemory& memory);
// The first three fields change atomically, and last.
void store_replica_record(const PoolMemory& memory, const ReplicaRecord& record);

// True if a move has replaced the file's replica. Later records keep that, until an acceptance.
bool is_replica_retired(const PoolMemory& memory);
void record_retirement(const PoolMemory& memory, const ReplicaRecord& record);

// Makes a replica's file a pool of its own. The term and the IDs stay, so that the file can still
// be compared with its former partner. A file that `is_torn` may lack changes of its own term,
// and forgets its partner, so that it supersedes none.
void record_acceptance(const PoolMemory& memory, bool is_torn);
// Must precede the first store of a mount or of a server without a peer. It promotes an accepted
// file, which may then have the only copy of a change.
void record_unreplicated_use(const PoolMemory& memory);

}  // namespace poolfs
