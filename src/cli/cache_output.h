// The cache trees in the output of `status`.
#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "poolfs/cache_status.h"

namespace poolfs {

nlohmann::ordered_json make_cache_trees_json(const std::vector<CacheTreeStatus>& trees);

class CacheTreeTable {
 public:
  // Prints the totals, and from the second call on also the recent rates.
  void print_trees(const std::vector<CacheTreeStatus>& trees);

 private:
  struct Sample {
    std::chrono::steady_clock::time_point time;
    std::vector<CacheTreeStatus> trees;
  };

  std::deque<Sample> samples_;
};

// For a cache tree whose root, or a directory above it, is not distributed.
std::string format_placement_warning(std::string_view path);

}  // namespace poolfs
