// Reads an attached image within one attempt.
#pragma once

#include "format/image_record.h"
#include "fs/runtime/volume.h"
#include "overlay/table.h"

namespace poolfs {

Result<TableEntry> find_image_entry(Transaction& txn, uint64_t index);
// Fails with ESTALE if the image has been removed.
Result<ImageRecord> load_image_record(Transaction& txn, uint64_t index);
// Fails with ESTALE also if the image has been revoked.
Result<ImageRecord> load_readable_image_record(Transaction& txn, uint64_t index);

// Unless this host holds the image, its record is in the attempt's read set. So no result outlives
// the removal of the image, not even one from the host's cache (R3). All inode numbers and serial
// numbers are those of the pool, and ImageInode::data_offset is an offset in the image's file.
class AttachedImage {
 public:
  // Opens the image that `inode` belongs to.
  static Result<AttachedImage> open(Context& context, InodeNumber inode);

  Result<ImageInode> read_inode(InodeNumber inode);
  Result<std::optional<ImageEntry>> find_entry(InodeNumber directory, std::string_view name);
  Result<std::vector<DirectoryEntry>> list_entries(InodeNumber directory);
  // The range must lie inside the content of `inode`.
  Result<void> read_content(InodeNumber inode, uint64_t offset, std::span<std::byte> output);

 private:
  struct FileReader final : PoolReader {
    FileReader(Context& attempt, const ImageRecord& image) : context(attempt), record(image) {}
    Result<void> read_bytes(PoolOffset offset, std::span<std::byte> output) override {
      return context.volume.read_image_file(context, record, to_integer(offset), output);
    }

    Context& context;
    ImageRecord record;
  };

  AttachedImage(FileReader file, std::unique_ptr<ImageReader> image)
      : file_(std::move(file)), image_(std::move(image)) {}

  Result<ImageInode> read_stored_inode(InodeNumber inode) {
    return image_->read_inode(file_, get_number_in_image(inode));
  }

  FileReader file_;
  std::unique_ptr<ImageReader> image_;
};

// For an inode of the base image or of an attached one.
inline Result<ImageInode> read_image_inode(Context& context, InodeNumber inode) {
  if (get_image_index(inode) != 0) [[unlikely]]
    return TRY(AttachedImage::open(context, inode)).read_inode(inode);
  return context.volume.read_base_inode(context.worker.connection, inode);
}

}  // namespace poolfs
