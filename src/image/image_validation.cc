#include "image/image_validation.h"

#include <sys/stat.h>

#include <algorithm>

#include "image/image_format.h"

namespace poolfs {
namespace {

struct InodeSummary {
  uint32_t unmatched_link_count = 0;  // The link count minus the links found so far.
  uint32_t parent = 0;                // Of a directory, until its entry is found.
  uint16_t type = 0;
  bool is_sealed = false;
  bool is_pinned = false;
};

Result<std::vector<InodeSummary>> summarize_inodes(const ImageReader& image, PoolReader& reader) {
  std::vector<InodeSummary> summaries(image.get_inode_count() + 1);
  uint64_t directories_end = 0;
  for (uint64_t number = 1; number < summaries.size(); ++number) {
    const ImageInode inode = TRY(image.read_inode(reader, InodeNumber{number}));
    const Attributes& attributes = inode.attributes;
    summaries[number] = {.unmatched_link_count = attributes.link_count,
                         .parent = static_cast<uint32_t>(inode.parent),
                         .type = static_cast<uint16_t>(attributes.mode & S_IFMT),
                         .is_sealed = attributes.is_sealed,
                         .is_pinned = attributes.is_pinned};
    if (!S_ISDIR(attributes.mode)) continue;
    // Disjoint directories bound the total work of listing all of them.
    if (to_integer(inode.data_offset) < directories_end) {
      return make_corruption_error("base image inode {} is damaged: it overlaps another directory",
                                   number);
    }
    directories_end = to_integer(inode.data_offset) + get_image_index_size(inode.entry_count);
    if (attributes.is_sealed && !attributes.is_pinned) {
      return make_corruption_error("base image inode {} is damaged: it must be pinned", number);
    }
  }
  return summaries;
}

Result<void> match_entries(std::vector<DirectoryEntry> entries, uint64_t number,
                           std::vector<InodeSummary>& summaries) {
  std::ranges::sort(entries, {}, &DirectoryEntry::name);
  const auto duplicate = std::ranges::adjacent_find(entries, {}, &DirectoryEntry::name);
  InodeSummary& directory = summaries[number];
  const auto make_entry_error = [&](const DirectoryEntry& entry, std::string_view cause) {
    return make_corruption_error("base image inode {} is damaged: entry \"{}\" for inode {} {}",
                                 number, entry.name, static_cast<uint64_t>(entry.inode), cause);
  };
  if (duplicate != entries.end()) return make_entry_error(*duplicate, "occurs twice");
  --directory.unmatched_link_count;  // For ".".
  for (const DirectoryEntry& entry : entries) {
    InodeSummary& child = summaries[static_cast<uint64_t>(entry.inode)];
    if (child.type != entry.type) return make_entry_error(entry, "has the wrong type");
    if (directory.is_sealed && !child.is_sealed) return make_entry_error(entry, "lacks the seal");
    if (child.is_pinned && !directory.is_pinned) {
      return make_entry_error(entry, "is pinned below an unpinned directory");
    }
    --child.unmatched_link_count;
    if (!S_ISDIR(entry.type)) continue;
    if (child.parent != number) return make_entry_error(entry, "is not that inode's parent link");
    child.parent = 0;
    --directory.unmatched_link_count;  // For the ".." of the child.
  }
  return {};
}

}  // namespace

Result<void> validate_image_tree(const ImageReader& image, PoolReader& reader) {
  std::vector<InodeSummary> summaries = TRY(summarize_inodes(image, reader));
  summaries[1].parent = 0;
  --summaries[1].unmatched_link_count;  // For the ".." of the root.
  for (uint64_t number = 1; number < summaries.size(); ++number) {
    if (!S_ISDIR(summaries[number].type)) continue;
    const ImageInode directory = TRY(image.read_inode(reader, InodeNumber{number}));
    TRY(match_entries(TRY(image.list_entries(reader, directory)), number, summaries));
  }
  for (uint64_t number = 1; number < summaries.size(); ++number) {
    if (summaries[number].unmatched_link_count != 0 || summaries[number].parent != 0) {
      return make_corruption_error(
          "base image inode {} is damaged: link count differs from its names", number);
    }
  }
  return {};
}

}  // namespace poolfs
