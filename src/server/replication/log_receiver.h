// The target's end of one log: applies effects and chunks, and knows when its copy is complete.
#pragma once

#include <deque>

#include "server/replication/page_exchange.h"
#include "server/replication/replica_environment.h"
#include "server/replication/replica_file.h"

namespace poolfs {

// The regions to which the complete records of `bytes` store. Ignores a malformed record.
std::vector<Region> list_record_regions(std::span<const std::byte> bytes, uint64_t chunk_size);

class LogReceiver {
 public:
  LogReceiver(const ReplicaOptions& options, const ReplicaFile& file, ContentChecksum& checksum,
              ReplicaEnvironment& environment, const LogBegin& begin, bool is_staging);

  const LogBegin& get_begin() const { return begin_; }
  // While this is true, the log has not changed the file.
  bool is_staging() const { return is_staging_; }
  // Includes the staged chunks.
  bool is_copy_complete() const { return synchronized_bytes_ == chunks_.get_size(); }
  // The chunks that the comparison of the next `hash_count` hashes reads.
  std::vector<Region> list_hashed_regions(uint64_t hash_count) const;
  uint64_t get_synchronized_bytes() const { return synchronized_bytes_; }
  uint64_t get_copied_bytes() const { return copied_bytes_; }
  uint64_t get_first_unanswered_mark_id() const {
    return page_requests_.get_first_unanswered_mark_id();
  }

  // For each record that leaves the role and the replica record unchanged.
  Result<void> apply_record(const Frame& record);
  // Stores the staged records, and ends the staging.
  Result<void> store_staged_records();
  // `size` counts the bytes of all records that were applied since the previous call. The
  // result begins with the replies to those records, and with the requests for marked pages.
  ByteBuffer make_acknowledgement(uint64_t size);

 private:
  Result<void> store_record(const Frame& record);
  Result<void> apply_effects(FrameReader& reader);
  Result<void> compare_hashes(FrameReader& reader);
  Result<void> count_chunk(FrameReader& reader);
  Result<void> apply_chunk(FrameReader& reader);
  Result<void> handle_page_request(const Frame& record);
  Result<void> apply_page(const Frame& record);

  const LogBegin begin_;
  const PoolMemory& memory_;
  const ChunkedFile chunks_;
  ContentChecksum& checksum_;
  ReplicaEnvironment& environment_;
  bool is_staging_;
  std::deque<std::pair<FrameType, ByteBuffer>> staged_records_;
  uint64_t applied_size_ = 0;
  uint64_t hash_count_;
  std::deque<uint64_t> missing_chunks_;
  std::vector<uint64_t> unreported_chunks_;
  PageRequests page_requests_{checksum_};
  ByteBuffer unsent_replies_;
  uint64_t synchronized_bytes_;
  uint64_t copied_bytes_ = 0;
};

}  // namespace poolfs
