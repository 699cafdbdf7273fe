// The byte ranges of a primary's logged writes, until every log has acknowledged them. A read that
// overlaps none need not wait for the log (rule 16 of docs/internals/replication.md).
#pragma once

#include <deque>
#include <vector>

#include "pool/pool.h"

namespace poolfs {

class WriteTracker {
 public:
  explicit WriteTracker(uint64_t memory_size);

  // `sequence` must not be below that of the previous call.
  void add_write(Region region, uint64_t sequence);
  void discard_writes_through(uint64_t sequence);
  // True if a write with a sequence above `sequence` overlaps `region`, and was not discarded.
  bool has_write_after(Region region, uint64_t sequence) const;
  bool has_any_write_after(uint64_t sequence) const {
    return !writes_.empty() && writes_.back().sequence > sequence;
  }

 private:
  struct Write {
    Region region;
    uint64_t sequence = 0;
  };

  std::deque<Write> writes_;
  // The sequence of the latest write to each block, so that most reads need no search of `writes_`.
  // Distant blocks share an element.
  std::vector<uint64_t> block_sequences_;
};

}  // namespace poolfs
