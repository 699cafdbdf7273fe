// Divides a batch of a striped pool into steps. In a step, the other members execute their reads
// and writes in parallel, and then member 0 executes its operations.
#pragma once

#include <vector>

#include "pool/striped/striped_layout.h"

namespace poolfs {

// The next byte of a batch to execute.
struct BatchCursor {
  size_t operation_index = 0;
  uint32_t byte_index = 0;
  size_t failed_index = 0;  // The size of the batch, unless an operation has failed.
};

// Reused for all steps of a connection, to keep its buffers.
class StripedStep {
 public:
  explicit StripedStep(const StripeGeometry& geometry)
      : geometry_(geometry), members_(geometry.member_count) {}

  // False if member 0 can execute `operation` as it is.
  bool is_striped(const PoolOperation& operation) const;

  // Takes as many operations of the validated `batch` as their order and the batch limits allow,
  // and advances `cursor`. `version` is the latest word {position, run ID} of member 0.
  void assign_operations(std::span<const PoolOperation> batch, BatchCursor& cursor,
                         const Word& version);

  std::span<PoolOperation> get_batch(uint32_t member_index) { return members_[member_index].batch; }
  bool has_write(uint32_t member_index) const { return members_[member_index].has_write; }
  // True if member 0 changes no word, and so need not wait for the other members. After reads, it
  // must run again if has_newer_stripe().
  bool is_concurrent() const { return is_concurrent_; }
  // True if member 0 has only the comparisons of invariant 7 in pool.h. It then needs to run only
  // if has_newer_stripe().
  bool is_prevalidated() const { return is_prevalidated_; }
  bool has_newer_stripe() const;
  // Prepares the batch of member 0 to run a second time.
  void remove_executed_writes();

  // Makes member 0 raise its high-water mark of `member_index` before anything else.
  void prepend_high_water_mark(uint32_t member_index, const Word& high_water_mark);
  // `failed_index` is the result of member 0. Returns false if it refused a high-water mark.
  bool copy_results(size_t failed_index, std::span<PoolOperation> batch, BatchCursor& cursor) const;

 private:
  struct MemberBatch {
    std::vector<PoolOperation> batch;
    bool has_write = false;
    Word high_water_mark;  // Of member 0, after the reads of a prevalidated step.
  };

  bool has_room(uint32_t length) const;
  void add_operation(uint32_t member_index, const PoolOperation& operation, size_t origin_index);
  // Adds the part of `operation` that is in one stripe. Returns false if that needs a new step.
  bool try_add_piece(const PoolOperation& operation, BatchCursor& cursor);
  bool can_run_concurrently() const;
  bool has_only_prevalidated_comparisons() const;
  void append_version_loads();

  const StripeGeometry& geometry_;
  std::vector<MemberBatch> members_;
  // For each operation of member 0 after the high-water marks, its index in the original batch.
  std::vector<size_t> origin_indices_;
  std::vector<StripePiece> read_pieces_;  // On the other members.
  std::vector<Word> stripe_versions_;     // Of `read_pieces_`, in a concurrent step.
  Word version_;
  size_t operation_count_ = 0;
  size_t byte_count_ = 0;
  bool is_concurrent_ = false;
  bool is_prevalidated_ = false;
  // Whether member 0 has an operation that a read, or a write, must not pass.
  bool has_read_barrier_ = false;
  bool has_write_barrier_ = false;
};

}  // namespace poolfs
