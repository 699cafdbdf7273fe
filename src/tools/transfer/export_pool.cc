#include "tools/transfer/export_pool.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <map>
#include <random>

#include "common/thread/parallel_tasks.h"
#include "tools/transfer/archive_stream.h"

namespace poolfs {
namespace {

constexpr size_t kDirectoriesPerBatch = 256;
constexpr size_t kMaxReadAttemptCount = 20;
constexpr size_t kThreadsPerLargeFile = 8;

struct SourceName {
  std::string path;
  InodeNumber parent{};
  uint16_t parent_tree = 0;
};

struct SourceDirectory {
  std::string path;
  InodeNumber inode{};
  uint16_t cache_tree = 0;
};

bool has_vanished(const auto& result) {
  return !result && (result.error().code == ENOENT || result.error().code == ESTALE);
}

class Exporter {
 public:
  Exporter(FileSystem& file_system, ArchiveWriter writer, bool includes_sealed)
      : file_system_(file_system), includes_sealed_(includes_sealed), writer_(std::move(writer)) {}

  Result<ExportReport> export_all() {
    const std::string path(kRootEntryPath);
    TRY(export_directory({path}, TRY(file_system_.get_attributes({}, kRootInode))));
    while (!directories_.empty()) {
      TRY(visit_in_parallel(TRY(list_next_directories()), [&](const SourceName& name) {
        return add_entry_path(name.path, export_name(name, /*defers_links=*/true));
      }));
    }
    std::vector<std::pair<InodeNumber, std::vector<SourceName>>> groups;
    for (auto& [inode, names] : linked_names_) groups.emplace_back(inode, std::move(names));
    TRY(visit_in_parallel(groups, [&](const auto& group) {
      return add_entry_path(group.second.front().path, export_links(group.first, group.second));
    }));
    // The root never vanishes, so the loss of the pool is an error here at the latest.
    const Attributes root = TRY(file_system_.get_attributes({}, kRootInode));
    TRY(writer_.write_entry({.path = path, .attributes = root, .is_trailer = true}));
    return report_;
  }

 private:
  Result<void> visit_in_parallel(const auto& items, const auto& visit) {
    return run_parallel_tasks(items.size(), get_transfer_thread_count(file_system_.is_remote()),
                              [&](size_t index) { return visit(items[index]); });
  }

  Result<std::vector<SourceName>> list_next_directories() {
    std::vector<SourceDirectory> batch;
    for (; !directories_.empty() && batch.size() < kDirectoriesPerBatch; directories_.pop_back()) {
      batch.push_back(std::move(directories_.back()));
    }
    std::vector<SourceName> names;
    TRY(visit_in_parallel(batch, [&](const SourceDirectory& directory) -> Result<void> {
      Result<Listing> result = file_system_.list_directory({}, directory.inode);
      if (has_vanished(result)) return {};
      const Listing listing = TRY(std::move(result));
      const std::lock_guard lock(mutex_);
      for (const DirectoryEntry& entry : listing.entries) {
        names.push_back({directory.path + '/' + entry.name, directory.inode, directory.cache_tree});
      }
      return {};
    }));
    // Interleaves the directories, since concurrent imports into one directory conflict.
    std::ranges::shuffle(names, std::minstd_rand(names.size()));
    return names;
  }

  // Repeats the lookup if the name is replaced meanwhile.
  Result<void> export_name(const SourceName& name, bool defers_links) {
    for (InodeNumber previous_inode{};;) {
      const auto found = file_system_.lookup({}, name.parent, get_entry_name(name.path));
      if (has_vanished(found)) return {};
      const InodeNumber inode = TRY(found).inode;
      if (std::exchange(previous_inode, inode) == inode) return make_error(ESTALE);
      // A lookup omits the last use, and the times that a directory has from its entries.
      const auto current = file_system_.get_attributes({}, inode);
      if (has_vanished(current)) continue;
      const Attributes attributes = TRY(current);
      if (S_ISSOCK(attributes.mode)) return {};
      if (attributes.is_sealed && !includes_sealed_) {
        const std::lock_guard lock(mutex_);
        ++report_.sealed_count;
        return {};
      }
      if (S_ISDIR(attributes.mode)) return export_directory(name, attributes);
      if (defers_links && attributes.link_count > 1) {
        const std::lock_guard lock(mutex_);
        linked_names_[attributes.inode].push_back(name);
        return {};
      }
      Result<void> result = export_file({&name, 1}, attributes);
      if (!has_vanished(result)) return result;
    }
  }

  Result<void> export_directory(const SourceName& name, const Attributes& attributes) {
    ArchiveEntry entry{.path = name.path, .attributes = attributes};
    if (const auto result = export_extended_attributes(file_system_, entry); !has_vanished(result))
      TRY(result);
    entry.is_tree_root = attributes.cache_tree != 0 && attributes.cache_tree != name.parent_tree;
    if (entry.is_tree_root) {
      for (const CacheTreeStatus& tree : TRY(file_system_.get_cache_trees({}))) {
        if (tree.root != attributes.inode) continue;
        entry.max_size = tree.max_size;
        entry.label = tree.label;
      }
    }
    const std::lock_guard lock(mutex_);
    directories_.push_back({name.path, attributes.inode, attributes.cache_tree});
    ++report_.entry_count;
    return writer_.write_entry(entry);
  }

  Result<void> export_links(InodeNumber inode, std::vector<SourceName> names) {
    Result<void> result =
        file_system_.get_attributes({}, inode).and_then([&](const Attributes& attributes) {
          std::ranges::partition(names, [&](const SourceName& name) {
            return name.parent == attributes.publish_directory;
          });
          return export_file(names, attributes);
        });
    if (!has_vanished(result)) return result;
    for (const SourceName& name : names) TRY(export_name(name, /*defers_links=*/false));
    return {};
  }

  // For any type but a directory. All `names` refer to the inode of `attributes`.
  Result<void> export_file(std::span<const SourceName> names, const Attributes& attributes) {
    std::unique_lock temporary_file_lock(temporary_file_mutex_, std::defer_lock);
    if (attributes.size > ContentBuffer::kMaxMemorySize) temporary_file_lock.lock();
    ArchiveEntry entry{.path = names.front().path,
                       .attributes = attributes,
                       .is_published = attributes.publish_directory == names.front().parent};
    TRY(export_extended_attributes(file_system_, entry));
    if (S_ISLNK(attributes.mode)) {
      entry.symlink_target = TRY(file_system_.read_symlink({}, attributes.inode));
    }
    const bool is_consistent = !S_ISREG(attributes.mode) || TRY(read_one_version(entry));
    if (!S_ISCHR(attributes.mode) && !S_ISBLK(attributes.mode)) entry.attributes.device = 0;
    const std::lock_guard lock(mutex_);
    if (!is_consistent) {
      for (const SourceName& name : names) report_.unstable_paths.push_back(name.path);
      return {};
    }
    report_.entry_count += names.size();
    report_.byte_count += entry.content.get_bytes().size();
    TRY(writer_.write_entry(entry));
    entry.attributes.mode &= ALLPERMS;  // tar stores no file type for a hard link.
    for (const SourceName& name : names.subspan(1)) {
      TRY(writer_.write_entry(
          {.path = name.path, .attributes = entry.attributes, .is_hard_link = true}));
    }
    return {};
  }

  // Sets the content of `entry`. Returns false if the file changed during every attempt.
  Result<bool> read_one_version(ArchiveEntry& entry) {
    Attributes& attributes = entry.attributes;
    File file = TRY(file_system_.open({}, attributes.inode, O_RDONLY | O_NOATIME));
    file.defer_release();
    for (size_t attempt = 0; attempt < kMaxReadAttemptCount; ++attempt) {
      entry.content = {};
      if (attempt > 0 && attributes.size < kMaxAtomicWriteSize) {
        // One read is atomic, and a short one has reached the end of the file.
        entry.content = TRY(ContentBuffer::create(kMaxAtomicWriteSize));
        entry.content.shrink_to(TRY(file.read({}, 0, entry.content.get_bytes())));
        if (entry.content.get_bytes().size() < kMaxAtomicWriteSize) return true;
      } else {
        entry.content = TRY(read_content(file, attributes.size));
        if (attributes.is_immutable || attributes.is_sealed) return true;
      }
      const Attributes current = TRY(file_system_.get_attributes({}, attributes.inode));
      if (current.content_version == attributes.content_version) return true;
      attributes = current;
    }
    return false;
  }

  // A read is short only if the content version has changed.
  static Result<ContentBuffer> read_content(File& file, uint64_t size) {
    ContentBuffer content = TRY(ContentBuffer::create(size));
    const size_t thread_count = size > ContentBuffer::kMaxMemorySize ? kThreadsPerLargeFile : 1;
    TRY(content.visit_chunks(thread_count, [&](uint64_t offset, std::span<std::byte> chunk) {
      return file.read({}, offset, chunk);
    }));
    return content;
  }

  FileSystem& file_system_;
  const bool includes_sealed_;
  std::mutex temporary_file_mutex_;  // Limits the use of $TMPDIR to one file.
  std::mutex mutex_;                 // Guards the members below.
  ArchiveWriter writer_;
  ExportReport report_;
  std::vector<SourceDirectory> directories_;  // Written, and not listed yet.
  // These are written last, so that the names of one inode are adjacent.
  std::map<InodeNumber, std::vector<SourceName>> linked_names_;
};

}  // namespace

Result<ExportReport> export_pool(FileSystem& file_system, int descriptor, bool includes_sealed) {
  ArchiveWriter writer = TRY(ArchiveWriter::open(descriptor));
  return Exporter(file_system, std::move(writer), includes_sealed).export_all();
}

}  // namespace poolfs
