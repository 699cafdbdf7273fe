#include "session/read_cache/word_cache.h"

namespace poolfs {
namespace {

constexpr uint64_t kEntryMask = 63;

uint64_t get_line_address(PoolOffset address) { return to_integer(address) & ~kEntryMask; }
size_t get_word_index(PoolOffset address) {
  return (to_integer(address) & kEntryMask) / sizeof(Word);
}
uint64_t get_presence_bit(PoolOffset address) { return uint64_t{1} << get_word_index(address); }

}  // namespace

// Each load of a key or word acquires, and each store releases. So a reader that has seen any store
// of a change also sees the odd sequence number that preceded it.
std::optional<uint32_t> WordCache::Set::find_way(PoolOffset address) const {
  static_assert(kEntryMask == kEntrySize - 1);
  for (uint32_t way = 0; way < kWayCount; ++way) {
    if ((keys[way].load(std::memory_order_acquire) & ~kEntryMask) == get_line_address(address))
      return way;
  }
  return std::nullopt;
}

std::optional<Word> WordCache::Set::load_word(PoolOffset address) {
  const std::optional<uint32_t> way = find_way(address);
  if (!way || (keys[*way].load(std::memory_order_acquire) & get_presence_bit(address)) == 0)
    return std::nullopt;
  record_use(*way);
  const AtomicWord& word = lines[*way][get_word_index(address)];
  return Word{word.value.load(std::memory_order_acquire), word.tag.load(std::memory_order_acquire)};
}

// The order only selects a victim, so its accesses are relaxed.
void WordCache::Set::record_use(uint32_t way) {
  const uint64_t order = use_order.load(std::memory_order_relaxed);
  unsigned shift = 0;
  while ((order >> shift & 0xff) != way) shift += 8;
  if (shift == 0) return;
  const uint64_t more_recent = order & make_mask(shift);
  const uint64_t less_recent = order & ~make_mask(shift + 8);
  use_order.store(static_cast<uint32_t>(less_recent | more_recent << 8 | way),
                  std::memory_order_relaxed);
}

WordCache::Set& WordCache::get_set(PoolOffset address) {
  // Fibonacci hashing, since the addresses of buckets and pages have equal low bits.
  const uint64_t hash = to_integer(address) / kEntrySize * 0x9e3779b97f4a7c15;
  return sets_[(hash >> 32) * sets_.size() >> 32];
}

std::optional<Word> WordCache::find(PoolOffset address) {
  Set& set = get_set(address);
  const uint64_t sequence = set.sequence.load(std::memory_order_acquire);
  const std::optional<Word> word = set.load_word(address);
  if (sequence % 2 == 0 && set.sequence.load(std::memory_order_relaxed) == sequence) return word;
  const std::scoped_lock lock(get_mutex(set));
  return set.load_word(address);
}

void WordCache::insert(PoolOffset address, const Word& word) {
  if (find(address) != word) store_word(address, word);
}

void WordCache::erase(PoolOffset address) {
  if (find(address)) store_word(address, std::nullopt);
}

void WordCache::store_word(PoolOffset address, const std::optional<Word>& word) {
  Set& set = get_set(address);
  const std::scoped_lock lock(get_mutex(set));
  const std::optional<uint32_t> present_way = set.find_way(address);
  const uint32_t way =
      present_way.value_or(set.use_order.load(std::memory_order_relaxed) >> 8 * (kWayCount - 1));
  const uint64_t key =
      present_way ? set.keys[way].load(std::memory_order_relaxed) : get_line_address(address);
  const uint64_t sequence = set.sequence.load(std::memory_order_relaxed);
  set.sequence.store(sequence + 1, std::memory_order_relaxed);
  set.keys[way].store(word ? key | get_presence_bit(address) : key & ~get_presence_bit(address),
                      std::memory_order_release);
  AtomicWord& stored_word = set.lines[way][get_word_index(address)];
  stored_word.value.store(word.value_or(Word{}).value, std::memory_order_release);
  stored_word.tag.store(word.value_or(Word{}).tag, std::memory_order_release);
  set.sequence.store(sequence + 2, std::memory_order_release);
  set.record_use(way);
}

}  // namespace poolfs
