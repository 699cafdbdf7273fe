#include "pool/remote/request_limiter.h"

namespace poolfs {

bool RequestLimiter::try_count_request(RequestKind kind) {
  const size_t reserved_count = kind == RequestKind::kStarted ? 2 : 1;
  if (request_count_ == kMaxRequestCount ||
      (kind != RequestKind::kSmall &&
       request_count_ - small_request_count_ + reserved_count >= kMaxRequestCount)) {
    return false;
  }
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
