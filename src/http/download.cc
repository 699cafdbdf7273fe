#include "http/download.h"

#include "http/action_result.h"

namespace poolfs::http {
namespace {

constexpr const char* kContentType = "application/octet-stream";

// The body of a response, which owns it.
struct Download {
  Request request;
  ObjectReader object;
};

// A failure closes the connection, so the client gets fewer bytes than the Content-Length.
ssize_t read_download(void* download, uint64_t offset, char* buffer, size_t size) {
  auto& [request, object] = *static_cast<Download*>(download);
  const AdmissionQueue::Slot slot = request.queue.acquire_slot();
  const Result<size_t> count =
      object.read_part(request, offset, std::as_writable_bytes(std::span(buffer, size)));
  return count ? *count : MHD_CONTENT_READER_END_WITH_ERROR;
}

void delete_download(void* download) { delete static_cast<Download*>(download); }

Result<ObjectReader> open_object(const Request& request, Method method) {
  const auto cache = find_bazel_cache(request.path, kActionDirectory);
  auto object = TRY(ObjectReader::open(request, request.path.format_text(),
                                       method == Method::kGet || cache ? kMaxAtomicWriteSize : 0));
  if (cache) TRY(use_output_blobs(request, *cache, object));
  return object;
}

}  // namespace

Result<Response> download_object(const Request& request, Method method) {
  auto download = std::make_unique<Download>(Download{request, TRY(open_object(request, method))});
  const auto [allows_existing, allows_missing] = request.condition;
  if (!allows_existing && !allows_missing) return make_error(ECANCELED);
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
