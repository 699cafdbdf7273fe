#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "pool/partition_set.h"

namespace poolfs {

// Sorts `elements` by `get_partition`, and keeps their order otherwise. Returns runs of at most
// `max_size` elements, each of one partition. A transaction for one run needs only that partition.
template <typename Element>
std::vector<std::span<Element>> group_by_partition(std::span<Element> elements, size_t max_size,
                                                   const auto& get_partition) {
  if (!std::ranges::is_sorted(elements, {}, get_partition))
    std::ranges::stable_sort(elements, {}, get_partition);
  std::vector<std::span<Element>> groups;
  while (!elements.empty()) {
    const auto end =
        std::ranges::upper_bound(elements, get_partition(elements.front()), {}, get_partition);
    groups.push_back(elements.first(std::min<size_t>(end - elements.begin(), max_size)));
    elements = elements.subspan(groups.back().size());
  }
  return groups;
}

}  // namespace poolfs
