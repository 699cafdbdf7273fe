#pragma once

#include "server/replica_driver.h"
#include "server/replication/arbiter.h"
#include "server/server_statistics.h"
#include "server/session/byte_stream.h"
#include "server/session/session_registry.h"
#include "server/session/stream_buffer.h"

namespace poolfs {

// What the servers of one process share.
struct ServerProcess {
  ServerStatistics statistics;
  std::mutex arbiter_mutex;
  Arbiter arbiter{generate_random_id()};  // Its run ID identifies the process.
  std::mutex registry_mutex{};
  std::set<SessionRegistry*> registries{};  // Their sessions share one limit of descriptors.
  // Only of `serve --machines`. Thread-safe, and set before the first server starts.
  std::function<Result<ByteBuffer>(const Frame&)> handle_machine_request{};
};

// The server's side of an authenticated connection with ConnectionPurpose::kControl. It carries
// either requests of hosts and replicas, or one log.
class ControlSession {
 public:
  // `replica` is null in a server without a peer.
  ControlSession(ServerProcess& process, ReplicaDriver* replica, uint64_t connection_id,
                 const Waker& waker, const DiskContext& disk = {});
  ControlSession(const ControlSession&) = delete;
  ControlSession& operator=(const ControlSession&) = delete;
  ~ControlSession();

  // Appends the replies to `output`. After an error, close the connection.
  Result<void> receive_frames(ByteStream& stream, ByteBuffer& output);
  // Appends each BackupAnswer::kApplied and each kAnnouncement for which the waker has run, and the
  // acknowledgements that have become durable.
  void append_due_answers(ByteBuffer& output);
  // If true, call receive_frames() after each run of the waker, even if no bytes have arrived.
  bool has_deferred_records() const { return deferred_size_ != 0 || scrub_ != nullptr; }

 private:
  struct PendingScrub {
    Region segment;
    uint64_t part_index = 0;
    std::vector<Region> image_pages{};
  };

  // Returns nothing while `request` waits for the disk.
  Result<std::optional<ByteBuffer>> continue_scrub(const Frame& request);
  Result<ByteBuffer> handle_request(const Frame& request);
  Result<void> receive_durable_log(std::span<const std::byte>& bytes, ByteBuffer& output);
  void release_held_output(ByteBuffer& output);

  ServerProcess& process_;
  ReplicaDriver* const replica_;
  const std::unique_ptr<DiskGate> disk_gate_;  // Null unless the server is durable.
  // Each waits until its log position is durable (rule 25 of docs/internals/replication.md).
  std::deque<std::pair<uint64_t, ByteBuffer>> held_output_;
  size_t deferred_size_ = 0;             // Of the received records that wait for the disk.
  std::shared_ptr<PendingScrub> scrub_;  // A thread of the loader uses it too.
  std::atomic<uint64_t> due_answer_position_ = 0;
  std::atomic<uint64_t> due_answer_count_ = 0;
  const Waker add_due_answer_;
  std::mutex announcement_mutex_;
  std::set<std::string> due_addresses_;
  const AddressHandler add_due_address_;
  PollConnection poll_connection_;
  StreamBuffer input_;
  uint64_t log_id_ = 0;
};

}  // namespace poolfs
