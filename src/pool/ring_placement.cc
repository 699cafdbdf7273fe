#include "pool/ring_placement.h"

namespace poolfs {

std::vector<MemberPlacement> compute_ring_placement(size_t machine_count, size_t partition_count) {
  // In a ring of this many machines, every released version has the backups on preceding machines.
  constexpr size_t kMinReversedRingSize = 6;
  std::vector<MemberPlacement> members;
  for (size_t partition = 0; partition < partition_count; ++partition) {
    const auto round = static_cast<uint32_t>(partition / machine_count);
    const size_t index = partition % machine_count;
    size_t distance = 1 + round % (machine_count - 1);
    if (machine_count >= kMinReversedRingSize) distance = machine_count - distance;
    members.push_back({{{index, 2 * round}, {(index + distance) % machine_count, 2 * round + 1}}});
  }
  return members;
}

}  // namespace poolfs
