#include "format/superblock.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <functional>

#include "format/level_word.h"

namespace poolfs {
namespace {

// Reads without a PoolContext, which needs the layout that the superblock defines.
class SuperblockReader final : public PoolReader {
 public:
  explicit SuperblockReader(Pool& pool) : pool_connection_(pool.create_connection(0)) {}

  Result<void> read_bytes(PoolOffset offset, std::span<std::byte> output) override {
    auto read = PoolOperation::make_read(offset, output);
    while (true) {
      auto result = pool_connection_->execute({&read, 1}, {});
      if (result) return {};
      if (result.error().code != ECONNRESET) return tl::make_unexpected(result.error());
      TRY(pool_connection_->reconnect_partitions(PartitionSet::make(PartitionIndex{0}), {}));
    }
  }

 private:
  std::unique_ptr<PoolConnection> pool_connection_;
};

// A member's file ends with a page for its trailer.
MemberGeometry make_partition_label(const Layout& layout) {
  return {.pool_id = layout.get_geometry().hash_seed,
          .region = {.size = layout.get_partition_map().member_size + kMemberHeaderSize},
          .member_count = static_cast<uint16_t>(layout.get_partition_count())};
}

Result<void> check_label(const Superblock& superblock, const Layout& layout) {
  const MemberLabel& label = superblock.label;
  if (!superblock.is_partitioned() ||
      (label.is_valid() && label.geometry == make_partition_label(layout))) {
    return {};
  }
  return make_error(EINVAL, "member {} of {} does not fit the {} partitions", label.member_index,
                    label.geometry.member_count, layout.get_partition_count());
}

Result<void> check_active_level(const Pool& pool, PoolReader& reader, const Layout& layout) {
  uint64_t value = 0;
  TRY(reader.read_bytes(LevelWord::get_address(layout), get_writable_bytes(value)));
  if (layout.is_partitioned() && value == LevelWord::kUnformattedValue) {
    return make_error(
        EAGAIN,
        "{}: the pool is not formatted yet; `poolfs serve --size` on the first machine "
        "does that once all machines run",
        pool.get_location());
  }
  return LevelWord::decode(value).check_support(pool.get_location(), get_highest_level());
}

}  // namespace

uint64_t compute_superblock_checksum(Superblock superblock) {
  if (superblock.upgrade_state != UpgradeState::kComplete) superblock.version1_fields = {};
  superblock.upgrade_state = UpgradeState::kComplete;
  return XXH3_64bits(&superblock, offsetof(Superblock, checksum));
}

bool has_valid_checksum(Superblock superblock) {
  const uint64_t features = superblock.features;
  // A pool can get each of these two before or after kImageChecksumFileFeature.
  for (const uint64_t late_features : {uint64_t{0}, kMountMarkFeature, kAttachedImageFeature,
                                       kMountMarkFeature | kAttachedImageFeature}) {
    if ((features & late_features) != late_features) continue;
    superblock.features = features & ~late_features;
    for (const uint64_t feature :
         {uint64_t{0}, kImageChecksumFileFeature, kPathGuardFeature, kExtendedRecordsFeature}) {
      if ((superblock.features & feature) == feature) superblock.features &= ~feature;
      if (superblock.checksum == compute_superblock_checksum(superblock)) return true;
    }
  }
  return false;
}

Superblock encode_superblock(const Geometry& geometry) {
  Superblock superblock{.magic = kMagic,
                        .format_version = kFormatVersion,
                        .geometry = geometry,
                        .features = kHostFeatures};
  superblock.checksum = compute_superblock_checksum(superblock);
  return superblock;
}

Result<Superblock> plan_superblock(uint64_t pool_size, const FormatOptions& options,
                                   uint64_t hash_seed) {
  PartitionGeometry partitions;
  Geometry geometry =
      TRY(options.partition_count == 1 ? plan_geometry(pool_size, options)
                                       : plan_partitioned_geometry(pool_size, options, partitions));
  geometry.hash_seed = hash_seed;
  Superblock superblock = encode_superblock(geometry);
  if (options.has_checksums) superblock.features |= kChecksumFeature;
  if (options.partition_count > 1) superblock.features |= kPartitionFeature;
  superblock.partitions = partitions;
  if (superblock.is_partitioned())
    superblock.label.geometry = make_partition_label(TRY(superblock.compute_layout()));
  return make_member_superblock(superblock, 0);
}

Superblock make_member_superblock(Superblock superblock, uint32_t member_index) {
  superblock.label.member_index = member_index;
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
  // The copy can have the old features and the new checksum, if a host has just changed both.
  if (superblock.format_version == kFormatVersion && !has_valid_checksum(superblock))
    TRY(reader.read_bytes(PoolOffset{0}, get_writable_bytes(superblock)));
  return superblock;
}

Result<Layout> decode_superblock(const Pool& pool, const Superblock& superblock) {
  const std::string& location = pool.get_location();
  if (superblock.format_version != kFormatVersion ||
      superblock.upgrade_state > UpgradeState::kCommitted || !has_valid_checksum(superblock)) {
    return make_corruption_error("{}: the superblock is corrupt (checksum mismatch)", location);
  }
  if (const uint64_t unknown_features = superblock.features & ~kSupportedFeatures) {
    return make_error(EINVAL,
                      "{}: the pool uses the unsupported feature bits {:#x}; upgrade poolfs",
                      location, unknown_features);
  }
  if (superblock.label.geometry.is_striped()) return make_striped_pool_error(location);
  auto layout = superblock.compute_layout();
  if (const auto result = layout.and_then(std::bind_front(check_label, superblock)); !result) {
    return make_corruption_error("{}: the superblock is corrupt: {}", location,
                                 result.error().message);
  }
  if (pool.get_member_count() == 1 && superblock.get_file_size() > pool.get_size()) {
    return make_corruption_error("{}: the pool is truncated: it has {} of its {} bytes", location,
                                 pool.get_size(), superblock.get_file_size());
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
  if (layout && superblock.is_partitioned() && pool.get_member_count() == 1) {
    return make_error(EINVAL,
                      "{}: is only member {} of a pool on {} servers; list them all, as in "
                      "tcp://HOST0:PORT,HOST1:PORT",
                      location, superblock.label.member_index,
                      superblock.label.geometry.member_count);
  }
  if (layout) TRY(check_active_level(pool, reader, *layout));
  return layout;
}

Result<Superblock> fetch_unchecked_superblock(Pool& pool) {
  SuperblockReader reader(pool);
  return read_unchecked_superblock(pool, reader);
}

Result<Layout> fetch_layout(Pool& pool) {
  SuperblockReader reader(pool);
  return read_superblock(pool, reader);
}

}  // namespace poolfs
