#include "overlay/key_hash.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace poolfs {

KeyHash KeyHash::compute(const Geometry& geometry, const EntryKey& key) {
  const std::array<uint64_t, 2> prefix = {to_integer(key.owner), get_key_kind(key.kind)};
  const XXH128_hash_t hash = XXH3_128bits_withSeed(
      key.name.data(), key.name.size(),
      XXH3_64bits_withSeed(prefix.data(), sizeof(prefix), geometry.hash_seed));
  const auto select_bucket = [&](uint64_t bits) {
    return (bits >> 32) * geometry.bucket_count >> 32;
  };
  return {select_bucket(hash.low64), select_bucket(hash.high64),
          extract_bits(hash.low64, 0, geometry.fingerprint_bits), hash.high64};
}

}  // namespace poolfs
