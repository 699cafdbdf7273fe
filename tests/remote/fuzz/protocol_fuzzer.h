#pragma once

#include <cstddef>
#include <cstdint>

namespace poolfs::test {

inline constexpr uint64_t kFuzzedPoolSize = 20 << 10;  // Above kMinBulkSize.

// The first byte of an input, modulo kCount. The second is the size of each transfer (0 for no
// limit), or the frame type for kServerFrame.
enum class FuzzMode : uint8_t {
  kUnauthenticatedStream,
  kAuthenticatedStream,
  kBatchBody,    // Gets a valid frame header, and its bulk data.
  kServerFrame,  // A frame body for the client's decoders.
  kCount,
};

// The number of batches that the inputs so far have executed.
uint64_t get_fuzzed_batch_count();

}  // namespace poolfs::test

// Aborts on a finding.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size);
