#include "server/replication/replica_file.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/bits.h"

namespace poolfs {

uint64_t ChunkedFile::get_chunk_count() const {
  return divide_up(file_.memory.get_size(), chunk_size_);
}

Region ChunkedFile::get_region(uint64_t chunk_index) const {
  const uint64_t start = chunk_index * chunk_size_;
  return {PoolOffset{start}, std::min(chunk_size_, file_.memory.get_size() - start)};
}

bool ReplicaFile::is_verified_by_hosts(Region region) const {
  return std::ranges::any_of(host_verified_regions, [region](const Region& verified) {
    return verified.offset <= region.offset &&
           region.offset + region.size <= verified.offset + verified.size;
  });
}

std::vector<Region> ReplicaFile::list_shared_regions(Region region) const {
  uint64_t start = to_integer(region.offset);
  const uint64_t end = start + region.size;
  std::vector<Region> regions;
  for (const Region& local : local_regions) {
    const uint64_t shared_end = std::min(to_integer(local.offset), end);
    if (start < shared_end) regions.push_back({PoolOffset{start}, shared_end - start});
    start = std::max(start, to_integer(local.offset) + local.size);
  }
  if (start < end) regions.push_back({PoolOffset{start}, end - start});
  return regions;
}

ChunkHash ChunkedFile::compute_hash(uint64_t chunk_index) const {
  ChunkHash hash;
  for (const Region& region : file_.list_shared_regions(get_region(chunk_index))) {
    const XXH128_hash_t region_hash = XXH3_128bits_withSeed(file_.memory.get_bytes(region).data(),
                                                            region.size, to_integer(region.offset));
    hash.low ^= region_hash.low64;
    hash.high ^= region_hash.high64;
  }
  return hash;
}

void ChunkedFile::write_chunk(uint64_t chunk_index, std::span<const std::byte> bytes) const {
  for (const Region& region : file_.list_shared_regions(get_region(chunk_index))) {
    copy_bytes(bytes.subspan(to_integer(region.offset) % chunk_size_, region.size),
               file_.memory.get_bytes(region));
  }
}

}  // namespace poolfs
