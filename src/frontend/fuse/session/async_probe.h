#pragma once

#include <atomic>
#include <filesystem>

#include "frontend/fuse/protocol/request.h"

namespace poolfs::fuse {

// Whether the kernel sends the parts of an AIO or io_uring call on such a descriptor all at once.
// Without O_DIRECT, Linux 6.13 began to, and so does an older kernel with that change. This is true
// until an AsyncProbe has shown otherwise, since a wrong `true` causes only errors and delays.
bool has_asynchronous_requests(uint32_t open_flags);

// Makes one AIO read of two parts from a file that only it sees, and ends the first part short. The
// second READ then arrives only if the kernel has sent both at once. Passes other requests on.
class AsyncProbe final : public RequestHandler {
 public:
  explicit AsyncProbe(RequestHandler& handler) : handler_(handler) {}

  // The mount must be serving requests through this handler.
  void run_probe(const std::filesystem::path& mount_point, uint32_t kernel_minor_version);

  Reply handle_request(Request& request) override;
  bool can_block(uint32_t opcode) const override { return handler_.can_block(opcode); }

 private:
  static constexpr uint32_t kNoThreadId = UINT32_MAX;

  RequestHandler& handler_;
  const std::shared_ptr<std::atomic<uint32_t>> thread_id_ =
      std::make_shared<std::atomic<uint32_t>>(kNoThreadId);
  std::atomic<int> read_count_ = 0;
  std::atomic<bool> has_finished_ = false;
};

}  // namespace poolfs::fuse
