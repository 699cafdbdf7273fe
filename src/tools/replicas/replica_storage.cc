#include "tools/replicas/replica_storage.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "admin/mkfs/new_pool_file.h"
#include "admin/pool_member.h"
#include "pool/integrity/dirty_flag.h"
#include "pool/protocol/handshake.h"

namespace poolfs {
namespace {

// A higher number is damage, and not a format of the future.
constexpr uint32_t kMaxPlausibleVersion = 100;

Result<PoolOffset> get_trailer_offset(const Superblock& superblock) {
  return superblock.is_striped() ? superblock.label.get_trailer()
                                 : TRY(superblock.compute_layout()).get_end();
}

// Returns null if there is no file, or it has no bytes.
Result<std::shared_ptr<MappedPool>> map_existing_file(const std::filesystem::path& path) {
  std::error_code error;
  if (!exists(TRY(resolve_pool_path(path)), error) || file_size(path, error) == 0) return nullptr;
  return MappedPool::open_path(path);
}

Superblock copy_superblock(const MappedPool& pool) {
  Superblock superblock;
  const std::span<std::byte> bytes = get_writable_bytes(superblock);
  pool.get_memory().try_read({}, bytes.first(std::min<size_t>(bytes.size(), pool.get_size())));
  return superblock;
}

bool has_zero_header(const MappedPool& pool) {
  return std::ranges::all_of(
      pool.get_mapped_bytes().first(std::min<size_t>(pool.get_size(), kSuperblockSize)),
      [](std::byte byte) { return byte == std::byte{0}; });
}

// The record comes first, and reset_dirty_flag() writes it to storage before the file stops
// counting as damaged (rule 13 of docs/replication.md).
Result<void> write_header(const MappedPool& pool, const Superblock& superblock) {
  store_replica_record(pool.get_memory(),
                       {.state = FileState::kIncomplete, .replica_id = generate_random_id()});
  constexpr Word kRefusedMark{.value = 1};
  std::array batch = {PoolOperation::make_store(kDirtyFlagOffset, kRefusedMark),
                      PoolOperation::make_write({}, get_bytes(superblock))};
  TRY(pool.get_memory().execute(batch));
  return reset_dirty_flag(pool, TRY(get_trailer_offset(superblock)), generate_random_id());
}

Result<void> check_overwritable(const MappedPool& pool, const Superblock& superblock,
                                uint64_t file_size) {
  TRY(check_unused(pool));
  const Superblock old_superblock = copy_superblock(pool);
  if (old_superblock.geometry.hash_seed == superblock.geometry.hash_seed) return {};
  if (pool.get_size() != file_size) {
    return make_error(EEXIST,
                      "{}: has a size of {} bytes, but the member has {}; remove the file, or give "
                      "another path",
                      pool.get_location(), pool.get_size(), file_size);
  }
  // The size of a striped pool's member is no round number that another file could have.
  if (superblock.is_striped() || old_superblock.magic == kMagic || has_zero_header(pool)) return {};
  return make_error(EEXIST, "{}: not a poolfs pool; remove the file, or give another path",
                    pool.get_location());
}

}  // namespace

MemberIdentity make_member_identity(const Superblock& superblock, uint64_t file_size) {
  return {.pool_id = superblock.geometry.hash_seed,
          .file_size = file_size,
          .member_index = superblock.label.member_index,
          .member_count = std::max<uint32_t>(superblock.label.geometry.member_count, 1)};
}

Result<StoredReplica> open_replica_file(const std::filesystem::path& path) {
  const std::shared_ptr<MappedPool> pool = TRY(map_existing_file(path));
  StoredReplica replica;
  if (!pool || has_zero_header(*pool)) return replica;
  const Superblock superblock = copy_superblock(*pool);
  const bool has_checksum = has_valid_checksum(superblock);
  const bool has_other_version = superblock.magic == kMagic && superblock.format_version != 0 &&
                                 superblock.format_version != kFormatVersion &&
                                 superblock.format_version <= kMaxPlausibleVersion;
  if (has_other_version || (has_checksum && (superblock.needs_upgrade() ||
                                             (superblock.features & ~kSupportedFeatures) != 0))) {
    TRY(attach_pool(pool, get_system_environment()));  // Fails, and names the cause.
  }
  if (has_checksum) {
    replica.file.identity =
        make_member_identity(superblock, std::max(pool->get_size(), superblock.get_file_size()));
  }
  Result<void> check = decode_superblock(*pool, superblock).and_then([&](const Layout&) {
    return check_dirty_flag(*pool);
  });
  if (check && load_replica_record(pool->get_memory()).state > FileState::kSole) {
    check = make_error(EIO, "{}: the replica record is corrupt", path.string());
  }
  if (!check) {
    const std::string& message = check.error().message;
    spdlog::warn("{}; it waits for a copy from its peer", message.substr(0, message.find("; ")));
    replica.file.is_damaged = true;
    return replica;
  }
  replica.pool = pool;
  replica.file.memory = pool->get_memory();
  replica.file.local_regions = {
      {kProcessSlotsOffset, kProcessSlotCount * sizeof(uint32_t)},
      {kDirtyFlagOffset, to_integer(kBatchHistoryOffset) - to_integer(kDirtyFlagOffset)},
      {TRY(get_trailer_offset(superblock)), sizeof(Word)}};
  return replica;
}

Result<void> prepare_replica_file(const std::filesystem::path& path, const Superblock& superblock,
                                  uint64_t file_size) {
  const std::shared_ptr<MappedPool> pool = TRY(map_existing_file(path));
  if (!pool) {
    const NewPoolFile file = TRY(NewPoolFile::create(TRY(resolve_pool_path(path)), false));
    TRY(write_header(*TRY(file.allocate_pool(file_size)), superblock));
    return file.publish_file();
  }
  TRY(check_overwritable(*pool, superblock, file_size));
  const int descriptor = pool->get_file().get();
  const auto size = static_cast<off_t>(file_size);
  // Until the header is written, a truncated file must keep counting as damaged.
  store_replica_record(pool->get_memory(), {.state = FileState::kDamaged});
  if (ftruncate(descriptor, size) != 0 || fallocate(descriptor, 0, 0, size) != 0) {
    return make_system_error(fmt::format("{}: cannot allocate {} bytes", path.string(), size));
  }
  return write_header(*TRY(MappedPool::open_path(path)), superblock);
}

}  // namespace poolfs
