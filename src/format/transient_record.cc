#include "format/transient_record.h"

#include <xxhash.h>

#include "format/revocation_request.h"

namespace poolfs {

static_assert(RevocationRequest::kOffset + kWordSize + sizeof(TransientRecord) <= kHostInfoSize);

uint32_t TransientRecord::compute_checksum(uint64_t incarnation) const {
  return static_cast<uint32_t>(
      XXH3_64bits_withSeed(&unit_counts, sizeof(unit_counts), incarnation));
}

}  // namespace poolfs
