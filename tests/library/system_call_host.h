// The interface of TestHost and File, implemented by system calls on a directory.
#pragma once

#include <filesystem>
#include <map>

#include "common/os/file_descriptor.h"
#include "support/system_calls.h"
#include "support/test_host.h"

namespace poolfs::test {

// Returns the result of `system_call`, made with the identity of `caller` and a umask of 0.
Result<size_t> call_as(const Caller& caller, const std::function<ssize_t()>& system_call);

class SystemCallFile {
 public:
  static constexpr size_t kMappingSize = kMebibyte;

  explicit SystemCallFile(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  Result<size_t> read(const Caller& caller, uint64_t offset, std::span<std::byte> buffer);
  Result<size_t> write(const Caller& caller, uint64_t offset, std::span<const std::byte> data);
  Result<size_t> append(const Caller& caller, std::span<const std::byte> data);
  // Supports only `update.size`.
  Result<void> set_attributes(const Caller& caller, const AttributeUpdate& update);
  Result<void> allocate(const Caller& caller, int mode, uint64_t offset, uint64_t length);

  const FileDescriptor& get_descriptor() const { return descriptor_; }
  int get_access_mode() const { return fcntl(descriptor_.get(), F_GETFL) & O_ACCMODE; }
  void set_append_flag(bool is_set) const;
  // Returns the mapping of `type`, MAP_SHARED or MAP_PRIVATE, which the first call creates. It is
  // writable if the access mode allows that.
  Result<char*> map_content(int type);
  void unmap_content(int type) { mappings_.erase(type); }

 private:
  FileDescriptor descriptor_;
  std::map<int, Mapping> mappings_;  // By type.
};

// Requires root, to change the file system user of the calling thread. Ignores the umask.
class SystemCallHost {
 public:
  explicit SystemCallHost(const std::filesystem::path& root);

  SystemCallHost switch_user(uint32_t uid, uint32_t gid) const;
  const Caller& get_caller() const { return caller_; }

  Result<Attributes> get_attributes(std::string_view path) const;
  // Supports one of: mode, owner, size, times.
  Result<void> set_attributes(std::string_view path, const AttributeUpdate& update) const;
  Result<void> check_access(std::string_view path, int mask) const;
  Result<SystemCallFile> open(std::string_view path, int flags, uint32_t mode = 0) const;
  Result<void> make_directory(std::string_view path, uint32_t mode) const;
  Result<void> make_symlink(std::string_view path, std::string_view target) const;
  Result<std::string> read_symlink(std::string_view path) const;
  Result<void> link(std::string_view source_path, std::string_view target_path) const;
  Result<void> unlink(std::string_view path) const;
  Result<void> remove_directory(std::string_view path) const;
  Result<void> rename(std::string_view source_path, std::string_view target_path,
                      RenameMode mode) const;
  Result<std::vector<std::string>> list_names(std::string_view path) const;

 private:
  // Calls `system_call` with the absolute form of `path`, as `caller_`.
  Result<size_t> call_on_path(std::string_view path,
                              const std::function<ssize_t(const char*)>& system_call) const;
  std::string make_call_path(std::string_view path) const;

  std::shared_ptr<FileDescriptor> root_;
  Caller caller_;
};

}  // namespace poolfs::test
