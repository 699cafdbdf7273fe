#include "tools/prune/pruner.h"

#include <fcntl.h>

#include <map>
#include <thread>

#include "common/units.h"
#include "tools/prune/unverified_files.h"

namespace poolfs::prune {
namespace {

// The pause between periodic scans, as a multiple of the duration of a scan.
constexpr int kScanPauseFactor = 9;
// Ends a pass whose target stays unmet while other hosts keep publishing.
constexpr int kMaxScansPerPass = 3;
// Ends a pass while matching files keep changing where no scan finds them.
constexpr int kMaxVerificationCount = 8;
// Only in the first pass: a watching pruner must keep up with the writers, and will scan again.
constexpr int kOpenFileRetryCount = 5;
// An empty directory is removed at this age, or at the maximum age of files if that is lower.
constexpr std::chrono::milliseconds kMaxEmptyDirectoryAge = std::chrono::hours(1);
// A publisher has created its file by then. This age applies if at least kMinExcessDirectoryCount
// empty directories hold a scarce resource.
constexpr std::chrono::milliseconds kMinEmptyDirectoryAge = std::chrono::seconds(1);
constexpr size_t kMinExcessDirectoryCount = 32;

Result<Timestamp> get_pool_time(const DirectoryHandle& directory) {
  return TRY(directory.get_entry_state(".")).pool_time;
}

}  // namespace

Pruner::Pruner(PruneOptions options, PruneObserver observer)
    : options_(std::move(options)), observer_(std::move(observer)) {}

Result<PruneReport> Pruner::run_pass() {
  // Open only during a pass, so that a watching pruner does not keep the mount busy.
  const auto root = TRY(options_.open_directory(options_.directory));
  std::string unmet_target = TRY(scan_and_evict(*root));
  // Free space is measured, and a watching pruner scans again by itself.
  if (unmet_target.empty() && is_first_pass_ && report_.failure_count == 0 &&
      !options_.is_dry_run && options_.needs_scan()) {
    // A rename into a part that is already listed gives no error, and an origin filter must not
    // miss that entry.
    unmet_target = TRY(options_.origin_filter.is_empty()
                           ? evict_moved_entries(*root, scan_.tree.has_missing_name)
                           : evict_unverified_entries(*root));
  }
  is_first_pass_ = false;
  const std::lock_guard lock(mutex_);
  report_.other_files = scan_.tree.other_files;
  report_.unmet_target = std::move(unmet_target);
  return std::exchange(report_, {});
}

// Files that an old scan lacks are newer than those it has, so its order is still right. But only
// a scan that started in this pass can show that nothing is left.
Result<std::string> Pruner::scan_and_evict(const DirectoryHandle& root, bool has_new_scan) {
  const bool is_scan_allowed = Clock::now() >= scan_.next_scan_time;
  const bool was_exhausted = std::exchange(is_exhausted_, false);
  bool should_scan = background_scan_.valid() ? background_scan_.wait_for(Clock::duration(0)) ==
                                                    std::future_status::ready
                                              : is_scan_allowed && options_.needs_scan();
  if (has_new_scan) should_scan = false;
  for (int scan_count = has_new_scan ? 1 : 0;; should_scan = true) {
    if (should_scan) {
      scan_count += background_scan_.valid() ? 0 : 1;
      TRY(replace_scan());
    }
    const std::string target = TRY(evict_to_targets(root));
    if (target.empty()) return "";
    if (scan_count == 0) {
      is_exhausted_ = was_exhausted && !is_scan_allowed;
      if (is_exhausted_) return "";
      continue;
    }
    const std::lock_guard lock(mutex_);
    // Another scan would report the same failures again.
    is_exhausted_ = outdated_victim_count_ == 0 || report_.failure_count > 0;
    if (!is_exhausted_ && scan_count < kMaxScansPerPass) continue;
    if (!is_exhausted_)
      return "files are published or used as fast as they are evicted, and " + target;
    if (kept_victim_count_ > 0) return "the remaining files are open or protected, and " + target;
    if (!skipped_files_.empty()) return target + ", and the remaining files hold none of those";
    return "no file is left to evict, but " + target;
  }
}

Result<std::string> Pruner::evict_moved_entries(const DirectoryHandle& root,
                                                bool may_lack_entries) {
  std::optional<InodeVersions> first_versions;
  for (int scan_count = 1; report_.failure_count == 0; ++scan_count) {
    // `may_lack_entries` counts only once, since other programs may remove names during every scan.
    const bool is_incomplete =
        std::exchange(may_lack_entries, false) || TRY(has_missed_directory(root, first_versions));
    if (!is_incomplete && missed_inodes_.empty()) break;
    const std::unordered_set<InodeNumber> inodes = std::exchange(missed_inodes_, {});
    TRY(replace_scan());
    const auto is_missed = [&](const CacheFile& file) { return inodes.contains(file.state.inode); };
    if (!is_incomplete && std::ranges::none_of(remaining_files_, is_missed) &&
        !TRY(has_missed_directory(root, first_versions))) {
      break;
    }
    if (scan_count == kMaxVerificationCount) return "entries are moved during every scan";
    std::string target = TRY(scan_and_evict(root, /*has_new_scan=*/true));
    if (!target.empty()) return target;
  }
  return "";
}

// A directory that moves from a part that the scan has not listed into one that it has leaves no
// trace in the scan. Only the table shows it.
Result<bool> Pruner::has_missed_directory(const DirectoryHandle& root,
                                          std::optional<InodeVersions>& first_versions) const {
  const ScannedTree& tree = scan_.tree;
  if (!options_.origin_filter.is_empty() ||
      TRY(load_move_count(root)) == tree.directories.front().scope.move_count) {
    return false;
  }
  // Its origins match no file.
  const InodeQuery query{.min_origin = {.birth_time = 1}};
  const InodeVersions versions = TRY(scan_inode_table(root, query, options_.thread_count));
  // Later directories must not cause further scans.
  if (!first_versions) first_versions = versions;
  return lacks_directory(tree, *first_versions, versions);
}

Result<std::string> Pruner::evict_unverified_entries(const DirectoryHandle& root) {
  UnverifiedFiles files(root, options_.origin_filter, options_.thread_count);
  TRY(files.load_files());
  for (int scan_count = 1;; ++scan_count) {
    TRY(replace_scan());
    std::string target = TRY(scan_and_evict(root, /*has_new_scan=*/true));
    if (!target.empty() || report_.failure_count > 0) return target;
    TRY(files.remove_verified_files(scan_.tree));
    // A user's table scan can omit the files of others, so a failed removal must cause a scan too.
    if (files.get_count() == 0) return evict_moved_entries(root, /*may_lack_entries=*/false);
    if (scan_count < kMaxVerificationCount) continue;
    return fmt::format(
        "{} matching files may remain, since they or directories were changed during "
        "each of {} scans; repeat the command",
        files.get_count(), scan_count);
  }
}

Result<void> Pruner::prefetch_scan() {
  const SpaceUsage usage = TRY(TRY(options_.open_directory(options_.directory))->get_space_usage());
  const double fraction = TRY(get_min_free_fraction(usage));
  if (SpaceDeficit(usage, std::min(2 * fraction, 1.0)).find_scarce_resource() == nullptr) {
    is_scan_outdated_ = true;
    return {};
  }
  const bool is_half_used = 2 * remaining_files_.size() < scan_.tree.files.size();
  const bool is_useless = is_scan_outdated_ || scan_.tree.files.empty();
  if ((is_half_used || (is_useless && Clock::now() >= scan_.next_scan_time)) &&
      !background_scan_.valid()) {
    background_scan_ = std::async(std::launch::async, &Pruner::scan_tree, this);
  }
  return {};
}

Result<Pruner::Scan> Pruner::scan_tree() {
  const auto start_time = Clock::now();
  const auto report_scanned_files = [&](size_t file_count) {
    const std::lock_guard lock(mutex_);
    report_.scanned_count += file_count;
    observer_.report_progress(report_);
  };
  const auto root = TRY(options_.open_directory(options_.directory));
  std::map<std::string, Error> failures;
  const auto add_failure = [&](const std::string& path, const Error& error) {
    const std::lock_guard lock(mutex_);
    failures[path] = error;
  };
  ScannedTree tree;
  // An outage gives EIO too, and its partial scan would evict new entries. Only damage repeats.
  for (int scan_count = 1;; ++scan_count) {
    const auto earlier_failures = std::exchange(failures, {});
    tree = {};
    tree = TRY(scan_cache_tree(*root, options_.thread_count, {report_scanned_files, add_failure},
                               options_.origin_filter));
    const auto is_confirmed = [&](const auto& failure) {
      return failure.second.code != EIO || earlier_failures.contains(failure.first);
    };
    if (std::ranges::all_of(failures, is_confirmed)) break;
    if (scan_count == kMaxScansPerPass) return make_error(EIO);
  }
  for (const std::lock_guard lock(mutex_); const auto& [path, error] : failures)
    record_failure(path, error);
  const auto end_time = Clock::now();
  return Scan{std::move(tree), end_time + kScanPauseFactor * (end_time - start_time)};
}

void Pruner::discard_scan() {
  earlier_writable_path_ = get_writable_path();
  writable_directory_ = nullptr;
  remaining_files_ = {};
  skipped_files_.clear();
  missed_inodes_.clear();
  empty_directories_ = {};
  outdated_victim_count_ = kept_victim_count_ = expired_count_ = 0;
  scan_ = {};
}

Result<void> Pruner::replace_scan() {
  discard_scan();
  scan_ = TRY(background_scan_.valid() ? background_scan_.get() : scan_tree());
  is_scan_outdated_ = false;
  remaining_files_ = scan_.tree.files;
  empty_directories_ = EmptyDirectories(scan_.tree);
  tree_bytes_ = scan_.tree.other_files.byte_count;
  for (std::span<const CacheFile> files = remaining_files_; !files.empty();) {
    tree_bytes_ += Victim{take_inode(files)}.get_byte_count();
  }
  return {};
}

Result<std::string> Pruner::evict_to_targets(const DirectoryHandle& root) {
  SpaceDeficit deficit;
  while (true) {
    deficit = TRY(measure_deficit(root));
    if (TRY(remove_directories(root, deficit.is_metadata_scarce()))) continue;
    const std::vector<Victim> victims = select_victims(deficit, TRY(get_pool_time(root)));
    if (victims.empty()) break;
    if (options_.is_dry_run) {
      for (const Victim& victim : victims) record_victim({victim.names, EvictionOutcome::kRemoved});
      outdated_victim_count_ = 0;
      break;
    }
    const Result<void> result = evict_victims(root, victims, options_.thread_count,
                                              is_first_pass_ ? kOpenFileRetryCount : 0,
                                              [&](const Victim& victim) { record_victim(victim); });
    // Some victims remain, and are older than the rest of the scan.
    if (!result) discard_scan();
    TRY(result);
  }

  if (const char* resource = deficit.find_scarce_resource()) {
    return fmt::format("the pool still has too few free {}", resource);
  }
  if (expired_count_ > 0) return fmt::format("{} entries are older than --max-age", expired_count_);
  if (tree_bytes_ <= options_.max_size.value_or(tree_bytes_)) return "";
  return fmt::format("the files still take {}", format_size(tree_bytes_));
}

Result<bool> Pruner::remove_directories(const DirectoryHandle& root, bool is_metadata_scarce) {
  if (options_.is_dry_run || empty_directories_.get_count() == 0) return false;
  const bool has_excess =
      is_metadata_scarce && empty_directories_.get_count() >= kMinExcessDirectoryCount;
  const std::chrono::nanoseconds min_age =
      has_excess ? kMinEmptyDirectoryAge
                 : std::clamp(options_.max_age.value_or(kMaxEmptyDirectoryAge),
                              kMinEmptyDirectoryAge, kMaxEmptyDirectoryAge);
  // A single pass would otherwise evict files in place of directories that are a moment too new.
  if (has_excess && is_first_pass_ && outdated_victim_count_ == 0 &&
      empty_directories_.find_latest_change_time() > TRY(get_pool_time(root)) - min_age.count()) {
    std::this_thread::sleep_for(min_age);
  }
  const uint64_t count = TRY(empty_directories_.remove_directories(
      root, TRY(get_pool_time(root)) - min_age.count(), options_.thread_count));
  const std::lock_guard lock(mutex_);
  report_.removed_directory_count += count;
  return count > 0;
}

std::string Pruner::get_writable_path() const {
  return writable_directory_ != nullptr ? writable_directory_->get_path() : earlier_writable_path_;
}

// A user who may not write to the root sends the request through a directory below it.
Result<void> Pruner::reclaim_space(const DirectoryHandle& root, ReclaimScope scope) const {
  auto result = root.reclaim_space(scope);
  const auto is_denied = [&] {
    const int code = result ? 0 : result.error().code;
    return code == EACCES || code == ENOENT || code == ENAMETOOLONG;
  };
  if (!is_denied()) return result;
  for (std::filesystem::path path = get_writable_path(); is_denied() && !path.empty();
       path = path.parent_path()) {
    result = root.open_directory(path, O_RDONLY).and_then([&](auto directory) {
      return directory->reclaim_space(scope);
    });
  }
  return is_denied() ? Result<void>() : result;
}

Result<double> Pruner::get_min_free_fraction(const SpaceUsage& usage) const {
  const uint64_t capacity = usage.data_blocks.capacity * kBlockSize;
  if (options_.min_free_bytes >= capacity) {
    return make_error(EINVAL, "--min-free {} is not below the pool's data capacity of {}",
                      format_size(options_.min_free_bytes), format_size(capacity));
  }
  return std::max(options_.min_free_fraction,
                  static_cast<double>(options_.min_free_bytes) / static_cast<double>(capacity));
}

Result<SpaceDeficit> Pruner::measure_deficit(const DirectoryHandle& root) const {
  const SpaceUsage usage = TRY(root.get_space_usage());
  const double fraction = TRY(get_min_free_fraction(usage));
  const SpaceDeficit deficit(usage, fraction);
  if (deficit.find_scarce_resource() == nullptr || options_.is_dry_run) return deficit;
  // Releasing retired records restarts the listings of all hosts, so it is done only if it helps.
  TRY(reclaim_space(root, deficit.is_scarce(&SpaceUsage::records) ? ReclaimScope::kEverything
                                                                  : ReclaimScope::kOrphans));
  return SpaceDeficit(TRY(root.get_space_usage()), fraction);
}

std::vector<Victim> Pruner::select_victims(SpaceDeficit& deficit, Timestamp now) {
  std::vector<Victim> victims;
  if (options_.max_age) expiry_time_ = now - std::chrono::nanoseconds(*options_.max_age).count();
  uint64_t kept_bytes = tree_bytes_;
  const auto must_be_removed = [&](const CacheFile& file) {
    return file.ignores_use || kept_bytes > options_.max_size.value_or(kept_bytes) ||
           (options_.max_age && file.last_use_time <= expiry_time_);
  };
  const auto try_select = [&](const Victim& victim) {
    if (!must_be_removed(victim.names[0]) && !deficit.is_reduced_by(victim.names)) return false;
    victims.push_back(victim);
    deficit.subtract_file(victim.names);
    kept_bytes -= victim.get_byte_count();
    return true;
  };
  for (const Victim& victim : std::exchange(skipped_files_, {})) {
    if (!try_select(victim)) skipped_files_.push_back(victim);
  }
  while (!remaining_files_.empty() &&
         (deficit.find_scarce_resource() != nullptr || must_be_removed(remaining_files_[0]))) {
    const Victim victim{take_inode(remaining_files_)};
    if (!try_select(victim)) skipped_files_.push_back(victim);
  }
  return victims;
}

void Pruner::record_victim(const Victim& victim) {
  const std::lock_guard lock(mutex_);
  if ((victim.outcome == EvictionOutcome::kChanged || victim.outcome == EvictionOutcome::kOpen) &&
      options_.max_age && victim.names[0].last_use_time <= expiry_time_) {
    ++expired_count_;
  }
  // The other targets count a changed victim themselves.
  const bool has_changed =
      victim.names[0].ignores_use &&
      (victim.outcome == EvictionOutcome::kChanged || victim.outcome == EvictionOutcome::kUsed);
  if (is_first_pass_ && (has_changed || victim.outcome == EvictionOutcome::kAlreadyGone))
    missed_inodes_.insert(victim.names[0].state.inode);
  switch (victim.outcome) {
    case EvictionOutcome::kRemoved:
      ++report_.removed_count;
      report_.removed_bytes += victim.get_byte_count();
      for (const CacheFile& name : victim.names) observer_.report_removal(name);
      writable_directory_ = victim.names[0].directory;
      [[fallthrough]];
    case EvictionOutcome::kAlreadyGone:
      tree_bytes_ -= victim.get_byte_count();
      empty_directories_.subtract_victim(victim);
      ++outdated_victim_count_;
      break;
    case EvictionOutcome::kUsed:
    case EvictionOutcome::kChanged:
      ++report_.changed_count;
      ++outdated_victim_count_;
      break;
    case EvictionOutcome::kOpen:
      ++report_.changed_count;
      ++kept_victim_count_;
      break;
    case EvictionOutcome::kFailed:
      ++kept_victim_count_;
      record_failure(victim.names[0].get_path(), victim.error);
      break;
  }
  observer_.report_progress(report_);
}

void Pruner::record_failure(const std::string& path, const Error& error) {
  ++report_.failure_count;
  observer_.report_failure(path, error);
}

}  // namespace poolfs::prune
