// Adds and removes attached images. See journal/cache/images.md.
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
// 5. The name outlives every kernel's cache of it; see fs/images/image_holders.h.
#pragma once

#include "format/image_record.h"
#include "format/words.h"
#include "image/image_writer.h"
#include "poolfs/file_system.h"

namespace poolfs {

inline constexpr size_t kMaxAttachedImageCount = 1024;

// Writes a sealed image, as stream_directory_image() does.
using ImageSource = std::function<Result<ImageHeader>(const ImageSink& sink)>;

struct ImageUser {
  uint32_t host_index = 0;
  HostState state{};
};

// A directory with images can join a cache tree later, so a restoration must accept one.
enum class CacheTreePolicy { kRefuse, kAccept };

// `directory` must be pinned. Only for the superuser, since an image can have files of any owner.
// Returns the image's root.
Result<InodeNumber> add_image(FileSystem& file_system, const Caller& caller, InodeNumber directory,
                              std::string_view name, const ImageSource& source,
                              CacheTreePolicy policy = CacheTreePolicy::kRefuse);
// Returns the latest image first.
Result<std::vector<ImageRecord>> list_images(FileSystem& file_system, const Caller& caller);
// Fails with ESTALE if the image has been removed.
Result<std::string> find_image_name(FileSystem& file_system, const Caller& caller,
                                    const ImageRecord& image);
// Fails with EINVAL if `name` is not the root of an image.
Result<ImageRecord> find_image(FileSystem& file_system, const Caller& caller, InodeNumber directory,
                               std::string_view name);
// Returns the hosts whose hazard slots keep `image` attached.
Result<std::vector<ImageUser>> list_image_users(FileSystem& file_system, const Caller& caller,
                                                const ImageRecord& image);
// Keeps the image that `inode` belongs to attached, until the result is closed or this host is
// recovered. Fails with ESTALE if the image has been removed.
Result<File> hold_image(FileSystem& file_system, const Caller& caller, InodeNumber inode);
// Makes each mount release the image once it has had no open handle for `idle_time`. It changes no
// result. Only for the superuser.
Result<void> retire_image(FileSystem& file_system, const Caller& caller, uint32_t image_index,
                          std::chrono::seconds idle_time);
// Fails with EBUSY while the image has a user. Only revokes it if it has lost holders. With
// `image_index`, it fails with ESTALE if `name` is another image. Only for the superuser.
Result<void> remove_image(FileSystem& file_system, const Caller& caller, InodeNumber directory,
                          std::string_view name, std::optional<uint32_t> image_index = {});
// Removes the name of the revoked `image`, unless that has a holder.
Result<void> complete_image_removal(FileSystem& file_system, const Caller& caller,
                                    const ImageRecord& image);

}  // namespace poolfs
