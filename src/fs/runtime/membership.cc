#include "fs/runtime/membership.h"

#include <spdlog/spdlog.h>

#include "common/thread/abortable_wait.h"
#include "common/thread/interruptible_sleep.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kJoinWait{1};
// A host that cannot reach its server within this time stays in the pool, like one that crashed.
constexpr std::chrono::seconds kLeaveTimeout{10};

}  // namespace

tl::unexpected<Error> translate_error(const Error& error, const std::stop_token& stop_token) {
  if (error.retry_reason != RetryReason::kNone) return make_error(EIO, "{}", error.message);
  const bool is_aborted = error.code == EINTR && !stop_token.stop_requested();
  if (!is_aborted && error.code != ETIMEDOUT) return tl::make_unexpected(error);
  return tl::make_unexpected(Error{.code = EIO,
                                   .message = is_aborted ? "the call was aborted" : error.message,
                                   .is_outage = true,
                                   .kind = error.kind});
}

Membership::Membership(std::unique_ptr<PoolContext> pool_context,
                       std::function<Result<void>(Host&)> register_host)
    : pool_context_(std::move(pool_context)),
      register_host_(std::move(register_host)),
      workers_(pool_context_->layout, get_environment()),
      hazards_(pool_context_->layout) {}

Membership::~Membership() = default;

Result<void> Membership::add_incarnation(const std::stop_token& stop_token) {
  ReconnectingConnection connection(*pool_context_);
  if (stop_token.stop_possible()) connection.exchange_stop_token(&stop_token);
  auto host = TRY(Host::join(connection));
  TRY(register_host_(*host));

  // The files that a fenced incarnation had open keep their hazard slots.
  bool has_open_inodes = false;
  for (const PartitionIndex partition : pool_context_->layout.get_partitions()) {
    const std::vector<InodeNumber> inodes = hazards_.copy_slots(partition);
    if (inodes.empty()) continue;
    has_open_inodes = true;
    ReconnectingConnection& host_connection = host->get_monitor_connection();
    TRY(host->raise_hazard_count(host_connection, partition, inodes.size() - 1));
    auto write = PoolOperation::make_write(
        pool_context_->layout.get_hazard_slot(host->get_index(), 0, partition),
        std::as_bytes(std::span(inodes)));
    TRY(host_connection.execute_private_writes({&write, 1}));
  }
  std::unique_lock lock(mutex_);
  const std::string description = description_;
  lock.unlock();
  if (!description.empty()) TRY(host->write_info(host->get_monitor_connection(), description));
  lock.lock();
  workers_.set_latest_host(*incarnations_.emplace_back(std::move(host), clock_).host);
  are_open_inodes_unprotected_ = has_open_inodes;
  return {};
}

Result<void> Membership::rejoin(uint64_t fenced_incarnation, const std::stop_token& stop_token) {
  if (is_leaving_) return make_error(EIO, "this host was fenced or cannot reach its server");
  while (is_joining_.exchange(true)) {
    if (is_stopped_or_aborted(stop_token)) return translate_error({EINTR, {}}, stop_token);
    get_environment().sleep_for(kJoinWait);
  }
  Result<void> result;
  if (std::unique_lock lock(mutex_);
      incarnations_.back().host->get_pool_context().incarnation == fenced_incarnation) {
    lock.unlock();
    result = add_incarnation(stop_token);
    if (result)
      spdlog::warn("this host was fenced, and rejoined {}", pool_context_->pool->get_location());
  }
  is_joining_ = false;
  if (result || get_retry_reason(result) == RetryReason::kFenced) return {};
  if (result.error().code == EINTR || result.error().code == ETIMEDOUT) {
    return translate_error(result.error(), stop_token);
  }
  result.error() = {.code = EIO,
                    .message = describe_error(result.error()),
                    .kind = has_error_kind(result, ErrorKind::kPoolReplaced)
                                ? ErrorKind::kPoolReplaced
                                : ErrorKind::kOther};
  return add_error_context("cannot join the pool again", result.error());
}

void Membership::destroy_fenced_incarnation() {
  const std::scoped_lock lock(mutex_);
  Incarnation& oldest = incarnations_.front();
  if (incarnations_.size() == 1 || !workers_.skip_free_workers(oldest.next_worker_index)) return;
  for (size_t index = 0; index < kCounterCount; ++index) {
    fenced_counts_[index] += oldest.host->get_counter(static_cast<Counter>(index));
  }
  incarnations_.pop_front();
}

HostIndex Membership::get_host_index() {
  const std::scoped_lock lock(mutex_);
  return incarnations_.back().host->get_index();
}

uint64_t Membership::get_counter(Counter counter) {
  const std::scoped_lock lock(mutex_);
  uint64_t total = fenced_counts_[static_cast<size_t>(counter)];
  for (const Incarnation& incarnation : incarnations_)
    total += incarnation.host->get_counter(counter);
  return total;
}

void Membership::begin_leave() {
  if (is_leaving_.exchange(true) || !pool_context_->pool->is_remote() ||
      &get_environment() != &get_system_environment())
    return;
  leave_timer_ = std::jthread([this](const std::stop_token& stop_token) {
    if (sleep_unless_stopped(kLeaveTimeout, stop_token)) pool_context_->abort_source.request_stop();
  });
}

Result<void> Membership::send_heartbeat(const std::stop_token& stop_token,
                                        TimeExchange time_exchange,
                                        const std::optional<TrafficSummary>& summary) {
  destroy_fenced_incarnation();
  std::unique_lock lock(mutex_);
  Incarnation& incarnation = incarnations_.back();
  lock.unlock();

  ReconnectingConnection& connection = incarnation.host->get_monitor_connection();
  connection.exchange_stop_token(&stop_token);
  const std::chrono::nanoseconds start_time = get_environment().get_monotonic_time();
  auto result = incarnation.heartbeat_sender.send_heartbeat(hazards_, time_exchange, summary);
  if (result) heartbeat_time_ = start_time;
  if (result && incarnation.heartbeat_sender.take_expiry()) {
    spdlog::warn("this host had expired, and is live again");
    are_open_inodes_unprotected_ = true;
  }
  connection.exchange_stop_token(nullptr);
  const PoolContext& pool_context = connection.get_pool_context();
  if (pool_context.is_fenced) return rejoin(pool_context.incarnation, stop_token);
  return result ? result : translate_error(result.error(), stop_token);
}

void Membership::set_description(std::string_view description) {
  const std::scoped_lock lock(mutex_);
  description_ = description;
}

Result<void> Membership::write_description(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const std::string description = description_;
  lock.unlock();
  return run_with_worker(WorkerKind::kReader, stop_token, [&](const WorkerLease& lease) {
    return lease.host.write_info(lease.worker.connection, description);
  });
}

void Membership::leave(const std::function<Result<void>()>& finish_work) {
  if (incarnations_.empty()) return;
  ReconnectingConnection& connection = incarnations_.back().host->get_monitor_connection();
  Result<void> result;
  if (connection.has_original_pool()) {
    result = finish_work().and_then([this] { return incarnations_.back().host->leave(); });
  }
  // If the pool has been replaced, no host will recover this one and remove its state file, so
  // remove it here. The test is repeated because leaving may have been the first access to notice.
  if (!connection.has_original_pool()) {
    get_environment().remove_liveness_evidence(connection.get_pool_context().incarnation);
  } else if (!result) {
    spdlog::warn("cannot leave {}: {}; other hosts will recover this host's space",
                 pool_context_->pool->get_location(), describe_error(result.error()));
  }
}

}  // namespace poolfs
