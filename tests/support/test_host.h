// Path-based access to the library API, for tests.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "poolfs/file_system.h"

namespace poolfs::test {

// One FileSystem, used as one Caller. Copies share the FileSystem, which leaves the pool when the
// last copy is destroyed. Paths are relative to the root, and symbolic links are never followed.
class TestHost {
 public:
  TestHost() = default;
  explicit TestHost(std::shared_ptr<FileSystem> file_system, Caller caller = {});

  TestHost switch_user(uint32_t uid, uint32_t gid, std::vector<uint32_t> groups = {}) const;
  // The result, and the hosts that switch_user() derives from it, obey these protection levels.
  TestHost use_protections(int (*get_protection_level)(Protection)) const;
  FileSystem* operator->() const { return file_system_.get(); }
  FileSystem& operator*() const { return *file_system_; }
  const Caller& get_caller() const { return caller_; }

  Result<InodeNumber> find_inode(std::string_view path) const;
  Result<Attributes> get_attributes(std::string_view path) const;
  Result<Attributes> set_attributes(std::string_view path, const AttributeUpdate& update) const;
  Result<void> check_access(std::string_view path, int mask) const;
  Result<File> open(std::string_view path, int flags, uint32_t mode = 0644) const;
  Result<Attributes> make_directory(std::string_view path, uint32_t mode = 0755) const;
  Result<Attributes> make_node(std::string_view path, uint32_t mode, uint64_t device = 0) const;
  Result<Attributes> make_symlink(std::string_view path, std::string_view target) const;
  Result<std::string> read_symlink(std::string_view path) const;
  Result<Attributes> link(std::string_view source_path, std::string_view target_path) const;
  Result<void> unlink(std::string_view path) const;
  Result<void> remove_directory(std::string_view path) const;
  Result<void> rename(std::string_view source_path, std::string_view target_path,
                      RenameMode mode = RenameMode::kReplace) const;
  Result<void> pin_directory(std::string_view path) const;
  // Creates the directory if it is missing. By default, any name in it is a cache entry.
  Result<void> create_cache_tree(std::string_view path,
                                 const CacheTreeOptions& options = {.is_independent = true}) const;
  // Returns the names in ascending order.
  Result<std::vector<std::string>> list_names(std::string_view path) const;

  // Creates or truncates the file. A short write gives ENOSPC.
  Result<void> write_file(std::string_view path, std::string_view content,
                          uint32_t mode = 0644) const;
  Result<std::string> read_file(std::string_view path) const;
  // Removes everything below the directory at `path`.
  Result<void> clear_directory(std::string_view path) const;

 private:
  struct ParentAndName {
    InodeNumber parent{};
    std::string_view name;
  };
  Result<ParentAndName> resolve_parent(std::string_view path) const;

  std::shared_ptr<FileSystem> file_system_;
  Caller caller_;
};

Result<size_t> write_string(File& file, uint64_t offset, std::string_view data,
                            const Caller& caller = {});
Result<size_t> append_string(File& file, std::string_view data, const Caller& caller = {});
Result<std::string> read_string(File& file, uint64_t offset, size_t length);
Result<std::string> read_to_end(File& file);

}  // namespace poolfs::test
