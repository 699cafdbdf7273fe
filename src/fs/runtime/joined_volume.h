#pragma once

#include "fs/reclaim/space_search.h"
#include "fs/runtime/maintenance.h"

namespace poolfs {

// A Volume and its Maintenance, from joining a pool until leaving it.
struct JoinedVolume {
  static Result<std::unique_ptr<JoinedVolume>> join(std::unique_ptr<PoolContext> pool_context,
                                                    const FileSystemOptions& options) {
    auto joined = std::make_unique<JoinedVolume>(std::move(pool_context), options);
    TRY(joined->volume.join_pool());
    TRY(joined->maintenance.start_tasks(options.has_maintenance_thread));
    return joined;
  }

  JoinedVolume(std::unique_ptr<PoolContext> pool_context, const FileSystemOptions& options)
      : volume(std::move(pool_context), options, search_for_space) {}
  ~JoinedVolume() {
    volume.get_membership().begin_leave();
    maintenance.stop_threads();
    volume.get_membership().leave([this] { return maintenance.finish_work(); });
  }

  Volume volume;
  Maintenance maintenance{volume};
};

}  // namespace poolfs
