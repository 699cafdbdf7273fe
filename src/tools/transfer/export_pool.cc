#include "tools/transfer/export_pool.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <random>

#include "common/thread/parallel_tasks.h"
#include "fs/transfer_support.h"
#include "tools/transfer/archive_stream.h"
#include "tools/transfer/export_names.h"

namespace poolfs {
namespace {

constexpr size_t kMaxReadAttemptCount = 20;
constexpr size_t kThreadsPerLargeFile = 8;

struct SourceName {
  const SourceDirectory* directory = nullptr;
  const DirectoryEntry* child = nullptr;

  InodeNumber get_parent() const { return directory->entry.attributes.inode; }
  std::string get_path() const { return directory->entry.path + '/' + child->name; }
};

// A name that the listing of `directory` lacked, so that the stream lacks it too.
struct UnlistedName {
  const SourceDirectory* directory = nullptr;
  DirectoryEntry child;
};

class Exporter {
 public:
  Exporter(FileSystem& file_system, const SourceNames& source, ArchiveWriter writer,
           bool includes_sealed, Timestamp start_time)
      : file_system_(file_system),
        source_(source),
        includes_sealed_(includes_sealed),
        start_time_(start_time),
        writer_(std::move(writer)) {}

  Result<ExportReport> export_all() {
    report_.omissions = source_.omissions;
    std::vector<SourceName> single_names;
    std::map<InodeNumber, std::vector<SourceName>> linked_names;
    for (const InodeNumber inode : source_.directory_order) {
      const SourceDirectory& directory = source_.directories.at(inode);
      if (directory.entry.attributes.is_sealed && !includes_sealed_ && inode != kRootInode) {
        ++report_.sealed_count;
        continue;
      }
      ++report_.entry_count;
      TRY(writer_.write_entry(directory.entry));
      for (const DirectoryEntry& child : directory.children) {
        if (S_ISDIR(child.type) || S_ISSOCK(child.type)) continue;
        const bool is_linked = source_.name_counts.at(child.inode) > 1;
        (is_linked ? linked_names[child.inode] : single_names).push_back({&directory, &child});
      }
    }
    // Interleaves the directories, since concurrent imports into one directory conflict.
    std::ranges::shuffle(single_names, std::minstd_rand(single_names.size()));
    TRY(visit_in_parallel(single_names, [&](SourceName name) { return export_names({name}); }));
    std::vector<std::vector<SourceName>> groups;
    groups.reserve(linked_names.size());
    for (auto& [inode, names] : linked_names) groups.push_back(std::move(names));
    TRY(visit_in_parallel(groups, [&](const auto& names) { return export_names(names); }));
    TRY(export_moved_files());
    // The root never vanishes, so the loss of the pool is an error here at the latest.
    const Attributes root = TRY(file_system_.get_attributes({}, kRootInode));
    TRY(writer_.write_entry(
        {.path = std::string(kRootEntryPath), .attributes = root, .is_trailer = true}));
    return report_;
  }

 private:
  Result<void> visit_in_parallel(const auto& items, const auto& visit) {
    return run_parallel_tasks(items.size(), get_transfer_thread_count(file_system_.is_remote()),
                              [&](size_t index) { return visit(items[index]); });
  }

  // All `names` referred to one inode when they were listed.
  Result<void> export_names(const std::vector<SourceName>& names) {
    for (size_t attempt_count = 1;; ++attempt_count) {
      const Result<void> result = export_listed_inode(names);
      const std::lock_guard lock(mutex_);
      const bool is_transient = is_transient_io_error(result);
      if (!(is_transient || is_corruption(result)) || writer_.has_failed())
        return add_entry_path(names.front().get_path(), result);
      if (is_transient && attempt_count < kMaxTransientErrorCount) continue;
      add_omissions(names, describe_error(result.error()));
      return {};
    }
  }

  void add_omissions(std::span<const SourceName> names, std::string_view cause) {
    for (const SourceName& name : names)
      report_.omissions.push_back(fmt::format("{}: {}", name.get_path(), cause));
  }

  // The inode is exported under its listed names even if it has been moved since.
  Result<void> export_listed_inode(std::vector<SourceName> names) {
    const InodeNumber inode = names.front().child->inode;
    const Result<Attributes> attributes = load_linked_attributes(inode);
    if (!has_vanished(attributes)) {
      if (TRY(attributes).is_sealed && !includes_sealed_) TRY(omit_base_paths(names));
      const auto replaced_names = export_file(names, *attributes, /*is_listed=*/true);
      if (!has_vanished(replaced_names)) names = TRY(replaced_names);
    }
    for (const SourceName& name : names) TRY(export_current_file(name));
    return {};
  }

  Result<Attributes> load_linked_attributes(InodeNumber inode) {
    Result<Attributes> attributes = file_system_.get_attributes({}, inode);
    if (attributes && attributes->link_count == 0) return make_error(ENOENT);
    return attributes;
  }

  // A pool with the same base image has a sealed file at its original paths, but not in a directory
  // that has been renamed.
  Result<void> omit_base_paths(std::vector<SourceName>& names) {
    std::vector<SourceName> other_names;
    for (const SourceName& name : names) {
      const bool is_base_path =
          name.directory->has_base_path &&
          TRY(TransferSupport::find_base_entry(file_system_, {}, name.get_parent(),
                                               name.child->name)) == name.child->inode;
      if (!is_base_path) other_names.push_back(name);
    }
    const std::lock_guard lock(mutex_);
    report_.sealed_count += names.size() - other_names.size();
    names = std::move(other_names);
    return {};
  }

  // Leaves in `names` those under which the inode is exported: no more than it has links. Of the
  // others, it returns those that refer to another inode by now. If `is_written` since the listing,
  // the inode gets none of those, since it may have been written after the move.
  Result<std::vector<SourceName>> select_names(std::vector<SourceName>& names,
                                               const Attributes& attributes, bool is_written) {
    std::vector<SourceName> removed_names;
    std::vector<SourceName> replaced_names;
    const size_t max_unchecked_count = is_written ? 0 : 1;
    // A move between two lookups lets both find the inode.
    for (size_t attempt = 0;
         names.size() > (attempt == 0 ? max_unchecked_count : attributes.link_count) &&
         attempt < kMaxReadAttemptCount;
         ++attempt) {
      for (const SourceName& name : std::exchange(names, {})) {
        const auto found = file_system_.lookup({}, name.get_parent(), name.child->name);
        if (has_vanished(found)) {
          removed_names.push_back(name);
        } else {
          (TRY(found).inode == attributes.inode ? names : replaced_names).push_back(name);
        }
      }
    }
    for (; names.size() < attributes.link_count && !removed_names.empty(); removed_names.pop_back())
      names.push_back(removed_names.back());
    if (names.empty() && attributes.link_count > 0 && !is_written) {
      names.push_back(replaced_names.back());
      replaced_names.pop_back();
    }
    // The first name decides whether the copy is published, which tree's budget counts it, and
    // whether tar can extract a sealed subtree alone.
    std::ranges::stable_sort(names, {}, [&](const SourceName& name) {
      const Attributes& directory = name.directory->entry.attributes;
      return std::tuple(directory.inode != attributes.publish_directory,
                        directory.cache_tree != attributes.cache_tree, !directory.is_sealed);
    });
    return replaced_names;
  }

  // Exports the file that has replaced the listed one, if any.
  Result<void> export_current_file(const SourceName& name) {
    for (InodeNumber previous_inode{};;) {
      const auto found = file_system_.lookup({}, name.get_parent(), name.child->name);
      if (has_vanished(found)) return {};
      const InodeNumber inode = TRY(found).inode;
      if (S_ISDIR(found->mode) || S_ISSOCK(found->mode)) return {};
      if (std::exchange(previous_inode, inode) == inode) return make_error(ESTALE);
      // A lookup omits the last use.
      const auto result =
          file_system_.get_attributes({}, inode).and_then([&](const Attributes& attributes) {
            return export_file({name}, attributes, /*is_listed=*/false);
          });
      if (!has_vanished(result)) return result.map([](const auto&) {});
    }
  }

  // For any type but a directory. Returns the result of select_names().
  Result<std::vector<SourceName>> export_file(std::vector<SourceName> names,
                                              const Attributes& attributes, bool is_listed) {
    if (names.empty()) return names;
    std::unique_lock temporary_file_lock(temporary_file_mutex_, std::defer_lock);
    if (attributes.size > ContentBuffer::kMaxMemorySize) temporary_file_lock.lock();
    ArchiveEntry entry{.attributes = attributes};
    const bool is_consistent = TRY(read_inode(entry));
    // After the read, so that a name does not get content from after its replacement.
    const Timestamp modify_time = entry.attributes.modify_time;
    const bool is_written =
        is_listed && modify_time >= start_time_ && modify_time <= entry.attributes.change_time;
    std::vector<SourceName> replaced_names = TRY(select_names(names, entry.attributes, is_written));
    if (names.empty()) {
      // A new file may be missing.
      if (is_written && attributes.origin.birth_time < start_time_) {
        const std::lock_guard lock(mutex_);
        moved_files_[attributes.inode] = replaced_names;
      }
      return replaced_names;
    }
    TRY(write_file(entry, names, is_consistent));
    return replaced_names;
  }

  Result<void> write_file(ArchiveEntry& entry, std::span<const SourceName> names,
                          bool is_consistent) {
    if (!S_ISCHR(entry.attributes.mode) && !S_ISBLK(entry.attributes.mode))
      entry.attributes.device = 0;
    entry.path = names.front().get_path();
    entry.is_published = entry.attributes.publish_directory == names.front().get_parent();
    const std::lock_guard lock(mutex_);
    if (!is_consistent) {
      add_omissions(names, "it changed during every attempt to read it");
      return {};
    }
    report_.entry_count += names.size();
    report_.byte_count += entry.content.get_bytes().size();
    TRY(writer_.write_entry(entry));
    entry.attributes.mode &= ALLPERMS;  // tar stores no file type for a hard link.
    for (const SourceName& name : names.subspan(1)) {
      TRY(writer_.write_entry(
          {.path = name.get_path(), .attributes = entry.attributes, .is_hard_link = true}));
    }
    return {};
  }

  // Exports each of `moved_files_` under its new name, or reports it.
  Result<void> export_moved_files() {
    if (moved_files_.empty()) return {};
    const std::map<InodeNumber, UnlistedName> new_names = TRY(find_new_names());
    for (const auto& [inode, old_names] : moved_files_) {
      if (const auto name = new_names.find(inode); name != new_names.end()) {
        const Result<bool> result = export_new_name({name->second.directory, &name->second.child});
        const bool is_unreadable =
            (has_vanished(result) || is_corruption(result) || is_transient_io_error(result)) &&
            !writer_.has_failed();
        if (!is_unreadable && TRY(result)) continue;
      }
      TRY(report_moved_file(old_names, inode));
    }
    return {};
  }

  // Lists the directories of the stream again, for the names of `moved_files_`.
  Result<std::map<InodeNumber, UnlistedName>> find_new_names() {
    std::map<InodeNumber, UnlistedName> new_names;
    TRY(visit_in_parallel(source_.directory_order, [&](InodeNumber inode) -> Result<void> {
      const SourceDirectory& directory = source_.directories.at(inode);
      if (directory.entry.attributes.is_sealed) return {};
      Result<Listing> result = file_system_.list_directory({}, inode);
      if (has_vanished(result) || is_corruption(result)) return {};
      const Listing listing = TRY(std::move(result));
      const std::lock_guard lock(mutex_);
      for (const DirectoryEntry& child : listing.entries) {
        if (moved_files_.contains(child.inode) &&
            !std::ranges::binary_search(directory.children, child.name, {},
                                        &DirectoryEntry::name)) {
          new_names[child.inode] = {&directory, child};
        }
      }
      return {};
    }));
    return new_names;
  }

  // Returns false unless the path of `name`, resolved after the read, has the version that was
  // read, and is the only link of the file. A content version never returns to an earlier value.
  Result<bool> export_new_name(const SourceName& name) {
    ArchiveEntry entry{.attributes = TRY(load_linked_attributes(name.child->inode))};
    if (!TRY(read_inode(entry))) return false;
    const Attributes current = TRY(resolve_path(name.get_path()));
    if (current.inode != name.child->inode || current.link_count != 1 ||
        current.content_version != entry.attributes.content_version) {
      return false;
    }
    TRY(write_file(entry, std::span(&name, 1), /*is_consistent=*/true));
    return true;
  }

  // `path` is that of an entry. Fails with ENOENT if one of its ancestors is no directory.
  Result<Attributes> resolve_path(const std::filesystem::path& path) {
    Attributes current{.inode = kRootInode, .mode = S_IFDIR};
    for (const std::filesystem::path& name : path) {
      if (!S_ISDIR(current.mode)) return make_error(ENOENT);
      current = TRY(file_system_.lookup({}, current.inode, name.native()));
    }
    return current;
  }

  // For a file without a name in the stream. That is no omission if it has been removed.
  Result<void> report_moved_file(std::span<const SourceName> names, InodeNumber inode) {
    const Result<Attributes> current = load_linked_attributes(inode);
    if (has_vanished(current)) return {};
    if (!is_corruption(current)) TRY(current);
    const std::lock_guard lock(mutex_);
    add_omissions(names,
                  "the earlier file of this name, which was both moved and written meanwhile");
    return {};
  }

  // Sets what `entry.attributes` lacks. Returns the result of read_one_version().
  Result<bool> read_inode(ArchiveEntry& entry) {
    if (S_ISREG(entry.attributes.mode)) return read_one_version(entry);
    TRY(export_extended_attributes(file_system_, entry));
    if (S_ISLNK(entry.attributes.mode))
      entry.symlink_target = TRY(file_system_.read_symlink({}, entry.attributes.inode));
    return true;
  }

  // Sets the content and the extended attributes of `entry`. Returns false if the file changed
  // during every attempt.
  Result<bool> read_one_version(ArchiveEntry& entry) {
    Attributes& attributes = entry.attributes;
    File file = TRY(file_system_.open({}, attributes.inode, O_RDONLY | O_NOATIME));
    file.defer_release();
    for (size_t attempt = 0; attempt < kMaxReadAttemptCount; ++attempt) {
      entry.content = {};
      entry.regions.clear();
      std::optional<uint64_t> overwrite_version;
      if (attempt > 0 && attributes.size < kMaxAtomicWriteSize) {
        // One read is atomic, and a short one has reached the end of the file.
        entry.content = TRY(ContentBuffer::create(kMaxAtomicWriteSize));
        const FileContent version = TRY(TransferSupport::read_file_version(
            file_system_, {}, attributes.inode, entry.content.get_bytes(),
            &entry.extended_attributes));
        attributes = version.attributes;
        entry.content.shrink_to(version.read_size);
        if (entry.content.get_bytes().size() < kMaxAtomicWriteSize) return true;
        continue;
      }
      if (attempt > 0) overwrite_version = TRY(TransferSupport::get_overwrite_version(file, {}));
      entry.extended_attributes.clear();
      TRY(export_extended_attributes(file_system_, entry));
      TRY(read_content(file, entry));
      if (attributes.is_immutable || attributes.is_sealed) return true;
      const Attributes current = TRY(file_system_.get_attributes({}, attributes.inode));
      if (current.content_version == attributes.content_version) return true;
      // A link or a chmod changes the version too.
      const bool may_be_unchanged = has_same_size_and_time(current, attributes);
      attributes = current;
      if (may_be_unchanged && overwrite_version &&
          TRY(confirm_content(file, entry, *overwrite_version))) {
        return true;
      }
    }
    return false;
  }

  static bool has_same_size_and_time(const Attributes& left, const Attributes& right) {
    return left.size == right.size && left.modify_time == right.modify_time;
  }

  // Compares the size and the partial last block with one atomic read.
  static Result<bool> has_same_last_block(File& file, const ArchiveEntry& entry) {
    const size_t size = entry.attributes.size % kBlockSize;
    const uint64_t offset = entry.attributes.size - size;
    std::array<std::byte, kBlockSize> expected{};
    std::array<std::byte, kBlockSize> actual{};
    for (const ContentChunk& chunk : entry.get_chunks()) {
      const uint64_t start = std::max(offset, chunk.offset);
      if (start < chunk.offset + chunk.bytes.size())
        std::ranges::copy(chunk.bytes.subspan(start - chunk.offset), &expected[start - offset]);
    }
    return TRY(file.read({}, offset, actual)) == size &&
           std::ranges::equal(std::span(actual).first(size), std::span(expected).first(size));
  }

  // With an equal overwrite version, a whole block has changed at most once, from a hole to data.
  // So if a second read is equal too, the file had this content during has_same_last_block().
  Result<bool> confirm_content(File& file, const ArchiveEntry& entry, uint64_t overwrite_version) {
    return entry.get_file_size() == entry.attributes.size &&
           TRY(has_same_last_block(file, entry)) && TRY(has_content(file, entry)) &&
           TRY(TransferSupport::get_overwrite_version(file, {})) == overwrite_version &&
           has_same_size_and_time(TRY(file_system_.get_attributes({}, entry.attributes.inode)),
                                  entry.attributes);
  }

  static Result<std::vector<DataRegion>> find_data_regions(File& file, uint64_t size) {
    const auto seek_from = [&](uint64_t offset, int whence, uint64_t fallback) -> Result<uint64_t> {
      const Result<uint64_t> result = file.seek({}, offset, whence);
      return !result && result.error().code == ENXIO ? fallback : std::min(size, TRY(result));
    };
    std::vector<DataRegion> regions;
    for (uint64_t offset = TRY(seek_from(0, SEEK_DATA, size)); offset < size;) {
      // ENXIO: a truncation has removed the data at `offset`.
      const uint64_t end = TRY(seek_from(offset, SEEK_HOLE, offset));
      // After a concurrent write, regions can be empty or adjacent, which a reader would not
      // return.
      if (!regions.empty() && regions.back().offset + regions.back().size == offset) {
        regions.back().size += end - offset;
      } else if (end > offset) {
        regions.push_back({offset, end - offset});
      }
      offset = TRY(seek_from(end, SEEK_DATA, size));
    }
    regions.push_back({size, 0});
    return regions;
  }

  // A read is short only if the content version has changed.
  static Result<void> read_content(File& file, ArchiveEntry& entry) {
    const uint64_t size = entry.attributes.size;
    // Version 1.1 cannot import a sparse entry, so only a file that needs one gets it. Even
    // an allocation that fails takes all free space of $TMPDIR from other programs meanwhile.
    if (ContentBuffer::exceeds_space_share(size) || !entry.allocate_content(size)) {
      entry.regions = TRY(find_data_regions(file, size));
      // EIO omits only this file.
      if (const Result<void> result = entry.allocate_content(size); !result)
        return make_error(EIO, "{}", describe_error(result.error()));
      if (entry.regions.front().size == size) entry.regions.clear();
    }
    const std::vector<ContentChunk> chunks = entry.get_chunks();
    const size_t thread_count = size > ContentBuffer::kMaxMemorySize ? kThreadsPerLargeFile : 1;
    return run_parallel_tasks(chunks.size(), thread_count, [&](size_t index) -> Result<void> {
      TRY(file.read({}, chunks[index].offset, chunks[index].bytes));
      return {};
    });
  }

  FileSystem& file_system_;
  const SourceNames& source_;
  const bool includes_sealed_;
  const Timestamp start_time_;       // Before the first listing.
  std::mutex temporary_file_mutex_;  // Limits the use of $TMPDIR to one file.
  std::mutex mutex_;                 // Guards the members below.
  ArchiveWriter writer_;
  ExportReport report_;
  // The listed names of each written file that has lost them all to other files.
  std::map<InodeNumber, std::vector<SourceName>> moved_files_;
};

}  // namespace

Result<ExportReport> export_pool(FileSystem& file_system, int descriptor, bool includes_sealed) {
  ArchiveWriter writer = TRY(ArchiveWriter::open(descriptor));
  const Timestamp start_time = file_system.get_time();
  const SourceNames source = TRY(collect_names(file_system, includes_sealed));
  return Exporter(file_system, source, std::move(writer), includes_sealed, start_time).export_all();
}

}  // namespace poolfs
