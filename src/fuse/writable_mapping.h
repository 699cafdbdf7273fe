#pragma once

#include <array>
#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "poolfs/file_system.h"

namespace poolfs::fuse {

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size = 0;

  uint64_t get_end() const { return offset + size; }
};

inline constexpr ByteRange kWholeFile{0, INT64_MAX};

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
  explicit WritableMapping(File file) : file_(std::move(file)) {}

  // Bytes from `visible_size` on are served as zeros, as the kernel may zero them itself, which
  // must not look like a store.
  Result<size_t> read_pages(const Caller& caller, uint64_t offset, std::span<std::byte> buffer,
                            uint64_t visible_size);
  Result<void> write_pages(const Caller& caller, uint64_t offset, std::span<const std::byte> data);
  // Counts the calls of read_pages() and write_pages().
  uint64_t get_update_count() const { return update_count_; }
  // Like write_pages(), for `data` that was read from the page cache after `update_count`. A page
  // that has been updated since is skipped, because its copy may be newer than `data`.
  Result<void> write_snapshot(const Caller& caller, uint64_t offset,
                              std::span<const std::byte> data, uint64_t update_count);

  // These return ranges of whole pages, each of at most kMaxAtomicWriteSize bytes.
  // The pages whose latest READ was one of the first `update_count` updates.
  std::vector<ByteRange> find_ranges(uint64_t update_count) const;
  // The pages that differ from the pool or have lost their reservation, unless already invalidated.
  Result<std::vector<ByteRange>> find_outdated_ranges(const Caller& caller);

  // The copies stay, since a write-back may arrive after the invalidation.
  void mark_invalidated(ByteRange range);
  // The kernel must have neither these pages nor a WRITE of them in progress.
  void forget_pages(ByteRange range);
  // Returns the first offset of a page from `offset` on, or UINT64_MAX.
  uint64_t find_next_page(uint64_t offset) const;
  size_t count_pages() const { return pages_.size(); }

  // Returns the half of the pages that was read first. The caller invalidates them, and calls
  // forget_evicted_pages() after their write-back. There must be a page.
  std::vector<ByteRange> evict_older_half();
  void forget_evicted_pages();

 private:
  using Clock = std::chrono::steady_clock;
  using PageBytes = std::array<std::byte, kBlockSize>;
  struct Page {
    std::span<const std::byte> get_bytes() const;
    bool starts_with(std::span<const std::byte> content) const;
    void store_bytes(std::span<const std::byte> content);

    // The values of `update_count_` after the page's latest READ, and its latest READ or WRITE.
    uint64_t read_index = 0;
    uint64_t update_index = 0;
    bool is_invalidated = false;
    std::unique_ptr<PageBytes> bytes{};  // Null if all are zero.
    // Empty, or set for each byte that a WRITE with an unknown outcome may have changed.
    std::vector<bool> is_unknown{};
  };

  void mark_unknown_bytes(const MappedStores& stores);
  Result<void> claim_file(const Caller& caller);

  File file_;
  bool is_claimed_ = false;
  std::optional<Error> claim_error_;
  Clock::time_point claim_time_{};
  uint64_t update_count_ = 0;
  uint64_t evicted_read_index_ = 0;
  std::map<uint64_t, Page> pages_;  // By offset.
};

}  // namespace poolfs::fuse
