#include "fs/state/distributed_directories.h"

#include <mutex>

namespace poolfs {
namespace {

// A map is emptied at this size, which it reaches only through removed directories.
constexpr size_t kMaxElementCount = 1 << 16;

uint64_t hash_child(InodeNumber parent, std::string_view name) {
  return std::hash<std::string_view>()(name) ^ static_cast<uint64_t>(parent) * 0x9e3779b97f4a7c15;
}

auto& insert_element(auto& map, auto key) {
  if (map.size() >= kMaxElementCount) map.clear();
  return map[key];
}

}  // namespace

void DistributedDirectories::add_directory(InodeNumber directory) {
  if (has_directory(directory)) return;
  const std::scoped_lock lock(mutex_);
  insert_element(own_barrier_counts_, directory);
}

bool DistributedDirectories::has_directory(InodeNumber directory) const {
  const std::shared_lock lock(mutex_);
  return own_barrier_counts_.contains(directory);
}

void DistributedDirectories::add_child(InodeNumber parent, std::string_view name,
                                       InodeNumber child) {
  const std::scoped_lock lock(mutex_);
  insert_element(children_, hash_child(parent, name)) = child;
}

void DistributedDirectories::remove_child(InodeNumber parent, std::string_view name) {
  const std::scoped_lock lock(mutex_);
  children_.erase(hash_child(parent, name));
}

std::optional<InodeNumber> DistributedDirectories::find_child(InodeNumber parent,
                                                              std::string_view name) const {
  const std::shared_lock lock(mutex_);
  const auto child = children_.find(hash_child(parent, name));
  return child != children_.end() ? std::optional(child->second) : std::nullopt;
}

void DistributedDirectories::set_own_barrier(InodeNumber directory, uint32_t barrier_count) {
  const std::scoped_lock lock(mutex_);
  const auto count = own_barrier_counts_.find(directory);
  if (count != own_barrier_counts_.end()) count->second = barrier_count;
}

bool DistributedDirectories::is_own_barrier(InodeNumber directory, uint32_t barrier_count) const {
  const std::shared_lock lock(mutex_);
  const auto count = own_barrier_counts_.find(directory);
  return count != own_barrier_counts_.end() && count->second == barrier_count;
}

}  // namespace poolfs
