// A connection to one member of a partitioned pool, and the checks that it is the right member.
//
// A member that was replaced by an older copy is consistent in itself, but not with the others.
// Every member therefore holds a *high-water mark* for each other member: the word {position, run
// ID} of the latest batch of the subject on which the holder depends.
//
// Invariants:
// 1. A batch raises the high-water mark before it stores anything that depends on the subject.
// 2. The run ID of a high-water mark changes only by the CAS of verify_high_water_marks(),
//    after the subject's history was found to contain the high-water mark.
// 3. Raising fails if the run ID differs. So a commit that was delayed past a restart of the
//    subject cannot publish data that the restart has lost.
#pragma once

#include "pool/member_label.h"

namespace poolfs {

constexpr PoolOffset get_high_water_mark_address(uint32_t subject_index) {
  return PoolOffset{1024} + subject_index * sizeof(Word);
}

// True if the batch history `runs` of a subject has the batch that `high_water_mark` names.
bool contains_batch(std::span<const Word> runs, const Word& high_water_mark);

// Forwards to a connection, and remembers whether that needs reconnect().
class MemberConnection {
 public:
  MemberConnection(Pool& pool, uint64_t incarnation)
      : pool_(pool), connection_(pool.create_connection(incarnation)) {}

  const std::string& get_location() const { return pool_.get_location(); }
  // The run of the member's server at the latest ensure_connected().
  uint64_t get_run_id() const { return run_id_; }
  // Returns the word {position, run ID} of the latest batch whose result this process has received.
  // Like the batches, fails with ECONNRESET if that belongs to another run than get_run_id().
  Result<Word> get_latest_word();

  Result<size_t> execute_batch(std::span<PoolOperation> batch, const std::stop_token& stop_token) {
    return check_result(connection_->execute(batch, stop_token));
  }
  void start_batch(std::span<PoolOperation> batch, const std::stop_token& stop_token) {
    connection_->start_batch(batch, stop_token);
  }
  Result<size_t> finish_batch(std::span<PoolOperation> batch, const std::stop_token& stop_token) {
    return check_result(connection_->finish_batch(batch, stop_token));
  }
  Result<void> load_words(PoolOffset address, std::span<Word> words,
                          const std::stop_token& stop_token);
  Result<void> ensure_connected(const std::stop_token& stop_token);

 private:
  Result<size_t> check_result(Result<size_t> result);

  Pool& pool_;
  std::unique_ptr<PoolConnection> connection_;
  uint64_t run_id_ = 0;
  bool is_connected_ = false;
};

struct HighWaterMarkPair {
  uint32_t holder_index = 0;
  uint32_t subject_index = 0;
};

// Fails with ESTALE, and changes nothing, unless each subject has every batch on which its holder
// depends. Uses only the members that `pairs` names, which must be connected.
Result<void> verify_high_water_marks(std::span<MemberConnection> members,
                                     std::span<const HighWaterMarkPair> pairs,
                                     const std::stop_token& stop_token);

// Makes `member` accept the other members in any state. No batch may write meanwhile.
Result<void> clear_high_water_marks(const PoolMemory& member);

// Does not validate the label. It is zero in a pool with one member.
Result<MemberLabel> fetch_label(Pool& member);
// Reads the labels of `members`. Fails unless they are all members of one pool, in its order.
Result<void> check_member_labels(std::span<const std::shared_ptr<Pool>> members);

}  // namespace poolfs
