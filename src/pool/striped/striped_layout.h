// Where the bytes of a striped pool are. Its last region is divided into stripes, which the data
// members hold in rotation. Member 0 holds everything before that region, at unchanged offsets:
//
//   member 0:  superblock page | other unstriped bytes | stripes, if any | version words | trailer
//   others:    superblock page | stripes | version words | trailer
#pragma once

#include "pool/pool.h"

namespace poolfs {

inline constexpr uint32_t kMaxMemberCount = 64;
inline constexpr uint64_t kMemberHeaderSize = 4096;
inline constexpr PoolOffset kMemberLabelOffset{232};

// The part of a stripe from some logical offset to the stripe's end.
struct StripePiece {
  uint32_t member_index = 0;
  Region region;              // In the member.
  PoolOffset version_word{};  // Of the stripe, in the member.
};

// Equal in all members of a pool, and zero in a pool with one member. A partitioned pool has a
// `stripe_size` of 0, and its `region` is the whole file of a member.
struct StripeGeometry {
  uint64_t pool_id = 0;
  Region region;  // The logical offsets that are striped.
  uint32_t stripe_size = 0;
  uint16_t member_count = 0;
  uint16_t first_data_member = 0;  // 1 if member 0 holds no stripes.

  bool operator==(const StripeGeometry&) const = default;
  // The other functions require this.
  bool is_valid() const;

  bool is_partitioned() const { return member_count != 0 && stripe_size == 0; }
  uint64_t get_member_size(uint32_t member_index) const;

  // These require a striped pool.
  uint32_t get_data_member_count() const { return member_count - first_data_member; }
  uint64_t get_pool_size() const { return to_integer(region.offset) + region.size; }
  // The bytes of a member that hold its stripes.
  Region get_member_stripes(uint32_t member_index) const;
  // The bytes before `region` count as one stripe of member 0, without a version word.
  StripePiece locate_offset(PoolOffset offset) const;
};

// At kMemberLabelOffset of each member, inside its superblock.
struct MemberLabel {
  StripeGeometry geometry;
  uint32_t member_index = 0;
  uint32_t reserved = 0;

  bool is_valid() const { return geometry.is_valid() && member_index < geometry.member_count; }
  // See pool/integrity/dirty_flag.h.
  PoolOffset get_trailer() const {
    return PoolOffset{geometry.get_member_size(member_index) - sizeof(Word)};
  }
};
static_assert(sizeof(MemberLabel) == 40 && offsetof(MemberLabel, member_index) == 32);

}  // namespace poolfs
