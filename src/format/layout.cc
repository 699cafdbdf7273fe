#include "format/layout.h"

#include <algorithm>

#include "pool/striped/striped_layout.h"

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

template <typename T>
T choose_count(T requested, uint64_t default_count) {
  return requested != 0 ? requested : static_cast<T>(default_count);
}

}  // namespace

Layout::Layout(const Geometry& geometry, LayoutFeatures features)
    : geometry_(geometry),
      features_(features),
      host_area_size_(round_up(kHostInfoSize + geometry.hazard_slots_per_host * sizeof(InodeNumber),
                               kUnitSizes[Heap::kLine])),
      words_per_worker_(round_up(
          kWorkerHeaderWords + kReservationSlotCount + uint64_t{2} * geometry.removal_log_capacity,
          kWordsPerLine)) {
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

Result<Layout> Layout::compute(const Geometry& geometry, LayoutFeatures features) {
  TRY(check_ranges(geometry));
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
  TRY(check_range("the server count", options.member_count, 1, kMaxMemberCount));
  const LayoutFeatures features{options.member_count > 1, options.has_checksums};
  const uint64_t overlay_size = pool_size - std::min(pool_size, options.image_size);
  const uint64_t entry_count =
      choose_count(options.max_entries,
                   std::clamp<uint64_t>(overlay_size / kPoolBytesPerEntry, 64, kMaxEntries));

  Geometry geometry;
  geometry.pool_size = pool_size;
  geometry.image_size = options.image_size;
  geometry.lease_milliseconds = options.lease.count();
  geometry.max_hosts =
      choose_count(options.max_hosts, std::clamp<uint64_t>(overlay_size / (32 * kMiB), 8, 256));
  const uint64_t size_per_host = overlay_size / geometry.max_hosts;
  geometry.workers_per_host = choose_count(options.workers_per_host,
                                           std::clamp<uint64_t>(size_per_host / (4 * kMiB), 2, 8));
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

}  // namespace poolfs
