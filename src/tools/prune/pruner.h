// Evicts the least recently used cache entries of a directory.
//
// Pruners on several hosts do not coordinate. Together they evict what one would, because:
// 1. All sort the files into the same order, and evict a prefix of it.
// 2. A victim that is already gone counts as evicted, unless the next scan finds it at another
// path.
// 3. Free space is measured after the scan, and after orphans are reclaimed. What another pruner
//    removed is then either free in the measurement or counted under 2. If it is both, the round
//    evicts too little, and the next round measures again.
#pragma once

#include <chrono>
#include <filesystem>
#include <future>
#include <mutex>
#include <optional>
#include <unordered_set>

#include "tools/prune/empty_directories.h"
#include "tools/prune/inode_table.h"
#include "tools/prune/space_deficit.h"

namespace poolfs::prune {

struct PruneOptions {
  std::filesystem::path directory;
  std::optional<uint64_t> max_size{};
  std::optional<std::chrono::milliseconds> max_age{};
  // The larger of these two applies, as the same fraction of every resource of the pool.
  double min_free_fraction = 0;
  uint64_t min_free_bytes = 0;
  bool is_dry_run = false;
  size_t thread_count = 1;
  // Unless it is empty, the only target is the removal of every entry that matches.
  OriginFilter origin_filter{};
  // Called with `directory` for each pass and each scan.
  std::function<Result<std::unique_ptr<DirectoryHandle>>(const std::filesystem::path&)>
      open_directory = [](const std::filesystem::path& path) { return open_mount_directory(path); };

  bool needs_scan() const { return max_size || max_age || !origin_filter.is_empty(); }
};

struct PruneReport {
  uint64_t scanned_count = 0;
  uint64_t removed_count = 0;  // Of inodes, like the counts below.
  uint64_t removed_bytes = 0;
  uint64_t changed_count = 0;  // Used since the scan, or open.
  uint64_t failure_count = 0;
  uint64_t removed_directory_count = 0;
  OtherFiles other_files{};  // Of the latest scan.
  // Which target is not met, and why. Empty if all are met, or if only a later scan can tell.
  std::string unmet_target{};
};

// Called from any thread, one call at a time. Paths are relative to PruneOptions::directory.
struct PruneObserver {
  std::function<void(const PruneReport&)> report_progress = [](auto&) {};
  std::function<void(const CacheFile&)> report_removal = [](auto&) {};
  std::function<void(const std::string& path, const Error&)> report_failure = [](auto&, auto&) {};
};

class Pruner {
 public:
  explicit Pruner(PruneOptions options, PruneObserver observer = {});

  // Evicts until every target is met or no scanned file is left. The first call scans the tree.
  // Later calls reuse that scan, until the next one is due or needed.
  Result<PruneReport> run_pass();
  // Between passes: starts the next scan in the background if free space is near its target and the
  // scanned files are running out, so that no pass has to wait for it.
  Result<void> prefetch_scan();

 private:
  using Clock = std::chrono::steady_clock;

  struct Scan {
    ScannedTree tree;
    Clock::time_point next_scan_time;
  };

  Result<Scan> scan_tree();
  void discard_scan();
  // Waits for the background scan, or scans now if there is none.
  Result<void> replace_scan();
  // Returns the value for PruneReport::unmet_target.
  Result<std::string> scan_and_evict(const DirectoryHandle& root, bool has_new_scan = false);
  // After scan_and_evict() has met the targets: evicts what a rename has hidden from it.
  Result<std::string> evict_moved_entries(const DirectoryHandle& root, bool may_lack_entries);
  // After scan_and_evict() with an origin filter: scans until no matching file can have been
  // missed.
  Result<std::string> evict_unverified_entries(const DirectoryHandle& root);
  // True if the current scan lacks files of a directory that is in `first_versions`, which the
  // first table scan sets. Always false with an origin filter, whose files are verified instead.
  Result<bool> has_missed_directory(const DirectoryHandle& root,
                                    std::optional<InodeVersions>& first_versions) const;
  // Works on the current scan, and returns a description of a target that it cannot meet.
  Result<std::string> evict_to_targets(const DirectoryHandle& root);
  Result<double> get_min_free_fraction(const SpaceUsage& usage) const;
  std::string get_writable_path() const;
  Result<void> reclaim_space(const DirectoryHandle& root, ReclaimScope scope) const;
  // Returns false if it removed none.
  Result<bool> remove_directories(const DirectoryHandle& root, bool is_metadata_scarce);
  Result<SpaceDeficit> measure_deficit(const DirectoryHandle& root) const;
  // Takes the least recently used files that help, until their removal should meet every target.
  std::vector<Victim> select_victims(SpaceDeficit& deficit, Timestamp now);
  void record_victim(const Victim& victim);
  void record_failure(const std::string& path, const Error& error);

  PruneOptions options_;
  PruneObserver observer_;
  Scan scan_;
  std::span<const CacheFile> remaining_files_;
  // Used earlier than the remaining files, but their removal would not have helped.
  std::vector<Victim> skipped_files_;
  bool is_scan_outdated_ = false;  // The pool has filled since the scan.
  bool is_exhausted_ = false;      // The previous pass scanned, and found nothing to evict.
  bool is_first_pass_ = true;

  // Guarded by `mutex_` while victims are evicted.
  uint64_t tree_bytes_ = 0;
  EmptyDirectories empty_directories_;
  uint64_t outdated_victim_count_ = 0;  // Those of the current scan that are gone or have changed.
  uint64_t kept_victim_count_ = 0;      // Those that are open or could not be removed.
  Timestamp expiry_time_ = 0;   // An entry that was last used by then exceeds the maximum age.
  uint64_t expired_count_ = 0;  // The victims that stay although they exceed it.
  // The victims that were gone or had changed, and that a rename may have left below the directory.
  std::unordered_set<InodeNumber> missed_inodes_;
  // A directory from which this user has removed a file: in the current scan, or in an earlier one.
  const CacheDirectory* writable_directory_ = nullptr;
  std::string earlier_writable_path_;

  std::mutex mutex_;  // Guards `report_` and the observer.
  PruneReport report_;
  std::future<Result<Scan>> background_scan_;  // Last, so that it ends before the other members.
};

}  // namespace poolfs::prune
