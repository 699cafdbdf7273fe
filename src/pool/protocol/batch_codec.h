// Encodes batches and their results for the memory server's protocol.
#pragma once

#include <sys/uio.h>

#include <span>
#include <vector>

#include "pool/mapped/pool_memory.h"
#include "pool/pool.h"
#include "pool/protocol/wire_format.h"

namespace poolfs {

struct BackupRoute;

// Divides a request into independent batches: a failure before it skips nothing after it.
inline constexpr PoolOperation kBatchSeparator{.kind = PoolOperation::Kind::kFence,
                                               .is_required = true};

constexpr bool is_separator(const PoolOperation& operation) {
  return operation.kind == kBatchSeparator.kind && operation.is_required;
}

// The bytes of a read or write of this size are bulk data. They travel outside the frames, after
// the request's and before the result's, so that neither side copies them through a buffer.
inline constexpr size_t kMinBulkSize = size_t{16} << 10;

constexpr bool is_bulk(const PoolOperation& operation) {
  return operation.kind <= PoolOperation::Kind::kWrite && operation.length >= kMinBulkSize;
}

// `kind` is kRead or kWrite.
size_t get_bulk_size(std::span<const PoolOperation> batch, PoolOperation::Kind kind);
void append_bulk_buffers(std::span<const PoolOperation> batch, PoolOperation::Kind kind,
                         std::vector<iovec>& buffers);

// Fails with E2BIG beyond kMaxBatchOperations or kMaxBatchBytes.
Result<void> check_batch_limits(std::span<const PoolOperation> batch);

// Returns the index of the first comparison or required CAS that failed, or batch.size().
size_t find_failed_index(std::span<const PoolOperation> batch);

// Client side. Fails as check_batch_limits() does.
Result<void> encode_batch(std::span<const PoolOperation> batch, ByteBuffer& request,
                          const BackupRoute* route = nullptr);
// Fills the outputs of `batch`, except bulk data. Returns the position in the batch history.
Result<uint64_t> decode_batch_result(const Frame& frame, std::span<PoolOperation> batch);

// Server side. Replaces `batch` by operations that are all valid for a pool of `pool_size` bytes.
// Their inputs point into `frame`, except those of bulk writes. Their outputs are unset.
Result<void> decode_batch(const Frame& frame, uint64_t pool_size,
                          std::vector<PoolOperation>& batch);
// Before the execution: points the outputs, except those of bulk reads, into `response` and
// `dependent_outputs`.
FrameWriter begin_batch_result(std::span<PoolOperation> batch, ByteBuffer& response,
                               ByteBuffer& dependent_outputs);
// After the execution. Returns the size of the frame.
size_t finish_batch_result(std::span<const PoolOperation> batch, uint64_t history_position,
                           FrameWriter& writer);

}  // namespace poolfs
