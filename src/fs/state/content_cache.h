// The content of recently opened immutable files, on a remote host. An inode number is never reused
// and an immutable file's bytes never change, so an entry is valid for ever (R12).
#pragma once

#include <array>
#include <mutex>
#include <optional>

#include "common/bits.h"
#include "poolfs/types.h"
#include "session/read_cache/circular_cache.h"

namespace poolfs {

// Thread-safe. Takes no memory until it has an entry.
class ContentCache {
 public:
  static constexpr size_t kMaxFileSize = (size_t{1} << 20) - sizeof(InodeNumber);

  // Uses the largest power of two up to `size`, and at least 32 MiB.
  explicit ContentCache(size_t size)
      : entries_per_shard_(
            std::max(std::bit_floor(size / kShardCount / kMeanEntrySize), kMinEntriesPerShard)) {}

  // Copies the bytes from `offset` on, and returns their count. Returns nothing without an entry.
  std::optional<size_t> read_content(InodeNumber inode, uint64_t offset,
                                     std::span<std::byte> output) {
    Shard& shard = get_shard(inode);
    const std::scoped_lock lock(shard.mutex);
    const auto content = shard.log ? shard.log->find_value(get_bytes(inode)) : std::nullopt;
    if (!content) return std::nullopt;
    const auto remainder = content->subspan(std::min<uint64_t>(offset, content->size()));
    const size_t count = std::min(remainder.size(), output.size());
    copy_bytes(remainder.first(count), output);
    return count;
  }

  bool has_content(InodeNumber inode) { return read_content(inode, 0, {}).has_value(); }

  void insert_content(InodeNumber inode, std::span<const std::byte> content) {
    Shard& shard = get_shard(inode);
    const std::scoped_lock lock(shard.mutex);
    if (!shard.log) shard.log.emplace(entries_per_shard_, kMeanEntrySize);
    copy_bytes(content, shard.log->allocate_value(get_bytes(inode), content.size()));
  }

 private:
  static constexpr size_t kShardCount = 4;
  static constexpr size_t kMinEntriesPerShard = 4096;
  static constexpr size_t kMeanEntrySize = 2048;

  struct Shard {
    std::mutex mutex;
    std::optional<CircularCache> log;
  };

  Shard& get_shard(InodeNumber inode) {
    return shards_[(static_cast<uint64_t>(inode) * 0x9e3779b97f4a7c15 >> 32) % shards_.size()];
  }

  const size_t entries_per_shard_;
  std::array<Shard, kShardCount> shards_;
};

}  // namespace poolfs
