// What one host has done in each cache tree. Operations add to it in memory, and the Evictor
// reports it to the pool.
#pragma once

#include <atomic>

#include "format/cache_usage.h"
#include "pool/mapped/pool_memory.h"

namespace poolfs {

class TrafficMeter;

// What one attempt adds to the counts of `tree`, if it is the operation's last.
struct CacheEvent {
  enum Kind : uint8_t { kNone, kHit, kMiss, kStore };

  uint16_t tree = 0;
  Kind kind = kNone;
  bool cancels_miss = false;  // It creates a name whose lookup has been counted.
  uint64_t size = 0;

  static CacheEvent make(Kind kind, const InodeRecord& file) {
    return {.tree = file.cache_tree, .kind = kind, .size = file.size};
  }
};

// A file of one atomic write is within any limit, so a publish loads nothing for the check.
inline constexpr uint64_t kUncheckedBlockCount = kMaxAtomicWriteSize / kBlockSize;

// What an operation needs space for.
struct SpaceConsumer {
  uint16_t tree = 0;
  bool is_large_orphan = false;  // Such as an upload.
  uint32_t block_count = 0;
  bool may_evict = true;

  static SpaceConsumer make(const InodeRecord& file) {
    return {file.cache_tree, file.is_orphan() && file.block_count > kUncheckedBlockCount,
            file.block_count};
  }
};

struct AtomicTreeUsage {
  void add_usage(const TreeUsage& usage) {
    if (usage.block_count != 0) block_count += usage.block_count;
    if (usage.file_count != 0) file_count += usage.file_count;
  }
  TreeUsage take_usage() { return {block_count.exchange(0), file_count.exchange(0)}; }
  TreeUsage get_usage() const { return {block_count, file_count}; }

  std::atomic<int64_t> block_count = 0;
  std::atomic<int64_t> file_count = 0;
};

// The usage changes of one attempt. A rename has the most trees: those of two directories and of
// two files.
class UsageChanges {
 public:
  struct Change {
    uint16_t tree = 0;
    TreeUsage usage;
  };

  void add_change(uint16_t tree, const TreeUsage& usage) {
    for (Change& change : changes_) {
      if (change.tree != tree && change.usage != TreeUsage{}) continue;
      change = {tree, change.usage + usage};
      return;
    }
    request_recount();
  }
  void request_recount() { needs_recount_ = true; }
  bool needs_recount() const { return needs_recount_; }
  std::span<const Change> get_changes() const { return changes_; }

 private:
  std::array<Change, 4> changes_;
  bool needs_recount_ = false;
};

// Thread-safe.
class TreeCounters {
 public:
  // Its usage is what the tree's CacheUsageRecord lacks.
  struct alignas(kCacheLineSize) Entry : AtomicTreeUsage {
    // The usage that this host has evicted since it joined.
    TreeUsage get_evicted_usage() const {
      return {static_cast<int64_t>(counts[kCacheEvictedBytes] / kBlockSize),
              static_cast<int64_t>(counts[kCacheEvictions])};
    }
    CacheCounts get_counts() const {
      CacheCounts values{};
      std::ranges::copy(counts, values.begin());
      return values;
    }

    std::atomic<Timestamp> change_time = 0;
    std::atomic<bool> needs_recount = false;
    std::array<std::atomic<uint64_t>, kCacheCounterCount> counts{};  // Since this host joined.
    std::atomic<TrafficMeter*> traffic_meter = nullptr;  // Owned by the TrafficRecorder.
  };

  TreeCounters() = default;
  TreeCounters(const TreeCounters&) = delete;
  TreeCounters& operator=(const TreeCounters&) = delete;
  ~TreeCounters() {
    for (const auto& chunk : chunks_) delete chunk.load();
  }

  // Tree 0 stands for all files outside cache trees.
  Entry& get_entry(uint16_t tree) {
    std::atomic<Chunk*>& slot = chunks_[tree / kChunkSize];
    Chunk* chunk = slot.load();
    if (chunk == nullptr) [[unlikely]] {
      auto new_chunk = std::make_unique<Chunk>();
      if (slot.compare_exchange_strong(chunk, new_chunk.get())) chunk = new_chunk.release();
    }
    return (*chunk)[tree % kChunkSize];
  }

  // For an attempt that has committed.
  void apply_changes(const UsageChanges& changes, const auto& get_pool_time) {
    if (changes.needs_recount()) request_recount();
    for (const auto& [tree, usage] : changes.get_changes()) {
      if (usage == TreeUsage{}) continue;
      mark_changed();
      if (tree == 0) continue;
      Entry& entry = get_entry(tree);
      entry.change_time.store(get_pool_time(), std::memory_order_relaxed);
      entry.add_usage(usage);
    }
  }

  void count_event(const CacheEvent& event) {
    if (event.tree == 0) return;
    auto& counts = get_entry(event.tree).counts;
    if (event.cancels_miss) --counts[kCacheMisses];
    if (event.kind == CacheEvent::kMiss) {
      ++counts[kCacheMisses];
    } else if (event.kind != CacheEvent::kNone) {
      const bool is_hit = event.kind == CacheEvent::kHit;
      ++counts[is_hit ? kCacheHits : kCacheStores];
      counts[is_hit ? kCacheHitBytes : kCacheStoredBytes] += event.size;
    }
    if (!has_events_) has_events_ = true;
  }
  bool has_events() const { return has_events_; }

  // For all trees.
  void request_recount() {
    needs_recount_ = true;
    mark_changed();
  }
  bool take_recount_request() { return needs_recount_.exchange(false); }

  void mark_changed() {
    if (!has_changes_) has_changes_ = true;
  }
  void clear_changed() { has_changes_ = has_events_ = false; }
  bool has_entries() const {
    return needs_recount_ ||
           std::ranges::any_of(chunks_, [](const auto& chunk) { return chunk != nullptr; });
  }
  bool has_changes() const { return has_changes_; }

  // The blocks of the pressure limit that this host has loaded last.
  int64_t get_pressure_block_limit() const { return pressure_block_limit_; }
  void set_pressure_block_limit(int64_t block_count) { pressure_block_limit_ = block_count; }

 private:
  static constexpr size_t kChunkSize = 256;
  using Chunk = std::array<Entry, kChunkSize>;

  std::atomic<bool> needs_recount_ = false;
  std::atomic<bool> has_changes_ = false;
  std::atomic<bool> has_events_ = false;
  std::atomic<int64_t> pressure_block_limit_ = kUnlimitedUsage.block_count;
  std::array<std::atomic<Chunk*>, (kMaxCacheTreeCount + 1) / kChunkSize> chunks_{};
};

}  // namespace poolfs
