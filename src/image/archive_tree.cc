#include "image/archive_tree.h"

#include <xxhash.h>

#include "common/text.h"

namespace poolfs {

size_t ArchiveTree::EntryNameHash::operator()(const EntryName& entry_name) const {
  return XXH3_64bits_withSeed(entry_name.name.data(), entry_name.name.size(),
                              entry_name.parent_index);
}

Result<ArchiveTree::EntryName> ArchiveTree::resolve_parent(std::string_view path) {
  if (path.empty()) return make_error(EINVAL, "the path is empty");
  if (path.starts_with('/')) return make_error(EINVAL, "an absolute path would leave the image");
  EntryName entry_name;
  while (!path.empty()) {
    const std::string_view name = take_field(path, '/');
    if (name.empty() || name == ".") continue;
    if (name == "..") return make_error(EINVAL, R"(a ".." component could leave the image)");
    if (name.size() > kMaxNameLength)
      return make_error(ENAMETOOLONG, "a name exceeds {} bytes", kMaxNameLength);
    if (!entry_name.name.empty()) {
      if (!entries_.contains(entry_name)) {
        records_.push_back(kImplicitDirectory);
        insert_entry(entry_name, records_.size() - 1);
      }
      entry_name.parent_index = entries_.at(entry_name);
      const uint32_t mode = records_[entry_name.parent_index].mode;
      if (!S_ISDIR(mode)) {
        return make_error(
            ENOTDIR, "its component {} is {}", entry_name.name,
            S_ISLNK(mode) ? "a symbolic link, which could leave the image" : "not a directory");
      }
    }
    entry_name.name = name;
  }
  return entry_name;
}

void ArchiveTree::insert_entry(EntryName entry_name, size_t record_index) {
  ordered_entries_.push_back(&*entries_.emplace(std::move(entry_name), record_index).first);
}

Result<void> ArchiveTree::bind_name(EntryName entry_name, size_t record_index) {
  const bool is_root = entry_name.name.empty();
  const auto entry = entries_.find(entry_name);
  if (!is_root && entry == entries_.end()) {
    insert_entry(std::move(entry_name), record_index);
    return {};
  }
  ImageInodeRecord& old_record = records_[is_root ? 0 : entry->second];
  if (!S_ISDIR(old_record.mode)) {
    entry->second = record_index;
  } else if (S_ISDIR(records_[record_index].mode)) {
    old_record = records_[record_index];  // The directory keeps its entries.
  } else {
    return make_error(EISDIR, "it would replace a directory");
  }
  return {};
}

Result<void> ArchiveTree::add_inode(std::string_view path, const ImageInodeRecord& record) {
  EntryName entry_name = TRY(resolve_parent(path));
  records_.push_back(record);
  return bind_name(std::move(entry_name), records_.size() - 1);
}

Result<void> ArchiveTree::add_hard_link(std::string_view path, std::string_view target_path) {
  const std::string context = fmt::format("hard link to {}", target_path);
  const Result<EntryName> target_name = resolve_parent(target_path);
  if (!target_name) return add_error_context(context, target_name.error());
  const auto target = entries_.find(*target_name);
  if (target == entries_.end() || S_ISDIR(records_[target->second].mode))
    return make_error(EINVAL, "{}: the target is a directory, or is no earlier entry", context);
  const size_t record_index = target->second;
  return bind_name(TRY(resolve_parent(path)), record_index);
}

Result<ImagePlan> ArchiveTree::make_plan() const {
  ImagePlan plan(records_.front());
  std::vector<uint32_t> inode_numbers(records_.size());
  inode_numbers.front() = 1;
  for (const auto* entry : ordered_entries_) {
    const auto& [entry_name, record_index] = *entry;
    const uint32_t parent = inode_numbers[entry_name.parent_index];
    uint32_t& number = inode_numbers[record_index];
    if (number != 0) {
      TRY(plan.add_link(parent, entry_name.name, number));
      continue;
    }
    PlannedInode inode;
    inode.record = records_[record_index];
    number = TRY(plan.add_inode(parent, entry_name.name, std::move(inode)));
  }
  return plan;
}

}  // namespace poolfs
