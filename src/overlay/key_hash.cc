#include "overlay/key_hash.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace poolfs {

KeyHash KeyHash::compute(const Layout& layout, const EntryKey& key) {
  const Geometry& geometry = layout.get_geometry();
  const PartitionIndex partition = key.partition.value_or(layout.get_home_partition(key.owner));
  const uint64_t bucket_count = layout.get_partition_bucket_count();
  const std::array<uint64_t, 2> prefix = {to_integer(key.owner), get_key_kind(key.kind)};
  const XXH128_hash_t hash = XXH3_128bits_withSeed(
      key.name.data(), key.name.size(),
      XXH3_64bits_withSeed(prefix.data(), sizeof(prefix), geometry.hash_seed));
  const auto select_bucket = [&](uint64_t bits) {
    return to_integer(partition) * bucket_count + ((bits >> 32) * bucket_count >> 32);
  };
  return {select_bucket(hash.low64), select_bucket(hash.high64),
          extract_bits(hash.low64, 0, geometry.fingerprint_bits),
          // The copies of a key in different partitions need different hints.
          hash.high64 + to_integer(partition) * 0x9e3779b97f4a7c15, partition};
}

}  // namespace poolfs
