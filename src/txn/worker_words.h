#pragma once

#include <vector>

#include "format/layout.h"

namespace poolfs {

// Returns one load for each worker area from 0 on, until they fill `words`. Each loads
// `words_per_worker` words at `get_address(worker)`.
std::vector<PoolOperation> make_worker_loads(std::span<Word> words, const auto& get_address,
                                             size_t words_per_worker = 1) {
  std::vector<PoolOperation> loads;
  loads.reserve(words.size() / words_per_worker);
  for (uint32_t worker = 0; !words.empty(); ++worker, words = words.subspan(words_per_worker)) {
    loads.push_back(
        PoolOperation::make_load(get_address(WorkerIndex{worker}), words.first(words_per_worker)));
  }
  return loads;
}

}  // namespace poolfs
