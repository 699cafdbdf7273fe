// What a host remembers of the pool. Nothing here is trusted: a transaction that uses a cached word
// validates it before it returns or commits (R3).
#pragma once

#include <algorithm>
#include <atomic>
#include <cstring>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "format/words.h"
#include "session/read_cache/circular_cache.h"
#include "session/read_cache/word_cache.h"

namespace poolfs {

// A copy of bytes that were reachable from the word at `guard_address` while it held `guard`. A
// word never holds the same 16 bytes twice, and reachable bytes are immutable (R1). So the copy is
// current whenever a load of `guard_address` returns `guard`.
struct CachedCopy {
  PoolOffset guard_address{};
  Word guard;
  std::vector<std::byte> bytes;
};

// A key was absent while the version word of its home bucket held `guard`. Inserting the key
// changes that word (R5), so the key is absent for as long as the word is unchanged. `free_slot`,
// at probe `position`, was empty then.
struct CachedAbsence {
  Word guard;
  SlotIndex free_slot{};
  uint32_t position = 0;
};

// The latest `read_count` reads of a path have found `inode`.
struct CachedPathBinding {
  InodeNumber inode{};
  uint64_t read_count = 0;

  bool operator==(const CachedPathBinding&) const = default;
};

// A thread-safe CircularCache of typed keys and values. Each is trivially copyable, except that a
// key may be a string, and a value a CachedCopy.
template <typename Key, typename Value>
class CacheMap {
 public:
  CacheMap(size_t entry_count, size_t mean_entry_size)
      : shards_(std::clamp<size_t>(entry_count / kMinEntriesPerShard, 1, kMaxShardCount)) {
    for (auto& shard : shards_) {
      shard = std::make_unique<Shard>(entry_count / shards_.size(), mean_entry_size);
    }
  }

  std::optional<Value> find(const Key& key) {
    Shard& shard = get_shard(key);
    const std::scoped_lock lock(shard.mutex);
    auto bytes = shard.log.find_value(get_key_bytes(key));
    if (!bytes) return std::nullopt;
    Value value;
    if constexpr (std::is_same_v<Value, CachedCopy>) {
      bytes = read_field(read_field(*bytes, value.guard_address), value.guard);
      value.bytes.assign(bytes->begin(), bytes->end());
    } else {
      read_field(*bytes, value);
    }
    return value;
  }

  void insert(const Key& key, const Value& value) {
    Shard& shard = get_shard(key);
    const std::scoped_lock lock(shard.mutex);
    if constexpr (std::is_same_v<Value, CachedCopy>) {
      const size_t size = sizeof(value.guard_address) + sizeof(value.guard) + value.bytes.size();
      auto bytes = shard.log.allocate_value(get_key_bytes(key), size);
      bytes = copy_bytes(get_bytes(value.guard_address), bytes);
      bytes = copy_bytes(get_bytes(value.guard), bytes);
      copy_bytes(value.bytes, bytes);
    } else {
      copy_bytes(get_bytes(value), shard.log.allocate_value(get_key_bytes(key), sizeof(value)));
    }
  }

 private:
  // Every record of every lookup takes a lock, so threads would convoy on a single one.
  static constexpr size_t kMaxShardCount = 64;
  static constexpr size_t kMinEntriesPerShard = 1024;

  struct alignas(64) Shard {
    Shard(size_t entry_count, size_t mean_entry_size) : log(entry_count, mean_entry_size) {}

    std::mutex mutex;
    CircularCache log;
  };

  Shard& get_shard(const Key& key) {
    // Fibonacci hashing, since std::hash of an offset is the identity.
    const uint64_t hash = std::hash<Key>()(key) * 0x9e3779b97f4a7c15;
    return *shards_[(hash >> 32) * shards_.size() >> 32];
  }

  static std::span<const std::byte> get_key_bytes(const Key& key) {
    if constexpr (std::is_same_v<Key, std::string>) {
      return std::as_bytes(std::span(key));
    } else {
      return get_bytes(key);
    }
  }

  // Returns the bytes after the field.
  static std::span<const std::byte> read_field(std::span<const std::byte> bytes, auto& field) {
    std::memcpy(&field, bytes.data(), sizeof(field));
    return bytes.subspan(sizeof(field));
  }

  std::vector<std::unique_ptr<Shard>> shards_;
};

// Only a remote host keeps these: a mapped host reads the pool as fast as its own memory.
struct MetadataCache {
  // `word_count` is a power of two, and at least 1,024. The cache takes 140 bytes for each.
  explicit MetadataCache(size_t word_count)
      : words(word_count / 2),
        copies(word_count / 4, 256),
        absences(word_count / 4, 64),
        path_bindings(word_count / 4, 32) {}

  void update_word(PoolOffset address, const Word& word) {
    is_clean(word) ? words.insert(address, word) : words.erase(address);
  }

  WordCache words;
  CacheMap<PoolOffset, CachedCopy> copies;
  CacheMap<std::string, CachedAbsence> absences;
  CacheMap<uint64_t, CachedPathBinding> path_bindings;  // By the hash of the path.
};

// The slots in which recently used keys were found, by hash. Copies share their entries.
class SlotHints {
 public:
  // `entry_count` is a power of two.
  explicit SlotHints(size_t entry_count)
      : index_mask_(entry_count - 1),
        owner_(std::make_shared<std::vector<std::atomic<uint64_t>>>(entry_count)) {}

  std::optional<SlotIndex> find(uint64_t hash) const {
    const uint64_t entry = entries_[hash & index_mask_].load(std::memory_order_relaxed);
    if (entry == 0 || (entry ^ hash) >> kSlotBits != 0) return std::nullopt;
    return SlotIndex{extract_bits(entry, 0, kSlotBits)};
  }

  void insert(uint64_t hash, SlotIndex slot) {
    entries_[hash & index_mask_].store((hash & ~make_mask(kSlotBits)) | static_cast<uint64_t>(slot),
                                       std::memory_order_relaxed);
  }

 private:
  static constexpr unsigned kSlotBits = 32;

  size_t index_mask_;
  std::shared_ptr<std::vector<std::atomic<uint64_t>>> owner_;
  std::atomic<uint64_t>* entries_ = owner_->data();
};

}  // namespace poolfs
