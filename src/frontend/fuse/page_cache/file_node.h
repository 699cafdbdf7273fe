#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>

#include "common/bits.h"
#include "common/thread/abortable_wait.h"
#include "frontend/fuse/loopback/page_invalidator.h"
#include "frontend/fuse/page_cache/cached_size.h"
#include "frontend/fuse/page_cache/writable_mapping.h"
#include "fs/mount_support.h"

namespace poolfs::fuse {

class WriterMark;

// What the kernel caches of a mutable regular file. FileCache keeps it in step with the pool.
struct FileNode : std::enable_shared_from_this<FileNode> {
  FileNode(uint64_t id, const Attributes& attributes)
      : node_id(id),
        inode(attributes.inode),
        content_version(attributes.content_version),
        size_(attributes.size),
        attributes_(attributes) {}

  // Those of the latest reply, which the kernel may drop.
  void set_attributes(const Attributes& attributes) {
    const std::scoped_lock lock(cache_mutex_);
    if (get_permissions(attributes_) != get_permissions(attributes)) are_permissions_known_ = false;
    if (std::max(attributes_.link_count, attributes.link_count) > 1) had_several_links_ = true;
    attributes_ = attributes;
  }

  // For attributes that the kernel is known to have, unless a later reply has had others.
  void confirm_permissions(const Attributes& attributes) {
    const std::scoped_lock lock(cache_mutex_);
    are_permissions_known_ = get_permissions(attributes_) == get_permissions(attributes);
  }

  // True if the kernel is known to have the mode and the owner of `attributes`. It checks chmod,
  // utimens and link against them, without a request.
  bool has_current_permissions(const Attributes& attributes) {
    const std::scoped_lock lock(cache_mutex_);
    return are_permissions_known_ && !(forced_reply_ && forced_reply_->is_change) &&
           get_permissions(attributes_) == get_permissions(attributes);
  }

  // Likewise, once it has applied the pending ForcedReply.
  bool has_known_permissions(const Attributes& attributes) {
    const std::scoped_lock lock(cache_mutex_);
    return are_permissions_known_ && get_permissions(attributes_) == get_permissions(attributes);
  }

  // Like has_current_permissions(), with the size.
  bool has_current_attributes(const Attributes& attributes) {
    const CachedSize size = copy_size();
    return size.is_exactly(attributes.size) && !size.has_pending_extension() &&
           has_current_permissions(attributes);
  }

  // The reply to a SETATTR or LINK, which the kernel applies however old it is by then. The request
  // holds the inode's lock until that, so there is at most one.
  struct ForcedReply {
    uint32_t thread_id = 0;
    bool is_running = true;  // The daemon has not produced the reply yet.
    bool is_change = false;  // It may differ from what the kernel has.
  };

  std::optional<ForcedReply> copy_forced_reply() {
    const std::scoped_lock lock(cache_mutex_);
    return forced_reply_;
  }

  void set_forced_reply(const ForcedReply& reply) {
    const std::scoped_lock lock(cache_mutex_);
    forced_reply_ = reply;
  }

  // The kernel zeroes `range` in its pages after the reply to a request of `thread_id`, which holds
  // the inode's lock until then.
  void set_zeroed_range(ByteRange range, uint32_t thread_id) {
    const std::scoped_lock lock(cache_mutex_);
    zeroed_range_ = range;
    zeroing_thread_id_ = thread_id;
    ++zeroing_count_;
  }

  uint32_t get_zeroing_thread_id() {
    const std::scoped_lock lock(cache_mutex_);
    return zeroing_thread_id_;
  }

  // Clears that range and returns true if `has_returned` is true for its thread's ID.
  template <typename Predicate>
  bool clear_zeroed_range_if(const Predicate& has_returned) {
    std::unique_lock lock(cache_mutex_);
    const uint32_t thread_id = zeroing_thread_id_;
    const uint64_t zeroing_count = zeroing_count_;
    lock.unlock();
    if (thread_id == 0 || !has_returned(thread_id)) return false;
    lock.lock();
    if (zeroing_count != zeroing_count_) return false;
    zeroed_range_ = {};
    return true;
  }

  // Likewise, for an extension to `size` that the cached size does not include yet.
  void set_zeroed_tail(uint64_t size, uint32_t thread_id) {
    const uint64_t old_size = copy_size().get_current_lower_bound();
    set_zeroed_range({old_size, size > old_size ? round_up(old_size, kBlockSize) - old_size : 0},
                     thread_id);
  }

  // Returns the part of a READ's `range` that the kernel may still zero for such a request. It
  // drops the pages that are entirely in a hole instead.
  ByteRange find_zeroed_range(ByteRange range) {
    const std::scoped_lock lock(cache_mutex_);
    const uint64_t start = std::max(range.offset, zeroed_range_.offset);
    if (start == range.offset && round_up(range.get_end(), kBlockSize) <= zeroed_range_.get_end())
      return {start, 0};
    return {start, std::max(start, std::min(range.get_end(), zeroed_range_.get_end())) - start};
  }

  // For a request that holds the inode's lock, and so proves that the kernel has applied the
  // replies to the earlier holders.
  void confirm_all_replies() {
    confirm_forced_reply();
    const std::scoped_lock lock(cache_mutex_);
    size_.confirm_extension();
  }

  // Likewise for a request that may continue an extension by its own call.
  void confirm_forced_reply() {
    const std::scoped_lock lock(cache_mutex_);
    if (forced_reply_ && !forced_reply_->is_running) forced_reply_.reset();
  }

  // Any request proves that for the earlier calls of its thread.
  void confirm_replies(uint32_t thread_id) {
    if (thread_id == 0) return;  // It stands for every thread of another PID namespace.
    const std::scoped_lock lock(cache_mutex_);
    if (forced_reply_ && !forced_reply_->is_running && forced_reply_->thread_id == thread_id) {
      forced_reply_.reset();
    }
    if (zeroing_thread_id_ == thread_id) zeroed_range_ = {};
    if (writer_id == thread_id) size_.confirm_extension();
  }

  // For a request of `thread_id`, which proves that the earlier calls of that thread have ended.
  bool has_pending_unlink(uint32_t thread_id) {
    const std::scoped_lock lock(cache_mutex_);
    if (thread_id != 0 && unlinking_thread_id_ == thread_id) unlinking_thread_id_.reset();
    return unlinking_thread_id_.has_value();
  }

  // For a request that holds the inode's lock. `thread_id` is set if it removes a name.
  void set_pending_unlink(std::optional<uint32_t> thread_id) {
    const std::scoped_lock lock(cache_mutex_);
    if (had_several_links_) unlinking_thread_id_ = thread_id;
  }

  bool has_had_several_links() {
    const std::scoped_lock lock(cache_mutex_);
    return had_several_links_;
  }

  Attributes copy_attributes() {
    const std::scoped_lock lock(cache_mutex_);
    return attributes_;
  }

  // For unaltered attributes from the pool, whose size the kernel is about to get.
  void record_size_source(const Attributes& attributes) {
    const std::scoped_lock lock(cache_mutex_);
    size_source_ = std::make_unique<Attributes>(attributes);
  }

  // Returns `attributes`, or a later version of them if the kernel has that one's size.
  Attributes choose_status(const Attributes& attributes) {
    const std::scoped_lock lock(cache_mutex_);
    const bool is_outdated = size_source_ && size_source_->change_time > attributes.change_time &&
                             size_.get_latest() == size_source_->size;
    return is_outdated ? *size_source_ : attributes;
  }

  ContentState copy_content_state() {
    const std::scoped_lock lock(cache_mutex_);
    return content_state_;
  }

  // Returns true if the kernel's size and pages have that state.
  bool record_content_state(const ContentState& state) {
    const std::scoped_lock lock(cache_mutex_);
    content_state_ = state;
    return (!has_pages() || state.content_version == content_version.load()) &&
           size_.is_exactly(state.size) && !(forced_reply_ && forced_reply_->is_change) &&
           !has_invalidations();
  }

  CachedSize copy_size() {
    const std::scoped_lock lock(cache_mutex_);
    return size_;
  }

  template <typename Update>
  void update_size(const Update& update) {
    const std::scoped_lock lock(cache_mutex_);
    const uint64_t old_size = size_.get_latest();
    update(size_);
    if (size_.get_latest() < old_size) ++shrink_count;
  }

  // For the lookup of a refresh whose wait has ended. Until `size` expires, the kernel may still
  // truncate the pages at that size.
  void add_abandoned_lookup(const std::shared_ptr<uint64_t>& size) {
    const std::scoped_lock lock(cache_mutex_);
    std::erase_if(abandoned_lookup_sizes_, [](const auto& element) { return element.expired(); });
    abandoned_lookup_sizes_.push_back(size);
  }

  // Returns the smallest size at which the lookup of a refresh may still truncate the pages.
  uint64_t find_pending_truncation() {
    uint64_t min_size = min_refresh_size;
    const std::scoped_lock lock(cache_mutex_);
    for (const std::weak_ptr<uint64_t>& element : abandoned_lookup_sizes_) {
      if (const auto size = element.lock()) min_size = std::min(min_size, *size);
    }
    return min_size;
  }

  // Turns the file's `attributes` into those for the reply to the lookup of a refresh.
  void limit_refresh_size(Attributes& attributes) {
    const CachedSize cached = copy_size();
    const uint64_t limit = std::max(max_refresh_size.load(), cached.get_current_lower_bound());
    has_lookup_outdated_size = max_refresh_size < limit && limit < attributes.size;
    if (attributes.size <= limit) record_size_source(attributes);
    attributes.size = std::min(attributes.size, limit);
    // The file may have shrunk. UINT64_MAX means that the refresh has ended, or can have no pages.
    for (uint64_t size = min_refresh_size;
         attributes.size < size && size != UINT64_MAX &&
         !min_refresh_size.compare_exchange_weak(size, attributes.size);) {
    }
  }

  bool has_invalidations() const { return was_paged && *invalidation_count > 0; }
  // Each change sets a later condition before it clears an earlier one.
  bool has_pages() const { return has_mapping || has_uncopied_pages || has_invalidations(); }
  // Needs `mapping_mutex`.
  std::optional<ByteRange> find_mapped_range(uint64_t offset) const {
    return mapping ? mapping->find_next_range(offset) : std::nullopt;
  }
  // Likewise. The kernel has neither these pages nor a WRITE of them in progress.
  void forget_absent_pages(ByteRange range) const {
    if (mapping && !mapping->has_retained_pages()) mapping->forget_pages(range);
  }
  // Returns the range of each LocalChange in progress.
  std::vector<ByteRange> copy_local_changes() {
    const std::scoped_lock lock(cache_mutex_);
    return local_changes_;
  }

  // The largest size to which a call of this host has extended the file, or may be doing so.
  uint64_t get_local_size() {
    const std::scoped_lock lock(cache_mutex_);
    uint64_t size = size_.get_local_size();
    for (const ByteRange range : local_changes_) size = std::max(size, range.get_end());
    return size;
  }

  // For an O_RDWR handle that has set a lock. Any store may have been made through it.
  void add_lock_holder(const std::shared_ptr<File>& holder) {
    const std::scoped_lock lock(cache_mutex_);
    std::erase_if(lock_holders_, [](const auto& element) { return element.expired(); });
    lock_holders_.push_back(holder);
  }

  std::vector<std::shared_ptr<File>> copy_lock_holders() {
    std::vector<std::shared_ptr<File>> holders;
    const std::scoped_lock lock(cache_mutex_);
    for (const std::weak_ptr<File>& element : lock_holders_) {
      if (auto holder = element.lock()) holders.push_back(std::move(holder));
    }
    return holders;
  }

  // For the mark of a handle that `thread_id` has opened.
  void add_writer_mark(uint32_t thread_id, const std::shared_ptr<WriterMark>& mark) {
    const std::scoped_lock lock(cache_mutex_);
    std::erase_if(writer_marks_, [](const auto& element) { return element.second.expired(); });
    writer_marks_.emplace_back(thread_id, mark);
  }

  // Without a `thread_id`, returns those of all threads.
  std::vector<std::shared_ptr<WriterMark>> copy_writer_marks(std::optional<uint32_t> thread_id) {
    std::vector<std::shared_ptr<WriterMark>> marks;
    const std::scoped_lock lock(cache_mutex_);
    for (const auto& [opener_id, mark] : writer_marks_) {
      if (thread_id.value_or(opener_id) != opener_id) continue;
      if (auto live_mark = mark.lock()) marks.push_back(std::move(live_mark));
    }
    return marks;
  }

  // Makes the changes through `file` advance `content_version` and `locked_version`.
  void track_versions(File& file) {
    MountSupport::track_content_version(file, content_version);
    MountSupport::track_content_version(file, locked_version);
  }

  const uint64_t node_id;
  const InodeNumber inode;
  std::atomic<uint32_t> handle_count = 0;
  std::atomic<uint32_t> read_write_handle_count = 0;
  // An OPEN has found the file immutable, so no further O_RDWR handle is added.
  std::atomic<bool> is_immutable = false;
  // The kernel may keep the pages for good: none is from before that, or can be stored into.
  std::atomic<bool> has_immutable_pages = false;

  // A program may have mapped it. Set before the handle is added.
  std::atomic<bool> was_opened_for_reading = false;
  // Set by the first READ into the page cache, after it has allocated `invalidation_count`.
  std::atomic<bool> was_paged = false;
  PageInvalidator::Counter invalidation_count;
  // The kernel may have pages of which `mapping` has no copy.
  std::atomic<bool> has_uncopied_pages = false;
  // Every cached page has the content of this version or a later one, or is being invalidated.
  std::atomic<uint64_t> content_version;
  // The latest content version that this host has seen or made while it had the mapping lock.
  std::atomic<uint64_t> locked_version = 0;

  // Counts the decreases of the size, at which the kernel drops dirty pages without a WRITE.
  std::atomic<uint64_t> shrink_count = 0;

  // Only the periodic update uses these: the version that it saw last, and how often in a row.
  uint64_t polled_version = 0;
  uint64_t polled_version_count = 0;

  // The kernel has evicted the inode. A later lookup creates another FileNode.
  std::atomic<bool> is_forgotten = false;
  // A second node of the file, for a presumed rename. No other call has tried to use it yet.
  std::atomic<bool> is_unused_rename_alias = false;

  // Held during a refresh of the kernel's attributes.
  std::timed_mutex refresh_mutex;
  // Held during each lookup of a refresh, which `refresh_thread_id` makes. The other replies with
  // attributes wait for it.
  std::timed_mutex reply_mutex;
  std::atomic<std::optional<uint32_t>> refresh_thread_id{};
  // The reply to that lookup must not extend the file beyond this.
  std::atomic<uint64_t> max_refresh_size = UINT64_MAX;
  // The latest lookup has repeated the cached size, which the file may not have had since before
  // the refresh.
  std::atomic<bool> has_lookup_outdated_size = false;
  // While that lookup runs, the smallest size at which it may truncate the pages.
  std::atomic<uint64_t> min_refresh_size = UINT64_MAX;
  // Counts each UninvalidatedExtension.
  std::atomic<uint32_t> uninvalidated_extension_count = 0;
  // The COPY_FILE_RANGE that holds the inode's lock may be refreshing its source.
  std::atomic<bool> is_waiting_copy_target = false;

  // Counts each IdleInodeLock. A decrement needs `extension_mutex`.
  std::atomic<uint32_t> idle_inode_lock_count = 0;
  // Held while a notification raises the kernel's size.
  std::mutex extension_mutex;

  // Held by a write that the kernel may have computed from its cached size.
  std::timed_mutex append_mutex;
  // The thread of the latest request that may extend the file.
  std::atomic<uint32_t> writer_id = 0;
  // The thread of the latest write that has failed since the previous truncation.
  std::atomic<std::optional<uint32_t>> failed_writer_id{};
  std::atomic<bool> may_failed_write_extend = false;  // Only then does the kernel truncate.

  // Guards `mapping` and the changes of `has_uncopied_pages`. It is held across pool accesses, but
  // never across a wait for the kernel. `has_mapping` is for the requests that must not wait.
  std::timed_mutex mapping_mutex;
  std::unique_ptr<WritableMapping> mapping;
  std::atomic<bool> has_mapping = false;
  bool was_mapped = false;  // It has had a `mapping` since it last had no O_RDWR handle.
  // The mount's fault count at the latest READ into `mapping`, and the unlocks since the first.
  std::atomic<uint64_t> fault_index = 0;
  std::atomic<uint64_t> unlock_count = 0;
  // A READ is taking the mapping lock, or it is being handed over. No other READ is served
  // meanwhile.
  bool is_mapping_lock_changing = false;
  // The READs that wait for the mapping lock. The kernel keeps their pages locked.
  std::atomic<uint32_t> waiting_read_count = 0;
  // One of them waits for another host, and this one has no `mapping`.
  std::atomic<bool> is_awaiting_mapping_lock = false;
  // The content version at which no other host had requested the mapping lock.
  std::atomic<uint64_t> unrequested_version = 0;
  // The incarnation in which FileCache::abandon_lost_mapping() has last found the lock held.
  std::atomic<uint64_t> confirmed_incarnation = 0;
  uint32_t failed_handover_count = 0;  // In a row.

  // The kernel would pass the error of a write-back to any one read(), write() or close(), of any
  // process. So its WRITE succeeds, and each handle reports the error.
  std::atomic<int> write_back_errno = 0;
  std::atomic<uint32_t> write_back_error_count = 0;
  // The value of that count at the latest report.
  std::atomic<uint32_t> reported_error_count = 0;
  // Counts those errors after which pages were discarded.
  std::atomic<uint32_t> discard_count = 0;
  // Pages were discarded, and no stat() has reported that.
  std::atomic<bool> should_fail_status = false;

  std::mutex execution_mutex;  // Never held during a pool operation.
  std::weak_ptr<File> execution_mark;
  std::atomic<bool> was_made_executable = false;  // By a chmod() of this host.

 private:
  friend class LocalChange;
  using Permissions = std::array<uint32_t, 3>;

  static Permissions get_permissions(const Attributes& attributes) {
    return {attributes.mode, attributes.uid, attributes.gid};
  }

  std::mutex cache_mutex_;
  CachedSize size_;
  Attributes attributes_;
  std::unique_ptr<Attributes> size_source_;  // Most nodes have none.
  bool are_permissions_known_ = true;
  bool had_several_links_ = false;
  std::optional<uint32_t> unlinking_thread_id_;
  std::optional<ForcedReply> forced_reply_;
  ByteRange zeroed_range_;
  uint64_t zeroing_count_ = 0;
  uint32_t zeroing_thread_id_ = 0;
  ContentState content_state_{inode};
  std::vector<ByteRange> local_changes_;
  std::vector<std::weak_ptr<uint64_t>> abandoned_lookup_sizes_;
  std::vector<std::weak_ptr<File>> lock_holders_;
  std::vector<std::pair<uint32_t, std::weak_ptr<WriterMark>>> writer_marks_;
};

// The scope of a request that holds the inode's lock and only waits. No local call changes the size
// meanwhile, so a refresh may raise it by a notification, which the kernel applies in any case.
class IdleInodeLock {
 public:
  explicit IdleInodeLock(FileNode& file) : file_(file) {
    file_.confirm_all_replies();
    ++file_.idle_inode_lock_count;
  }
  IdleInodeLock(const IdleInodeLock&) = delete;
  IdleInodeLock& operator=(const IdleInodeLock&) = delete;
  ~IdleInodeLock() {
    const std::scoped_lock lock(file_.extension_mutex);
    --file_.idle_inode_lock_count;
  }

 private:
  FileNode& file_;
};

// The scope of a call of this host that changes `range`, and then drops its pages. A store into one
// of those pages precedes the call or overlaps it, so the two do not conflict. A call that only
// extends the file has an empty `range`, at or beyond its new size.
class LocalChange {
 public:
  LocalChange(FileNode& file, ByteRange range) : file_(file), range_(range) {
    const std::scoped_lock lock(file_.cache_mutex_);
    file_.local_changes_.push_back(range);
  }
  LocalChange(const LocalChange&) = delete;
  LocalChange& operator=(const LocalChange&) = delete;
  ~LocalChange() {
    const std::scoped_lock lock(file_.cache_mutex_);
    file_.local_changes_.erase(std::ranges::find(file_.local_changes_, range_));
  }

 private:
  FileNode& file_;
  const ByteRange range_;
};

// The scope from before the cached size includes a local write until that write has dropped its
// pages. The last page may still have padding in place of the data, which a refresh must not
// expose.
class UninvalidatedExtension {
 public:
  explicit UninvalidatedExtension(FileNode& file) : file_(file) {
    ++file_.uninvalidated_extension_count;
  }
  UninvalidatedExtension(const UninvalidatedExtension&) = delete;
  UninvalidatedExtension& operator=(const UninvalidatedExtension&) = delete;
  ~UninvalidatedExtension() { --file_.uninvalidated_extension_count; }

 private:
  FileNode& file_;
};

}  // namespace poolfs::fuse
