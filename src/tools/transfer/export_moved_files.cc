#include "tools/transfer/export_moved_files.h"

#include <sys/stat.h>

#include <deque>
#include <set>

#include "common/thread/parallel_tasks.h"

namespace poolfs {
namespace {

// A chain of rotated logs takes one round for each file.
constexpr int kMaxRoundCount = 50;

struct MovedFile {
  std::string old_path;
  uint32_t required_name_count = 0;  // The lowest link count that has been seen.
  uint32_t link_count = 0;           // The latest one.
  bool is_searched = false;          // A round has searched for its names.
  std::vector<SourceName> names{};   // Those that this round's listings have found.
};

// True if a file has the same permissions and is evicted by the same rules in both directories.
bool can_merge_directories(const ArchiveEntry& first, const ArchiveEntry& second) {
  const auto get_properties = [](const ArchiveEntry& entry) {
    const Attributes& attributes = entry.attributes;
    return std::tuple(attributes.mode, attributes.uid, attributes.gid, attributes.cache_tree,
                      bool{attributes.is_independent}, bool{attributes.is_sealed},
                      entry.extended_attributes);
  };
  return get_properties(first) == get_properties(second);
}

class MovedFileExporter {
 public:
  MovedFileExporter(FileSystem& file_system, const SourceNames& source, ExportStream& stream,
                    FileExporter& exporter)
      : file_system_(file_system), source_(source), stream_(stream), exporter_(exporter) {}

  Result<void> export_all() {
    TRY(update_files());
    for (int round = 0; round < kMaxRoundCount && !files_.empty(); ++round) {
      TRY(find_names());
      for (auto file = files_.begin(); file != files_.end();) {
        const std::vector<SourceName> names =
            select_usable_names(file->first, std::exchange(file->second.names, {}));
        file->second.is_searched = true;
        const bool is_omitted = !names.empty() && !TRY(export_file(names));
        file = is_omitted ? files_.erase(file) : std::next(file);
      }
      TRY(update_files());
    }
    for (const auto& [inode, file] : files_) {
      stream_.add_omission(
          file.old_path,
          "the earlier file of this name, which was both moved and written meanwhile");
    }
    return {};
  }

 private:
  // Adds the files that have lost a name, and removes those that lack none.
  Result<void> update_files() {
    for (auto& [inode, path] : stream_.take_displaced_inodes()) {
      if (const LinkedInode* scanned = source_.find_scanned_inode(inode))
        files_.try_emplace(inode,
                           MovedFile{std::move(path), scanned->name_count, scanned->name_count});
    }
    for (auto file = files_.begin(); file != files_.end();) {
      const bool is_complete = TRY(has_all_names(file->first, file->second));
      file = is_complete ? files_.erase(file) : std::next(file);
    }
    return {};
  }

  Result<bool> has_all_names(InodeNumber inode, MovedFile& file) {
    const uint32_t name_count = stream_.count_names(inode);
    if (name_count >= file.required_name_count) return true;
    const Result<Attributes> current = file_system_.get_attributes({}, inode);
    if (has_vanished(current)) return true;
    // The export of its new name repeats the call, or reports the damage.
    if (is_corruption(current) || is_transient_io_error(current)) return false;
    if (S_ISSOCK(TRY(current).mode)) return true;
    const uint32_t link_count = current->link_count;
    // Builds link a file into sandboxes continually, so no round may find all of its names.
    const bool has_new_link = link_count > std::exchange(file.link_count, link_count);
    file.required_name_count = std::min(file.required_name_count, link_count);
    return name_count >= file.required_name_count ||
           (name_count > 0 && has_new_link && file.is_searched);
  }

  // Lists the directories of the stream again, and the new ones below them.
  Result<void> find_names() {
    children_.clear();
    for (const InodeNumber inode : source_.directory_order)
      next_level_.push_back(&source_.directories.at(inode));
    for (const auto& [inode, directory] : new_directories_)
      next_level_.push_back(&directory.source);
    while (!next_level_.empty()) {
      const auto level = std::exchange(next_level_, {});
      TRY(run_parallel_tasks(level.size(), get_transfer_thread_count(file_system_.is_remote()),
                             [&](size_t index) -> Result<void> {
                               Result<void> result = visit_directory(*level[index]);
                               const bool is_local = has_vanished(result) ||
                                                     is_corruption(result) ||
                                                     is_transient_io_error(result);
                               return is_local ? Result<void>() : result;
                             }));
    }
    return {};
  }

  Result<void> visit_directory(const SourceDirectory& directory) {
    if (directory.entry.attributes.is_sealed) return {};
    const Listing listing = TRY(file_system_.list_directory({}, directory.entry.attributes.inode));
    for (const DirectoryEntry& child : listing.entries) {
      if (S_ISDIR(child.type)) {
        if (source_.get_name_count(child.inode) == 0) TRY(add_new_directory({&directory, &child}));
      } else if (const auto file = files_.find(child.inode); file != files_.end()) {
        const std::lock_guard lock(mutex_);
        file->second.names.push_back({&directory, &children_.emplace_back(child)});
      }
    }
    return {};
  }

  bool is_directory(InodeNumber inode) const {
    return source_.directories.contains(inode) || new_directories_.contains(inode);
  }

  // A file replaces no directory, and a file of a merged directory replaces no other file.
  std::vector<SourceName> select_usable_names(InodeNumber inode,
                                              std::vector<SourceName> names) const {
    std::set<LinkName> stream_names;
    std::erase_if(names, [&](const SourceName& name) {
      const InodeNumber stream_inode = stream_.find_inode(name);
      const bool is_other_inode = stream_inode != InodeNumber{} && stream_inode != inode;
      return is_directory(stream_inode) ||
             (is_other_inode && name.directory->merge_target != nullptr) ||
             !stream_names.insert(name.get_stream_name()).second;
    });
    return names;
  }

  // Skips the root of a new cache tree, and a directory whose path the stream has already, unless
  // it can be merged with the listed directory of that path.
  Result<void> add_new_directory(const SourceName& name) {
    const InodeNumber stream_inode = stream_.find_inode(name);
    const auto listed = source_.directories.find(stream_inode);
    const SourceDirectory* merge_target =
        listed != source_.directories.end() ? &listed->second : nullptr;
    if (stream_inode != InodeNumber{} && merge_target == nullptr) return {};
    const Result<Attributes> attributes = file_system_.get_attributes({}, name.child->inode);
    if (has_vanished(attributes) || is_corruption(attributes)) return {};
    ArchiveEntry entry{.path = name.get_path(), .attributes = TRY(attributes)};
    if (entry.attributes.cache_tree != name.directory->entry.attributes.cache_tree) return {};
    TRY(export_extended_attributes(file_system_, entry));
    if (merge_target != nullptr && !can_merge_directories(entry, merge_target->entry)) return {};
    const std::lock_guard lock(mutex_);
    // Another thread may have found this path in a directory that is merged with the parent.
    if (stream_.find_inode(name) != stream_inode) return {};
    const auto [directory, is_new] = new_directories_.try_emplace(
        name.child->inode, NewDirectory{.source = {.entry = std::move(entry),
                                                   .parent = name.get_parent(),
                                                   .merge_target = merge_target},
                                        .is_written = merge_target != nullptr});
    if (!is_new) return {};
    if (merge_target == nullptr) stream_.assign_name(name, name.child->inode);
    next_level_.push_back(&directory->second.source);
    return {};
  }

  // A new directory enters the stream only if a moved file needs it.
  Result<void> write_new_directories(InodeNumber inode) {
    std::vector<const ArchiveEntry*> entries;
    for (auto directory = new_directories_.find(inode);
         directory != new_directories_.end() && !std::exchange(directory->second.is_written, true);
         directory = new_directories_.find(directory->second.source.parent)) {
      entries.push_back(&directory->second.source.entry);
    }
    for (; !entries.empty(); entries.pop_back()) TRY(stream_.write_single_entry(*entries.back()));
    return {};
  }

  Result<bool> export_file(const std::vector<SourceName>& names) {
    for (const SourceName& name : names) TRY(write_new_directories(name.get_parent()));
    return exporter_.export_new_names(names);
  }

  struct NewDirectory {
    SourceDirectory source;
    bool is_written = false;
  };

  FileSystem& file_system_;
  const SourceNames& source_;
  ExportStream& stream_;
  FileExporter& exporter_;
  std::map<InodeNumber, MovedFile> files_;
  std::mutex mutex_;  // During the listings, guards the members below and MovedFile::names.
  std::deque<DirectoryEntry> children_;  // MovedFile::names point to these.
  std::map<InodeNumber, NewDirectory> new_directories_;
  std::vector<const SourceDirectory*> next_level_;
};

}  // namespace

Result<void> export_moved_files(FileSystem& file_system, const SourceNames& source,
                                ExportStream& stream, FileExporter& exporter) {
  return MovedFileExporter(file_system, source, stream, exporter).export_all();
}

}  // namespace poolfs
