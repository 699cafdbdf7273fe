#include "format/layout.h"

#include <algorithm>

namespace poolfs {
namespace {

constexpr uint64_t kMiB = uint64_t{1} << 20;
constexpr uint64_t kMaxPoolSize = uint64_t{1} << 43;
constexpr uint64_t kMaxEntries = uint64_t{1} << 29;
// Transaction IDs have 14 bits for the worker, and the last index is reserved.
constexpr uint64_t kMaxWorkerCount = (1 << 14) - 1;
constexpr uint64_t kMinDataBlocks = 64;
// Two entries per file: the table and the records outlast the data down to 8 KiB per file.
constexpr uint64_t kPoolBytesPerEntry = 4096;
// On a disk, the entries take 1% of the size, but at least 343 MB may be spent on them.
constexpr uint64_t kDiskBytesPerEntry = 32768;
constexpr uint64_t kMinDiskEntryLimit = uint64_t{1} << 20;
constexpr uint64_t kBucketsPerReclaimWord = kSlotsPerReclaimWord / kWordsPerBucket;
// The bitmap and the checksums of a partitioned pool suffice for this multiple of its data blocks.
constexpr uint64_t kMaxGrowthFactor = 8;

Result<void> check_range(const char* name, uint64_t value, uint64_t minimum, uint64_t maximum) {
  if (value >= minimum && value <= maximum) return {};
  return make_error(EINVAL, "{} is {}, but must be between {} and {}", name, value, minimum,
                    maximum);
}

Result<void> check_ranges(const Geometry& geometry) {
  TRY(check_range("the pool size", geometry.pool_size, kSuperblockSize, kMaxPoolSize));
  TRY(check_range("the base image size", geometry.image_size, 0, kMaxPoolSize));
  TRY(check_range("the lease in milliseconds", geometry.lease_milliseconds, 1, 86'400'000));
  TRY(check_range("the host count", geometry.max_hosts, 1, kMaxHostCount));
  TRY(check_range("the worker count per host", geometry.workers_per_host, 1,
                  std::min<uint64_t>(64, kMaxWorkerCount / geometry.max_hosts)));
  TRY(check_range("the hazard slot count", geometry.hazard_slots_per_host, 1, 1 << 18));
  TRY(check_range("the removal log capacity", geometry.removal_log_capacity, 2, 1 << 15));
  TRY(check_range("the fingerprint size", geometry.fingerprint_bits, 1, kMaxFingerprintBits));
  TRY(check_range("the extent fanout", geometry.extent_fanout, 4, 240));
  TRY(check_range("the bucket count", geometry.bucket_count, 2, kMaxEntries / 8));
  for (const Heap heap : kHeaps) {
    // Record references have 31 bits for a unit, and page headers 29.
    const uint64_t maximum = heap == Heap::kRecord || heap == Heap::kData ? 1U << 31 : 1U << 29;
    const uint64_t unit_count = geometry.unit_counts[heap];
    if (unit_count == 0 || unit_count > maximum || unit_count % kUnitsPerBitmapWord != 0) {
      return make_error(EINVAL, "the {} count is {}, but must be a multiple of {} up to {}",
                        kHeapNames[heap], unit_count, kUnitsPerBitmapWord, maximum);
    }
  }
  return {};
}

Result<void> check_partitions(const Geometry& geometry, const PartitionGeometry& partitions) {
  TRY(check_range("the partition count", partitions.count, 2, kMaxPartitionCount));
  TRY(check_range("the data block count of a partition", partitions.data_block_count, 1,
                  geometry.unit_counts[Heap::kData] / partitions.count));
  const auto has_whole_words = [&](uint64_t unit_count) {
    return unit_count % (uint64_t{partitions.count} * kUnitsPerBitmapWord) == 0;
  };
  if (!std::ranges::all_of(geometry.unit_counts.values, has_whole_words) ||
      geometry.bucket_count % (partitions.count * kBucketsPerReclaimWord) != 0 ||
      partitions.data_block_count % kUnitsPerBitmapWord != 0 || partitions.image_stripe_size == 0 ||
      partitions.image_stripe_size % kBlockSize != 0) {
    return make_error(EINVAL, "the regions cannot be divided into {} partitions", partitions.count);
  }
  return {};
}

template <typename T>
T choose_count(T requested, uint64_t default_count) {
  return requested != 0 ? requested : static_cast<T>(default_count);
}

// For each partition, which has `overlay_size` bytes outside the base image.
uint64_t compute_default_entry_count(uint64_t overlay_size, const FormatOptions& options,
                                     uint64_t max_count) {
  if (options.is_on_disk) {
    max_count = std::min(max_count, std::max(overlay_size / kDiskBytesPerEntry,
                                             kMinDiskEntryLimit / options.partition_count));
  }
  return std::clamp<uint64_t>(overlay_size / kPoolBytesPerEntry, 64, max_count);
}

}  // namespace

Layout::Layout(const Geometry& geometry, LayoutFeatures features)
    : geometry_(geometry),
      features_(features),
      partition_count_(std::max<uint32_t>(features.partitions.count, 1)),
      partition_bucket_count_(geometry.bucket_count / partition_count_),
      host_area_size_(round_up(kHostInfoSize + geometry.hazard_slots_per_host * sizeof(InodeNumber),
                               kUnitSizes[Heap::kLine])),
      words_per_worker_(round_up(
          kWorkerHeaderWords + kReservationSlotCount + uint64_t{2} * geometry.removal_log_capacity,
          kWordsPerLine)) {
  for (const Heap heap : kHeaps)
    partition_unit_counts_[heap] = get_unit_count(heap) / partition_count_;
  is_partitioned() ? append_partitioned_regions() : append_regions();
}

void Layout::append_regions() {
  const Geometry& geometry = geometry_;
  const LayoutFeatures& features = features_;
  const auto append_region = [this](uint64_t size, uint64_t alignment = kUnitSizes[Heap::kPage]) {
    const PoolOffset start{round_up(to_integer(end_), alignment)};
    end_ = start + size;
    return start;
  };
  const auto append_heap = [&](Heap heap) {
    heaps_[heap] = append_region(get_unit_count(heap) * kUnitSizes[heap], kBlockSize);
  };
  append_region(kSuperblockSize + geometry.image_size);
  append_heap(Heap::kRecord);
  if (!features.is_striped) append_heap(Heap::kData);
  host_areas_ = append_region(geometry.max_hosts * host_area_size_);
  heartbeats_ = append_region(geometry.max_hosts * kWordSize);
  descriptors_ =
      append_region(uint64_t{get_worker_count()} * kMaxTransactionWords * kDescriptorEntrySize);
  global_words_ = append_region(kGlobalWordCount * kWordSize);
  host_words_ = append_region(geometry.max_hosts * kWordSize * 2);
  worker_words_ = append_region(get_worker_count() * words_per_worker_ * kWordSize);
  for (const Heap heap : kHeaps) {
    bitmaps_[heap] = append_region(get_bitmap_word_count(heap) * kWordSize);
  }
  reclaim_bitmap_ = append_region(get_reclaim_word_count() * kWordSize);
  append_heap(Heap::kLine);
  append_heap(Heap::kPage);
  table_ = append_region(get_table_word_count() * kWordSize);
  words_end_ = end_;
  if (features.has_checksums) append_region(get_unit_count(Heap::kData) * kBlockChecksumSize);
  if (features.is_striped) append_heap(Heap::kData);
}

// The regions follow each other without gaps, except for the alignment of the records and blocks.
void Layout::append_partitioned_regions() {
  PartitionMap& map = partition_map_;
  map.partition_count = partition_count_;
  const auto append_stripes = [&](uint64_t size, uint64_t stripe_size, uint64_t alignment) {
    const PoolOffset start{round_up(to_integer(end_), alignment)};
    const PoolOffset member_offset{round_up(map.member_size, std::max<uint64_t>(alignment, 256))};
    end_ = start + size;
    if (size == 0) return start;
    map.regions.at(map.region_count++) = {{start, size}, member_offset, stripe_size};
    map.member_size =
        to_integer(member_offset) + divide_up(size, stripe_size * partition_count_) * stripe_size;
    return start;
  };
  const auto append_region = [&](uint64_t size_per_partition, uint64_t alignment = kWordSize) {
    return append_stripes(size_per_partition * partition_count_, size_per_partition, alignment);
  };
  const auto append_heap = [&](Heap heap, uint64_t alignment) {
    heaps_[heap] = append_region(partition_unit_counts_[heap] * kUnitSizes[heap], alignment);
  };
  const uint64_t host_count = geometry_.max_hosts;
  const uint64_t worker_count = get_worker_count();
  const uint64_t table_word_count = partition_bucket_count_ * kWordsPerBucket;
  append_stripes(kSuperblockSize, kSuperblockSize, kBlockSize);
  append_stripes(round_up(geometry_.image_size, kBlockSize), features_.partitions.image_stripe_size,
                 kBlockSize);
  append_heap(Heap::kRecord, kBlockSize);
  host_areas_ = append_region(host_count * host_area_size_);
  heartbeats_ = append_region(host_count * kWordSize);
  descriptors_ = append_region(worker_count * kMaxTransactionWords * kDescriptorEntrySize);
  global_words_ = append_region(kPartitionGlobalWordCount * kWordSize);
  map.verified_run_word = PoolOffset{map.member_size - kWordSize};  // The last global word.
  host_words_ = append_region(host_count * kWordSize * 2);
  worker_words_ = append_region(worker_count * words_per_worker_ * kWordSize);
  usage_lines_ = append_region(uint64_t{kUsageLineCount} * kUnitSizes[Heap::kLine]);
  for (const Heap heap : kHeaps) {
    bitmaps_[heap] = append_region(partition_unit_counts_[heap] / kUnitsPerBitmapWord * kWordSize);
  }
  reclaim_bitmap_ = append_region(table_word_count / kSlotsPerReclaimWord * kWordSize);
  append_heap(Heap::kLine, kWordSize);
  append_heap(Heap::kPage, kWordSize);
  table_ = append_region(table_word_count * kWordSize);
  words_end_ = end_;
  if (has_checksums()) append_region(partition_unit_counts_[Heap::kData] * kBlockChecksumSize);
  append_heap(Heap::kData, kBlockSize);
  map.member_size -=
      (partition_unit_counts_[Heap::kData] - get_partition_capacity(Heap::kData)) * kBlockSize;
}

Result<Layout> Layout::compute(const Geometry& geometry, LayoutFeatures features) {
  TRY(check_ranges(geometry));
  if (features.partitions.count != 0) TRY(check_partitions(geometry, features.partitions));
  const uint64_t size = compute_size(geometry, features);
  if (size > geometry.pool_size) {
    return make_error(ENOSPC,
                      "a pool of {} bytes is too small: a base image of {} bytes, {} hosts and {} "
                      "records need at least {} bytes; raise the size, or lower the host or entry "
                      "limit",
                      geometry.pool_size, geometry.image_size, geometry.max_hosts,
                      geometry.unit_counts[Heap::kRecord], size);
  }
  return Layout(geometry, features);
}

Result<Geometry> plan_geometry(uint64_t pool_size, const FormatOptions& options) {
  TRY(check_range("the entry limit", options.max_entries, 0, kMaxEntries));
  const LayoutFeatures features{.has_checksums = options.has_checksums};
  const uint64_t overlay_size = pool_size - std::min(pool_size, options.image_size);
  const uint64_t entry_count = choose_count(
      options.max_entries, compute_default_entry_count(overlay_size, options, kMaxEntries));

  Geometry geometry;
  geometry.pool_size = pool_size;
  geometry.image_size = options.image_size;
  geometry.lease_milliseconds = options.lease.count();
  geometry.max_hosts =
      choose_count(options.max_hosts, std::clamp<uint64_t>(overlay_size / (32 * kMiB), 8, 256));
  const uint64_t size_per_host = overlay_size / geometry.max_hosts;
  const uint64_t max_workers = std::clamp<uint64_t>(kMaxWorkerCount / geometry.max_hosts, 2, 8);
  geometry.workers_per_host = choose_count(
      options.workers_per_host, std::clamp<uint64_t>(size_per_host / (4 * kMiB), 2, max_workers));
  geometry.hazard_slots_per_host = choose_count(
      options.hazard_slots_per_host, std::clamp<uint64_t>(size_per_host / 2048, 4096, 1 << 18));
  const uint64_t worker_count = uint64_t{geometry.max_hosts} * geometry.workers_per_host;
  geometry.removal_log_capacity =
      choose_count(options.removal_log_capacity,
                   std::clamp<uint64_t>(entry_count / (worker_count * 4), 16, 4096));
  geometry.fingerprint_bits = choose_count(options.fingerprint_bits, kMaxFingerprintBits);
  geometry.extent_fanout = choose_count(options.extent_fanout, 64);
  // The table is at most 85% full when the records run out.
  geometry.bucket_count = choose_count(
      options.bucket_count, divide_up(entry_count * 100, uint64_t{85} * kSlotsPerBucket) + 1);

  const auto set_unit_count = [&](Heap heap, uint64_t requested, uint64_t default_count) {
    const uint64_t usable_count = std::min(choose_count(requested, default_count), kMaxPoolSize);
    geometry.unit_counts[heap] =
        round_up(usable_count + worker_count * kEmergencyUnitCounts[heap], kUnitsPerBitmapWord);
  };
  set_unit_count(Heap::kRecord, options.record_count, entry_count);
  set_unit_count(Heap::kLine, options.word_line_count, entry_count * 5 / 8 + worker_count);
  // A directory with one file takes five records and 16/15 pages, so the records run out first.
  set_unit_count(Heap::kPage, options.listing_page_count, entry_count / 4 + worker_count);
  set_unit_count(Heap::kData, options.data_block_count, kMinDataBlocks);
  TRY(Layout::compute(geometry, features));

  if (options.data_block_count == 0) {
    // One block of slack covers the alignment of the regions that follow the longer bitmap.
    const uint64_t spare_size = pool_size - Layout::compute_size(geometry, features);
    const uint64_t usable_size = spare_size - std::min(spare_size, kBlockSize);
    const uint64_t size_per_block = kBlockSize + (options.has_checksums ? kBlockChecksumSize : 0);
    geometry.unit_counts[Heap::kData] +=
        usable_size / (kUnitsPerBitmapWord * size_per_block + kWordSize) * kUnitsPerBitmapWord;
  }
  return geometry;
}

// Plans one partition like a pool of its own, and multiplies its counts.
Result<Geometry> plan_partitioned_geometry(uint64_t pool_size, const FormatOptions& options,
                                           PartitionGeometry& partitions) {
  const uint32_t count = options.partition_count;
  TRY(check_range("the partition count", count, 2, kMaxPartitionCount));
  TRY(check_range("the pool size", pool_size, kSuperblockSize, kMaxPoolSize));
  TRY(check_range("the entry limit", options.max_entries, 0, kMaxEntries));
  const uint64_t partition_size = pool_size / count / kBlockSize * kBlockSize;
  const uint64_t image_size =
      divide_up(options.image_size, uint64_t{options.image_stripe_size} * count) *
      options.image_stripe_size;
  const uint64_t overlay_size = partition_size - std::min(partition_size, image_size);
  FormatOptions partition_options = options;
  partition_options.image_size = image_size;
  partition_options.max_entries = choose_count(
      divide_up(options.max_entries, count),
      compute_default_entry_count(overlay_size, options, kMaxEntries * 15 / 16 / count));
  // The host limit follows from the size of the whole pool, but each partition needs the areas.
  partition_options.max_hosts = choose_count(
      options.max_hosts,
      std::clamp<uint64_t>(std::min(overlay_size * count / 32, overlay_size / 8) / kMiB, 8, 256));
  // Each worker has an emergency reserve in every partition. Together they take at most 1/32.
  const uint64_t max_worker_count = std::min(
      overlay_size / kMiB, choose_count(options.record_count, partition_options.max_entries) /
                               (32 * kEmergencyUnitCounts[Heap::kRecord]));
  partition_options.workers_per_host =
      choose_count(options.workers_per_host,
                   std::clamp<uint64_t>(
                       max_worker_count / partition_options.max_hosts, 2,
                       std::clamp<uint64_t>(kMaxWorkerCount / partition_options.max_hosts, 2, 8)));
  // The records of removal logs count as used, so long logs would hide which partition is fullest.
  if (options.record_count != 0 && options.record_count < partition_options.max_entries) {
    const uint64_t worker_count =
        uint64_t{partition_options.max_hosts} * partition_options.workers_per_host;
    partition_options.removal_log_capacity =
        choose_count(options.removal_log_capacity,
                     std::clamp<uint64_t>(options.record_count / (worker_count * 16), 8, 4096));
  }
  auto result = plan_geometry(partition_size, partition_options);
  if (!result && result.error().code == ENOSPC) {
    return add_error_context(fmt::format("each of {} partitions", count), result.error());
  }
  Geometry geometry = TRY(std::move(result));

  uint64_t block_count = geometry.unit_counts[Heap::kData];
  const uint64_t free_range = (kMaxPoolSize - pool_size) / count / kBlockSize * 15 / 16;
  const uint64_t added_count = std::min((kMaxGrowthFactor - 1) * block_count, free_range);
  geometry.unit_counts[Heap::kData] += added_count / kUnitsPerBitmapWord * kUnitsPerBitmapWord;
  for (uint64_t& unit_count : geometry.unit_counts.values) unit_count *= count;
  geometry.bucket_count = round_up(geometry.bucket_count, kBucketsPerReclaimWord) * count;
  geometry.pool_size = pool_size;
  geometry.image_size = options.image_size;
  partitions = {static_cast<uint16_t>(count), options.places_inodes_at_random,
                options.image_stripe_size, block_count};
  const auto get_features = [&] {
    return LayoutFeatures{.has_checksums = options.has_checksums, .partitions = partitions};
  };
  if (options.data_block_count == 0) {
    // One further block of each partition is left for the trailer of its file.
    const uint64_t size = Layout::compute_size(geometry, get_features()) / count + kBlockSize;
    const uint64_t excess_count = divide_up(size - std::min(size, partition_size), kBlockSize);
    block_count -= std::min(round_up(excess_count, kUnitsPerBitmapWord), block_count);
    partitions.data_block_count = block_count;
  }
  const uint64_t reserve_count =
      uint64_t{geometry.max_hosts} * geometry.workers_per_host * kEmergencyUnitCounts[Heap::kData];
  if (block_count <= reserve_count) {
    return make_error(ENOSPC, "a pool of {} bytes is too small for {} partitions and {} hosts",
                      pool_size, count, geometry.max_hosts);
  }
  TRY(Layout::compute(geometry, get_features()));
  return geometry;
}

}  // namespace poolfs
