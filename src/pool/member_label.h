// Identifies a file as one member of a pool on several servers.
#pragma once

#include "pool/pool.h"

namespace poolfs {

inline constexpr uint32_t kMaxMemberCount = 64;
inline constexpr uint64_t kMemberHeaderSize = 4096;
inline constexpr PoolOffset kMemberLabelOffset{232};

// Equal in all members of a pool, and zero in a pool with one member.
struct MemberGeometry {
  uint64_t pool_id = 0;
  Region region;             // The whole file of a member.
  uint32_t stripe_size = 0;  // Zero, except in a striped pool. See admin/striped_files.h.
  uint16_t member_count = 0;
  uint16_t first_data_member = 0;  // Zero, except in a striped pool.

  bool operator==(const MemberGeometry&) const = default;
  bool is_striped() const { return stripe_size != 0; }
  bool is_partitioned() const { return member_count != 0 && !is_striped(); }
};

// At kMemberLabelOffset of each member, inside its superblock.
struct MemberLabel {
  MemberGeometry geometry;
  uint32_t member_index = 0;
  uint32_t reserved = 0;

  // True for a member of a partitioned pool.
  bool is_valid() const {
    return !geometry.is_striped() && geometry.member_count >= 2 &&
           geometry.member_count <= kMaxMemberCount && member_index < geometry.member_count &&
           geometry.region.size != 0 && geometry.region.size % kMemberHeaderSize == 0;
  }
  uint64_t get_file_size() const { return geometry.region.size; }
  // See pool/integrity/dirty_flag.h.
  PoolOffset get_trailer() const { return PoolOffset{get_file_size() - sizeof(Word)}; }
};
static_assert(sizeof(MemberLabel) == 40 && offsetof(MemberLabel, member_index) == 32);

// The refusal to open a member of a striped pool. It names the conversion.
inline tl::unexpected<Error> make_striped_pool_error(const std::string& location) {
  return make_error(
      EPROTONOSUPPORT,
      "{}: is a member of a striped pool, which this version can only convert. Stop its mounts and "
      "servers, move the files of all members to one machine, create a new pool, and run `poolfs "
      "export --include-sealed --striped FILE... | poolfs import NEW_POOL`; see "
      "docs/operations/upgrades.md",
      location);
}

}  // namespace poolfs
