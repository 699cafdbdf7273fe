#include "frontend/run/server/process_session.h"

#include <sodium.h>

#include "frontend/mount_api/node_id.h"
#include "fs/mount_support.h"

namespace poolfs::run {

uint64_t generate_secret() {
  uint64_t secret = 0;
  randombytes_buf(&secret, sizeof(secret));
  return secret >> 1;
}

ProcessSession::ProcessSession(FileSystem& file_system, KernelFiles& kernel, Caller caller)
    : executor_(file_system, kernel, std::move(caller)),
      traffic_meter_(MountSupport::start_traffic_recording(file_system)),
      directories_(file_system) {}

void ProcessSession::serve_request(Slot& slot) {
  const RpcRequest request = slot.request;
  // Keeps the compiler from loading a field from the slot again after it was checked.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  int64_t result = kFallback;
  if (const auto index = static_cast<size_t>(request.operation); index < kOperationCount) {
    const auto start_time = TrafficMeter::Clock::now();
    result = encode_result(run_call(slot, request));
    // A call that falls back, as each failure does, is recorded as a FUSE request.
    if (result != kFallback)
      traffic_meter_.record_request(TrafficMeter::Clock::now() - start_time, 0, false);
    ++(result == kFallback ? fallback_counts_ : served_counts_)[index];
  }
  slot.result = result;
}

Result<int64_t> ProcessSession::run_call(Slot& slot, const RpcRequest& request) {
  if (!is_granted_ || request.size > kMaxDataSize || request.path_size > kMaxPathSize ||
      (request.directory_id & fuse::kAliasBit) != 0) {
    return request_fallback();
  }
  const std::string path(reinterpret_cast<const char*>(slot.data.data()), request.path_size);
  RpcCall call{request, path, std::span(slot.data).first(request.size)};
  const InodeNumber directory = fuse::get_primary_inode(request.directory_id);
  TRY(directories_.check_directory(get_caller(), directory));
  return executor_.run_path_call(call, directory);
}

void ProcessSession::add_call_counts(CallCounts& total) const {
  for (uint32_t index = 0; index < kOperationCount; ++index) {
    total.get_count(CallRoute::kChannel, Operation{index}) += served_counts_[index];
    total.get_count(CallRoute::kFallback, Operation{index}) += fallback_counts_[index];
  }
}

}  // namespace poolfs::run
