// All that the code of this directory takes from outside. It has no socket, thread or clock, so a
// simulator can run it. server/replica_driver.h is the real environment.
#pragma once

#include <memory>

#include "server/replication/messages.h"

namespace poolfs {

struct ReplicaOptions {
  std::string own_address;   // Where the other replicas reach this one.
  std::string peer_address;  // May be empty. Further replicas are learned from their requests.
  uint64_t process_id = 0;   // The run ID of this process's arbiter.
  // After a catch-up, this replica asks for a handover. That keeps one primary on each machine.
  bool prefers_primary_role = false;
  uint8_t file_index = kNoFileIndex;

  // These only trigger steps. Any values are safe.
  uint32_t poll_tick_count = 2;
  uint32_t timeout_tick_count = 16;

  uint64_t chunk_size = uint64_t{128} << 10;  // A power of 2, and equal in all replicas.
  // A join keeps at most this many chunks unacknowledged, which bounds the queue that it adds to
  // the network.
  uint64_t max_sent_chunk_count = 8;
  // A primary holds the replies to writes while its join's log is this far behind.
  uint64_t max_backlog_size = uint64_t{32} << 20;
  // The bytes that the target of a join buffers before it changes a complete file: after a restart
  // of a paired file, after that of a sole file, and while the primary serves (rule 27).
  uint64_t max_resumption_staged_size = uint64_t{256} << 20;
  uint64_t max_sole_resumption_staged_size = uint64_t{32} << 20;
  uint64_t max_serving_staged_size = uint64_t{8} << 20;
  uint64_t min_busy_batches_per_tick = 0;  // As in LoadMonitor.
  uint64_t descriptor_budget = 0;          // For the status.

  // For events that delay no host, or that follow another timeout.
  uint32_t get_long_timeout() const { return 5 * timeout_tick_count; }
};

// What the machine table (pool/machine_table.h) says of a replica. See rule 23.
struct ReplicaAssignment {
  // These two replace those of ReplicaOptions.
  std::string peer_address;
  bool prefers_primary_role = false;
  uint64_t table_version = 0;
  bool is_leaving = false;
  std::vector<std::string> further_addresses{};  // Are polled like `peer_address`.
};

// The primary's end of a log: an ordered stream in both directions, which may break at any byte.
// Destruction closes it, and may discard bytes.
class LogStream {
 public:
  virtual ~LogStream() = default;
  virtual void append_bytes(std::span<const std::byte> bytes) = 0;
  // While the primary is busy, small records wait for the acknowledgement of the previous packet.
  virtual void set_busy(bool is_busy) = 0;
};

// No function waits, or calls the Replica.
class ReplicaEnvironment {
 public:
  virtual ~ReplicaEnvironment() = default;

  // Never 0, and never a value that any process has had before.
  virtual uint64_t generate_id() = 0;
  virtual std::vector<std::string> list_arbiters() = 0;
  // As ReplicaStatusFields::poller_count.
  virtual uint64_t count_pollers() = 0;
  // As ReplicaStatusFields::arbiter_level.
  virtual uint64_t get_arbiter_level() { return kMaxLevel; }
  // A request and its reply may be lost, delayed, reordered or duplicated.
  virtual void send_request(const std::string& address, ByteBuffer request) = 0;
  virtual std::unique_ptr<LogStream> open_log(const std::string& address, uint64_t log_id) = 0;
  // Sends BackupAnswer::kApplied to a host, if it is connected.
  virtual void notify_subscriber(uint64_t subscriber_id) = 0;
  // Makes other programs refuse the file, before it first gets a role.
  virtual Result<void> mark_file_replicated() = 0;
  // For the operator.
  virtual void report_event(const std::string& description) = 0;
};

}  // namespace poolfs
