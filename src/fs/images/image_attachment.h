// Adds and removes attached images. No command calls these functions yet, and they set no feature
// bit: the mount, export and import do not support such a pool. See journal/images.md.
//
// Invariants:
// 1. One transaction links the complete file, and inserts the image's record and its name. One
//    transaction reverts all three. So a crash leaves a whole image, or an orphan.
// 2. Both write the list word, so they are serialized. An index is never reused, and the serial
//    numbers of attached images are disjoint.
// 3. The root of an image is sealed and pinned, and its directory is pinned. So no other operation
//    changes its path.
// 4. No removal commits while a host in any state has the file in a hazard slot. The file's
//    eviction mark orders the two; see fs/eviction/eviction_mark.h and specs/image_removal.pml.
#pragma once

#include "format/image_record.h"
#include "image/image_writer.h"
#include "poolfs/file_system.h"

namespace poolfs {

inline constexpr size_t kMaxAttachedImageCount = 1024;

// Writes a sealed image, as stream_directory_image() does.
using ImageSource = std::function<Result<ImageHeader>(const ImageSink& sink)>;

// `directory` must be pinned, and outside all cache trees. Only for the superuser, since an image
// can have files of any owner. Returns the image's root.
Result<InodeNumber> add_image(FileSystem& file_system, const Caller& caller, InodeNumber directory,
                              std::string_view name, const ImageSource& source);
// Returns the latest image first.
Result<std::vector<ImageRecord>> list_images(FileSystem& file_system, const Caller& caller);
// Keeps the image that `inode` belongs to attached, until the result is closed or this host is
// recovered. Fails with ESTALE if the image has been removed.
Result<File> hold_image(FileSystem& file_system, const Caller& caller, InodeNumber inode);
// Fails with EBUSY while a host holds the image. Only for the superuser.
Result<void> remove_image(FileSystem& file_system, const Caller& caller, InodeNumber directory,
                          std::string_view name);

}  // namespace poolfs
