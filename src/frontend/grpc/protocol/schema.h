// The names and numbers of the Remote Execution API 2 and of google.bytestream that a cache uses.
// tests/grpc/remote_cache.proto states them independently.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace poolfs::rpc {

inline constexpr std::string_view kGetCapabilities =
    "/build.bazel.remote.execution.v2.Capabilities/GetCapabilities";
inline constexpr std::string_view kGetActionResult =
    "/build.bazel.remote.execution.v2.ActionCache/GetActionResult";
inline constexpr std::string_view kUpdateActionResult =
    "/build.bazel.remote.execution.v2.ActionCache/UpdateActionResult";
inline constexpr std::string_view kFindMissingBlobs =
    "/build.bazel.remote.execution.v2.ContentAddressableStorage/FindMissingBlobs";
inline constexpr std::string_view kBatchUpdateBlobs =
    "/build.bazel.remote.execution.v2.ContentAddressableStorage/BatchUpdateBlobs";
inline constexpr std::string_view kBatchReadBlobs =
    "/build.bazel.remote.execution.v2.ContentAddressableStorage/BatchReadBlobs";
inline constexpr std::string_view kGetTree =
    "/build.bazel.remote.execution.v2.ContentAddressableStorage/GetTree";
inline constexpr std::string_view kRead = "/google.bytestream.ByteStream/Read";
inline constexpr std::string_view kWrite = "/google.bytestream.ByteStream/Write";
inline constexpr std::string_view kQueryWriteStatus =
    "/google.bytestream.ByteStream/QueryWriteStatus";

// Each name is that of the message, and then that of the field.
enum Field : uint32_t {
  kRequestInstanceName = 1,  // Of every request of the Remote Execution API.
  kDigestHash = 1,
  kDigestSizeBytes = 2,
  kStatusCode = 1,
  kStatusMessage = 2,

  kServerCapabilitiesCache = 1,
  kServerCapabilitiesLowApiVersion = 4,
  kServerCapabilitiesHighApiVersion = 5,
  kSemVerMajor = 1,
  kSemVerMinor = 2,
  kCacheCapabilitiesDigestFunctions = 1,
  kCacheCapabilitiesActionCacheUpdate = 2,
  kCacheCapabilitiesMaxBatchTotalSizeBytes = 4,
  kCacheCapabilitiesSymlinkAbsolutePathStrategy = 5,
  kCacheCapabilitiesSupportedCompressors = 6,
  kCacheCapabilitiesSupportedBatchUpdateCompressors = 7,
  kActionCacheUpdateEnabled = 1,

  kGetActionResultActionDigest = 2,
  kGetActionResultDigestFunction = 6,
  kUpdateActionResultActionDigest = 2,
  kUpdateActionResultActionResult = 3,
  kUpdateActionResultDigestFunction = 5,
  kActionResultOutputFiles = 2,
  kOutputFilePath = 1,
  kOutputFileDigest = 2,

  kFindMissingBlobsDigests = 2,  // Also of the response.
  kFindMissingBlobsDigestFunction = 3,
  kBatchUpdateRequests = 2,
  kBatchUpdateDigestFunction = 5,
  kBatchUpdateItemCompressor = 3,
  kBatchUpdateItemStatus = 2,
  kBatchReadDigests = 2,
  kBatchReadAcceptableCompressors = 3,
  kBatchReadDigestFunction = 4,
  kBatchReadItemStatus = 3,
  kBatchReadItemCompressor = 4,
  kBatchResponses = 1,  // These three are the same in both batch methods.
  kBatchItemDigest = 1,
  kBatchItemData = 2,

  kGetTreeRootDigest = 2,
  kGetTreePageSize = 3,
  kGetTreePageToken = 4,
  kGetTreeDigestFunction = 5,
  kGetTreeResponseDirectories = 1,
  kGetTreeResponseNextPageToken = 2,
  kDirectoryDirectories = 2,
  kDirectoryNodeDigest = 2,

  kRequestResourceName = 1,  // Of every request of ByteStream.
  kReadOffset = 2,
  kReadLimit = 3,
  kReadResponseData = 10,
  kWriteOffset = 2,
  kWriteFinishWrite = 3,
  kWriteData = 10,
  kWriteResponseCommittedSize = 1,
  kQueryWriteStatusResponseCommittedSize = 1,
  kQueryWriteStatusResponseComplete = 2,
};

// The end of the message of a call that poolfs has refused before any work.
inline constexpr std::string_view kOverloadMessage =
    "the listener is overloaded; repeat the call later";

inline constexpr int64_t kIdentityCompressor = 0;
inline constexpr int64_t kZstdCompressor = 1;
inline constexpr int64_t kAbsoluteSymlinksAllowed = 2;

struct DigestFunction {
  int64_t number;
  size_t digit_count;
};
inline constexpr int64_t kInferredDigestFunction = 0;
inline constexpr int64_t kBlake3DigestFunction = 9;
// SHA-256, SHA-1, SHA-384, SHA-512 and BLAKE3.
inline constexpr std::array<DigestFunction, 5> kDigestFunctions = {
    {{1, 64}, {2, 40}, {5, 96}, {6, 128}, {kBlake3DigestFunction, 64}}};

}  // namespace poolfs::rpc
