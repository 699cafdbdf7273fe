// A lookup of an entry also fetches its first blocks, which is wasted if the ContentCache has them.
// Validating the cached name is cheaper, but costs a further round trip if another host has
// replaced or removed the entry. So only a path whose inode has stayed the same is read that way.
// See journal/core/repeated-reads.md.
#pragma once

#include "fs/runtime/volume.h"

namespace poolfs {

// One read of a whole path. It only selects the requests, and never affects the result.
class RepeatedRead {
 public:
  RepeatedRead(Volume& volume, std::string_view path);

  // True if `path` has probably not changed, and the ContentCache has its content.
  bool expects_cached_content() const;
  // `inode` is empty if the read has failed.
  void record_result(std::optional<InodeNumber> inode) const;

 private:
  Volume& volume_;
  MetadataCache* const metadata_cache_;  // Null for a mapped pool.
  uint64_t path_hash_ = 0;
  CachedPathBinding binding_;
};

}  // namespace poolfs
