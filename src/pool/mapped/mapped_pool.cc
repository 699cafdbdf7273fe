#include "pool/mapped/mapped_pool.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>

#include "common/bits.h"
#include "common/os/standard_streams.h"
#include "pool/durable/log_file.h"
#include "pool/integrity/dirty_flag.h"
#include "pool/integrity/replica_record.h"
#include "pool/mapped/backing_store.h"
#include "pool/mapped/dax_device.h"
#include "pool/mapped/file_lock.h"

namespace poolfs {
namespace {

class MappedConnection final : public PoolConnection {
 public:
  explicit MappedConnection(const PoolMemory& memory) : memory_(memory) {}

  Result<size_t> execute(std::span<PoolOperation> batch,
                         const std::stop_token& /*stop_token*/) override {
    return memory_.execute(batch);
  }
  Result<void> reconnect(const std::stop_token& /*stop_token*/) override { return {}; }
  const PoolMemory* get_memory() const override { return &memory_; }

 private:
  PoolMemory memory_;
};

bool is_replica(const PoolMemory& memory) {
  return load_replica_record(memory).state != FileState::kUnreplicated;
}

Result<std::shared_ptr<MappedPool>> map_pool(const std::string& location, FileDescriptor file,
                                             const MappedPoolOptions& options) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0) return make_system_error("cannot read the file status");
  DaxGeometry geometry{.size = static_cast<uint64_t>(status.st_size), .alignment = kHugePageSize};
  const bool is_device = S_ISCHR(status.st_mode);
  if (is_device) {
    geometry = TRY(read_dax_geometry(
        fmt::format("/sys/dev/char/{}:{}", major(status.st_rdev), minor(status.st_rdev))));
  } else if (!S_ISREG(status.st_mode)) {
    return make_error(ENODEV, "a pool must be a regular file or a DAX device");
  } else if (geometry.size == 0) {
    return make_error(EINVAL, "the file is empty; create a pool with poolfs mkfs");
  }
  const bool has_write_back = is_device || options.is_write_back_forced;
  TRY(check_cpu_features(has_write_back));

  if (!TRY(try_set_file_lock(file, F_RDLCK, LockByte::kMapping))) {
    if (TRY(is_locked_elsewhere(file, LockByte::kServer))) {
      return make_error(EBUSY,
                        "another memory server holds this pool, and serves it durably, so no other "
                        "process may map the file; use the pool's URL, or stop that server first");
    }
    return make_error(
        EBUSY, "`poolfs mkfs`, `poolfs upgrade` or a recovery is running; wait until it ends");
  }
  // mkfs replaces a file only while it holds that lock.
  if (struct stat current{};
      stat(location.c_str(), &current) != 0 || current.st_ino != status.st_ino) {
    return make_error(EBUSY, "the file has just been replaced; repeat the command");
  }
  MemoryMapping mapping = TRY(MemoryMapping::map_file(file.get(), geometry.size,
                                                      std::max(geometry.alignment, kHugePageSize)));
  return std::make_shared<MappedPool>(location, std::move(file), std::move(mapping),
                                      has_write_back);
}

Result<std::shared_ptr<MappedPool>> add_location(Result<std::shared_ptr<MappedPool>> pool,
                                                 const std::string& location) {
  if (pool) return pool;
  return make_error(pool.error().code, "{}: {}", location, describe_error(pool.error()));
}

}  // namespace

Result<std::shared_ptr<MappedPool>> MappedPool::open_path(const std::filesystem::path& path,
                                                          const MappedPoolOptions& options) {
  TRY(reserve_standard_streams());
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOCTTY));
  if (!file.is_valid() && errno == EISDIR) {
    return make_error(EISDIR, "{}: is a directory, not a pool; `findmnt` shows the pool of a mount",
                      path.string());
  }
  if (!file.is_valid()) return make_system_error(path.string());
  auto pool = TRY(add_location(map_pool(path, std::move(file), options), path));
  TRY(recover_pool_file(*pool));
  return pool;
}

Result<std::shared_ptr<MappedPool>> MappedPool::create_file(const std::filesystem::path& path,
                                                            uint64_t size) {
  TRY(reserve_standard_streams());
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_valid()) return make_system_error(path.string());
  auto pool = allocate_backing_store(file.get(), size).and_then([&] {
    return map_pool(path, std::move(file), {});
  });
  if (!pool) unlink(path.c_str());
  return add_location(std::move(pool), path);
}

MappedPool::MappedPool(std::string location, FileDescriptor file, MemoryMapping mapping,
                       bool has_write_back)
    : location_(std::move(location)),
      file_(std::move(file)),
      mapping_(std::move(mapping)),
      memory_(mapping_.get_bytes(), has_write_back) {}

std::unique_ptr<PoolConnection> MappedPool::create_connection(uint64_t /*incarnation*/) {
  return std::make_unique<MappedConnection>(memory_);
}

Result<void> MappedPool::revoke_incarnation(uint64_t /*incarnation*/) {
  return make_error(ENOTSUP,
                    "{}: only the memory server can revoke a remote host; use its tcp:// URL",
                    location_);
}

Result<std::shared_ptr<DirtyFlag>> MappedPool::acquire_dirty_flag() {
  TRY(check_unreplicated());
  return DirtyFlag::acquire(*this);
}

Result<void> MappedPool::check_unreplicated() const {
  if (!is_replica(memory_)) return {};
  return make_error(
      EINVAL,
      "{0}: is one copy of a replicated pool; serve it with --peer or --machines, and "
      "use its URL. `poolfs fsck --accept {0}` makes it a pool of its own",
      location_);
}

Result<std::shared_ptr<Pool>> isolate_replica_file(std::shared_ptr<Pool> pool) {
  const auto* mapped_pool = dynamic_cast<const MappedPool*>(pool.get());
  if (mapped_pool == nullptr || !is_replica(mapped_pool->get_memory())) return pool;
  if (TRY(is_locked_elsewhere(TRY(mapped_pool->reopen_file()), LockByte::kServer))) {
    return make_error(EBUSY,
                      "{}: is one copy of a replicated pool, and its server is running; use the "
                      "pool's URL",
                      pool->get_location());
  }
  return TRY(map_copy_on_write(*mapped_pool));
}

Result<std::shared_ptr<MappedPool>> map_copy_on_write(const MappedPool& pool) {
  FileDescriptor file = TRY(pool.reopen_file());
  MemoryMapping mapping =
      TRY(MemoryMapping::map_file(file.get(), pool.get_size(), kHugePageSize, true));
  return std::make_shared<MappedPool>(pool.get_location(), std::move(file), std::move(mapping),
                                      false);
}

Result<bool> MappedPool::is_device() const {
  struct stat status {};
  if (fstat(file_.get(), &status) != 0) return make_system_error(location_);
  return S_ISCHR(status.st_mode);
}

Result<FileDescriptor> MappedPool::reopen_file() const {
  const std::string path = fmt::format("/proc/self/fd/{}", file_.get());
  TRY(reserve_standard_streams());
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file.is_valid()) return make_system_error(location_);
  return file;
}

Result<void> MappedPool::sync_prefix(uint64_t size) const {
  if (TRY(is_device()) || msync(mapping_.get_bytes().data(), size, MS_SYNC) == 0) return {};
  return make_system_error(fmt::format("cannot write {} to its storage", location_));
}

Result<void> MappedPool::enable_growth(uint64_t initial_size, uint64_t size, uint64_t max_size) {
  if (size != get_size() && ftruncate(file_.get(), static_cast<off_t>(size)) != 0)
    return make_system_error(location_);
  mapping_ = TRY(MemoryMapping::map_file(file_.get(), size, kHugePageSize, false, max_size));
  grown_size_ = size;
  memory_ = PoolMemory({mapping_.get_bytes().data(), max_size}, initial_size, grown_size_);
  return {};
}

Result<void> MappedPool::extend_file(uint64_t size) {
  const uint64_t old_size = get_size();
  const FileDescriptor file = TRY(reopen_file());  // As in make_mapping_private().
  const auto old_end = static_cast<off_t>(old_size);
  const off_t end = lseek(file.get(), 0, SEEK_END);
  // An extension would hide a truncation, and must not expose bytes that another program appended.
  if (end < old_end) return make_error(ESTALE, "{}: the file was truncated", location_);
  if (end > old_end && ftruncate(file.get(), old_end) != 0) return make_system_error(location_);
  const Result<void> result = [&]() -> Result<void> {
    TRY(allocate_backing_store(file.get(), size, old_size));
    if (fdatasync(file.get()) != 0) return make_system_error("cannot synchronize its new size");
    return mapping_.extend_mapping(file.get(), size, is_private_);
  }();
  if (!result) {
    std::ignore = ftruncate(file.get(), old_end);
    return add_error_context(location_, result.error());
  }
  grown_size_ = size;
  return {};
}

Result<void> MappedPool::make_mapping_private(std::span<const Region> paged_regions,
                                              bool has_page_sums) {
  is_private_ = true;
  // A mapping can outlive a killed process for a moment, and must not keep the lock of `file_`.
  const Result<void> result =
      mapping_.make_private(TRY(reopen_file()).get(), paged_regions, has_page_sums);
  return result ? result : add_error_context(location_, result.error());
}

Result<void> MappedPool::write_atomically(PoolOffset offset,
                                          std::span<const std::byte> bytes) const {
  if (is_private_) {
    copy_bytes(bytes, memory_.get_bytes({offset, bytes.size()}));
  } else if (pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) !=
             std::ssize(bytes)) {
    return make_system_error(location_);
  }
  return {};
}

Result<bool> MappedPool::is_open_elsewhere() const {
  return is_locked_elsewhere(file_, LockByte::kMapping);
}

Result<void> MappedPool::acquire_exclusive_lock() const {
  if (TRY(try_set_file_lock(file_, F_WRLCK, LockByte::kMapping))) return {};
  return make_error(EBUSY, "{}: in use by a mount or a server on this machine; stop it first",
                    location_);
}

// The last test excludes a current server that has stopped after the first.
Result<bool> MappedPool::has_older_server() const {
  return TRY(is_locked_elsewhere(file_, LockByte::kServer)) &&
         !TRY(is_locked_elsewhere(file_, LockByte::kCurrentServer)) &&
         TRY(is_locked_elsewhere(file_, LockByte::kServer));
}

Result<FileDescriptor> MappedPool::acquire_server_lock() const {
  FileDescriptor file = TRY(reopen_file());
  TRY(try_set_file_lock(file, F_RDLCK, LockByte::kCurrentServer));
  if (TRY(try_set_file_lock(file, F_WRLCK, LockByte::kServer))) return file;
  return make_error(EBUSY, "{}: another memory server holds this pool; stop it first", location_);
}

}  // namespace poolfs
