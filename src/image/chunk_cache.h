#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "pool/pool.h"

namespace poolfs {

// A least-recently-used cache of one immutable region. Thread-safe, and holds no lock while it
// reads the pool, so concurrent misses of one chunk each fetch it.
class ChunkCache {
 public:
  // At 54 MiB/s a chunk takes 1.2 ms, which is half of a 2.6 ms round trip.
  static constexpr uint64_t kChunkSize = uint64_t{64} << 10;

  // Holds up to `capacity` bytes. With less than one chunk, every read goes to the pool.
  ChunkCache(Region region, size_t capacity);

  // The range starts at `offset` within the region, and must lie inside it. Calls `reader` at most
  // once. Images with the same region share the cache if each has its own `image_index`.
  Result<void> read_bytes(PoolReader& reader, uint64_t offset, std::span<std::byte> output,
                          uint32_t image_index = 0);

 private:
  using ChunkBytes = std::shared_ptr<const std::vector<std::byte>>;
  struct Chunk {
    uint64_t index;
    ChunkBytes bytes;
  };

  ChunkBytes find_chunk(uint64_t index);
  uint64_t get_read_ahead_count(uint64_t first_index, uint64_t last_index);
  void insert_chunk(uint64_t index, std::span<const std::byte> bytes);
  Result<void> fetch_bytes(PoolReader& reader, uint64_t offset, std::span<std::byte> output,
                           uint32_t image_index);

  const Region region_;
  const size_t max_chunk_count_;
  std::mutex mutex_;
  std::list<Chunk> chunks_;  // Most recently used first.
  std::unordered_map<uint64_t, std::list<Chunk>::iterator> chunks_by_index_;
};

}  // namespace poolfs
