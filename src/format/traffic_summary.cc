#include "format/traffic_summary.h"

#include <xxhash.h>

namespace poolfs {

uint32_t TrafficSummary::compute_checksum(uint64_t incarnation) const {
  const auto bytes = std::as_bytes(std::span(this, 1)).subspan(sizeof(checksum));
  return static_cast<uint32_t>(XXH3_64bits_withSeed(bytes.data(), bytes.size(), incarnation));
}

}  // namespace poolfs
