#include "http/download.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

namespace poolfs::http {
namespace {

constexpr const char* kContentType = "application/octet-stream";

// The body of a response, which owns it.
struct Download {
  Result<size_t> read_part(uint64_t offset, std::span<std::byte> output);

  Request request;
  FileContent content{};
  std::unique_ptr<std::byte[]> prefix{};  // The first `content.read_size` bytes.
  std::optional<File> file{};             // For the rest.
};

Result<size_t> Download::read_part(uint64_t offset, std::span<std::byte> output) {
  if (offset < content.read_size) {
    const size_t count = std::min(output.size(), content.read_size - offset);
    std::memcpy(output.data(), &prefix[offset], count);
    return count;
  }
  prefix.reset();
  const size_t count = TRY(file->read(request.caller, offset, output));
  // The body of a file that is written in place must not mix two versions.
  const Attributes& initial = content.attributes;
  if (!initial.is_immutable &&
      TRY(request.file_system.get_attributes(request.caller, initial.inode)).content_version !=
          initial.content_version) {
    return make_error(ESTALE);
  }
  return count;
}

// A failure closes the connection, so the client gets fewer bytes than the Content-Length.
ssize_t read_download(void* download, uint64_t offset, char* buffer, size_t size) {
  const Result<size_t> count = static_cast<Download*>(download)->read_part(
      offset, std::as_writable_bytes(std::span(buffer, size)));
  return count.value_or(0) > 0 ? *count : MHD_CONTENT_READER_END_WITH_ERROR;
}

void delete_download(void* download) { delete static_cast<Download*>(download); }

Result<FileContent> read_prefix(const Request& request, std::span<std::byte> buffer) {
  auto content = request.file_system.read_file(request.caller, request.path.format_text(), buffer,
                                               /*requires_cache_tree=*/true);
  const int code = content ? 0 : content.error().code;
  if (code == EXDEV || code == ELOOP || code == EISDIR || code == ENXIO) return make_error(ENOENT);
  return content;
}

}  // namespace

Result<Response> download_object(const Request& request, Method method) {
  const size_t buffer_size = method == Method::kHead ? 0 : kMaxAtomicWriteSize;
  auto download = std::make_unique<Download>(Download{request});
  download->prefix = std::make_unique_for_overwrite<std::byte[]>(buffer_size);
  download->content = TRY(read_prefix(request, {download->prefix.get(), buffer_size}));
  const Attributes& attributes = download->content.attributes;
  const uint64_t size = attributes.size;
  MHD_Response* body = nullptr;
  if (download->content.read_size == size) {
    // A buffer is sent in one system call with the headers.
    body = MHD_create_response_from_buffer_with_free_callback_cls(size, download->prefix.get(),
                                                                  delete_download, download.get());
  } else {
    if (method == Method::kGet) {
      download->file = TRY(request.file_system.open(request.caller, attributes.inode, O_RDONLY));
      download->file->defer_release();
    }
    body = MHD_create_response_from_callback(size, std::max<size_t>(buffer_size, 1), read_download,
                                             download.get(), delete_download);
  }
  if (body != nullptr) std::ignore = download.release();
  return Response(MHD_HTTP_OK, body, size, kContentType);
}

}  // namespace poolfs::http
