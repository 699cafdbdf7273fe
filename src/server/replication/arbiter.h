// Decides which of two replicas may serve alone. It needs no storage, because it refuses the
// tickets of its earlier runs (rules 4 and 6 of docs/internals/replication.md).
#pragma once

#include <map>

#include "server/replication/messages.h"

namespace poolfs {

class Arbiter {
 public:
  explicit Arbiter(uint64_t run_id) : run_id_(run_id) {}

  uint64_t get_run_id() const { return run_id_; }

  Result<ByteBuffer> handle_request(const Frame& frame) {
    const auto request = TRY(decode_message<ArbiterRequest>(FrameType::kArbiterRequest, frame));
    ArbiterReply reply{.request = request, .run_id = run_id_};
    if (request.ticket.number != 0 && request.ticket.run_id == run_id_) {
      reply.winner_id =
          winner_ids_.try_emplace(request.ticket.number, request.claimant_id).first->second;
    }
    return make_frame(FrameType::kArbiterReply, reply,
                      std::string(frame.body.size() - sizeof(request), ' '));
  }

 private:
  const uint64_t run_id_;
  std::map<uint64_t, uint64_t> winner_ids_;  // By ticket number.
};

}  // namespace poolfs
