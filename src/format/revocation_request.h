// Lets `poolfs token revoke` work without a host record: a listener's host appends the revocation.
#pragma once

#include "format/layout.h"
#include "format/words.h"

namespace poolfs {

// One word, which is swapped without a descriptor: {name hash: 56, state: 8}, and then the time.
struct RevocationRequest {
  enum class State : uint8_t { kNone, kPending, kRevoked, kUnknownToken };
  // In the area of host 0, whose owner never writes it.
  static constexpr uint32_t kOffset = kBlockTransferRecordOffset + sizeof(BlockTransferRecord);

  uint64_t name_hash = 0;
  // A request can outlive its command, and must not revoke a later token with the same name.
  Timestamp time = 0;
  State state = State::kNone;

  static PoolOffset get_address(const Layout& layout) {
    return layout.get_host_info(HostIndex{0}) + kOffset;
  }
  static RevocationRequest decode(const Word& word) {
    return {word.value >> 8, static_cast<Timestamp>(word.tag), static_cast<State>(word.value)};
  }
  Word encode() const {
    return {name_hash << 8 | static_cast<uint8_t>(state), static_cast<uint64_t>(time)};
  }
};
static_assert(RevocationRequest::kOffset % kWordSize == 0 &&
              RevocationRequest::kOffset + kWordSize <= kHostInfoSize);

}  // namespace poolfs
