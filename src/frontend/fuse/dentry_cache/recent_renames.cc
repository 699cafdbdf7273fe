#include "frontend/fuse/dentry_cache/recent_renames.h"

#include <algorithm>

namespace poolfs::fuse {

void RecentRenames::begin_rename(const BindingKey& source, const BindingKey& target,
                                 uint64_t node_id) {
  const std::scoped_lock lock(mutex_);
  renames_[{source.parent_id, std::string(source.name)}] = {
      .target = {target.parent_id, std::string(target.name), {}, node_id}};
  is_empty_ = false;
}

void RecentRenames::end_rename(const BindingKey& source, bool is_committed) {
  const std::scoped_lock lock(mutex_);
  Rename* rename = find_rename(source);
  if (rename == nullptr) return;
  rename->end_time = Clock::now();
  if (!is_committed) rename->binding_time = rename->end_time;  // The kernel keeps its entry.
}

void RecentRenames::record_overwritten_key(const BindingKey& source, const BindingKey& key) {
  const std::scoped_lock lock(mutex_);
  const Rename* rename = find_rename(source);
  if (rename == nullptr || key == source || key == rename->target.get_key()) return;
  renames_[{key.parent_id, std::string(key.name)}] = {
      .target = rename->target,
      .end_time = Clock::time_point::min(),
      .request_size = sizeof(fuse_in_header) + source.name.size() + 1};
}

void RecentRenames::record_binding(const BindingKey& key, Clock::time_point start_time) {
  if (is_empty_) return;
  const std::scoped_lock lock(mutex_);
  Rename* rename = find_rename(key);
  if (rename != nullptr && !rename->binding_time && start_time > rename->end_time)
    rename->binding_time = Clock::now();
}

std::optional<RecentRenames::SourceState> RecentRenames::record_lookup(
    const BindingKey& key, Clock::time_point start_time, const fuse_in_header& header) {
  if (is_empty_) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  Rename* rename = find_rename(key);
  if (rename == nullptr || start_time > rename->binding_time.value_or(Clock::time_point::max()))
    return std::nullopt;
  if (rename->request_size.value_or(header.len) != header.len) return std::nullopt;
  rename->latest_unique = std::max(rename->latest_unique, header.unique);
  const bool overlaps_rename = start_time <= rename->end_time;
  return SourceState{rename->target.node_id, overlaps_rename,
                     overlaps_rename || rename->binding_time.has_value(),
                     header.unique < rename->latest_unique};
}

std::optional<FoundName> RecentRenames::find_source(const BindingKey& target, uint64_t node_id) {
  if (is_empty_) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  for (const auto& [source, rename] : renames_) {
    if (rename.target.node_id == node_id && rename.target.get_key() == target)
      return FoundName{source.first, source.second};
  }
  return std::nullopt;
}

std::vector<FoundName> RecentRenames::collect_names(const BindingKey& source) {
  const std::scoped_lock lock(mutex_);
  std::vector<FoundName> names{{source.parent_id, std::string(source.name)}};
  while (const Rename* rename = find_rename(names.back().get_key())) {
    if (std::ranges::count(names, rename->target.get_key(), &FoundName::get_key) != 0) break;
    names.push_back(rename->target);
  }
  return names;
}

std::vector<FoundName> RecentRenames::collect_node_names(uint64_t node_id) {
  const std::scoped_lock lock(mutex_);
  std::vector<FoundName> names;
  for (const auto& [source, rename] : renames_) {
    if (rename.target.node_id != node_id) continue;
    names.push_back({source.first, source.second});
    names.push_back(rename.target);
  }
  return names;
}

std::optional<bool> RecentRenames::get_mount_presence(const BindingKey& source) {
  const std::scoped_lock lock(mutex_);
  const Rename* rename = find_rename(source);
  return rename != nullptr ? rename->has_mount : false;
}

void RecentRenames::set_mount_presence(const BindingKey& source, bool has_mount) {
  const std::scoped_lock lock(mutex_);
  if (Rename* rename = find_rename(source)) rename->has_mount = has_mount;
}

void RecentRenames::advance_tick() {
  const std::scoped_lock lock(mutex_);
  for (auto& [source, rename] : renames_) {
    if (rename.end_time != Clock::time_point::max()) ++rename.tick_count;
  }
  std::erase_if(renames_,
                [](const auto& element) { return element.second.tick_count > kLifetimeTickCount; });
  is_empty_ = renames_.empty();
}

RecentRenames::Rename* RecentRenames::find_rename(const BindingKey& source) {
  const auto position = renames_.find({source.parent_id, std::string(source.name)});
  return position != renames_.end() ? &position->second : nullptr;
}

}  // namespace poolfs::fuse
