// The methods of the services. Each returns its last response.
#pragma once

#include "frontend/grpc/methods/call.h"

namespace poolfs::rpc {

// Leaves a quarter of a message to the digests.
inline constexpr size_t kMaxBatchSize = kMaxRequestSize / 4 * 3;
// Exceeds the number of valid digests that fit into a request.
inline constexpr size_t kMaxDigestCount = 100'000;

Result<std::string> get_capabilities(Call& call);

Result<std::string> get_action_result(Call& call);
Result<std::string> update_action_result(Call& call);

Result<std::string> find_missing_blobs(Call& call);
Result<std::string> batch_update_blobs(Call& call);
Result<std::string> batch_read_blobs(Call& call);
Result<std::string> get_tree(Call& call);

Result<std::string> read_stream(Call& call);
Result<std::string> write_stream(Call& call);
Result<std::string> query_write_status(Call& call);

struct Method {
  std::string_view get_name() const { return path.substr(path.rfind('/') + 1); }

  std::string_view path;
  AccessMode mode;
  Result<std::string> (*serve_call)(Call& call);
};

inline constexpr std::array<Method, 10> kMethods = {{
    {kGetCapabilities, AccessMode::kRead, get_capabilities},
    {kGetActionResult, AccessMode::kRead, get_action_result},
    {kUpdateActionResult, AccessMode::kWrite, update_action_result},
    {kFindMissingBlobs, AccessMode::kRead, find_missing_blobs},
    {kBatchUpdateBlobs, AccessMode::kWrite, batch_update_blobs},
    {kBatchReadBlobs, AccessMode::kRead, batch_read_blobs},
    {kGetTree, AccessMode::kRead, get_tree},
    {kRead, AccessMode::kRead, read_stream},
    {kWrite, AccessMode::kWrite, write_stream},
    {kQueryWriteStatus, AccessMode::kRead, query_write_status},
}};

}  // namespace poolfs::rpc
