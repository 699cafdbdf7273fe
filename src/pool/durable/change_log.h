// How the code that stores to a durable pool reports its stores. See server/durable/redo_log.h.
#pragma once

#include <algorithm>

#include "common/result.h"
#include "pool/pool.h"

namespace poolfs {

inline bool have_overlap(Region first, Region second) {
  return std::max(first.offset, second.offset) <
         std::min(first.offset + first.size, second.offset + second.size);
}

class ChangeLog {
 public:
  virtual ~ChangeLog() = default;

  // Covers every change that has ended. It becomes durable without a further call.
  virtual uint64_t get_appended_position() const = 0;
  virtual uint64_t get_durable_position() const = 0;
  // Returns once every change that has ended is durable. No LoggedChange may exist in this thread.
  // A failure of this function or the next one is permanent, and stops the server's output.
  virtual Result<void> flush_changes() = 0;
  // While this is true, as it is at first, each later group gets a commit mark (invariant 4 of
  // log_format.h). Otherwise the partner's batch history shows a lost group.
  virtual void set_only_copy(bool is_only_copy) = 0;
  // Writes the first `count` page sums to their file. Only the first change may follow it.
  virtual void save_page_sums(size_t count) = 0;
  // Writes zeros to an unreadable page of the image, which makes its drive remap the sectors.
  virtual Result<void> erase_page(PoolOffset offset) = 0;

 private:
  friend class LoggedChange;

  virtual void begin_change() = 0;
  virtual void add_region(Region region) = 0;
  virtual void add_page_sum(uint64_t page_index) = 0;
  virtual void end_change() = 0;
};

// Surrounds stores that a recovery keeps all or none of. It excludes the changes of other threads,
// and becomes a part of an enclosing one. With a null `log`, it does nothing.
class LoggedChange {
 public:
  explicit LoggedChange(ChangeLog* log, std::span<const Region> regions = {}) : log_(log) {
    if (log_ == nullptr) return;
    log_->begin_change();
    for (const Region& region : regions) log_->add_region(region);
  }
  LoggedChange(ChangeLog* log, const Region& region) : LoggedChange(log, std::span(&region, 1)) {}
  LoggedChange(const LoggedChange&) = delete;
  LoggedChange& operator=(const LoggedChange&) = delete;
  ~LoggedChange() {
    if (log_ != nullptr) log_->end_change();
  }

  void add_page_sum(uint64_t page_index) const {
    if (log_ != nullptr) log_->add_page_sum(page_index);
  }

 private:
  ChangeLog* const log_;
};

}  // namespace poolfs
