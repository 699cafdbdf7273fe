#include "tools/prune/origin_filter.h"

#include <fmt/chrono.h>
#include <pwd.h>

#include <charconv>

#include "common/timestamp.h"

namespace poolfs::prune {
namespace {

constexpr std::string_view kHostIdPrefix = "id:";

std::optional<uint32_t> parse_number(std::string_view text, int base) {
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  return error == std::errc{} && end == text.end() ? std::optional(number) : std::nullopt;
}

}  // namespace

InodeQuery OriginFilter::make_query() const {
  const Timestamp max_time = end_time ? std::max<Timestamp>(*end_time, 0) - 1 : INT64_MAX;
  return {.min_origin = {start_time.value_or(INT64_MIN), uid.value_or(0), host_id.value_or(0)},
          .max_origin = {max_time, uid.value_or(UINT32_MAX), host_id.value_or(UINT32_MAX)}};
}

bool OriginFilter::matches_origin(const Origin& origin) const {
  return is_empty() || make_query().matches_origin(origin);
}

Result<uint32_t> parse_host_id(const std::string& text) {
  if (!text.starts_with(kHostIdPrefix)) return compute_host_id(text);
  if (const auto host_id = parse_number(text.substr(kHostIdPrefix.size()), 16)) return *host_id;
  return make_error(EINVAL, "'{}' is not a host ID such as id:0123abcd", text);
}

Result<uint32_t> parse_user_id(const std::string& text) {
  if (const auto uid = parse_number(text, 10)) return *uid;
  if (const passwd* user = getpwnam(text.c_str())) return user->pw_uid;
  return make_error(EINVAL, "'{}' is neither a number nor a user of this machine", text);
}

Result<Timestamp> parse_birth_time(const std::string& text) {
  tm fields{};
  const char* end = strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S%z", &fields);
  if (end == nullptr || *end != '\0') {
    return make_error(EINVAL, "'{}' is not a time with a zone, such as 2027-01-08T21:30:00Z", text);
  }
  const int64_t zone_offset = fields.tm_gmtoff;
  return make_timestamp(timegm(&fields) - zone_offset, 0);
}

std::string format_host_id(uint32_t host_id) {
  return fmt::format("{}{:08x}", kHostIdPrefix, host_id);
}

std::string format_birth_time(Timestamp time) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}Z", fmt::gmtime(time / kNanosecondsPerSecond));
}

}  // namespace poolfs::prune
