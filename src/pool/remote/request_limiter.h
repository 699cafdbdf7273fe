// Bounds the requests that one incarnation has in flight to one server, and with them its sockets.
// See journal/servers/bounded-connections.md.
//
// Invariants:
// 1. Large and started requests never hold the last permit, so a heartbeat waits for none of them.
// 2. Started requests never hold the last permit for a large request. The thread of a started
//    request may be waiting for another server, while every other holder waits only for this one.
//    So no wait for a permit can form a cycle, or last as long as another server's outage.
#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <memory>
#include <mutex>

namespace poolfs {

inline constexpr size_t kMaxRequestCount = 8;
// One for each RequestKind.
inline constexpr size_t kMinRequestLimit = 3;

// Returns the limit with which `host_count` hosts fit into the descriptors of a replica.
size_t choose_request_limit(uint64_t descriptor_budget, uint64_t host_count);

enum class RequestKind : uint8_t {
  kSmall,
  kLarge,
  kStarted,  // By PoolConnection::start_batch(), of any size.
};

// Thread-safe.
class RequestLimiter {
 public:
  struct PermitReleaser {
    RequestKind kind;
    void operator()(RequestLimiter* limiter) const { limiter->release_permit(kind); }
  };
  using Permit = std::unique_ptr<RequestLimiter, PermitReleaser>;

  // From kMinRequestLimit to kMaxRequestCount. It affects only later permits.
  void set_limit(size_t limit) { limit_.store(limit, std::memory_order_relaxed); }

  // Returns null if acquire_permit() would wait.
  Permit try_acquire_permit(RequestKind kind);
  // Waiters of one kind are served in order. Returns null only after a stop request.
  Permit acquire_permit(RequestKind kind, const std::stop_token& stop_token);

 private:
  struct Waiter {
    RequestKind kind;
    bool has_permit = false;
    std::condition_variable_any permit_granted{};
  };

  // Requires `mutex_`.
  bool try_count_request(RequestKind kind);
  void release_permit(RequestKind kind);

  std::atomic<size_t> limit_ = kMaxRequestCount;
  std::mutex mutex_;
  size_t request_count_ = 0;
  size_t small_request_count_ = 0;
  size_t started_request_count_ = 0;
  std::list<Waiter*> waiters_;  // try_count_request() has failed for each since the last release.
};

}  // namespace poolfs
