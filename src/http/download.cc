#include "http/download.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace poolfs::http {
namespace {

constexpr const char* kContentType = "application/octet-stream";

// A body that is read while it is sent.
struct Stream {
  Request request;
  File file;
};

// A failure closes the connection, so the client gets fewer bytes than the Content-Length.
ssize_t read_stream(void* state, uint64_t offset, char* buffer, size_t size) {
  auto& [request, file] = *static_cast<Stream*>(state);
  const Attributes& initial = file.get_initial_attributes();
  const auto count =
      file.read(request.caller, offset, std::as_writable_bytes(std::span(buffer, size)));
  if (count.value_or(0) == 0) return MHD_CONTENT_READER_END_WITH_ERROR;
  if (initial.is_immutable) return *count;
  // The body of a file that is written in place must not mix two versions.
  const auto current = request.file_system.get_attributes(request.caller, initial.inode);
  return current && current->content_version == initial.content_version
             ? *count
             : MHD_CONTENT_READER_END_WITH_ERROR;
}

Result<Response> stream_file(const Request& request, InodeNumber inode) {
  File file = TRY(request.file_system.open(request.caller, inode, O_RDONLY));
  const uint64_t size = file.get_initial_attributes().size;
  auto* stream = new Stream{request, std::move(file)};
  MHD_Response* body = MHD_create_response_from_callback(
      size, std::clamp<uint64_t>(size, 1, kMaxAtomicWriteSize), read_stream, stream,
      [](void* state) { delete static_cast<Stream*>(state); });
  if (body == nullptr) delete stream;
  return Response(MHD_HTTP_OK, body, size, kContentType);
}

}  // namespace

Result<Response> download_object(const Request& request, Method) {
  FileSystem& file_system = request.file_system;
  const Attributes parent =
      TRY(file_system.lookup_path(request.caller, request.path.format_parent()));
  if (parent.cache_tree == 0) return make_error(ENOENT);
  const Attributes file =
      TRY(file_system.lookup(request.caller, parent.inode, request.path.get_name()));
  if (!S_ISREG(file.mode)) return make_error(ENOENT);
  return stream_file(request, file.inode);
}

}  // namespace poolfs::http
