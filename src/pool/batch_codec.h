// Encodes batches and their results for the memory server's protocol.
#pragma once

#include <span>
#include <vector>

#include "pool/pool.h"
#include "pool/pool_memory.h"
#include "pool/wire_format.h"

namespace poolfs {

// Divides a request into independent batches: a failure before it skips nothing after it.
inline constexpr PoolOperation kBatchSeparator{.kind = PoolOperation::Kind::kFence,
                                               .is_required = true};

// Returns the index of the first comparison or required CAS that failed, or batch.size().
size_t find_failed_index(std::span<const PoolOperation> batch);

// Client side. Fails with E2BIG beyond kMaxBatchOperations or kMaxBatchBytes.
Result<void> encode_batch(std::span<const PoolOperation> batch, ByteBuffer& request);
// Fills the outputs of `batch`, and returns what PoolConnection::execute returns.
Result<size_t> decode_batch_result(const Frame& frame, std::span<PoolOperation> batch);
// Returns the position in the batch history that a result carries.
Result<uint64_t> decode_result_position(const Frame& frame);

// Server side. Replaces `batch` by operations that are all valid for a pool of `pool_size` bytes.
// Their inputs point into `frame`, and their outputs are unset.
Result<void> decode_batch(const Frame& frame, uint64_t pool_size,
                          std::vector<PoolOperation>& batch);
// Executes a decoded batch, reading straight into `response`.
Result<void> execute_decoded_batch(const PoolMemory& memory, std::span<PoolOperation> batch,
                                   ByteBuffer& response);
void set_result_position(ByteBuffer& response, uint64_t position);

}  // namespace poolfs
