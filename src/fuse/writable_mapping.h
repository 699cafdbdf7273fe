#pragma once

#include <array>
#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "poolfs/file_system.h"

namespace poolfs::fuse {

// The pages of a file that a program of this host may store into. Not thread-safe.
//
// The kernel reports neither mmap() nor a store: only a READ for a page fault, and much later a
// WRITE of the whole page. So every page that is read while the file is open O_RDWR counts as
// writable, and its READ, the last request whose failure the program notices, does three things:
// 1. It claims the file, since two hosts' page caches cannot be kept equal.
// 2. It reserves the page's block, so that the write-back cannot fail with ENOSPC.
// 3. It keeps a copy, so that the write-back saves only the bytes that stores have changed.
class WritableMapping {
 public:
  using Clock = std::chrono::steady_clock;

  struct ByteRange {
    uint64_t offset = 0;
    uint64_t size = 0;
  };

  explicit WritableMapping(File file) : file_(std::move(file)) {}

  // `read_index` orders the READs of the file. Bytes from `visible_size` on are served as zeros,
  // as the kernel may zero them itself, which must not look like a store.
  Result<size_t> read_pages(const Caller& caller, uint64_t offset, std::span<std::byte> buffer,
                            uint64_t read_index, uint64_t visible_size, uint64_t& content_version);
  Result<void> write_pages(const Caller& caller, uint64_t offset, std::span<const std::byte> data,
                           uint64_t& content_version);

  // The stores into the pages of the READs up to `read_index` precede an explicit mtime.
  void keep_modify_time(uint64_t read_index) { timed_read_index_ = read_index; }
  // The kernel has dropped the pages of the READs up to `read_index`. Their copies stay,
  // since a write-back may arrive after the invalidation.
  void mark_pages_dropped(uint64_t read_index);
  void forget_dropped_pages();
  // Returns the pages of the READs up to `read_index`.
  std::vector<ByteRange> find_ranges(uint64_t read_index) const;
  // There must be a page.
  uint64_t get_median_read_index() const;
  size_t count_pages() const { return pages_.size(); }
  uint64_t count_written_pages() const { return written_page_count_; }
  // Of the latest write-back since mark_pages_dropped().
  Clock::time_point get_write_time() const { return write_time_; }

 private:
  using PageBytes = std::array<std::byte, kBlockSize>;
  struct Page {
    void store_bytes(std::span<const std::byte> content);

    uint64_t read_index = 0;
    std::unique_ptr<PageBytes> bytes{};  // Null if all are zero.
  };

  Result<void> claim_file(const Caller& caller);

  File file_;
  bool is_claimed_ = false;
  std::optional<Error> claim_error_;
  Clock::time_point claim_time_{};
  Clock::time_point write_time_{};
  uint64_t written_page_count_ = 0;
  uint64_t timed_read_index_ = 0;
  uint64_t dropped_read_index_ = 0;
  std::map<uint64_t, Page> pages_;  // By offset.
};

}  // namespace poolfs::fuse
