#include "admin/upgrade/upgrade_superblock.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>

namespace poolfs {
namespace {

struct FirstWord {
  std::array<char, 8> magic = kMagic;
  uint32_t format_version = 1;
  UpgradeState upgrade_state = UpgradeState::kComplete;
};

struct Version1Superblock {
  FirstWord first_word;
  Geometry geometry;
  uint64_t checksum = 0;  // XXH3-64 of the preceding bytes.
};
static_assert(sizeof(FirstWord) == offsetof(Superblock, version1_fields) &&
              offsetof(Version1Superblock, checksum) == 112 &&
              sizeof(Version1Superblock) <= offsetof(Superblock, geometry));

constexpr FirstWord make_version2_word(UpgradeState state) {
  return {.format_version = kFormatVersion, .upgrade_state = state};
}

// The fences order the write with the other steps.
Result<void> write_fields(ReconnectingConnection& connection, size_t offset,
                          std::span<const std::byte> bytes) {
  std::array batch = {PoolOperation::make_fence(),
                      PoolOperation::make_write(PoolOffset{offset}, bytes),
                      PoolOperation::make_fence()};
  return connection.execute_private_writes(batch);
}

Result<void> swap_first_word(ReconnectingConnection& connection, const FirstWord& expected,
                             const FirstWord& desired) {
  auto swap = PoolOperation::make_cas(PoolOffset{0}, std::bit_cast<Word>(expected),
                                      std::bit_cast<Word>(desired));
  TRY(connection.execute({&swap, 1}));
  if (swap.observed == swap.expected || swap.observed == swap.desired) return {};
  return make_error(EBUSY, "another `poolfs upgrade` has changed the superblock; run only one");
}

}  // namespace

Result<Layout> decode_any_superblock(const Pool& pool, const Superblock& superblock) {
  const bool is_cancellable = superblock.format_version == kFormatVersion &&
                              superblock.upgrade_state == UpgradeState::kCancellable;
  if (superblock.format_version != 1 && !is_cancellable) return decode_superblock(pool, superblock);
  Version1Superblock version1;
  copy_bytes(get_bytes(superblock).first(sizeof(version1)), get_writable_bytes(version1));
  if (is_cancellable) version1.first_word = {};
  if (version1.checksum != XXH3_64bits(&version1, offsetof(Version1Superblock, checksum))) {
    return make_corruption_error("{}: the format 1 superblock is corrupt (checksum mismatch)",
                                 pool.get_location());
  }
  return decode_superblock(pool, encode_superblock(version1.geometry));
}

Result<void> begin_upgrade(ReconnectingConnection& connection) {
  constexpr size_t kOffset = offsetof(Superblock, geometry);
  const Superblock superblock = encode_superblock(connection.get_layout().get_geometry());
  TRY(write_fields(connection, kOffset, get_bytes(superblock).subspan(kOffset)));
  return swap_first_word(connection, {}, make_version2_word(UpgradeState::kCancellable));
}

Result<void> cancel_upgrade(ReconnectingConnection& connection) {
  return swap_first_word(connection, make_version2_word(UpgradeState::kCancellable), {});
}

Result<void> commit_upgrade(ReconnectingConnection& connection) {
  TRY(swap_first_word(connection, make_version2_word(UpgradeState::kCancellable),
                      make_version2_word(UpgradeState::kCommitted)));
  return write_fields(connection, offsetof(Superblock, version1_fields),
                      Superblock().version1_fields);
}

Result<void> complete_upgrade(ReconnectingConnection& connection) {
  return swap_first_word(connection, make_version2_word(UpgradeState::kCommitted),
                         make_version2_word(UpgradeState::kComplete));
}

}  // namespace poolfs
