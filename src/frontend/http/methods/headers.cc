#include "frontend/http/methods/headers.h"

namespace poolfs::http {
namespace {

constexpr std::string_view kEntityTagPrefix = "\"poolfs-";

}  // namespace

bool consume_prefix_ignoring_case(std::string_view& text, std::string_view prefix) {
  if (!equals_ignoring_case(text.substr(0, prefix.size()), prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

std::string format_entity_tag(std::string_view version_tag) {
  return fmt::format("{}{}\"", kEntityTagPrefix, version_tag);
}

bool matches_entity_tag(std::string_view list, std::string_view entity_tag, bool allows_weak_tag) {
  // A tag contains no quotation mark, so a match cannot lie inside another tag.
  for (size_t offset = list.find(entity_tag); offset != std::string_view::npos;
       offset = list.find(entity_tag, offset + 1)) {
    if (allows_weak_tag || !list.substr(0, offset).ends_with("W/")) return true;
  }
  return list == "*";
}

Result<PublishCondition> parse_change_preconditions(const RequestHead& head) {
  for (const char* name : {"If-Unmodified-Since", "If"}) {
    if (head.find_header(name))
      return make_error(EINVAL, "a change with the header {} is not supported", name);
  }
  const auto required_tags = head.find_header("If-Match");
  const auto excluded_tags = head.find_header("If-None-Match");
  for (const auto& tags : {required_tags, excluded_tags}) {
    if (tags && tags->find(kEntityTagPrefix) != std::string_view::npos)
      return make_error(EINVAL, "the precondition of a change cannot name an object's ETag");
  }
  return PublishCondition{
      .allows_existing = required_tags.value_or("*") == "*" && excluded_tags != "*",
      .allows_missing = !required_tags};
}

Result<std::optional<uint64_t>> parse_upload_size(const RequestHead& head) {
  // Ignoring one of these would store other bytes than the client means.
  for (const char* name : {"Content-Range", "Content-Encoding"}) {
    std::string_view value = head.find_header(name).value_or("identity");
    if (!consume_prefix_ignoring_case(value, "identity") || !value.empty()) {
      return make_error(EINVAL, "a PUT with {} is not supported", name);
    }
  }
  if (head.is_chunked || head.content_length) return head.content_length;
  return make_error(EINVAL, "a PUT needs Content-Length, or Transfer-Encoding: chunked");
}

}  // namespace poolfs::http
