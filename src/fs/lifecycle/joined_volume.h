#pragma once

#include "fs/data/image_file_cache.h"
#include "fs/eviction/evictor.h"
#include "fs/lifecycle/maintenance.h"
#include "fs/listing/snapshot_cache.h"

namespace poolfs {

// A Volume with its services and its Maintenance, from joining a pool until leaving it.
struct JoinedVolume final : private VolumeServices {
  static Result<std::unique_ptr<JoinedVolume>> join(std::unique_ptr<PoolContext> pool_context,
                                                    const FileSystemOptions& options);

  JoinedVolume(std::unique_ptr<PoolContext> pool_context, const FileSystemOptions& options)
      : volume(std::move(pool_context), options, *this),
        image_file_cache_(volume.get_profile().caches_content ? options.image_cache_size : 0) {}
  JoinedVolume(const JoinedVolume&) = delete;
  JoinedVolume& operator=(const JoinedVolume&) = delete;
  ~JoinedVolume() override;

  Volume volume;
  Maintenance maintenance{volume};

 private:
  Evictor& get_evictor() override { return evictor_; }
  SnapshotCache& get_snapshot_cache() override { return snapshot_cache_; }
  Result<void> search_for_space(const std::stop_token& stop_token, const WorkerLease& writer,
                                SpaceConsumer consumer,
                                const std::function<bool()>& retry_operation) override;
  Result<void> attempt_retry_action(Context& context, const RetryAction& action) override;
  Result<void> renew_directory_time(Context& context, const ShardTime& shard_time) override;
  Result<void> overflow_directory(const Caller& caller, InodeNumber directory) override;
  Result<void> complete_deferred_block_transfer(const WorkerLease& writer) override;
  Result<void> complete_abandoned_block_transfer(Host& host) override;
  Result<void> read_image_file(Context& context, const ImageRecord& image, uint64_t offset,
                               std::span<std::byte> output) override {
    return image_file_cache_.read_bytes(context, image, offset, output);
  }

  Evictor evictor_{volume};
  SnapshotCache snapshot_cache_;
  ImageFileCache image_file_cache_;
};

}  // namespace poolfs
