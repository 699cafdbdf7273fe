// The file that receives a large upload. Uploads of the same content to one path share one file, on
// all hosts, so that racing uploads take the space of one. See
// journal/cache/shared-upload-files.md.
//
// Invariants:
// 1. The file is immutable, or it has no name and is only appended to. So its bytes never change.
// 2. The first `size_` bytes of the file are the upload's: it has appended or compared each of
// them.
//    An upload that finds other bytes moves to another file, and copies its prefix there.
// 3. The commit requires that the file has exactly `size_` bytes.
// 4. No upload waits for another. Whichever has a part first appends it.
// 5. The creator of a file *announces* it by a byte-range lock, whose offset is a hash of the
//    upload and whose owner is the file's inode number. The hash also selects the lock's partition.
//    By the invariants above, a missing or wrong announcement costs only space.
#pragma once

#include <atomic>

#include "common/function_ref.h"
#include "fs/cache_store/object_location.h"
#include "fs/cache_store/upload_spool.h"

namespace poolfs {

class UploadFile {
 public:
  // `declared_size` is the size of the whole object, if that is known. An object with a
  // `signature` shares no file.
  UploadFile(ObjectAccess access, std::optional<uint64_t> declared_size, std::string signature)
      : access_(std::move(access)),
        declared_size_(declared_size),
        signature_(std::move(signature)) {}

  const ObjectAccess& get_access() const { return access_; }
  bool is_open() const { return file_ != nullptr; }
  bool has_signature() const { return !signature_.empty(); }
  uint64_t get_size() const { return size_; }
  // Returns the number of bytes of the object that a racing upload may have stored already.
  // An earlier object of that name does not count, since its bytes probably differ.
  Result<uint64_t> load_stored_size();

  // Creates or finds the file, unless that has happened.
  Result<void> open_file(bool is_last);
  // See Upload::try_write_pipelined_part().
  Result<bool> try_append_pipelined(uint64_t offset, std::span<const std::byte> data,
                                    FunctionRef<bool()> wait_for_predecessor);
  // After ENOSPC, the upload has its earlier parts, and the call may be repeated.
  Result<void> append_data(std::span<const std::byte> data, bool is_last, bool may_evict);
  // Passes the upload's bytes to `visit_part`, in parts of up to kMaxWholeFileSize bytes.
  Result<void> visit_parts(const PartVisitor& visit_part);
  // Closes all files. The upload is then empty, and appends no further part in a pipeline.
  void discard_content();
  // Creates the missing directories, and gives the content its name. Follows append_data().
  Result<void> publish_file(PublishCondition condition);

 private:
  bool should_share() const;
  // Uploads that have left the same file at the same offset for the same `next_data` get one key.
  uint64_t compute_key(std::span<const std::byte> next_data) const;

  Result<File> create_file() const;
  // Each of these returns nothing unless it finds a file that satisfies invariant 1, and that a
  // publication by this caller could have created.
  Result<std::optional<File>> open_shared_file(InodeNumber inode) const;
  // The object must also start with the upload's bytes, followed by `next_data`.
  Result<std::optional<File>> open_published_file(std::span<const std::byte> next_data);
  Result<std::optional<File>> open_announced_file(uint64_t key) const;
  // Returns a handle that can only lock, in the partition of `key`.
  File make_lock_handle(uint64_t key) const;
  Result<File> open_or_announce_file(std::span<const std::byte> next_data);

  // Moves the first `size_` bytes to another file. `next_data` will follow them.
  Result<void> replace_file(std::span<const std::byte> next_data, bool may_share);
  // Returns false if `file` has other bytes than the first `size_` of `file_`.
  Result<bool> copy_prefix(File& file);
  // Makes `file` have `data` at `offset`. Returns false if it has other bytes there.
  Result<bool> append_or_compare(File& file, uint64_t offset,
                                 std::span<const std::byte> data) const;

  ObjectAccess access_;
  std::optional<uint64_t> declared_size_;
  std::string signature_;
  uint64_t size_ = 0;
  bool may_evict_ = true;  // That of the latest append_data().
  std::shared_ptr<File> file_;
  // The first file, if this upload has created it on a remote host. Constant after open_file().
  std::weak_ptr<File> pipelined_file_;
  // Cleared by the first pipelined append that fails, since each one sends its data in vain.
  std::unique_ptr<std::atomic<bool>> allows_pipelining_ = std::make_unique<std::atomic<bool>>(true);
  // The files that this upload has left. Their announcements stay valid for later uploads.
  std::vector<std::shared_ptr<File>> previous_files_;
  std::vector<File> announcements_;  // Each has one lock.
};

}  // namespace poolfs
