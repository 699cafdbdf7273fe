// The file data that the attempts of one operation write through a memory server.
//
// Invariant: each element of `sent_writes_` is intact in the pool, because its blocks belong to the
// worker's reservation, and the worker has sent no overlapping write since. After a reconnection, a
// restarted member may lack the bytes, so they are sent again.
#pragma once

#include <algorithm>
#include <vector>

#include "session/reconnecting_connection.h"

namespace poolfs {

class DataWrites {
 public:
  void forget_sent_writes() { sent_writes_.clear(); }
  void begin_attempt() { staged_writes_.clear(); }
  void add_write(PoolOffset offset, std::span<const std::byte> bytes) {
    staged_writes_.push_back({offset, bytes.data(), bytes.size()});
  }

  // Appends this attempt's writes that the pool lacks, and returns false if there are none.
  bool append_writes(std::vector<PoolOperation>& batch, const ReconnectingConnection& connection) {
    const uint64_t count = connection.get_count(Counter::kReconnects);
    if (std::exchange(reconnect_count_, count) != count) sent_writes_.clear();
    const size_t old_size = batch.size();
    for (const Write& write : staged_writes_) {
      if (std::ranges::find(sent_writes_, write) != sent_writes_.end()) continue;
      batch.push_back(PoolOperation::make_write(write.offset, {write.data, write.size}));
    }
    return batch.size() != old_size;
  }
  // Must follow every executed batch that has written to the reservation. It forgets the writes of
  // earlier attempts, whose blocks this attempt may have overwritten.
  void record_sent_writes() { sent_writes_ = staged_writes_; }

 private:
  struct Write {
    PoolOffset offset{};
    const std::byte* data = nullptr;
    size_t size = 0;

    bool operator==(const Write&) const = default;
  };

  std::vector<Write> staged_writes_;
  std::vector<Write> sent_writes_;
  uint64_t reconnect_count_ = 0;
};

}  // namespace poolfs
