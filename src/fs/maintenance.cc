// A host's periodic work. The heartbeat has its own thread, so that no other work can delay it.
#include <spdlog/spdlog.h>

#include "common/interruptible_sleep.h"
#include "fs/eviction/evictor.h"
#include "fs/last_use.h"
#include "fs/reclaim.h"
#include "fs/retained_names.h"
#include "host/clock_synchronizer.h"

namespace poolfs {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kReclaimInterval{100};
constexpr milliseconds kEvictionInterval{50};
// Lets an open or stat that follows a lookup on another host find the inode.
constexpr milliseconds kGracePeriod{400};
constexpr milliseconds kSweepInterval{1000};

// Holds `flag` unless another thread does.
class ExclusiveSection {
 public:
  explicit ExclusiveSection(std::atomic<bool>& flag)
      : flag_(flag), is_entered_(!flag.exchange(true)) {}
  ExclusiveSection(const ExclusiveSection&) = delete;
  ExclusiveSection& operator=(const ExclusiveSection&) = delete;
  ~ExclusiveSection() {
    if (is_entered_) flag_ = false;
  }

  bool is_entered() const { return is_entered_; }

 private:
  std::atomic<bool>& flag_;
  bool is_entered_;
};

// The recovery of a fenced incarnation takes over its workers.
Result<void> translate_worker_result(const Result<void>& result,
                                     const std::stop_token& stop_token) {
  if (result || result.error().code == kFenced) return {};
  return translate_error(result.error(), stop_token);
}

std::jthread start_periodic_thread(const char* name,
                                   std::function<std::chrono::nanoseconds()> get_interval,
                                   std::function<Result<void>(const std::stop_token&)> task) {
  return std::jthread([name, get_interval = std::move(get_interval),
                       task = std::move(task)](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), name);
    std::string logged_message;
    while (!stop_token.stop_requested()) {
      const auto result = task(stop_token);
      // The pool logs an outage once.
      if (!result && !stop_token.stop_requested() && !result.error().is_outage &&
          describe_error(result.error()) != logged_message) {
        logged_message = describe_error(result.error());
        spdlog::error("{}: {}", name, logged_message);
      }
      sleep_unless_stopped(get_interval(), stop_token);
    }
  });
}

}  // namespace

void Volume::start_threads() {
  const auto get_heartbeat_interval = [this] { return Monitor::get_poll_interval(get_layout()); };
  threads_.push_back(start_periodic_thread("heartbeat", get_heartbeat_interval,
                                           std::bind_front(&Volume::send_heartbeat, this)));
  const auto get_watch_interval = [this] {
    return Monitor::get_watch_interval(get_layout(), is_remote());
  };
  threads_.push_back(start_periodic_thread("monitor", get_watch_interval,
                                           std::bind_front(&Volume::watch_hosts, this)));
  const auto get_reclaim_interval = [] { return kReclaimInterval; };
  threads_.push_back(start_periodic_thread("reclaimer", get_reclaim_interval,
                                           std::bind_front(&Volume::run_reclaimer, this)));
  const auto get_eviction_interval = [] { return kEvictionInterval; };
  const auto run_evictor = [this](const std::stop_token& stop_token) {
    return evictor_->run_rounds(stop_token, /*is_scheduled=*/true);
  };
  threads_.push_back(start_periodic_thread("evictor", get_eviction_interval, run_evictor));
  const auto get_time_until_tick = [this] {
    return ClockSynchronizer::get_time_until_tick(clock_, get_environment().generate_random());
  };
  // The first call precedes the first tick, and start_clock() has just done its work.
  const auto run_tick = [this, is_first = true](const auto& stop_token) mutable {
    return std::exchange(is_first, false) ? Result<void>() : exchange_time(stop_token, true);
  };
  threads_.push_back(start_periodic_thread("clock", get_time_until_tick, run_tick));
}

Result<void> Volume::start_clock() {
  TRY(run_with_channel({}, [this](Channel& channel) {
    return ClockSynchronizer(clock_, channel).start_clock(options_.has_maintenance_thread);
  }));
  return send_heartbeat({});
}

Result<void> Volume::exchange_time(const std::stop_token& stop_token, bool can_wait) {
  return run_with_channel(stop_token, [&](Channel& channel) {
    return ClockSynchronizer(clock_, channel).exchange_time(can_wait);
  });
}

Result<void> Volume::send_heartbeat(const std::stop_token& stop_token) {
  const ExclusiveSection section(is_sending_heartbeat_);
  if (!section.is_entered()) return {};
  destroy_fenced_incarnation();
  std::unique_lock lock(mutex_);
  Incarnation& incarnation = incarnations_.back();
  lock.unlock();

  Channel& channel = incarnation.host->get_monitor_channel();
  channel.exchange_stop_token(&stop_token);
  auto result = incarnation.heartbeat_sender.send_heartbeat(hazards_);
  if (result && incarnation.heartbeat_sender.take_expiry()) {
    spdlog::warn("this host had expired, and is live again");
    are_open_inodes_unprotected_ = true;
  }
  channel.exchange_stop_token(nullptr);
  const Attachment& attachment = channel.get_attachment();
  if (attachment.is_fenced) return rejoin(attachment.incarnation, stop_token);
  return result ? result : translate_error(result.error(), stop_token);
}

Result<void> Volume::watch_hosts(const std::stop_token& stop_token) {
  const ExclusiveSection section(is_monitoring_);
  if (!section.is_entered()) return {};
  return run_with_channel(stop_token,
                          [this](Channel& channel) { return monitor_.watch_hosts(channel); });
}

// R9: a reclaimer may have scanned while it could not see this host's hazard slots.
Result<void> Volume::protect_open_inodes(const std::stop_token& stop_token) {
  const Caller caller{.stop_token = stop_token};
  for (const InodeNumber number : hazards_.copy_slots()) {
    if (number == kNoInode) continue;
    auto result = run(caller, Access::kRead, [&](Context& context) -> Result<void> {
      return restamp_orphan(context, TRY(load_inode(context, number)));
    });
    if (!result && result.error().code != ESTALE) return result;
  }
  return {};
}

Result<void> Volume::run_reclaimer(const std::stop_token& stop_token) {
  const ExclusiveSection section(is_reclaiming_);
  if (!section.is_entered()) return {};
  if (are_open_inodes_unprotected_.exchange(false)) {
    if (auto result = protect_open_inodes(stop_token); !result) {
      are_open_inodes_unprotected_ = true;
      return result;
    }
  }
  TRY(finish_deferred_work(stop_token));
  if (is_remote())
    TRY(translate_worker_result(workers_.adjust_reservations(stop_token), stop_token));
  save_overdue_accesses(*this, stop_token);
  TRY(reclaim_own_orphans(*this, stop_token, kGracePeriod));
  const auto now = get_environment().get_monotonic_time();
  if (now < next_sweep_time_) return {};
  next_sweep_time_ = now + kSweepInterval;
  snapshot_cache_.drop_idle_snapshots();
  TRY(advance_sweep(*this, stop_token, sweep_));
  TRY(release_expired_names(*this, stop_token));
  return translate_worker_result(workers_.release_idle_workers(stop_token), stop_token);
}

}  // namespace poolfs
