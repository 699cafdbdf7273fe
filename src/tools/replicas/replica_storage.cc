#include "tools/replicas/replica_storage.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "admin/mkfs/new_pool_file.h"
#include "admin/pool_member.h"
#include "format/growth.h"
#include "format/level_word.h"
#include "pool/durable/log_file.h"
#include "pool/integrity/dirty_flag.h"
#include "pool/integrity/page_sums_file.h"
#include "pool/mapped/backing_store.h"
#include "pool/partitioned/member_connection.h"
#include "pool/protocol/handshake.h"

namespace poolfs {
namespace {

// A higher number is damage, and not a format of the future.
constexpr uint32_t kMaxPlausibleVersion = 100;

Result<PoolOffset> get_trailer_offset(const Superblock& superblock) {
  return superblock.is_partitioned() ? superblock.label.get_trailer()
                                     : TRY(superblock.compute_layout()).get_end();
}

Region make_region(PoolOffset start, PoolOffset end) {
  return {start, to_integer(end) - to_integer(start)};
}

// The bytes that a growth can add to the file of a partition.
Region get_growth_region(const Layout& layout) {
  const GrowthLayout growth(layout);
  return make_region(PoolOffset{growth.compute_file_size(0)},
                     PoolOffset{growth.compute_file_size(growth.get_max_added_count())});
}

// An unfinished growth has added only zeros. Bytes that another program has appended have no sums.
Result<bool> has_used_blocks_after(const MappedPool& pool, uint64_t initial_size, uint64_t size) {
  if (!TRY(PageSumsFile::may_have_added_sums(pool, initial_size, size))) return false;
  const auto image = make_disk_file(TRY(pool.reopen_file()), pool.get_location());
  std::vector<std::byte> bytes(kBlockSize);
  for (uint64_t offset = size; offset < pool.get_size(); offset += kBlockSize) {
    const off_t data_offset = lseek(pool.get_file().get(), static_cast<off_t>(offset), SEEK_DATA);
    if (data_offset < 0) return errno != ENXIO;
    offset = data_offset;
    if (!image->read_bytes(offset, bytes) ||
        std::ranges::count(bytes, std::byte{}) != std::ssize(bytes))
      return true;
  }
  return false;
}

tl::unexpected<Error> make_truncation_error(const MappedPool& pool, uint64_t size) {
  return make_corruption_error("{}: the pool is truncated: it has {} of its {} bytes",
                               pool.get_location(), pool.get_size(), size);
}

// Maps the file with the size in its size word, and so discards the extension of an unfinished
// growth. A word that omits used blocks is damaged. A file with any other appended bytes stays as
// it is, and cannot grow.
Result<void> enable_growth(MappedPool& pool, const Layout& layout, ReplicaFile& file) {
  const GrowthLayout growth(layout);
  const uint64_t initial_size = growth.compute_file_size(0);
  file.size_word_address = growth.get_member_size_word();
  FileDescriptor server_lock;  // A running server may be extending the file.
  if (pool.get_size() != initial_size) server_lock = TRY(pool.acquire_server_lock());
  uint64_t size = decode_size_word(TRY(read_stored_word(pool, file.size_word_address)))
                      .value_or(pool.get_size());
  if (growth.compute_added_count(size) == 0) {
    if (pool.get_size() != initial_size && growth.compute_added_count(pool.get_size()) == 0)
      return {};
    size = initial_size;
  }
  file.identity.file_size = initial_size;
  if (size > pool.get_size()) return make_truncation_error(pool, size);
  if (growth.compute_added_count(pool.get_size()) != 0 &&
      TRY(has_used_blocks_after(pool, initial_size, size)))
    size = pool.get_size();
  return pool.enable_growth(initial_size, size, initial_size + get_growth_region(layout).size);
}

// The records, the block checksums and the data blocks. See format/checksums.h.
Result<std::vector<Region>> list_host_verified_regions(const Superblock& superblock) {
  const Layout layout = TRY(superblock.compute_layout());
  if (!layout.has_checksums()) return std::vector<Region>();
  if (layout.is_partitioned()) {
    const auto locate = std::bind_front(get_member_offset, std::cref(layout));
    return std::vector{make_region(locate(layout.get_unit(Heap::kRecord, 0)),
                                   locate(layout.get_metadata().offset)),
                       make_region(locate(layout.get_block_checksum(0)),
                                   PoolOffset{layout.get_partition_map().member_size}),
                       get_growth_region(layout)};
  }
  return std::vector{
      make_region(layout.get_unit(Heap::kRecord, 0), layout.get_metadata().offset),
      make_region(layout.get_block_checksum(0), PoolOffset{superblock.get_file_size()})};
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

// False if only the field `format_version` is damaged.
bool has_other_version(Superblock superblock) {
  const uint32_t version = std::exchange(superblock.format_version, kFormatVersion);
  return superblock.magic == kMagic && version != 0 && version != kFormatVersion &&
         version <= kMaxPlausibleVersion && !has_valid_checksum(superblock);
}

// Ignores the words that a server may store between an overwrite and its detection: the content
// checksum of member 0, and everything from the dirty flag on.
bool has_zero_header(const MappedPool& pool) {
  std::array<Word, to_integer(kDirtyFlagOffset) / sizeof(Word)> words{};
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(words));
  pool.get_memory().try_read({}, bytes.first(std::min<size_t>(bytes.size(), pool.get_size())));
  words[to_integer(get_high_water_mark_address(0)) / sizeof(Word)] = {};
  return std::ranges::all_of(words, [](const Word& word) { return word == Word{}; });
}

Result<void> write_header(const MappedPool& pool, const Superblock& superblock) {
  store_replica_record(pool.get_memory(),
                       {.state = FileState::kIncomplete, .replica_id = generate_random_id()});
  auto write = PoolOperation::make_write({}, get_bytes(superblock));
  TRY(pool.get_memory().execute({&write, 1}));
  return reset_dirty_flag(pool, TRY(get_trailer_offset(superblock)), generate_random_id());
}

Result<void> check_member_size(const std::string& location, uint64_t size,
                               const Superblock& superblock, uint64_t file_size) {
  if (size == file_size ||
      (superblock.is_partitioned() &&
       GrowthLayout(TRY(superblock.compute_layout())).compute_added_count(size) != 0)) {
    return {};
  }
  return make_error(EEXIST,
                    "{}: has a size of {} bytes, but the member has {}; remove the file, or give "
                    "another path",
                    location, size, file_size);
}

Result<void> check_overwritable(const MappedPool& pool, const Superblock& superblock,
                                uint64_t file_size) {
  TRY(check_unused(pool));
  const Superblock old_superblock = copy_superblock(pool);
  if (old_superblock.geometry.hash_seed == superblock.geometry.hash_seed) return {};
  if (has_valid_checksum(old_superblock) && old_superblock.label.geometry.is_striped())
    return make_striped_pool_error(pool.get_location());
  TRY(check_member_size(pool.get_location(), pool.get_size(), superblock, file_size));
  // Only a damaged member has both the path and the exact size of a partition's file.
  if (superblock.is_partitioned() || old_superblock.magic == kMagic || has_zero_header(pool))
    return {};
  return make_error(EEXIST, "{}: not a poolfs pool; remove the file, or give another path",
                    pool.get_location());
}

// Returns false if there is no file to overwrite.
Result<bool> check_old_file(const std::filesystem::path& path, const Superblock& superblock,
                            uint64_t file_size) {
  const Result<std::shared_ptr<MappedPool>> pool = map_existing_file(path);
  if (std::error_code error; !pool && pool.error().code == kUnreadableHeader) {
    TRY(check_member_size(path, std::filesystem::file_size(path, error), superblock, file_size));
    return true;
  }
  if (TRY(pool) == nullptr) return false;
  TRY(check_overwritable(**pool, superblock, file_size));
  return true;
}

}  // namespace

MemberIdentity make_member_identity(const Superblock& superblock, uint64_t file_size) {
  return {.pool_id = superblock.geometry.hash_seed,
          .file_size = file_size,
          .member_index = superblock.label.member_index,
          .member_count = std::max<uint16_t>(superblock.label.geometry.member_count, 1),
          .is_partitioned = superblock.label.geometry.is_partitioned()};
}

Result<std::optional<std::vector<Region>>> list_paged_regions(MappedPool& pool) {
  const Result<Layout> layout = decode_superblock(pool, copy_superblock(pool));
  if (!layout || !TRY(is_on_disk(pool.get_file().get()))) return std::nullopt;
  const auto locate = std::bind_front(get_member_offset, std::cref(*layout));
  const Region data = layout->get_data_heap();
  const PoolOffset data_end = layout->is_partitioned()
                                  ? PoolOffset{layout->get_partition_map().member_size}
                                  : data.offset + data.size;
  std::vector regions{
      make_region(PoolOffset{kSuperblockSize}, locate(layout->get_unit(Heap::kRecord, 0))),
      make_region(locate(data.offset), data_end)};
  if (layout->is_partitioned()) regions.push_back(get_growth_region(*layout));
  return regions;
}

Result<std::vector<Region>> list_host_verified_regions(MappedPool& pool) {
  const Superblock superblock = copy_superblock(pool);
  if (!decode_superblock(pool, superblock)) return std::vector<Region>();
  return list_host_verified_regions(superblock);
}

Result<void> check_grown_size(MappedPool& pool) {
  const Result<Layout> layout = decode_superblock(pool, copy_superblock(pool));
  if (!layout || !layout->is_partitioned()) return {};
  const Word word = TRY(read_stored_word(pool, GrowthLayout(*layout).get_member_size_word()));
  const uint64_t size = decode_size_word(word).value_or(0);
  if (size > pool.get_size()) return make_truncation_error(pool, size);
  return {};
}

Result<StoredReplica> open_replica_file(const std::filesystem::path& path) {
  const std::shared_ptr<MappedPool> pool = TRY(map_existing_file(path));
  StoredReplica replica;
  if (!pool || has_zero_header(*pool)) return replica;
  const Superblock superblock = copy_superblock(*pool);
  const bool has_checksum = has_valid_checksum(superblock);
  if (has_other_version(superblock) ||
      (has_checksum && (superblock.needs_upgrade() || superblock.label.geometry.is_striped() ||
                        (superblock.features & ~kSupportedFeatures) != 0))) {
    TRY(attach_pool(pool, get_system_environment()));  // Fails, and names the cause.
  }
  if (has_checksum) {
    replica.file.identity =
        make_member_identity(superblock, std::max(pool->get_size(), superblock.get_file_size()));
  }
  const ReplicaRecord record = load_replica_record(pool->get_memory());
  Result<void> check = decode_superblock(*pool, superblock).and_then([&](const Layout&) {
    Result<void> result = check_dirty_flag(*pool);
    if (!result && record.is_complete()) replica.file.torn_term = record.term;
    return result;
  });
  if (check && record.state > FileState::kSole) {
    check = make_corruption_error("{}: the replica record is corrupt", path.string());
  }
  if (check && superblock.is_partitioned()) {
    check = enable_growth(*pool, TRY(superblock.compute_layout()), replica.file);
    if (!check && !is_corruption(check)) return tl::unexpected(check.error());
  } else if (has_checksum && superblock.is_partitioned()) {
    replica.file.identity.file_size = superblock.get_file_size();  // A new file replaces this one.
  }
  if (!check) {
    const std::string& message = check.error().message;
    spdlog::warn("{}; it waits for a copy from its peer", message.substr(0, message.find("; ")));
    replica.file.is_damaged = true;
    return replica;
  }
  const Layout layout = TRY(superblock.compute_layout());
  const PoolOffset address = get_member_offset(layout, LevelWord::get_address(layout));
  if (superblock.label.member_index == 0) TRY(read_stored_word(*pool, address));
  TRY(check_stored_level(*pool));
  replica.pool = pool;
  replica.has_had_sums_file = (superblock.features & kPageSumsFeature) != 0;
  replica.file.memory = pool->get_memory();
  replica.file.host_verified_regions = TRY(list_host_verified_regions(superblock));
  if (superblock.label.member_index == 0) {
    // The limit keeps a damaged word from stopping other servers of this release.
    replica.file.load_active_level = [memory = pool->get_memory(), address] {
      const Word word = memory.load_word(address).value_or(Word{});
      return std::min<uint32_t>(LevelWord::decode(word.value).active_level, get_highest_level());
    };
  }
  const PoolOffset trailer_offset = TRY(get_trailer_offset(superblock));
  // No member has a high-water mark for itself.
  replica.file.checksum_address = get_high_water_mark_address(superblock.label.member_index);
  replica.file.superblock_region = {PoolOffset{}, sizeof(Superblock)};
  constexpr PoolOffset kStart = get_high_water_mark_address(0);
  replica.file.checksummed_region = {kStart, to_integer(trailer_offset) - to_integer(kStart)};
  if (const PoolMemory& memory = pool->get_memory();
      memory.get_max_size() != memory.get_initial_size())
    replica.file.checksummed_region = make_region(kStart, PoolOffset{memory.get_max_size()});
  replica.file.local_regions = {
      {kProcessSlotsOffset, kProcessSlotCount * sizeof(uint32_t)},
      {replica.file.checksum_address, sizeof(Word)},
      {kDirtyFlagOffset, to_integer(kBatchHistoryOffset) - to_integer(kDirtyFlagOffset)},
      {trailer_offset, sizeof(Word)}};
  return replica;
}

Result<void> prepare_replica_file(const std::filesystem::path& path, const Superblock& superblock,
                                  uint64_t file_size) {
  const bool has_old_file = TRY(check_old_file(path, superblock, file_size));
  // The program that has damaged the old file may still write to it, so its inode is not reused.
  const NewPoolFile file = TRY(NewPoolFile::create(TRY(resolve_pool_path(path)), has_old_file));
  // The file system may have space for only one of the two files.
  if (has_old_file && truncate(path.c_str(), 0) != 0) return make_system_error(path.string());
  TRY(write_header(*TRY(file.allocate_pool(file_size)), superblock));
  return file.publish_file();
}

}  // namespace poolfs
