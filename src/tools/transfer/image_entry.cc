#include "tools/transfer/image_entry.h"

#include <fcntl.h>

#include "fs/images/image_attachment.h"
#include "tools/transfer/export_content.h"

namespace poolfs {
namespace {

Result<ArchiveEntry> read_image_entry(FileSystem& file_system, const SourceDirectory& root) {
  const File file = TRY(hold_image(file_system, {}, root.entry.attributes.inode));
  ArchiveEntry entry{
      .path = root.entry.path, .attributes = file.get_initial_attributes(), .is_image = true};
  entry.attributes.mode = S_IFREG | S_IRUSR;
  TRY(read_inode(file_system, entry));
  return entry;
}

Result<bool> has_equal_image(FileSystem& file_system, InodeNumber directory,
                             const ArchiveEntry& entry) {
  const Result<ImageRecord> image =
      find_image(file_system, {}, directory, get_entry_name(entry.path));
  if (!image && image.error().code == EINVAL) return false;
  if (TRY(image).is_revoked() || image->size != entry.get_file_size()) return false;
  File file = TRY(file_system.open({}, image->file, O_RDONLY | O_NOATIME));
  return has_content(file, entry);
}

}  // namespace

Result<void> export_image(FileSystem& file_system, const SourceDirectory& root,
                          ExportStream& stream) {
  Result<ArchiveEntry> entry = read_image_entry(file_system, root);
  for (size_t count = 1; is_transient_io_error(entry) && count < kMaxTransientErrorCount; ++count)
    entry = read_image_entry(file_system, root);
  if (entry) return stream.write_single_entry(*entry);
  if (has_vanished(entry)) return {};
  if (!is_corruption(entry) && !is_transient_io_error(entry))
    return tl::make_unexpected(entry.error());
  stream.add_omission(root.entry.path, describe_error(entry.error()));
  return {};
}

Result<void> import_image(FileSystem& file_system, InodeNumber directory,
                          const ArchiveEntry& entry) {
  TRY(file_system.pin_directory({}, directory));
  const auto write_chunks = [&](const ImageSink& sink) -> Result<ImageHeader> {
    for (const ContentChunk& chunk : entry.get_chunks()) TRY(sink(chunk.offset, chunk.bytes));
    return ImageHeader{.size = entry.get_file_size()};
  };
  const Result<InodeNumber> root = add_image(file_system, {}, directory, get_entry_name(entry.path),
                                             write_chunks, CacheTreePolicy::kAccept);
  if (root) return {};
  if (root.error().code != EEXIST) return tl::make_unexpected(root.error());
  if (TRY(has_equal_image(file_system, directory, entry))) return {};
  return make_error(EISDIR, "it is an image, and this pool has another file of that name");
}

}  // namespace poolfs
