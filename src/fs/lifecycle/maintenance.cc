#include "fs/lifecycle/maintenance.h"

#include <spdlog/spdlog.h>

#include "common/thread/interruptible_sleep.h"
#include "fs/eviction/evictor.h"
#include "fs/inode/last_use.h"
#include "fs/listing/overflow_trees.h"
#include "fs/listing/snapshot_cache.h"
#include "fs/preallocation/block_transfer.h"
#include "fs/reclaim/reclaim.h"
#include "host/clock/clock_synchronizer.h"

namespace poolfs {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kReclaimInterval{100};
constexpr milliseconds kEvictionInterval{50};
// An orphan is freed only after this time. Another host may have looked up its name just before the
// removal, and its open or stat would get ESTALE.
constexpr milliseconds kGracePeriod{400};
constexpr milliseconds kSweepInterval{1000};
// Of all hosts together, while the sweep finds no orphan.
constexpr uint32_t kMaxSweepStepsPerInterval = 48;
constexpr milliseconds kMemberPollInterval{1000};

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

// Ignores kFenced: the recovery of the fenced incarnation returns the space of its workers.
Result<void> translate_worker_result(const Result<void>& result,
                                     const std::stop_token& stop_token) {
  if (result || get_retry_reason(result) == RetryReason::kFenced) return {};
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

Maintenance::Maintenance(Volume& volume)
    : volume_(volume),
      monitor_(
          membership_.get_pool_context(), volume.get_clock(),
          std::bind_front(&BlockTransfer::complete_abandoned_block_transfer, std::ref(volume))) {}

void Maintenance::start_threads() {
  const auto get_time_until_tick = [this] {
    return ClockSynchronizer::get_time_until_tick(volume_.get_layout(), volume_.get_clock(),
                                                  membership_.get_host_count(),
                                                  volume_.get_environment().generate_random());
  };
  // The first call precedes the first tick, and start_tasks() has just done its work.
  const auto run_tick = [this, is_first = true](const std::stop_token& stop_token) mutable {
    return std::exchange(is_first, false) ? Result<void>()
                                          : send_heartbeat(stop_token, TimeExchange::kAtTick);
  };
  threads_.push_back(start_periodic_thread("heartbeat", get_time_until_tick, run_tick));
  const auto get_watch_interval = [this] {
    return Monitor::get_watch_interval(volume_.get_layout(), volume_.is_remote());
  };
  threads_.push_back(start_periodic_thread("monitor", get_watch_interval,
                                           std::bind_front(&Maintenance::watch_hosts, this)));
  const auto get_reclaim_interval = [] { return kReclaimInterval; };
  threads_.push_back(start_periodic_thread("reclaimer", get_reclaim_interval,
                                           std::bind_front(&Maintenance::run_reclaimer, this)));
  const auto get_eviction_interval = [] { return kEvictionInterval; };
  const auto run_evictor = [this](const std::stop_token& stop_token) {
    return volume_.get_evictor().run_rounds(stop_token, /*is_scheduled=*/true);
  };
  threads_.push_back(start_periodic_thread("evictor", get_eviction_interval, run_evictor));
  if (!volume_.get_layout().is_partitioned()) return;
  const auto visit = [this, pool = membership_.get_pool_context().pool, count = uint64_t{0}](
                         const std::stop_token& stop_token) mutable -> Result<void> {
    if (count++ == 0) return {};
    if (count % (kMemberPollInterval / kTickInterval) == 0)
      TRY(translate_worker_result(pool->poll_next_member(stop_token), stop_token));
    return visit_partitions(stop_token);
  };
  threads_.push_back(start_periodic_thread("partitions", get_time_until_tick, visit));
}

Result<void> Maintenance::start_tasks(bool has_threads) {
  TRY(volume_.run_with_connection({}, [&](ReconnectingConnection& connection) {
    return ClockSynchronizer(volume_.get_clock(), connection).start_clock(has_threads);
  }));
  TRY(send_heartbeat({}, TimeExchange::kNone));
  if (has_threads) start_threads();
  return {};
}

Result<void> Maintenance::run_all_tasks() {
  TRY(send_heartbeat({}, TimeExchange::kWithoutWait));
  if (volume_.get_layout().is_partitioned()) TRY(visit_partitions({}));
  TRY(watch_hosts({}));
  TRY(run_reclaimer({}));
  return volume_.get_evictor().run_rounds({}, /*is_scheduled=*/false);
}

Result<void> Maintenance::finish_work() {
  TRY(volume_.finish_deferred_work({}));
  flush_overdue_access_times(volume_, {}, {});
  if (const auto result = reclaim_own_orphans(volume_, {}, {}); !result) {
    spdlog::warn("cannot reclaim orphans: {}", describe_error(result.error()));
  }
  if (const auto result = volume_.get_evictor().report_final_usage(); !result) {
    spdlog::warn("cannot report the usage of cache trees: {}", describe_error(result.error()));
  }
  return {};
}

Result<void> Maintenance::send_heartbeat(const std::stop_token& stop_token,
                                         TimeExchange time_exchange) {
  const ExclusiveSection section(is_sending_heartbeat_);
  if (!section.is_entered()) return {};
  const auto summary = volume_.get_traffic_recorder().take_summary(
      *membership_.get_pool_context().pool, TrafficRecorder::Clock::now());
  return membership_.send_heartbeat(stop_token, time_exchange, summary);
}

Result<void> Maintenance::visit_partitions(const std::stop_token& stop_token) {
  const ExclusiveSection section(is_visiting_);
  if (!section.is_entered()) return {};
  return volume_.run_with_connection(
      stop_token, [this](ReconnectingConnection& connection) -> Result<void> {
        TRY(ClockSynchronizer(volume_.get_clock(), connection).visit_tick_partition(time_words_));
        return volume_.get_hazards().clear_slots(connection, volume_.get_layout().get_partitions());
      });
}

Result<void> Maintenance::watch_hosts(const std::stop_token& stop_token) {
  const ExclusiveSection section(is_monitoring_);
  if (!section.is_entered()) return {};
  auto result = volume_.run_with_connection(stop_token, [this](ReconnectingConnection& connection) {
    return monitor_.watch_hosts(connection);
  });
  membership_.set_host_count(monitor_.get_host_count());
  return result;
}

// R9: while this host was expired or fenced, a reclaimer may have skipped its hazard slots, and may
// still be about to free an open orphan. Invalidating the table slot of each fails that
// transaction.
Result<void> Maintenance::protect_open_inodes(const std::stop_token& stop_token) {
  const Caller caller{.stop_token = stop_token};
  // The heartbeat has renewed only the record in the home partition.
  TRY(volume_.run_with_connection(stop_token, [](ReconnectingConnection& connection) {
    return copy_host_record(connection, connection.get_pool_context().host.value_or(HostIndex{}));
  }));
  std::vector<InodeNumber> numbers;
  for (const PartitionIndex partition : volume_.get_layout().get_partitions())
    std::ranges::copy(volume_.get_hazards().copy_slots(partition), std::back_inserter(numbers));
  for (const InodeNumber number : numbers) {
    if (number == kNoInode) continue;
    auto result = volume_.run(caller, Access::kRead, [&](Context& context) -> Result<void> {
      return invalidate_orphan(context, TRY(load_inode(context, number)));
    });
    if (!result && result.error().code != ESTALE) return result;
  }
  return {};
}

Result<void> Maintenance::run_reclaimer(const std::stop_token& stop_token) {
  const ExclusiveSection section(is_reclaiming_);
  if (!section.is_entered()) return {};
  if (membership_.get_unprotected_flag().exchange(false)) {
    if (auto result = protect_open_inodes(stop_token); !result) {
      membership_.get_unprotected_flag() = true;
      return result;
    }
  }
  TRY(volume_.finish_deferred_work(stop_token));
  if (volume_.is_remote())
    TRY(translate_worker_result(volume_.get_workers().adjust_reservations(stop_token), stop_token));
  flush_overdue_access_times(volume_, stop_token);
  // The evictor publishes it too, but either thread can be busy for seconds.
  TRY(volume_.get_evictor().publish_transient_space(stop_token));
  TRY(reclaim_own_orphans(volume_, stop_token, kGracePeriod));
  const auto now = volume_.get_environment().get_monotonic_time();
  if (now < next_sweep_time_) return {};
  next_sweep_time_ = now + kSweepInterval;
  volume_.get_snapshot_cache().drop_idle_snapshots();
  if (!sweep_.candidates.empty() ||
      ++sweep_round_count_ % divide_up(membership_.get_host_count(), kMaxSweepStepsPerInterval) ==
          0)
    TRY(advance_sweep(volume_, stop_token, sweep_));
  TRY(release_expired_names(volume_, stop_token));
  return translate_worker_result(volume_.get_workers().release_idle_workers(stop_token),
                                 stop_token);
}

}  // namespace poolfs
