#pragma once

#include "fs/cache_store/upload_file.h"

namespace poolfs {

struct UploadOptions {
  // The size of the object, if that is known. It only decides whether the file is shared.
  std::optional<uint64_t> size{};
  PublishCondition condition{};
  // Becomes visible with the content. Empty is none. At most kMaxSignatureSize bytes.
  std::string signature{};
};

// An object that is being stored. It changes no directory before commit_object(), so destruction or
// a crash leaves nothing. Used by one thread at a time. After an error it may only be destroyed.
//
// No entry is evicted for a part before commit_object(). If the pool has no free space for one, the
// whole upload moves to an UploadSpool. Only if that fails too do its parts evict. See
// journal/cache/spooled-uploads.md.
class Upload {
 public:
  Upload(ObjectAccess access, const UploadOptions& options)
      : file_(std::move(access), options.size, options.signature), condition_(options.condition) {}

  // True if destruction accesses the pool.
  bool has_open_file() const { return file_.is_open(); }
  // True if commit_object() has all parts to store. It may then be repeated after EFBIG, which
  // the concurrent uploads of other hosts can cause.
  bool is_spooled() const { return spool_ != nullptr; }
  // Fails with ErrorKind::kPreconditionFailed if the condition is false now.
  Result<void> check_condition() const;
  // False if check_space(size) would succeed without accessing the pool. May run beside a
  // write_part() for which it was false.
  bool needs_space_check(uint64_t size) const { return size > max_size_; }
  // Fails with ENOSPC if an object of `size` bytes needs more than the pool had free when the
  // upload became large. Otherwise `prune` would make room for it until the cache is empty.
  // A tree with a budget makes room, and has its own limit for a file (EFBIG).
  Result<void> check_space(uint64_t size);

  // Stores a part of the object other than the last.
  Result<void> write_part(std::span<const std::byte> data);
  // Takes the file of an object with several parts. write_part() does so too.
  Result<void> open_file() { return file_.open_file(/*is_last=*/false); }
  // Like write_part() for 1 to kMaxWholeFileSize bytes at `offset`, after open_file() and
  // check_space(). It may run beside the calls for earlier parts. `wait_for_predecessor` must
  // return within a bounded time, and true only if all those calls have ended. If the result is
  // false, the caller must use write_part() after them.
  Result<bool> try_write_pipelined_part(uint64_t offset, std::span<const std::byte> data,
                                        FunctionRef<bool()> wait_for_predecessor) {
    return file_.try_append_pipelined(offset, data, wait_for_predecessor);
  }
  // Publishes the object atomically as an immutable file, and creates missing directories. Without
  // earlier parts, up to kMaxWholeFileSize bytes take one transaction.
  Result<void> commit_object(std::span<const std::byte> last_data);

 private:
  // Loading the free space reads 200 kB of a pool for 256 hosts.
  static constexpr uint64_t kMaxUncheckedSize = uint64_t{8} << 20;

  uint64_t get_size() const { return spool_ ? spool_->get_size() : file_.get_size(); }
  Result<uint64_t> load_max_size(uint64_t size);
  // Fails with EFBIG if `size` exceeds half of the limit of the upload's tree.
  Result<void> check_tree_limit(uint64_t size);
  // Returns the error of the spool, and changes nothing after one.
  Result<void> move_to_spool();
  Result<void> store_spooled_parts();

  UploadFile file_;
  std::unique_ptr<UploadSpool> spool_;  // If it exists, `file_` is empty between two calls.
  bool has_spool_failed_ = false;
  PublishCondition condition_;
  uint64_t max_size_ = kMaxUncheckedSize;
  bool has_loaded_max_size_ = false;
};

}  // namespace poolfs
