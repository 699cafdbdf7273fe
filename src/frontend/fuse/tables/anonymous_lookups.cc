#include "frontend/fuse/tables/anonymous_lookups.h"

#include <algorithm>

namespace poolfs::fuse {

void AnonymousLookups::record_name(const BindingKey& key, InodeNumber inode, uint64_t node_id,
                                   bool is_directory) {
  const std::scoped_lock lock(mutex_);
  std::vector<Lookup>& lookups = add_node(inode, node_id).lookups;
  std::erase_if(lookups, [&](const Lookup& lookup) {
    const bool is_outdated =
        lookup.name.get_key() == key || precedes_lock(lookup, lookup.name.parent_id);
    if (is_outdated && is_directory) remove_directory_name(lookup.name);
    return is_outdated;
  });
  lookups.push_back({{key.parent_id, std::string(key.name), inode}, ++sequence_number_});
  if (is_directory) directory_names_.emplace(key.parent_id, key.name, inode);
}

std::vector<InodeNumber> AnonymousLookups::find_directories(const BindingKey& key) {
  const std::scoped_lock lock(mutex_);
  const auto is_current = [&](const Lookup& lookup) {
    return lookup.name.get_key() == key && !precedes_lock(lookup, key.parent_id);
  };
  std::vector<InodeNumber> directories;
  for (auto position = directory_names_.lower_bound({key.parent_id, std::string(key.name), {}});
       position != directory_names_.end(); ++position) {
    const auto& [parent_id, name, inode] = *position;
    if (key != BindingKey{parent_id, name}) break;
    if (std::ranges::any_of(records_.at(inode).lookups, is_current)) directories.push_back(inode);
  }
  return directories;
}

std::vector<FoundName> AnonymousLookups::find_rename_sources(const BindingKey& target,
                                                             InodeNumber inode) {
  const std::scoped_lock lock(mutex_);
  const InodeRecord* record = find_record(inode);
  if (record == nullptr) return {};
  std::vector<FoundName> sources;
  for (const Lookup& lookup : record->lookups) {
    if (lookup.name.get_key() != target && !precedes_lock(lookup, target.parent_id) &&
        !precedes_lock(lookup, lookup.name.parent_id)) {
      sources.push_back(lookup.name);
    }
  }
  return sources;
}

void AnonymousLookups::record_directory_lock(uint64_t directory_id) {
  if (is_empty_) return;
  const std::scoped_lock lock(mutex_);
  lock_sequence_numbers_[directory_id] = sequence_number_;
}

void AnonymousLookups::record_alias(uint64_t parent_id, InodeNumber inode, uint64_t alias_id) {
  const std::scoped_lock lock(mutex_);
  add_node(inode, alias_id);
  unused_aliases_[alias_id] = {parent_id, sequence_number_};
}

void AnonymousLookups::set_sticky_level(const BindingKey& key, InodeNumber inode,
                                        std::optional<int> min_level) {
  const std::scoped_lock lock(mutex_);
  InodeRecord* record = find_record(inode);
  if (record == nullptr) return;
  std::erase_if(record->sticky_names,
                [&](const StickyName& sticky) { return sticky.name.get_key() == key; });
  if (min_level)
    record->sticky_names.push_back({{key.parent_id, std::string(key.name), inode}, *min_level});
}

std::vector<AnonymousLookups::StickyName> AnonymousLookups::copy_sticky_names(InodeNumber inode) {
  const std::scoped_lock lock(mutex_);
  const InodeRecord* record = find_record(inode);
  return record != nullptr ? record->sticky_names : std::vector<StickyName>();
}

void AnonymousLookups::record_move(InodeNumber directory, uint64_t node_id) {
  const std::scoped_lock lock(mutex_);
  add_node(directory, node_id).moved_node_id = node_id;
}

uint64_t AnonymousLookups::find_unconfirmed_move(InodeNumber directory) {
  const std::scoped_lock lock(mutex_);
  const InodeRecord* record = find_record(directory);
  return record != nullptr ? record->moved_node_id : 0;
}

void AnonymousLookups::record_retry(InodeNumber directory, uint64_t node_id) {
  const std::scoped_lock lock(mutex_);
  add_node(directory, node_id).retry_node_id = node_id;
}

bool AnonymousLookups::take_retry(InodeNumber directory, uint64_t node_id) {
  const std::scoped_lock lock(mutex_);
  InodeRecord* record = find_record(directory);
  if (record == nullptr || record->retry_node_id != node_id) return false;
  record->retry_node_id = 0;
  return true;
}

bool AnonymousLookups::record_use(uint64_t node_id, InodeNumber inode) {
  const std::scoped_lock lock(mutex_);
  if (const auto alias = unused_aliases_.extract(node_id)) {
    uint64_t& sequence_number = lock_sequence_numbers_[alias.mapped().parent_id];
    sequence_number = std::max(sequence_number, alias.mapped().sequence_number);
  }
  InodeRecord* record = find_record(inode);
  if (record == nullptr || record->moved_node_id != node_id) return false;
  record->moved_node_id = 0;
  return true;
}

void AnonymousLookups::remove_if_forgotten(uint64_t node_id, InodeNumber inode, NodeTable& nodes) {
  const std::scoped_lock lock(mutex_);
  if (nodes.has_node(node_id)) return;
  lock_sequence_numbers_.erase(node_id);
  unused_aliases_.erase(node_id);
  if (InodeRecord* record = find_record(inode)) {
    std::erase(record->node_ids, node_id);
    if (record->moved_node_id == node_id) record->moved_node_id = 0;
    if (record->node_ids.empty()) {
      for (const Lookup& lookup : record->lookups) remove_directory_name(lookup.name);
      records_.erase(inode);
    }
  }
  is_empty_ = records_.empty();
  if (is_empty_) lock_sequence_numbers_.clear();
}

AnonymousLookups::InodeRecord& AnonymousLookups::add_node(InodeNumber inode, uint64_t node_id) {
  is_empty_ = false;
  InodeRecord& record = records_[inode];
  if (std::ranges::count(record.node_ids, node_id) == 0) record.node_ids.push_back(node_id);
  return record;
}

AnonymousLookups::InodeRecord* AnonymousLookups::find_record(InodeNumber inode) {
  const auto position = records_.find(inode);
  return position != records_.end() ? &position->second : nullptr;
}

void AnonymousLookups::remove_directory_name(const FoundName& name) {
  directory_names_.erase({name.parent_id, name.name, name.inode});
}

bool AnonymousLookups::precedes_lock(const Lookup& lookup, uint64_t directory_id) const {
  const auto position = lock_sequence_numbers_.find(directory_id);
  return position != lock_sequence_numbers_.end() && lookup.sequence_number <= position->second;
}

}  // namespace poolfs::fuse
