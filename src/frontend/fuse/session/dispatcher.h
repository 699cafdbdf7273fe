#pragma once

#include <chrono>
#include <condition_variable>
#include <list>
#include <map>
#include <mutex>
#include <optional>

#include "frontend/caller/caller_inspection.h"
#include "frontend/caller/thread_status.h"
#include "frontend/fuse/protocol/request.h"

namespace poolfs::fuse {

// Runs requests on the handler, and connects each FUSE_INTERRUPT to its request's stop token.
//
// The kernel sends an interrupt for every handled signal, and does not restart a file system call
// that fails with EINTR. Programs expect EINTR from a wait for a lock, but not from readdir() or
// read(), so other requests are stopped only by a signal that ends the process.
//
// A killed thread stays in state D until its request has a reply. So each request runs in an
// AbortScope, which ends the waits that its stop token does not, shortly after the kill.
class Dispatcher {
 public:
  explicit Dispatcher(RequestHandler& handler) : handler_(handler) {}

  bool can_block(uint32_t opcode) const {
    return opcode != FUSE_INTERRUPT && opcode != FUSE_NOTIFY_REPLY && handler_.can_block(opcode);
  }
  // `add_thread` is called at most once, if a request waits although it cannot block.
  Reply dispatch_request(Request& request, const std::function<void()>& add_thread = {});
  // One thread must call this periodically.
  void stop_killed_requests();
  // For the end of the session.
  void stop_all_requests();
  // After stop_all_requests(): returns once each deferred request has sent its reply.
  void wait_for_deferred_requests();

 private:
  using Clock = std::chrono::steady_clock;

  struct BlockingRequest {
    uint64_t unique = 0;
    uint32_t opcode = 0;
    uint32_t thread_id = 0;
    std::stop_source stop_source{};
    std::stop_source abort_source{};
    std::optional<Clock::time_point> interrupt_time{};
  };

  // What stop_killed_requests() keeps about a request from one call to the next.
  struct SignalCheck {
    bool has_pending_signal = false;
    int killed_tick_count = 0;
    std::optional<Inspection<ExitCause>> exit_inspection{};
  };

  Reply run_nonblocking_request(Request& request, const std::function<void()>& add_thread);
  // Needs `mutex_`.
  std::list<BlockingRequest>::iterator track_request(const fuse_in_header& header);
  void track_deferred_request(Request& request, std::list<BlockingRequest>::iterator position);
  Reply translate_reply(Reply reply) const;
  void record_interrupt(uint64_t unique);
  static void interrupt_request(BlockingRequest& request);
  static bool is_killed(const BlockingRequest& request, SignalCheck& check);

  RequestHandler& handler_;
  std::mutex mutex_;
  std::stop_source stop_source_;
  std::list<BlockingRequest> blocking_requests_;
  size_t deferred_count_ = 0;
  std::condition_variable deferred_requests_finished_;
  // An interrupt can overtake its request, which another thread has read. Indexed by a hash of the
  // request ID.
  std::array<uint64_t, 1021> unmatched_interrupts_{};
  std::map<uint64_t, SignalCheck> signal_checks_;  // By request ID. Needs no mutex.
};

}  // namespace poolfs::fuse
