// The operations that look up a whole path in one transaction.
#include "common/text.h"
#include "fs/data/file_data.h"
#include "fs/data/repeated_read.h"
#include "fs/directory/names.h"
#include "fs/directory/placement.h"
#include "fs/inode/last_use.h"
#include "fs/inode/permissions.h"
#include "fs/ops/lookup.h"

namespace poolfs {
namespace {

// The read set of a longer path could exceed the limits of a batch.
constexpr size_t kMaxNamesPerTransaction = 256;
// The paths that use_files() looks up in one transaction. ValidatedReadBatch::find_word() is a
// linear search, so a larger group costs more CPU time than its fewer round trips save.
constexpr size_t kFilesPerLookup = 128;
static_assert(2 * kFilesPerLookup < kMaxTransactionWords);

Result<void> check_name_count(std::string_view path) {
  size_t name_count = 0;
  while (!take_name(path).empty()) ++name_count;
  if (name_count <= kMaxNamesPerTransaction) return {};
  return make_error(ENAMETOOLONG, "the path has {} names, and the limit is {}", name_count,
                    kMaxNamesPerTransaction);
}

// True for the errors that describe the file system, and not the attempt.
bool is_lookup_result(const Error& error) {
  return error.code == ENOENT || error.code == EACCES || error.code == ENAMETOOLONG;
}

// True if a path leads to no regular file of a cache tree that the caller may read.
bool is_unusable_file(const Error& error) {
  return is_lookup_result(error) ||
         std::ranges::count(std::array{ENOTDIR, EXDEV, ELOOP, EISDIR, ENXIO}, error.code) > 0;
}

// One attempt of resolve_paths(). It first finds every inode and prefetches the words of its
// attributes, so that a remote host loads all of those in the batch that validates.
class PathResolver {
 public:
  PathResolver(Context& context, const PathQuery& query) : context_(context), query_(query) {}

  // Returns true in `is_open` if `file` was opened.
  Result<ResolvedPaths> resolve_paths(OpenFile* file, bool& is_open) {
    const Inode directory =
        TRY(load_path_start(context_, query_.directory,
                            query_.paths.empty() ? std::string_view() : query_.paths.front()));
    TRY(add_inode(directory, false));
    std::optional<Inode> last_inode;
    for (const std::string& path : query_.paths) last_inode = TRY(walk_path(directory, path));

    if (query_.purpose == PathPurpose::kAccess && last_inode) {
      result_.has_access = check_permission(context_.caller, *last_inode, query_.flags) &&
                           ((query_.flags & W_OK) == 0 || !context_.volume.is_read_only());
    }
    is_open = file != nullptr && last_inode && S_ISREG(last_inode->record.mode);
    if (is_open) {
      const Result<void> result = open_existing(context_, *file, *last_inode);
      is_open = result.has_value();
      if (!result && result.error().code != EACCES) return tl::make_unexpected(result.error());
    }
    if (query_.purpose == PathPurpose::kRemove) context_.effects.cache_event = {};
    TRY(load_all_attributes());
    return std::move(result_);
  }

 private:
  struct FoundInode {
    Inode inode;
    size_t step_count = 0;  // 1 + its index in `result_.steps`, or 0 for the query's directory.
    bool needs_stat = false;
    std::span<const Word> times{};
  };

  Result<void> add_inode(const Inode& inode, bool needs_stat) {
    FoundInode& found = inodes_.emplace_back(inode, result_.steps.size(), needs_stat);
    if (needs_stat) return refresh_attributes(context_, inode);
    found.times = TRY(sample_times(context_, inode, query_.accepts_later_times));
    return {};
  }

  Result<Inode> find_child(const Inode& directory, std::string_view entry_name, bool is_last) {
    if (is_dot_or_dot_dot(entry_name)) return look_up_inode(context_, directory, entry_name);
    if (auto child = TRY(find_distributed_child(context_, directory, entry_name))) return *child;
    const bool is_removal = is_last && query_.purpose == PathPurpose::kRemove;
    // A scan for the last name replaces the validation of its cached record, at no extra cost. That
    // does not hold for an open, which needs another batch for its hazard slot, nor for several
    // paths, which would each need a scan.
    const bool ignores_hints =
        is_last && query_.paths.size() == 1 && query_.purpose != PathPurpose::kRead;
    const DependentReadScope read_scope =
        ignores_hints ? DependentReadScope::kLastName : DependentReadScope::kMetadata;
    const Name name = TRY(find_name(context_, directory, entry_name,
                                    is_removal ? DependentReadScope::kRemoval : read_scope));
    const Inode inode = TRY(load_named_inode(context_, name));
    if (is_removal) refresh_link_drop(context_, name, inode);
    return inode;
  }

  // Returns the inode of the last name, if the walk gets there.
  Result<std::optional<Inode>> walk_path(Inode inode, std::string_view path) {
    for (auto entry_name = take_name(path); !entry_name.empty(); entry_name = take_name(path)) {
      if (!inode.is_directory()) return std::nullopt;
      Result<Inode> child = find_child(inode, entry_name, path.empty());
      if (!child && !is_lookup_result(child.error())) return tl::make_unexpected(child.error());
      result_.steps.push_back(
          {inode.record.number, entry_name, child.map([](const Inode&) { return Attributes{}; })});
      if (!child) return std::nullopt;
      inode = *child;
      TRY(add_inode(inode, path.empty() && query_.purpose == PathPurpose::kStat));
    }
    return inode;
  }

  Result<void> load_all_attributes() {
    const auto get_output = [&](const FoundInode& found) -> Attributes& {
      return found.step_count == 0 ? result_.directory
                                   : *result_.steps[found.step_count - 1].attributes;
    };
    for (const FoundInode& found : inodes_) {
      if (found.needs_stat) get_output(found) = TRY(load_attributes(context_, found.inode));
    }
    TRY(context_.txn.validate());
    for (const FoundInode& found : inodes_) {
      if (found.needs_stat) continue;
      get_output(found) = TRY(make_lookup_attributes(context_, found.inode, found.times));
    }
    return {};
  }

  Context& context_;
  const PathQuery& query_;
  std::pmr::vector<FoundInode> inodes_{context_.txn.get_arena()};
  ResolvedPaths result_;
};

// Fetches the last name of each of `paths`, and its inode, in one round trip. Returns the names
// that it has found to be absent, each with the index of its path.
Result<std::vector<ScannedAbsence>> fetch_last_names(Context& context,
                                                     std::span<const std::string> paths) {
  if (!context.volume.is_remote()) return {};
  std::vector<size_t> path_indices;
  std::pmr::vector<EntryKey> keys(context.txn.get_arena());
  for (const std::string& path : paths) {
    const auto location = find_parent(context, path);
    if (!location && is_unusable_file(location.error())) continue;
    const auto [parent, entry_name] = TRY(location);
    if (parent.record.has_overflowed()) continue;  // One scan shows no absence.
    path_indices.push_back(&path - paths.data());
    keys.push_back({RecordKind::kName, parent.record.number, entry_name,
                    get_name_partition(context.layout, parent, entry_name)});
  }
  std::vector<ScannedAbsence> absences;
  TRY(fetch_entries(context.txn, keys, &absences));
  // An image may have a name that the table lacks.
  std::erase_if(absences,
                [&](const auto& absence) { return is_base_inode(keys[absence.key_index].owner); });
  for (ScannedAbsence& absence : absences) absence.key_index = path_indices[absence.key_index];
  return absences;
}

Result<Inode> find_regular_file(Context& context, std::string_view path, bool requires_cache_tree,
                                DependentReadScope read_scope) {
  auto [inode, entry_name] = TRY(find_parent(context, path));
  if (entry_name.empty()) return make_error(EISDIR);
  if (requires_cache_tree && inode.record.cache_tree == 0) return make_error(EXDEV);
  inode =
      TRY(is_dot_or_dot_dot(entry_name)
              ? look_up_inode(context, inode, entry_name)
              : load_named_inode(context, TRY(find_name(context, inode, entry_name, read_scope))));
  if (inode.is_directory()) return make_error(EISDIR);
  if (!S_ISREG(inode.record.mode)) return make_error(S_ISLNK(inode.record.mode) ? ELOOP : ENXIO);
  if (path.ends_with('/')) return make_error(ENOTDIR);
  return inode;
}

}  // namespace

Result<std::pair<Inode, std::string_view>> find_parent(Context& context, std::string_view path,
                                                       InodeNumber start,
                                                       PathDirectories* directories) {
  TRY(check_name_count(path));
  Inode inode = TRY(load_path_start(context, start, path));
  while (true) {
    if (directories != nullptr)
      directories->push_back({inode.record.number, inode.content_version, inode.get_partition()});
    const std::string_view entry_name = take_name(path);
    if (path.empty()) return std::pair(inode, entry_name);
    inode = TRY(look_up_inode(context, inode, entry_name));
    if (!inode.is_directory()) return make_error(S_ISLNK(inode.record.mode) ? ELOOP : ENOTDIR);
  }
}

Result<ResolvedPaths> FileSystem::resolve_paths(const Caller& caller, const PathQuery& query) {
  for (const std::string& path : query.paths) TRY(check_name_count(path));
  std::unique_ptr<OpenFile> file;
  if (query.purpose == PathPurpose::kRead) {
    file = std::make_unique<OpenFile>(*volume_, query.flags & O_NOATIME);
    // A failed attempt may set a hazard slot although the last attempt opens no file. Clearing that
    // slot should not cost a round trip.
    file->is_release_deferred = volume_->get_profile().defers_release;
  }
  bool is_open = false;
  ResolvedPaths result = TRY(volume_->run(caller, Access::kRead, [&](Context& context) {
    return PathResolver(context, query).resolve_paths(file.get(), is_open);
  }));
  if (!is_open) return result;
  file->is_release_deferred = false;
  result.file = File(std::move(file));
  return result;
}

Result<Attributes> FileSystem::lookup_path(const Caller& caller, std::string_view path) {
  const bool has_trailing_slash = path.ends_with('/');
  Attributes attributes{.inode = kRootInode, .mode = S_IFDIR};
  do {
    if (!S_ISDIR(attributes.mode)) return make_error(ENOTDIR);
    const std::string_view start = path;
    size_t name_count = 0;
    while (name_count < kMaxNamesPerTransaction && !take_name(path).empty()) ++name_count;
    if (name_count == 0) return get_attributes(caller, attributes.inode);
    const std::string part(start.substr(0, start.size() - path.size()));
    const ResolvedPaths result = TRY(resolve_paths(caller, {attributes.inode, {&part, 1}}));
    attributes = TRY(result.steps.back().attributes);
    if (result.steps.size() < name_count) return make_error(ENOTDIR);
  } while (!path.empty());
  if (has_trailing_slash && !S_ISDIR(attributes.mode)) return make_error(ENOTDIR);
  return attributes;
}

Result<FileContent> FileSystem::read_file(const Caller& caller, std::string_view path,
                                          std::span<std::byte> buffer, bool requires_cache_tree,
                                          std::optional<File>* opened_file) {
  if (buffer.size() > kMaxWholeFileSize) {
    return make_error(EINVAL, "the buffer has {} bytes, and the limit is {}", buffer.size(),
                      kMaxWholeFileSize);
  }
  std::unique_ptr<OpenFile> file;
  bool should_open = false;  // A failed attempt may have created `file` for another inode.
  bool is_use_pending = false;
  const RepeatedRead repeated_read(*volume_, path);
  bool needs_blocks = !buffer.empty() && !repeated_read.expects_cached_content();
  const auto read_content = [&](Context& context) -> Result<FileContent> {
    // A second attempt means that the expectation may have been wrong.
    const bool should_fetch_blocks = std::exchange(needs_blocks, !buffer.empty());
    const Inode inode = TRY(find_regular_file(
        context, path, requires_cache_tree,
        should_fetch_blocks ? DependentReadScope::kContent : DependentReadScope::kMetadata));
    TRY(check_permission(caller, inode, R_OK));
    should_open = opened_file != nullptr && (inode.record.size > buffer.size() ||
                                             inode.record.has_flag(kHasExtendedAttributes));
    if (should_open) {
      if (!file) file = std::make_unique<OpenFile>(*volume_, O_RDONLY);
      file->attributes = TRY(get_lookup_attributes(context, inode));
      TRY(file->protect_inode(context, inode));
    }
    const auto times = TRY(sample_times(context, inode));
    const size_t read_size = TRY(is_content_cacheable(context, inode) && !buffer.empty()
                                     ? read_cacheable_data(context, inode, buffer)
                                     : read_data(context, inode, 0, buffer));
    TRY(context.txn.validate());
    record_access(context, inode);
    is_use_pending = needs_last_use(context, inode);
    context.effects.cache_event = CacheEvent::make(CacheEvent::kHit, inode.record);
    if (buffer.empty()) context.effects.cache_event.size = 0;
    return FileContent{TRY(make_lookup_attributes(context, inode, times)), read_size};
  };
  Result<FileContent> result = volume_->run(caller, Access::kRead, read_content);
  repeated_read.record_result(result ? std::optional(result->attributes.inode) : std::nullopt);
  const FileContent content = TRY(std::move(result));
  if (should_open) {
    *opened_file = File(std::move(file));
  } else if (is_use_pending) {
    // No hazard slot keeps the file from being evicted while its use is pending.
    save_pending_access(*volume_, caller.stop_token, content.attributes.inode);
  }
  return content;
}

Result<std::vector<std::optional<uint64_t>>> FileSystem::use_files(
    const Caller& caller, std::span<const std::string> paths) {
  std::vector<std::optional<uint64_t>> sizes;
  for (size_t start = 0; start < paths.size();) {
    const auto group = paths.subspan(start, std::min(paths.size() - start, kFilesPerLookup));
    const auto find_unused_inodes = [&](Context& context) -> Result<std::vector<InodeNumber>> {
      std::vector<ScannedAbsence> absences = TRY(fetch_last_names(context, group));
      auto next_absence = absences.begin();
      sizes.resize(start);
      std::vector<InodeNumber> inodes;
      for (const std::string& path : group) {
        sizes.emplace_back();
        if (next_absence != absences.end() && &group[next_absence->key_index] == &path) {
          ++next_absence;
          continue;
        }
        const auto file = find_regular_file(context, path, true, DependentReadScope::kMetadata);
        if (!file && is_unusable_file(file.error())) continue;
        const Inode inode = TRY(file);
        if (!check_permission(caller, inode, R_OK)) continue;
        sizes.back() = inode.record.size;
        if (needs_last_use(context, inode)) inodes.push_back(inode.record.number);
      }
      // These come last, since the lookups above need no round trip while the read set is
      // validated.
      for (const ScannedAbsence& absence : absences)
        TRY(context.txn.add_to_read_set(absence.bucket_version, absence.word));
      return inodes;
    };
    const auto result =
        save_uses(*volume_, caller, TRY(volume_->run(caller, Access::kRead, find_unused_inodes)));
    // An inode has lost its name since the lookup. The name may now refer to another file, so look
    // it up again instead of reporting a miss.
    if (!result && result.error().code == ESTALE) continue;
    TRY(result);
    start += group.size();
  }
  return sizes;
}

}  // namespace poolfs
