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
  has_kernel_permissions_ = has_kernel_permissions;
  add_results(TRY(file_system.resolve_paths(caller, query)));
  return {};
}

void CallResults::add_results(ResolvedPaths resolved) {
  const Attributes* parent = &resolved.directory;
  for (const PathStep& step : resolved.steps) {
    if (parent->inode != step.parent) parent = &resolved.directory;
    // A refusal from here would count as the removal of the name, for every user.
    if (has_kernel_permissions_ && !step.attributes && step.attributes.error().code == EACCES)
      return;
    const bool is_last = std::ranges::any_of(relative_paths_, [&](const std::string& path) {
      return step.name.data() + step.name.size() + 1 == path.data() + path.size();
    });
    steps_.push_back({step.name, {*parent, step.attributes}, is_last});
    if (step.attributes) parent = &*step.attributes;
  }
  if (steps_.empty() || !steps_.back().is_last || !steps_.back().lookup.child) return;
  last_inode_ = steps_.back().lookup.child->inode;
  opened_file_ = std::move(resolved.file);
  has_access_ = resolved.has_access && !has_kernel_permissions_;
}

// True if no earlier step can have ended the call. The kernel sends no LOOKUP for ".." or a leased
// name, and rename() looks up its last names after the directories of both paths.
bool CallResults::has_walk_reached(StepIterator step) {
  return std::all_of(steps_.begin(), step, [&](const Step& earlier) {
    if (earlier.is_last) return call_.purpose == PathPurpose::kRemove;
    const Result<Attributes>& child = earlier.lookup.child;
    return child && S_ISDIR(child->mode) &&
           (earlier.use_count > 0 || earlier.name == ".." ||
            child->name_lease >= NameLease::kGranted);
  });
}

bool CallResults::was_looked_up(InodeNumber inode) const {
  return std::ranges::any_of(steps_, [&](const Step& step) {
    return step.use_count > 0 && step.lookup.child && step.lookup.child->inode == inode;
  });
}

std::optional<CallResults::Lookup> CallResults::take_lookup(InodeNumber parent,
                                                            std::string_view name) {
  const auto is_match = [&](const Step& step) {
    return step.lookup.parent.inode == parent && step.name == name;
  };
  auto step = std::ranges::find_if(steps_, is_match);
  if (step == steps_.end()) return std::nullopt;
  if (const int use_limit = opened_file_ && step->is_last ? 2 : 1; step->use_count == use_limit) {
    step = std::find_if(std::next(step), steps_.end(), is_match);
    if (step == steps_.end() || step->use_count > 0 || !has_walk_reached(step)) return std::nullopt;
  }
  step->lookup.is_repeated = ++step->use_count > 1;
  const bool is_found = step->lookup.child.has_value();
  if (std::next(step) != steps_.end()) {
    is_finished_ = !is_found;
  } else if (is_found) {
    is_finished_ = !has_kernel_permissions_ && call_.purpose != PathPurpose::kStat &&
                   !opened_file_ && !has_access_;
  } else {
    is_finished_ = !has_kernel_permissions_ || (!call_.may_create && call_.paths.size() == 1);
  }
  return step->lookup;
}

// With its own permission checks, the kernel starts each path with a GETATTR of this directory.
std::optional<Attributes> CallResults::take_start_attributes() {
  const auto step = std::ranges::find_if(steps_, [&](const Step& step) {
    return step.lookup.parent.inode == steps_.front().lookup.parent.inode && step.use_count == 0 &&
           !step.was_parent_used;
  });
  if (step == steps_.end() || !has_walk_reached(step)) return std::nullopt;
  step->was_parent_used = true;
  return step->lookup.parent;
}

// The number of permission checks on a later inode depends on the kernel's version. None of them
// can start a repetition of the call, unless ".." has led to that inode.
std::optional<Attributes> CallResults::take_attributes(InodeNumber inode) {
  is_finished_ = call_.purpose == PathPurpose::kStat && inode == last_inode_;
  if (steps_.empty() || (!has_kernel_permissions_ && !is_finished_)) return std::nullopt;
  if (created_file_ && created_file_->inode == inode) {
    is_finished_ = true;
    return created_file_;
  }
  if (inode == steps_.front().lookup.parent.inode) return take_start_attributes();
  const auto step = std::ranges::find_if(steps_, [&](const Step& step) {
    return step.name != ".." && step.lookup.child && step.lookup.child->inode == inode;
  });
  return step != steps_.end() ? std::optional(*step->lookup.child) : std::nullopt;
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
