#include "admin/fsck/owner_counts.h"

#include <bit>

#include "host/worker/removal_log.h"

namespace poolfs {
namespace {

constexpr uint64_t kWordsPerBatch = 65536;

}  // namespace

OwnerCounts::OwnerCounts(const Layout& layout) : layout_(layout) {
  for (const Heap heap : kHeaps) {
    accounts_[heap].capacity = layout.get_capacity(heap);
    is_claimed_[heap].resize(layout.get_unit_count(heap));
    is_reserved_[heap].resize(layout.get_unit_count(heap));
  }
}

Result<void> OwnerCounts::claim_units(Heap heap, uint64_t first_unit, uint64_t count,
                                      Category category) {
  TRY(locate_unit(layout_, heap, first_unit + count - 1));
  for (uint64_t unit = first_unit; unit < first_unit + count; ++unit) {
    if (is_claimed_[heap][unit])
      return make_corruption_error("{} {} has two owners", kHeapNames[heap], unit);
    is_claimed_[heap][unit] = true;
    if (category == &HeapAccount::reserved) is_reserved_[heap][unit] = true;
    ++(accounts_[heap].*category);
  }
  return {};
}

Result<void> OwnerCounts::claim_reservations(ReconnectingConnection& connection) {
  constexpr uint32_t kWorkersPerBatch = kWordsPerBatch / kReservationSlotCount;
  for (uint32_t first = 0; first < layout_.get_worker_area_count(); first += kWorkersPerBatch) {
    const uint32_t count = std::min(layout_.get_worker_area_count() - first, kWorkersPerBatch);
    std::vector<Word> words(size_t{count} * kReservationSlotCount);
    std::vector<PoolOperation> loads;
    for (uint32_t index = 0; index < count; ++index) {
      loads.push_back(PoolOperation::make_load(
          layout_.get_reservation_word(WorkerIndex{first + index}, 0),
          std::span(words).subspan(size_t{index} * kReservationSlotCount, kReservationSlotCount)));
    }
    TRY(load_batch(connection, loads));
    for (const Word& word : words) {
      const auto units = Reservation::decode(word.value);
      if (units.mask == 0 && word.value != 0)
        return make_corruption_error("a reservation has no units");
      for (uint32_t mask = units.mask; mask != 0; mask &= mask - 1) {
        TRY(claim_units(units.heap,
                        uint64_t{units.bitmap_index} * kUnitsPerBitmapWord + std::countr_zero(mask),
                        1, &HeapAccount::reserved));
      }
    }
  }
  return {};
}

Result<void> OwnerCounts::claim_removed_records(ReconnectingConnection& connection) {
  const auto removal_logs = TRY(load_removal_log_states(connection));
  std::vector<RemovalLogState> tails;
  tails.reserve(removal_logs.size());
  for (const RemovalLogState& removal_log : removal_logs)
    tails.push_back({removal_log.get_tail(), 0});
  for (const RemovalLogEntry& retired :
       TRY(load_removal_log_entries(connection, tails, removal_logs))) {
    TRY(claim_record(RecordReference(retired.record.value), &HeapAccount::retired));
  }
  return {};
}

void OwnerCounts::add_leaked_unit(Heap heap, uint64_t unit) {
  std::vector<UnitRange>& ranges = leaked_units_[heap];
  if (unit % kUnitsPerBitmapWord == 0 || ranges.empty() ||
      ranges.back().first_unit + ranges.back().count != unit)
    ranges.push_back({unit, 0});
  ++ranges.back().count;
}

bool OwnerCounts::is_leaked(Heap heap, uint64_t unit) const {
  const auto range = std::ranges::partition_point(leaked_units_[heap], [&](const UnitRange& units) {
    return units.first_unit + units.count <= unit;
  });
  return range != leaked_units_[heap].end() && range->first_unit <= unit;
}

Result<void> OwnerCounts::compare_with_bitmap(ReconnectingConnection& connection, Heap heap) {
  HeapAccount& account = accounts_[heap];
  const Usage usage = TRY(load_heap_usage(connection))[heap];
  account.capacity = usage.capacity;
  Result<void> first_mismatch;
  std::vector<Word> words;
  for (uint64_t start = 0; start < layout_.get_bitmap_word_count(heap); start += kWordsPerBatch) {
    words.resize(std::min(layout_.get_bitmap_word_count(heap) - start, kWordsPerBatch));
    TRY(load_words(connection, layout_.get_bitmap_word(heap, start), words));
    for (uint64_t index = 0; index < words.size() * kUnitsPerBitmapWord; ++index) {
      const uint64_t unit = start * kUnitsPerBitmapWord + index;
      const bool is_free = extract_bits(words[index / kUnitsPerBitmapWord].value,
                                        index % kUnitsPerBitmapWord, 1) == 0;
      const PartitionIndex partition = layout_.get_partition(heap, unit);
      const bool exists = connection.get_pool_context()
                              .get_heap_extent(heap, partition)
                              .contains(unit - layout_.get_first_unit(heap, partition), 1);
      account.free += is_free && exists ? 1 : 0;
      if (!is_free && !is_claimed_[heap][unit]) add_leaked_unit(heap, unit);
      if (is_free && is_claimed_[heap][unit] && first_mismatch) {
        first_mismatch =
            make_corruption_error("{} {} is in use, but marked free", kHeapNames[heap], unit);
      }
    }
  }
  TRY(std::move(first_mismatch));
  if (usage.used != account.capacity - account.free) {
    return make_corruption_error("the usage words count {} units, but the bitmap has {}",
                                 usage.used, account.capacity - account.free);
  }
  return heap == Heap::kLine || heap == Heap::kPage ? check_unused_words(connection, heap)
                                                    : Result<void>();
}

Result<void> OwnerCounts::check_unused_words(ReconnectingConnection& connection, Heap heap) {
  const uint64_t words_per_unit = kUnitSizes[heap] / kWordSize;
  const uint64_t word_count = layout_.get_unit_count(heap) * words_per_unit;
  std::vector<Word> words;
  for (uint64_t start = 0; start < word_count; start += kWordsPerBatch) {
    words.resize(std::min(word_count - start, kWordsPerBatch));
    TRY(load_words(connection, get_word_address(layout_.get_unit(heap, 0), start), words));
    for (uint64_t index = 0; index < words.size(); ++index) {
      if (words[index].value == 0) continue;
      const uint64_t unit = (start + index) / words_per_unit;
      if (!is_claimed_[heap][unit] || is_reserved_[heap][unit]) {
        return make_corruption_error("the unused {} {} has a word that is not 0", kHeapNames[heap],
                                     unit);
      }
    }
  }
  return {};
}

}  // namespace poolfs
