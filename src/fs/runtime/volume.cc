#include "fs/runtime/volume.h"

#include <spdlog/spdlog.h>

#include "fs/data/block_loan.h"
#include "fs/data/file_data.h"
#include "fs/data/image_checksum_file.h"
#include "fs/directory/shards.h"
#include "fs/eviction/evictor.h"

namespace poolfs {

Volume::Volume(std::unique_ptr<PoolContext> pool_context, const FileSystemOptions& options,
               SpaceSearchFunction* search_for_space)
    : options_(options),
      search_for_space_(search_for_space),
      membership_(std::move(pool_context),
                  [this](Host& host) -> Result<void> {
                    TRY(BlockLoan::complete_abandoned_loan(*this, host));
                    return options_.caches_pinned_names ? unpin_counter_.register_host(host)
                                                        : Result<void>();
                  }),
      evictor_(std::make_unique<Evictor>(*this)) {}

Volume::~Volume() = default;

Result<void> Volume::join_pool() {
  ReconnectingConnection connection(membership_.get_pool_context());
  image_ = TRY(ImageReader::open(connection, get_layout().get_image(),
                                 is_remote() ? options_.image_cache_size : 0));
  base_root_ = TRY(image_->read_inode(connection, kRootInode));
  TRY(membership_.get_pool_context().identity->acquire_dirty_flag());
  TRY(membership_.add_incarnation({}));
  if (!get_layout().may_have_image_checksum_file()) return {};
  Result<void> result = load_image_checksum_extents(*this).and_then(
      std::bind_front(&ImageReader::set_checksum_extents, image_.get()));
  if (!is_corruption(result)) return result;
  // `fsck --repair` must be able to join.
  spdlog::warn("reads of base files are not verified: {}; run `poolfs fsck`",
               describe_error(result.error()));
  return {};
}

void Volume::renew_directory_times(const Caller& caller, const ShardTimes& shard_times) {
  for (const ShardTime& shard_time : shard_times) {
    if (shard_time.time == 0) break;
    // An error is ignored, since the change itself has committed.
    std::ignore = run(caller, Access::kWrite,
                      [&](Context& context) { return renew_hidden_time(context, shard_time); });
  }
}

Result<void> Volume::prepare(const Caller& caller, const RetryAction& retry_action,
                             Access& access) {
  if (retry_action.kind == RetryAction::kBorrowWriter) {
    access = Access::kCoordinate;
    return {};
  }
  auto result = run(caller, Access::kCoordinate, [&](Context& context) -> Result<void> {
    context.priority = Priority::kEmergency;
    Inode inode = TRY(load_unrecovered_inode(context, retry_action.inode));
    if (inode.record.has_flag(kInvalidating)) return finish_invalidating(context, inode);
    if (retry_action.kind == RetryAction::kClearEvictionMark) {
      if (inode.record.get_eviction_mark() == 0) return {};
      inode.record.set_eviction_mark(0);
      return store_inode(context, inode);
    }
    if (!inode.record.has_flag(kHasExcessBlocks)) return {};
    TRY(trim_excess_blocks(context, inode));
    return store_inode(context, inode);
  });
  // If the inode has been freed meanwhile, let the operation retry: its name may refer to another
  // inode by now.
  return !result && result.error().code == ESTALE ? Result<void>() : result;
}

}  // namespace poolfs
