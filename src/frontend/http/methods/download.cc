#include "frontend/http/methods/download.h"

#include "common/timestamp.h"
#include "frontend/cache/action_result.h"
#include "frontend/cache/buffer_budget.h"
#include "frontend/http/methods/byte_range.h"
#include "frontend/http/methods/tool_paths.h"

namespace poolfs::http {
namespace {

// The body of a response. One buffer takes the prefix, and then each further part.
class Download : public BodySource {
 public:
  Download(const Request& request, BufferBudget::Buffer buffer, AdmissionQueue::Slot large_buffer,
           ObjectReader object, ByteRange range)
      : request_(request),
        buffer_(std::move(buffer)),
        large_buffer_(std::move(large_buffer)),
        object_(std::move(object)),
        range_(range) {}

  std::span<const std::byte> get_first_part() override {
    const std::span<const std::byte> prefix = object_.get_prefix();
    if (range_.offset >= prefix.size()) return {};
    return take_part(prefix.subspan(range_.offset));
  }

  Result<std::span<const std::byte>> read_next_part() override {
    const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
    const std::span<std::byte> bytes = buffer_.get_bytes();
    return take_part(bytes.first(TRY(object_.read_part(request_.caller, range_.offset, bytes))));
  }

 private:
  std::span<const std::byte> take_part(std::span<const std::byte> bytes) {
    bytes = bytes.first(std::min<uint64_t>(bytes.size(), range_.end_offset - range_.offset));
    range_.offset += bytes.size();
    return bytes;
  }

  const Request& request_;
  const BufferBudget::Buffer buffer_;
  const AdmissionQueue::Slot large_buffer_;
  ObjectReader object_;
  ByteRange range_;  // What has not been returned yet.
};

// `action_cache` is set if `path` names one of its action results.
Result<ObjectReader> open_path(const Request& request, Method method, const std::string& path,
                               const std::optional<BazelCache>& action_cache,
                               BufferBudget::Buffer& buffer) {
  if ((method == Method::kGet || action_cache) && buffer.get_bytes().empty())
    buffer = BufferBudget::get_download_budget().allocate_buffer(kMaxWholeFileSize);
  auto object = TRY(request.store.open_object(request.caller, path, buffer.get_bytes()));
  if (action_cache) TRY(use_output_blobs(request, *action_cache, object));
  return object;
}

// Bazel gets no hit from a --disk_cache that it cannot write, so a read-only listener serves that
// layout too. Other listeners save a miss this second round trip.
Result<ObjectReader> open_object(const Request& request, Method method,
                                 BufferBudget::Buffer& buffer) {
  const ObjectPath& path = request.path;
  const auto action_cache = TRY(find_action_cache(request));
  auto object = open_path(request, method, path.format_text(), action_cache, buffer);
  if (object || object.error().code != ENOENT || !request.is_listener_read_only) return object;
  auto cache = action_cache ? action_cache : find_bazel_cache(path, kBlobDirectory);
  if (!cache || std::exchange(cache->has_disk_layout, true)) return object;
  return open_path(
      request, method,
      cache->format_path(action_cache ? kActionDirectory : kBlobDirectory, path.get_name()),
      action_cache ? cache : std::nullopt, buffer);
}

// Returns the part of the object that a GET asks for.
Result<std::optional<ByteRange>> select_range(const RequestHead& head, uint64_t size,
                                              std::string_view entity_tag) {
  const auto range = head.find_header("Range");
  if (!range || head.find_header("If-Range").value_or(entity_tag) != entity_tag)
    return std::nullopt;
  return parse_byte_range(*range, size);
}

// RFC 9110, section 13.2.2. If-Modified-Since is ignored, since two versions can share a second.
bool has_false_precondition(const RequestHead& head, std::string_view entity_tag,
                            time_t modify_time) {
  if (const auto tags = head.find_header("If-Match"))
    return !matches_entity_tag(*tags, entity_tag, /*allows_weak_tag=*/false);
  const auto text = head.find_header("If-Unmodified-Since");
  return text && parse_http_date(*text).value_or(modify_time) < modify_time;
}

Result<Response> try_download_object(const RequestHead& head, const Request& request,
                                     Method method) {
  BufferBudget::Buffer buffer;
  ObjectReader object = TRY(open_object(request, method, buffer));
  Result<std::string> signature_result = object.read_signature(request.caller);
  if (!signature_result && signature_result.error().code == ESTALE && method != Method::kGet) {
    // Unlike a HEAD, a GET keeps a signed object open.
    object = TRY(open_object(request, Method::kGet, buffer));
    signature_result = object.read_signature(request.caller);
  }
  const std::string signature = TRY(std::move(signature_result));
  const uint64_t size = object.get_size();
  const std::string entity_tag = format_entity_tag(object.format_version_tag());
  // Last-Modified must not be after Date.
  const time_t modify_time = std::clamp<time_t>(
      object.get_attributes().modify_time / kNanosecondsPerSecond, 0, time(nullptr));
  if (has_false_precondition(head, entity_tag, modify_time))
    return make_error(ErrorKind::kPreconditionFailed);
  const auto excluded_tags = head.find_header("If-None-Match");
  const bool is_unmodified =
      excluded_tags && matches_entity_tag(*excluded_tags, entity_tag, /*allows_weak_tag=*/true);

  Result<std::optional<ByteRange>> selection;
  if (method == Method::kGet && !is_unmodified) selection = select_range(head, size, entity_tag);
  if (!selection) {
    Response response = make_error_response(method, selection.error());
    response.add_header("Content-Range", fmt::format("bytes */{}", size));
    return response;
  }
  const ByteRange range = selection->value_or(ByteRange{0, size});
  AdmissionQueue::Slot large_buffer;
  if (method == Method::kGet && size > kMaxWholeFileSize) {
    large_buffer = request.large_buffers.try_acquire_slot();
    if (!large_buffer) {
      object.discard_prefix();
      buffer = BufferBudget::get_download_budget().allocate_buffer(BufferBudget::kSmallSize);
    }
  }
  if (method == Method::kGet && !is_unmodified) {
    // The body must be of the version in its ETag, and a mutable file can change after the headers.
    if (*selection || !object.get_attributes().is_immutable) {
      TRY(object.hash_range(request.caller, range.offset, range.end_offset, buffer.get_bytes()));
    } else if (large_buffer) {
      object.start_read_ahead();
    }
  }
  Response response{.status = is_unmodified ? status::kNotModified : status::kOk,
                    .size = is_unmodified ? 0 : range.end_offset - range.offset};
  response.source = std::make_unique<Download>(request, std::move(buffer), std::move(large_buffer),
                                               std::move(object), range);
  response.set_content_type("application/octet-stream");
  response.add_header("ETag", entity_tag);
  response.add_header("Last-Modified", format_http_date(modify_time));
  response.add_header("Accept-Ranges", "bytes");
  if (!signature.empty()) response.add_header(kArtifactTagHeader, signature);
  if (*selection) {
    response.status = status::kPartialContent;
    const std::string text =
        fmt::format("bytes {}-{}/{}", range.offset, range.end_offset - 1, size);
    response.add_header("Content-Range", text);
  }
  return response;
}

}  // namespace

Result<Response> download_object(const RequestHead& head, const Request& request, Method method) {
  // A mutable file can change while its range is hashed.
  constexpr int kMaxAttemptCount = 4;
  for (int attempt_count = 1;; ++attempt_count) {
    Result<Response> response = try_download_object(head, request, method);
    if (response || response.error().code != ESTALE || attempt_count == kMaxAttemptCount)
      return response;
  }
}

}  // namespace poolfs::http
