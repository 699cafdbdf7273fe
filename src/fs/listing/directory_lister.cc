#include "fs/listing/directory_lister.h"

#include "common/exponential_backoff.h"
#include "common/thread/abortable_wait.h"
#include "fs/inode/attached_image.h"
#include "fs/listing/snapshot_cache.h"
#include "host/worker/removal_log.h"

namespace poolfs {
namespace {

// For fewer entries, building a second snapshot costs less than waiting for another thread's.
constexpr uint64_t kMinEntryCountToWait = 1024;
constexpr std::chrono::microseconds kMinWaitInterval{100};
constexpr std::chrono::microseconds kMaxWaitInterval{5000};
// In a directory with fewer records, the first attempt does not load the positions of the removal
// logs. Its scan is so short that it rarely misses a record.
constexpr uint64_t kMinRecordCountForRemovalLogs = 4096;
// A retention request makes writers copy records, so a listing first makes this many attempts with
// the removal logs alone.
constexpr int kAttemptCountWithoutRetention = 2;
// Writers retain nothing on a full pool. After this many attempts, a listing has them wait instead.
constexpr int kAttemptCountWithoutPriority = 4;
// The requested retention time, as a multiple of the duration of the attempt that failed.
constexpr int kRetentionTimeFactor = 8;

using SharedState = std::shared_ptr<const SnapshotState>;

class DirectoryLister {
 public:
  DirectoryLister(Volume& volume, const Caller& caller, InodeNumber directory)
      : volume_(volume), caller_(caller), directory_(directory) {}

  Result<SharedState> find_or_build_snapshot(const SnapshotVersion& snapshot_version) {
    if (snapshot_version.is_removed)
      return std::make_shared<const SnapshotState>(SnapshotState{snapshot_version});
    SnapshotCache& cache = volume_.get_snapshot_cache();
    SharedState snapshot;
    const auto find_current_snapshot = [&] {
      snapshot = cache.find_snapshot(directory_);
      return snapshot &&
             snapshot->snapshot_version.count_events() >= snapshot_version.count_events();
    };
    if (find_current_snapshot()) return snapshot;

    const ImageInode base = TRY(read_base_directory());
    const bool should_wait =
        snapshot_version.record_count + base.entry_count >= kMinEntryCountToWait;
    std::shared_ptr<void> update;
    for (ExponentialBackoff backoff(kMinWaitInterval, kMaxWaitInterval); should_wait && !update;) {
      update = cache.try_begin_update(directory_);
      if (!update && is_stopped_or_aborted(caller_.stop_token)) return make_error(EINTR);
      if (!update) volume_.get_environment().sleep_for(backoff.take_delay());
      if (find_current_snapshot()) return snapshot;
    }
    if (!snapshot) {
      snapshot =
          std::make_shared<const SnapshotState>(make_base_snapshot(TRY(list_base_entries(base))));
    }
    snapshot = TRY(build_snapshot(std::move(snapshot), snapshot_version));
    if (!snapshot->snapshot_version.is_removed) cache.store_snapshot(directory_, snapshot);
    return snapshot;
  }

 private:
  template <typename Function>
  std::invoke_result_t<Function, ReconnectingConnection&> run_with_connection(
      const Function& function) {
    return volume_.run_with_connection(caller_.stop_token, function);
  }

  Result<ImageInode> read_base_directory() {
    if (!is_base_inode(directory_)) return ImageInode{};
    if (get_image_index(directory_) != 0) {
      return volume_.run(caller_, Access::kRead,
                         [&](Context& context) { return read_image_inode(context, directory_); });
    }
    return run_with_connection([&](ReconnectingConnection& connection) {
      return volume_.read_base_inode(connection, directory_);
    });
  }

  Result<std::vector<DirectoryEntry>> list_base_entries(const ImageInode& base) {
    if (get_image_index(directory_) != 0) {
      return volume_.run(
          caller_, Access::kRead, [&](Context& context) -> Result<std::vector<DirectoryEntry>> {
            return TRY(AttachedImage::open(context, directory_)).list_entries(directory_);
          });
    }
    return run_with_connection([&](ReconnectingConnection& connection) {
      return volume_.get_image().list_entries(connection, base);
    });
  }

  // Each attempt starts from the records that the previous one found.
  Result<SharedState> build_snapshot(SharedState snapshot, SnapshotVersion snapshot_version) {
    std::optional<std::chrono::nanoseconds> retention_time;
    for (int attempt_count = 1;; ++attempt_count) {
      const auto start_time = volume_.get_environment().get_monotonic_time();
      const auto run = [&]() -> Result<void> {
        snapshot = TRY(run_attempt(attempt_count, *snapshot, snapshot_version, retention_time));
        snapshot_version.is_distributed = snapshot->snapshot_version.is_distributed;
        return {};
      };
      const PartitionSet partitions =
          snapshot_version.get_partitions(volume_.get_layout(), directory_);
      TRY(attempt_count > kAttemptCountWithoutPriority
              ? run_with_priority(volume_, caller_, partitions, run)
              : run());
      if (snapshot->snapshot_version.is_removed || snapshot->is_complete()) return snapshot;
      if (is_stopped_or_aborted(caller_.stop_token)) return make_error(EINTR);
      if (attempt_count >= kAttemptCountWithoutRetention) {
        retention_time =
            kRetentionTimeFactor * (volume_.get_environment().get_monotonic_time() - start_time);
      }
    }
  }

  Result<SharedState> run_attempt(int attempt_count, const SnapshotState& snapshot,
                                  SnapshotVersion snapshot_version,
                                  std::optional<std::chrono::nanoseconds> retention_time) {
    std::vector<RemovalLogState> removal_logs;
    if (attempt_count > 1 || snapshot_version.record_count >= kMinRecordCountForRemovalLogs) {
      removal_logs = TRY(run_with_connection([&](ReconnectingConnection& connection) {
        return load_directory_removal_logs(connection, directory_, snapshot_version.is_distributed);
      }));
      snapshot_version = TRY(load_snapshot_version(volume_, caller_, directory_, retention_time));
      if (snapshot_version.is_removed)
        return std::make_shared<const SnapshotState>(SnapshotState{snapshot_version});
    }
    // An attempt is incomplete only if a record was removed during it. If no shard version has
    // changed since, the pages and the counts disagree, which is damage.
    if (attempt_count > 1 &&
        snapshot_version.count_events() == snapshot.snapshot_version.count_events()) {
      return make_corruption_error("directory {} lists {} name records, but its shards count {}",
                                   to_integer(directory_), snapshot.records.get_size(),
                                   snapshot_version.record_count);
    }
    return std::make_shared<const SnapshotState>(
        TRY(run_with_connection([&](ReconnectingConnection& connection) {
          if (attempt_count > 1) connection.add_count(Counter::kListingRestarts);
          return connection.run_with_page_repair([&] {
            return advance_snapshot(connection, directory_, snapshot, snapshot_version,
                                    removal_logs, retention_time.has_value());
          });
        })));
  }

  Volume& volume_;
  const Caller& caller_;
  const InodeNumber directory_;
};

}  // namespace

Result<SharedState> find_or_build_snapshot(Volume& volume, const Caller& caller,
                                           InodeNumber directory,
                                           const SnapshotVersion& snapshot_version) {
  return DirectoryLister(volume, caller, directory).find_or_build_snapshot(snapshot_version);
}

Result<std::string> find_directory_name(Volume& volume, const std::stop_token& stop_token,
                                        const InodeRecord& directory) {
  const Caller superuser{.stop_token = stop_token};
  const SharedState state =
      TRY(find_or_build_snapshot(volume, superuser, directory.parent,
                                 TRY(load_snapshot_version(volume, superuser, directory.parent))));
  std::string name;
  const auto visit_entry = [&](const DirectoryEntryView& entry) {
    if (entry.inode == directory.number) name = entry.name;
    return name.empty();
  };
  if (state->base_entries.visit_visible_entries(0, visit_entry))
    state->records.visit_visible_entries(0, visit_entry);
  return name;
}

}  // namespace poolfs
