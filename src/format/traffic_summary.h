// What a host publishes about its latest seconds, for `poolfs top`. Nothing else depends on it.
#pragma once

#include <bit>
#include <span>

#include "format/words.h"

namespace poolfs {

// The upper half of a float, with a relative error of at most 0.4%.
struct ShortFloat {
  uint16_t bits = 0;

  static ShortFloat encode(double value) {
    return {
        static_cast<uint16_t>((std::bit_cast<uint32_t>(static_cast<float>(value)) + 0x8000) >> 16)};
  }
  double decode() const { return std::bit_cast<float>(uint32_t{bits} << 16); }
};

// For a `record` in a host's area, whose first 4 bytes hold the result.
uint32_t compute_host_checksum(std::span<const std::byte> record, uint64_t incarnation);

struct TrafficEntry {
  // The sum of the trees or members that have no entry of their own.
  static constexpr uint16_t kRemainderKey = 0;

  uint16_t key = kRemainderKey;  // The index of a cache tree, or that of a member plus 1.
  ShortFloat requests_per_second;
  ShortFloat bytes_per_second;
  ShortFloat errors_per_second;
  ShortFloat p99_microseconds;
};

// It is stored and read without atomicity. The checksum excludes a torn copy, and the summary of
// an earlier owner of the host record.
struct TrafficSummary {
  static constexpr size_t kMaxEntryCount = 11;

  static PoolOffset get_address(const Layout& layout, HostIndex host) {
    return layout.get_host_info(host) + sizeof(HostInfo);
  }
  uint32_t compute_checksum(uint64_t incarnation) const;
  bool is_valid(uint64_t incarnation) const {
    return size_t{tree_count} + member_count <= kMaxEntryCount &&
           checksum == compute_checksum(incarnation);
  }
  std::span<const TrafficEntry> get_trees() const { return std::span(entries).first(tree_count); }
  std::span<const TrafficEntry> get_members() const {
    return std::span(entries).subspan(tree_count, member_count);
  }

  uint32_t checksum = 0;
  uint16_t sequence = 0;  // Differs from that of the host's previous summary.
  uint8_t tree_count = 0;
  uint8_t member_count = 0;
  TrafficEntry host;
  std::array<TrafficEntry, kMaxEntryCount> entries;  // The trees, and then the members.
};
static_assert(sizeof(TrafficSummary) == 128 && offsetof(TrafficSummary, entries) == 18 &&
              sizeof(HostInfo) + sizeof(TrafficSummary) == kBlockTransferRecordOffset);

}  // namespace poolfs
