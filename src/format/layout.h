// Where everything is in a pool. All offsets follow from the Geometry in the superblock:
//
//   superblock | base image | record heap | data heap | host areas | descriptors | words
//
// `words` holds the global, host and worker words, the bitmaps, the line and page heaps, and last
// the overlay table, so that the highest address of a transaction is a table slot if it writes one.
// The checksums of the data blocks follow the words. In a striped pool the data heap comes last, as
// admin/striped_files.h describes.
//
// A partitioned pool divides every region into one equal range for each partition, so all indices
// stay global. Its data heap comes last too, and has room in each range for blocks that do not
// exist yet. Each host and each worker has an area in every partition.
#pragma once

#include <array>

#include "common/bits.h"
#include "format/format_options.h"
#include "pool/partitioned/partition_map.h"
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
inline constexpr uint32_t kPartitionGlobalWordCount = 64;
// The workers of a partitioned pool share this many sets of usage words in each partition.
inline constexpr uint32_t kUsageLineCount = 16;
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
// A worker, or one of its areas: the status word, descriptor, reservation, removal log and overflow
// tree that it has in one partition. The area in partition 0 has the worker's index.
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

// Zero in a pool that is not partitioned.
struct PartitionGeometry {
  uint16_t count = 0;
  uint16_t places_inodes_at_random = 0;  // See FormatOptions.
  uint32_t image_stripe_size = 0;
  // In each partition. Geometry::unit_counts includes the blocks that the pool can gain.
  uint64_t data_block_count = 0;
};
static_assert(sizeof(PartitionGeometry) == 16);

// Like plan_geometry(), and sets `partitions`. `pool_size` is the sum over all partitions.
Result<Geometry> plan_partitioned_geometry(uint64_t pool_size, const FormatOptions& options,
                                           PartitionGeometry& partitions);

constexpr PoolOffset get_word_address(PoolOffset first_word, uint64_t word_index) {
  return first_word + word_index * kWordSize;
}

// The feature bits that change the regions.
struct LayoutFeatures {
  bool is_striped = false;
  bool has_checksums = false;
  bool may_have_image_checksum_file = false;
  PartitionGeometry partitions{};
};

class Layout {
 public:
  // Fails if a field of `geometry` is out of range, or if the regions exceed its pool size.
  static Result<Layout> compute(const Geometry& geometry, LayoutFeatures features = {});
  // The bytes that the regions of `geometry` take, whatever its pool size is.
  static uint64_t compute_size(const Geometry& geometry, LayoutFeatures features = {}) {
    const Layout layout(geometry, features);
    return layout.is_partitioned() ? layout.partition_map_.member_size * layout.partition_count_
                                   : to_integer(layout.end_);
  }

  bool is_partitioned() const { return partition_count_ > 1; }
  uint32_t get_partition_count() const { return partition_count_; }
  PartitionSet get_partitions() const { return PartitionSet::make_range(partition_count_); }
  const PartitionMap& get_partition_map() const { return partition_map_; }
  bool places_inodes_at_random() const { return features_.partitions.places_inodes_at_random != 0; }
  PartitionIndex get_partition(PoolOffset offset) const {
    return is_partitioned() ? partition_map_.get_partition(offset) : PartitionIndex{0};
  }
  PartitionIndex get_partition(Heap heap, uint64_t unit) const {
    return divide_index(unit, partition_unit_counts_[heap]);
  }
  PartitionIndex get_partition(SlotIndex slot) const {
    return divide_index(static_cast<uint64_t>(slot), partition_bucket_count_ * kWordsPerBucket);
  }
  PartitionIndex get_partition(WorkerIndex area) const {
    return divide_index(static_cast<uint32_t>(area), get_worker_count());
  }
  PartitionSet find_partitions(std::span<const PoolOperation> batch) const {
    return is_partitioned() ? partition_map_.find_partitions(batch) : get_partitions();
  }
  // The partition of an inode's record, locks and hazard slots.
  PartitionIndex get_home_partition(InodeNumber inode) const {
    return PartitionIndex(is_partitioned() ? static_cast<uint64_t>(inode) % partition_count_ : 0);
  }
  // The partition of a host's record, heartbeat and information.
  PartitionIndex get_home_partition(HostIndex host) const {
    return divide_index(static_cast<uint64_t>(host) * partition_count_, geometry_.max_hosts);
  }
  // The lowest index of a host whose home is `partition` or a later one.
  uint32_t get_first_home_host(PartitionIndex partition) const {
    return divide_up(uint64_t{to_integer(partition)} * geometry_.max_hosts, partition_count_);
  }

  const Geometry& get_geometry() const { return geometry_; }
  uint32_t get_worker_count() const { return geometry_.max_hosts * geometry_.workers_per_host; }
  uint32_t get_worker_area_count() const { return get_worker_count() * partition_count_; }
  WorkerIndex get_worker_area(WorkerIndex worker, PartitionIndex partition) const {
    return WorkerIndex{to_integer(partition) * get_worker_count() + static_cast<uint32_t>(worker)};
  }
  Region get_image() const { return {PoolOffset{kSuperblockSize}, geometry_.image_size}; }
  // Everything that must be zero in a new pool.
  Region get_metadata() const {
    return {host_areas_, to_integer(words_end_) - to_integer(host_areas_)};
  }
  // The first byte after the last region.
  PoolOffset get_end() const { return end_; }
  bool has_checksums() const { return features_.has_checksums; }
  bool may_have_image_checksum_file() const { return features_.may_have_image_checksum_file; }
  bool is_word_address(PoolOffset address) const {
    return address >= global_words_ && address < words_end_ && to_integer(address) % kWordSize == 0;
  }

  Region get_data_heap() const {
    return {heaps_[Heap::kData], get_unit_count(Heap::kData) * kBlockSize};
  }
  // The bound of a unit's index.
  uint64_t get_unit_count(Heap heap) const { return geometry_.unit_counts[heap]; }
  uint64_t get_first_unit(Heap heap, PartitionIndex partition) const {
    return to_integer(partition) * partition_unit_counts_[heap];
  }
  // The bound of a unit's distance from get_first_unit().
  uint64_t get_partition_unit_count(Heap heap) const { return partition_unit_counts_[heap]; }
  // The units that exist in each partition before any growth, from get_first_unit() on.
  uint64_t get_partition_capacity(Heap heap) const {
    return is_partitioned() && heap == Heap::kData ? features_.partitions.data_block_count
                                                   : partition_unit_counts_[heap];
  }
  uint64_t get_capacity(Heap heap) const { return get_partition_capacity(heap) * partition_count_; }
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

  // `index` is below kGlobalWordCount, or in a partitioned pool below kPartitionGlobalWordCount.
  PoolOffset get_global_word(uint32_t index, PartitionIndex partition = {}) const {
    return get_word_address(global_words_,
                            to_integer(partition) * kPartitionGlobalWordCount + index);
  }
  PoolOffset get_directory_move_word() const { return get_global_word(0); }
  // Counts the removed pins. See fs/state/unpin_counter.h.
  PoolOffset get_pin_word() const { return get_global_word(10); }
  // The cache tree index that was tried last. Creating or removing a tree writes it.
  PoolOffset get_cache_tree_word() const { return get_global_word(6); }
  // An inode number, or 0. See fs/data/image_checksum_file.h.
  PoolOffset get_image_checksum_word() const { return get_global_word(8); }

  // Two words per host and partition: its record, then the count of hazard slots that may be in
  // use. Outside the host's home, the record is a copy. See host/host_table.h.
  PoolOffset get_host_word(HostIndex host, PartitionIndex partition) const {
    return get_word_address(host_words_, 2 * get_host_area(host, partition));
  }
  PoolOffset get_host_word(HostIndex host) const {
    return get_host_word(host, get_home_partition(host));
  }
  PoolOffset get_hazard_count_word(HostIndex host, PartitionIndex partition = {}) const {
    return get_host_word(host, partition) + kWordSize;
  }
  PoolOffset get_heartbeat(HostIndex host) const {
    return get_word_address(heartbeats_, get_host_area(host, get_home_partition(host)));
  }
  PoolOffset get_host_info(HostIndex host) const {
    return host_areas_ + get_host_area(host, get_home_partition(host)) * host_area_size_;
  }
  PoolOffset get_hazard_slot(HostIndex host, uint64_t slot, PartitionIndex partition = {}) const {
    return host_areas_ + get_host_area(host, partition) * host_area_size_ + kHostInfoSize +
           slot * sizeof(InodeNumber);
  }

  // Except in get_worker() and get_owner_word(), a WorkerIndex names an area from here on.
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
  PoolOffset get_owner_word(WorkerIndex worker) const {
    const HostIndex host{static_cast<uint32_t>(worker) / geometry_.workers_per_host};
    return get_worker_word(get_worker_area(worker, get_home_partition(host)), 2);
  }
  // Holds a ShardRoot. See fs/directory/retained_names.h.
  PoolOffset get_overflow_root_word(WorkerIndex worker) const { return get_worker_word(worker, 3); }
  // Only in a partitioned pool. See txn/protocol.h.
  PoolOffset get_partition_set_word(WorkerIndex worker) const { return get_worker_word(worker, 4); }
  // Only in a partitioned pool. See txn/vote_commit.h.
  PoolOffset get_vote_word(WorkerIndex worker) const { return get_worker_word(worker, 5); }
  // The units that `worker` took from the bitmap minus those that it returned, modulo 2^64. In a
  // partitioned pool, all workers with equal indices modulo kUsageLineCount share the word.
  PoolOffset get_usage_word(WorkerIndex worker, Heap heap) const {
    const auto heap_index = static_cast<uint32_t>(heap);
    if (!is_partitioned()) return get_worker_word(worker, kWordsPerLine + heap_index);
    const uint32_t line = static_cast<uint32_t>(worker) % get_worker_count() % kUsageLineCount;
    return get_usage_lines(get_partition(worker)) + (line * kWordsPerLine + heap_index) * kWordSize;
  }
  // Only in a partitioned pool.
  PoolOffset get_usage_lines(PartitionIndex partition) const {
    return get_word_address(usage_lines_,
                            uint64_t{to_integer(partition)} * kUsageLineCount * kWordsPerLine);
  }
  PoolOffset get_reservation_word(WorkerIndex worker, uint64_t slot) const {
    return get_worker_word(worker, kWorkerHeaderWords + slot);
  }
  // The first of the two words of the removal log entry at `position`.
  PoolOffset get_removal_log_entry(WorkerIndex worker, uint64_t position) const {
    return get_reservation_word(
        worker, kReservationSlotCount + 2 * (position % geometry_.removal_log_capacity));
  }

  uint64_t get_partition_bucket_count() const { return partition_bucket_count_; }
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

  void append_regions();
  void append_partitioned_regions();

  PartitionIndex divide_index(uint64_t index, uint64_t count_per_partition) const {
    return PartitionIndex(is_partitioned() ? index / count_per_partition : 0);
  }
  uint64_t get_host_area(HostIndex host, PartitionIndex partition) const {
    return uint64_t{to_integer(partition)} * geometry_.max_hosts + static_cast<uint32_t>(host);
  }
  PoolOffset get_worker_word(WorkerIndex worker, uint64_t index) const {
    return get_word_address(worker_words_,
                            static_cast<uint64_t>(worker) * words_per_worker_ + index);
  }

  Geometry geometry_;
  LayoutFeatures features_;
  uint32_t partition_count_;
  uint64_t partition_bucket_count_;
  PerHeap<uint64_t> partition_unit_counts_;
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
  PoolOffset usage_lines_{};
  PoolOffset reclaim_bitmap_{};
  PoolOffset table_{};
  PoolOffset words_end_{};
  PoolOffset end_{};
  PartitionMap partition_map_;
};

}  // namespace poolfs
