#include "session/read_cache/circular_cache.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>

#include "common/bits.h"

namespace poolfs {
namespace {

uint64_t hash_bytes(std::span<const std::byte> key) { return XXH3_64bits(key.data(), key.size()); }

uint16_t get_hash_tag(uint64_t hash) { return static_cast<uint16_t>(hash >> 48); }

auto& select_set(auto& sets, uint64_t hash) { return sets[hash & (sets.size() - 1)]; }

// A set is ordered from its most to its least recently used entry.
auto* move_to_front(auto& set, auto& entry) {
  std::rotate(set.data(), &entry, &entry + 1);
  return set.data();
}

}  // namespace

std::optional<std::span<const std::byte>> CircularCache::find_value(
    std::span<const std::byte> key) {
  Entry* entry = find_entry(key, hash_bytes(key));
  if (entry == nullptr) return std::nullopt;
  if (get_age(*entry) > log_size_ / 2) {
    const std::byte* source = get_key(*entry);
    assign_position(*entry);
    std::memmove(get_key(*entry), source, entry->key_size + entry->value_size);
  }
  return get_value(*entry);
}

std::span<std::byte> CircularCache::allocate_value(std::span<const std::byte> key, size_t size) {
  const uint64_t hash = hash_bytes(key);
  Entry* entry = find_entry(key, hash);
  if (entry == nullptr) {
    auto& set = select_set(sets_, hash);
    // The first entry that is empty or has been overwritten, or else the least recently used.
    entry = move_to_front(
        set, *std::find_if(set.begin(), set.end() - 1,
                           [this](const Entry& other) { return get_age(other) > log_size_; }));
  } else if (entry->value_size == size && get_age(*entry) <= log_size_ / 2) {
    return get_value(*entry);
  }
  *entry = {.hash_tag = get_hash_tag(hash),
            .key_size = static_cast<uint16_t>(key.size()),
            .value_size = static_cast<uint32_t>(size)};
  assign_position(*entry);
  copy_bytes(key, {get_key(*entry), key.size()});
  return get_value(*entry);
}

CircularCache::Entry* CircularCache::find_entry(std::span<const std::byte> key, uint64_t hash) {
  auto& set = select_set(sets_, hash);
  for (Entry& entry : set) {
    if (entry.hash_tag == get_hash_tag(hash) && entry.key_size == key.size() &&
        get_age(entry) <= log_size_ && std::memcmp(get_key(entry), key.data(), key.size()) == 0) {
      return move_to_front(set, entry);
    }
  }
  return nullptr;
}

// An entry is contiguous, so it skips the end of the log if it does not fit there.
void CircularCache::assign_position(Entry& entry) {
  const size_t size = entry.key_size + entry.value_size;
  const size_t remaining_size = log_size_ - (end_position_ & (log_size_ - 1));
  entry.position = end_position_ + (size > remaining_size ? remaining_size : 0);
  end_position_ = entry.position + size;
}

}  // namespace poolfs
