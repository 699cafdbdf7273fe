#include "frontend/grpc/methods/methods.h"

namespace poolfs::rpc {
namespace {

std::string format_version(int minor) {
  return MessageWriter()
      .add_integer(kSemVerMajor, 2)
      .add_integer(kSemVerMinor, minor)
      .take_message();
}

}  // namespace

// Neither accesses the pool nor is refused for overload, since Bazel fails the build if this call
// fails.
Result<std::string> get_capabilities(Call& call) {
  const ObjectPath root =
      TRY(parse_instance_name(TRY(call.read_request()).get_bytes(kRequestInstanceName)));
  call.path = root.format_text();
  TRY(call.check_access(&root, /*accesses_pool=*/false));
  MessageWriter update;
  update.add_integer(kActionCacheUpdateEnabled, call.may_write(root) ? 1 : 0);
  MessageWriter cache;
  for (const DigestFunction& function : kDigestFunctions)
    cache.add_integer(kCacheCapabilitiesDigestFunctions, function.number);
  cache.add_bytes(kCacheCapabilitiesActionCacheUpdate, update.take_message())
      .add_integer(kCacheCapabilitiesMaxBatchTotalSizeBytes, kMaxBatchSize)
      .add_integer(kCacheCapabilitiesSymlinkAbsolutePathStrategy, kAbsoluteSymlinksAllowed)
      .add_integer(kCacheCapabilitiesSupportedCompressors, kZstdCompressor)
      .add_integer(kCacheCapabilitiesSupportedBatchUpdateCompressors, kZstdCompressor);
  return MessageWriter()
      .add_bytes(kServerCapabilitiesCache, cache.take_message())
      .add_bytes(kServerCapabilitiesLowApiVersion, format_version(0))
      .add_bytes(kServerCapabilitiesHighApiVersion, format_version(3))
      .take_message();
}

}  // namespace poolfs::rpc
