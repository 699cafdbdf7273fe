// The opens and reads on this host whose times are not in the pool yet.
#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <optional>
#include <unordered_map>
#include <vector>

#include "format/layout.h"
#include "pool/mapped/pool_memory.h"
#include "poolfs/types.h"

namespace poolfs {

struct PendingAccess {
  SlotIndex slot{};
  PoolOffset line{};            // The inode's words.
  Timestamp creation_time = 0;  // Of this entry.
  Timestamp use_time = 0;       // Of the latest open or read.
  // The new access time, or 0 for none. It is void once the inode's access time word differs from
  // `access_word`, because whoever stored that word came later.
  Timestamp read_time = 0;
  Word access_word{};
};

// Thread-safe. Queries take no lock while their shard is empty.
class PendingAccesses {
 public:
  // Calls `update` with the entry of `inode`, which is zeroed if it is new.
  void update_entry(InodeNumber inode, const auto& update) {
    Shard& shard = get_shard(inode);
    const std::scoped_lock lock(shard.mutex);
    update(shard.entries[inode]);
    shard.is_empty.store(false, std::memory_order_release);
  }

  std::optional<PendingAccess> find_entry(InodeNumber inode) {
    Shard& shard = get_shard(inode);
    if (shard.is_empty) return std::nullopt;
    const std::scoped_lock lock(shard.mutex);
    const auto entry = shard.entries.find(inode);
    return entry == shard.entries.end() ? std::nullopt : std::optional(entry->second);
  }

  // Keeps the entry if an open or a read has changed it since it was `saved`.
  void remove_entry(InodeNumber inode, const PendingAccess& saved) {
    Shard& shard = get_shard(inode);
    const std::scoped_lock lock(shard.mutex);
    const auto entry = shard.entries.find(inode);
    if (entry == shard.entries.end() || entry->second.use_time != saved.use_time ||
        entry->second.read_time != saved.read_time) {
      return;
    }
    shard.entries.erase(entry);
    shard.is_empty.store(shard.entries.empty(), std::memory_order_release);
  }

  std::vector<InodeNumber> select_inodes(const auto& is_selected) {
    std::vector<InodeNumber> inodes;
    for (Shard& shard : shards_) {
      if (shard.is_empty) continue;
      const std::scoped_lock lock(shard.mutex);
      for (const auto& [inode, access] : shard.entries) {
        if (is_selected(access)) inodes.push_back(inode);
      }
    }
    return inodes;
  }

 private:
  struct alignas(kCacheLineSize) Shard {
    std::mutex mutex;
    std::atomic<bool> is_empty = true;
    std::unordered_map<InodeNumber, PendingAccess> entries;
  };

  Shard& get_shard(InodeNumber inode) {
    return shards_[static_cast<uint64_t>(inode) % shards_.size()];
  }

  std::array<Shard, 61> shards_;
};

}  // namespace poolfs
