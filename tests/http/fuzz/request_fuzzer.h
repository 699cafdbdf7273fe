#pragma once

#include <cstddef>
#include <cstdint>

// The input is what a client sends on one connection. Aborts on a finding.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size);
