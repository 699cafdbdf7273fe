// The inodes of a pool, independent of their names.
#include <numeric>
#include <unordered_map>

#include "fs/images/image_attachment.h"
#include "fs/inode/inode.h"
#include "fs/inode/permissions.h"
#include "fs/inode/table_scan.h"
#include "fs/transfer_support.h"

namespace poolfs {
namespace {

constexpr uint64_t kBaseInodesPerScan = 4096;

using LinkedInodes = std::unordered_map<InodeNumber, LinkedInode>;

Result<void> scan_base_inodes(ReconnectingConnection& connection, const ImageReader& image,
                              uint64_t first_number, LinkedInodes& inodes) {
  const uint64_t end = std::min(first_number + kBaseInodesPerScan, image.get_inode_count() + 1);
  for (uint64_t number = first_number; number < end; ++number) {
    const Result<ImageInode> inode = image.read_inode(connection, InodeNumber{number});
    if (is_corruption(inode)) continue;
    const Attributes attributes = TRY(inode).attributes;
    if (!attributes.is_sealed)
      inodes[attributes.inode] = {attributes.inode,
                                  S_ISDIR(attributes.mode) ? 1 : attributes.link_count};
  }
  return {};
}

// Skips each bucket that needs a page without an intact copy. The names of its inodes give EIO.
Result<void> scan_readable_inodes(Volume& volume, const Caller& caller, uint64_t first_bucket,
                                  uint64_t end_bucket, const SlotVisitor& visit_record) {
  Result<void> result = scan_table_records(volume, caller, RecordKind::kInode, first_bucket,
                                           end_bucket, visit_record);
  if (!is_corruption(result)) return result;
  if (end_bucket - first_bucket == 1) return {};
  const uint64_t middle_bucket = std::midpoint(first_bucket, end_bucket);
  TRY(scan_readable_inodes(volume, caller, first_bucket, middle_bucket, visit_record));
  return scan_readable_inodes(volume, caller, middle_bucket, end_bucket, visit_record);
}

}  // namespace

// R4: an inode never leaves its slot, so one scan finds each that exists throughout.
Result<std::vector<LinkedInode>> TransferSupport::list_inodes(FileSystem& file_system,
                                                              const Caller& caller) {
  if (!is_superuser(caller)) return make_error(EPERM);
  const Layout& layout = file_system.volume_->get_layout();
  const ImageReader& image = file_system.volume_->get_image();
  LinkedInodes inodes;
  for (uint64_t number = 1; number <= image.get_inode_count(); number += kBaseInodesPerScan) {
    TRY(file_system.volume_->run_with_connection(
        caller.stop_token, [&](ReconnectingConnection& connection) {
          return scan_base_inodes(connection, image, number, inodes);
        }));
  }
  const auto add_inode = [&](std::span<const std::byte> bytes, TransactionId id) {
    const auto inode = decode_inode(layout, bytes);
    if (!inode) return;
    // An overlay record overrides the base image.
    const InodeRecord& record = inode->record;
    inodes[record.number] = {record.number, record.link_count, record.is_immutable(),
                             static_cast<uint64_t>(id)};
  };
  TRY(scan_readable_inodes(*file_system.volume_, caller, 0, layout.get_geometry().bucket_count,
                           add_inode));
  const Word checksum_word = TRY(file_system.volume_->run_with_connection(
      caller.stop_token, [&](ReconnectingConnection& connection) {
        return load_word(connection, layout.get_image_checksum_word());
      }));
  inodes.erase(InodeNumber{checksum_word.value});
  // The link of an image's file is no name either.
  if (const auto images = list_images(file_system, caller); !is_corruption(images)) {
    for (const ImageRecord& image : TRY(images)) inodes.erase(image.file);
  }
  std::vector<LinkedInode> linked_inodes;
  for (const auto& [number, inode] : inodes) {
    if (inode.name_count != 0) linked_inodes.push_back(inode);
  }
  return linked_inodes;
}

Result<InodeNumber> TransferSupport::find_base_entry(FileSystem& file_system, const Caller& caller,
                                                     InodeNumber directory, std::string_view name) {
  if (!is_superuser(caller)) return make_error(EPERM);
  if (!is_base_inode(directory)) return kNoInode;
  return file_system.volume_->run_with_connection(
      caller.stop_token, [&](ReconnectingConnection& connection) -> Result<InodeNumber> {
        const ImageInode base = TRY(file_system.volume_->read_base_inode(connection, directory));
        const auto entry = TRY(file_system.volume_->get_image().find_entry(connection, base, name));
        return entry ? entry->inode : kNoInode;
      });
}

Result<bool> TransferSupport::is_traversed(FileSystem& file_system, const Caller& caller,
                                           InodeNumber directory) {
  if (!is_base_inode(directory)) return false;
  return file_system.volume_->run_with_connection(
      caller.stop_token, [&](ReconnectingConnection& connection) -> Result<bool> {
        return TRY(file_system.volume_->read_base_inode(connection, directory)).is_traversed;
      });
}

}  // namespace poolfs
