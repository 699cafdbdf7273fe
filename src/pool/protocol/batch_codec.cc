#include "pool/protocol/batch_codec.h"

#include <algorithm>
#include <utility>

#include "pool/protocol/replica_protocol.h"

namespace poolfs {
namespace {

using Kind = PoolOperation::Kind;

// An opcode is a Kind, with this flag for a required kCas and for kBatchSeparator.
constexpr uint8_t kRequiredFlag = 0x80;

// Nearly every CAS and comparison observes what it expects, so that case takes one byte.
enum class Observation : uint8_t { kExpected, kOtherWord };

bool has_length(Kind kind) {
  return kind == Kind::kRead || kind == Kind::kWrite || kind == Kind::kLoad ||
         (kind >= Kind::kDependentRead && kind != Kind::kRetag);
}
bool has_inline_output(const PoolOperation& operation) {
  return (operation.kind == Kind::kRead || operation.kind == Kind::kLoad) && !is_bulk(operation);
}
bool has_expected(Kind kind) {
  return kind == Kind::kCas || kind == Kind::kCompare || kind == Kind::kRaise ||
         kind >= Kind::kRetag;
}
bool has_desired(Kind kind) {
  return kind == Kind::kCas || kind == Kind::kStore || kind >= Kind::kRetag;
}
bool has_required_flag(Kind kind) { return kind == Kind::kCas || kind == Kind::kFence; }

// The opcode, two varints, and two words or a Dependency.
constexpr size_t kMaxOperationFieldsSize =
    1 + 2 * FieldWriter::kMaxWrittenVarintSize + std::max(2 * sizeof(Word), sizeof(Dependency));

size_t get_inline_input_size(const PoolOperation& operation) {
  return operation.kind == Kind::kWrite && !is_bulk(operation) ? operation.length : 0;
}

void encode_operation(const PoolOperation& operation, FieldWriter& writer) {
  const Kind kind = operation.kind;
  const bool is_required = has_required_flag(kind) && operation.is_required;
  writer.append_value<uint8_t>(static_cast<uint8_t>(kind) | (is_required ? kRequiredFlag : 0));
  if (kind == Kind::kFence) return;
  writer.append_varint(to_integer(operation.offset));
  if (has_length(kind)) writer.append_varint(operation.length);
  if (has_expected(kind)) writer.append_value(operation.expected);
  if (has_desired(kind)) writer.append_value(operation.desired);
  writer.append_bytes(operation.input, operation.is_dependent() ? sizeof(Dependency)
                                                                : get_inline_input_size(operation));
}

[[gnu::flatten]] Result<void> decode_operation(FrameReader& reader, PoolOperation& operation) {
  const auto opcode = TRY(reader.read_value<uint8_t>());
  const auto kind = static_cast<Kind>(opcode & ~kRequiredFlag);
  operation.kind = kind;
  operation.is_required = (opcode & kRequiredFlag) != 0;
  if (kind > Kind::kScan || kind == Kind::kPrefetch ||
      (operation.is_required && !has_required_flag(kind))) {
    return make_error(EPROTO, "unknown opcode {}", opcode);
  }
  if (kind == Kind::kFence) return {};
  operation.offset = PoolOffset{TRY(reader.read_varint())};
  if (has_length(kind)) {
    const uint64_t length = TRY(reader.read_varint());
    if (length > kMaxBatchBytes) {
      return make_error(E2BIG, "length {} exceeds the limit of {}", length, kMaxBatchBytes);
    }
    operation.length = static_cast<uint32_t>(length);
  }
  if (has_expected(kind)) operation.expected = TRY(reader.read_value<Word>());
  if (has_desired(kind)) operation.desired = TRY(reader.read_value<Word>());
  if (kind == Kind::kWrite && !is_bulk(operation)) {
    operation.input = TRY(reader.read_bytes(operation.length)).data();
  }
  if (operation.is_dependent()) operation.input = TRY(reader.read_bytes(sizeof(Dependency))).data();
  return {};
}

void encode_dependent_output(const PoolOperation& operation, FieldWriter& writer) {
  const Region range = operation.get_resolved_range();
  writer.append_varint(range.size);
  if (range.size == 0) return;
  writer.append_varint(to_integer(range.offset));
  writer.append_bytes(operation.output, range.size);
}

Result<void> decode_dependent_output(FrameReader& reader, PoolOperation& operation) {
  Region range{.size = TRY(reader.read_varint())};
  if (range.size > operation.length) {
    return make_error(EPROTO, "a dependent read of at most {} bytes returned {}", operation.length,
                      range.size);
  }
  if (range.size != 0) range.offset = PoolOffset{TRY(reader.read_varint())};
  std::copy_n(TRY(reader.read_bytes(range.size)).data(), range.size,
              static_cast<std::byte*>(operation.output));
  operation.set_resolved_range(range);
  return {};
}

// The length of a dependent read is not known in advance, so its output cannot be in the response.
void assign_dependent_outputs(std::span<PoolOperation> batch, ByteBuffer& outputs) {
  size_t size = 0;
  for (const PoolOperation& operation : batch)
    size += operation.is_dependent() ? operation.length : 0;
  outputs.resize(std::max(outputs.size(), size));
  std::byte* output = outputs.data();
  for (PoolOperation& operation : batch) {
    if (operation.is_dependent())
      operation.output = std::exchange(output, output + operation.length);
  }
}

Result<Word> decode_observed_word(FrameReader& reader, const Word& expected) {
  const auto observation = TRY(reader.read_value<Observation>());
  if (observation == Observation::kExpected) return expected;
  if (observation == Observation::kOtherWord) return reader.read_value<Word>();
  return make_error(EPROTO, "unknown observation {}", static_cast<int>(observation));
}

}  // namespace

size_t get_bulk_size(std::span<const PoolOperation> batch, Kind kind) {
  size_t size = 0;
  for (const PoolOperation& operation : batch) {
    if (operation.kind == kind && is_bulk(operation)) size += operation.length;
  }
  return size;
}

void append_bulk_buffers(std::span<const PoolOperation> batch, Kind kind,
                         std::vector<iovec>& buffers) {
  static_assert(kMaxBatchBytes / kMinBulkSize < UIO_MAXIOV);
  for (const PoolOperation& operation : batch) {
    if (operation.kind != kind || !is_bulk(operation)) continue;
    buffers.push_back({kind == Kind::kRead ? operation.output : const_cast<void*>(operation.input),
                       operation.length});
  }
}

Result<void> check_batch_limits(std::span<const PoolOperation> batch) {
  uint64_t byte_count = 0;
  for (const PoolOperation& operation : batch) {
    if (has_length(operation.kind)) byte_count += operation.length;
  }
  if (batch.size() <= kMaxBatchOperations && byte_count <= kMaxBatchBytes) return {};
  return make_error(E2BIG, "batch of {} operations and {} bytes exceeds the limits of {} and {}",
                    batch.size(), byte_count, kMaxBatchOperations, kMaxBatchBytes);
}

size_t find_failed_index(std::span<const PoolOperation> batch) {
  const auto has_failed = [](const PoolOperation& operation) {
    const bool is_required =
        has_expected(operation.kind) && (operation.kind != Kind::kCas || operation.is_required);
    return is_required && operation.observed != operation.expected;
  };
  return static_cast<size_t>(std::ranges::find_if(batch, has_failed) - batch.begin());
}

Result<void> encode_batch(std::span<const PoolOperation> batch, ByteBuffer& request,
                          const BackupRoute* route) {
  TRY(check_batch_limits(batch));
  FrameWriter writer(request, route != nullptr ? FrameType::kRoutedBatch : FrameType::kBatch);
  if (route != nullptr) writer.append_value(*route);
  size_t max_size = batch.size() * kMaxOperationFieldsSize;
  for (const PoolOperation& operation : batch) max_size += get_inline_input_size(operation);
  FieldWriter fields(writer.append_space(max_size));
  for (const PoolOperation& operation : batch) {
    if (operation.kind != Kind::kPrefetch) encode_operation(operation, fields);
  }
  writer.remove_space_from(fields.get_position());
  writer.finish_frame();
  return {};
}

Result<void> decode_batch(const Frame& frame, uint64_t pool_size,
                          std::vector<PoolOperation>& batch) {
  TRY(expect_frame_type(frame, FrameType::kBatch));
  batch.clear();
  FrameReader reader(frame.body);
  while (!reader.is_at_end() && batch.size() <= kMaxBatchOperations) {
    TRY(decode_operation(reader, batch.emplace_back()));
  }
  TRY(check_batch_limits(batch));
  return validate_batch(batch, pool_size);
}

FrameWriter begin_batch_result(std::span<PoolOperation> batch, ByteBuffer& response,
                               ByteBuffer& dependent_outputs) {
  size_t output_size = 0;
  for (const PoolOperation& operation : batch) {
    if (has_inline_output(operation)) output_size += operation.length;
  }
  FrameWriter writer(response, FrameType::kBatchResult);
  std::span<std::byte> output = writer.append_space(output_size);
  for (PoolOperation& operation : batch) {
    operation.observed = operation.expected;  // Stays so for a skipped kCas.
    if (!has_inline_output(operation)) continue;
    operation.output = output.data();
    output = output.subspan(operation.length);
  }
  assign_dependent_outputs(batch, dependent_outputs);
  return writer;
}

size_t finish_batch_result(std::span<const PoolOperation> batch, uint64_t history_position,
                           FrameWriter& writer) {
  static_assert(sizeof(Observation) + sizeof(Word) <= 2 * FieldWriter::kMaxWrittenVarintSize);
  size_t max_size =
      batch.size() * 2 * FieldWriter::kMaxWrittenVarintSize + sizeof(history_position);
  for (const PoolOperation& operation : batch)
    max_size += operation.is_dependent() ? operation.get_resolved_range().size : 0;
  FieldWriter fields(writer.append_space(max_size));
  for (const PoolOperation& operation : batch) {
    if (operation.is_dependent()) encode_dependent_output(operation, fields);
    if (!has_expected(operation.kind)) continue;
    const bool is_expected = operation.observed == operation.expected;
    fields.append_value(is_expected ? Observation::kExpected : Observation::kOtherWord);
    if (!is_expected) fields.append_value(operation.observed);
  }
  fields.append_value(history_position);
  writer.remove_space_from(fields.get_position());
  return writer.finish_frame();
}

Result<uint64_t> decode_batch_result(const Frame& frame, std::span<PoolOperation> batch) {
  TRY(expect_frame_type(frame, FrameType::kBatchResult));
  FrameReader reader(frame.body);
  for (const PoolOperation& operation : batch) {
    if (!has_inline_output(operation)) continue;
    std::copy_n(TRY(reader.read_bytes(operation.length)).data(), operation.length,
                static_cast<std::byte*>(operation.output));
  }
  for (PoolOperation& operation : batch) {
    if (operation.is_dependent()) TRY(decode_dependent_output(reader, operation));
    if (!has_expected(operation.kind)) continue;
    operation.observed = TRY(decode_observed_word(reader, operation.expected));
  }
  const auto history_position = TRY(reader.read_value<uint64_t>());
  TRY(reader.expect_end());
  return history_position;
}

}  // namespace poolfs
