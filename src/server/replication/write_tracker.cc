#include "server/replication/write_tracker.h"

#include <algorithm>
#include <bit>

#include "common/bits.h"

namespace poolfs {
namespace {

constexpr uint64_t kTrackedBlockSize = 256;
constexpr uint64_t kMaxTrackedBlockCount = uint64_t{1} << 20;

void for_each_block_sequence(auto& block_sequences, Region region, const auto& visit) {
  const uint64_t end = to_integer(region.offset) + region.size;
  for (uint64_t index = to_integer(region.offset) / kTrackedBlockSize;
       index * kTrackedBlockSize < end; ++index) {
    visit(block_sequences[index & (block_sequences.size() - 1)]);
  }
}

}  // namespace

WriteTracker::WriteTracker(uint64_t memory_size)
    : block_sequences_(std::min(std::bit_ceil(divide_up(memory_size, kTrackedBlockSize)),
                                kMaxTrackedBlockCount)) {}

void WriteTracker::add_write(Region region, uint64_t sequence) {
  writes_.push_back({region, sequence});
  for_each_block_sequence(block_sequences_, region,
                          [sequence](uint64_t& block_sequence) { block_sequence = sequence; });
}

void WriteTracker::discard_writes_through(uint64_t sequence) {
  while (!writes_.empty() && writes_.front().sequence <= sequence) writes_.pop_front();
}

bool WriteTracker::has_write_after(Region region, uint64_t sequence) const {
  uint64_t latest_sequence = 0;
  for_each_block_sequence(block_sequences_, region, [&](uint64_t block_sequence) {
    latest_sequence = std::max(latest_sequence, block_sequence);
  });
  if (latest_sequence <= sequence) return false;
  const auto has_overlap = [region](const Write& write) {
    return std::max(write.region.offset, region.offset) <
           std::min(write.region.offset + write.region.size, region.offset + region.size);
  };
  return std::any_of(std::ranges::upper_bound(writes_, sequence, {}, &Write::sequence),
                     writes_.end(), has_overlap);
}

}  // namespace poolfs
