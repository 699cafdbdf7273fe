// The entries that a lookup still finds in a directory with damaged name records.
#include <set>

#include "format/checksums.h"
#include "fs/directory/names.h"
#include "fs/directory/placement.h"
#include "fs/inode/permissions.h"
#include "fs/listing/listing_scan.h"
#include "fs/listing/snapshot_version.h"
#include "fs/transfer_support.h"

namespace poolfs {
namespace {

// Includes whiteouts, and the base entries that a record hides.
Result<std::vector<DirectoryEntry>> list_candidates(Volume& volume,
                                                    ReconnectingConnection& connection,
                                                    InodeNumber directory,
                                                    std::span<const ShardRoot> roots) {
  std::vector<DirectoryEntry> entries;
  if (is_base_inode(directory)) {
    const ImageInode base = TRY(volume.read_base_inode(connection, directory));
    entries = TRY(volume.get_image().list_entries(connection, base));
  }
  const std::vector<uint32_t> leaves = TRY(collect_leaf_pages(connection, roots));
  TRY(scan_leaf_pages(connection, leaves, kHasRecord, [&](auto slots) -> Result<void> {
    const CopiedRecords copies = TRY(copy_listed_records(connection, std::move(slots)));
    for (const CopiedRecord& copy : copies.records) {
      const auto name = decode_name(copy.bytes);
      if (!name || !verify_record(volume.get_layout(), copy.bytes)) continue;
      entries.push_back({std::string(name->name), name->record.inode,
                         uint32_t{name->record.type} << kTypeShift, name->record.serial_number});
    }
    return {};
  }));
  return entries;
}

}  // namespace

Result<std::vector<DirectoryEntry>> TransferSupport::list_intact_entries(FileSystem& file_system,
                                                                         const Caller& caller,
                                                                         InodeNumber directory) {
  if (!is_superuser(caller)) return make_error(EPERM);
  const SnapshotVersion version =
      TRY(load_snapshot_version(*file_system.volume_, caller, directory));
  const std::vector<DirectoryEntry> candidates = TRY(file_system.volume_->run_with_connection(
      caller.stop_token, [&](ReconnectingConnection& connection) {
        return list_candidates(*file_system.volume_, connection, directory, version.roots);
      }));
  std::vector<DirectoryEntry> entries;
  std::set<std::string_view> names;
  for (const DirectoryEntry& entry : candidates) {
    const auto inode = file_system.volume_->run(
        caller, Access::kRead, [&](Context& context) -> Result<InodeNumber> {
          const Inode parent = TRY(load_parent(context, directory, entry.name));
          return TRY(find_name(context, parent, entry.name)).inode;
        });
    if (is_corruption(inode)) continue;
    if (TRY(inode) == entry.inode && entry.inode != kNoInode && names.insert(entry.name).second)
      entries.push_back(entry);
  }
  return entries;
}

}  // namespace poolfs
