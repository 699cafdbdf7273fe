#include "fs/lifecycle/joined_volume.h"

#include <spdlog/spdlog.h>

#include "fs/data/file_data.h"
#include "fs/data/image_checksum_file.h"
#include "fs/directory/shards.h"
#include "fs/eviction/space_search.h"
#include "fs/inode/directory_copies.h"
#include "fs/lifecycle/directory_overflow.h"
#include "fs/preallocation/block_transfer.h"

namespace poolfs {
namespace {

Result<void> load_image_checksums(Volume& volume) {
  if (!volume.get_layout().may_have_image_checksum_file()) return {};
  Result<void> result = load_image_checksum_extents(volume).and_then(
      std::bind_front(&Volume::set_image_checksum_extents, &volume));
  if (!is_corruption(result)) return result;
  // `fsck --repair` must be able to join.
  spdlog::warn("reads of base files are not verified: {}; run `poolfs fsck`",
               describe_error(result.error()));
  return {};
}

}  // namespace

Result<std::unique_ptr<JoinedVolume>> JoinedVolume::join(std::unique_ptr<PoolContext> pool_context,
                                                         const FileSystemOptions& options) {
  auto joined = std::make_unique<JoinedVolume>(std::move(pool_context), options);
  TRY(joined->volume.join_pool());
  TRY(load_image_checksums(joined->volume));
  TRY(joined->maintenance.start_tasks(options.has_maintenance_thread));
  return joined;
}

JoinedVolume::~JoinedVolume() {
  volume.get_membership().begin_leave();
  maintenance.stop_threads();
  volume.get_membership().leave([this] { return maintenance.finish_work(); });
}

Result<void> JoinedVolume::search_for_space(const std::stop_token& stop_token,
                                            const WorkerLease& writer, SpaceConsumer consumer,
                                            const std::function<bool()>& retry_operation) {
  return poolfs::search_for_space(volume, stop_token, writer, consumer, retry_operation);
}

Result<void> JoinedVolume::attempt_retry_action(Context& context, const RetryAction& action) {
  Inode inode =
      TRY(load_unrecovered_inode(context, action.inode, choose_random_partition(context)));
  if (inode.record.has_flag(kInvalidating)) return finish_invalidating(context, inode);
  if (action.kind == RetryAction::kClearEvictionMark) {
    if (inode.record.get_eviction_mark() == 0) return {};
    inode.record.set_eviction_mark(0);
    return store_inode(context, inode);
  }
  if (!inode.record.has_flag(kHasExcessBlocks)) return {};
  TRY(trim_excess_blocks(context, inode));
  return store_inode(context, inode);
}

Result<void> JoinedVolume::renew_directory_time(Context& context, const ShardTime& shard_time) {
  return renew_hidden_time(context, shard_time);
}

Result<void> JoinedVolume::overflow_directory(const Caller& caller, InodeNumber directory) {
  return poolfs::overflow_directory(volume, caller.stop_token, directory);
}

Result<void> JoinedVolume::complete_deferred_block_transfer(const WorkerLease& writer) {
  return BlockTransfer::complete_deferred_block_transfer(volume, writer);
}

Result<void> JoinedVolume::complete_abandoned_block_transfer(Host& host) {
  return BlockTransfer::complete_abandoned_block_transfer(volume, host);
}

}  // namespace poolfs
