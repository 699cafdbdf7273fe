// How requests name caches and blobs. Each function fails with EINVAL or ENAMETOOLONG.
#pragma once

#include "frontend/grpc/protocol/schema.h"
#include "fs/cache_store/object_path.h"

namespace poolfs::rpc {

struct Digest {
  auto operator<=>(const Digest&) const = default;

  std::string hash;   // Satisfies is_digest().
  uint64_t size = 0;  // Is 0 only with the hash of the empty blob.
};

// `function` is the number of a digest function, or kInferredDigestFunction.
Result<Digest> parse_digest(std::string_view message, int64_t function);

// An instance name is the path of a directory from the root of the pool.
Result<ObjectPath> parse_instance_name(std::string_view text);

struct ResourceName {
  ObjectPath instance;
  Digest digest;
  bool is_compressed = false;  // With zstd.
};

// INSTANCE/KIND/[blake3/]HASH/SIZE, where KIND is "blobs" or "compressed-blobs/zstd".
Result<ResourceName> parse_download_name(std::string_view text);
// INSTANCE/uploads/UUID/KIND/[blake3/]HASH/SIZE[/METADATA].
Result<ResourceName> parse_upload_name(std::string_view text);

}  // namespace poolfs::rpc
