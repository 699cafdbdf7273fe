#include "fs/data/repeated_read.h"

#include <xxhash.h>

namespace poolfs {
namespace {

// If an entry changes between two reads with probability p, then p * (1 - p)^3 of its reads take a
// further round trip. That is at most 11%.
constexpr uint64_t kMinReadCount = 4;

}  // namespace

RepeatedRead::RepeatedRead(Volume& volume, std::string_view path)
    : volume_(volume),
      metadata_cache_(volume.get_membership().get_pool_context().metadata_cache.get()) {
  if (metadata_cache_ == nullptr) return;
  path_hash_ = XXH3_64bits(path.data(), path.size());
  binding_ = metadata_cache_->path_bindings.find(path_hash_).value_or(CachedPathBinding{});
}

bool RepeatedRead::expects_cached_content() const {
  return binding_.read_count >= kMinReadCount &&
         volume_.get_content_cache().has_content(binding_.inode);
}

void RepeatedRead::record_result(std::optional<InodeNumber> inode) const {
  if (metadata_cache_ == nullptr) return;
  CachedPathBinding binding;
  if (inode) {
    binding = {*inode,
               *inode == binding_.inode ? std::min(binding_.read_count + 1, kMinReadCount) : 1};
  }
  if (binding != binding_) metadata_cache_->path_bindings.insert(path_hash_, binding);
}

}  // namespace poolfs
