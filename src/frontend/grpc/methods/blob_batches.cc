#include "common/thread/parallel_tasks.h"
#include "frontend/grpc/methods/blob_upload.h"
#include "frontend/grpc/methods/methods.h"

namespace poolfs::rpc {
namespace {

Result<std::vector<Digest>> parse_digests(std::span<const std::string_view> messages,
                                          int64_t function) {
  std::vector<Digest> digests;
  digests.reserve(messages.size());
  for (const std::string_view message : messages)
    digests.push_back(TRY(parse_digest(message, function)));
  return digests;
}

Result<void> add_batch_size(uint64_t size, uint64_t& total_size) {
  if (size > kMaxBatchSize - total_size)
    return make_error(EINVAL, "the batch exceeds {} bytes; use ByteStream", kMaxBatchSize);
  total_size += size;
  return {};
}

// Sums the sizes of the valid `digests`, which are those of the decompressed blobs.
bool exceeds_batch_size(std::span<const std::string_view> digests, int64_t function) {
  uint64_t total_size = 0;
  return std::ranges::any_of(digests, [&](std::string_view message) {
    const Result<Digest> digest = parse_digest(message, function);
    return digest && !add_batch_size(digest->size, total_size);
  });
}

// `serve_item(index, response)` gives the status of one response, and may add other fields.
Result<std::string> serve_batch(size_t thread_count, std::span<const std::string_view> digests,
                                Field status_field, const auto& serve_item) {
  std::vector<MessageWriter> responses(digests.size());
  TRY(run_parallel_tasks(digests.size(), thread_count, [&](size_t index) {
    const Result<void> result = serve_item(index, responses[index]);
    MessageWriter status;
    if (!result) {
      status.add_integer(kStatusCode, static_cast<int>(convert_to_status(result.error()).code))
          .add_bytes(kStatusMessage, describe_error(result.error()));
    }
    responses[index]
        .add_bytes(kBatchItemDigest, digests[index])
        .add_bytes(status_field, status.take_message());
    // Each further item would wait for the reconnect timeout again.
    return result || !result.error().is_outage ? Result<void>() : result;
  }));
  MessageWriter batch;
  for (MessageWriter& response : responses)
    batch.add_bytes(kBatchResponses, response.take_message());
  return batch.take_message();
}

Result<void> store_item(const Instance& instance, const MessageReader& item, int64_t function) {
  const Digest digest = TRY(parse_digest(item.get_bytes(kBatchItemDigest), function));
  const int64_t compressor = item.get_integer(kBatchUpdateItemCompressor);
  if (compressor != kIdentityCompressor && compressor != kZstdCompressor)
    return make_error(EINVAL, "compressor {} is not supported", compressor);
  BlobUpload upload(TRY(instance.make_request(kBlobDirectory, digest)), digest.size,
                    compressor == kZstdCompressor);
  TRY(upload.append_data(item.get_bytes(kBatchItemData)));
  return upload.commit_object();
}

}  // namespace

Result<std::string> find_missing_blobs(Call& call) {
  const MessageReader request = TRY(call.read_request());
  const Instance instance = TRY(call.open_instance(request));
  const auto messages = TRY(request.list_bytes(kFindMissingBlobsDigests, kMaxDigestCount));
  const std::vector<bool> exists = TRY(instance.use_blobs(
      TRY(parse_digests(messages, request.get_integer(kFindMissingBlobsDigestFunction)))));
  MessageWriter response;
  for (size_t index = 0; index < messages.size(); ++index) {
    if (!exists[index]) response.add_bytes(kFindMissingBlobsDigests, messages[index]);
  }
  return response.take_message();
}

Result<std::string> batch_update_blobs(Call& call) {
  const MessageReader request = TRY(call.read_request());
  const Instance instance = TRY(call.open_instance(request));
  std::vector<MessageReader> items;
  std::vector<std::string_view> digests;
  uint64_t total_size = 0;
  for (const auto message : TRY(request.list_bytes(kBatchUpdateRequests, kMaxDigestCount))) {
    const MessageReader& item = items.emplace_back(TRY(MessageReader::parse(message)));
    digests.push_back(item.get_bytes(kBatchItemDigest));
    TRY(add_batch_size(item.get_bytes(kBatchItemData).size(), total_size));
  }
  const int64_t function = request.get_integer(kBatchUpdateDigestFunction);
  // Each concurrent item holds a zstd window, which its decompressed size bounds.
  const size_t thread_count =
      exceeds_batch_size(digests, function) ? 1 : instance.get_thread_count();
  return serve_batch(
      thread_count, digests, kBatchUpdateItemStatus,
      [&](size_t index, MessageWriter&) { return store_item(instance, items[index], function); });
}

Result<std::string> batch_read_blobs(Call& call) {
  const MessageReader request = TRY(call.read_request());
  const Instance instance = TRY(call.open_instance(request));
  const auto messages = TRY(request.list_bytes(kBatchReadDigests, kMaxDigestCount));
  std::vector<Result<Digest>> digests;
  const int64_t function = request.get_integer(kBatchReadDigestFunction);
  uint64_t total_size = 0;
  for (const std::string_view message : messages) {
    if (const auto& digest = digests.emplace_back(parse_digest(message, function)))
      TRY(add_batch_size(digest->size, total_size));
  }
  const bool may_compress =
      request.has_small_integer(kBatchReadAcceptableCompressors, kZstdCompressor);
  const auto read_item = [&](size_t index, MessageWriter& response) -> Result<void> {
    std::string data = TRY(instance.read_blob(TRY(digests[index])));
    if (may_compress) {
      std::string frame = TRY(Compressor(data.size()).compress_part(view_as_bytes(data)));
      if (frame.size() < data.size()) {
        data = std::move(frame);
        response.add_integer(kBatchReadItemCompressor, kZstdCompressor);
      }
    }
    response.add_bytes(kBatchItemData, data);
    return {};
  };
  return serve_batch(instance.get_thread_count(), messages, kBatchReadItemStatus, read_item);
}

}  // namespace poolfs::rpc
