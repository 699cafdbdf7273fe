#include "frontend/http/methods/download.h"

#include <spdlog/spdlog.h>

#include "frontend/cache/action_result.h"

namespace poolfs::http {
namespace {

constexpr const char* kContentType = "application/octet-stream";

// The body of a response, which owns it.
struct Download {
  Request request;
  ObjectReader object;
};

// A failure closes the connection, so the client gets fewer bytes than the Content-Length.
ssize_t read_download(void* download, uint64_t offset, char* buffer, size_t size) try {
  auto& [request, object] = *static_cast<Download*>(download);
  const AdmissionQueue::Slot slot = request.queue.acquire_slot();
  const Result<size_t> count =
      object.read_part(request.caller, offset, std::as_writable_bytes(std::span(buffer, size)));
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

}  // namespace

Result<Response> download_object(const Request& request, Method method) {
  // A return from within an aggregate's initializer would not destroy the earlier members.
  ObjectReader object = TRY(open_object(request, method));
  auto download = std::make_unique<Download>(Download{request, std::move(object)});
  const auto [allows_existing, allows_missing] = request.condition;
  if (!allows_existing && !allows_missing) return make_error(ErrorKind::kPreconditionFailed);
  const uint64_t size = download->object.get_size();
  const std::span<std::byte> prefix = download->object.get_prefix();
  // A buffer is sent in one system call with the headers.
  MHD_Response* body =
      prefix.size() == size
          ? MHD_create_response_from_buffer_with_free_callback_cls(size, prefix.data(),
                                                                   delete_download, download.get())
          : MHD_create_response_from_callback(size, std::max<size_t>(prefix.size(), 1),
                                              read_download, download.get(), delete_download);
  if (body != nullptr) std::ignore = download.release();
  // libmicrohttpd sends no body with status 304.
  if (!allows_existing) return Response(MHD_HTTP_NOT_MODIFIED, body, 0, kContentType);
  return Response(MHD_HTTP_OK, body, size, kContentType);
}

}  // namespace poolfs::http
