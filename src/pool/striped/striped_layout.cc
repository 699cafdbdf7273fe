#include "pool/striped/striped_layout.h"

#include "common/bits.h"

namespace poolfs {

bool StripeGeometry::is_valid() const {
  constexpr uint64_t kMaxSize = uint64_t{1} << 56;  // Sums of such sizes cannot overflow.
  const auto is_page_count = [](uint64_t size) {
    return size != 0 && size <= kMaxSize && size % kMemberHeaderSize == 0;
  };
  return member_count >= 2 && member_count <= kMaxMemberCount && first_data_member <= 1 &&
         is_page_count(region.size) &&
         (is_partitioned() ||
          (is_page_count(stripe_size) && is_page_count(to_integer(region.offset))));
}

uint64_t StripeGeometry::get_member_size(uint32_t member_index) const {
  if (is_partitioned()) return region.size;
  const Region stripes = get_member_stripes(member_index);
  return to_integer(stripes.offset) + stripes.size +
         round_up((stripes.size / stripe_size + 1) * sizeof(Word), kMemberHeaderSize);
}

Region StripeGeometry::get_member_stripes(uint32_t member_index) const {
  if (member_index < first_data_member) return {region.offset, 0};
  return {member_index == 0 ? region.offset : PoolOffset{kMemberHeaderSize},
          divide_up(region.size, uint64_t{stripe_size} * get_data_member_count()) * stripe_size};
}

StripePiece StripeGeometry::locate_offset(PoolOffset offset) const {
  if (offset < region.offset)
    return {.region = {offset, to_integer(region.offset) - to_integer(offset)}};
  const uint64_t region_offset = to_integer(offset) - to_integer(region.offset);
  const uint64_t stripe_index = region_offset / stripe_size;
  const uint64_t stripe_offset = region_offset % stripe_size;
  const auto member_index =
      static_cast<uint32_t>(first_data_member + stripe_index % get_data_member_count());
  const uint64_t row_index = stripe_index / get_data_member_count();
  const Region stripes = get_member_stripes(member_index);
  return {.member_index = member_index,
          .region = {stripes.offset + row_index * stripe_size + stripe_offset,
                     stripe_size - stripe_offset},
          .version_word = stripes.offset + stripes.size + row_index * sizeof(Word)};
}

}  // namespace poolfs
