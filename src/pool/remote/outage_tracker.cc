#include "pool/remote/outage_tracker.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace poolfs {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kMinProbeDelay{2};
constexpr milliseconds kMaxProbeDelay{250};

double to_seconds(std::chrono::duration<double> duration) { return duration.count(); }

}  // namespace

OutageTracker::OutageTracker(std::string url, std::optional<milliseconds> timeout,
                             milliseconds stall_timeout, Probe probe,
                             std::shared_ptr<TaskScheduler> scheduler)
    : url_(std::move(url)),
      timeout_(timeout),
      stall_timeout_(stall_timeout),
      probe_(std::move(probe)),
      probe_backoff_(kMinProbeDelay, kMaxProbeDelay),
      probe_task_(std::move(scheduler), std::bind_front(&OutageTracker::run_probe, this)) {}

void OutageTracker::record_failure(const Error& cause, Clock::duration wait_duration) {
  const std::scoped_lock lock(mutex_);
  const Clock::time_point start_time = Clock::now() - std::min(wait_duration, stall_timeout_);
  // A wait that began before `end_time_` belongs to the previous outage.
  if (has_outage_ || start_time < end_time_) return;
  spdlog::warn("{}; calls wait for the server {}", cause.message,
               timeout_ ? fmt::format("for up to {:g} s", to_seconds(*timeout_)) : "indefinitely");
  ++outage_count_;
  cause_ = cause;
  start_time_ = update_time_ = start_time;
  observed_duration_ = {};
  has_reply_ = false;
  has_outage_ = true;
  probe_task_.schedule_run();
}

// One interval counts for at most `stall_timeout_`. A longer one means that this process was
// paused, and the server may have returned meanwhile.
void OutageTracker::update_timeout() {
  if (!has_outage_ || is_timed_out_ || !timeout_) return;
  const Clock::time_point now = Clock::now();
  observed_duration_ += std::min(now - std::exchange(update_time_, now), stall_timeout_);
  if (duration_cast<milliseconds>(observed_duration_) < *timeout_) return;
  spdlog::error("{}; after {:g} s, calls fail until the server is back", cause_.message,
                to_seconds(*timeout_));
  is_timed_out_ = true;
  if (!has_reply_) std::exchange(timeout_source_, {}).request_stop();
  state_changed_.notify_all();
}

void OutageTracker::end_outage() {
  end_time_ = Clock::now();
  ended_outage_duration_ += end_time_ - start_time_;
  spdlog::info("{}: reconnected after {:.1f} s", url_, to_seconds(end_time_ - start_time_));
  has_outage_ = is_timed_out_ = false;
  state_changed_.notify_all();
}

Result<void> OutageTracker::wait_for_server(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    if (!has_outage_) return {};
    update_timeout();
    if (is_timed_out_) {
      return make_error(ETIMEDOUT, "{}; the server has been unreachable for {:.1f} s",
                        cause_.message, to_seconds(Clock::now() - start_time_));
    }
    state_changed_.wait_for(lock, stop_token, kMaxProbeDelay,
                            [this] { return !has_outage_ || is_timed_out_; });
  }
  return make_error(EINTR);
}

std::optional<OutageTracker::Clock::time_point> OutageTracker::run_probe(
    const std::stop_token& stop_token) {
  const Result<void> result = probe_(stop_token);
  const std::scoped_lock lock(mutex_);
  if (stop_token.stop_requested()) return std::nullopt;
  if (result) {
    end_outage();
    probe_backoff_.reset_delay();
    return std::nullopt;
  }
  if (std::exchange(cause_, result.error()).code != result.error().code) {
    spdlog::warn("{}; retrying", cause_.message);
  }
  update_timeout();
  return Clock::now() + probe_backoff_.take_delay();
}

std::stop_token OutageTracker::get_timeout_token() {
  const std::scoped_lock lock(mutex_);
  return timeout_source_.get_token();
}

ServerStatus OutageTracker::get_status() {
  const std::scoped_lock lock(mutex_);
  update_timeout();
  const auto current_duration = has_outage_ ? Clock::now() - start_time_ : Clock::duration();
  return {
      .url = url_,
      .is_connected = !has_outage_,
      .is_timed_out = is_timed_out_,
      .outage_count = outage_count_,
      .outage_duration = duration_cast<milliseconds>(ended_outage_duration_ + current_duration)};
}

}  // namespace poolfs
