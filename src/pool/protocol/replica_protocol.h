// The messages that a host exchanges with the replicas of a member. See
// docs/internals/replication.md.
#pragma once

#include <string>

#include "pool/integrity/content_checksum.h"
#include "pool/integrity/replica_record.h"
#include "pool/level.h"
#include "pool/protocol/wire_format.h"

namespace poolfs {

// Set in the epoch of a replica's ServerHello.
inline constexpr uint64_t kReplicaEpochFlag = uint64_t{1} << 63;
inline constexpr size_t kMaxControlBodySize = 4096;
// Exceeds a jumbo frame, so a message with this much padding needs the largest packets of its path.
inline constexpr size_t kProbeSize = size_t{9} << 10;
// Of a server without --machines.
inline constexpr uint8_t kNoFileIndex = UINT8_MAX;

enum class ReplicaRole : uint8_t {
  kUnassigned,  // Has no ticket: it has just started, or has withdrawn.
  kJoining,     // Receives a log, and has no ticket yet.
  kBackup,
  kCandidate,  // A backup that has closed its log, and claims its ticket.
  kPrimary,
  kSuspended,     // A former primary, which has lost its ticket or is handing over.
  kUnreplicated,  // A server that was started without a peer.
};

// Why a backup asks for the primary's role. Level 1 takes kProbesLost for kHostsCutOff.
enum class HandoverReason : uint8_t { kNone, kHostsCutOff, kMove, kProbesLost };

// What a replica has found about the speed of its partner.
enum class PartnerState : uint32_t {
  kNormal,
  kSlow,        // Its replies are late.
  kSuspect,     // Neither an overload nor this replica's network explains that.
  kExcludable,  // It has stayed suspect.
  kExcluded,    // This replica serves alone, and begins no join until the partner is fast again.
};

// Zero while a replica has no file.
struct MemberIdentity {
  uint64_t pool_id = 0;
  uint64_t file_size = 0;  // Before any growth.
  uint32_t member_index = 0;
  uint16_t member_count = 0;
  uint16_t is_partitioned = 0;

  bool operator==(const MemberIdentity&) const = default;
  bool is_known() const { return file_size != 0; }
};

// A replica of the same member appends its own address. The reply to a padded request is padded.
struct StatusRequest {
  uint64_t message_size = sizeof(StatusRequest);
  uint64_t request_id = 0;  // Of a replica: its `state_id`.
  uint64_t process_id = 0;  // 0 from a host.
  uint64_t is_stalled = 0;  // Of a host: its calls wait for the primary.
  // From level 2 on. Of a host: its large packets reach this backup, and not the primary.
  uint64_t has_lost_probes = 0;
};

struct ReplicaStatusFields {
  uint64_t message_size = sizeof(ReplicaStatusFields);
  uint64_t highest_level = get_highest_level();
  uint64_t request_id = 0;
  uint64_t process_id = 0;  // Random, and the run ID of the process's arbiter.
  uint64_t state_id = 0;    // Random, and new with each change of the role.
  MemberIdentity identity{};
  ReplicaRecord record{};
  ReplicaRole role = ReplicaRole::kUnassigned;
  HandoverReason handover_reason = HandoverReason::kNone;
  uint8_t is_claiming = 0;
  uint8_t has_valid_ticket = 0;  // Its log is open, and the ticket's arbiter answers.
  uint16_t failover_count = 0;   // How often this process became sole while it had a ticket.
  ChecksumState checksum_state = ChecksumState::kVerified;  // Differs only before the first role.
  uint8_t file_index = kNoFileIndex;                        // As in ReplicaLocation.
  // Of a primary: its open logs, or 0.
  uint64_t backup_log_id = 0;
  uint64_t join_log_id = 0;
  // Of the target of the latest join: the bytes that equal the primary's, and those it received.
  uint64_t synchronized_bytes = 0;
  uint64_t copied_bytes = 0;
  uint64_t is_retired = 0;  // A move has replaced this file's replica. It may be a spare since.
  uint64_t expected_checksum = 0;   // Of the file's undamaged content.
  uint64_t damaged_page_count = 0;  // Found, and not repaired yet.
  // Another program has changed or replaced the file since its server stopped. 0 after a role.
  uint64_t is_restored = 0;
  uint64_t partner_process_id = 0;
  PartnerState partner_state = PartnerState::kNormal;
  uint32_t is_overloaded = 0;  // Requests queue in this server, although it runs without stalls.
  uint64_t active_level = 0;   // Of the pool, if the file is a complete copy of member 0.
  // From level 1 on.
  uint64_t poller_count = 0;       // The open connections that have requested a status.
  uint64_t descriptor_budget = 0;  // This replica's share of its process's limit. 0 is unknown.
  uint64_t table_version = 0;      // Of the machine table that this replica follows.
  uint64_t is_leaving = 0;  // That table does not have this replica, or has it as a move's source.
  uint64_t is_durable = 0;  // See docs/operations/durability.md.
  // Of a complete file of kUnassigned: 1 more than the latest position of its batch history.
  uint64_t history_end = 0;     // 0 is unknown.
  uint64_t allocated_size = 0;  // Of the file, which `poolfs grow` extends first.
  uint64_t required_size = 0;   // The part of the file that hosts may use. See pool/size_word.h.
  // Only in the reply to a GrowthRequest: the errno of an extension since the previous reply, or 0.
  uint64_t growth_error_code = 0;
  // From level 2 on.
  uint64_t is_staging = 0;  // It is joining, and its file still has its earlier, complete content.
  // Its record is from the end of a move, and it serves once both backups have withdrawn (rule 8).
  uint64_t awaits_withdrawals = 0;
  // The highest level that this server shares with each --arbiter, or 0 if one does not answer.
  uint64_t arbiter_level = kMaxLevel;
  // Only in the reply to a host. The claim waits until that sends another request on the same
  // connection (rule 4). Both messages are padded.
  uint64_t is_claim_deferred = 0;

  uint64_t get_allocated_size() const { return std::max(allocated_size, identity.file_size); }
  uint64_t get_required_size() const { return std::max(required_size, identity.file_size); }
  bool is_serving() const { return role == ReplicaRole::kPrimary && is_claiming == 0; }
  // It neither serves nor receives a log.
  bool is_idle() const {
    return role == ReplicaRole::kUnassigned || role == ReplicaRole::kSuspended || is_claiming != 0;
  }
  bool can_accept_log() const { return record.state <= FileState::kSole && is_idle(); }
  // True if a restore may have erased a promotion, which raises a term without the partner (rule
  // 14). A sole file still outranks an incomplete one, which counts as restored if it is new.
  bool is_history_uncertain(const ReplicaStatusFields& partner) const {
    return is_restored != 0 || (partner.is_restored != 0 &&
                                (record.state != FileState::kSole || partner.record.is_complete()));
  }
  // Only such a replica replaces one that works. The replaced one is complete, and stays a spare.
  bool is_newcomer() const {
    return role == ReplicaRole::kUnassigned && record.state == FileState::kIncomplete;
  }
};

// A connection that has requested a status also gets a kAnnouncement with each new peer address.
struct ReplicaStatus : ReplicaStatusFields {
  std::vector<std::string> peer_addresses{};  // Of the other replicas that answer this one.
};

// The answer to a promotion is a status.
struct Promotion {
  uint64_t state_id = 0;
  uint64_t max_term = 0;  // Of all replicas that the operator has reached.
};

// Makes a replica extend its file in the background. A primary raises its size word if the targets
// of its logs and its own file have the size. The answer is a status.
struct GrowthRequest {
  uint64_t file_size = 0;
};

inline constexpr uint64_t kScrubSegmentSize = uint64_t{4} << 20;

enum class ScrubMode : uint64_t {
  kCount,   // Changes nothing.
  kRepair,  // Starts the repair of each damaged page.
  // Like kRepair. A primary also takes a page for intact if hosts verify all of its bytes, and the
  // backup has no intact copy.
  kAccept,
};

// Several may be sent at once.
struct ScrubRequest {
  uint64_t segment_index = 0;
  ScrubMode mode = ScrubMode::kCount;
};

struct ScrubReply {
  uint64_t damaged_page_count = 0;  // Includes the other two.
  uint64_t pending_page_count = 0;  // Their repair has not ended.
  uint64_t accepted_page_count = 0;
};

// Takes the place of the result of a request that uses a damaged page. No operation of the request
// has had an effect. It follows as many bytes of bulk data as the result would.
struct BatchRefusal {
  PoolOffset page_offset{};
  uint64_t is_final = 0;  // With 0, the page is being repaired, and the host repeats the request.
};

// Precedes the operations of a kRoutedBatch. If `log_id` is the primary's log to its backup, the
// result is sent at once, and is valid only with the backup's answers:
// - kLoggedResult needs kApplied.
// - kCleanResult, for a batch that read only acknowledged bytes and cannot write, needs kCurrent in
//   answer to a query that the host sent after its call began.
//
// A busy primary ignores the route. Its kBusyResult is valid by itself, like a kBatchResult, and
// asks the host to send no route and no query until the next kBatchResult.
struct BackupRoute {
  uint64_t log_id = 0;
  uint64_t subscriber_id = 0;  // The ID of the host's connection to the backup.
};

// The body of a kBackupQuery is a log ID.
enum class BackupAnswer : uint8_t { kObsolete, kCurrent, kApplied };

ByteBuffer encode_status_request(const StatusRequest& request, bool is_padded);
ByteBuffer encode_status(const ReplicaStatus& status, bool is_padded = false);
Result<ReplicaStatus> decode_status(const Frame& frame);

const char* get_role_name(ReplicaRole role);
const char* get_file_state_name(FileState state);

// Fails with EINVAL, and names the difference, unless the server with `status` is a replica of the
// member `expected`. An unknown identity matches every other.
Result<void> check_same_member(const MemberIdentity& expected, const ReplicaStatusFields& status);

}  // namespace poolfs
