// The workload: versioned registers, each of which one batch reads or replaces as a whole.
//
// A register has a head {version, writer's ID}, a copy of the head, a word that is raised to the
// version, and a payload. So a write has an effect of every kind, and skips all if its CAS fails.
#pragma once

#include "pool/protocol/replica_protocol.h"

namespace poolfs::replication_simulation {

struct RegisterLayout {
  size_t register_count = 3;
  size_t payload_size = 256;  // A multiple of 32. From kMinBulkSize, it is written as bulk data.
  // The last registers, which only a growth adds. They follow the size word and the trailer.
  size_t added_count = 0;

  PoolOffset get_offset(size_t register_index) const;
  // Before and after the growth.
  uint64_t get_file_size() const;
  uint64_t get_grown_size() const;
};

class RegisterBatch {
 public:
  // A read, unless `desired` has a version.
  RegisterBatch(const RegisterLayout& layout, size_t register_index, const Word& expected,
                const Word& desired);
  RegisterBatch(const RegisterBatch&) = delete;
  RegisterBatch& operator=(const RegisterBatch&) = delete;

  bool is_write() const { return operations_.front().can_write(); }
  // Includes the bulk data.
  Result<ByteBuffer> encode_request(const BackupRoute* route) const;
  // Returns the position in the batch history.
  Result<uint64_t> decode_result(Frame frame);
  // The head before the batch. Fails if a read has returned parts of different versions.
  Result<Word> get_observed_head() const;

 private:
  std::vector<Word> words_;  // The register's content.
  std::vector<PoolOperation> operations_;
};

}  // namespace poolfs::replication_simulation
