#pragma once

#include <memory_resource>

#include "session/reconnecting_connection.h"

namespace poolfs {

// A batch of reads and loads that owns their outputs.
class ReadBatch {
 public:
  template <typename Value>
  const Value& add_read(PoolOffset offset) {
    return view_as_array<Value>(add_bytes(offset, sizeof(Value))).front();
  }
  std::span<const std::byte> add_bytes(PoolOffset offset, size_t size) {
    const std::span output(static_cast<std::byte*>(arena_.allocate(size, alignof(Word))), size);
    operations_.push_back(PoolOperation::make_read(offset, output));
    return output;
  }
  // A word that is not clean holds its old or its new value, and either will do.
  std::span<const Word> add_words(PoolOffset address, size_t count = 1) {
    const std::span output(static_cast<Word*>(arena_.allocate(count * kWordSize, alignof(Word))),
                           count);
    operations_.push_back(PoolOperation::make_load(address, output));
    return output;
  }
  // The outputs of earlier batches stay valid.
  Result<void> execute_batch(ReconnectingConnection& connection) {
    auto operations = std::exchange(operations_, {});
    return operations.empty() ? Result<void>() : connection.execute_reads(operations);
  }

 private:
  std::pmr::monotonic_buffer_resource arena_;
  std::vector<PoolOperation> operations_;
};

}  // namespace poolfs
