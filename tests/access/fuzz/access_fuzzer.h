#pragma once

#include <cstddef>
#include <cstdint>

// Passes the input to each parser of src/frontend/access, and aborts if an invariant is violated.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size);
