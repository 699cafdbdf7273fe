// Reads the *paged regions* of a durable pool, its file data and its base image, into the page
// cache. A thread that must not wait for the disk accesses only pages that are resident.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "pool/mapped/pool_memory.h"

namespace poolfs {

struct AccessedRegions {
  std::vector<Region> read_regions{};
  std::vector<Region> written_regions{};
};

// Thread-safe. Each function ignores the bytes of its regions that are not paged.
class PageLoader {
 public:
  // `paged_regions` are page-aligned. `handle_failure` runs for each failed read.
  PageLoader(const PoolMemory& memory, std::vector<Region> paged_regions,
             std::function<void(const Error&)> handle_failure)
      : memory_(memory),
        paged_regions_(std::move(paged_regions)),
        handle_failure_(std::move(handle_failure)) {}

  // Hosts verify these bytes, and no replica could repair them. A few unreadable pages among them
  // are therefore substituted, and do not count as a failure. Must precede every other call.
  void set_replaceable_regions(std::vector<Region> regions) {
    replaceable_regions_ = std::move(regions);
  }
  // True if all of `region` is.
  bool is_paged(Region region) const;
  bool is_resident(Region region) const;
  // Returns once all reads have ended.
  void load_regions(std::span<const Region> regions) const;
  // Makes the private copies that stores to `regions` would make, so that those take no page fault
  // under a mutex. If no change follows, a copy stays in memory until the next one of its page.
  void copy_pages(std::span<const Region> regions) const;
  // Runs both functions, and then `handle_completion`, on another thread.
  void start_loading(AccessedRegions regions, std::function<void()> handle_completion = {});
  // The file has the content of `region`. Frees the private copies of its pages, except for those
  // that copy_pages() is working on.
  void release_pages(Region region) const;
  // True if a read is pending, and none has ended since the previous call.
  bool is_stalled();
  // The arguments of load_regions() whose reads have failed.
  std::vector<Region> list_failed_regions() const;
  // Reads `region`, and returns the pages whose reads fail. Does not call `handle_failure`.
  std::vector<Region> find_unreadable_pages(Region region) const;
  // Maps zeros over one such page, which then stays in memory. The file does not change.
  Result<void> substitute_page(Region page) const;

 private:
  struct Request {
    AccessedRegions regions;
    std::function<void()> handle_completion;
  };

  // Calls `visit` with the bytes of the whole pages of each paged part.
  void visit_paged_parts(Region region, const auto& visit) const;
  void submit_reads(std::span<const Region> regions) const;
  // `advice` is MADV_POPULATE_READ or MADV_POPULATE_WRITE. `bytes` is a paged part of `region`.
  void populate_pages(Region region, std::span<std::byte> bytes, int advice) const;
  bool try_substitute_pages(Region region) const;
  void run_reader(const std::stop_token& stop_token);

  const PoolMemory memory_;
  const std::vector<Region> paged_regions_;
  const std::function<void(const Error&)> handle_failure_;
  std::vector<Region> replaceable_regions_;
  // Keeps a second substitution of a page from discarding a store to it.
  mutable std::mutex substitution_mutex_;
  mutable size_t substituted_count_ = 0;
  mutable std::mutex retention_mutex_;
  // The start and the end of each range that release_pages() skips.
  mutable std::multimap<std::byte*, std::byte*> retained_ranges_;
  mutable std::mutex mutex_;
  mutable std::vector<Region> failed_regions_;
  std::condition_variable_any request_added_;
  std::deque<Request> requests_;
  size_t pending_count_ = 0;  // Includes the requests that a reader has taken.
  bool has_progress_ = false;
  std::vector<std::jthread> readers_;
};

}  // namespace poolfs
