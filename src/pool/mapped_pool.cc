#include "pool/mapped_pool.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>

#include "pool/backing_store.h"
#include "pool/dax_device.h"

namespace poolfs {
namespace {

// Byte offsets of the open-file-description locks on a pool.
enum class LockByte : off_t { kUser = 0, kServer = 1 };

struct flock make_lock(int16_t type, LockByte byte) {
  return {.l_type = type,
          .l_whence = SEEK_SET,
          .l_start = static_cast<off_t>(byte),
          .l_len = 1,
          .l_pid = 0};
}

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

  struct flock lock = make_lock(F_RDLCK, LockByte::kUser);
  if (fcntl(file.get(), F_OFD_SETLK, &lock) != 0) {
    if (errno == EAGAIN)
      return make_error(EBUSY, "`poolfs upgrade` is running; wait until it ends");
    return make_system_error("cannot lock the pool");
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
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOCTTY));
  if (!file.is_valid() && errno == EISDIR) {
    return make_error(EISDIR, "{}: is a directory, not a pool; `findmnt` shows the pool of a mount",
                      path.string());
  }
  if (!file.is_valid()) return make_system_error(path.string());
  return add_location(map_pool(path, std::move(file), options), path);
}

Result<std::shared_ptr<MappedPool>> MappedPool::create_file(const std::filesystem::path& path,
                                                            uint64_t size) {
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_valid()) return make_system_error(path.string());
  auto pool = allocate_backing_store(file.get(), size).and_then([&] {
    return map_pool(path, std::move(file), {});
  });
  if (!pool) unlink(path.c_str());
  return add_location(std::move(pool), path);
}

Result<std::shared_ptr<MappedPool>> MappedPool::create_anonymous(uint64_t size,
                                                                 const MappedPoolOptions& options) {
  const std::string location = "anonymous pool";
  FileDescriptor file(memfd_create("poolfs", MFD_CLOEXEC));
  if (!file.is_valid() || ftruncate(file.get(), static_cast<off_t>(size)) != 0) {
    return make_system_error(location);
  }
  return add_location(map_pool(location, std::move(file), options), location);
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

Result<bool> MappedPool::is_open_elsewhere() const {
  struct flock lock = make_lock(F_WRLCK, LockByte::kUser);
  if (fcntl(file_.get(), F_OFD_GETLK, &lock) != 0) return make_system_error(location_);
  return lock.l_type != F_UNLCK;
}

Result<void> MappedPool::acquire_exclusive_lock() const {
  struct flock lock = make_lock(F_WRLCK, LockByte::kUser);
  if (fcntl(file_.get(), F_OFD_SETLK, &lock) == 0) return {};
  if (errno != EAGAIN) return make_system_error(location_);
  return make_error(EBUSY, "{}: in use by a mount or a server on this machine; stop it first",
                    location_);
}

Result<FileDescriptor> MappedPool::acquire_server_lock() const {
  // The lock needs an open file description of its own, so that it ends with the server.
  const std::string path = fmt::format("/proc/self/fd/{}", file_.get());
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file.is_valid()) return make_system_error(location_);
  struct flock lock = make_lock(F_WRLCK, LockByte::kServer);
  if (fcntl(file.get(), F_OFD_SETLK, &lock) == 0) return file;
  if (errno != EAGAIN) return make_system_error(location_);
  return make_error(EBUSY, "{}: another memory server holds this pool; stop it first", location_);
}

}  // namespace poolfs
