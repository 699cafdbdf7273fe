// The storage of a cache server, whatever its protocol. See journal/cache/cache-store.md.
#pragma once

#include "fs/cache_store/object_reader.h"
#include "fs/cache_store/upload.h"

namespace poolfs {

// An *object* is a regular file in a directory of a cache tree. A read of anything else gives
// ENOENT, and a change outside every tree gives EPERM. Thread-safe. It starts no thread, and each
// call waits only for the pool, so admission and buffering are the caller's.
class CacheStore {
 public:
  // `file_system` must outlive the store, and its readers and uploads.
  explicit CacheStore(FileSystem& file_system) : file_system_(file_system) {}

  // True if calls wait for a network.
  bool is_remote() const { return file_system_.is_remote(); }

  // Fails unless the pool answers this host.
  Result<void> check_availability(const Caller& caller) const {
    return file_system_.get_attributes(caller, kRootInode).map([](const Attributes&) {});
  }

  // Reads up to `prefix_size` bytes in the same step, and records the use. With a `prefix_size` of
  // 0, the reader gives only the attributes.
  Result<ObjectReader> open_object(const Caller& caller, std::string_view path,
                                   size_t prefix_size = kMaxWholeFileSize) const {
    return ObjectReader::open(file_system_, caller, path, prefix_size);
  }
  // The prefix is in `prefix_buffer`, which must stay unchanged until the reader has discarded it.
  Result<ObjectReader> open_object(const Caller& caller, std::string_view path,
                                   std::span<std::byte> prefix_buffer) const {
    return ObjectReader::open(file_system_, caller, path, prefix_buffer);
  }
  // Does not access the pool.
  Upload begin_upload(const Caller& caller, ObjectPath path,
                      const UploadOptions& options = {}) const {
    return {{file_system_, caller, std::move(path)}, options};
  }
  // Returns the size above which an upload to `path` fails however much of the pool is free.
  Result<uint64_t> get_max_object_size(const Caller& caller, const ObjectPath& path) const;
  // Fails with EISDIR for a directory. Only `condition.allows_existing` matters.
  Result<void> remove_object(const Caller& caller, const ObjectPath& path,
                             PublishCondition condition = {}) const;
  // Passes on `result`, which a read of the content-addressed object `path` has given. If its data
  // is damaged, removes the object, since a client uploads only what is missing.
  template <typename T>
  Result<T> check_blob_read(const Caller& caller, std::string_view path, Result<T> result) const {
    if (is_corruption(result)) std::ignore = remove_damaged_object(caller.stop_token, path);
    return result;
  }
  // Returns the size of each object that exists and is readable. Their uses are in the pool when
  // the call returns.
  Result<std::vector<std::optional<uint64_t>>> record_uses(
      const Caller& caller, std::span<const std::string> paths) const {
    return file_system_.use_files(caller, paths);
  }

  // For an object, or a directory of a cache tree. It is no use of the object.
  Result<Attributes> get_attributes(const Caller& caller, const ObjectPath& path) const;
  // Creates the directory `path` and its missing ancestors.
  Result<void> make_directories(const Caller& caller, const ObjectPath& path) const;

 private:
  Result<void> remove_damaged_object(const std::stop_token& stop_token,
                                     std::string_view path) const;

  FileSystem& file_system_;
};

}  // namespace poolfs
