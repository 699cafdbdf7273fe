// Reads the *paged regions* of a durable pool, its file data and its base image, into the page
// cache. A thread that must not wait for the disk accesses only pages that are resident.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <set>
#include <thread>

#include "pool/mapped/pool_memory.h"

namespace poolfs {

// Thread-safe. Each function ignores the bytes of its regions that are not paged.
class PageLoader {
 public:
  // `paged_regions` are page-aligned. `handle_failure` runs for each failed read.
  PageLoader(const PoolMemory& memory, std::vector<Region> paged_regions,
             std::function<void(const Error&)> handle_failure)
      : memory_(memory),
        paged_regions_(std::move(paged_regions)),
        handle_failure_(std::move(handle_failure)) {}

  // True if all of `region` is.
  bool is_paged(Region region) const;
  bool is_resident(Region region) const;
  // Returns once all reads have ended.
  void load_regions(std::span<const Region> regions) const;
  // Does not wait. `handle_completion` runs on another thread.
  void start_loading(std::vector<Region> regions, std::function<void()> handle_completion = {});
  // The file has the content of `region`. Frees the private copies of its pages.
  void release_pages(Region region) const;
  // True if a read is pending, and none has ended since the previous call.
  bool is_stalled();
  // The arguments of load_regions() whose reads have failed.
  std::vector<Region> list_failed_regions() const;
  // Reads `region`, and returns the pages whose reads fail. Does not call `handle_failure`.
  std::vector<Region> find_unreadable_pages(Region region) const;
  // Maps zeros over one such page, which then stays in memory. The file does not change.
  Result<void> substitute_page(Region page);

 private:
  struct Request {
    std::vector<Region> regions;
    std::function<void()> handle_completion;
  };

  // Calls `visit` with the bytes of the whole pages of each paged part.
  void visit_paged_parts(Region region, const auto& visit) const;
  void run_reader(const std::stop_token& stop_token);

  const PoolMemory memory_;
  const std::vector<Region> paged_regions_;
  const std::function<void(const Error&)> handle_failure_;
  mutable std::mutex mutex_;
  mutable std::vector<Region> failed_regions_;
  std::set<std::byte*> substituted_pages_;
  std::condition_variable_any request_added_;
  std::deque<Request> requests_;
  size_t pending_count_ = 0;  // Includes the requests that a reader has taken.
  bool has_progress_ = false;
  std::vector<std::jthread> readers_;
};

}  // namespace poolfs
