#include "fs/state/orphan_slots.h"

#include <algorithm>

#include "txn/protocol.h"

namespace poolfs {
namespace {

constexpr uint64_t kWordsPerScanBatch = 65536;

}  // namespace

Result<std::vector<SlotIndex>> scan_reclaim_bitmap(ReconnectingConnection& connection,
                                                   uint64_t first_word, uint64_t word_count) {
  const Layout& layout = connection.get_layout();
  const uint64_t end_word = std::min(first_word + word_count, layout.get_reclaim_word_count());
  std::vector<SlotIndex> slots;
  std::vector<Word> words;
  for (uint64_t start = first_word; start < end_word; start += kWordsPerScanBatch) {
    words.resize(std::min(end_word - start, kWordsPerScanBatch));
    TRY(load_words(connection, layout.get_reclaim_word(start), words));
    for (size_t index = 0; index < words.size(); ++index) {
      for (uint64_t bits = words[index].value; bits != 0; bits &= bits - 1) {
        const uint64_t slot = (start + index) * kSlotsPerReclaimWord + std::countr_zero(bits);
        if (slot < layout.get_table_word_count()) slots.push_back(SlotIndex{slot});
      }
    }
  }
  return slots;
}

Result<std::vector<SlotWord>> load_used_slots(ReconnectingConnection& connection,
                                              std::span<const SlotIndex> slots) {
  std::vector<SlotWord> words(slots.size());
  std::vector<PoolOperation> loads;
  loads.reserve(slots.size());
  for (size_t index = 0; index < slots.size(); ++index) {
    words[index].slot = slots[index];
    loads.push_back(PoolOperation::make_load(connection.get_layout().get_slot(slots[index]),
                                             {&words[index].word, 1}));
  }
  TRY(load_batch(connection, loads));
  std::erase_if(words, [](const SlotWord& slot) { return slot.word.value == 0; });
  std::ranges::sort(words, {}, &SlotWord::slot);
  words.erase(std::ranges::unique(words, {}, &SlotWord::slot).begin(), words.end());
  return words;
}

}  // namespace poolfs
