#include "frontend/access/token_cache.h"

#include <spdlog/spdlog.h>

#include "common/thread/interruptible_sleep.h"
#include "common/token_file_attributes.h"

namespace poolfs {
namespace {

// While requests wait. In an outage, each then fails after about this time.
constexpr std::chrono::milliseconds kMinPollInterval{5};

// Unlike std::chrono::steady_clock, this includes the time in which the machine is suspended.
std::chrono::nanoseconds get_time_since_boot() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

// The table may be newer than `version_`, which only causes another load.
Result<std::shared_ptr<const TokenTable>> TokenCache::load_table(
    FileSystem& file_system, const std::stop_token& stop_token) {
  const TokenFileVersion version = TRY(load_token_file_version(file_system, stop_token));
  if (version == version_) return table_;
  has_seen_table_ = true;
  if (version == TokenFileVersion{})
    spdlog::warn("refusing the pool's tokens: /{} is gone or empty, or has another owner or mode",
                 kTokenFileName);
  auto table = std::make_shared<const TokenTable>(TRY(load_token_table(file_system, stop_token)));
  version_ = version;
  return table;
}

Result<void> TokenCache::refresh_table(FileSystem& file_system, const std::stop_token& stop_token) {
  const std::chrono::nanoseconds start_time = get_time_since_boot();
  const auto table = load_table(file_system, stop_token);
  const std::lock_guard lock(mutex_);
  file_system_ = &file_system;
  if (table) {
    table_ = *table;
    expiry_time_ = start_time + kMaxAge;
    refresh_result_ = {};
  } else {
    if (refresh_result_ && has_seen_table_ && !stop_token.stop_requested())
      spdlog::warn("cannot confirm the token table: {}", describe_error(table.error()));
    // A listener must not take the code for a decision, or for a missing object.
    Error error = table.error();
    error.message = describe_error(error);
    error.code = EIO;
    refresh_result_ = add_error_context("cannot confirm the token table", std::move(error));
  }
  ++refresh_count_;
  refresh_finished_.notify_all();
  return refresh_result_;
}

void TokenCache::poll_table(FileSystem& file_system, const std::stop_token& stop_token) {
  for (auto start_time = std::chrono::steady_clock::now();
       sleep_unless_stopped(kMinPollInterval, stop_token);) {
    std::unique_lock lock(mutex_);
    refresh_requested_.wait_until(lock, stop_token, start_time + kPollInterval,
                                  [this] { return waiter_count_ > 0; });
    lock.unlock();
    if (stop_token.stop_requested()) return;
    start_time = std::chrono::steady_clock::now();
    std::ignore = refresh_table(file_system, stop_token);
  }
}

Result<TokenCache::CurrentTable> TokenCache::get_current_table(bool may_wait,
                                                               const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  // A confirmation that is recent enough for the call's start stays so while the call waits.
  const std::chrono::nanoseconds call_time = get_time_since_boot();
  const uint64_t initial_refresh_count = refresh_count_;
  const auto is_current = [&] { return call_time < expiry_time_.load(); };
  if (!is_current()) {
    if (!may_wait) return make_error(EWOULDBLOCK);
    const auto has_result = [&] {
      return is_current() || (refresh_count_ != initial_refresh_count && !refresh_result_);
    };
    ++waiter_count_;
    refresh_requested_.notify_one();
    const bool is_finished = refresh_finished_.wait(lock, stop_token, has_result);
    --waiter_count_;
    if (!is_finished) return make_error(EINTR);
    if (!is_current()) return tl::make_unexpected(refresh_result_.error());
  }
  CurrentTable current{table_};
  FileSystem* const file_system = file_system_;
  lock.unlock();
  current.pool_time = file_system->get_time();
  return current;
}

// A refresh sets `has_seen_table_` before `expiry_time_`.
Result<bool> TokenCache::confirm_table_existence(bool may_wait, const std::stop_token& stop_token) {
  if (has_seen_table_ || get_time_since_boot() < expiry_time_.load()) return has_seen_table();
  const Result<CurrentTable> table = get_current_table(may_wait, stop_token);
  if (has_seen_table_) return true;
  return table.map([](const CurrentTable&) { return false; });
}

}  // namespace poolfs
