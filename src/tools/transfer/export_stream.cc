#include "tools/transfer/export_stream.h"

#include <sys/stat.h>

#include <algorithm>

namespace poolfs {

Result<void> ExportStream::write_single_entry(const ArchiveEntry& entry) {
  const std::lock_guard lock(mutex_);
  return write_or_omit_entry(entry).map([](bool) {});
}

Result<bool> ExportStream::write_or_omit_entry(const ArchiveEntry& entry, size_t link_target_size) {
  constexpr size_t kPrintedSize = 300;
  const std::string_view path = entry.path;
  if (!is_path_size_supported(path.size() * (entry.regions.empty() ? 1 : 3) + link_target_size)) {
    report_.omissions.push_back(
        fmt::format("{}...{}: its path of {} bytes is too long for the stream",
                    path.substr(0, kPrintedSize), path.substr(path.rfind('/')), path.size()));
    return false;
  }
  report_.byte_count += entry.content.get_bytes().size();
  ++report_.entry_count;
  TRY(writer_.write_entry(entry));
  return true;
}

Result<void> ExportStream::write_file(ArchiveEntry& entry, std::span<const SourceName> names) {
  const auto is_taken = [&](const SourceName& name) { return find_inode(name) != InodeNumber{}; };
  entry.has_repeated_path = has_listed_files_ && std::ranges::any_of(names, is_taken);
  for (const SourceName& name : names) assign_name(name, entry.attributes.inode);
  if (!S_ISCHR(entry.attributes.mode) && !S_ISBLK(entry.attributes.mode))
    entry.attributes.device = 0;
  const std::lock_guard lock(mutex_);
  for (bool is_written = false; !is_written && !names.empty(); names = names.subspan(1)) {
    entry.path = names.front().get_path();
    entry.is_published = entry.attributes.publish_directory == names.front().get_parent();
    is_written = TRY(write_or_omit_entry(entry));
  }
  entry.attributes.mode &= ALLPERMS;  // tar stores no file type for a hard link.
  for (const SourceName& name : names) {
    TRY(write_or_omit_entry(
        {.path = name.get_path(), .attributes = entry.attributes, .is_hard_link = true},
        entry.path.size()));
  }
  return {};
}

Result<ExportReport> ExportStream::write_trailer(const Attributes& root) {
  const std::lock_guard lock(mutex_);
  TRY(writer_.write_entry(
      {.path = std::string(kRootEntryPath), .attributes = root, .is_trailer = true}));
  return report_;
}

bool ExportStream::has_failed() const {
  const std::lock_guard lock(mutex_);
  return writer_.has_failed();
}

void ExportStream::add_omission(std::string_view path, std::string_view cause) {
  const std::lock_guard lock(mutex_);
  report_.omissions.push_back(fmt::format("{}: {}", path, cause));
}

void ExportStream::add_sealed_count(uint64_t count) {
  const std::lock_guard lock(mutex_);
  report_.sealed_count += count;
}

void ExportStream::assign_name(const SourceName& name, InodeNumber inode) {
  const std::lock_guard lock(mutex_);
  const InodeNumber previous_inode = find_inode_locked(name);
  if (previous_inode == inode) return;
  changed_names_[name.get_stream_name()] = inode;
  if (inode != InodeNumber{}) ++name_count_changes_[inode];
  if (previous_inode == InodeNumber{}) return;
  --name_count_changes_[previous_inode];
  displaced_inodes_.try_emplace(previous_inode, name.get_path());
}

InodeNumber ExportStream::find_inode(const SourceName& name) const {
  const std::lock_guard lock(mutex_);
  return find_inode_locked(name);
}

InodeNumber ExportStream::find_inode_locked(const SourceName& name) const {
  if (!changed_names_.empty()) {
    const auto changed = changed_names_.find(name.get_stream_name());
    if (changed != changed_names_.end()) return changed->second;
  }
  const std::vector<DirectoryEntry>& children = name.get_stream_directory().children;
  const auto listed =
      std::ranges::lower_bound(children, name.child->name, {}, &DirectoryEntry::name);
  return listed != children.end() && listed->name == name.child->name ? listed->inode
                                                                      : InodeNumber{};
}

uint32_t ExportStream::count_names(InodeNumber inode) const {
  const std::lock_guard lock(mutex_);
  const auto change = name_count_changes_.find(inode);
  return source_.get_name_count(inode) + (change == name_count_changes_.end() ? 0 : change->second);
}

std::map<InodeNumber, std::string> ExportStream::take_displaced_inodes() {
  const std::lock_guard lock(mutex_);
  return std::exchange(displaced_inodes_, {});
}

}  // namespace poolfs
