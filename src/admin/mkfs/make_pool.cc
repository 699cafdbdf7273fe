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
#include "admin/mkfs/served_pool.h"
#include "admin/pool_member.h"
#include "common/units.h"
#include "format/level_word.h"
#include "host/host_table.h"
#include "image/image_writer.h"
#include "image/source_directory.h"
#include "pool/mapped/backing_store.h"
#include "pool/partitioned/member_connection.h"
#include "pool/partitioned/partitioned_pool.h"

namespace poolfs {
namespace {

using Phase = MakePoolProgress::Phase;

size_t get_thread_count() {
  // More threads only contend in the kernel. See journal/core/base-image-format.md.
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

Result<Superblock> plan_pool(uint64_t size, const MakePoolOptions& options, const ImagePlan& plan,
                             const FileDescriptor& file) {
  const auto divide_count = [&](uint64_t count) {
    return divide_up(count, std::max(options.partition_count, 1U));
  };
  const FormatOptions format_options{.image_size = plan.get_size(),
                                     .max_entries = options.max_entries,
                                     .max_hosts = options.max_hosts,
                                     .lease = options.lease,
                                     .has_checksums = options.has_checksums,
                                     .is_on_disk = TRY(is_on_disk(file.get())),
                                     .partition_count = options.partition_count,
                                     .record_count = divide_count(options.record_count),
                                     .word_line_count = divide_count(options.word_line_count),
                                     .listing_page_count = divide_count(options.listing_page_count),
                                     .places_inodes_at_random = options.places_inodes_at_random};
  Superblock superblock =
      TRY(plan_superblock(size, format_options, get_system_environment().generate_random()));
  if (plan.has_traversed_directory()) superblock.features |= kTraversedDirectoryFeature;
  if (options.should_record_options) record_creation_options(superblock, options);
  superblock.checksum = compute_superblock_checksum(superblock);
  return superblock;
}

Result<void> copy_base_image(Pool& pool, const MakePoolOptions& options, const ImagePlan& plan,
                             Region region) {
  PhaseProgress progress(options, Phase::kCopying, plan.get_size());
  return write_image(
      plan, pool, region,
      {.thread_count = get_thread_count(),
       .report_progress = [&](uint64_t byte_count) { progress.add_completed(byte_count); }});
}

Result<void> write_pool(const std::shared_ptr<Pool>& pool, const MakePoolOptions& options,
                        const ImagePlan& plan, const Superblock& superblock, bool is_zero_filled) {
  return format_pool(pool, superblock, is_zero_filled,
                     [&](Region region) { return copy_base_image(*pool, options, plan, region); });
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

Result<void> make_pool_files(const std::filesystem::path& path, const MakePoolOptions& options) {
  TRY(resolve_pool_path(path));
  if (options.size == 0) return make_error(EINVAL, "{}: a pool file needs --size", path.native());
  std::vector<NewPoolFile> files;
  for (uint32_t index = 0; index < std::clamp(options.partition_count, 1U, kMaxPartitionCount);
       ++index) {
    files.push_back(TRY(NewPoolFile::create(TRY(resolve_pool_path(get_member_path(path, index))),
                                            options.should_overwrite)));
  }
  const ImagePlan plan = TRY(plan_base_image(options));
  const Superblock superblock = TRY(plan_pool(options.size, options, plan, files[0].get_file()));

  PhaseProgress progress(options, Phase::kAllocating, superblock.get_file_size() * files.size());
  std::vector<std::shared_ptr<Pool>> members;
  for (const NewPoolFile& file : files) {
    members.push_back(TRY(superblock.is_partitioned()
                              ? initialize_member(file, superblock, members.size())
                              : file.allocate_pool(superblock.get_file_size())));
    progress.add_completed(superblock.get_file_size());
  }
  const PartitionMap map = TRY(superblock.compute_layout()).get_partition_map();
  TRY(write_pool(
      superblock.is_partitioned() ? make_partitioned_pool(path, map, members) : members[0], options,
      plan, superblock, true));
  for (; !files.empty(); files.pop_back()) TRY(files.back().publish_file());
  return {};
}

}  // namespace

Result<void> make_unformatted_member(const std::filesystem::path& path,
                                     const MakePoolOptions& options) {
  const NewPoolFile file = TRY(NewPoolFile::create(TRY(resolve_pool_path(path)), false));
  const Superblock superblock =
      TRY(plan_pool(options.size, options, TRY(plan_base_image(options)), file.get_file()));
  const Layout layout = TRY(superblock.compute_layout());
  const auto member = TRY(initialize_member(file, superblock, 0));
  TRY(member->get_memory().swap_word(get_member_offset(layout, LevelWord::get_address(layout)), {},
                                     {.value = LevelWord::kUnformattedValue}));
  return file.publish_file();
}

Result<bool> is_pool_unformatted(Pool& first_member) {
  const Layout layout =
      TRY(decode_superblock(first_member, TRY(fetch_unchecked_superblock(first_member))));
  MemberConnection connection(first_member, 0);
  Word word;
  TRY(connection.ensure_connected({}));
  TRY(connection.load_words(get_member_offset(layout, LevelWord::get_address(layout)), {&word, 1},
                            {}));
  return layout.is_partitioned() && word.value == LevelWord::kUnformattedValue;
}

Result<bool> format_served_pool(const ServedPoolOpener& open_members,
                                const MakePoolOptions& options, bool is_zero_filled) {
  const ImagePlan plan = TRY(plan_base_image(options));
  const Word claim = make_single_word(get_system_environment(), LevelWord::kUnformattedValue);
  const std::shared_ptr<Pool> pool = TRY(open_members(get_formatter_incarnation(claim)));
  const Superblock superblock = TRY(fetch_unchecked_superblock(*pool));
  if (plan.get_size() != superblock.geometry.image_size ||
      plan.has_traversed_directory() != ((superblock.features & kTraversedDirectoryFeature) != 0)) {
    return make_error(
        EINVAL,
        "the base image has {} bytes, but the pool was planned for another one of {}; "
        "restore --base, or stop all servers and remove their files",
        plan.get_size(), superblock.geometry.image_size);
  }
  return format_members(
      pool, TRY(superblock.compute_layout()), claim, is_zero_filled,
      [&](Region region) { return copy_base_image(*pool, options, plan, region); });
}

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
  const Superblock superblock = TRY(plan_pool(pool->get_size(), options, plan, pool->get_file()));
  // Check again, since the scan of the base directory may have taken minutes.
  TRY(check_unused(*pool));
  TRY(invalidate_pool(pool, get_system_environment()));
  return write_pool(pool, options, plan, superblock, !options.should_overwrite);
}

Result<void> make_pool(const std::filesystem::path& path, const MakePoolOptions& options) {
  std::error_code error;
  if (options.partition_count == 1 && is_character_file(path, error)) {
    return make_pool_in_place(TRY(MappedPool::open_path(path)), options);
  }
  return make_pool_files(path, options);
}

}  // namespace poolfs
