#include "fuse/call_results.h"

#include <fcntl.h>

#include <algorithm>

#include "common/result.h"

namespace poolfs::fuse {
namespace {

// Returns the way to `names` from the directory at `base`. Both start at the same directory.
std::string make_relative_path(std::span<const std::string_view> base,
                               std::span<const std::string_view> names) {
  const size_t common_count = std::ranges::mismatch(base, names).in1 - base.begin();
  std::string path;
  for (size_t index = common_count; index < base.size(); ++index) path += "../";
  for (const std::string_view name : names.subspan(common_count)) path.append(name) += '/';
  return path;
}

}  // namespace

const PathCall* CallResults::read_call() {
  std::optional<PathCall> call = read_path_call(file_);
  if (!call) return nullptr;
  call_ = std::move(*call);
  return &call_;
}

Result<void> CallResults::resolve_paths(FileSystem& file_system, const Caller& caller,
                                        InodeNumber directory, size_t path_index, size_t name_index,
                                        bool has_kernel_permissions) {
  const std::vector<std::string_view> base = split_path(call_.paths[path_index]);
  for (const std::string& path : call_.paths) {
    relative_paths_.push_back(
        make_relative_path(std::span(base).first(name_index), split_path(path)));
  }
  // Outside stat(), a GETATTR serves a permission check, which ignores a directory's times.
  const PathQuery query{
      .directory = directory,
      .paths = relative_paths_,
      .purpose = call_.purpose,
      .flags = call_.flags,
      .should_stat_directories = has_kernel_permissions && call_.purpose == PathPurpose::kStat};
  add_results(TRY(file_system.resolve_paths(caller, query)), has_kernel_permissions);
  return {};
}

// With its own permission checks, the kernel sends a GETATTR for a directory before each lookup in
// it, and afterwards for each directory that the call changes, and for the last inode.
void CallResults::add_results(ResolvedPaths resolved, bool has_kernel_permissions) {
  const Attributes* parent = &resolved.directory;
  for (const PathStep& step : resolved.steps) {
    if (parent->inode != step.parent) parent = &resolved.directory;
    if (has_kernel_permissions) attributes_.push_back(*parent);
    // A refusal from here would count as the removal of the name, for every user.
    if (has_kernel_permissions && !step.attributes && step.attributes.error().code == EACCES)
      return;
    const bool is_last = std::ranges::any_of(relative_paths_, [&](const std::string& path) {
      return step.name.data() + step.name.size() + 1 == path.data() + path.size();
    });
    steps_.push_back({step.name, {*parent, step.attributes}, is_last});
    const bool is_rename_target = call_.paths.size() > 1 && &step == &resolved.steps.back();
    const bool changes_parent = call_.purpose == PathPurpose::kRemove
                                    ? step.attributes || is_rename_target
                                    : call_.may_create && !step.attributes;
    if (has_kernel_permissions && is_last && changes_parent) final_attributes_.push_back(*parent);
    if (step.attributes) parent = &*step.attributes;
  }
  if (steps_.empty() || !steps_.back().is_last || !steps_.back().lookup.child) return;

  const Attributes& last = *steps_.back().lookup.child;
  last_inode_ = last.inode;
  opened_file_ = std::move(resolved.file);
  has_access_ = resolved.has_access && !has_kernel_permissions;
  // The kernel repeats a lookup whose result differs from its cached entry.
  if (opened_file_) steps_.back().use_limit = 2;
  if (call_.purpose == PathPurpose::kStat) {
    // The kernel may have a lease for the last name.
    attributes_.push_back(last);
  } else if (has_kernel_permissions) {
    final_attributes_.push_back(last);
  }
}

std::optional<CallResults::Lookup> CallResults::take_lookup(InodeNumber parent,
                                                            std::string_view name) {
  const auto step = std::ranges::find_if(steps_, [&](const Step& step) {
    return step.use_limit > 0 && step.lookup.parent.inode == parent && step.name == name;
  });
  if (step == steps_.end()) return std::nullopt;
  --step->use_limit;
  if (std::next(step) == steps_.end()) {
    if (call_.purpose != PathPurpose::kStat) attributes_ = final_attributes_;
    is_finished_ = step->lookup.child ? attributes_.empty() && !opened_file_ && !has_access_
                                      : final_attributes_.empty();
  } else {
    is_finished_ = !step->lookup.child;
  }
  return step->lookup;
}

std::optional<Attributes> CallResults::take_attributes(InodeNumber inode) {
  const auto position = std::ranges::find(attributes_, inode, &Attributes::inode);
  if (position == attributes_.end()) return std::nullopt;
  const Attributes attributes = *position;
  attributes_.erase(position);
  is_finished_ = call_.purpose == PathPurpose::kStat && inode == last_inode_;
  return attributes;
}

std::optional<File> CallResults::take_file(InodeNumber inode, int flags) {
  is_finished_ = true;
  if (inode != last_inode_ || flags != (call_.flags & O_NOATIME)) return std::nullopt;
  return std::exchange(opened_file_, std::nullopt);
}

bool CallResults::take_access(InodeNumber inode, int mask) {
  is_finished_ = true;
  return has_access_ && inode == last_inode_ && mask == call_.flags;
}

std::unique_ptr<CallResults> CallResultTable::take_results(uint32_t thread_id) {
  Shard& shard = shards_[thread_id % shards_.size()];
  const std::scoped_lock lock(shard.mutex);
  auto entry = shard.entries.extract(thread_id);
  return entry ? std::move(entry.mapped().results) : nullptr;
}

void CallResultTable::add_results(uint32_t thread_id, std::unique_ptr<CallResults> results) {
  Shard& shard = shards_[thread_id % shards_.size()];
  const std::scoped_lock lock(shard.mutex);
  shard.entries[thread_id].results.swap(results);
}

void CallResultTable::advance_tick() {
  for (Shard& shard : shards_) {
    std::vector<std::unique_ptr<CallResults>> dropped;
    const std::scoped_lock lock(shard.mutex);
    for (auto& [thread_id, entry] : shard.entries) {
      if (std::exchange(entry.is_old, true)) dropped.push_back(std::move(entry.results));
    }
    std::erase_if(shard.entries, [](const auto& element) { return !element.second.results; });
  }
}

}  // namespace poolfs::fuse
