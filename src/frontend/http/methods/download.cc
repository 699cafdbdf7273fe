#include "frontend/http/methods/download.h"

#include <spdlog/spdlog.h>

#include "frontend/cache/action_result.h"
#include "frontend/http/methods/byte_range.h"
#include "frontend/http/methods/tool_paths.h"

namespace poolfs::http {
namespace {

constexpr const char* kContentType = "application/octet-stream";
constexpr size_t kSmallBufferSize = size_t{128} << 10;

// The body of a response, which owns it.
struct Download {
  Request request;
  ObjectReader object;
  uint64_t start_offset = 0;
  AdmissionQueue::Slot large_buffer{};
};

// A failure closes the connection, so the client gets fewer bytes than the Content-Length.
ssize_t read_download(void* download, uint64_t offset, char* buffer, size_t size) try {
  auto& [request, object, start_offset, large_buffer] = *static_cast<Download*>(download);
  const AdmissionQueue::Slot slot = request.queue.acquire_slot();
  const Result<size_t> count = object.read_part(request.caller, start_offset + offset,
                                                std::as_writable_bytes(std::span(buffer, size)));
  return count ? *count : MHD_CONTENT_READER_END_WITH_ERROR;
} catch (const std::exception& error) {
  spdlog::error("ending a download after an exception: {}", error.what());
  return MHD_CONTENT_READER_END_WITH_ERROR;
}

void delete_download(void* download) { delete static_cast<Download*>(download); }

// `action_cache` is set if `path` names one of its action results.
Result<ObjectReader> open_path(const Request& request, Method method, const std::string& path,
                               const std::optional<BazelCache>& action_cache) {
  auto object = TRY(request.store.open_object(
      request.caller, path, method == Method::kGet || action_cache ? kMaxWholeFileSize : 0));
  if (action_cache) TRY(use_output_blobs(request, *action_cache, object));
  return object;
}

// Bazel gets no hit from a --disk_cache that it cannot write, so a read-only listener serves that
// layout too. Other listeners save a miss this second round trip.
Result<ObjectReader> open_object(const Request& request, Method method) {
  const ObjectPath& path = request.path;
  const auto action_cache = TRY(find_action_cache(request));
  auto object = open_path(request, method, path.format_text(), action_cache);
  if (object || object.error().code != ENOENT || !request.is_listener_read_only) return object;
  auto cache = action_cache ? action_cache : find_bazel_cache(path, kBlobDirectory);
  if (!cache || std::exchange(cache->has_disk_layout, true)) return object;
  return open_path(
      request, method,
      cache->format_path(action_cache ? kActionDirectory : kBlobDirectory, path.get_name()),
      action_cache ? cache : std::nullopt);
}

// Returns the part of the object that a GET asks for.
Result<std::optional<ByteRange>> select_range(MHD_Connection* connection, uint64_t size,
                                              std::string_view entity_tag) {
  const auto range = find_header(connection, MHD_HTTP_HEADER_RANGE);
  if (!range ||
      find_header(connection, MHD_HTTP_HEADER_IF_RANGE).value_or(entity_tag) != entity_tag)
    return std::nullopt;
  return parse_byte_range(*range, size);
}

// Returns null if memory ran out.
MHD_Response* make_body(const Request& request, ObjectReader object, ByteRange range) {
  auto download = std::make_unique<Download>(Download{request, std::move(object), range.offset});
  const uint64_t size = range.end_offset - range.offset;
  size_t buffer_size = download->object.get_prefix().size();
  // The prefix of a HEAD is empty.
  if (buffer_size > 0 && buffer_size < download->object.get_size()) {
    download->large_buffer = request.large_buffers.try_acquire_slot();
    if (!download->large_buffer) {
      download->object.discard_prefix();
      buffer_size = kSmallBufferSize;
    }
  }
  const std::span<std::byte> prefix = download->object.get_prefix();
  // A buffer is sent in one system call with the headers.
  MHD_Response* body =
      range.end_offset <= prefix.size()
          ? MHD_create_response_from_buffer_with_free_callback_cls(
                size, prefix.data() + range.offset, delete_download, download.get())
          : MHD_create_response_from_callback(size, std::clamp<uint64_t>(buffer_size, 1, size),
                                              read_download, download.get(), delete_download);
  if (body != nullptr) std::ignore = download.release();
  return body;
}

}  // namespace

Result<Response> download_object(MHD_Connection* connection, const Request& request,
                                 Method method) {
  ObjectReader object = TRY(open_object(request, method));
  Result<std::string> signature_result = object.read_signature(request.caller);
  if (!signature_result && signature_result.error().code == ESTALE && method != Method::kGet) {
    // Unlike a HEAD, a GET keeps a signed object open.
    object = TRY(open_object(request, Method::kGet));
    object.discard_prefix();
    signature_result = object.read_signature(request.caller);
  }
  const std::string signature = TRY(std::move(signature_result));
  const uint64_t size = object.get_size();
  const std::string entity_tag = format_entity_tag(object.format_version_tag());
  const auto required_tags = find_header(connection, MHD_HTTP_HEADER_IF_MATCH);
  if (required_tags && !matches_entity_tag(*required_tags, entity_tag, /*allows_weak_tag=*/false))
    return make_error(ErrorKind::kPreconditionFailed);
  const auto excluded_tags = find_header(connection, MHD_HTTP_HEADER_IF_NONE_MATCH);
  const bool is_unmodified =
      excluded_tags && matches_entity_tag(*excluded_tags, entity_tag, /*allows_weak_tag=*/true);

  Result<std::optional<ByteRange>> selection;
  if (method == Method::kGet && !is_unmodified)
    selection = select_range(connection, size, entity_tag);
  if (!selection) {
    Response response = make_error_response(method, selection.error());
    response.add_header(MHD_HTTP_HEADER_CONTENT_RANGE, fmt::format("bytes */{}", size).c_str());
    return response;
  }
  const ByteRange range = selection->value_or(ByteRange{0, size});
  if (*selection) object.limit_to_range(range.end_offset);
  // libmicrohttpd sends no body with status 304.
  Response response(is_unmodified ? MHD_HTTP_NOT_MODIFIED : MHD_HTTP_OK,
                    make_body(request, std::move(object), range),
                    is_unmodified ? 0 : range.end_offset - range.offset, kContentType);
  response.add_header(MHD_HTTP_HEADER_ETAG, entity_tag.c_str());
  response.add_header(MHD_HTTP_HEADER_ACCEPT_RANGES, "bytes");
  if (!signature.empty()) response.add_header(kArtifactTagHeader, signature.c_str());
  if (*selection) {
    response.status = MHD_HTTP_PARTIAL_CONTENT;
    const std::string text =
        fmt::format("bytes {}-{}/{}", range.offset, range.end_offset - 1, size);
    response.add_header(MHD_HTTP_HEADER_CONTENT_RANGE, text.c_str());
  }
  return response;
}

}  // namespace poolfs::http
