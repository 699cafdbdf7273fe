// The steps of a RedoLog that write the image.
//
// A checkpoint takes the set of dirty pages, and writes their current content while changes
// continue. A page may thus be later than the new tail, or torn. The replay from that tail repairs
// both, since an entry has the resulting bytes.
#include "common/bits.h"
#include "pool/integrity/batch_history.h"
#include "pool/integrity/dirty_flag.h"
#include "pool/mapped/batch_executor.h"
#include "server/durable/redo_log.h"

namespace poolfs {
namespace {

// A batch waits for at most this many pages.
constexpr size_t kPagesPerLock = 32;

// Calls `visit` with the index in `pages` and the length of each run of consecutive pages.
void visit_runs(std::span<const uint64_t> pages, const auto& visit) {
  for (size_t start = 0, end = 0; start < pages.size(); start = end) {
    while (++end < pages.size() && pages[end] == pages[end - 1] + 1) {
    }
    visit(start, end - start);
  }
}

}  // namespace

Result<void> RedoLog::attach_log() {
  // A killed process may have left dirty pages, and a stored flag that still names the old header.
  TRY(files_.sync_content());
  const uint64_t generation = get_generation(TRY(files_.read_flag())) + 1;
  tail_ = appended_position_ = durable_position_ = open_position_ = generation * kLogBlockSize;
  appended_history_position_ = durable_history_position_ = load_latest_position(memory_);
  BatchExecutor(memory_).push_back(
      PoolOperation::make_store(kDirtyFlagOffset, make_dirty_flag(generation, log_id_)));
  TRY(write_header(tail_));
  TRY(files_.write_flag(tail_, log_id_));
  return files_.sync_content();
}

Result<void> RedoLog::write_header(uint64_t tail) const {
  return files_.write_header({.log_id = log_id_,
                              .seed = options_.random_value,
                              .capacity = options_.capacity,
                              .tail = tail});
}

Result<void> RedoLog::close_log() {
  const std::scoped_lock lock(checkpoint_mutex_);
  const Result<void> result = write_last_checkpoint();
  return result || result.error().code != ENOENT ? result : write_image_without_log();
}

// The memory is between two changes, which is a state that SIGKILL could leave.
Result<void> RedoLog::write_image_without_log() {
  TRY(check_image());
  const std::scoped_lock lock(mutex_);
  if (checkpoint_) dirty_pages_.insert(checkpoint_->pages.begin(), checkpoint_->pages.end());
  // If this is interrupted and the log is put back, the recovery refuses that log as too old.
  const uint64_t end_position = open_position_ + kLogBlockSize;
  TRY(files_.write_trailer(end_position));
  TRY(files_.sync_content());
  for (const uint64_t page : dirty_pages_) {
    LogBlock block;
    const std::span<const std::byte> content = get_content(page * kLogBlockSize, kLogBlockSize);
    copy_bytes(content, block.bytes);
    TRY(check_memory());
    TRY(files_.write_content(page * kLogBlockSize, std::span(block.bytes).first(content.size())));
  }
  return files_.detach_log(end_position);
}

Result<void> RedoLog::write_last_checkpoint() {
  while (checkpoint_) TRY(run_checkpoint_step());
  do {
    TRY(run_checkpoint_step());
  } while (checkpoint_);
  return files_.detach_log(tail_);
}

Result<bool> RedoLog::continue_checkpoint() {
  const std::scoped_lock checkpoint_lock(checkpoint_mutex_);
  if (const std::scoped_lock lock(mutex_); !checkpoint_ && !is_checkpoint_due()) return false;
  TRY(run_checkpoint_step());
  return true;
}

Result<void> RedoLog::check_files() {
  const std::scoped_lock lock(checkpoint_mutex_);
  TRY(get_failure());
  const Result<void> result = check_image().and_then(options_.check_log);
  return result ? result : record_failure(result.error());
}

// The trailer of a grown file is not at its end, and can survive a truncation.
Result<void> RedoLog::check_image() const {
  const Result<Word> flag = [this]() -> Result<Word> {
    TRY(files_.check_image_size(memory_.get_size()));
    TRY(files_.read_trailer_position());
    return files_.read_flag();
  }();
  if (flag == make_dirty_flag(tail_ / kLogBlockSize, log_id_)) return {};
  if (!flag && flag.error().code != ENODATA && flag.error().code != EUCLEAN)
    return tl::make_unexpected(flag.error());
  return make_error(ESTALE, "the file was overwritten or truncated while it was served");
}

Result<void> RedoLog::run_checkpoint_step() {
  TRY(get_failure());
  const Result<void> result = check_image().and_then([this] {
    if (!checkpoint_) return begin_checkpoint();
    return checkpoint_->written_count < checkpoint_->pages.size() ? write_slice()
                                                                  : finish_checkpoint();
  });
  return result ? result : record_failure(result.error());
}

Result<void> RedoLog::begin_checkpoint() {
  TRY(flush_changes());
  std::unique_lock lock(mutex_);
  checkpoint_pages_ = std::exchange(dirty_pages_, {});
  checkpoint_ = {.tail = open_position_, .pages = {}};
  lock.unlock();
  checkpoint_->pages.assign(checkpoint_pages_.begin(), checkpoint_pages_.end());
  std::ranges::sort(checkpoint_->pages);
  return {};
}

Result<void> RedoLog::write_slice() {
  auto pages = std::span<const uint64_t>(checkpoint_->pages).subspan(checkpoint_->written_count);
  pages = pages.first(std::min(pages.size(), options_.slice_page_count));
  checkpoint_->written_count += pages.size();
  slice_.resize(pages.size() * kLogBlockSize);
  for (size_t start = 0; start < pages.size(); start += kPagesPerLock) {
    const std::scoped_lock lock(mutex_);
    for (size_t index = start; index < std::min(start + kPagesPerLock, pages.size()); ++index) {
      copy_bytes(get_content(pages[index] * kLogBlockSize, kLogBlockSize),
                 std::span(slice_).subspan(index * kLogBlockSize));
    }
  }
  TRY(check_memory());
  // Invariants 2 and 3 of the files.
  TRY(flush_changes());
  TRY(check_image());  // The trailer would extend a file that was truncated during the flush.
  TRY(files_.write_trailer(durable_position_));
  Result<void> result;
  visit_runs(pages, [&](size_t index, size_t count) {
    const uint64_t address = pages[index] * kLogBlockSize;
    const size_t size = get_content(address, count * kLogBlockSize).size();
    if (result)
      result =
          files_.write_content(address, std::span(slice_).subspan(index * kLogBlockSize, size));
  });
  TRY(result);
  // Otherwise all pages would be queued at once, ahead of the groups and without visible progress.
  TRY(files_.write_back_content());
  ++completed_write_count_;
  return {};
}

Result<void> RedoLog::finish_checkpoint() {
  const uint64_t tail = checkpoint_->tail;
  TRY(flush_through(tail));
  TRY(files_.write_flag(tail, log_id_));
  TRY(files_.sync_content());
  TRY(write_header(tail));
  std::unordered_set<uint64_t> written_pages;  // Is freed without the mutex.
  {
    const std::scoped_lock lock(mutex_);
    written_pages.swap(checkpoint_pages_);
    ++finished_checkpoint_count_;
    tail_ = tail;
    ++completed_write_count_;
    has_space_ = get_used_size() + 2 * options_.max_change_size <= options_.capacity;
    wake_sessions();
  }
  release_clean_pages();
  checkpoint_.reset();
  return {};
}

// Waiting for `checkpoint_mutex_` instead could take as long as the load lasts.
Result<std::vector<Region>> RedoLog::find_damaged_image_pages(Region region) {
  const uint64_t start = to_integer(region.offset);
  std::vector<std::byte> stored(region.size);
  std::unique_lock lock(mutex_);
  const uint64_t checkpoint_count = finished_checkpoint_count_;
  lock.unlock();
  const std::vector<uint64_t> unreadable_offsets = TRY(files_.read_stored_content(start, stored));
  std::vector<Region> pages;
  for (uint64_t address = start; address < start + region.size; address += kLogBlockSize) {
    const auto bytes = std::span(stored).subspan(
        address - start, std::min(kLogBlockSize, start + region.size - address));
    const std::scoped_lock page_lock(mutex_);
    // The checkpoint may have written a page after its read.
    if (finished_checkpoint_count_ != checkpoint_count) return make_error(EAGAIN);
    if (dirty_pages_.contains(address / kLogBlockSize) ||
        checkpoint_pages_.contains(address / kLogBlockSize))
      continue;
    if (std::ranges::binary_search(unreadable_offsets, address) ||
        !files_.is_same_content(address, bytes, get_content(address, bytes.size()))) {
      pages.push_back({PoolOffset{address}, bytes.size()});
    }
  }
  return pages;
}

void RedoLog::release_clean_pages() {
  const std::vector<uint64_t>& pages = checkpoint_->pages;
  std::vector<uint64_t> clean_pages;
  for (size_t start = 0; start < pages.size(); start += kPagesPerLock) {
    std::unique_lock lock(mutex_);
    clean_pages.clear();
    std::ranges::copy_if(
        std::span(pages).subspan(start, std::min(kPagesPerLock, pages.size() - start)),
        std::back_inserter(clean_pages), [this](uint64_t page) {
          return page * kLogBlockSize < kSumsAddress && !dirty_pages_.contains(page);
        });
    // After a failure, the image may have been overwritten.
    if (has_failed_) return;
    if (clean_pages.empty()) continue;
    // A release flushes the TLBs of all cores, so only changes of this region wait for it.
    const std::scoped_lock release_lock(release_mutex_);
    released_region_ = {PoolOffset{clean_pages.front() * kLogBlockSize},
                        (clean_pages.back() + 1 - clean_pages.front()) * kLogBlockSize};
    lock.unlock();
    visit_runs(clean_pages, [&](size_t index, size_t count) {
      options_.release_pages(
          {PoolOffset{clean_pages[index] * kLogBlockSize}, count * kLogBlockSize});
    });
  }
}

}  // namespace poolfs
