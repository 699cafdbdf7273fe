#pragma once

#include <optional>
#include <vector>

#include "pool/durable/page_loader.h"
#include "pool/mapped/batch_executor.h"
#include "pool/protocol/replica_protocol.h"
#include "server/session/byte_stream.h"

namespace poolfs {

// Executes one request, and copies its bulk data directly between the socket and the pool.
//
// Invariants:
// 1. The first operation runs only after all of them have been decoded and validated.
// 2. Only a bulk write waits for the network. The operations after it wait too, so the pool is as a
//    mapped host leaves it that pauses inside that write.
// 3. A bulk read has been copied, to the socket or to a buffer, before the next operation runs. The
//    loads that validate it (R3) depend on that, so sendfile() and MSG_ZEROCOPY would be wrong.
class BatchExecution {
 public:
  // `memory`, `request` and `result` must stay valid until finish_result(). With a `loader`, a
  // dependent operation is skipped unless its pages are resident.
  Result<void> decode_request(const PoolMemory& memory, const Frame& request, ByteBuffer& result,
                              const PageLoader* loader = nullptr);
  // Optional. Receives all bulk data, so that execute_operations() neither waits nor fails in a
  // batch that can write. Returns false if it must be called again when more bytes have arrived.
  Result<bool> buffer_bulk_data(ByteStream& stream);
  // Returns false if it must be called again when more bytes have arrived. Appends the bulk bytes
  // that `stream` does not accept to `unsent_bytes`.
  Result<bool> execute_operations(ByteStream& stream, ByteBuffer& unsent_bytes);
  void finish_result(uint64_t history_position, FrameType type = FrameType::kBatchResult);
  // In place of finish_result(), after all operations or none were executed. Appends the missing
  // bulk bytes to `unsent_bytes`.
  void refuse_request(const BatchRefusal& refusal, ByteBuffer& unsent_bytes);

  std::span<PoolOperation> get_operations() { return operations_; }
  // Both include the bulk data.
  size_t get_request_size() const { return request_size_; }
  size_t get_reply_size() const { return reply_size_; }

 private:
  // Starts the independent batch at `next_index_`.
  void begin_batch();
  void execute_dependent_operation(PoolOperation& operation);
  Result<bool> receive_bulk_data(const PoolOperation& write, ByteStream& stream);
  Result<void> send_bulk_data(PoolOperation& read, ByteStream& stream, ByteBuffer& unsent_bytes);

  const PoolMemory* memory_ = nullptr;
  const PageLoader* loader_ = nullptr;
  std::vector<PoolOperation> operations_;
  ByteBuffer dependent_outputs_;
  ByteBuffer* result_ = nullptr;
  bool is_compressed_ = false;  // The request was, and so is the result.
  std::optional<FrameWriter> result_writer_;
  std::optional<BatchExecutor> executor_;
  size_t batch_start_index_ = 0;
  size_t next_index_ = 0;
  std::span<const std::byte> buffered_input_;  // Bulk data that was received with the frame.
  size_t written_size_ = 0;                    // Of the bulk write at `next_index_`.
  ByteBuffer bulk_data_;                       // Of buffer_bulk_data().
  bool has_buffered_input_ = false;
  bool buffers_output_ = false;
  // The index and the length of each bulk read that has run.
  std::vector<std::pair<size_t, uint32_t>> bulk_reads_;
  size_t request_size_ = 0;
  size_t reply_size_ = 0;
};

}  // namespace poolfs
