#include "format/image_record.h"

namespace poolfs {

Result<ImageRecord> decode_image_record(std::span<const std::byte> bytes) {
  if (bytes.size() != sizeof(ImageRecord))
    return make_corruption_error("an image record has {} bytes", bytes.size());
  const ImageRecord record = view_as_array<ImageRecord>(bytes).front();
  if (record.index > kMaxImageIndex || record.next_index >= record.index ||
      record.name_length != 0 || record.state > ImageState::kRevoked ||
      (record.is_revoked() ? record.file != kNoInode : is_base_inode(record.file)) ||
      get_image_index(record.directory) != 0 || record.size > kMaxFileSize ||
      record.root_serial_number < kFirstImageSerialNumber ||
      record.get_serial_number_end() > UINT32_MAX) {
    return make_corruption_error("the record of image {} is invalid", record.index);
  }
  return record;
}

Result<DecodedImageHolders> decode_image_holders(std::span<const std::byte> bytes) {
  if (bytes.size() <= sizeof(ImageHolderRecord) ||
      (bytes.size() - sizeof(ImageHolderRecord)) % sizeof(ImageHolder) != 0) {
    return make_corruption_error("a record of image holders has {} bytes", bytes.size());
  }
  const ImageHolderRecord record = view_as_array<ImageHolderRecord>(bytes).front();
  if (record.shard >= kImageHolderShardCount || record.name_length != 0)
    return make_corruption_error("a holder record of image {} is invalid", record.image_index);
  return DecodedImageHolders{record, view_as_array<ImageHolder>(bytes.subspan(sizeof(record)))};
}

}  // namespace poolfs
