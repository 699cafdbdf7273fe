#include <dirent.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "common/os/file_descriptor.h"
#include "frontend/mount_api/mount_points.h"
#include "tools/prune/directory_handle.h"

namespace poolfs::prune {
namespace {

class MountDirectory final : public DirectoryHandle {
 public:
  explicit MountDirectory(FileDescriptor descriptor)
      : descriptor_(std::make_shared<FileDescriptor>(std::move(descriptor))) {}
  MountDirectory(FileDescriptor descriptor, const MountDirectory& ancestor)
      : descriptor_(std::make_shared<FileDescriptor>(std::move(descriptor))),
        root_descriptor_(ancestor.root_descriptor_),
        control_(descriptor_->get(), ancestor.control_) {}

  Result<std::unique_ptr<DirectoryHandle>> open_directory(const std::string& path,
                                                          int flags) const override {
    const open_how how = {.flags = static_cast<uint64_t>(flags | O_DIRECTORY | O_CLOEXEC),
                          .mode = 0,
                          .resolve = RESOLVE_NO_SYMLINKS | RESOLVE_NO_XDEV};
    FileDescriptor descriptor(
        static_cast<int>(syscall(SYS_openat2, descriptor_->get(), path.c_str(), &how, sizeof how)));
    if (!descriptor.is_valid()) return make_lookup_error(errno);
    return std::make_unique<MountDirectory>(std::move(descriptor), *this);
  }

  Result<void> read_entries(const EntryVisitor& visit_entry) override {
    FileDescriptor descriptor(fcntl(descriptor_->get(), F_DUPFD_CLOEXEC, 0));
    const std::unique_ptr<DIR, int (*)(DIR*)> stream(
        descriptor.is_valid() ? fdopendir(descriptor.get()) : nullptr, closedir);
    if (!stream) return make_error(errno);
    descriptor.release();
    for (DirectoryEntry result;;) {
      errno = 0;
      const dirent* entry = readdir(stream.get());
      if (entry == nullptr) return errno == 0 ? Result<void>() : make_lookup_error(errno);
      result.name = entry->d_name;
      result.type = DTTOIF(entry->d_type);
      result.serial_number = static_cast<uint32_t>(entry->d_ino);
      if (result.name != "." && result.name != "..") visit_entry(result);
    }
  }

  Result<uint64_t> load_serial_number() const override {
    struct stat status {};
    if (fstat(descriptor_->get(), &status) != 0) return make_error(errno);
    return status.st_ino;
  }

  Result<std::set<std::string>> find_mount_points() const override {
    return poolfs::find_mount_points(descriptor_->get());
  }
  Result<fuse::EntryState> get_entry_state(std::string_view name) const override {
    return fuse::get_entry_state(descriptor_->get(), name);
  }
  Result<DirectoryPosition> get_directory_position() const override {
    return fuse::get_directory_position(descriptor_->get());
  }
  Result<InodeVersionPage> list_inode_versions(const InodeQuery& query) const override {
    return fuse::list_inode_versions(descriptor_->get(), query);
  }
  Result<SpaceUsage> get_space_usage() const override {
    return fuse::get_space_usage(descriptor_->get());
  }
  Result<std::string> find_host_name(uint32_t host_id) const override {
    return fuse::find_host_name(descriptor_->get(), host_id);
  }
  Result<std::string> find_token_name(uint32_t token_id) const override {
    return fuse::find_token_name(descriptor_->get(), token_id);
  }
  Result<void> reclaim_space(ReclaimScope scope) const override {
    return fuse::reclaim_space(descriptor_->get(), scope);
  }
  Result<void> unlink_cache_entry(std::string_view name, const UnlinkCondition& condition,
                                  const EntryScope& scope, bool ignores_use) override {
    return control_.unlink_cache_entry(name, condition, scope, ignores_use);
  }

 private:
  const std::shared_ptr<const FileDescriptor> descriptor_;
  const std::shared_ptr<const FileDescriptor> root_descriptor_ = descriptor_;
  fuse::DirectoryControl control_{descriptor_->get()};  // Keeps its write token between removals.
};

}  // namespace

Result<std::unique_ptr<DirectoryHandle>> open_mount_directory(const std::filesystem::path& path,
                                                              int flags) {
  FileDescriptor descriptor(open(path.c_str(), flags | O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_valid()) return make_error(errno);
  const Result<fuse::EntryState> state = fuse::get_entry_state(descriptor.get(), ".");
  if (state) return std::make_unique<MountDirectory>(std::move(descriptor));
  const int code = state.error().code;
  if (code == ENOTTY || code == ENOSYS)
    return make_error(ENOTTY, "not on a poolfs mount of this version");
  return make_error(code);
}

}  // namespace poolfs::prune
