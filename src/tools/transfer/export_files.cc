#include "tools/transfer/export_files.h"

#include <sys/stat.h>

#include <algorithm>
#include <unordered_set>

#include "tools/transfer/export_content.h"

namespace poolfs {
namespace {

// run_or_omit() omits the file for this error, without a further attempt.
constexpr int kUnstableFileError = ETXTBSY;

// True if `attributes` have the content that the inode had in the `earlier` observation.
bool has_same_content(const Attributes& attributes, const auto& earlier) {
  return !S_ISREG(attributes.mode) || attributes.is_sealed || earlier.is_immutable ||
         attributes.content_version == earlier.content_version;
}

}  // namespace

Result<void> FileExporter::export_listed_names(const std::vector<SourceName>& listed_names) {
  std::vector<SourceName> names = listed_names;
  std::unordered_set<const DirectoryEntry*> written_names;
  const bool is_readable = TRY(run_or_omit(listed_names, [&]() -> Result<void> {
    const auto result = export_listed_inode(names);
    if (has_vanished(result)) return {};
    for (const SourceName& name : TRY(result)) written_names.insert(name.child);
    return {};
  }));
  if (!is_readable) return {};
  const InodeNumber written_inode =
      written_names.empty() ? InodeNumber{} : listed_names.front().child->inode;
  for (const SourceName& name : names) {
    if (written_names.contains(name.child)) continue;
    stream_.assign_name(name, InodeNumber{});
    TRY(run_or_omit({&name, 1}, [&] { return export_current_file(name, written_inode); }));
  }
  return {};
}

Result<bool> FileExporter::export_new_names(const std::vector<SourceName>& names) {
  return run_or_omit(names, [&]() -> Result<void> {
    const size_t min_name_count = stream_.count_names(names.front().child->inode) + 1;
    const auto result = export_resolved_names(TRY(resolve_names(names)), min_name_count);
    if (!has_vanished(result)) TRY(result);
    return {};
  });
}

// Returns false if `step` cannot read the file, whose `names` are then reported.
Result<bool> FileExporter::run_or_omit(std::span<const SourceName> names,
                                       const std::function<Result<void>()>& step) {
  for (size_t attempt_count = 1;; ++attempt_count) {
    const Result<void> result = step();
    if (result) return true;
    const bool is_transient = is_transient_io_error(result);
    const bool concerns_file =
        is_transient || is_corruption(result) || result.error().code == kUnstableFileError;
    if (!concerns_file || stream_.has_failed())
      return add_error_context(names.front().get_path(), result.error());
    if (is_transient && attempt_count < kMaxTransientErrorCount) continue;
    for (const SourceName& name : names)
      stream_.add_omission(name.get_path(), describe_error(result.error()));
    return false;
  }
}

// Returns the names that it has written. Removes from `names` those that need no entry.
Result<std::vector<SourceName>> FileExporter::export_listed_inode(std::vector<SourceName>& names) {
  const Attributes attributes = TRY(file_system_.get_attributes({}, names.front().child->inode));
  if (attributes.link_count == 0) return make_error(ENOENT);
  if (attributes.is_sealed && !includes_sealed_) TRY(omit_base_paths(names));
  if (names.empty()) return names;
  // Of the inodes that the scan lacks, only an unchanged one of the base image has version 0.
  const LinkedInode* scanned = source_.find_scanned_inode(attributes.inode);
  const LinkedInode earlier = scanned != nullptr ? *scanned : LinkedInode{};
  if (has_same_content(attributes, earlier)) {
    const auto buffer_lock = reserve_buffer(attributes);
    ArchiveEntry entry{.attributes = attributes};
    if (TRY(read_inode(file_system_, entry)) && has_same_content(entry.attributes, earlier))
      return write_file(entry, names);
  }
  return export_resolved_names(TRY(resolve_names(names)), /*min_name_count=*/1);
}

// Skips `written_inode`, which may have moved back to `name` since its export under another name.
Result<void> FileExporter::export_current_file(const SourceName& name, InodeNumber written_inode) {
  InodeNumber vanished_inode{};
  for (size_t attempt_count = 0; attempt_count < kMaxReadAttemptCount;) {
    const Result<NamedInode> found = look_up_name(name);
    if (has_vanished(found)) return {};
    const ResolvedName resolved{name, TRY(found)};
    const Attributes& attributes = resolved.target.attributes;
    if (S_ISDIR(attributes.mode) || S_ISSOCK(attributes.mode) || attributes.inode == written_inode)
      return {};
    if (attributes.inode == vanished_inode) return make_error(ESTALE);
    const auto written_names = export_resolved_names({&resolved, 1}, /*min_name_count=*/1);
    if (has_vanished(written_names)) {
      vanished_inode = attributes.inode;
      continue;
    }
    if (!TRY(written_names).empty()) return {};
    ++attempt_count;
  }
  return make_error(kUnstableFileError, "it was both moved and written during every read");
}

// A pool with the same base image has a sealed file at its original paths, but not in a directory
// that has been renamed.
Result<void> FileExporter::omit_base_paths(std::vector<SourceName>& names) {
  std::vector<SourceName> other_names;
  for (const SourceName& name : names) {
    const bool is_base_path =
        name.directory->has_base_path &&
        TRY(TransferSupport::find_base_entry(file_system_, {}, name.get_parent(),
                                             name.child->name)) == name.child->inode;
    if (!is_base_path) other_names.push_back(name);
  }
  stream_.add_sealed_count(names.size() - other_names.size());
  names = std::move(other_names);
  return {};
}

Result<NamedInode> FileExporter::look_up_name(const SourceName& name) {
  return TransferSupport::look_up_name_version(file_system_, {}, name.get_parent(),
                                               name.child->name);
}

// Returns those of `names` that still refer to their listed inode.
Result<std::vector<FileExporter::ResolvedName>> FileExporter::resolve_names(
    std::span<const SourceName> names) {
  std::vector<ResolvedName> resolved_names;
  for (const SourceName& name : names) {
    const Result<NamedInode> found = look_up_name(name);
    if (!has_vanished(found) && TRY(found).attributes.inode == name.child->inode)
      resolved_names.push_back({name, *found});
  }
  return resolved_names;
}

// Reads the inode of all `names`, and writes it if at least `min_name_count` of them have a proof.
// Returns the names that it has written.
Result<std::vector<SourceName>> FileExporter::export_resolved_names(
    std::span<const ResolvedName> names, size_t min_name_count) {
  std::vector<SourceName> proven_names;
  if (names.size() < min_name_count) return proven_names;
  ArchiveEntry entry{.attributes = names.back().target.attributes};
  const auto buffer_lock = reserve_buffer(entry.attributes);
  if (!TRY(read_inode(file_system_, entry)))
    return make_error(kUnstableFileError, "it changed during every attempt to read it");
  for (const auto& [name, before] : names) {
    if (!has_same_content(entry.attributes, before.attributes)) {
      const Result<NamedInode> after = look_up_name(name);
      if (has_vanished(after) || TRY(after).name_version != before.name_version) continue;
    }
    proven_names.push_back(name);
  }
  if (proven_names.size() < min_name_count) return std::vector<SourceName>();
  return write_file(entry, std::move(proven_names));
}

std::unique_lock<std::mutex> FileExporter::reserve_buffer(const Attributes& attributes) {
  if (attributes.size <= ContentBuffer::kMaxMemorySize) return {};
  return std::unique_lock(temporary_file_mutex_);
}

// Each of `names` has a proof. Writes no more of them than the file has links, and returns those.
Result<std::vector<SourceName>> FileExporter::write_file(ArchiveEntry& entry,
                                                         std::vector<SourceName> names) {
  const Attributes& attributes = entry.attributes;
  // A file that was removed during the read has no link, but its names had this content.
  const size_t max_name_count = std::max<size_t>(attributes.link_count, 1);
  std::vector<SourceName> replaced_names;
  std::vector<SourceName> removed_names;
  // A moved link has been seen under several names. A move between two lookups lets both find it.
  for (size_t attempt = 0; names.size() > max_name_count && attempt < kMaxReadAttemptCount;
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
  // Prefers the names that no other file needs.
  std::ranges::copy(removed_names, std::back_inserter(names));
  std::ranges::copy(replaced_names, std::back_inserter(names));
  names.resize(std::min(names.size(), max_name_count));
  // The first name decides whether the copy is published, which tree's budget counts it, and
  // whether tar can extract a sealed subtree alone.
  std::ranges::stable_sort(names, {}, [&](const SourceName& name) {
    const Attributes& directory = name.directory->entry.attributes;
    return std::tuple(directory.inode != attributes.publish_directory,
                      directory.cache_tree != attributes.cache_tree, !directory.is_sealed);
  });
  TRY(stream_.write_file(entry, names));
  return names;
}

}  // namespace poolfs
