#pragma once

#include "common/latency_histograms.h"
#include "fuse/transport/request.h"

namespace poolfs::fuse {

// The operation names for a TimedHandler's histograms, indexed by opcode.
std::vector<std::string> get_opcode_names();

// Records how long another handler takes for each request, and counts those that an outage ends.
class TimedHandler final : public RequestHandler {
 public:
  TimedHandler(RequestHandler& handler, LatencyHistograms& latencies,
               std::atomic<uint64_t>& timed_out_count)
      : handler_(handler), latencies_(latencies), timed_out_count_(timed_out_count) {}

  Reply handle_request(Request& request) override;
  bool can_block(uint32_t opcode) const override { return handler_.can_block(opcode); }

 private:
  RequestHandler& handler_;
  LatencyHistograms& latencies_;
  std::atomic<uint64_t>& timed_out_count_;
};

}  // namespace poolfs::fuse
