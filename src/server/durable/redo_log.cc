#include "server/durable/redo_log.h"

#include "common/bits.h"
#include "pool/integrity/batch_history.h"
#include "pool/integrity/dirty_flag.h"
#include "server/replication/primary_run.h"

namespace poolfs {
namespace {

// A larger buffer of a group is freed after its flush.
constexpr size_t kMaxRetainedBlockCount = 2048;
// A larger group is written in parts, so that a slow disk shows its progress.
constexpr uint64_t kMaxWriteSize = uint64_t{4} << 20;
// A reply waits for a change with more regions, since their comparison would take longer.
constexpr size_t kMaxComparedRegionCount = 256;

bool is_one_word(const EntryHeader& entry) {
  return entry.size == sizeof(Word) && entry.address % sizeof(Word) == 0 &&
         entry.address < kSumsAddress;
}

}  // namespace

RedoLog::RedoLog(DurableFiles files, const PoolMemory& memory, std::span<uint64_t> page_sums,
                 RedoLogOptions options)
    : files_(std::move(files)),
      memory_(memory),
      page_sums_(page_sums),
      options_(std::move(options)),
      log_id_(make_log_id(options_.random_value)),
      writes_(memory.get_size()) {}

void RedoLog::save_page_sums(size_t count) {
  const Result<void> result =
      files_.write_content(kSumsAddress, std::as_bytes(page_sums_.first(count))).and_then([this] {
        return files_.sync_content();
      });
  if (!result) record_failure(result.error());
}

Result<void> RedoLog::erase_page(PoolOffset offset) {
  const std::scoped_lock lock(checkpoint_mutex_);
  TRY(get_failure());
  const Result<void> result =
      files_.write_content(to_integer(offset), LogBlock{}.bytes).and_then([this] {
        return files_.sync_content();
      });
  return result ? result : record_failure(result.error());
}

std::span<const std::byte> RedoLog::get_content(uint64_t address, uint64_t size) const {
  const std::span<const std::byte> bytes =
      address >= kSumsAddress
          ? std::as_bytes(page_sums_.first(std::min(page_sums_.size(), options_.count_page_sums())))
                .subspan(address - kSumsAddress)
          : memory_.get_bytes({{}, memory_.get_size()}).subspan(address);
  return bytes.first(std::min(size, bytes.size()));
}

// After a SIGBUS, the TruncationGuard has replaced the memory by zeros, which must reach no file.
Result<void> RedoLog::check_memory() const {
  if (TRY(memory_.load_word(kDirtyFlagOffset)).tag == log_id_) return {};
  return make_error(EIO, "the file was truncated, or a page of it cannot be read");
}

// Includes the commit mark of the open group, so that no flush raises the result.
uint64_t RedoLog::get_used_size() const {
  const uint64_t open_size =
      open_size_ == 0 ? 0 : round_up(open_size_, kLogBlockSize) + kLogBlockSize;
  return open_position_ + open_size - tail_;
}

bool RedoLog::is_checkpoint_due() const {
  return get_used_size() > options_.capacity / 4 ||
         dirty_pages_.size() > options_.capacity / kLogBlockSize;
}

void RedoLog::begin_change() {
  mutex_.lock();
  // Invariant 2. Sessions call has_space() first, so that this is rare.
  while (change_depth_ == 0 && !has_failed_ &&
         get_used_size() + options_.max_change_size > options_.capacity) {
    mutex_.unlock();
    std::ignore = continue_checkpoint();
    mutex_.lock();
  }
  ++change_depth_;
}

void RedoLog::add_region(Region region) {
  const uint64_t address = std::min(to_integer(region.offset), memory_.get_size());
  if (have_overlap(region, released_region_)) {
    const std::scoped_lock lock(release_mutex_);  // The release would discard the stores.
  }
  ChangedRegion changed{{address, std::min(region.size, memory_.get_size() - address)}};
  if (is_one_word(changed.entry)) memory_.try_load(region.offset, changed.old_word);
  const std::scoped_lock lock(reply_mutex_);
  changed_regions_.push_back(changed);
}

void RedoLog::add_page_sum(uint64_t page_index) {
  const uint64_t address = kSumsAddress + page_index * sizeof(uint64_t);
  const std::scoped_lock lock(reply_mutex_);
  EntryHeader* previous = changed_regions_.empty() ? nullptr : &changed_regions_.back().entry;
  if (previous != nullptr && previous->address + previous->size == address) {
    previous->size += sizeof(uint64_t);
  } else {
    changed_regions_.push_back({{address, sizeof(uint64_t)}});
  }
}

void RedoLog::append_entry(EntryHeader entry) {
  if (entry.size == 0) return;
  const uint64_t offset = std::max(open_size_, sizeof(GroupHeader));
  open_size_ = offset + sizeof(entry) + entry.size;
  open_group_.resize(std::max(open_group_.size(), divide_up(open_size_, kLogBlockSize)));
  const auto output = std::as_writable_bytes(std::span(open_group_)).subspan(offset);
  copy_bytes(get_bytes(entry), output);
  copy_bytes(get_content(entry.address, entry.size), output.subspan(sizeof(entry)));

  appended_position_ = open_position_ + 1;
  mark_dirty_pages(entry);
  if (entry.address >= kSumsAddress) return;
  const std::scoped_lock lock(reply_mutex_);
  writes_.add_write({PoolOffset{entry.address}, entry.size}, appended_position_);
}

void RedoLog::mark_dirty_pages(EntryHeader entry) {
  for (uint64_t page = entry.address / kLogBlockSize;
       page * kLogBlockSize < entry.address + entry.size; ++page) {
    dirty_pages_.insert(page);
  }
}

void RedoLog::end_change() {
  std::unique_lock lock(mutex_, std::adopt_lock);
  if (--change_depth_ != 0) return;
  const bool was_empty = open_size_ == 0;
  const bool was_checkpoint_due = is_checkpoint_due();
  for (auto [entry, old_word] : changed_regions_) {
    if (has_failed_) {
      mark_dirty_pages(entry);
      continue;
    }
    // The replies to reads of an unchanged word, or of its unchanged tag, need not wait.
    if (Word word; is_one_word(entry) && memory_.try_load(PoolOffset{entry.address}, word) &&
                   word.tag == old_word.tag) {
      entry.size = word.value == old_word.value ? 0 : sizeof(word.value);
    }
    append_entry(entry);
  }
  if (const Result<void> result = check_memory(); !result) record_failure(result.error());
  {
    const std::scoped_lock reply_lock(reply_mutex_);
    changed_regions_.clear();
    appended_history_position_ = load_latest_position(memory_);
  }
  has_space_ = get_used_size() + 2 * options_.max_change_size <= options_.capacity;
  const bool needs_flush = was_empty && open_size_ != 0;
  const bool needs_checkpoint = !was_checkpoint_due && is_checkpoint_due();
  lock.unlock();
  if (needs_flush) options_.request_flush();
  if (needs_checkpoint) options_.request_checkpoint();
}

Result<void> RedoLog::flush_changes() { return flush_through(appended_position_); }

// The caller waits for `position`, not for a mutex: under load, the flusher would lock that again
// at once, and starve the checkpoint until the log is full.
Result<void> RedoLog::flush_through(uint64_t position) {
  if (durable_position_ >= position) return get_failure();
  std::unique_lock lock(flush_mutex_);
  flush_ended_.wait(lock, [&] { return !is_flushing_ || durable_position_ >= position; });
  if (durable_position_ >= position) return get_failure();
  is_flushing_ = true;
  lock.unlock();
  Result<void> result = flush_open_group();
  lock.lock();
  is_flushing_ = false;
  flush_ended_.notify_all();
  return result;
}

Result<void> RedoLog::flush_open_group() {
  std::unique_lock lock(mutex_);
  if (has_failed_) return failure_;
  const GroupHeader group{.position = open_position_, .size = std::exchange(open_size_, 0)};
  const uint64_t history_position = appended_history_position_;
  const uint64_t padded_size = round_up(group.size, kLogBlockSize);
  const bool has_commit_mark = is_only_copy_;
  open_position_ += padded_size + (has_commit_mark ? kLogBlockSize : 0);
  const uint64_t end_position = open_position_;
  open_group_.swap(flushed_group_);
  lock.unlock();

  Result<void> result =
      write_group(std::as_writable_bytes(std::span(flushed_group_)).first(padded_size), group);
  if (result && has_commit_mark) result = write_commit_mark(group.position + padded_size);
  if (!result) return record_failure(result.error());
  if (flushed_group_.size() > kMaxRetainedBlockCount) flushed_group_ = LogBlocks();

  lock.lock();
  {
    const std::scoped_lock reply_lock(reply_mutex_);
    durable_position_ = end_position;
    durable_history_position_ = history_position;
    writes_.discard_writes_through(durable_position_);
  }
  wake_sessions();
  return failure_;
}

Result<void> RedoLog::write_group(std::span<std::byte> blocks, const GroupHeader& group) {
  if (group.position + blocks.size() > tail_ + options_.capacity)
    return make_error(EFBIG, "a group of {} bytes exceeds the space in the log", group.size);
  TRY(options_.check_log());
  copy_bytes(get_bytes(group), blocks);
  copy_bytes(get_bytes(compute_group_checksum(blocks.first(group.size), options_.random_value)),
             blocks);
  for (uint64_t written_size = 0; written_size < blocks.size(); ++completed_write_count_) {
    const uint64_t offset = (group.position + written_size) % options_.capacity;
    const uint64_t size =
        std::min({blocks.size() - written_size, options_.capacity - offset, kMaxWriteSize});
    TRY(files_.get_log().write_bytes(kRingOffset + offset, blocks.subspan(written_size, size)));
    written_size += size;
  }
  return files_.get_log().sync_file();
}

Result<void> RedoLog::write_commit_mark(uint64_t position) {
  LogBlock block{};
  return write_group(block.bytes, {.position = position, .size = sizeof(GroupHeader)});
}

// Requires `reply_mutex_`.
bool RedoLog::overlaps_running_change(std::span<const PoolOperation> operations) const {
  return changed_regions_.size() > kMaxComparedRegionCount ||
         std::ranges::any_of(changed_regions_, [operations](const ChangedRegion& changed) {
           const Region region{PoolOffset{changed.entry.address}, changed.entry.size};
           return std::ranges::any_of(operations, std::bind_front(have_overlap, region),
                                      get_accessed_region);
         });
}

ReplyCondition RedoLog::find_reply_condition(std::span<const PoolOperation> operations) {
  std::unique_lock lock(reply_mutex_);
  // The batch may have seen stores that `writes_` lacks until their change has ended.
  if (overlaps_running_change(operations)) {
    lock.unlock();
    const std::scoped_lock change_lock(mutex_);
    lock.lock();
  }
  const auto has_volatile_bytes = [this](const PoolOperation& operation) {
    return writes_.has_write_after(get_accessed_region(operation), durable_position_);
  };
  // After a failure, is_durable() fails for any position but 0.
  if (has_failed_) return {.log_position = UINT64_MAX};
  if (writes_.has_any_write_after(durable_position_) &&
      std::ranges::any_of(operations, has_volatile_bytes)) {
    return {appended_position_, appended_history_position_};
  }
  return {0, durable_history_position_};
}

Result<bool> RedoLog::is_durable(uint64_t position, const Waker& waker) {
  if (durable_position_ >= position && !has_failed_) return true;
  const std::scoped_lock lock(mutex_);
  TRY(get_failure());
  if (durable_position_ >= position) return true;
  durability_waiters_.emplace(position, &waker);
  return false;
}

Result<bool> RedoLog::has_space(const Waker& waker) {
  if (has_space_ && !has_failed_) return true;
  const std::scoped_lock lock(mutex_);
  TRY(get_failure());
  if (!has_space_) space_waiters_.insert(&waker);
  return has_space_.load();
}

void RedoLog::remove_waker(const Waker& waker) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(durability_waiters_, [&](const auto& waiter) { return waiter.second == &waker; });
  space_waiters_.erase(&waker);
}

void RedoLog::wake_sessions() {
  while (!durability_waiters_.empty() &&
         (has_failed_ || durability_waiters_.begin()->first <= durable_position_)) {
    (*durability_waiters_.extract(durability_waiters_.begin()).value().second)();
  }
  if (!has_failed_ && !has_space_) return;
  for (const Waker* waker : std::exchange(space_waiters_, {})) (*waker)();
}

bool RedoLog::is_stalled() {
  const uint64_t write_count = completed_write_count_;
  return std::exchange(observed_write_count_, write_count) == write_count &&
         (appended_position_ > durable_position_ || !has_space_);
}

tl::unexpected<Error> RedoLog::record_failure(const Error& error) {
  const std::scoped_lock lock(mutex_);
  if (failure_) {
    failure_ = tl::make_unexpected(error);
    has_failed_ = true;
    options_.report_failure(error);
    wake_sessions();
  }
  return tl::make_unexpected(failure_.error());
}

Result<void> RedoLog::get_failure() const {
  if (!has_failed_) return {};
  const std::scoped_lock lock(mutex_);
  return failure_;
}

}  // namespace poolfs
