// One connection to a cache with Bazel's layout, over HTTP or gRPC.
#pragma once

#include <memory>

#include "frontend/grpc/client/cache_client.h"
#include "tools/bench/workload.h"

namespace poolfs::bench {

// Each method sends one request. A miss is ENOENT. One thread at a time may use an object.
class BuildCache {
 public:
  // Connects, so that no measured request has to. The first request reports a failure to connect.
  static Result<std::unique_ptr<BuildCache>> open(const std::string& url, const Workload& workload);

  virtual ~BuildCache() = default;

  virtual Result<std::string> fetch_result(std::string_view key) = 0;
  virtual Result<void> store_result(std::string_view key, std::string_view result) = 0;
  // Replaces `content`.
  virtual Result<void> fetch_blob(const rpc::BlobDigest& digest, std::string& content) = 0;
  virtual Result<void> store_blob(const rpc::BlobDigest& digest, std::string_view content) = 0;
};

}  // namespace poolfs::bench
