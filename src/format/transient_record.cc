#include "format/transient_record.h"

#include "format/revocation_request.h"

namespace poolfs {

static_assert(RevocationRequest::kOffset + kWordSize + sizeof(TransientRecord) <= kHostInfoSize);

uint32_t TransientRecord::compute_checksum(uint64_t incarnation) const {
  return compute_host_checksum(std::as_bytes(std::span(this, 1)), incarnation);
}

}  // namespace poolfs
