#include "pool/ring_placement.h"

#include <algorithm>

#include "pool/striped/striped_layout.h"

namespace poolfs {
namespace {

// Each member costs every host three threads and a few sockets.
constexpr size_t kMaxMembersPerMachine = 5;

std::vector<MemberPlacement> place_partitions(size_t machine_count, size_t partition_count) {
  std::vector<MemberPlacement> members;
  for (size_t partition = 0; partition < partition_count; ++partition) {
    const auto round = static_cast<uint32_t>(partition / machine_count);
    const size_t index = partition % machine_count;
    size_t distance = 1 + round % (machine_count - 1);
    if (has_metadata_machines(machine_count)) distance = machine_count - distance;
    members.push_back({{{index, 2 * round}, {(index + distance) % machine_count, 2 * round + 1}}});
  }
  return members;
}

}  // namespace

std::vector<MemberPlacement> compute_ring_placement(size_t machine_count, size_t partition_count) {
  if (partition_count != 0) return place_partitions(machine_count, partition_count);
  std::vector<MemberPlacement> members;
  size_t data_machine_count = machine_count;
  size_t members_per_machine = 1;
  if (has_metadata_machines(machine_count)) {
    members.push_back({{{0, 0}, {machine_count - 1, 1}}});
    data_machine_count -= 2;
    members_per_machine =
        std::clamp<size_t>((kMaxMemberCount - 1) / data_machine_count, 1,
                           std::min(kMaxMembersPerMachine, data_machine_count - 1));
  }
  const size_t first_index = members.size();
  for (uint32_t round = 0; round < members_per_machine; ++round) {
    for (size_t index = 0; index < data_machine_count; ++index) {
      const size_t backup_index = (index + round + 1) % data_machine_count;
      members.push_back(
          {{{first_index + index, 2 * round}, {first_index + backup_index, 2 * round + 1}}});
    }
  }
  return members;
}

}  // namespace poolfs
