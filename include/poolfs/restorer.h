#pragma once

#include "poolfs/file_system.h"

namespace poolfs {

// A host that gives files the attributes that they had in another pool, including those that no
// system call can set. It acts as root. Thread-safe.
//
// Of `attributes`, it uses the permission bits, the owner, the origin, the times except
// `change_time`, `is_immutable` and `publish_directory`, which is 0 or a directory of this pool.
class Restorer {
 public:
  // Joins the pool as a new host. Destruction leaves it.
  static Result<std::unique_ptr<Restorer>> join(std::shared_ptr<Pool> pool);
  ~Restorer();

  // Like FileSystem::publish_file().
  Result<InodeNumber> create_file(InodeNumber parent, std::string_view name,
                                  const Attributes& attributes, std::span<const std::byte> content);
  // Like File::publish(), for a `file` of create_unnamed_file() that is still open.
  Result<InodeNumber> publish_file(InodeNumber file, InodeNumber parent, std::string_view name,
                                   const Attributes& attributes);
  // For a symbolic link, a FIFO or a device node.
  Result<void> set_node_attributes(InodeNumber node, const Attributes& attributes);

 private:
  explicit Restorer(std::unique_ptr<JoinedVolume> joined);

  std::unique_ptr<JoinedVolume> joined_;
};

}  // namespace poolfs
