#pragma once

#include <array>
#include <span>

#include "metrics/space_resources.h"
#include "tools/prune/scanned_tree.h"

namespace poolfs::prune {

// How many units of each pool resource must be freed for a fraction of it to be free.
class SpaceDeficit {
 public:
  SpaceDeficit() = default;
  SpaceDeficit(const SpaceUsage& usage, double free_fraction);

  // Returns the name of a resource that still has a deficit, or null.
  const char* find_scarce_resource() const;
  bool is_scarce(Usage SpaceUsage::*resource) const;
  // True if a resource other than the data blocks has a deficit.
  bool is_metadata_scarce() const;
  // True if removing `names`, all of one inode, frees some of a resource that has a deficit.
  bool is_reduced_by(std::span<const CacheFile> names) const;
  // Subtracts an estimate of what the removal of `names`, all of one inode, frees.
  void subtract_file(std::span<const CacheFile> names);

 private:
  std::array<double, kSpaceResources.size()> unit_counts_{};
};

}  // namespace poolfs::prune
