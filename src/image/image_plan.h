// The tree that becomes a base image, in memory. File content stays in the source directory.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "image/image_format.h"

namespace poolfs {

// What tells whether a source file has changed since the scan.
struct SourceVersion {
  uint64_t device = 0;
  uint64_t inode = 0;
  Timestamp change_time = 0;

  auto operator<=>(const SourceVersion&) const = default;
};

struct PlannedEntry {
  std::string name;
  uint32_t inode = 0;
};

struct PlannedInode {
  ImageInodeRecord record;
  // The entry that names this inode first.
  uint32_t first_parent = 0;
  uint32_t first_entry_index = 0;
  std::vector<PlannedEntry> entries;
  std::string content;  // A link target, or the bytes of a file that has no source.
  SourceVersion source_version;
};

// Add the inodes, then seal subtrees, then call assign_offsets().
class ImagePlan {
 public:
  // Of `root` and of the record in add_inode(), only the mode, owner, size, offset, device and time
  // count.
  explicit ImagePlan(const ImageInodeRecord& root, std::filesystem::path source_directory = {});

  // The caller ensures that `parent` is a directory that lacks `name`. Returns the inode number.
  Result<uint32_t> add_inode(uint32_t parent, std::string name, PlannedInode inode);
  Result<void> add_link(uint32_t parent, std::string name, uint32_t inode);
  // `path` is relative to the root of the image, with or without a leading slash.
  Result<void> seal_subtree(const std::filesystem::path& path);
  // After all seals: sets kImageInodeTraversed on each unpinned directory from the root to `path`.
  Result<void> mark_traversed_directories(const std::filesystem::path& path);
  bool has_traversed_directory() const { return has_traversed_directory_; }
  Result<void> assign_offsets();
  // In place of assign_offsets(), if the data were written first, from `data_offset` to `data_end`.
  // Each inode other than a directory must have the offset of its content.
  Result<void> assign_metadata_offsets(uint64_t data_offset, uint64_t data_end);
  void set_content_offset(uint32_t inode, uint64_t offset) {
    get_mutable_inode(inode).record.offset = offset;
  }
  // Extends the image by the checksums of its data. Call it once, after assign_offsets().
  void add_data_checksums();

  // Returns the inode numbers from the root to `path`. Does not follow symbolic links.
  Result<std::vector<uint32_t>> resolve_path(const std::filesystem::path& path) const;
  // Returns the first path of `inode`, relative to the root.
  std::string get_path(uint32_t inode) const;
  const PlannedInode& get_inode(uint32_t inode) const { return inodes_[inode - 1]; }
  uint32_t get_inode_count() const { return static_cast<uint32_t>(inodes_.size()); }
  // Empty if all content is in memory.
  const std::filesystem::path& get_source_directory() const { return source_directory_; }
  const ImageHeader& get_header() const { return header_; }
  // The value for FormatOptions::image_size.
  uint64_t get_size() const { return header_.size; }

 private:
  PlannedInode& get_mutable_inode(uint32_t inode) { return inodes_[inode - 1]; }
  // Returns the end of the directories.
  Result<uint64_t> assign_directory_offsets();
  void compute_metadata_checksums();

  std::filesystem::path source_directory_;
  std::vector<PlannedInode> inodes_;
  ImageHeader header_;
  bool has_traversed_directory_ = false;
};

// One name in an image that is described in memory.
struct ImageItem {
  std::string path;  // Its parent must be an earlier item. "/" must be first, if it is given.
  uint32_t mode = S_IFREG | 0644;
  std::string content{};  // Of a file, or the target of a symbolic link.
  uint32_t uid = 0;
  uint32_t gid = 0;
  Timestamp modify_time = 0;
  uint64_t device = 0;
  std::string hard_link_to{};  // The path of an earlier item, whose fields then apply.
};

// Deterministic: inodes are numbered in the order of `items`, after the root. The root defaults to
// mode 0755, user 0 and time 0.
Result<ImagePlan> plan_image(std::span<const ImageItem> items,
                             std::span<const std::string> sealed_paths = {});

}  // namespace poolfs
