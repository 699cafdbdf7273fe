#include "pool/integrity/replica_record.h"

#include <array>
#include <bit>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "pool/mapped/batch_executor.h"

namespace poolfs {
namespace {

using RecordWords = std::array<Word, 2>;

// The three high bytes of the stored `state`.
constexpr uint64_t kCheckCodeMask = 0xffff'ff00;
// Each byte of a check code is nonzero, so damage to one byte cannot imitate a record without one.
constexpr uint64_t kCheckCodeMarker = 0x8080'8000;

// The high bit of the stored `state`'s low byte. It is valid only beside a check code.
constexpr uint64_t kRetiredFlag = 0x80;

// Covers only the first word, because a killed process can leave an earlier second word.
uint64_t compute_check_code(const Word& first_word) {
  return (XXH3_64bits(&first_word, sizeof(first_word)) & kCheckCodeMask) | kCheckCodeMarker;
}

bool has_valid_check_code(Word word) {
  const uint64_t check_code = word.value & kCheckCodeMask;
  word.value ^= check_code;
  return check_code == compute_check_code(word);
}

// Undoes one flipped bit, since the file may be the only current copy.
Word correct_word(const Word& word) {
  if ((word.value & kCheckCodeMask) == 0 || has_valid_check_code(word)) return word;
  for (unsigned bit = 0; bit < 128; ++bit) {
    Word candidate = word;
    (bit < 64 ? candidate.value : candidate.tag) ^= uint64_t{1} << bit % 64;
    if (has_valid_check_code(candidate)) return candidate;
  }
  return word;
}

void store_record_words(const PoolMemory& memory, const ReplicaRecord& record, bool is_retired) {
  auto words = std::bit_cast<RecordWords>(record);
  if (is_retired) words[0].value |= kRetiredFlag;
  if (words[0] != Word{}) words[0].value |= compute_check_code(words[0]);
  BatchExecutor executor(memory);
  executor.push_back(PoolOperation::make_store(kReplicaRecordOffset + sizeof(Word), words[1]));
  executor.push_back(PoolOperation::make_store(kReplicaRecordOffset, words[0]));
}

}  // namespace

ReplicaRecord load_replica_record(const PoolMemory& memory) {
  RecordWords words;
  memory.try_load(kReplicaRecordOffset, words[0]);
  memory.try_load(kReplicaRecordOffset + sizeof(Word), words[1]);
  words[0] = correct_word(words[0]);
  const uint64_t check_code = words[0].value & kCheckCodeMask;
  const bool is_checked = has_valid_check_code(words[0]);
  words[0].value ^= check_code;
  if (is_checked) words[0].value &= ~kRetiredFlag;
  const auto record = std::bit_cast<ReplicaRecord>(words);
  // A new pool has no check code, and neither has a record of version 1.1.
  if (check_code == 0 && record.state == FileState::kUnreplicated) return {};
  if ((check_code != 0 && !is_checked) || record.state > FileState::kSole) {
    return {.state = FileState::kDamaged};
  }
  return record;
}

void store_replica_record(const PoolMemory& memory, const ReplicaRecord& record) {
  store_record_words(memory, record,
                     record.state != FileState::kUnreplicated && is_replica_retired(memory));
}

bool is_replica_retired(const PoolMemory& memory) {
  Word word;
  memory.try_load(kReplicaRecordOffset, word);
  word = correct_word(word);
  return has_valid_check_code(word) && (word.value & kRetiredFlag) != 0;
}

void record_retirement(const PoolMemory& memory, const ReplicaRecord& record) {
  store_record_words(memory, record, true);
}

void record_acceptance(const PoolMemory& memory, bool is_torn) {
  ReplicaRecord record = load_replica_record(memory);
  if (record.state != FileState::kUnreplicated) record.log_id = kUnusedAcceptedLogId;
  record.state = FileState::kUnreplicated;
  if (is_torn) record.partner_id = 0;
  store_replica_record(memory, record);
}

void record_unreplicated_use(const PoolMemory& memory) {
  ReplicaRecord record = load_replica_record(memory);
  if (!record.is_accepted_and_unused()) return;
  record.term += kPromotionTermIncrement;
  record.log_id = 0;
  store_replica_record(memory, record);
}

}  // namespace poolfs
