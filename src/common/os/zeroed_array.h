#pragma once

#include <span>
#include <vector>

#include "common/os/mapped_memory.h"

namespace poolfs {

// An array of `max_count` zeros. Those from `initial_count` on take no memory until their first
// use.
class ZeroedArray {
 public:
  ZeroedArray(size_t initial_count, size_t max_count)
      : vector_(initial_count == max_count ? max_count : 0), values_(vector_) {
    if (initial_count == max_count) return;
    mapping_ = MappedMemory::allocate_pages(max_count * sizeof(uint64_t)).value();
    values_ = {mapping_.get_address<uint64_t>(), max_count};
  }
  ZeroedArray(const ZeroedArray&) = delete;
  ZeroedArray& operator=(const ZeroedArray&) = delete;

  std::span<uint64_t> get_values() const { return values_; }

 private:
  std::vector<uint64_t> vector_;
  MappedMemory mapping_;
  std::span<uint64_t> values_;
};

}  // namespace poolfs
