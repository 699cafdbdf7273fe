// A replica's memory, as the chunks that a join compares and copies.
#pragma once

#include <functional>

#include "server/replication/messages.h"

namespace poolfs {

struct ReplicaFile {
  PoolMemory memory{{}, false};  // Empty if the file is absent or damaged.
  MemberIdentity identity{};     // Unknown if the file is absent, or its superblock is damaged.
  bool is_damaged = false;
  uint32_t torn_term =
      0;  // Of a damaged file that `fsck --accept` can make usable, and otherwise 0.
  // The bytes that describe this file and not the member, in ascending order. They include the
  // ReplicaRecord, and are neither hashed nor copied (rules 12 and 13 of
  // docs/internals/replication.md).
  std::vector<Region> local_regions{};
  // The word of the ContentChecksum, which is local too. It covers the shared bytes of the region.
  PoolOffset checksum_address{};
  Region checksummed_region{};
  PoolOffset size_word_address{};  // If `memory` can grow.
  Region superblock_region{};      // It has a checksum of its own, which was valid at the start.
  // Hosts have checksums of their own for these bytes, which are disjoint and not adjacent.
  std::vector<Region> host_verified_regions{};
  // From the sums file, if there is one.
  std::span<uint64_t> checksum_storage{};
  bool is_restored = false;
  // Null unless the replica is durable.
  ChangeLog* log = nullptr;
  PageLoader* loader = nullptr;
  std::vector<Region> failed_regions{};  // An earlier server of this process could not read them.
  std::function<uint32_t()> load_active_level{};  // Empty unless the file has the level word.

  bool is_verified_by_hosts(Region region) const;
  // Returns the parts of `region` that are outside `local_regions`.
  std::vector<Region> list_shared_regions(Region region) const;
};

class ChunkedFile {
 public:
  // With CopyMode::kByPageSums, the hash of a paged chunk is that of its expected sums.
  ChunkedFile(const ReplicaFile& file, const ContentChecksum& checksum, uint64_t chunk_size,
              const LogBegin& begin)
      : file_(file),
        checksum_(checksum),
        size_(begin.identity.file_size),
        chunk_size_(chunk_size),
        mode_(begin.copy_mode) {}

  uint64_t get_size() const { return size_; }
  uint64_t get_chunk_count() const;
  // The last chunk may be shorter.
  Region get_region(uint64_t chunk_index) const;
  std::span<const std::byte> get_chunk(uint64_t chunk_index) const {
    return file_.memory.get_bytes(get_region(chunk_index));
  }
  ChunkHash compute_hash(uint64_t chunk_index) const;
  // True if compute_hash() does not read the chunk.
  bool is_hashed_by_sums(uint64_t chunk_index) const;
  // Returns true if get_chunk() needs no disk. Otherwise starts to read the chunk.
  bool prefetch_chunk(uint64_t chunk_index) const;
  // `bytes` has the size of the chunk.
  void write_chunk(uint64_t chunk_index, std::span<const std::byte> bytes) const;

 private:
  const ReplicaFile& file_;
  const ContentChecksum& checksum_;
  const uint64_t size_;
  const uint64_t chunk_size_;
  const CopyMode mode_;
};

}  // namespace poolfs
