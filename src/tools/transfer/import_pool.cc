#include "tools/transfer/import_pool.h"

#include <sys/stat.h>

#include <future>

#include "common/thread/parallel_tasks.h"
#include "fs/cache_tree/cache_entries.h"
#include "tools/transfer/archive_stream.h"
#include "tools/transfer/import_directories.h"

namespace poolfs {
namespace {

constexpr uint64_t kEntriesPerBatch = 8192;
constexpr uint64_t kBytesPerBatch = uint64_t{128} << 20;

// An inode of any type but a directory.
struct LinkedFile {
  ArchiveEntry entry;
  std::vector<std::string> link_paths{};
};

struct EntryBatch {
  std::map<ptrdiff_t, std::vector<ArchiveEntry>> directories_by_depth;
  std::vector<LinkedFile> files;
  uint64_t entry_count = 0;
  uint64_t byte_count = 0;

  bool is_full() const { return entry_count >= kEntriesPerBatch || byte_count >= kBytesPerBatch; }

  Result<void> add_entry(ArchiveEntry entry) {
    ++entry_count;
    byte_count += entry.content.get_bytes().size();
    if (entry.is_hard_link) {
      if (files.empty())
        return make_error(EBADMSG, "{}: a hard link must follow its file", entry.path);
      files.back().link_paths.push_back(entry.path);
    } else if (S_ISDIR(entry.attributes.mode)) {
      const ptrdiff_t depth = std::ranges::count(entry.path, '/');
      directories_by_depth[depth].push_back(std::move(entry));
    } else {
      files.push_back({std::move(entry)});
    }
    return {};
  }
};

class Importer {
 public:
  Importer(FileSystem& file_system, Restorer& restorer)
      : file_system_(file_system), restorer_(restorer), directories_(file_system) {}

  // Reads one batch while the previous one is written.
  Result<ImportReport> import_all(ArchiveReader& reader) {
    ImportReport report;
    EntryBatch batch;
    std::future<Result<void>> previous_batch;
    Result<ArchiveEntry> entry = reader.read_entry();
    for (; entry && !entry->is_trailer; entry = reader.read_entry()) {
      if (batch.is_full() && !entry->is_hard_link) {
        if (previous_batch.valid()) TRY(previous_batch.get());
        previous_batch =
            std::async(std::launch::async, &Importer::import_batch, this, std::exchange(batch, {}));
      }
      ++report.entry_count;
      report.byte_count += entry->content.get_bytes().size();
      TRY(batch.add_entry(std::move(*entry)));
    }
    if (previous_batch.valid()) TRY(previous_batch.get());
    TRY(import_batch(batch));
    if (!entry) return tl::make_unexpected(entry.error());
    TRY(directories_.restore_times_and_pins());
    report.oversized_count = oversized_count_;
    return report;
  }

 private:
  Result<void> import_batch(const EntryBatch& batch) {
    const size_t thread_count = get_transfer_thread_count(file_system_.is_remote());
    for (const auto& level : batch.directories_by_depth) {
      const std::vector<ArchiveEntry>& entries = level.second;
      TRY(run_parallel_tasks(entries.size(), thread_count, [&](size_t index) {
        return add_entry_path(entries[index].path, directories_.add_directory(entries[index]));
      }));
    }
    return run_parallel_tasks(batch.files.size(), thread_count, [&](size_t index) {
      return add_entry_path(batch.files[index].entry.path, import_file(batch.files[index]));
    });
  }

  Result<void> import_file(const LinkedFile& file) {
    const InodeNumber parent = TRY(directories_.find_parent_inode(file.entry.path));
    Result<void> result = S_ISREG(file.entry.attributes.mode) ? create_regular_file(parent, file)
                                                              : create_node(parent, file);
    // ESTALE: a symbolic link was evicted before it had its attributes.
    if (result || (result.error().code != EFBIG && result.error().code != ESTALE) ||
        !file.link_paths.empty() || !TRY(is_cache_entry(parent, file.entry))) {
      return result;
    }
    if (result.error().code == EFBIG) ++oversized_count_;
    return {};
  }

  Result<bool> is_cache_entry(InodeNumber parent, const ArchiveEntry& entry) {
    const std::string_view directory_path = get_entry_parent(entry.path);
    const Attributes directory = TRY(file_system_.get_attributes({}, parent));
    return directory.cache_tree != 0 &&
           classify_cache_entry({.parent_name = get_entry_name(get_entry_parent(directory_path)),
                                 .directory_name = get_entry_name(directory_path),
                                 .file_name = get_entry_name(entry.path),
                                 .file_mode = entry.attributes.mode,
                                 .is_directory_independent = directory.is_independent,
                                 .is_published = entry.is_published}) != CacheEntryKind::kNone;
  }

  Result<void> create_regular_file(InodeNumber parent, const LinkedFile& file) {
    const ArchiveEntry& entry = file.entry;
    const std::string_view name = get_entry_name(entry.path);
    const std::span content = entry.content.get_bytes();
    Attributes attributes = entry.attributes;
    if (entry.is_published) attributes.publish_directory = parent;
    if (content.size() <= kMaxWholeFileSize && file.link_paths.empty() &&
        entry.extended_attributes.empty()) {
      TRY(restorer_.create_file(parent, name, attributes, content));
      return {};
    }
    // The handle also prevents eviction until all links exist.
    File handle = TRY(file_system_.create_unnamed_file({}, parent, 0));
    TRY(entry.content.visit_chunks(1, [&](uint64_t offset, std::span<std::byte> chunk) {
      const bool is_hole =
          std::ranges::all_of(chunk, [](std::byte byte) { return byte == std::byte{}; });
      return is_hole ? Result<size_t>(0) : handle.write({}, offset, chunk);
    }));
    const InodeNumber inode = TRY(handle.set_attributes({}, {.size = content.size()})).inode;
    TRY(import_extended_attributes(file_system_, entry, inode));
    TRY(restorer_.publish_file(inode, parent, name, attributes));
    return create_links(inode, file.link_paths);
  }

  Result<void> create_node(InodeNumber parent, const LinkedFile& file) {
    const Attributes& attributes = file.entry.attributes;
    const std::string_view name = get_entry_name(file.entry.path);
    TRY(remove_existing_name(parent, name));
    const Attributes node =
        TRY(S_ISLNK(attributes.mode)
                ? file_system_.make_symlink({}, parent, name, file.entry.symlink_target)
                : file_system_.make_node({}, parent, name, attributes.mode & S_IFMT,
                                         attributes.device));
    TRY(import_extended_attributes(file_system_, file.entry, node.inode));
    TRY(create_links(node.inode, file.link_paths));
    return restorer_.set_node_attributes(node.inode, attributes);
  }

  Result<void> create_links(InodeNumber inode, const std::vector<std::string>& paths) {
    for (const std::string& path : paths) {
      const InodeNumber parent = TRY(directories_.find_parent_inode(path));
      TRY(remove_existing_name(parent, get_entry_name(path)));
      TRY(file_system_.link({}, inode, parent, get_entry_name(path)));
    }
    return {};
  }

  Result<void> remove_existing_name(InodeNumber parent, std::string_view name) {
    Result<void> result = file_system_.unlink({}, parent, name);
    if (!result && result.error().code == ENOENT) return {};
    return result;
  }

  FileSystem& file_system_;
  Restorer& restorer_;
  ImportDirectories directories_;
  std::atomic<uint64_t> oversized_count_ = 0;
};

}  // namespace

Result<ImportReport> import_pool(FileSystem& file_system, Restorer& restorer, int descriptor) {
  ArchiveReader reader = TRY(ArchiveReader::open(descriptor));
  return Importer(file_system, restorer).import_all(reader);
}

}  // namespace poolfs
