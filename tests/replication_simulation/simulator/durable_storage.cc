#include "replication_simulation/simulator/durable_storage.h"

#include "common/bits.h"
#include "pool/durable/log_recovery.h"
#include "pool/integrity/dirty_flag.h"

namespace poolfs::replication_simulation {
namespace {

// The largest batch writes one payload of kMinBulkSize. The ring wraps after 32 groups at most.
constexpr uint64_t kMaxChangeSize = uint64_t{32} << 10;
constexpr uint64_t kLogCapacity = 4 * kMaxChangeSize;
constexpr uint64_t kTrailerId = 1;

}  // namespace

DurableStorage::DurableStorage(Network& network, const Node& node, size_t sum_count)
    : network_(network),
      node_(node),
      page_sums_(sum_count),
      disk_(network, kLogCapacity, sum_count * sizeof(uint64_t)) {}

void DurableStorage::replace_image(std::span<const Word> content) {
  std::vector<Word> image(content.begin(), content.end());
  if (!image.empty()) {
    image[to_integer(kDirtyFlagOffset) / sizeof(Word)] = {};
    image[to_integer(kTrailerReferenceOffset) / sizeof(Word)] = {
        content.size_bytes() - sizeof(Word), kTrailerId};
    image.back() = {0, kTrailerId};
  }
  disk_.replace_image(std::as_bytes(std::span(image)));
}

Result<RedoLog*> DurableStorage::start_log(const PoolMemory& memory) {
  Random& random = network_.get_random();
  while (true) {
    if (random.is_one_in(3)) disk_.stop_after(random.generate_log_uniform(64));
    if (random.is_one_in(2)) disk_.stop_after_syncs(random.generate_below(8));
    const Result<void> result = try_start_log(memory);
    if (!result && result.error().code != ECANCELED)
      return add_error_context("the recovery of " + node_.name, result.error());
    disk_.restart_disk(!result && random.is_one_in(2));
    if (result) return log_.get();
    network_.count_event("a start is interrupted");
  }
}

Result<void> DurableStorage::try_start_log(const PoolMemory& memory) {
  log_.reset();
  is_flush_scheduled_ = is_checkpoint_scheduled_ = false;
  DurableFiles files = TRY(disk_.open_files());
  if (names_log(TRY(files.read_flag()))) TRY(recover_image(files));
  copy_bytes(disk_.get_image(), memory.get_bytes({{}, memory.get_size()}));
  copy_bytes(disk_.get_sums(), std::as_writable_bytes(std::span(page_sums_)));
  const auto flush_log = [this] { network_.record_check(log_->flush_changes()); };
  // The kernel's mapping of a released page shows the image.
  const auto release_pages = [this, memory](Region pages) {
    const uint64_t start = std::max(to_integer(pages.offset), kLogBlockSize);
    const uint64_t end = std::min(to_integer(pages.offset) + pages.size, memory.get_size());
    if (start >= end) return;
    handle_release_();
    copy_bytes(disk_.get_image().subspan(start, end - start),
               memory.get_bytes({PoolOffset{start}, end - start}));
    network_.count_event("a checkpoint releases pages");
  };
  log_ = std::make_shared<RedoLog>(
      std::move(files), memory, page_sums_,
      RedoLogOptions{.capacity = kLogCapacity,
                     .max_change_size = kMaxChangeSize,
                     .random_value = network_.generate_id(),
                     .slice_page_count = 1,
                     .request_flush = [=, this] { schedule_step(is_flush_scheduled_, flush_log); },
                     .request_checkpoint = [this] { schedule_checkpoint_step(); },
                     .release_pages = release_pages,
                     .report_failure = [](const Error&) {}});
  return log_->attach_log();
}

void DurableStorage::schedule_step(bool& is_scheduled, const Callback& step) {
  if (std::exchange(is_scheduled, true)) return;
  const auto limit = network_.get_random().choose_value<Duration>({200us, 2ms, 2ms, 20ms});
  network_.start_timer(node_, log_, flush_time_ + network_.choose_duration(limit),
                       [this, &is_scheduled, step] {
                         is_scheduled = false;
                         is_step_running_ = true;
                         step();
                         is_step_running_ = false;
                       });
}

void DurableStorage::set_flush_time(Duration flush_time, Callback handle_wait) {
  flush_time_ = flush_time;
  disk_.set_sync_handler([this, handle_wait = std::move(handle_wait)] {
    if (!is_step_running_) handle_wait();
  });
}

void DurableStorage::schedule_checkpoint_step() {
  schedule_step(is_checkpoint_scheduled_, [this] {
    const Result<bool> has_run = log_->continue_checkpoint();
    network_.record_check(has_run.map([](bool) {}));
    if (has_run == true) schedule_checkpoint_step();
  });
}

void DurableStorage::stop_log() {
  if (!log_) return;
  Random& random = network_.get_random();
  disk_.stop_after(random.is_one_in(2) ? random.generate_below(2) : random.generate_below(16));
  if (random.is_one_in(2)) std::ignore = log_->flush_changes();
  if (random.is_one_in(4)) std::ignore = log_->close_log();
  while (log_->continue_checkpoint() == true) {
  }
  log_.reset();
  disk_.restart_disk(!random.is_one_in(4));
}

}  // namespace poolfs::replication_simulation
