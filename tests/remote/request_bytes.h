// Requests as contiguous bytes: the frame, and then the bulk data.
#pragma once

#include "pool/protocol/batch_codec.h"

namespace poolfs::test {

inline ByteBuffer encode_request(std::span<const PoolOperation> batch) {
  ByteBuffer request;
  encode_batch(batch, request).or_else([](const Error&) { std::abort(); });
  std::vector<iovec> buffers;
  append_bulk_buffers(batch, PoolOperation::Kind::kWrite, buffers);
  for (const iovec& buffer : buffers) {
    append_to_buffer(request, {static_cast<std::byte*>(buffer.iov_base), buffer.iov_len});
  }
  return request;
}

// Points the bulk writes of a decoded `batch` into `bulk_data`. If that is too short, `batch` ends
// with a partial write.
inline void attach_bulk_inputs(std::vector<PoolOperation>& batch,
                               std::span<const std::byte> bulk_data) {
  for (size_t index = 0; index < batch.size(); ++index) {
    PoolOperation& operation = batch[index];
    if (operation.kind != PoolOperation::Kind::kWrite || !is_bulk(operation)) continue;
    operation.input = bulk_data.data();
    if (operation.length > bulk_data.size()) {
      operation.length = static_cast<uint32_t>(bulk_data.size());
      batch.resize(index + 1);
    }
    bulk_data = bulk_data.subspan(operation.length);
  }
}

}  // namespace poolfs::test
