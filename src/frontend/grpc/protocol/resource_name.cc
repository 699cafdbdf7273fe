#include "frontend/grpc/protocol/resource_name.h"

#include <fmt/format.h>

#include <climits>

#include "common/text.h"
#include "frontend/cache/digest_verifier.h"
#include "frontend/grpc/protocol/message.h"

namespace poolfs::rpc {
namespace {

constexpr size_t kMaxQuotedSize = 200;

// The specification excludes these from instance names.
bool is_keyword(std::string_view name) {
  constexpr std::array<std::string_view, 7> kKeywords = {
      "blobs",      "uploads",      "actions",         "actionResults",
      "operations", "capabilities", "compressed-blobs"};
  return std::ranges::count(kKeywords, name) > 0;
}

Result<Digest> make_digest(std::string_view hash, int64_t size, int64_t function) {
  const auto* known = std::ranges::find(kDigestFunctions, function, &DigestFunction::number);
  if (function != kInferredDigestFunction && known == kDigestFunctions.end())
    return make_error(EINVAL, "digest function {} is not supported", function);
  if (!is_digest(hash) || (known != kDigestFunctions.end() && hash.size() != known->digit_count)) {
    return make_error(EINVAL, "{:?} is no lowercase hexadecimal hash of the digest function",
                      hash.substr(0, kMaxQuotedSize));
  }
  if (size < 0) return make_error(EINVAL, "the size of {} is no nonnegative integer", hash);
  if (size == 0 && !DigestVerifier(hash).check_digest({}))
    return make_error(EINVAL, "{} has the size 0, but is not the hash of the empty blob", hash);
  return Digest{std::string(hash), static_cast<uint64_t>(size)};
}

// Removes the names before the first keyword from `text`.
Result<ObjectPath> take_instance_name(std::string_view& text) {
  if (text.size() > PATH_MAX)
    return make_error(ENAMETOOLONG, "a name has {} bytes; the limit is {}", text.size(), PATH_MAX);
  std::vector<std::string> components;
  for (std::string_view rest = text;; text = rest) {
    const std::string_view name = take_name(rest);
    if (name.empty() || is_keyword(name)) break;
    components.emplace_back(name);
  }
  return ObjectPath::create(std::move(components));
}

Result<ResourceName> parse_resource_name(std::string_view text, bool is_upload) {
  const auto make_syntax_error = [whole_text = text, is_upload] {
    return make_error(EINVAL, "{:?} is not INSTANCE/{}blobs/HASH/SIZE",
                      whole_text.substr(0, kMaxQuotedSize), is_upload ? "uploads/UUID/" : "");
  };
  ObjectPath instance = TRY(take_instance_name(text));
  if (is_upload && (take_name(text) != "uploads" || take_name(text).empty()))
    return make_syntax_error();
  const std::string_view kind = take_name(text);
  const bool is_compressed = kind == "compressed-blobs";
  if (!is_compressed && kind != "blobs") return make_syntax_error();
  if (is_compressed && take_name(text) != "zstd")
    return make_error(EINVAL, "the only supported compressor is zstd");
  std::string_view hash = take_name(text);
  const int64_t function = hash == "blake3" ? kBlake3DigestFunction : kInferredDigestFunction;
  if (function == kBlake3DigestFunction) hash = take_name(text);
  const std::string_view size = take_name(text);
  if (size.empty() || (!is_upload && !text.empty())) return make_syntax_error();
  Digest digest = TRY(make_digest(hash, parse_integer<int64_t>(size), function));
  return ResourceName{std::move(instance), std::move(digest), is_compressed};
}

}  // namespace

Result<Digest> parse_digest(std::string_view message, int64_t function) {
  const MessageReader digest = TRY(MessageReader::parse(message));
  return make_digest(digest.get_bytes(kDigestHash), digest.get_integer(kDigestSizeBytes), function);
}

Result<ObjectPath> parse_instance_name(std::string_view text) {
  ObjectPath instance = TRY(take_instance_name(text));
  if (const std::string_view keyword = take_name(text); !keyword.empty())
    return make_error(EINVAL, "an instance name must not contain {:?}", keyword);
  return instance;
}

Result<ResourceName> parse_download_name(std::string_view text) {
  return parse_resource_name(text, /*is_upload=*/false);
}

Result<ResourceName> parse_upload_name(std::string_view text) {
  return parse_resource_name(text, /*is_upload=*/true);
}

}  // namespace poolfs::rpc
