#include "pool/integrity/replica_record.h"

#include <array>
#include <bit>

#include "pool/mapped/batch_executor.h"

namespace poolfs {

using RecordWords = std::array<Word, 2>;

ReplicaRecord load_replica_record(const PoolMemory& memory) {
  RecordWords words;
  memory.try_load(kReplicaRecordOffset, words[0]);
  memory.try_load(kReplicaRecordOffset + sizeof(Word), words[1]);
  return std::bit_cast<ReplicaRecord>(words);
}

void store_replica_record(const PoolMemory& memory, const ReplicaRecord& record) {
  const auto words = std::bit_cast<RecordWords>(record);
  BatchExecutor executor(memory);
  executor.push_back(PoolOperation::make_store(kReplicaRecordOffset + sizeof(Word), words[1]));
  executor.push_back(PoolOperation::make_store(kReplicaRecordOffset, words[0]));
}

}  // namespace poolfs
