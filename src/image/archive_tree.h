// The tree that the entries of an archive describe.
#pragma once

#include <unordered_map>

#include "image/image_plan.h"

namespace poolfs {

// Follows the rules of tar: a missing parent is created, and a later entry replaces an earlier one
// with the same path. It refuses a path that is absolute, has a ".." component or leads through a
// symbolic link, since tar could extract such an entry outside the tree. Each call takes time in
// proportion to its paths. An error does not name `path`, and leaves the tree unusable.
class ArchiveTree {
 public:
  // Of `record`, only the mode, owner, size, offset, device and time count.
  Result<void> add_inode(std::string_view path, const ImageInodeRecord& record);
  Result<void> add_hard_link(std::string_view path, std::string_view target_path);
  // Omits the inodes that have lost all their names.
  Result<ImagePlan> make_plan() const;

 private:
  // The root, and each directory without an entry of its own.
  static constexpr ImageInodeRecord kImplicitDirectory = {.mode = S_IFDIR | 0755};

  struct EntryName {
    size_t parent_index = 0;
    std::string name;

    bool operator==(const EntryName&) const = default;
  };
  struct EntryNameHash {
    size_t operator()(const EntryName& entry_name) const;
  };
  using EntryMap = std::unordered_map<EntryName, size_t, EntryNameHash>;

  // Creates the missing ancestors. The result for the root has an empty name.
  Result<EntryName> resolve_parent(std::string_view path);
  void insert_entry(EntryName entry_name, size_t record_index);
  Result<void> bind_name(EntryName entry_name, size_t record_index);

  std::vector<ImageInodeRecord> records_ = {kImplicitDirectory};
  EntryMap entries_;  // The values are indices of `records_`.
  // In the order of insertion, in which a directory precedes its entries.
  std::vector<const EntryMap::value_type*> ordered_entries_;
};

}  // namespace poolfs
