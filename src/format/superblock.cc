#include "format/superblock.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace poolfs {

uint64_t compute_superblock_checksum(Superblock superblock) {
  if (superblock.upgrade_state != UpgradeState::kComplete) superblock.version1_fields = {};
  superblock.upgrade_state = UpgradeState::kComplete;
  return XXH3_64bits(&superblock, offsetof(Superblock, checksum));
}

Superblock encode_superblock(const Geometry& geometry) {
  Superblock superblock{.magic = kMagic, .format_version = kFormatVersion, .geometry = geometry};
  superblock.checksum = compute_superblock_checksum(superblock);
  return superblock;
}

Result<Superblock> read_unchecked_superblock(const Pool& pool, PoolReader& reader) {
  const std::string& location = pool.get_location();
  if (pool.get_size() < sizeof(Superblock)) {
    return make_error(EINVAL, "{}: not a poolfs pool, or truncated: it has only {} bytes", location,
                      pool.get_size());
  }
  Superblock superblock;
  TRY(reader.read_bytes(PoolOffset{0}, get_writable_bytes(superblock)));
  if (superblock.magic != kMagic) {
    return make_error(EINVAL, "{}: not a poolfs pool (wrong magic number); create one with mkfs",
                      location);
  }
  if (superblock.format_version > kFormatVersion) {
    return make_error(EINVAL,
                      "{}: format version {} is newer than supported version {}; upgrade poolfs",
                      location, superblock.format_version, kFormatVersion);
  }
  return superblock;
}

Result<Layout> decode_superblock(const Pool& pool, const Superblock& superblock) {
  const std::string& location = pool.get_location();
  if (superblock.format_version != kFormatVersion ||
      superblock.upgrade_state > UpgradeState::kCommitted ||
      superblock.checksum != compute_superblock_checksum(superblock)) {
    return make_error(EIO, "{}: the superblock is corrupt (checksum mismatch)", location);
  }
  if (const uint64_t unknown_features = superblock.features & ~kSupportedFeatures) {
    return make_error(EINVAL,
                      "{}: the pool uses the unsupported feature bits {:#x}; upgrade poolfs",
                      location, unknown_features);
  }
  if (superblock.geometry.pool_size > pool.get_size()) {
    return make_error(EIO, "{}: the pool is truncated: it has {} of its {} bytes", location,
                      pool.get_size(), superblock.geometry.pool_size);
  }
  auto layout = Layout::compute(superblock.geometry);
  if (!layout) {
    return make_error(EIO, "{}: the superblock is corrupt: {}", location, layout.error().message);
  }
  return layout;
}

Result<Layout> read_superblock(const Pool& pool, PoolReader& reader) {
  const std::string& location = pool.get_location();
  const Superblock superblock = TRY(read_unchecked_superblock(pool, reader));
  if (superblock.format_version != 0 && superblock.format_version < kFormatVersion) {
    return make_error(EINVAL,
                      "{}: format version {} is older than supported version {}; unmount the pool "
                      "on every host, stop its server, and run `poolfs upgrade` on it",
                      location, superblock.format_version, kFormatVersion);
  }
  auto layout = decode_superblock(pool, superblock);
  if (layout && superblock.upgrade_state != UpgradeState::kComplete) {
    return make_error(EINVAL,
                      "{}: the upgrade to format version {} is incomplete; run `poolfs upgrade` "
                      "again",
                      location, kFormatVersion);
  }
  return layout;
}

}  // namespace poolfs
