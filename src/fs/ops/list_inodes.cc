// The inodes of a pool, independent of their names.
#include <unordered_map>

#include "fs/inode/permissions.h"
#include "fs/inode/table_scan.h"

namespace poolfs {
namespace {

constexpr uint64_t kBaseInodesPerScan = 4096;

using NameCounts = std::unordered_map<InodeNumber, uint32_t>;

Result<void> scan_base_inodes(ReconnectingConnection& connection, const ImageReader& image,
                              uint64_t first_number, NameCounts& counts) {
  const uint64_t end = std::min(first_number + kBaseInodesPerScan, image.get_inode_count() + 1);
  for (uint64_t number = first_number; number < end; ++number) {
    const Result<ImageInode> inode = image.read_inode(connection, InodeNumber{number});
    if (!inode && inode.error().code == EIO && !inode.error().is_outage) continue;
    const Attributes attributes = TRY(inode).attributes;
    if (!attributes.is_sealed)
      counts[attributes.inode] = S_ISDIR(attributes.mode) ? 1 : attributes.link_count;
  }
  return {};
}

}  // namespace

// R4: an inode never leaves its slot, so one scan finds each that exists throughout.
Result<std::vector<LinkedInode>> FileSystem::list_inodes(const Caller& caller) {
  if (!is_superuser(caller)) return make_error(EPERM);
  const Layout& layout = volume_->get_layout();
  const ImageReader& image = volume_->get_image();
  NameCounts counts;
  for (uint64_t number = 1; number <= image.get_inode_count(); number += kBaseInodesPerScan) {
    TRY(volume_->run_with_connection(caller.stop_token, [&](ReconnectingConnection& connection) {
      return scan_base_inodes(connection, image, number, counts);
    }));
  }
  TRY(scan_table_records(*volume_, caller, RecordKind::kInode,
                         [&](std::span<const std::byte> record) {
                           // An overlay record overrides the base image.
                           if (const auto inode = decode_inode(layout, record))
                             counts[inode->record.number] = inode->record.link_count;
                         }));
  const Word checksum_word =
      TRY(volume_->run_with_connection(caller.stop_token, [&](ReconnectingConnection& connection) {
        return load_word(connection, layout.get_image_checksum_word());
      }));
  counts.erase(InodeNumber{checksum_word.value});
  std::vector<LinkedInode> inodes;
  for (const auto& [inode, name_count] : counts) {
    if (name_count != 0) inodes.push_back({inode, name_count});
  }
  return inodes;
}

Result<InodeNumber> FileSystem::find_base_entry(const Caller& caller, InodeNumber directory,
                                                std::string_view name) {
  if (!is_superuser(caller)) return make_error(EPERM);
  if (!is_base_inode(directory)) return kNoInode;
  return volume_->run_with_connection(
      caller.stop_token, [&](ReconnectingConnection& connection) -> Result<InodeNumber> {
        const ImageInode base = TRY(volume_->read_base_inode(connection, directory));
        const auto entry = TRY(volume_->get_image().find_entry(connection, base, name));
        return entry ? entry->inode : kNoInode;
      });
}

}  // namespace poolfs
