// readdir.
#include "fs/listing/directory_lister.h"

namespace poolfs {

size_t DirectorySnapshot::get_entry_count() const {
  return state_->base_entries.get_visible_count() + state_->records.get_visible_count();
}

void DirectorySnapshot::visit_entries(
    size_t first_index, const std::function<bool(const DirectoryEntryView&)>& visit_entry) const {
  if (!state_->base_entries.visit_visible_entries(first_index, visit_entry)) return;
  first_index -= std::min(first_index, state_->base_entries.get_visible_count());
  state_->records.visit_visible_entries(first_index, visit_entry);
}

Result<DirectorySnapshot> FileSystem::take_directory_snapshot(const Caller& caller,
                                                              InodeNumber directory) {
  const SnapshotVersion snapshot_version = TRY(load_snapshot_version(*volume_, caller, directory));
  const auto state = TRY(find_or_build_snapshot(*volume_, caller, directory, snapshot_version));
  // A cached snapshot with the same version may be older than this call, and moving a directory
  // changes none of its shard versions. So ".." comes from `snapshot_version`, unless the
  // snapshot's version is later.
  const bool is_later = state->snapshot_version.is_removed ||
                        state->snapshot_version.count_events() != snapshot_version.count_events();
  return DirectorySnapshot((is_later ? state->snapshot_version : snapshot_version).dot_entries,
                           state);
}

Result<Listing> FileSystem::list_directory(const Caller& caller, InodeNumber directory) {
  const DirectorySnapshot snapshot = TRY(take_directory_snapshot(caller, directory));
  const DotEntries& dots = snapshot.get_dot_entries();
  Listing listing{dots.parent, {}, dots.serial_number, dots.parent_serial_number};
  listing.entries.reserve(snapshot.get_entry_count());
  snapshot.visit_entries(0, [&](const DirectoryEntryView& entry) {
    listing.entries.push_back(
        {std::string(entry.name), entry.inode, entry.type, entry.serial_number});
    return true;
  });
  return listing;
}

}  // namespace poolfs
