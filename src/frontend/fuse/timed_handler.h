#pragma once

#include "common/error_counts.h"
#include "common/latency_histograms.h"
#include "common/traffic_meter.h"
#include "frontend/fuse/protocol/request.h"

namespace poolfs::fuse {

// The operation names for a TimedHandler's histograms, indexed by opcode.
std::vector<std::string> get_opcode_names();

// Counts the errors of another handler, and records how long it takes. `latencies` may be null.
class TimedHandler final : public RequestHandler {
 public:
  TimedHandler(RequestHandler& handler, LatencyHistograms* latencies, ErrorCounts& errors,
               TrafficMeter& meter)
      : handler_(handler), latencies_(latencies), errors_(errors), meter_(meter) {}

  Reply handle_request(Request& request) override;
  bool can_block(uint32_t opcode) const override { return handler_.can_block(opcode); }

 private:
  RequestHandler& handler_;
  LatencyHistograms* const latencies_;
  ErrorCounts& errors_;
  TrafficMeter& meter_;
};

}  // namespace poolfs::fuse
