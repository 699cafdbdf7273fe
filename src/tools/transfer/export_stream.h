// The stream of an export, and which inode it has under each name.
#pragma once

#include <map>
#include <mutex>

#include "tools/transfer/archive_stream.h"
#include "tools/transfer/export_links.h"
#include "tools/transfer/export_names.h"
#include "tools/transfer/export_pool.h"

namespace poolfs {

struct SourceName {
  const SourceDirectory* directory = nullptr;
  const DirectoryEntry* child = nullptr;

  InodeNumber get_parent() const { return directory->entry.attributes.inode; }
  std::string get_path() const { return directory->entry.path + '/' + child->name; }
  // The directory that the stream has at the path of `directory`.
  const SourceDirectory& get_stream_directory() const {
    return directory->merge_target != nullptr ? *directory->merge_target : *directory;
  }
  LinkName get_stream_name() const {
    return {get_stream_directory().entry.attributes.inode, child->name};
  }
};

// Thread-safe. A name of `source` counts for its listed inode until that changes here, also if the
// stream omits the inode with a message, or because it is sealed.
class ExportStream {
 public:
  ExportStream(const SourceNames& source, ArchiveWriter writer)
      : source_(source), writer_(std::move(writer)), report_{.omissions = source.omissions} {}

  // For a directory or an attached image.
  Result<void> write_single_entry(const ArchiveEntry& entry);
  // Replaces any earlier entries for `names`, which are hard links.
  Result<void> write_file(ArchiveEntry& entry, std::span<const SourceName> names);
  // States that each name of `source` has been exported. No other call may be running.
  void finish_listed_files() { has_listed_files_ = true; }
  Result<ExportReport> write_trailer(const Attributes& root);
  bool has_failed() const;

  void add_omission(std::string_view path, std::string_view cause);
  void add_sealed_count(uint64_t count);

  // Records that the stream has `inode` under `name`, or nothing if `inode` is 0.
  void assign_name(const SourceName& name, InodeNumber inode);
  // Returns 0 if the stream has nothing under `name`.
  InodeNumber find_inode(const SourceName& name) const;
  uint32_t count_names(InodeNumber inode) const;
  // Returns the inodes that have lost a name since the previous call, with one such path.
  std::map<InodeNumber, std::string> take_displaced_inodes();

 private:
  // Returns false if it has omitted `entry`. The caller holds `mutex_`.
  Result<bool> write_or_omit_entry(const ArchiveEntry& entry, size_t link_target_size = 0);
  InodeNumber find_inode_locked(const SourceName& name) const;

  const SourceNames& source_;
  bool has_listed_files_ = false;
  mutable std::mutex mutex_;  // Guards the members below.
  ArchiveWriter writer_;
  ExportReport report_;
  // Only the differences from `source_`, since a pool can have millions of names.
  std::map<LinkName, InodeNumber> changed_names_;
  std::unordered_map<InodeNumber, int32_t> name_count_changes_;
  std::map<InodeNumber, std::string> displaced_inodes_;
};

}  // namespace poolfs
