#include "fs/inode/attached_image.h"

namespace poolfs {

Result<TableEntry> find_image_entry(Transaction& txn, uint64_t index) {
  return find_entry(txn, {kImageRecordKind, InodeNumber{index}});
}

Result<ImageRecord> load_image_record(Transaction& txn, uint64_t index) {
  const TableEntry entry = TRY(find_image_entry(txn, index));
  if (!entry.is_present) return make_error(ESTALE);
  return decode_image_record(entry.record);
}

Result<ImageRecord> load_readable_image_record(Transaction& txn, uint64_t index) {
  const ImageRecord record = TRY(load_image_record(txn, index));
  if (record.is_revoked()) return make_error(ESTALE);
  return record;
}

Result<AttachedImage> AttachedImage::open(Context& context, InodeNumber inode) {
  const uint32_t index = get_image_index(inode);
  const auto held_record = context.volume.get_held_images().find_record(index);
  FileReader file(context,
                  held_record ? *held_record : TRY(load_readable_image_record(context.txn, index)));
  auto image = TRY(ImageReader::open(file, {PoolOffset{0}, file.record.size}, /*cache_size=*/0));
  return AttachedImage(std::move(file), std::move(image));
}

Result<ImageInode> AttachedImage::read_inode(InodeNumber inode) {
  ImageInode result = TRY(read_stored_inode(inode));
  Attributes& attributes = result.attributes;
  const ImageRecord& record = file_.record;
  // An unsealed inode would be copied up, with extents that refer to no block of its own.
  if (!attributes.is_sealed) {
    return make_corruption_error("inode {} of image {} is not sealed", to_integer(attributes.inode),
                                 record.index);
  }
  if (S_ISDIR(attributes.mode)) {
    result.parent =
        attributes.inode == kRootInode ? record.directory : record.get_inode_number(result.parent);
  }
  attributes.serial_number = record.get_serial_number(attributes.inode);
  attributes.inode = inode;
  return result;
}

Result<std::optional<ImageEntry>> AttachedImage::find_entry(InodeNumber directory,
                                                            std::string_view name) {
  auto entry = TRY(image_->find_entry(file_, TRY(read_stored_inode(directory)), name));
  if (entry) entry->inode = file_.record.get_inode_number(entry->inode);
  return entry;
}

Result<std::vector<DirectoryEntry>> AttachedImage::list_entries(InodeNumber directory) {
  auto entries = TRY(image_->list_entries(file_, TRY(read_stored_inode(directory))));
  for (DirectoryEntry& entry : entries) {
    entry.serial_number = file_.record.get_serial_number(entry.inode);
    entry.inode = file_.record.get_inode_number(entry.inode);
  }
  return entries;
}

Result<void> AttachedImage::read_content(InodeNumber inode, uint64_t offset,
                                         std::span<std::byte> output) {
  return image_->read_data(file_, TRY(read_stored_inode(inode)).data_offset + offset, output);
}

}  // namespace poolfs
