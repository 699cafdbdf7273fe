// The primary's end of one log: its records, their acknowledgements, and the copy of a join.
//
// Hashes and chunks are read between batches, and travel in the same stream as the effects. So each
// describes the memory at its own position in the log (rule 10 of docs/internals/replication.md).
#pragma once

#include <deque>
#include <functional>

#include "server/replication/load_monitor.h"
#include "server/replication/page_exchange.h"
#include "server/replication/replica_environment.h"
#include "server/replication/replica_file.h"

namespace poolfs {

// Bytes that a batch has stored.
struct Effect {
  PoolOffset offset{};
  std::span<const std::byte> bytes;
  size_t unchanged_suffix_size = 0;  // The log has whole words, but a kRaise keeps the tag.
};

struct LogPoint {
  uint64_t sequence = 0;  // Counts the requests of the primary's run that must wait for a log.
  uint64_t position = 0;  // In the batch history.
};

class LogSender {
 public:
  // The log begins held. With a `max_staged_size` of 0, the target changes its file at once.
  LogSender(const ReplicaOptions& options, const ReplicaFile& file, ContentChecksum& checksum,
            std::unique_ptr<LogStream> stream, const LogBegin& begin,
            const ReplicaStatusFields& target, uint64_t max_staged_size);

  uint64_t get_log_id() const { return begin_.log_id; }
  uint64_t get_target_replica_id() const { return begin_.target_replica_id; }
  uint64_t get_target_process_id() const { return target_process_id_; }
  // A lower bound of the size of the target's memory.
  uint64_t get_target_size() const { return target_size_; }
  const LogPoint& get_acknowledged_point() const { return acknowledged_.point; }
  const TicketId& get_acknowledged_ticket() const { return acknowledged_.ticket_id; }
  uint64_t get_backlog_size() const { return appended_.size - acknowledged_.size; }
  // True once the target has acknowledged the whole copy.
  bool is_copy_complete() const;
  // False once the target has acknowledged the end of the staging.
  bool is_target_staging() const { return appended_.is_staged || acknowledged_.is_staged; }
  // The ticks at which a chunk was requested, and not acknowledged.
  uint64_t get_transfer_tick_count() const { return transfer_tick_count_; }
  bool has_appended_copy_end() const { return appended_.has_copy_end; }
  bool can_append_ticket() const {
    return is_copy_complete() && acknowledged_.has_copy_end == appended_.has_copy_end;
  }
  uint64_t get_first_unanswered_mark_id() const {
    return page_requests_.get_first_unanswered_mark_id();
  }

  // A held log sends no further record, and does not time out.
  bool is_held() const { return held_bytes_.has_value(); }
  void hold_records() {
    if (!is_held()) held_bytes_.emplace();
  }
  void release_records();

  // For each batch of a host, also if it needs no record.
  void record_batch() {
    ++appended_.batch_count;
    load_.record_batch();
  }
  void append_effects(std::span<const Effect> effects, const LogPoint& point,
                      uint64_t subscriber_id);
  void append_heartbeat();
  // Does nothing unless the copy is complete and has no end yet, and the target has kCopyEndLevel.
  void append_due_copy_end(uint32_t term);
  void append_ticket(const Ticket& ticket, uint32_t term);
  void append_end(const LogEnd& end);
  // For the marked pages, as far as the limit of pending requests allows.
  void append_page_requests();
  // `type` is kLogPage or kLogPageReply.
  void append_page(FrameType type, uint64_t page_index);
  // Appends one record of the copy. Returns false if the copy has ended or must wait. A chunk with
  // a damaged page waits until `is_mark_final` says that no replica has an intact copy of that
  // page.
  bool continue_copy(const std::function<bool(uint64_t mark_id)>& is_mark_final);
  Region get_next_hashed_region() const;

  // For a kLogAcknowledgement, a kLogPageRequest or a kLogProbe.
  Result<void> handle_acknowledgement(const Frame& frame);
  // Returns the page if the reply has repaired it.
  Result<std::optional<uint64_t>> handle_page_reply(const Frame& frame);
  // The target's status shows that it receives this log. Unlike an acknowledgement, a status never
  // waits behind bulk data.
  void record_status(const ReplicaStatusFields& target) {
    silent_tick_count_ = 0;
    target_size_ = std::max(target_size_, target.get_allocated_size());
  }
  // Returns false if the log has timed out.
  bool handle_tick();

  // Only destruction may follow.
  std::unique_ptr<LogStream> release_stream() { return std::move(stream_); }

 private:
  // Describes a prefix of the log.
  struct Prefix {
    uint64_t size = 0;
    LogPoint point;
    TicketId ticket_id;
    uint64_t hash_count = 0;
    uint64_t chunk_count = 0;
    uint64_t batch_count = 0;
    bool is_staged = false;
    bool has_copy_end = false;
  };

  // Precedes each record that stores.
  void reserve_staged_size(uint64_t size);
  void end_staging();
  // A staging target gets no chunk until all that differ are known to fit into its buffer.
  bool are_chunks_withheld() const {
    return appended_.is_staged && acknowledged_.hash_count != required_hash_count_;
  }
  void append_marks();
  void append_probe();
  void append_bytes(std::span<const std::byte> bytes);
  void begin_record(FrameType type, size_t body_size);
  void append_record(FrameType type, std::span<const std::byte> header,
                     std::span<const std::byte> payload = {});
  bool append_chunk(const std::function<bool(uint64_t mark_id)>& is_mark_final);
  bool has_pending_chunks() const {
    return !requested_chunks_.empty() || acknowledged_.chunk_count != appended_.chunk_count;
  }
  bool has_appended_ticket() const { return appended_.ticket_id != TicketId(); }

  const ReplicaOptions& options_;
  const PoolMemory& memory_;
  const ChunkedFile chunks_;
  ContentChecksum& checksum_;
  std::unique_ptr<LogStream> stream_;
  std::optional<ByteBuffer> held_bytes_{std::in_place};
  const LogBegin begin_;
  const uint64_t target_process_id_;
  const uint64_t target_level_;
  const uint64_t required_hash_count_;

  uint64_t remaining_staged_size_;
  uint64_t target_size_;
  Prefix appended_;
  Prefix acknowledged_;
  std::deque<Prefix> unacknowledged_;      // One for each record.
  std::deque<uint64_t> requested_chunks_;  // They differ, and have not been appended.
  PageRequests page_requests_{checksum_};
  LoadMonitor load_{options_.min_busy_batches_per_tick};
  uint64_t tick_count_ = 0;
  uint64_t transfer_tick_count_ = 0;
  uint64_t silent_tick_count_ = 0;
  uint64_t unacknowledged_tick_count_ = 0;
};

}  // namespace poolfs
