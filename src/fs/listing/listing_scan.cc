#include "fs/listing/listing_scan.h"

#include <algorithm>
#include <numeric>

#include "fs/directory/listing_pages.h"
#include "fs/state/backend_profile.h"

namespace poolfs {
namespace {

constexpr size_t kMaxPagesPerLoad = 2048;

// Appends loads of the ascending `pages` into `words`, with one load for each run of adjacent ones.
Result<void> append_page_loads(const Layout& layout, std::span<const uint32_t> pages,
                               std::vector<Word>& words, std::vector<PoolOperation>& batch) {
  words.resize(pages.size() * kWordsPerPage);
  for (size_t first = 0, end = 1; first < pages.size(); first = end++) {
    while (end < std::min(pages.size(), first + kMaxPagesPerLoad) &&
           pages[end] == pages[end - 1] + 1) {
      ++end;
    }
    TRY(locate_unit(layout, Heap::kPage, pages[end - 1]));
    batch.push_back(PoolOperation::make_load(
        layout.get_unit(Heap::kPage, pages[first]),
        std::span(words).subspan(first * kWordsPerPage, (end - first) * kWordsPerPage)));
  }
  return {};
}

Result<std::vector<Word>> load_pages(ReconnectingConnection& connection,
                                     std::span<const uint32_t> pages) {
  std::vector<Word> words;
  std::vector<PoolOperation> loads;
  TRY(append_page_loads(connection.get_layout(), pages, words, loads));
  TRY(load_batch(connection, loads));
  return words;
}

Result<std::vector<ListedSlot>> load_slots(ReconnectingConnection& connection,
                                           std::span<const uint32_t> pages, uint64_t flag) {
  const std::vector<Word> words = TRY(load_pages(connection, pages));
  std::vector<ListedSlot> slots;
  slots.reserve(words.size());
  for (size_t page_index = 0; page_index < pages.size(); ++page_index) {
    for (uint32_t slot = 0; slot < PageHeader::kSlotCount; ++slot) {
      const Word& word = words[make_slot_key(page_index, slot)];
      if ((word.value & flag) != 0) slots.push_back({word, make_slot_key(pages[page_index], slot)});
    }
  }
  return slots;
}

// Runs `reads[index]` and then reloads `slots[index].word`, for each of the ascending `indices`.
// Sets the value of a slot that has lost its record to 0. Returns the indices of the slots that a
// rollback has invalidated: their copies are not validated, although they still have their record.
Result<std::vector<size_t>> copy_and_reload(ReconnectingConnection& connection,
                                            std::span<const size_t> indices,
                                            std::span<const PoolOperation> reads,
                                            std::span<ListedSlot> slots) {
  const Layout& layout = connection.get_layout();
  std::vector<PoolOperation> batch;
  batch.reserve(2 * indices.size());
  std::vector<uint32_t> pages;
  for (const size_t index : indices) {
    batch.push_back(reads[index]);
    const uint32_t page = slots[index].get_page();
    if (pages.empty() || pages.back() != page) pages.push_back(page);
  }
  std::vector<Word> words;
  TRY(append_page_loads(layout, pages, words, batch));
  TRY(connection.execute_reads(batch));

  std::vector<size_t> invalidated_indices;
  size_t page_index = 0;
  for (const size_t index : indices) {
    ListedSlot& slot = slots[index];
    if (pages[page_index] != slot.get_page()) ++page_index;
    Word word = words[make_slot_key(page_index, slot.get_slot())];
    if (word == slot.word) continue;
    if (word.value == slot.word.value) {
      word = TRY(resolve_word(connection,
                              get_word_address(layout.get_unit(Heap::kPage, 0), slot.key), word));
    }
    slot.word = word.value == slot.word.value ? word : Word{};
    if (slot.word.value != 0) invalidated_indices.push_back(index);
  }
  return invalidated_indices;
}

}  // namespace

// Descends level by level, and removes duplicate pages from each. So the walk is bounded even if
// reused or damaged pages form a cycle.
Result<std::vector<uint32_t>> collect_leaf_pages(ReconnectingConnection& connection,
                                                 std::span<const ShardRoot> roots) {
  std::vector<uint32_t> pages;
  for (uint32_t height = kMaxListingHeight; height > 0; --height) {
    for (const ListedSlot& slot : TRY(load_slots(connection, std::exchange(pages, {}), kHasPage))) {
      pages.push_back(static_cast<uint32_t>(slot.word.value));
    }
    for (const ShardRoot& root : roots) {
      if (root.height > kMaxListingHeight)
        return make_corruption_error("a listing tree has height {}", root.height);
      if (root.height == height) pages.push_back(root.page);
    }
    std::ranges::sort(pages);
    pages.erase(std::ranges::unique(pages).begin(), pages.end());
  }
  return pages;
}

Result<void> scan_leaf_pages(
    ReconnectingConnection& connection, std::span<const uint32_t> leaves, uint64_t flag,
    const std::function<Result<void>(std::vector<ListedSlot> slots)>& visit_slots) {
  const size_t step_size = get_backend_profile(connection.is_remote()).leaves_per_listing_step;
  for (size_t first = 0; first < leaves.size(); first += step_size) {
    const auto pages = leaves.subspan(first, std::min(step_size, leaves.size() - first));
    TRY(visit_slots(TRY(load_slots(connection, pages, flag))));
  }
  return {};
}

Result<CopiedRecords> copy_listed_records(ReconnectingConnection& connection,
                                          std::vector<ListedSlot> slots) {
  CopiedRecords copies;
  for (const ListedSlot& slot : slots) {
    TRY(copies.storage.add_record(connection.get_layout(), slot.word.value));
  }
  const std::vector<PoolOperation> reads = copies.storage.make_reads();
  std::vector<size_t> indices(slots.size());
  std::iota(indices.begin(), indices.end(), 0);
  while (!indices.empty()) indices = TRY(copy_and_reload(connection, indices, reads, slots));
  copies.records.reserve(slots.size());
  for (size_t index = 0; index < slots.size(); ++index) {
    if (slots[index].word.value == 0) continue;
    copies.records.push_back({slots[index], RecordBatch::get_record(reads[index])});
  }
  return copies;
}

}  // namespace poolfs
