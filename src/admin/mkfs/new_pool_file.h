#pragma once

#include "pool/mapped/mapped_pool.h"

namespace poolfs {

// Fails with EBUSY if a mount or a server on this machine has `pool` open.
Result<void> check_unused(const MappedPool& pool);
tl::unexpected<Error> make_overwrite_error(const std::string& location);

// Returns the canonical form of `path`. Fails if a pool file cannot have that path.
Result<std::filesystem::path> resolve_pool_path(const std::filesystem::path& path);

// A file that has no name until it is complete, so not even SIGKILL leaves anything behind.
class NewPoolFile {
 public:
  // `path` is a result of resolve_pool_path(). Fails if the file there may not be replaced.
  static Result<NewPoolFile> create(const std::filesystem::path& path, bool should_overwrite);

  const FileDescriptor& get_file() const { return file_; }
  // Allocates `size` zero bytes, and maps them.
  Result<std::shared_ptr<MappedPool>> allocate_pool(uint64_t size) const;
  // Writes the file to its storage, and gives it its path.
  Result<void> publish_file() const;

 private:
  NewPoolFile(std::filesystem::path path, FileDescriptor file, bool should_overwrite);

  std::filesystem::path path_;
  FileDescriptor file_;
  std::string descriptor_path_;
  bool should_overwrite_;
};

}  // namespace poolfs
