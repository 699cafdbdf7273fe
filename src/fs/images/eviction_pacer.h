#pragma once

#include <functional>

#include "common/os/environment.h"

namespace poolfs {

// Pauses one large write while the pool is over 92% full and eviction is freeing blocks. Eviction
// starts at 90%, and from 94% on all hosts delay their writes to cache trees.
class EvictionPacer {
 public:
  // `load_usage` returns the usage of the data blocks.
  EvictionPacer(Environment& environment, std::function<Result<Usage>()> load_usage)
      : environment_(environment), load_usage_(std::move(load_usage)) {}

  Result<void> wait_before_write(uint64_t size);

 private:
  Environment& environment_;
  std::function<Result<Usage>()> load_usage_;
  uint64_t unchecked_block_count_ = 0;  // Written since the latest check.
  uint64_t check_interval_ = 0;         // In blocks.
  uint64_t used_block_count_ = 0;       // At the latest check.
  bool is_eviction_stalled_ = false;
};

}  // namespace poolfs
