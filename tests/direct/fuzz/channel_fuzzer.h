#pragma once

#include "frontend/run/server/call_counts.h"

namespace poolfs::test {

// An input is a sequence of requests of one session. Each is a run::RpcRequest, followed by this
// many bytes of the slot's data.
inline constexpr size_t kFuzzedDataSize = 48;
// A directory ID below this value stands for an inode of the fuzzed pool.
inline constexpr size_t kFuzzedInodeCount = 7;

// Of the inputs so far.
run::CallCounts get_fuzzed_call_counts();

}  // namespace poolfs::test

// Aborts on a finding.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size);
