// Joining, rejoining and leaving a pool, and what lets a failed operation run again.
#include "fs/volume.h"

#include <spdlog/spdlog.h>

#include "common/abortable_wait.h"
#include "common/interruptible_sleep.h"
#include "fs/eviction/evictor.h"
#include "fs/file_data.h"
#include "fs/lanes.h"
#include "fs/last_use.h"
#include "fs/reclaim.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kJoinWait{1};
// A host that cannot reach its server within this time stays in the pool, like one that crashed.
constexpr std::chrono::seconds kLeaveTimeout{10};

}  // namespace

Volume::Volume(std::unique_ptr<Attachment> attachment, const FileSystemOptions& options)
    : attachment_(std::move(attachment)),
      options_(options),
      workers_(get_layout(), get_environment()),
      hazards_(get_layout().get_geometry().hazard_slots_per_host),
      evictor_(std::make_unique<Evictor>(*this)) {}

Result<std::unique_ptr<Volume>> Volume::join(std::unique_ptr<Attachment> attachment,
                                             const FileSystemOptions& options) {
  auto volume = std::make_unique<Volume>(std::move(attachment), options);
  Channel channel(*volume->attachment_);
  volume->image_ = TRY(ImageReader::open(channel, volume->get_layout().get_image(),
                                         volume->is_remote() ? options.image_cache_size : 0));
  volume->base_root_ = TRY(volume->image_->read_inode(channel, kRootInode));
  TRY(volume->attachment_->identity->acquire_use_mark());
  TRY(volume->add_incarnation({}));
  TRY(volume->start_clock());
  if (options.has_maintenance_thread) volume->start_threads();
  return volume;
}

Result<void> Volume::add_incarnation(const std::stop_token& stop_token) {
  Channel channel(*attachment_);
  if (stop_token.stop_possible()) channel.exchange_stop_token(&stop_token);
  auto host = TRY(Host::join(channel));
  if (options_.caches_pinned_names) TRY(unpin_counter_.register_host(*host));

  // The files that a fenced incarnation had open keep their hazard slots.
  const std::vector<InodeNumber> inodes = hazards_.copy_slots();
  if (!inodes.empty()) {
    Channel& host_channel = host->get_monitor_channel();
    TRY(host->raise_hazard_count(host_channel, inodes.size() - 1));
    auto write = PoolOperation::make_write(get_layout().get_hazard_slot(host->get_index(), 0),
                                           std::as_bytes(std::span(inodes)));
    TRY(host_channel.execute_private_writes({&write, 1}));
  }
  std::unique_lock lock(mutex_);
  const std::string description = description_;
  lock.unlock();
  if (!description.empty()) TRY(host->write_info(host->get_monitor_channel(), description));
  lock.lock();
  workers_.set_latest_host(*incarnations_.emplace_back(std::move(host), clock_).host);
  are_open_inodes_unprotected_ = !inodes.empty();
  return {};
}

Result<void> Volume::rejoin(uint64_t fenced_incarnation, const std::stop_token& stop_token) {
  if (is_leaving_) return make_error(EIO, "this host was fenced or cannot reach its server");
  while (is_joining_.exchange(true)) {
    if (is_stopped_or_aborted(stop_token)) return translate_error({EINTR, {}}, stop_token);
    get_environment().sleep_for(kJoinWait);
  }
  Result<void> result;
  if (std::unique_lock lock(mutex_);
      incarnations_.back().host->get_attachment().incarnation == fenced_incarnation) {
    lock.unlock();
    result = add_incarnation(stop_token);
    if (result)
      spdlog::warn("this host was fenced, and rejoined {}", attachment_->pool->get_location());
  }
  is_joining_ = false;
  if (result || result.error().code == kFenced) return {};
  if (result.error().code == EINTR || result.error().code == kUnreachable) {
    return translate_error(result.error(), stop_token);
  }
  return make_error(EIO, "cannot join the pool again: {}", describe_error(result.error()));
}

void Volume::destroy_fenced_incarnation() {
  const std::scoped_lock lock(mutex_);
  Incarnation& oldest = incarnations_.front();
  if (incarnations_.size() == 1 || !workers_.skip_free_workers(oldest.next_worker_index)) return;
  for (size_t index = 0; index < kCounterCount; ++index) {
    fenced_counts_[index] += oldest.host->get_counter(static_cast<Counter>(index));
  }
  incarnations_.pop_front();
}

HostIndex Volume::get_host_index() {
  const std::scoped_lock lock(mutex_);
  return incarnations_.back().host->get_index();
}

void Volume::begin_leave() {
  if (is_leaving_.exchange(true) || !is_remote() || options_.environment != nullptr) return;
  leave_timer_ = std::jthread([this](const std::stop_token& stop_token) {
    if (sleep_unless_stopped(kLeaveTimeout, stop_token)) attachment_->abort_source.request_stop();
  });
}

Volume::~Volume() {
  if (const std::scoped_lock lock(mutex_); incarnations_.empty()) return;
  begin_leave();
  threads_.clear();
  Channel& channel = incarnations_.back().host->get_monitor_channel();
  // Leaving may be the first access that finds another pool, where nobody recovers this host.
  const Result<void> result = channel.has_original_pool() ? leave() : Result<void>();
  if (!channel.has_original_pool()) {
    get_environment().remove_liveness_evidence(channel.get_attachment().incarnation);
  } else if (!result) {
    spdlog::warn("cannot leave {}: {}; other hosts will recover this host's space",
                 attachment_->pool->get_location(), describe_error(result.error()));
  }
}

Result<void> Volume::leave() {
  TRY(finish_deferred_work({}));
  save_overdue_accesses(*this, {}, {});
  if (const auto result = reclaim_own_orphans(*this, {}, {}); !result) {
    spdlog::warn("cannot reclaim orphans: {}", describe_error(result.error()));
  }
  if (const auto result = evictor_->report_final_usage(); !result) {
    spdlog::warn("cannot report the usage of cache trees: {}", describe_error(result.error()));
  }
  return incarnations_.back().host->leave();
}

uint64_t Volume::get_counter(Counter counter) {
  if (counter == Counter::kReclaimedInodes) return reclaimed_inode_count_;
  const std::scoped_lock lock(mutex_);
  uint64_t total = fenced_counts_[static_cast<size_t>(counter)];
  for (const Incarnation& incarnation : incarnations_)
    total += incarnation.host->get_counter(counter);
  return total;
}

Result<void> Volume::set_description(std::string_view description) {
  {
    const std::scoped_lock lock(mutex_);
    description_ = description;
  }
  const auto write_description = [this](const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    const std::string text = description_;
    lock.unlock();
    return run_with_worker(WorkerKind::kReader, stop_token, [&](const WorkerLease& lease) {
      return lease.host.write_info(lease.worker.channel, text);
    });
  };
  Result<void> result = write_description({});
  if (result || !result.error().is_outage || is_leaving_) return result;
  // A mount calls this when programs already use it.
  defer_cleanup(write_description);
  return {};
}

Result<void> Volume::prepare(const Caller& caller, const Preparation& preparation, Access& access) {
  if (preparation.kind == Preparation::kBorrowWriter) {
    access = Access::kCoordinate;
    return {};
  }
  auto result = run(caller, Access::kCoordinate, [&](Context& context) -> Result<void> {
    context.priority = Priority::kEmergency;
    Inode inode = TRY(load_unsettled_inode(context, preparation.inode));
    if (inode.record.has_flag(kRestamping)) return finish_restamping(context, inode);
    if (!inode.record.has_flag(kHasExcessBlocks)) return {};
    TRY(trim_excess_blocks(context, inode));
    return store_inode(context, inode);
  });
  // The operation reports a freed inode itself, if it still gets that far.
  return !result && result.error().code == ESTALE ? Result<void>() : result;
}

}  // namespace poolfs
