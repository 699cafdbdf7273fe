// Read access to the base image, which never changes after mkfs.
#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "format/records.h"
#include "pool/pool.h"
#include "poolfs/types.h"

namespace poolfs {

// Base inodes are numbered from kRootInode upwards, without gaps.
struct ImageInode {
  // Complete. A directory has size kBlockSize, block_count 0 and link_count 2 plus its
  // subdirectories. A sealed directory is also pinned, and so is each ancestor of a seal.
  Attributes attributes;
  InodeNumber parent{};      // Of a directory. The root is its own parent.
  uint32_t entry_count = 0;  // Of a directory.
  // The contiguous bytes of a file or of a symbolic link's target, or the entries of a directory.
  PoolOffset data_offset{};
  bool is_traversed = false;  // See kImageInodeTraversed.
};

struct ImageEntry {
  InodeNumber inode{};
  uint32_t type = 0;  // The S_IFMT bits of the mode.
};

// Thread-safe, and never holds a lock across a call to its PoolReader. Every reference in the image
// is bounds-checked when it is used; damage gives EIO.
class ImageReader {
 public:
  // Takes constant time. Caches up to `cache_size` bytes of metadata and data; 0 disables the
  // cache.
  static Result<std::unique_ptr<ImageReader>> open(PoolReader& reader, Region region,
                                                   size_t cache_size);
  ~ImageReader();

  uint64_t get_inode_count() const;
  // Fails with ESTALE if the image has no such inode.
  Result<ImageInode> read_inode(PoolReader& reader, InodeNumber inode) const;
  Result<std::optional<ImageEntry>> find_entry(PoolReader& reader, const ImageInode& directory,
                                               std::string_view name) const;
  Result<std::vector<DirectoryEntry>> list_entries(PoolReader& reader,
                                                   const ImageInode& directory) const;
  // The contents of all files and symbolic links.
  Region get_data_region() const;
  bool has_data_checksums() const;
  bool uses_checksum_file() const;
  // For an image without checksums: takes them from the file that has the leaves `extents`, if
  // there are any. Not thread-safe.
  Result<void> set_checksum_extents(std::vector<Extent> extents);
  // Copies a range that lies inside the image, and verifies its checksums, if any.
  Result<void> read_data(PoolReader& reader, PoolOffset offset, std::span<std::byte> output) const;
  // Like read_data(), but takes the checksums from the file that has the leaves `extents`, without
  // a cache. With no extents, it verifies nothing.
  Result<void> read_data_with_extents(PoolReader& reader, PoolOffset offset,
                                      std::span<std::byte> output,
                                      std::span<const Extent> extents) const;

  // Checks all metadata in one bounded pass. The error names the damaged object.
  Result<void> validate(PoolReader& reader) const;

 private:
  struct State;
  explicit ImageReader(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace poolfs
