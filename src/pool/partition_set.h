// The names of partitions. A pool that is not partitioned has only partition 0.
#pragma once

#include <bit>
#include <cstdint>

namespace poolfs {

enum class PartitionIndex : uint32_t {};
inline constexpr uint32_t kMaxPartitionCount = 64;

constexpr uint32_t to_integer(PartitionIndex partition) { return static_cast<uint32_t>(partition); }

// Iterates in ascending order.
struct PartitionSet {
  struct Iterator {
    uint64_t bits;

    PartitionIndex operator*() const { return PartitionIndex(std::countr_zero(bits)); }
    void operator++() { bits &= bits - 1; }
    bool operator==(const Iterator&) const = default;
  };

  uint64_t bits = 0;

  static constexpr PartitionSet make(PartitionIndex partition) {
    return {uint64_t{1} << to_integer(partition)};
  }
  static constexpr PartitionSet make_range(uint32_t count) {
    return {count == kMaxPartitionCount ? UINT64_MAX : (uint64_t{1} << count) - 1};
  }

  void insert(PartitionIndex partition) { bits |= make(partition).bits; }
  bool contains(PartitionIndex partition) const { return (bits & make(partition).bits) != 0; }
  bool empty() const { return bits == 0; }
  uint32_t size() const { return std::popcount(bits); }
  Iterator begin() const { return {bits}; }
  static Iterator end() { return {0}; }

  PartitionSet operator|(PartitionSet other) const { return {bits | other.bits}; }
  PartitionSet operator-(PartitionSet other) const { return {bits & ~other.bits}; }
  bool operator==(const PartitionSet&) const = default;
};

}  // namespace poolfs
