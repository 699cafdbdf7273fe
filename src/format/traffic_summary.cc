#include "format/traffic_summary.h"

#include <xxhash.h>

namespace poolfs {

uint32_t compute_host_checksum(std::span<const std::byte> record, uint64_t incarnation) {
  const auto bytes = record.subspan(sizeof(uint32_t));
  return static_cast<uint32_t>(XXH3_64bits_withSeed(bytes.data(), bytes.size(), incarnation));
}

uint32_t TrafficSummary::compute_checksum(uint64_t incarnation) const {
  return compute_host_checksum(std::as_bytes(std::span(this, 1)), incarnation);
}

}  // namespace poolfs
