#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <utility>
#include <variant>
#include <vector>

#include "fs/mount_support.h"
#include "poolfs/file_system.h"

namespace poolfs::fuse {

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size = 0;

  uint64_t get_end() const { return offset + size; }
  bool operator==(const ByteRange&) const = default;
};

inline constexpr ByteRange kWholeFile{0, INT64_MAX};

// The pages of a file that a program of this host may store into. Not thread-safe.
//
// The kernel reports neither mmap() nor a store: only a READ for a page fault, and much later a
// WRITE of the whole page. So every page that is read while the file is open O_RDWR counts as
// writable, and its READ, the last request whose failure the program notices, does three things:
// 1. It needs the file's mapping lock, since two hosts' page caches cannot be kept equal.
// 2. It reserves the page's block, so that the write-back cannot fail with ENOSPC.
// 3. It keeps a copy, so that the write-back saves only the bytes that stores have changed.
//
// A store of a byte's cached value leaves no trace. So if another host has changed a byte of a
// dirty page, the correct value is unknown: the write-back keeps that change, and fails with EIO.
// An extension within the page counts as such a change, since the kernel omits the stores beyond
// its cached size.
//
// The kernel takes a page for clean after any WRITE. So a page whose saving fails is either
// *retained* here until the server is back, or *discarded*: its stores are lost, the kernel must
// drop it, and no later WRITE of it is saved before the next READ.
class WritableMapping {
 public:
  // The handles through which the stores may have been made, if they have set a lock.
  using LockHolders = std::span<const std::shared_ptr<File>>;
  struct Loss {
    Error error;
    std::vector<ByteRange> discarded_ranges{};
  };
  // What the mapping needs from the rest of its host.
  struct Callbacks {
    // Returns the ranges that calls of this host are changing.
    std::function<std::vector<ByteRange>()> list_local_changes = [] {
      return std::vector<ByteRange>();
    };
    // Returns the largest size to which a call of this host has extended the file, or is doing so.
    std::function<uint64_t()> get_local_size = [] { return 0; };
    // Follows the loss of the mapping lock. Returns a handle that has the lock, unless the pages
    // must be discarded.
    std::function<Result<std::optional<File>>(const Caller&)> reclaim_lock = [](const Caller&) {
      return std::nullopt;
    };
  };

  // `file` has the mapping lock.
  // While all mappings together have more than `max_copy_count` copies, this one replaces its
  // oldest by hashes. The stores into such a page are not saved if another host changes it.
  // All mappings together also retain at most that many pages.
  WritableMapping(File file, Callbacks callbacks,
                  size_t max_copy_count = (size_t{256} << 20) / kBlockSize)
      : file_(std::move(file)), callbacks_(std::move(callbacks)), max_copy_count_(max_copy_count) {}
  WritableMapping(const WritableMapping&) = delete;
  WritableMapping& operator=(const WritableMapping&) = delete;
  ~WritableMapping();

  // Calls mark_zeroable() for the bytes from `visible_size` on. No page may be retained.
  Result<size_t> read_pages(const Caller& caller, uint64_t offset, std::span<std::byte> buffer,
                            uint64_t visible_size, const File* lock_holder = nullptr);
  // Retains the pages after EINTR or an outage. Any other error is also a Loss.
  Result<void> write_pages(const Caller& caller, uint64_t offset, std::span<const std::byte> data,
                           LockHolders lock_holders = {});
  // Like write_snapshot(), this fails only if pages stay retained.
  Result<void> write_retained_pages(const Caller& caller, LockHolders lock_holders);
  bool has_retained_pages() const { return !retained_pages_.empty(); }
  void discard_retained_pages(const Error& error);
  // Returns what has been lost since the previous call.
  std::optional<Loss> take_loss() { return std::exchange(loss_, std::nullopt); }
  // True if another host has broken the mapping lock, or this host has been fenced.
  Result<bool> has_lost_mapping_lock(const Caller& caller);
  Result<bool> is_requested(const Caller& caller) {
    return MountSupport::is_mapping_requested(file_, caller);
  }
  // Takes a lost mapping lock again. Returns false if the pages cannot be kept.
  Result<bool> reclaim_lock(const Caller& caller);
  // `file` has taken the mapping lock again.
  void replace_file(File file) { file_ = std::move(file); }
  // Follows the loss of the mapping lock. The next WRITE of each page is a Loss.
  void discard_all_pages();
  // Counts the calls of read_pages() and write_pages() on all mappings.
  static uint64_t get_update_count() { return update_count_; }
  // Like write_pages(), for `data` that was read from the page cache after `update_count`. A page
  // that has been updated since is skipped, because its copy may be newer than `data`.
  Result<void> write_snapshot(const Caller& caller, uint64_t offset,
                              std::span<const std::byte> data, uint64_t update_count,
                              LockHolders lock_holders = {});
  // True if write_snapshot() has saved a page whose WRITE has not arrived since.
  bool has_pending_writes() const;
  void forget_pending_writes(ByteRange range);

  // Returns the index in `data` of the first page that has no change.
  std::optional<size_t> find_unchanged_page(uint64_t offset, std::span<const std::byte> data) const;

  // These return ranges of whole pages, each of at most kMaxAtomicWriteSize bytes.
  // The first pages from `offset` on.
  std::optional<ByteRange> find_next_range(uint64_t offset) const;
  // The pages that differ from the pool, have zeroable bytes or have lost their reservation, unless
  // already invalidated.
  Result<std::vector<ByteRange>> find_outdated_ranges(const Caller& caller);

  // The copies stay, since a write-back may arrive after the invalidation.
  void mark_invalidated(ByteRange range);
  // For a change of `range` that is ordered after every store into the pages that are now cached.
  void mark_overwritten(ByteRange range);
  // The kernel may zero the bytes of `range`, which are beyond a size that it has or had. So a zero
  // there is not saved, and fails the saving, since it may be a store. Returns false if all of them
  // are zero.
  bool mark_zeroable(ByteRange range);
  // The kernel still had `size` during the READ of the page there. A write-back that overlaps the
  // extension zeroes all of the page from `size` on, and only that pattern counts as no store.
  void mark_old_size(uint64_t size);
  // Returns the pages of `range` that have either mark.
  std::vector<ByteRange> find_zeroable_ranges(ByteRange range) const;
  // Another host has extended the page that ends at `cached_size`. Its saving fails until its next
  // READ.
  void mark_remote_extension(uint64_t cached_size);
  // The kernel must have neither these pages nor a WRITE of them in progress.
  void forget_pages(ByteRange range);
  static size_t get_copy_count() { return copy_count_; }

 private:
  using PageBytes = std::array<std::byte, kBlockSize>;
  using PageHash = std::array<uint64_t, 2>;

  // Each vector is empty, or has one element for each byte.
  struct Copy {
    uint64_t offset = 0;
    PageBytes bytes{};
    std::vector<std::byte> attempted_bytes{};  // Those of a saving with an unknown outcome.
    std::vector<bool> is_overwritten{};
    std::vector<bool> is_zeroable{};
    std::optional<size_t> old_size_index{};
    bool has_ambiguous_zero = false;  // The kernel or a store has zeroed a marked byte.
  };
  using CopyIterator = std::list<Copy>::iterator;

  struct Page {
    // Returns null if only the hash is known.
    const Copy* find_copy() const;
    bool has_content(std::span<const std::byte> data) const;
    bool has_zeroable_bytes() const;
    // Zeroes each zeroable byte of the copy that is zero in `data`, the kernel's page.
    void copy_zeroed_bytes(std::span<const std::byte> data);

    uint64_t update_index = 0;  // The `update_count` after the page's latest READ or WRITE.
    std::variant<std::monostate, CopyIterator, PageHash> content{};  // The first means zeros.
    bool is_invalidated = false;
    bool is_discarded = false;
    bool is_write_pending = false;
    bool has_remote_extension = false;
  };

  // Pads `data` with zeros.
  static PageHash hash_page(std::span<const std::byte> data);
  // Adds a copy of zeros if the page has none.
  Copy& get_or_add_copy(uint64_t offset, Page& page);
  void store_copy(uint64_t offset, Page& page, std::span<const std::byte> data);
  void limit_copies();
  Result<bool> find_original(const Caller& caller, uint64_t offset, std::span<const std::byte> data,
                             std::span<std::byte> original);
  // Returns false if a store may have been omitted.
  Result<bool> save_pages(const Caller& caller, uint64_t offset, std::span<const std::byte> data,
                          LockHolders lock_holders);
  // Like save_pages(), but takes a lost mapping lock again or discards all pages.
  Result<bool> save_pages_under_lock(const Caller& caller, uint64_t offset,
                                     std::span<const std::byte> data, LockHolders lock_holders);
  void record_attempt(const MappedStores& stores);
  static void resolve_attempt(Copy& copy, std::span<const std::byte> current);
  // Returns false if that would exceed the limit.
  bool retain_pages(uint64_t offset, std::span<const std::byte> data);
  void erase_retained_pages(ByteRange range);
  void discard_pages(ByteRange range, const Error& error);

  static inline std::atomic<uint64_t> update_count_ = 0;
  static inline std::atomic<size_t> copy_count_ = 0;
  static inline std::atomic<size_t> retained_count_ = 0;

  File file_;
  const Callbacks callbacks_;
  const size_t max_copy_count_;
  std::map<uint64_t, Page> pages_;                             // By offset.
  std::list<Copy> copies_;                                     // The oldest is the first.
  std::map<uint64_t, std::vector<std::byte>> retained_pages_;  // By offset.
  std::optional<Loss> loss_;
  // The latest saving has given ETXTBSY. Only the first of many dirty pages waits for an exit.
  bool was_program_running_ = false;
};

}  // namespace poolfs::fuse
