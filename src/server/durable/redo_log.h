// Makes the changes of a private mapping durable. It has no thread or clock, so a simulator can run
// it. pool/durable/log_format.h has the files and their invariants.
//
// Invariants:
// 1. Every store to the memory or to the page sums happens during a LoggedChange that names it. The
//    change holds the mutex, and its end appends the new bytes to the open group. So each prefix of
//    the log is a state in which a killed server could leave a pool that it maps.
// 2. A change is appended only if the ring has space for it. A checkpoint can therefore always
//    flush the changes that its copies of pages contain.
// 3. A page that differs from the image is in `dirty_pages_`, or belongs to the checkpoint.
// 4. After a failure, nothing more is reported as durable.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <unordered_set>

#include "pool/durable/change_log.h"
#include "pool/durable/log_format.h"
#include "pool/mapped/pool_memory.h"
#include "server/replication/write_tracker.h"

namespace poolfs {

// Makes a session's event loop call it again. Runs on any thread, and must not wait.
using Waker = std::function<void()>;

struct RedoLogOptions {
  uint64_t capacity = 0;  // A multiple of kLogBlockSize, and at least 4 * `max_change_size`.
  uint64_t max_change_size = 2 * kMaxBatchBytes;  // In the log.
  uint64_t random_value = 0;
  size_t slice_page_count = 1024;  // Of one step of a checkpoint.
  // These ask for a call of flush_changes() and of continue_checkpoint(), and must not wait.
  std::function<void()> request_flush{};
  std::function<void()> request_checkpoint{};
  // The image has the content of these pages, and no change of them is running.
  std::function<void(Region)> release_pages{};
  std::function<void(const Error&)> report_failure{};
  // Fails with ENOENT if a recovery would not find the log or the image. Precedes each group.
  std::function<Result<void>()> check_log = [] { return Result<void>(); };
  // The page sums that their file has. The others are reserved for growth.
  std::function<size_t()> count_page_sums = [] { return SIZE_MAX; };
};

// What the reply to a batch depends on.
struct ReplyCondition {
  uint64_t log_position = 0;  // Hold the reply until this is durable.
  // Of the batch history. It covers all that the batch has accessed, and is durable by then.
  uint64_t history_position = 0;
};

// Thread-safe.
class RedoLog final : public ChangeLog {
 public:
  RedoLog(DurableFiles files, const PoolMemory& memory, std::span<uint64_t> page_sums,
          RedoLogOptions options);

  // Must precede every other call. The memory and the page sums equal the files. Makes the image
  // depend on the log.
  Result<void> attach_log();
  // No change may follow. Writes all changes to the image, and detaches the log. It also does
  // that after a failure of `check_log`, since only the memory then has the confirmed changes.
  Result<void> close_log();

  Result<void> flush_changes() override;
  void set_only_copy(bool is_only_copy) override { is_only_copy_ = is_only_copy; }
  void save_page_sums(size_t count) override;
  Result<void> erase_page(PoolOffset offset) override;
  // Performs a bounded part of a checkpoint. Returns false if none is due or running.
  Result<bool> continue_checkpoint();
  // Fails like `check_log`, or with ESTALE if another program has overwritten the image.
  Result<void> check_files();

  // Reads the page-aligned `region` from the disk. Returns the pages that are unreadable or differ
  // from the memory, although no checkpoint has to write them.
  Result<std::vector<Region>> find_damaged_image_pages(Region region);

  uint64_t get_appended_position() const override { return appended_position_; }
  uint64_t get_durable_position() const override { return durable_position_; }
  // For `operations` that have been executed.
  ReplyCondition find_reply_condition(std::span<const PoolOperation> operations);
  // If one of these two returns false, `waker` runs when another call might not. Without space, a
  // change may have to wait for a checkpoint.
  Result<bool> is_durable(uint64_t position, const Waker& waker);
  Result<bool> has_space(const Waker& waker);
  void remove_waker(const Waker& waker);

  // True if changes wait for the disk, which has made no progress since the previous call. Only one
  // thread may call this.
  bool is_stalled();
  // Keeps the first `error`, and returns that.
  tl::unexpected<Error> record_failure(const Error& error);
  Result<void> get_failure() const;

 private:
  struct ChangedRegion {
    EntryHeader entry;
    Word old_word{};  // Only if the region is one word.
  };
  struct Checkpoint {
    uint64_t tail = 0;
    std::vector<uint64_t> pages;  // In ascending order.
    size_t written_count = 0;
  };

  // redo_log.cc.
  void begin_change() override;
  void add_region(Region region) override;
  void add_page_sum(uint64_t page_index) override;
  void end_change() override;
  // These five require `mutex_`.
  void mark_dirty_pages(EntryHeader entry);
  void append_entry(EntryHeader entry);
  uint64_t get_used_size() const;
  bool is_checkpoint_due() const;
  void wake_sessions();
  bool overlaps_running_change(std::span<const PoolOperation> operations) const;
  Result<void> flush_through(uint64_t position);
  Result<void> flush_open_group();
  Result<void> write_group(std::span<std::byte> blocks, const GroupHeader& group);
  Result<void> write_commit_mark(uint64_t position);
  // `address` may name the page sums. The result ends with the memory, or with its existing sums.
  std::span<const std::byte> get_content(uint64_t address, uint64_t size) const;
  Result<void> check_memory() const;

  // checkpoint.cc. These require `checkpoint_mutex_`.
  Result<void> run_checkpoint_step();
  Result<void> begin_checkpoint();
  Result<void> write_slice();
  Result<void> finish_checkpoint();
  void release_clean_pages();
  Result<void> write_last_checkpoint();
  Result<void> write_image_without_log();
  Result<void> write_header(uint64_t tail) const;
  Result<void> check_image() const;

  const DurableFiles files_;
  const PoolMemory memory_;
  const std::span<uint64_t> page_sums_;
  const RedoLogOptions options_;
  const uint64_t log_id_;

  // The mutexes are locked in the order of their declarations.
  std::mutex checkpoint_mutex_;
  std::optional<Checkpoint> checkpoint_;
  std::vector<std::byte> slice_;

  std::mutex flush_mutex_;
  std::condition_variable flush_ended_;
  bool is_flushing_ = false;
  LogBlocks flushed_group_;  // Belongs to the thread that has set `is_flushing_`.

  mutable std::recursive_mutex mutex_;
  size_t change_depth_ = 0;
  LogBlocks open_group_;
  uint64_t open_size_ = 0;  // 0 while the open group has no entry.
  uint64_t open_position_ = 0;
  std::unordered_set<uint64_t> dirty_pages_;
  std::unordered_set<uint64_t> checkpoint_pages_;  // Only the checkpoint changes this set.
  uint64_t finished_checkpoint_count_ = 0;
  std::set<std::pair<uint64_t, const Waker*>> durability_waiters_;
  std::set<const Waker*> space_waiters_;
  Result<void> failure_;
  Region released_region_{};  // Covers the pages whose release holds `release_mutex_`.

  std::mutex release_mutex_;

  // A change of these four, or of `durable_position_`, holds both this mutex and `mutex_`.
  std::mutex reply_mutex_;
  std::vector<ChangedRegion> changed_regions_;
  WriteTracker writes_;  // By the position of their group, plus 1.
  uint64_t appended_history_position_ = 0;
  uint64_t durable_history_position_ = 0;

  // These change only under `mutex_`.
  std::atomic<uint64_t> tail_ = 0;
  std::atomic<uint64_t> appended_position_ = 0;
  std::atomic<uint64_t> durable_position_ = 0;
  std::atomic<bool> has_space_ = true;
  std::atomic<bool> has_failed_ = false;

  std::atomic<bool> is_only_copy_ = true;

  // Of is_stalled().
  std::atomic<uint64_t> completed_write_count_ = 0;
  uint64_t observed_write_count_ = 0;
};

}  // namespace poolfs
