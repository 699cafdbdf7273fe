#include "admin/mkfs/format_pool.h"

#include <map>

#include "alloc/reservation_check.h"
#include "common/thread/parallel_tasks.h"
#include "fs/directory/distribution.h"
#include "fs/directory/shards.h"
#include "fs/inode/directory_copies.h"
#include "fs/lifecycle/joined_volume.h"
#include "host/pool_level.h"

namespace poolfs {
namespace {

Result<void> write_bytes(ReconnectingConnection& connection, PoolOffset offset,
                         std::span<const std::byte> bytes) {
  std::array batch = {PoolOperation::make_fence(), PoolOperation::make_write(offset, bytes),
                      PoolOperation::make_fence()};
  return connection.execute_private_writes(batch);
}

Result<void> clear_region(ReconnectingConnection& connection, Region region) {
  const std::vector<std::byte> zeros(std::min(region.size, kMaxBatchBytes));
  for (uint64_t start = 0; start < region.size; start += zeros.size()) {
    TRY(write_bytes(connection, region.offset + start,
                    std::span(zeros).first(std::min(region.size - start, zeros.size()))));
  }
  return {};
}

// Returns the values of the reservation, bitmap and usage words that give every worker its
// emergency reserve in `partition`. Packing the reserves at the start of each heap leaves the rest
// in one piece.
std::map<PoolOffset, uint64_t> plan_emergency_reserves(const Layout& layout,
                                                       PartitionIndex partition) {
  std::map<PoolOffset, uint64_t> values;
  for (uint32_t index = 0; index < layout.get_worker_count(); ++index) {
    const WorkerIndex area = layout.get_worker_area(WorkerIndex{index}, partition);
    uint32_t slot = 0;
    for (const Heap heap : kHeaps) {
      const uint64_t count = kEmergencyUnitCounts[heap];
      const uint64_t first_unit = layout.get_first_unit(heap, partition);
      const uint64_t end_unit =
          first_unit + std::min(count * (index + 1), layout.get_partition_capacity(heap));
      for (uint64_t unit = first_unit + count * index; unit < end_unit;) {
        const uint64_t first_bit = unit % kUnitsPerBitmapWord;
        const uint64_t bit_count = std::min(end_unit - unit, kUnitsPerBitmapWord - first_bit);
        const Reservation units{heap, static_cast<uint32_t>(unit / kUnitsPerBitmapWord),
                                static_cast<uint32_t>(make_mask(bit_count) << first_bit)};
        values[layout.get_reservation_word(area, slot++)] = add_check_code(units.encode());
        values[layout.get_bitmap_word(heap, units.bitmap_index)] |= units.mask;
        values[layout.get_usage_word(area, heap)] += bit_count;
        unit += bit_count;
      }
    }
  }
  return values;
}

// Initializes the worker areas in `partition`, and the host records whose home it is.
Result<void> initialize_partition(PoolContext& pool_context, PartitionIndex partition) {
  const Layout& layout = pool_context.layout;
  std::vector<PoolOperation> operations;
  // A reservation word with the tag 0 counts as damaged.
  constexpr TransactionId kTransactionId = make_transaction_id(kNoWorker, 1);
  for (const auto& [address, value] : plan_emergency_reserves(layout, partition)) {
    operations.push_back(
        PoolOperation::make_store(address, make_word(value, kTransactionId, WordState::kClean)));
  }
  // Give each host word a random transaction ID. A process that paused while joining the previous
  // pool may expect a zero word, and its CAS must fail in this one (R1).
  for (uint32_t index = 0; index < layout.get_geometry().max_hosts; ++index) {
    if (layout.get_home_partition(HostIndex{index}) != partition) continue;
    operations.push_back(PoolOperation::make_cas(layout.get_host_word(HostIndex{index}), {},
                                                 make_single_word(pool_context.environment, 0)));
  }
  ReconnectingConnection connection(pool_context);
  for (std::span<PoolOperation> rest = operations; !rest.empty();) {
    const size_t count = std::min(rest.size(), kMaxBatchOperations);
    TRY(connection.execute_private_writes(rest.first(count)));
    rest = rest.subspan(count);
  }
  return {};
}

// Distributes the root of a partitioned pool. Gives each copy of the root its first shard, so that
// a pool whose files have been removed is as it was when new.
Result<void> initialize_root(const PoolContext& pool_context) {
  const auto joined = TRY(JoinedVolume::join(
      std::make_unique<PoolContext>(pool_context.pool, pool_context.layout,
                                    pool_context.environment),
      {.has_maintenance_thread = false, .environment = &pool_context.environment}));
  if (pool_context.layout.is_partitioned()) {
    TRY(joined->volume.run({}, Access::kWrite, [](Context& context) -> Result<void> {
      Inode root = TRY(load_directory(context, kRootInode));
      return root.is_sealed ? Result<void>() : distribute_directory(context, root, "");
    }));
  }
  return joined->volume.run({}, Access::kWrite, [](Context& context) -> Result<void> {
    const Inode root = TRY(load_directory(context, kRootInode));
    if (root.is_sealed) return {};
    for (Inode& copy : TRY(load_copies(context, root)))
      TRY(enter_shard_keeping_times(context, copy));
    return {};
  });
}

// Stores `claim` in the level word, and returns the word that it has replaced. Returns nothing if
// the pool is formatted.
Result<std::optional<Word>> claim_level_word(ReconnectingConnection& connection,
                                             const Word& claim) {
  const Layout& layout = connection.get_layout();
  for (const PartitionIndex partition : layout.get_partitions())
    TRY(connection.ensure_ready(partition));
  const PoolOffset address = LevelWord::get_address(layout);
  while (true) {
    const Word word = TRY(load_word(connection, address));
    if (word.value != LevelWord::kUnformattedValue) return std::nullopt;
    if (const uint64_t incarnation = get_formatter_incarnation(word); incarnation != 0)
      TRY(connection.revoke_with_retries(incarnation));
    auto swap = PoolOperation::make_cas(address, word, claim, true);
    if (TRY(connection.execute({&swap, 1})) == 1) return word;
  }
}

}  // namespace

Result<void> format_pool(const std::shared_ptr<Pool>& pool, const FormatOptions& options,
                         const std::function<Result<void>(Region)>& write_image,
                         Environment& environment) {
  return format_pool(pool,
                     TRY(plan_superblock(pool->get_size(), options, environment.generate_random())),
                     options.is_zero_filled, write_image, environment);
}

Result<void> format_pool(const std::shared_ptr<Pool>& pool, const Superblock& superblock,
                         bool is_zero_filled,
                         const std::function<Result<void>(Region)>& write_image,
                         Environment& environment) {
  PoolContext pool_context(pool, TRY(superblock.compute_layout()), environment);
  const Layout& layout = pool_context.layout;
  ReconnectingConnection connection(pool_context);
  if (!is_zero_filled) {
    TRY(clear_region(connection, {PoolOffset{0}, kSuperblockSize}));
    TRY(clear_region(connection, layout.get_metadata()));
  }
  TRY(write_image(layout.get_image()));
  for (const PartitionIndex partition : layout.get_partitions())
    TRY(initialize_partition(pool_context, partition));
  TRY(initialize_root(pool_context));
  TRY(raise_active_level(connection, get_highest_level()));
  // The trailer belongs to a file, so it has no offset in a pool of several members.
  if (pool->get_member_count() == 1) {
    auto trailer_stores =
        make_trailer_stores(pool->get_size(), layout.get_end(), superblock.geometry.hash_seed);
    TRY(connection.execute_private_writes(trailer_stores));
  }
  return write_bytes(connection, PoolOffset{0}, get_bytes(superblock));
}

Result<bool> format_members(const std::shared_ptr<Pool>& pool, const Layout& layout,
                            const Word& claim, bool is_zero_filled,
                            const std::function<Result<void>(Region)>& write_image) {
  constexpr uint32_t kThreadCount = 16;
  PoolContext pool_context(pool, layout, get_system_environment());
  ReconnectingConnection connection(pool_context);
  const PoolOffset level_word = LevelWord::get_address(layout);
  const std::optional<Word> previous_claim = TRY(claim_level_word(connection, claim));
  if (!previous_claim) return false;
  if (!is_zero_filled || get_formatter_incarnation(*previous_claim) != 0) {
    const auto [start, size] = layout.get_metadata();
    const uint64_t distance = to_integer(level_word) - to_integer(start);
    TRY(clear_region(connection, {start, distance}));
    TRY(clear_region(connection, {level_word + kWordSize, size - distance - kWordSize}));
  }
  TRY(write_image(layout.get_image()));
  TRY(run_parallel_tasks(layout.get_partition_count(), kThreadCount, [&](size_t index) {
    return initialize_partition(pool_context, PartitionIndex(index));
  }));
  TRY(initialize_root(pool_context));
  // No host can have joined, so the level needs no proposal.
  const LevelWord levels{.active_level = static_cast<uint16_t>(get_highest_level())};
  while (TRY(load_word(connection, level_word)) == claim)
    TRY(swap_word(connection, level_word, claim, levels.encode()));
  return true;
}

}  // namespace poolfs
