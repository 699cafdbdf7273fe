#pragma once

#include "common/result.h"
#include "frontend/grpc/transport/transport.h"

namespace poolfs::rpc {

struct BlobDigest {
  std::string hash;  // SHA-256, in hexadecimal.
  uint64_t size = 0;
};

BlobDigest compute_blob_digest(std::string_view content);
// Returns the ActionResult message that has these output files.
std::string format_action_result(std::span<const BlobDigest> outputs);

// Stores content under a key as a build tool would: as an action result with one output file, and
// with SHA-256. A miss is ENOENT, RESOURCE_EXHAUSTED is ENOSPC, UNAVAILABLE is EIO or for overload
// EBUSY, and any other status is EPROTO. Thread-safe.
class CacheClient {
 public:
  // True for grpc:// and grpcs://.
  static bool is_url(std::string_view text);
  // `url` is SCHEME://HOST:PORT[/INSTANCE]. Sets the address and TLS of `options`. Starts threads.
  static Result<CacheClient> open(std::string_view url, ChannelOptions options = {});
  // Returns the name of the action result in the instance's directory "ac".
  static std::string compute_action_hash(std::string_view key);

  Result<void> query_capabilities() const;
  Result<void> store_entry(std::string_view key, std::string_view content) const;
  Result<std::string> fetch_entry(std::string_view key) const;
  // These four are the single calls of which the two above consist.
  Result<void> store_blob(const BlobDigest& digest, std::string_view content) const;
  Result<void> store_result(std::string_view key, std::string_view result) const;
  Result<std::string> fetch_result(std::string_view key) const;
  Result<std::string> fetch_blob(const BlobDigest& digest) const;
  // Sends `content`, and ends the upload without finish_write.
  void abandon_upload(std::string_view content) const;

 private:
  // Returns the concatenated responses, or only their data for a Read.
  Result<std::string> call_method(std::string_view method,
                                  std::span<const std::string> requests) const;
  Result<void> write_blob(std::string_view hash, std::string_view content, bool is_finished) const;

  std::string instance_;
  std::unique_ptr<Channel> channel_;
};

}  // namespace poolfs::rpc
