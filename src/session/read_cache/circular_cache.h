#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

namespace poolfs {

// A map of byte strings in a fixed amount of memory: a circular log of entries, and a
// set-associative index of their positions. It may drop any entry, and drops the least recently
// used first. Not thread-safe.
class CircularCache {
 public:
  // `entry_count` is a power of two, and at least 4. The log has `mean_entry_size` bytes for each,
  // a power of two. No entry may be larger than an eighth of the log.
  CircularCache(size_t entry_count, size_t mean_entry_size)
      : sets_(entry_count / kWayCount),
        log_size_(entry_count * mean_entry_size),
        log_(std::make_unique_for_overwrite<std::byte[]>(log_size_)) {}

  // A span from find_value() or allocate_value() is valid until the next call on this cache.
  std::optional<std::span<const std::byte>> find_value(std::span<const std::byte> key);
  // Replaces any value of `key` by `size` bytes, which the caller must fill.
  std::span<std::byte> allocate_value(std::span<const std::byte> key, size_t size);

 private:
  static constexpr size_t kWayCount = 4;

  // The log holds the key at `position`, and then the value.
  struct Entry {
    uint64_t position = 0;
    uint16_t hash_tag = 0;
    uint16_t key_size = 0;
    uint32_t value_size = 0;
  };

  uint64_t get_age(const Entry& entry) const { return end_position_ - entry.position; }
  std::byte* get_key(const Entry& entry) { return &log_[entry.position & (log_size_ - 1)]; }
  std::span<std::byte> get_value(const Entry& entry) {
    return {get_key(entry) + entry.key_size, entry.value_size};
  }
  Entry* find_entry(std::span<const std::byte> key, uint64_t hash);
  void assign_position(Entry& entry);

  std::vector<std::array<Entry, kWayCount>> sets_;
  size_t log_size_;
  std::unique_ptr<std::byte[]> log_;  // Takes memory only as it is written.
  // Counts all bytes ever appended. An entry more than `log_size_` behind it has been overwritten.
  // The initial value makes that true for an empty entry, whose position is 0.
  uint64_t end_position_ = 2 * log_size_;
};

}  // namespace poolfs
