#include "prune/pruner.h"

#include <fcntl.h>

#include "common/units.h"
#include "fuse/ioctl.h"

namespace poolfs::prune {
namespace {

// The pause between periodic scans, as a multiple of the duration of a scan.
constexpr int kScanPauseFactor = 9;

// Removes the names of the first inode from `files`, and returns them.
std::span<const CacheFile> take_inode(std::span<const CacheFile>& files) {
  size_t count = 1;
  while (count < files.size() && files[count].state.serial_number == files[0].state.serial_number)
    ++count;
  return std::exchange(files, files.subspan(count)).first(count);
}

Result<FileDescriptor> open_root(const std::filesystem::path& path) {
  FileDescriptor root(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!root.is_valid()) return make_error(errno);
  const Result<SpaceUsage> usage = fuse::get_space_usage(root.get());
  if (usage) return root;
  const int code = usage.error().code;
  if (code == ENOTTY || code == ENOSYS) return make_error(code, "not on a poolfs mount");
  return make_error(code);
}

}  // namespace

Pruner::Pruner(PruneOptions options, PruneObserver observer)
    : options_(std::move(options)), observer_(std::move(observer)) {}

Result<PruneReport> Pruner::run_pass() {
  // Open only during a pass, so that a watching pruner does not keep the mount busy.
  const FileDescriptor root = TRY(open_root(options_.directory));
  const bool is_scan_allowed = Clock::now() >= scan_.next_scan_time;
  const bool is_scan_due =
      background_scan_.valid()
          ? background_scan_.wait_for(Clock::duration(0)) == std::future_status::ready
          : is_scan_allowed && (options_.max_size || options_.max_age);
  if (is_scan_due) TRY(replace_scan());
  // Files that an old scan lacks are newer than those it has, so its order is still right.
  const bool had_files = !remaining_files_.empty();
  std::string unmet_target = TRY(evict_to_targets(root.get()));
  if (!unmet_target.empty() && !is_scan_due &&
      (had_files || is_scan_allowed || background_scan_.valid())) {
    TRY(replace_scan());
    unmet_target = TRY(evict_to_targets(root.get()));
  }
  const std::lock_guard lock(mutex_);
  report_.unmet_target = std::move(unmet_target);
  return std::exchange(report_, {});
}

Result<void> Pruner::prefetch_scan() {
  const SpaceUsage usage = TRY(fuse::get_space_usage(TRY(open_root(options_.directory)).get()));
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
  const auto report_failure = [&](const std::string& path, const Error& error) {
    const std::lock_guard lock(mutex_);
    record_failure(path, error);
  };
  const FileDescriptor root = TRY(open_root(options_.directory));
  CacheTree tree = TRY(
      scan_cache_tree(root.get(), options_.thread_count, {report_scanned_files, report_failure}));
  const auto end_time = Clock::now();
  return Scan{std::move(tree), end_time + kScanPauseFactor * (end_time - start_time)};
}

Result<void> Pruner::replace_scan() {
  remaining_files_ = {};
  scan_ = {};
  scan_ = TRY(background_scan_.valid() ? background_scan_.get() : scan_tree());
  is_scan_outdated_ = false;
  remaining_files_ = scan_.tree.files;
  tree_bytes_ = 0;
  for (std::span<const CacheFile> files = remaining_files_; !files.empty();) {
    tree_bytes_ += Victim{take_inode(files)}.get_byte_count();
  }
  return {};
}

Result<std::string> Pruner::evict_to_targets(int root_fd) {
  SpaceDeficit deficit;
  std::vector<Victim> victims;
  do {
    deficit = TRY(measure_deficit(root_fd));
    victims = select_victims(deficit);
    if (options_.is_dry_run) {
      for (const Victim& victim : victims) record_victim({victim.names, EvictionOutcome::kRemoved});
      break;
    }
    TRY(evict_victims(root_fd, victims, options_.thread_count,
                      [&](const Victim& victim) { record_victim(victim); }));
  } while (!victims.empty());

  if (const char* resource = deficit.find_scarce_resource()) {
    return fmt::format("the pool still has too few free {}", resource);
  }
  if (tree_bytes_ <= options_.max_size.value_or(tree_bytes_)) return "";
  return fmt::format("the files still take {}", format_size(tree_bytes_));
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

Result<SpaceDeficit> Pruner::measure_deficit(int root_fd) const {
  const SpaceUsage usage = TRY(fuse::get_space_usage(root_fd));
  const double fraction = TRY(get_min_free_fraction(usage));
  const SpaceDeficit deficit(usage, fraction);
  if (deficit.find_scarce_resource() == nullptr || options_.is_dry_run) return deficit;
  // Releasing retired records restarts the listings of all hosts, so it is done only if it helps.
  TRY(fuse::reclaim_space(root_fd, deficit.is_scarce(&SpaceUsage::records)
                                       ? ReclaimScope::kEverything
                                       : ReclaimScope::kOrphans));
  return SpaceDeficit(TRY(fuse::get_space_usage(root_fd)), fraction);
}

std::vector<Victim> Pruner::select_victims(SpaceDeficit& deficit) {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  const auto is_expired = [&](const CacheFile& file) {
    return options_.max_age &&
           std::chrono::nanoseconds(file.get_last_use_time()) <= now - *options_.max_age;
  };
  std::vector<Victim> victims;
  uint64_t kept_bytes = tree_bytes_;
  while (!remaining_files_.empty() &&
         (deficit.find_scarce_resource() != nullptr || is_expired(remaining_files_[0]) ||
          kept_bytes > options_.max_size.value_or(kept_bytes))) {
    const Victim& victim = victims.emplace_back(Victim{take_inode(remaining_files_)});
    deficit.subtract_file(victim.names);
    kept_bytes -= victim.get_byte_count();
  }
  return victims;
}

void Pruner::record_victim(const Victim& victim) {
  const std::lock_guard lock(mutex_);
  switch (victim.outcome) {
    case EvictionOutcome::kRemoved:
      ++report_.removed_count;
      report_.removed_bytes += victim.get_byte_count();
      for (const CacheFile& name : victim.names) observer_.report_removal(name.get_path());
      [[fallthrough]];
    case EvictionOutcome::kAlreadyGone:
      tree_bytes_ -= victim.get_byte_count();
      break;
    case EvictionOutcome::kChanged:
      ++report_.changed_count;
      break;
    case EvictionOutcome::kFailed:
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
