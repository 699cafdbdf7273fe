#include "admin/pool_member.h"

#include "format/level_word.h"

namespace poolfs {
namespace {

// Set exactly while the file is a replica.
constexpr uint64_t kReplicaFeatures = kReplicationFeature | kPageSumsFeature;

}  // namespace

std::optional<MemberLabel> read_member_label(Pool& pool) {
  const Result<Superblock> superblock = fetch_unchecked_superblock(pool);
  if (!superblock || !superblock->is_partitioned() || pool.get_member_count() != 1 ||
      !decode_superblock(pool, *superblock)) {
    return std::nullopt;
  }
  return superblock->label;
}

Result<std::unique_ptr<PoolContext>> attach_member(std::shared_ptr<Pool> member,
                                                   Environment& environment) {
  const Layout layout = TRY(decode_superblock(*member, TRY(fetch_unchecked_superblock(*member))));
  return std::make_unique<PoolContext>(std::move(member), layout, environment, true);
}

PoolOffset get_member_offset(const Layout& layout, PoolOffset offset) {
  if (!layout.is_partitioned()) return offset;
  return layout.get_partition_map().locate_offset(offset).value_or(PartitionPiece{}).region.offset;
}

std::filesystem::path get_member_path(const std::filesystem::path& path, uint32_t member_index) {
  return member_index == 0 ? path.string() : path.string() + std::to_string(member_index);
}

Result<void> check_stored_level(const MappedPool& member) {
  Superblock superblock;
  member.get_memory().try_read({}, get_writable_bytes(superblock));
  const Result<Layout> layout = decode_superblock(member, superblock);
  if (!layout || superblock.label.member_index != 0) return {};
  const Word word = TRY(
      member.get_memory().load_word(get_member_offset(*layout, LevelWord::get_address(*layout))));
  return LevelWord::decode(word.value).check_support(member.get_location(), get_highest_level());
}

Result<void> set_replication_feature(const MappedPool& member, bool is_replicated) {
  Superblock superblock;
  member.get_memory().try_read({}, get_writable_bytes(superblock));
  if (!superblock.is_replicated() && !is_replicated) return {};
  const uint64_t features = (superblock.features & ~kReplicaFeatures) | kCheckedReplicaFeature |
                            (is_replicated ? kReplicaFeatures : 0);
  if (superblock.features == features) return {};
  if (!has_valid_checksum(superblock)) {
    return make_corruption_error("{}: the superblock has a wrong checksum", member.get_location());
  }
  superblock.features = features;
  superblock.checksum = compute_superblock_checksum(superblock);
  return member.write_atomically({}, get_bytes(superblock));
}

Result<std::shared_ptr<MappedPool>> initialize_member(const NewPoolFile& file,
                                                      Superblock superblock,
                                                      uint32_t member_index) {
  superblock.features &= ~(kReplicaFeatures | kCheckedReplicaFeature);
  superblock = make_member_superblock(superblock, member_index);
  auto member = TRY(file.allocate_pool(superblock.get_file_size()));
  auto batch = make_trailer_stores(member->get_size(), superblock.label.get_trailer(),
                                   get_system_environment().generate_random());
  batch.push_back(PoolOperation::make_write(PoolOffset{0}, get_bytes(superblock)));
  TRY(member->get_memory().execute(batch));
  return member;
}

Result<void> make_empty_member(const std::filesystem::path& path, const Superblock& superblock,
                               uint32_t member_index, bool should_overwrite) {
  const NewPoolFile file = TRY(NewPoolFile::create(TRY(resolve_pool_path(path)), should_overwrite));
  TRY(initialize_member(file, superblock, member_index));
  return file.publish_file();
}

}  // namespace poolfs
