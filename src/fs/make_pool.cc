#include "poolfs/make_pool.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <thread>

#include "common/units.h"
#include "fs/format_pool.h"
#include "fs/invalidate_pool.h"
#include "fs/make_pool_in_place.h"
#include "image/image_writer.h"
#include "image/source_directory.h"
#include "pool/backing_store.h"
#include "pool/socket_address.h"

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
  return scan_source_directory(
      options.base_directory,
      {.sealed_paths = options.sealed_paths,
       .thread_count = get_thread_count(),
       .report_progress = [&](uint64_t name_count) { progress.add_completed(name_count); }});
}

FormatOptions get_format_options(const MakePoolOptions& options, const ImagePlan& plan,
                                 bool is_zero_filled) {
  return {.image_size = plan.get_size(),
          .max_entries = options.max_entries,
          .max_hosts = options.max_hosts,
          .lease = options.lease,
          .is_zero_filled = is_zero_filled,
          .record_count = options.record_count,
          .word_line_count = options.word_line_count,
          .listing_page_count = options.listing_page_count};
}

Result<void> write_pool(const std::shared_ptr<Pool>& pool, const MakePoolOptions& options,
                        const ImagePlan& plan, const FormatOptions& format_options) {
  PhaseProgress progress(options, Phase::kCopying, plan.get_size());
  return format_pool(pool, format_options, [&](Region region) {
    return write_image(
        plan, *pool, region,
        {.thread_count = get_thread_count(),
         .report_progress = [&](uint64_t byte_count) { progress.add_completed(byte_count); }});
  });
}

Result<void> check_unused(const MappedPool& pool) {
  if (!TRY(pool.is_open_elsewhere())) return {};
  return make_error(EBUSY, "{}: in use by a mount or a server on this machine; stop it first",
                    pool.get_location());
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

tl::unexpected<Error> make_overwrite_error(const std::string& location) {
  return make_error(EEXIST, "{}: already holds a pool or other data; use --force to overwrite it",
                    location);
}

// Returns the status of the file that a new pool at `path` may replace, if there is one.
Result<std::optional<struct stat>> check_replaceable(const std::filesystem::path& path,
                                                     const MakePoolOptions& options) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0) {
    if (errno == ENOENT) return std::nullopt;
    return make_system_error(path.native());
  }
  if (!S_ISREG(status.st_mode)) {
    return make_error(EINVAL, "{}: a pool must be a regular file or a DAX device", path.native());
  }
  if (status.st_size == 0) return status;
  TRY(check_unused(*TRY(MappedPool::open_path(path))));
  if (!options.should_overwrite) return make_overwrite_error(path);
  return status;
}

// Gives the unnamed file at `descriptor_path` the name `path`.
Result<void> publish_file(const std::string& descriptor_path, const std::filesystem::path& path,
                          const MakePoolOptions& options) {
  const auto link_file = [&](const std::filesystem::path& name) -> Result<void> {
    if (linkat(AT_FDCWD, descriptor_path.c_str(), AT_FDCWD, name.c_str(), AT_SYMLINK_FOLLOW) != 0) {
      return make_system_error(name.native());
    }
    return {};
  };
  const std::optional<struct stat> replaced = TRY(check_replaceable(path, options));
  if (!replaced) return link_file(path);
  if (chown(descriptor_path.c_str(), replaced->st_uid, replaced->st_gid) != 0 ||
      chmod(descriptor_path.c_str(), replaced->st_mode & ACCESSPERMS) != 0) {
    return make_system_error(fmt::format("{}: cannot keep its owner and mode", path.native()));
  }
  const auto temporary_path =
      path.parent_path() / fmt::format(".poolfs-{:x}", get_system_environment().generate_random());
  TRY(link_file(temporary_path));
  if (rename(temporary_path.c_str(), path.c_str()) == 0) return {};
  const auto error = make_system_error(path.native());
  unlink(temporary_path.c_str());
  return error;
}

Result<void> make_pool_file(const std::filesystem::path& path, const MakePoolOptions& options) {
  if (options.size == 0) return make_error(EINVAL, "{}: a pool file needs --size", path.native());
  const bool is_replacing = TRY(check_replaceable(path, options)).has_value();
  // The file has no name until it is complete, so not even SIGKILL leaves anything behind.
  const FileDescriptor file(open(path.parent_path().c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!file.is_valid()) return make_system_error(fmt::format("cannot create {}", path.native()));
  const ImagePlan plan = TRY(plan_base_image(options));
  const FormatOptions format_options = get_format_options(options, plan, true);
  TRY(validate_format_options(options.size, format_options));

  PhaseProgress progress(options, Phase::kAllocating, options.size);
  if (const auto result = allocate_backing_store(file.get(), options.size); !result) {
    return make_error(result.error().code, "{}: {}{}", path.native(), result.error().message,
                      is_replacing ? "; remove the old file first to reuse its space" : "");
  }
  progress.add_completed(options.size);
  const std::string descriptor_path = fmt::format("/proc/self/fd/{}", file.get());
  TRY(write_pool(TRY(MappedPool::open_path(descriptor_path)), options, plan, format_options));
  if (fsync(file.get()) != 0) return make_system_error(path.native());
  return publish_file(descriptor_path, path, options);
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
  const FormatOptions format_options = get_format_options(options, plan, !options.should_overwrite);
  TRY(validate_format_options(pool->get_size(), format_options));
  // The scan may have taken minutes.
  TRY(check_unused(*pool));
  TRY(invalidate_pool(pool, get_system_environment()));
  return write_pool(pool, options, plan, format_options);
}

Result<void> make_pool(const std::filesystem::path& path, const MakePoolOptions& options) {
  if (path.native().starts_with(kTcpScheme)) {
    return make_error(EINVAL, "{}: run mkfs on the machine of the memory server, before it starts",
                      path.native());
  }
  std::error_code error;
  if (is_character_file(path, error)) {
    return make_pool_in_place(TRY(MappedPool::open_path(path)), options);
  }
  // Replaces the target of a symbolic link, not the link.
  const std::filesystem::path target = weakly_canonical(absolute(path, error), error);
  if (error) return make_error(error.value(), "{}: {}", path.native(), error.message());
  if (!target.has_filename()) {
    return make_error(EINVAL, "\"{}\": a pool path must name a file", path.native());
  }
  // A mistyped device name would become a file that no other host can see.
  if (target.parent_path() == "/dev") {
    return make_error(ENODEV, "{}: no such DAX device; `daxctl list` shows them", target.native());
  }
  return make_pool_file(target, options);
}

}  // namespace poolfs
