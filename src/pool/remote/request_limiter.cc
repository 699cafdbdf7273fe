#include "pool/remote/request_limiter.h"

#include <algorithm>

namespace poolfs {

size_t choose_request_limit(uint64_t descriptor_budget, uint64_t host_count) {
  if (descriptor_budget == 0 || host_count == 0) return kMaxRequestCount;
  // An eighth remains for short connections, and each host also has one for its polls.
  const uint64_t socket_count = (descriptor_budget - descriptor_budget / 8) / host_count;
  return std::clamp(socket_count, kMinRequestLimit + 1, kMaxRequestCount + 1) - 1;
}

bool RequestLimiter::try_count_request(RequestKind kind) {
  const size_t other_count = request_count_ - small_request_count_;
  // The invariants also hold after the limit has fallen below the permits that are held.
  const size_t limit = std::max(
      {limit_.load(std::memory_order_relaxed), other_count + 1, started_request_count_ + 2});
  const size_t reserved_count = kind == RequestKind::kStarted ? 2 : 1;
  if (request_count_ >= limit ||
      (kind != RequestKind::kSmall && other_count + reserved_count >= limit)) {
    return false;
  }
  if (kind == RequestKind::kStarted) ++started_request_count_;
  ++request_count_;
  if (kind == RequestKind::kSmall) ++small_request_count_;
  return true;
}

RequestLimiter::Permit RequestLimiter::try_acquire_permit(RequestKind kind) {
  const std::scoped_lock lock(mutex_);
  return {try_count_request(kind) ? this : nullptr, {kind}};
}

RequestLimiter::Permit RequestLimiter::acquire_permit(RequestKind kind,
                                                      const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (try_count_request(kind)) return {this, {kind}};
  Waiter waiter{kind};
  const auto position = waiters_.insert(waiters_.end(), &waiter);
  if (waiter.permit_granted.wait(lock, stop_token, [&] { return waiter.has_permit; }))
    return {this, {kind}};
  waiters_.erase(position);
  return nullptr;
}

void RequestLimiter::release_permit(RequestKind kind) {
  const std::scoped_lock lock(mutex_);
  --request_count_;
  if (kind == RequestKind::kSmall) --small_request_count_;
  if (kind == RequestKind::kStarted) --started_request_count_;
  for (auto position = waiters_.begin(); position != waiters_.end();) {
    Waiter& waiter = **position;
    if (request_count_ == kMaxRequestCount) return;
    if (!try_count_request(waiter.kind)) {
      ++position;
      continue;
    }
    position = waiters_.erase(position);
    waiter.has_permit = true;
    waiter.permit_granted.notify_one();
  }
}

}  // namespace poolfs
