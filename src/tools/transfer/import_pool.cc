#include "tools/transfer/import_pool.h"

#include <sys/stat.h>

#include <future>
#include <unordered_set>

#include "common/thread/parallel_tasks.h"
#include "tools/transfer/archive_stream.h"
#include "tools/transfer/image_entry.h"
#include "tools/transfer/image_filter.h"
#include "tools/transfer/import_directories.h"
#include "tools/transfer/import_file.h"

namespace poolfs {
namespace {

constexpr uint64_t kEntriesPerBatch = 8192;
constexpr uint64_t kBytesPerBatch = uint64_t{128} << 20;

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

// Returns the number of leading `files` that have no path in common.
size_t count_independent_files(std::span<const LinkedFile> files) {
  std::unordered_set<std::string_view> paths;
  const auto is_known = [&](std::string_view path) { return paths.contains(path); };
  for (size_t index = 0; index < files.size(); ++index) {
    const LinkedFile& file = files[index];
    if (is_known(file.entry.path) || std::ranges::any_of(file.link_paths, is_known)) return index;
    paths.insert(file.entry.path);
    paths.insert(file.link_paths.begin(), file.link_paths.end());
  }
  return files.size();
}

class Importer {
 public:
  Importer(FileSystem& file_system, Restorer& restorer)
      : file_system_(file_system), restorer_(restorer), directories_(file_system, restorer) {}

  // Reads one batch while the previous one is written.
  Result<ImportReport> import_all(ArchiveReader& reader) {
    ImportReport report;
    ImageFilter filter = TRY(ImageFilter::create(file_system_));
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
      if (auto filtered_entry = filter.filter_entry(std::move(*entry)))
        TRY(batch.add_entry(std::move(*filtered_entry)));
    }
    if (previous_batch.valid()) TRY(previous_batch.get());
    TRY(import_batch(batch));
    if (!entry) return tl::make_unexpected(entry.error());
    TRY(directories_.complete_directories());
    report.oversized_count = oversized_count_;
    if (reader.has_further_entry())
      report.omissions.emplace_back(
          "the input after the stream's trailer; import each export by itself");
    std::ranges::copy(directories_.get_omissions(), std::back_inserter(report.omissions));
    std::ranges::copy(filter.list_omissions(), std::back_inserter(report.omissions));
    std::ranges::copy(directories_.get_notices(), std::back_inserter(report.notices));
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
    // A later entry of the stream can replace an earlier one.
    for (std::span<const LinkedFile> files = batch.files; !files.empty();) {
      const size_t count = count_independent_files(files);
      TRY(import_files(std::exchange(files, files.subspan(count)).first(count), thread_count));
    }
    return {};
  }

  Result<void> import_files(std::span<const LinkedFile> files, size_t thread_count) {
    // A replacement needs room for both versions, which one file at a time may still find.
    std::vector<const LinkedFile*> postponed_files;
    TRY(run_parallel_tasks(files.size(), thread_count, [&](size_t index) -> Result<void> {
      Result<void> result = import_or_omit_file(files[index]);
      if (result || (result.error().code != ENOSPC && result.error().code != EFBIG)) return result;
      const std::lock_guard lock(mutex_);
      postponed_files.push_back(&files[index]);
      return {};
    }));
    for (const LinkedFile* file : postponed_files)
      TRY(retry_after_fence([&] { return import_with_eviction(*file); }));
    return {};
  }

  // The entries that came earlier in the stream may have taken the room of any other file.
  Result<void> import_with_eviction(const LinkedFile& file) {
    for (size_t step_count = 1;; step_count *= 2) {
      Result<void> result = import_or_omit_file(file);
      if (result || result.error().code != ENOSPC) return result;
      if (TRY(directories_.has_budget(file.entry.path)) &&
          TRY(is_droppable(restorer_, directories_, file))) {
        ++oversized_count_;
        return {};
      }
      size_t step = 0;
      while (step < step_count && TRY(directories_.evict_entries())) ++step;
      if (step == 0) return result;
    }
  }

  Result<void> import_or_omit_file(const LinkedFile& file) {
    const auto attach_image = [&]() -> Result<void> {
      return import_image(file_system_, TRY(directories_.find_parent_inode(file.entry.path)),
                          file.entry);
    };
    Result<void> result = add_entry_path(
        file.entry.path, file.entry.is_image
                             ? retry_after_fence(attach_image)
                             : import_file(file_system_, restorer_, directories_, file));
    if (result) return {};
    const std::lock_guard lock(mutex_);
    if (result.error().code == EFBIG && TRY(is_droppable(restorer_, directories_, file))) {
      ++oversized_count_;
    } else if (is_name_conflict(result)) {
      directories_.add_omission(describe_error(result.error()));
    } else {
      return result;
    }
    return {};
  }

  FileSystem& file_system_;
  Restorer& restorer_;
  ImportDirectories directories_;
  std::mutex mutex_;  // Guards the member below.
  uint64_t oversized_count_ = 0;
};

}  // namespace

Result<ImportReport> import_pool(FileSystem& file_system, Restorer& restorer, int descriptor) {
  ArchiveReader reader = TRY(ArchiveReader::open(descriptor));
  return Importer(file_system, restorer).import_all(reader);
}

}  // namespace poolfs
