#include "frontend/fuse/dentry_cache/lookup_shortcuts.h"

#include "frontend/caller/path_inspection.h"
#include "frontend/caller/thread_status.h"
#include "frontend/fuse/protocol/notification.h"

namespace poolfs::fuse {
namespace {

// Ends the thread's PresumedRename unless `key` can be its target. Returns true for the first
// LOOKUP of a target in the source's directory.
bool count_target_lookup(ThreadRecord& record, const BindingKey& key) {
  // The kernel looks a name up twice if its cached entry is out of date.
  constexpr int kMaxLookupCount = 2;
  std::optional<PresumedRename>& rename = record.presumed_rename;
  if (rename && (key.name != rename->target_name || ++rename->lookup_count > kMaxLookupCount)) {
    rename.reset();
  }
  return rename && rename->lookup_count == 1 && rename->parent_id == key.parent_id;
}

}  // namespace

void LookupShortcuts::record_creation(const BindingKey& key, uint64_t node_id) {
  if (!is_enabled_) return;
  const std::scoped_lock lock(mutex_);
  get_created_file_slot(key) = {key.parent_id, std::string(key.name), node_id};
}

std::optional<uint64_t> LookupShortcuts::presume_node(const fuse_in_header& header,
                                                      const BindingKey& key, bool may_presume) {
  if (!is_enabled_) return std::nullopt;
  const uint64_t created_id = take_created_node(key);
  const bool may_be_target = threads_.access_record(
      header.pid, [&](ThreadRecord& record) { return count_target_lookup(record, key); });
  if (!may_presume) return std::nullopt;
  if (created_id != 0) {
    return presume_source(header, key, created_id) ? std::optional(created_id) : std::nullopt;
  }
  const bool is_absent =
      may_be_target ? presume_absent_target(header.pid, key) : presume_new_file(header, key);
  return is_absent ? std::optional<uint64_t>(0) : std::nullopt;
}

// The kernel itself refuses to rename a file to a directory.
Result<void> LookupShortcuts::check_found_child(uint32_t thread_id, const BindingKey& key,
                                                const Attributes& child) {
  if (!is_enabled_ || !S_ISDIR(child.mode)) return {};
  const bool is_known_sealed_name = child.is_sealed && !add_sealed_directory_name(key.name);
  const bool is_target = threads_.access_record(
      thread_id, [](const ThreadRecord& record) { return record.presumed_rename.has_value(); });
  if (!is_target || is_known_sealed_name || directories_.has_entry(key)) return {};
  // This uses up the call's only repetition, in which a rename between directories refuses a move.
  if (directories_.is_move(key, child.inode)) {
    threads_.access_record(thread_id, [&](ThreadRecord& record) {
      record.had_refused_move |=
          record.presumed_rename && record.presumed_rename->parent_id != key.parent_id;
    });
  }
  return make_error(ESTALE);
}

// The kernel must see a replaced inode that it knows, in order to notify its watchers, and to
// recognize a second link of the source.
RenameCondition LookupShortcuts::make_rename_condition(uint32_t thread_id) {
  return threads_.access_record(thread_id, [&](const ThreadRecord& record) -> RenameCondition {
    if (!record.presumed_rename) return {};
    return [this, rename = *record.presumed_rename](InodeNumber source, InodeNumber target) {
      return source == rename.source && !(rename.is_target_absent && nodes_.has_inode(target));
    };
  });
}

LookupShortcuts::CreatedFile& LookupShortcuts::get_created_file_slot(const BindingKey& key) {
  return created_files_[(std::hash<std::string_view>()(key.name) + key.parent_id) %
                        kCreatedFileSlotCount];
}

// Taking the node also keeps the repetition of a call from presuming it again.
uint64_t LookupShortcuts::take_created_node(const BindingKey& key) {
  const std::scoped_lock lock(mutex_);
  CreatedFile& file = get_created_file_slot(key);
  return key == BindingKey{file.parent_id, file.name} ? std::exchange(file.node_id, 0) : 0;
}

bool LookupShortcuts::add_sealed_directory_name(std::string_view name) {
  const std::scoped_lock lock(mutex_);
  return sealed_directory_names_.emplace(name).second;
}

bool LookupShortcuts::may_have_directory_named(const std::string& name) {
  if (directories_.has_entry_named(name)) return true;
  const std::scoped_lock lock(mutex_);
  return sealed_directory_names_.contains(name);
}

// False if the kernel's own checks may end the call, with an error that depends on the true answer.
bool LookupShortcuts::is_change_permitted(const fuse_in_header& header) {
  if (has_kernel_permissions_) {
    const std::optional<Attributes> parent = directories_.find_pinned_attributes(header.nodeid);
    if (!parent) return false;
    const bool is_owner = parent->uid == header.uid;
    const uint32_t required_bits = is_owner ? 0300 : (parent->gid == header.gid ? 0030 : 0033);
    if ((parent->mode & required_bits) != required_bits) return false;
    if ((parent->mode & S_ISVTX) != 0 && !is_owner) return false;
  }
  return !has_no_new_privileges(header.pid);
}

// An inspection of every LOOKUP would cost more than it saves, so the name selects the likely ones.
bool LookupShortcuts::presume_new_file(const fuse_in_header& header, const BindingKey& key) {
  return key.name.find("tmp") != std::string_view::npos && !is_sealed_id(key.parent_id) &&
         !directories_.has_entry(key) && is_thread_creating_exclusively(header.pid) &&
         is_change_permitted(header);
}

bool LookupShortcuts::presume_source(const fuse_in_header& header, const BindingKey& key,
                                     uint64_t node_id) {
  const std::optional<RenameLookup> lookup = read_rename_lookup(header.pid);
  if (!lookup || !lookup->has_cached_entry || lookup->source_name != key.name) return false;
  // The kernel would end the call at a cached target that is a directory, or the same node.
  if (may_have_directory_named(lookup->target_name) || !is_change_permitted(header) ||
      !invalidate_attributes(device_, node_id) || !nodes_.add_second_lookup(node_id)) {
    return false;
  }
  const InodeNumber inode = nodes_.get_info(node_id).inode;
  threads_.access_record(header.pid, [&](ThreadRecord& record) {
    record.record_lookup(key, inode, node_id);
    record.presumed_rename = {key.parent_id, inode, lookup->target_name};
  });
  return true;
}

// In one directory, Landlock's right to remove the source is also that to replace the target.
bool LookupShortcuts::presume_absent_target(uint32_t thread_id, const BindingKey& key) {
  const std::optional<RenameLookup> lookup = read_rename_lookup(thread_id);
  if (!lookup || lookup->has_cached_entry || lookup->target_name != key.name) return false;
  return threads_.access_record(thread_id, [](ThreadRecord& record) {
    if (record.presumed_rename) record.presumed_rename->is_target_absent = true;
    return record.presumed_rename.has_value();
  });
}

}  // namespace poolfs::fuse
