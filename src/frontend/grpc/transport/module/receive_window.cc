// The gRPC library has no option for the flow control window of a connection, which stays at 64 KiB
// without its probes of the bandwidth-delay product. With them, the windows grow without a limit,
// and shrink with data in flight. So this file replaces the probes' result through the library's
// hook, whose header is not installed. See journal/bugs/grpc-upload-window-is-64-kib.md.
#include "frontend/grpc/transport/module/module.h"

// NOLINTBEGIN(readability-identifier-naming)
namespace grpc_core::chttp2 {

class TestOnlyTransportTargetWindowEstimatesMocker {
 public:
  virtual ~TestOnlyTransportTargetWindowEstimatesMocker() = default;
  virtual double ComputeNextTargetInitialWindowSizeFromPeriodicUpdate(double current_target) = 0;
};

[[gnu::visibility("default")]] extern TestOnlyTransportTargetWindowEstimatesMocker*
    g_test_only_transport_target_window_estimates_mocker;

}  // namespace grpc_core::chttp2
// NOLINTEND(readability-identifier-naming)

namespace poolfs::rpc {
namespace {

class FixedWindow final : public grpc_core::chttp2::TestOnlyTransportTargetWindowEstimatesMocker {
 public:
  double ComputeNextTargetInitialWindowSizeFromPeriodicUpdate(double /*current_target*/) override {
    return kReceiveWindowSize;
  }
};

}  // namespace

void set_fixed_receive_window() {
  // Never freed, since threads of the library outlive the static objects.
  [[maybe_unused]] static const auto* const window =
      grpc_core::chttp2::g_test_only_transport_target_window_estimates_mocker = new FixedWindow;
}

}  // namespace poolfs::rpc
