#include "simulation/backend/batch_runner.h"

#include <cstring>

#include "pool/mapped/batch_executor.h"
#include "pool/mapped/dependent_read.h"

namespace poolfs::simulation {
namespace {

using Kind = PoolOperation::Kind;

// Only scans of a whole reservation or table are longer. They advance by this much per access.
constexpr uint32_t kLongLoadSize = 128 * sizeof(Word);

bool is_copy(const PoolOperation& operation) {
  return operation.kind == Kind::kRead || operation.kind == Kind::kWrite;
}

bool is_skipped(const PoolOperation& operation, bool has_failed) {
  const bool is_empty =
      (is_copy(operation) || operation.kind == Kind::kLoad) && operation.length == 0;
  return operation.kind == Kind::kPrefetch || is_empty ||
         (has_failed && is_mutation(operation.kind));
}

// Steps at the same position of batches of the same length mostly come from the same source line.
uint64_t compute_site(std::span<const PoolOperation> batch, const BatchRunner::Cursor& cursor) {
  const auto kind = static_cast<uint64_t>(batch[cursor.operation_index].kind);
  return batch.size() << 24 | cursor.operation_index << 8 | kind << 1 |
         static_cast<uint64_t>(cursor.byte_index != 0);
}

std::string format_word(Word word) { return fmt::format("{:x}/{:x}", word.value, word.tag); }

}  // namespace

bool BatchRunner::run_batch(std::span<PoolOperation> batch, Cursor& cursor,
                            uint64_t max_access_count) {
  for (; cursor.operation_index < batch.size(); ++cursor.operation_index, cursor.byte_index = 0) {
    std::optional<PoolOperation> resolved_access;
    if (batch[cursor.operation_index].is_dependent()) {
      resolved_access =
          resolve_dependency(batch, cursor.operation_index, simulator_.get_memory().size());
      if (resolved_access->length != 0) ++simulator_.dependent_read_count_;
    }
    PoolOperation& operation = resolved_access ? *resolved_access : batch[cursor.operation_index];
    if (is_skipped(operation, cursor.failed_index.has_value())) continue;
    do {
      if (max_access_count-- == 0) return false;
      process_.begin_access(compute_site(batch, cursor), operation.kind);
      if (process_.has_crashed() || process_.has_outage() || connection_.generation != generation_)
        return false;
      const uint32_t length = choose_fragment_length(operation, cursor.byte_index);
      if (!apply_fragment(operation, cursor.byte_index, length) && !cursor.failed_index) {
        cursor.failed_index = cursor.operation_index;
      }
      if (simulator_.is_tracing()) trace_fragment(operation, cursor.byte_index, length);
      cursor.byte_index += length;
    } while (cursor.byte_index < operation.length);
  }
  return true;
}

// A plain copy is split in two at a random byte.
uint32_t BatchRunner::choose_fragment_length(const PoolOperation& operation, uint32_t byte_index) {
  if (operation.kind == Kind::kLoad && operation.length > kLongLoadSize) {
    return std::min(kLongLoadSize, operation.length - byte_index);
  }
  if (!is_copy(operation)) return sizeof(Word);
  if (byte_index != 0 || operation.length == 1) return operation.length - byte_index;
  return static_cast<uint32_t>(process_.random_.generate_log_uniform(operation.length));
}

bool BatchRunner::apply_fragment(PoolOperation& operation, uint32_t byte_index, uint32_t length) {
  const PoolOffset offset = operation.offset + byte_index;
  std::byte* const address = simulator_.get_memory().data() + to_integer(offset);
  if ((operation.kind == Kind::kWrite || operation.kind == Kind::kStore) &&
      simulator_.store_observer_) {
    simulator_.store_observer_(connection_.incarnation, offset, length);
  }
  switch (operation.kind) {
    case Kind::kRead:
    case Kind::kLoad:
      if (process_.has_buffered_store(offset, length)) process_.drain_store_buffer();
      std::memcpy(static_cast<std::byte*>(operation.output) + byte_index, address, length);
      return true;
    case Kind::kCompare:
      if (process_.has_buffered_store(offset, length)) process_.drain_store_buffer();
      std::memcpy(&operation.observed, address, length);
      return operation.observed == operation.expected;
    case Kind::kWrite:
      process_.store_bytes(offset,
                           {static_cast<const std::byte*>(operation.input) + byte_index, length});
      return true;
    case Kind::kStore:
      process_.store_bytes(offset, std::as_bytes(std::span(&operation.desired, 1)));
      return true;
    case Kind::kCas:
      process_.drain_store_buffer();
      std::memcpy(&operation.observed, address, length);
      if (operation.observed != operation.expected) return !operation.is_required;
      std::memcpy(address, &operation.desired, length);
      if (simulator_.cas_observer_) {
        simulator_.cas_observer_(offset, operation.expected, operation.desired);
      }
      return true;
    case Kind::kRaise:
      process_.drain_store_buffer();
      operation.observed = raise_word(address, operation.expected);
      return operation.observed == operation.expected;
    case Kind::kRetag: {
      process_.drain_store_buffer();
      Word old_word;
      std::memcpy(&old_word, address, length);
      operation.observed = retag_word(address, operation);
      if (operation.observed != operation.expected) return false;
      if (simulator_.cas_observer_) simulator_.cas_observer_(offset, old_word, operation.desired);
      return true;
    }
    case Kind::kScan: {
      PoolOperation fragment = operation;
      fragment.length = length;
      const Word outcome = scan_words(address, fragment);
      if (byte_index == 0 || outcome != operation.expected) operation.observed = outcome;
      return outcome == operation.expected;
    }
    default:
      process_.drain_store_buffer();
      return true;
  }
}

void BatchRunner::trace_fragment(const PoolOperation& operation, uint32_t byte_index,
                                 uint32_t length) {
  const PoolOffset offset = operation.offset + byte_index;
  const auto& describe_offset = simulator_.get_options().describe_offset;
  const std::string location =
      describe_offset ? describe_offset(offset) : fmt::format("{:#x}", to_integer(offset));
  const std::string outcome = operation.observed == operation.expected
                                  ? ""
                                  : " FAILED, found " + format_word(operation.observed);
  switch (operation.kind) {
    case Kind::kRead:
      return simulator_.trace_event("  read    {}, {} bytes", location, length);
    case Kind::kWrite:
      return simulator_.trace_event("  write   {}, {} bytes", location, length);
    case Kind::kLoad:
      return simulator_.trace_event(
          "  load    {} = {}", location,
          format_word(static_cast<Word*>(operation.output)[byte_index / sizeof(Word)]));
    case Kind::kStore:
      return simulator_.trace_event("  store   {} = {}", location, format_word(operation.desired));
    case Kind::kCas:
      return simulator_.trace_event("  cas     {} {} -> {}{}", location,
                                    format_word(operation.expected), format_word(operation.desired),
                                    outcome);
    case Kind::kCompare:
      return simulator_.trace_event("  compare {} == {}{}", location,
                                    format_word(operation.expected), outcome);
    case Kind::kRaise:
      return simulator_.trace_event("  raise   {} to {}{}", location,
                                    format_word(operation.expected), outcome);
    case Kind::kRetag:
      return simulator_.trace_event("  retag   {} = {}{}", location, format_word(operation.desired),
                                    outcome);
    case Kind::kScan:
      return simulator_.trace_event("  scan    {}{}", location, outcome);
    default:
      return simulator_.trace_event("  fence");
  }
}

}  // namespace poolfs::simulation
