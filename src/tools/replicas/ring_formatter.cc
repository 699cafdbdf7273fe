#include "tools/replicas/ring_formatter.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/mkfs/served_pool.h"
#include "common/exponential_backoff.h"
#include "common/thread/interruptible_sleep.h"
#include "format/open_pool.h"
#include "poolfs/abort_scope.h"
#include "tools/replicas/replication_report.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kPollPeriod{200};
// Two formatters revoke each other's access, until the delay of one lets the other finish.
constexpr std::chrono::milliseconds kMaxRetryDelay = std::chrono::minutes(5);
constexpr std::chrono::seconds kReconnectTimeout{10};

}  // namespace

Result<void> RingFormatter::make_first_member(const std::filesystem::path& path) {
  is_zero_filled_ = true;
  return make_unformatted_member(path, options_);
}

Result<bool> RingFormatter::try_formatting(const std::vector<MemberAddresses>& members,
                                           const TokenKey& key) {
  const auto has_primary = [&](const MemberAddresses& addresses) {
    return fetch_member_report(addresses, key, {.is_from_server = true}).find_primary() != nullptr;
  };
  const RemotePoolOptions pool_options{.reconnect_timeout = kReconnectTimeout};
  const MemberReport report = fetch_member_report(members[0], key, {.is_from_server = true});
  if (report.find_primary() == nullptr) return false;
  // The machines of this pool have changed, so it is formatted, and `members` is outdated.
  if (report.find_primary()->table_version != 0) return true;
  const auto first_member = TRY(open_remote_pool(format_member_url(members[0]), key, pool_options));
  if (!TRY(is_pool_unformatted(*first_member))) return true;
  if (!std::ranges::all_of(members, has_primary)) return false;

  std::vector<std::string> urls;
  std::ranges::transform(members, std::back_inserter(urls), format_member_url);
  const auto open_members = [&](uint64_t incarnation) {
    return open_remote_pool(
        fmt::to_string(fmt::join(urls, ",")), key,
        {.reconnect_timeout = kReconnectTimeout, .fixed_incarnation = incarnation});
  };
  spdlog::info("formats the {} partitions of the new pool", members.size());
  const bool has_formatted = TRY(format_served_pool(open_members, options_, is_zero_filled_));
  spdlog::info(has_formatted ? "has formatted the pool" : "finds the pool formatted already");
  return true;
}

Result<void> RingFormatter::ensure_formatted(const std::vector<MemberAddresses>& members,
                                             const TokenKey& key,
                                             const std::stop_token& stop_token) {
  const AbortScope abort_scope(stop_token);
  ExponentialBackoff backoff(kPollPeriod, kMaxRetryDelay);
  for (std::string latest_cause; sleep_unless_stopped(backoff.take_delay(), stop_token);) {
    const Result<bool> is_formatted = try_formatting(members, key);
    if (is_formatted.value_or(false)) break;
    if (is_formatted) backoff.reset_delay();
    if (is_formatted || stop_token.stop_requested()) continue;
    if (is_formatted.error().code == EINVAL) return tl::make_unexpected(is_formatted.error());
    const std::string cause = describe_error(is_formatted.error());
    if (std::exchange(latest_cause, cause) != cause) spdlog::warn("{}; retrying", cause);
  }
  return {};
}

}  // namespace poolfs
