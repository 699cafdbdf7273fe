#include "alloc/reservation_check.h"

#include <algorithm>

namespace poolfs {
namespace {

// The most that can be checked without codes: the bitmap must show the units as allocated.
Result<bool> is_allocated(ReconnectingConnection& connection, const Reservation& units) {
  const PoolOffset address =
      connection.get_layout().get_bitmap_word(units.heap, units.bitmap_index);
  return (TRY(load_word(connection, address)).value & units.mask) == units.mask;
}

}  // namespace

Result<bool> check_reservation(ReconnectingConnection& connection, std::span<const Word> words,
                               TransactionId latest_transaction_id) {
  const WorkerIndex worker = get_transaction_worker(latest_transaction_id);
  const bool has_codes = std::ranges::any_of(
      words, [](const Word& word) { return remove_check_code(word.value) != word.value; });
  // A stray copy of another slot has a valid code. It shows as a duplicate, since a worker has at
  // most one slot for each bitmap word.
  std::vector<uint64_t> bitmap_words;
  for (size_t slot = 0; slot < words.size(); ++slot) {
    const Word& word = words[slot];
    if (get_transaction_worker(get_transaction_id(word)) == worker &&
        get_transaction_id(word) > latest_transaction_id) {
      return make_corruption_error("the status word of worker {} is older than its reservation {}",
                                   static_cast<uint32_t>(worker), slot);
    }
    if (word.value == 0) continue;
    const auto units = Reservation::decode(word.value);
    const uint64_t bitmap_word = units.encode() >> kUnitsPerBitmapWord;
    // A used slot with tag 0 is damaged: only a transaction fills a slot, and it leaves its ID in
    // the tag.
    const bool is_valid =
        units.mask != 0 && word.tag != 0 &&
        units.bitmap_index < connection.get_layout().get_bitmap_word_count(units.heap) &&
        std::ranges::find(bitmap_words, bitmap_word) == bitmap_words.end() &&
        (has_codes ? word.value == add_check_code(units.encode())
                   : TRY(is_allocated(connection, units)));
    if (!is_valid) {
      return make_corruption_error("reservation {} of worker {} has the invalid value {:#x}", slot,
                                   static_cast<uint32_t>(worker), word.value);
    }
    bitmap_words.push_back(bitmap_word);
  }
  return has_codes || bitmap_words.empty();
}

}  // namespace poolfs
