#include "server/replication/replica_file.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/bits.h"
#include "pool/durable/page_loader.h"

namespace poolfs {

uint64_t ChunkedFile::get_chunk_count() const { return divide_up(size_, chunk_size_); }

Region ChunkedFile::get_region(uint64_t chunk_index) const {
  const uint64_t start = chunk_index * chunk_size_;
  return {PoolOffset{start}, std::min(chunk_size_, size_ - start)};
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

// A chunk with a marked page thus differs, unless the other replica has the same damage.
bool ChunkedFile::is_hashed_by_sums(uint64_t chunk_index) const {
  const Region region = get_region(chunk_index);
  if (mode_ != CopyMode::kByPageSums || file_.loader == nullptr || !file_.loader->is_paged(region))
    return false;
  PageIndexes pages;
  checksum_.append_pages(region, pages);
  const auto mark = checksum_.get_marks().lower_bound(pages.front());
  return mark == checksum_.get_marks().end() || mark->first > pages.back();
}

bool ChunkedFile::prefetch_chunk(uint64_t chunk_index) const {
  if (file_.loader == nullptr || file_.loader->is_resident(get_region(chunk_index))) return true;
  file_.loader->start_loading({.read_regions = {get_region(chunk_index)}});
  return false;
}

ChunkHash ChunkedFile::compute_hash(uint64_t chunk_index) const {
  if (is_hashed_by_sums(chunk_index)) {
    PageIndexes sums;
    checksum_.append_pages(get_region(chunk_index), sums);
    for (uint64_t& value : sums) value = checksum_.get_page_sum(value);
    const XXH128_hash_t hash = XXH3_128bits(sums.data(), std::span(sums).size_bytes());
    return {hash.low64, hash.high64};
  }
  if (file_.loader != nullptr) file_.loader->load_regions({{get_region(chunk_index)}});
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
