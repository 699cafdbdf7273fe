#include "admin/mkfs/format_pool.h"

#include <future>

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

// Initializes the host records from `first_index` on, in steps of `step`, and their workers.
Result<void> initialize_hosts(PoolContext& pool_context, uint32_t first_index, uint32_t step) {
  const Layout& layout = pool_context.layout;
  const Geometry& geometry = layout.get_geometry();
  for (uint32_t index = first_index; index < layout.get_worker_count(); index += step) {
    const auto worker = std::make_unique<Worker>(pool_context, WorkerIndex{index});
    for (const PartitionIndex partition : layout.get_partitions())
      TRY(worker->allocator->get_partition(partition).fill_emergency_reserve());
  }
  // Give each host word a random transaction ID. A process that paused while joining the previous
  // pool may expect a zero word, and its CAS must fail in this one (R1).
  ReconnectingConnection connection(pool_context);
  for (uint32_t index = first_index; index < geometry.max_hosts; index += step) {
    TRY(swap_word(connection, layout.get_host_word(HostIndex{index}), {}, 0));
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
  TRY(initialize_hosts(pool_context, 0, 1));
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

Result<void> format_members(const std::shared_ptr<Pool>& pool, const Layout& layout,
                            bool is_zero_filled,
                            const std::function<Result<void>(Region)>& write_image) {
  // Each worker takes several round trips in each partition.
  constexpr uint32_t kThreadCount = 16;
  PoolContext pool_context(pool, layout, get_system_environment());
  ReconnectingConnection connection(pool_context);
  const PoolOffset level_word = LevelWord::get_address(layout);
  if (!is_zero_filled) {
    const auto [start, size] = layout.get_metadata();
    const uint64_t distance = to_integer(level_word) - to_integer(start);
    TRY(clear_region(connection, {start, distance}));
    TRY(clear_region(connection, {level_word + kWordSize, size - distance - kWordSize}));
  }
  TRY(write_image(layout.get_image()));
  std::vector<std::future<Result<void>>> results;
  for (uint32_t index = 0; index < kThreadCount; ++index) {
    results.push_back(std::async(std::launch::async, initialize_hosts, std::ref(pool_context),
                                 index, kThreadCount));
  }
  for (auto& result : results) TRY(result.get());
  TRY(initialize_root(pool_context));
  for (Word word;
       (word = TRY(load_word(connection, level_word))).value == LevelWord::kUnformattedValue;)
    TRY(swap_word(connection, level_word, word, 0));
  return raise_active_level(connection, get_highest_level());
}

}  // namespace poolfs
