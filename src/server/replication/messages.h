// The messages between servers, besides the status of pool/protocol/replica_protocol.h.
#pragma once

#include "pool/protocol/replica_protocol.h"

namespace poolfs {

struct TicketId {
  uint64_t run_id = 0;  // Of the arbiter.
  uint64_t number = 0;

  bool operator==(const TicketId&) const = default;
};

// The body of a kLogTicket is a TicketRecord and the arbiter's address.
struct Ticket {
  TicketId id;
  std::string arbiter_address;
};

struct TicketRecord {
  uint64_t message_size = sizeof(TicketRecord);
  TicketId id;
  uint64_t term = 0;
};

// Without a ticket number, it only asks for the arbiter's run ID. The reply repeats its padding.
struct ArbiterRequest {
  uint64_t claimant_id = 0;
  TicketId ticket{};
};

struct ArbiterReply {
  ArbiterRequest request;
  uint64_t run_id = 0;
  uint64_t winner_id = 0;  // 0 unless the request claimed a ticket of this run.
};

enum class CopyMode : uint32_t {
  kNone,  // After a handover, when both files are equal.
  kByContent,
  kByPageSums,  // Only between two durable replicas.
};

// A target of this level understands kLogStagingEnd, kLogCopyEnd and kLogProbe.
inline constexpr uint64_t kCopyEndLevel = 2;

// The first record of a log. LogFlags follow it if the target has kCopyEndLevel.
struct LogBegin {
  uint64_t log_id = 0;
  uint64_t target_state_id = 0;  // A target whose role has changed since then refuses the log.
  uint64_t target_replica_id = 0;
  uint64_t primary_replica_id = 0;
  MemberIdentity identity;  // With the required size as `file_size`. A join copies those bytes.
  uint32_t term = 0;
  CopyMode copy_mode = CopyMode::kNone;
};

struct LogFlags {
  // The target may keep the content of its complete file, and buffer the records that store, until
  // a kLogStagingEnd (which is empty) or the kLogCopyEnd.
  uint64_t is_staged = 0;
};

// From a sole primary. The target's file is complete from this record on, without a ticket.
struct LogCopyEnd {
  uint64_t term = 0;  // For the target's record.
};

// A kLogEffects record has this header, and then any number of {EffectHeader, bytes}.
struct EffectsHeader {
  uint64_t subscriber_id = 0;  // If not 0, the backup answers kApplied on that connection.
};

struct EffectHeader {
  PoolOffset offset{};
  uint64_t size = 0;
};

// A kLogHashes record has the hashes of the next chunks. A kLogChunk has an index and the bytes.
struct ChunkHash {
  uint64_t low = 0;
  uint64_t high = 0;

  bool operator==(const ChunkHash&) const = default;
};

// Either end of a log may send a kLogPageRequest, which has a page index. The kLogPageReply has
// this header and the page's bytes. A primary omits the bytes of a damaged page. A kLogPage has the
// same body, and comes from the primary without a request.
struct PageRecord {
  uint64_t page_index = 0;
  uint64_t expected_sum = 0;  // The sender's.
};

// A kLogProbe has kProbeSize bytes, and the target returns it before its acknowledgement.

// The last record of a log that the primary ends on purpose.
struct LogEnd {
  // In a handover, the `state_id` of the suspended primary. With 0, the backup withdraws.
  uint64_t suspended_state_id = 0;
};

// Followed by the index of each chunk that was found to differ since the previous one.
struct LogAcknowledgement {
  uint64_t applied_size = 0;  // In bytes, from the start of the log.
};

}  // namespace poolfs
