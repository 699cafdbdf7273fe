#include "server/session/batch_execution.h"

#include <array>

#include "common/bits.h"
#include "pool/mapped/dependent_read.h"
#include "pool/protocol/batch_codec.h"

namespace poolfs {

using Kind = PoolOperation::Kind;

Result<void> BatchExecution::decode_request(const PoolMemory& memory, const Frame& request,
                                            ByteBuffer& result, const PageLoader* loader) {
  TRY(decode_batch(request, memory.get_size(), operations_));
  const size_t bulk_input_size = get_bulk_size(operations_, Kind::kWrite);
  TRY(check_trailing_size(request, bulk_input_size));
  memory_ = &memory;
  loader_ = loader;
  result_writer_.emplace(begin_batch_result(operations_, result, dependent_outputs_));
  next_index_ = 0;
  buffers_output_ = has_buffered_input_ = false;
  bulk_reads_.clear();
  buffered_input_ = request.trailing_bytes;
  result_ = &result;
  is_compressed_ = request.compressed_size != 0;
  request_size_ = kFrameHeaderSize + bulk_input_size +
                  (request.compressed_size != 0 ? request.compressed_size : request.body.size());
  reply_size_ = 0;
  for (const PoolOperation& operation : operations_) {
    if (operation.kind == Kind::kCas) memory.prefetch_for_cas(operation.offset);
  }
  begin_batch();
  return {};
}

void BatchExecution::begin_batch() {
  executor_.emplace(*memory_);
  batch_start_index_ = next_index_;
}

Result<bool> BatchExecution::buffer_bulk_data(ByteStream& stream) {
  if (has_buffered_input_) return true;
  if (bulk_data_.empty()) {
    resize_buffer(bulk_data_, get_bulk_size(operations_, Kind::kWrite));
    written_size_ = buffered_input_.size();
    copy_bytes(buffered_input_, bulk_data_);
  }
  while (written_size_ < bulk_data_.size()) {
    const size_t size = TRY(stream.receive_bytes(std::span(bulk_data_).subspan(written_size_)));
    if (size == 0) return false;
    written_size_ += size;
  }
  written_size_ = 0;
  has_buffered_input_ = true;
  const std::byte* input = bulk_data_.data();
  for (PoolOperation& operation : operations_) {
    buffers_output_ |= operation.can_write();
    if (operation.kind != Kind::kWrite || !is_bulk(operation)) continue;
    operation.input = std::exchange(input, input + operation.length);
  }
  return true;
}

Result<bool> BatchExecution::execute_operations(ByteStream& stream, ByteBuffer& unsent_bytes) {
  for (; next_index_ < operations_.size(); ++next_index_) {
    PoolOperation& operation = operations_[next_index_];
    if (is_separator(operation)) begin_batch();
    if (operation.is_dependent()) {
      execute_dependent_operation(operation);
    } else if (!is_bulk(operation) || operation.input != nullptr) {
      executor_->execute_operation(operation);
    } else if (operation.kind == Kind::kRead) {
      TRY(send_bulk_data(operation, stream, unsent_bytes));
    } else if (!TRY(receive_bulk_data(operation, stream))) {
      return false;
    }
  }
  for (const auto& [index, length] : bulk_reads_) operations_[index].length = length;
  return true;
}

void BatchExecution::execute_dependent_operation(PoolOperation& operation) {
  PoolOperation access = resolve_dependency(std::span(operations_).subspan(batch_start_index_),
                                            next_index_ - batch_start_index_, memory_->get_size());
  if (loader_ != nullptr && !loader_->is_resident({access.offset, access.length})) {
    access.length = 0;
    operation.set_resolved_range({});
  }
  executor_->execute_operation(access);
}

Result<bool> BatchExecution::receive_bulk_data(const PoolOperation& write, ByteStream& stream) {
  thread_local ByteBuffer discarded_bytes(size_t{64} << 10);
  const bool is_skipped = executor_->get_failed_index() < executor_->size();
  while (written_size_ < write.length) {
    const Region remainder{write.offset + written_size_, write.length - written_size_};
    const std::span<std::byte> target =
        is_skipped
            ? std::span(discarded_bytes).first(std::min(remainder.size, discarded_bytes.size()))
            : memory_->get_bytes(remainder);
    size_t size = std::min(target.size(), buffered_input_.size());
    if (size == 0) {
      size = TRY(stream.receive_bytes(target));
      if (size == 0) return false;
    } else {
      std::ranges::copy(buffered_input_.first(size), target.begin());
      buffered_input_ = buffered_input_.subspan(size);
    }
    if (!is_skipped) memory_->write_back_range({remainder.offset, size});
    written_size_ += size;
  }
  written_size_ = 0;
  return true;
}

Result<void> BatchExecution::send_bulk_data(PoolOperation& read, ByteStream& stream,
                                            ByteBuffer& unsent_bytes) {
  bulk_reads_.emplace_back(next_index_, read.length);
  // `read` has no output. With length 0, a dependent operation treats it as skipped.
  std::span<const std::byte> bytes =
      memory_->get_bytes({read.offset, std::exchange(read.length, 0)});
  reply_size_ += bytes.size();
  if (unsent_bytes.empty() && !buffers_output_)
    bytes = bytes.subspan(TRY(stream.send_bytes(bytes, true)));
  append_to_buffer(unsent_bytes, bytes);
  return {};
}

void BatchExecution::finish_result(uint64_t history_position, FrameType type) {
  finish_batch_result(operations_, history_position, *result_writer_);
  (*result_)[kFrameHeaderSize - 1] = static_cast<std::byte>(type);
  if (is_compressed_) compress_frame(*result_);
  reply_size_ += result_->size();
  release_buffer(bulk_data_);
}

void BatchExecution::refuse_request(const BatchRefusal& refusal, ByteBuffer& unsent_bytes) {
  const size_t bulk_output_size = get_bulk_size(operations_, Kind::kRead);
  unsent_bytes.resize(unsent_bytes.size() + bulk_output_size - reply_size_);
  encode_message(FrameType::kBatchRefusal, refusal, *result_);
  reply_size_ = bulk_output_size + result_->size();
  release_buffer(bulk_data_);
}

}  // namespace poolfs
