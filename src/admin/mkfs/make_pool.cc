#include "poolfs/make_pool.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <thread>

#include "admin/mkfs/creation_options.h"
#include "admin/mkfs/format_pool.h"
#include "admin/mkfs/invalidate_pool.h"
#include "admin/mkfs/make_pool_in_place.h"
#include "admin/mkfs/new_pool_file.h"
#include "common/units.h"
#include "image/image_writer.h"
#include "image/source_directory.h"

namespace poolfs {
namespace {

using Phase = MakePoolProgress::Phase;

size_t get_thread_count() {
  // More threads only contend in the kernel. See journal/base-image-format.md.
  constexpr unsigned kMaxThreadCount = 8;
  return std::clamp(std::thread::hardware_concurrency(), 1U, kMaxThreadCount);
}

// Sums the amounts that threads report for one phase.
class PhaseProgress {
 public:
  PhaseProgress(const MakePoolOptions& options, Phase phase, uint64_t total)
      : options_(options), progress_{.phase = phase, .total = total} {
    add_completed(0);
  }

  void add_completed(uint64_t amount) {
    const std::lock_guard lock(mutex_);
    progress_.completed += amount;
    if (options_.report_progress) options_.report_progress(progress_);
  }

 private:
  const MakePoolOptions& options_;
  std::mutex mutex_;
  MakePoolProgress progress_;
};

Result<ImagePlan> plan_base_image(const MakePoolOptions& options) {
  if (options.base_directory.empty()) {
    if (!options.sealed_paths.empty()) return make_error(EINVAL, "--seal requires --base");
    const ImageItem root = {.path = "/",
                            .mode = S_IFDIR | 0755,
                            .uid = geteuid(),
                            .gid = getegid(),
                            .modify_time = get_system_environment().get_wall_time()};
    return plan_image({&root, 1});
  }
  PhaseProgress progress(options, Phase::kScanning, 0);
  ImagePlan plan = TRY(scan_source_directory(
      options.base_directory,
      {.sealed_paths = options.sealed_paths,
       .thread_count = get_thread_count(),
       .report_progress = [&](uint64_t name_count) { progress.add_completed(name_count); }}));
  if (options.has_checksums) plan.add_data_checksums();
  return plan;
}

Result<Superblock> plan_pool(uint64_t size, const MakePoolOptions& options, const ImagePlan& plan) {
  const FormatOptions format_options{.image_size = plan.get_size(),
                                     .max_entries = options.max_entries,
                                     .max_hosts = options.max_hosts,
                                     .lease = options.lease,
                                     .member_count = options.server_count,
                                     .has_checksums = options.has_checksums,
                                     .record_count = options.record_count,
                                     .word_line_count = options.word_line_count,
                                     .listing_page_count = options.listing_page_count};
  Superblock superblock =
      TRY(plan_superblock(size, format_options, get_system_environment().generate_random()));
  if (plan.has_traversed_directory()) superblock.features |= kTraversedDirectoryFeature;
  if (options.should_record_options) record_creation_options(superblock, options);
  superblock.checksum = compute_superblock_checksum(superblock);
  return superblock;
}

Result<void> write_pool(const std::shared_ptr<Pool>& pool, const MakePoolOptions& options,
                        const ImagePlan& plan, const Superblock& superblock, bool is_zero_filled) {
  PhaseProgress progress(options, Phase::kCopying, plan.get_size());
  return format_pool(pool, superblock, is_zero_filled, [&](Region region) {
    return write_image(
        plan, *pool, region,
        {.thread_count = get_thread_count(),
         .report_progress = [&](uint64_t byte_count) { progress.add_completed(byte_count); }});
  });
}

Result<bool> is_zero_filled(const MappedPool& pool) {
  static constexpr std::array<std::byte, size_t{64} << 10> kZeros{};
  std::vector<std::byte> buffer(kZeros.size());
  for (uint64_t offset = 0; offset < pool.get_size(); offset += buffer.size()) {
    buffer.resize(std::min(kZeros.size(), pool.get_size() - offset));
    auto read = PoolOperation::make_read(PoolOffset{offset}, buffer);
    TRY(pool.get_memory().execute({&read, 1}));
    if (!std::equal(buffer.begin(), buffer.end(), kZeros.begin())) return false;
  }
  return true;
}

Result<void> make_pool_file(const std::filesystem::path& path, const MakePoolOptions& options) {
  const std::filesystem::path target = TRY(resolve_pool_path(path));
  if (options.size == 0) return make_error(EINVAL, "{}: a pool file needs --size", path.native());
  const NewPoolFile file = TRY(NewPoolFile::create(target, options.should_overwrite));
  const ImagePlan plan = TRY(plan_base_image(options));
  const Superblock superblock = TRY(plan_pool(options.size, options, plan));

  PhaseProgress progress(options, Phase::kAllocating, superblock.get_file_size());
  const auto pool = TRY(file.allocate_pool(superblock.get_file_size()));
  progress.add_completed(superblock.get_file_size());
  TRY(write_pool(pool, options, plan, superblock, true));
  return file.publish_file();
}

}  // namespace

Result<void> make_pool_in_place(const std::shared_ptr<MappedPool>& pool,
                                const MakePoolOptions& options) {
  if (options.size != 0 && options.size != pool->get_size()) {
    return make_error(EINVAL, "{}: the device has {} bytes ({}), not {}; omit --size",
                      pool->get_location(), pool->get_size(), format_size(pool->get_size()),
                      options.size);
  }
  TRY(check_unused(*pool));
  if (!options.should_overwrite && !TRY(is_zero_filled(*pool))) {
    return make_overwrite_error(pool->get_location());
  }
  const ImagePlan plan = TRY(plan_base_image(options));
  const Superblock superblock = TRY(plan_pool(pool->get_size(), options, plan));
  // Check again, since the scan of the base directory may have taken minutes.
  TRY(check_unused(*pool));
  TRY(invalidate_pool(pool, get_system_environment()));
  return write_pool(pool, options, plan, superblock, !options.should_overwrite);
}

Result<void> make_pool(const std::filesystem::path& path, const MakePoolOptions& options) {
  std::error_code error;
  if (options.server_count == 1 && is_character_file(path, error)) {
    return make_pool_in_place(TRY(MappedPool::open_path(path)), options);
  }
  return make_pool_file(path, options);
}

}  // namespace poolfs
