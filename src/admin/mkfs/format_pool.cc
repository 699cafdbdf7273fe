#include "admin/mkfs/format_pool.h"

#include "fs/directory/shards.h"
#include "fs/runtime/joined_volume.h"

namespace poolfs {
namespace {

Result<void> write_bytes(Channel& channel, PoolOffset offset, std::span<const std::byte> bytes) {
  std::array batch = {PoolOperation::make_fence(), PoolOperation::make_write(offset, bytes),
                      PoolOperation::make_fence()};
  return channel.execute_private_writes(batch);
}

Result<void> clear_region(Channel& channel, Region region) {
  const std::vector<std::byte> zeros(std::min(region.size, kMaxBatchBytes));
  for (uint64_t start = 0; start < region.size; start += zeros.size()) {
    TRY(write_bytes(channel, region.offset + start,
                    std::span(zeros).first(std::min(region.size - start, zeros.size()))));
  }
  return {};
}

// Gives the root its first lane, so that a pool whose files have been removed is as it was when
// new.
Result<void> initialize_root(const Attachment& attachment) {
  const auto joined = TRY(JoinedVolume::join(
      std::make_unique<Attachment>(attachment.pool, attachment.layout, attachment.environment),
      {.has_maintenance_thread = false, .environment = &attachment.environment}));
  return joined->volume.run({}, Access::kWrite, [](Context& context) -> Result<void> {
    Inode root = TRY(load_directory(context, kRootInode));
    if (root.is_sealed) return {};
    const Lane lane = TRY(enter_lane(context, root));
    return context.txn.store(get_lane_word(context.layout, lane.line, kLaneTimeWord), 0);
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
  Attachment attachment(pool, TRY(superblock.compute_layout()), environment);
  const Layout& layout = attachment.layout;
  Channel channel(attachment);
  if (!is_zero_filled) {
    TRY(clear_region(channel, {PoolOffset{0}, kSuperblockSize}));
    TRY(clear_region(channel, layout.get_metadata()));
  }
  TRY(write_image(layout.get_image()));
  for (uint32_t index = 0; index < layout.get_worker_count(); ++index) {
    TRY(std::make_unique<Worker>(attachment, WorkerIndex{index})
            ->allocator->fill_emergency_reserve());
  }
  // Give each host word a random transaction ID. A process that paused while joining the previous
  // pool may expect a zero word, and its CAS must fail in this one (R1).
  for (uint32_t index = 0; index < superblock.geometry.max_hosts; ++index) {
    TRY(swap_word(channel, layout.get_host_word(HostIndex{index}), {}, 0));
  }
  TRY(initialize_root(attachment));
  // The trailer belongs to a file, so it has no offset in a pool of several members.
  if (pool->get_member_count() == 1) {
    auto trailer_stores = make_trailer_stores(
        pool->get_size(),
        superblock.is_striped() ? superblock.label.get_trailer() : layout.get_end(),
        superblock.geometry.hash_seed);
    TRY(channel.execute_private_writes(trailer_stores));
  }
  return write_bytes(channel, PoolOffset{0}, get_bytes(superblock));
}

}  // namespace poolfs
