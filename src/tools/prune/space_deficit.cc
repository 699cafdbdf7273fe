#include "tools/prune/space_deficit.h"

#include <cmath>

namespace poolfs::prune {
namespace {

// Each name also frees its share of a listing page, and of its directory if that can be removed.
double estimate_freed_units(std::span<const CacheFile> names, Usage SpaceUsage::*resource) {
  const double inode_count = names.size() >= names[0].link_count ? 1 : 0;
  if (resource == &SpaceUsage::data_blocks) return inode_count * names[0].block_count;
  double page_count = 0;
  double directory_count = 0;
  for (const CacheFile& name : names) {
    const size_t entry_count = name.directory->entry_count;
    page_count += 1 / static_cast<double>(std::min(entry_count, kNamesPerListingPage));
    if (name.directory->is_removable) directory_count += 1 / static_cast<double>(entry_count);
  }
  if (resource == &SpaceUsage::listing_pages)
    return page_count + directory_count / kNamesPerListingPage;
  // A directory has a second line for its shard, and a third record for its shard table.
  if (resource == &SpaceUsage::word_lines) return inode_count + 2 * directory_count;
  return inode_count + static_cast<double>(names.size()) +
         (resource == &SpaceUsage::records ? 3 : 2) * directory_count;
}

}  // namespace

SpaceDeficit::SpaceDeficit(const SpaceUsage& usage, double free_fraction) {
  for (size_t index = 0; index < kSpaceResources.size(); ++index) {
    const Usage& resource = usage.*kSpaceResources[index].usage;
    const double limit = std::floor(static_cast<double>(resource.capacity) * (1 - free_fraction));
    unit_counts_[index] = static_cast<double>(resource.used) - limit;
  }
}

const char* SpaceDeficit::find_scarce_resource() const {
  for (size_t index = 0; index < kSpaceResources.size(); ++index) {
    if (unit_counts_[index] > 0) return kSpaceResources[index].name;
  }
  return nullptr;
}

bool SpaceDeficit::is_scarce(Usage SpaceUsage::*resource) const {
  const auto* entry = std::ranges::find(kSpaceResources, resource, &SpaceResource::usage);
  return unit_counts_[entry - kSpaceResources.begin()] > 0;
}

bool SpaceDeficit::is_metadata_scarce() const {
  return std::ranges::any_of(kSpaceResources, [this](const SpaceResource& resource) {
    return resource.usage != &SpaceUsage::data_blocks && is_scarce(resource.usage);
  });
}

bool SpaceDeficit::is_reduced_by(std::span<const CacheFile> names) const {
  return std::ranges::any_of(kSpaceResources, [&](const SpaceResource& resource) {
    return is_scarce(resource.usage) && estimate_freed_units(names, resource.usage) > 0;
  });
}

void SpaceDeficit::subtract_file(std::span<const CacheFile> names) {
  for (size_t index = 0; index < kSpaceResources.size(); ++index) {
    unit_counts_[index] -= estimate_freed_units(names, kSpaceResources[index].usage);
  }
}

}  // namespace poolfs::prune
