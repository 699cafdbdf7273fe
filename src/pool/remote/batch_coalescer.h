// Sends concurrent batches as one request while the network or the server has a queue. A batch that
// finds room in the congestion window is sent at once, by itself and without a copy. A batch in an
// UrgentScope may exceed the window, and its request includes the waiting batches. Every request
// needs a permit of the RequestLimiter, and batches also gather while they wait for one.
//
// Invariants:
// 1. All members of a group have the same epoch, and get the same `broken_socket_id`. So each one
//    keeps the invariants of socket_pool.h.
// 2. No member returns before the request has ended, since that uses its buffers. A stop request of
//    one member therefore ends the request, and the others get ECONNRESET.
// 3. A request leaves the window after a few round-trip times, so a stalled socket delays only the
//    batches that it carries, as long as another permit exists.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "pool/remote/congestion_window.h"
#include "pool/remote/request_limiter.h"
#include "pool/remote/socket_pool.h"

namespace poolfs {

// The bytes of the request and its reply. Never 0.
size_t estimate_transfer_size(std::span<const PoolOperation> batch);

// Thread-safe.
class BatchCoalescer {
 public:
  // Makes one round trip with these operations, in this epoch.
  using RequestFunction =
      std::function<RequestOutcome(std::span<PoolOperation>, uint64_t, const std::stop_token&)>;
  using Clock = CongestionWindow::Clock;
  using TimeFunction = std::function<Clock::time_point()>;

  explicit BatchCoalescer(RequestFunction execute_request, TimeFunction get_time = Clock::now)
      : execute_request_(std::move(execute_request)), get_time_(std::move(get_time)) {}

  RequestOutcome execute_batch(std::span<PoolOperation> batch, uint64_t epoch,
                               const std::stop_token& stop_token);
  // For the requests that bypass execute_batch().
  RequestLimiter& get_limiter() { return limiter_; }

 private:
  using Lock = std::unique_lock<std::mutex>;
  struct Group;

  // Returns a time in the past if a request may be sent now.
  Clock::time_point get_next_send_time() const;
  bool may_exceed_window() const;
  RequestOutcome execute_alone(std::span<PoolOperation> batch, uint64_t epoch,
                               const std::stop_token& stop_token);
  // Returns false if an urgent member has sent `group` meanwhile.
  bool wait_until_due(Lock& lock, Group& group);
  // The same. `permit` stays null after a stop request.
  bool wait_for_permit(Lock& lock, Group& group, RequestLimiter::Permit& permit);
  // These two take `lock` locked, and leave it unlocked.
  RequestOutcome execute_in_group(Lock& lock, std::span<PoolOperation> batch,
                                  const std::stop_token& stop_token);
  RequestOutcome send_request(Lock& lock, RequestLimiter::Permit permit,
                              std::span<PoolOperation> operations, size_t batch_count,
                              uint64_t epoch, const std::stop_token& stop_token);

  const RequestFunction execute_request_;
  const TimeFunction get_time_;

  RequestLimiter limiter_;

  std::mutex mutex_;
  // The replies of a busy primary take longer even without a queue, so they have their own window.
  CongestionWindow direct_window_;
  CongestionWindow busy_window_;
  CongestionWindow* window_ = &direct_window_;  // That of the latest reply.
  std::vector<Clock::time_point> send_times_;   // Of the requests in flight, in ascending order.
  size_t batch_count_ = 0;                      // In flight or in `next_group_`.
  Clock::time_point last_send_time_{};
  std::shared_ptr<Group> next_group_;
  // The threads that the last reply woke usually send again at once. A request that fills the
  // window waits for them until `gather_deadline_`, since each would otherwise wait for a whole
  // round trip.
  Clock::time_point gather_deadline_{};
};

}  // namespace poolfs
