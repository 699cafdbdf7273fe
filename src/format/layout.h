// Where everything is in a pool. All offsets follow from the Geometry in the superblock:
//
//   superblock | base image | record heap | data heap | host areas | descriptors | words
//
// `words` holds the global, host and worker words, the bitmaps, the line and page heaps, and last
// the overlay table, so that the highest address of a transaction is a table slot if it writes one.
// The checksums of the data blocks follow the words. In a striped pool the data heap comes last, as
// pool/striped/striped_layout.h requires.
#pragma once

#include <array>

#include "common/bits.h"
#include "format/format_options.h"
#include "pool/pool.h"
#include "poolfs/types.h"

namespace poolfs {

inline constexpr uint64_t kSuperblockSize = 4096;
inline constexpr uint64_t kWordSize = sizeof(Word);
inline constexpr uint32_t kSmallRecordSize = 192;
inline constexpr uint32_t kWordsPerLine = 4;
inline constexpr uint32_t kWordsPerPage = 16;
inline constexpr uint32_t kWordsPerBucket = 16;
inline constexpr uint32_t kSlotsPerBucket = kWordsPerBucket - 1;
inline constexpr uint32_t kUnitsPerBitmapWord = 32;
inline constexpr uint32_t kSlotsPerReclaimWord = 64;
inline constexpr uint32_t kMaxFingerprintBits = 19;
inline constexpr uint32_t kHostInfoSize = 512;
inline constexpr uint32_t kGlobalWordCount = 16;
// Both hold a write of kMaxAtomicWriteSize whose old and new blocks are all scattered.
inline constexpr uint32_t kReservationSlotCount = 704;
inline constexpr uint32_t kMaxTransactionWords = 768;
inline constexpr uint32_t kDescriptorEntrySize = 32;
inline constexpr uint64_t kBlockChecksumSize = 8;

enum class Heap : uint8_t { kRecord, kData, kLine, kPage };
inline constexpr std::array kHeaps = {Heap::kRecord, Heap::kData, Heap::kLine, Heap::kPage};

template <typename T>
struct PerHeap {
  std::array<T, kHeaps.size()> values{};

  constexpr T& operator[](Heap heap) { return values[static_cast<size_t>(heap)]; }
  constexpr const T& operator[](Heap heap) const { return values[static_cast<size_t>(heap)]; }
};

inline constexpr PerHeap<const char*> kHeapNames = {
    {"record", "data block", "word line", "listing page"}};
inline constexpr PerHeap<uint32_t> kUnitSizes = {
    {kSmallRecordSize, kBlockSize, kWordsPerLine* kWordSize, kWordsPerPage* kWordSize}};
// R8: the units that every worker keeps for operations that return at least as much as they take.
inline constexpr PerHeap<uint32_t> kEmergencyUnitCounts = {{4, 6, 0, 0}};

enum class HostIndex : uint32_t {};
enum class WorkerIndex : uint32_t {};
// The index of a word in the overlay table. Multiples of kWordsPerBucket are bucket versions.
enum class SlotIndex : uint64_t {};

struct Geometry {
  uint64_t pool_size = 0;
  uint64_t image_size = 0;
  uint64_t hash_seed = 0;
  uint64_t lease_milliseconds = 0;
  uint64_t bucket_count = 0;
  PerHeap<uint64_t> unit_counts;
  uint32_t max_hosts = 0;
  uint32_t workers_per_host = 0;
  uint32_t hazard_slots_per_host = 0;
  uint32_t removal_log_capacity = 0;
  uint32_t fingerprint_bits = 0;
  uint32_t extent_fanout = 0;
};
static_assert(sizeof(Geometry) == 96 && offsetof(Geometry, unit_counts) == 40 &&
              offsetof(Geometry, max_hosts) == 72);

// Fills in the defaults of `options`. The hash seed is left 0.
Result<Geometry> plan_geometry(uint64_t pool_size, const FormatOptions& options);

constexpr PoolOffset get_word_address(PoolOffset first_word, uint64_t word_index) {
  return first_word + word_index * kWordSize;
}

// The feature bits that change the regions.
struct LayoutFeatures {
  bool is_striped = false;
  bool has_checksums = false;
  bool may_have_image_checksum_file = false;
};

class Layout {
 public:
  // Fails if a field of `geometry` is out of range, or if the regions exceed its pool size.
  static Result<Layout> compute(const Geometry& geometry, LayoutFeatures features = {});
  // The bytes that the regions of `geometry` take, whatever its pool size is.
  static uint64_t compute_size(const Geometry& geometry, LayoutFeatures features = {}) {
    return to_integer(Layout(geometry, features).end_);
  }

  const Geometry& get_geometry() const { return geometry_; }
  uint32_t get_worker_count() const { return geometry_.max_hosts * geometry_.workers_per_host; }
  Region get_image() const { return {PoolOffset{kSuperblockSize}, geometry_.image_size}; }
  // Everything that must be zero in a new pool.
  Region get_metadata() const {
    return {host_areas_, to_integer(words_end_) - to_integer(host_areas_)};
  }
  // The first byte after the last region.
  PoolOffset get_end() const { return end_; }
  bool is_striped() const { return features_.is_striped; }
  bool has_checksums() const { return features_.has_checksums; }
  bool may_have_image_checksum_file() const { return features_.may_have_image_checksum_file; }
  bool is_word_address(PoolOffset address) const {
    return address >= global_words_ && address < words_end_ && to_integer(address) % kWordSize == 0;
  }

  Region get_data_heap() const {
    return {heaps_[Heap::kData], get_unit_count(Heap::kData) * kBlockSize};
  }
  uint64_t get_unit_count(Heap heap) const { return geometry_.unit_counts[heap]; }
  PoolOffset get_unit(Heap heap, uint64_t unit) const {
    return heaps_[heap] + unit * kUnitSizes[heap];
  }
  // Of `unit` of the data heap. Requires has_checksums().
  PoolOffset get_block_checksum(uint64_t unit) const {
    return words_end_ + unit * kBlockChecksumSize;
  }
  uint64_t get_bitmap_word_count(Heap heap) const {
    return get_unit_count(heap) / kUnitsPerBitmapWord;
  }
  // A set bit is a unit that is not free.
  PoolOffset get_bitmap_word(Heap heap, uint64_t index) const {
    return get_word_address(bitmaps_[heap], index);
  }

  // `index` is below kGlobalWordCount.
  PoolOffset get_global_word(uint32_t index) const {
    return get_word_address(global_words_, index);
  }
  PoolOffset get_directory_move_word() const { return get_global_word(0); }
  // Counts the removed pins. See fs/state/unpin_counter.h.
  PoolOffset get_pin_word() const { return get_global_word(10); }
  // The cache tree index that was tried last. Creating or removing a tree writes it.
  PoolOffset get_cache_tree_word() const { return get_global_word(6); }
  // An inode number, or 0. See fs/data/image_checksum_file.h.
  PoolOffset get_image_checksum_word() const { return get_global_word(8); }

  // Two words per host: its record, then the count of hazard slots that may be in use.
  PoolOffset get_host_word(HostIndex host) const {
    return get_word_address(host_words_, 2 * static_cast<uint64_t>(host));
  }
  PoolOffset get_hazard_count_word(HostIndex host) const { return get_host_word(host) + kWordSize; }
  PoolOffset get_heartbeat(HostIndex host) const {
    return get_word_address(heartbeats_, static_cast<uint64_t>(host));
  }
  PoolOffset get_host_info(HostIndex host) const {
    return host_areas_ + static_cast<uint64_t>(host) * host_area_size_;
  }
  PoolOffset get_hazard_slot(HostIndex host, uint64_t slot) const {
    return get_host_info(host) + kHostInfoSize + slot * sizeof(InodeNumber);
  }

  WorkerIndex get_worker(HostIndex host, uint32_t index) const {
    return WorkerIndex{static_cast<uint32_t>(host) * geometry_.workers_per_host + index};
  }
  PoolOffset get_descriptor(WorkerIndex worker) const {
    return descriptors_ +
           static_cast<uint64_t>(worker) * kMaxTransactionWords * kDescriptorEntrySize;
  }
  PoolOffset get_status_word(WorkerIndex worker) const { return get_worker_word(worker, 0); }
  PoolOffset get_removal_log_word(WorkerIndex worker) const { return get_worker_word(worker, 1); }
  // See host/worker/worker_ownership.h.
  PoolOffset get_owner_word(WorkerIndex worker) const { return get_worker_word(worker, 2); }
  // Holds a ShardRoot. See fs/directory/retained_names.h.
  PoolOffset get_overflow_root_word(WorkerIndex worker) const { return get_worker_word(worker, 3); }
  // The units that `worker` took from the bitmap minus those that it returned, modulo 2^64.
  PoolOffset get_usage_word(WorkerIndex worker, Heap heap) const {
    return get_worker_word(worker, kWordsPerLine + static_cast<uint64_t>(heap));
  }
  PoolOffset get_reservation_word(WorkerIndex worker, uint64_t slot) const {
    return get_worker_word(worker, kWorkerHeaderWords + slot);
  }
  // The first of the two words of the removal log entry at `position`.
  PoolOffset get_removal_log_entry(WorkerIndex worker, uint64_t position) const {
    return get_reservation_word(
        worker, kReservationSlotCount + 2 * (position % geometry_.removal_log_capacity));
  }

  uint64_t get_table_word_count() const { return geometry_.bucket_count * kWordsPerBucket; }
  PoolOffset get_bucket(uint64_t bucket) const {
    return get_word_address(table_, bucket * kWordsPerBucket);
  }
  PoolOffset get_slot(SlotIndex slot) const {
    return get_word_address(table_, static_cast<uint64_t>(slot));
  }
  uint64_t get_reclaim_word_count() const {
    return divide_up(get_table_word_count(), kSlotsPerReclaimWord);
  }
  PoolOffset get_reclaim_word(uint64_t index) const {
    return get_word_address(reclaim_bitmap_, index);
  }

 private:
  static constexpr uint32_t kWorkerHeaderWords = 2 * kWordsPerLine;

  Layout(const Geometry& geometry, LayoutFeatures features);

  PoolOffset get_worker_word(WorkerIndex worker, uint64_t index) const {
    return get_word_address(worker_words_,
                            static_cast<uint64_t>(worker) * words_per_worker_ + index);
  }

  Geometry geometry_;
  LayoutFeatures features_;
  uint64_t host_area_size_;
  uint64_t words_per_worker_;
  PerHeap<PoolOffset> heaps_;
  PerHeap<PoolOffset> bitmaps_;
  PoolOffset host_areas_{};
  PoolOffset heartbeats_{};
  PoolOffset descriptors_{};
  PoolOffset global_words_{};
  PoolOffset host_words_{};
  PoolOffset worker_words_{};
  PoolOffset reclaim_bitmap_{};
  PoolOffset table_{};
  PoolOffset words_end_{};
  PoolOffset end_{};
};

}  // namespace poolfs
