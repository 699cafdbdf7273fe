#include "frontend/grpc/methods/blob_upload.h"
#include "frontend/grpc/methods/methods.h"

namespace poolfs::rpc {
namespace {

constexpr size_t kMaxResponseDataSize = size_t{256} << 10;
// A smaller upload costs less than the lookup that could end it early.
constexpr uint64_t kMinCheckedUploadSize = uint64_t{1} << 20;

Result<Instance> open_resource(Call& call, const ResourceName& name) {
  Instance instance = TRY(call.open_instance(name.instance));
  call.path = instance.get_cache().format_path(kBlobDirectory, name.digest.hash);
  return instance;
}

Result<bool> use_blob(const Instance& instance, const Digest& digest) {
  return TRY(instance.use_blobs({&digest, 1})).front();
}

// Turns the parts of `size` bytes into responses, and keeps the last for the end of the call.
class ResponseStream {
 public:
  ResponseStream(Call& call, uint64_t size, bool is_compressed)
      : call_(call), remaining_size_(size) {
    if (is_compressed) compressor_.emplace(size);
  }

  uint64_t get_remaining_size() const { return remaining_size_; }
  std::string take_last_response() { return response_.take_message(); }

  // Ignores what exceeds the size. Empty `bytes` give one response.
  Result<void> add_bytes(std::span<const std::byte> bytes) {
    bytes = bytes.first(std::min<uint64_t>(bytes.size(), remaining_size_));
    do {
      const auto part = bytes.first(std::min(bytes.size(), kMaxResponseDataSize));
      bytes = bytes.subspan(part.size());
      remaining_size_ -= part.size();
      const std::string frame = compressor_ ? TRY(compressor_->compress_part(part)) : "";
      response_.add_bytes(kReadResponseData, compressor_ ? frame : view_as_text(part));
      if (remaining_size_ > 0) TRY(call_.write_response(response_.take_message()));
    } while (!bytes.empty());
    return {};
  }

 private:
  Call& call_;
  uint64_t remaining_size_;
  std::optional<Compressor> compressor_;
  MessageWriter response_;
};

Result<void> stream_blob(const Instance& instance, const Digest& digest, uint64_t offset,
                         ResponseStream& stream) {
  if (digest.size == 0) return stream.add_bytes({});
  const CacheRequest& root = instance.get_root();
  AdmissionQueue::Slot slot = root.queue.acquire_slot();
  const auto buffer = BufferBudget::get_download_budget().allocate_buffer(
      std::min<uint64_t>(digest.size, kMaxWholeFileSize));
  const std::span<std::byte> bytes = buffer.get_bytes();
  ObjectReader blob = TRY(instance.open_blob(digest, bytes));
  slot.reset();
  const uint64_t end_offset = offset + stream.get_remaining_size();
  if (offset > 0 || end_offset < digest.size) {
    blob.limit_to_range(end_offset);
  } else {
    blob.start_read_ahead();
  }
  if (offset == end_offset) return stream.add_bytes({});
  if (offset < blob.get_prefix().size()) TRY(stream.add_bytes(blob.get_prefix().subspan(offset)));
  while (stream.get_remaining_size() > 0) {
    slot = root.queue.acquire_slot();
    const size_t size =
        TRY(blob.read_part(root.caller, end_offset - stream.get_remaining_size(), bytes));
    slot.reset();
    TRY(stream.add_bytes(bytes.first(size)));
  }
  return {};
}

std::string format_write_response(int64_t committed_size) {
  return MessageWriter().add_integer(kWriteResponseCommittedSize, committed_size).take_message();
}

}  // namespace

Result<std::string> read_stream(Call& call) {
  const MessageReader request = TRY(call.read_request());
  const ResourceName name = TRY(parse_download_name(request.get_bytes(kRequestResourceName)));
  const Instance instance = TRY(open_resource(call, name));
  const int64_t offset = request.get_integer(kReadOffset);
  const int64_t limit = request.get_integer(kReadLimit);
  if (offset < 0 || std::cmp_greater(offset, name.digest.size))
    return make_error(ERANGE, "read_offset {} is not between 0 and {}", offset, name.digest.size);
  if (limit < 0) return make_error(EINVAL, "read_limit {} is negative", limit);
  if (limit > 0 && name.is_compressed)
    return make_error(EINVAL, "a compressed read must have no read_limit");
  ResponseStream stream(
      call, std::min<uint64_t>(name.digest.size - offset, limit > 0 ? limit : INT64_MAX),
      name.is_compressed);
  const CacheRequest& root = instance.get_root();
  TRY(root.store.check_blob_read(root.caller, call.path,
                                 stream_blob(instance, name.digest, offset, stream)));
  return stream.take_last_response();
}

// An upload is atomic, so an interrupted one starts again at offset 0, on any host.
Result<std::string> write_stream(Call& call) {
  std::optional<MessageReader> request = TRY(call.read_request());
  const std::string name_text(request->get_bytes(kRequestResourceName));
  const ResourceName name = TRY(parse_upload_name(name_text));
  const Instance instance = TRY(open_resource(call, name));
  if (name.digest.size >= kMinCheckedUploadSize && TRY(use_blob(instance, name.digest)))
    return format_write_response(name.is_compressed ? -1 : static_cast<int64_t>(name.digest.size));
  BlobUpload upload(TRY(instance.make_request(kBlobDirectory, name.digest)), name.digest.size,
                    name.is_compressed);
  for (int64_t offset = 0; request; request = TRY(call.read_next_request())) {
    const std::string_view repeated_name = request->get_bytes(kRequestResourceName);
    if (!repeated_name.empty() && repeated_name != name_text)
      return make_error(EINVAL, "resource_name differs from that of the first request");
    if (request->get_integer(kWriteOffset) != offset) {
      return make_error(EINVAL, "write_offset is {} instead of {}",
                        request->get_integer(kWriteOffset), offset);
    }
    const std::string_view data = request->get_bytes(kWriteData);
    TRY(upload.append_data(data));
    offset += std::ssize(data);
    if (request->get_integer(kWriteFinishWrite) == 0) continue;
    TRY(call.check_access(&name.instance));
    TRY(upload.commit_object());
    return format_write_response(offset);
  }
  // The specification allows OK with a committed_size of 0, which a client could take for success.
  return make_error(ECONNABORTED, "the upload has ended without finish_write, and is discarded");
}

// Bazel would take NOT_FOUND as a failed query, and not as an upload to start again.
Result<std::string> query_write_status(Call& call) {
  const MessageReader request = TRY(call.read_request());
  const ResourceName name = TRY(parse_upload_name(request.get_bytes(kRequestResourceName)));
  if (!TRY(use_blob(TRY(open_resource(call, name)), name.digest))) return "";
  return MessageWriter()
      .add_integer(kQueryWriteStatusResponseCommittedSize, static_cast<int64_t>(name.digest.size))
      .add_integer(kQueryWriteStatusResponseComplete, 1)
      .take_message();
}

}  // namespace poolfs::rpc
