#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "poolfs/cache_status.h"
#include "poolfs/directory_snapshot.h"
#include "poolfs/open_pool.h"
#include "poolfs/result.h"
#include "poolfs/types.h"

namespace poolfs {

class Environment;
class Volume;
struct JoinedVolume;
struct OpenFile;

struct FileSystemOptions {
  // Mutating operations fail with EROFS. The host still joins the pool, to protect open files.
  bool is_read_only = false;
  // Whether a read updates the access time, as with `relatime`. A read-only host never does.
  bool updates_access_time = true;
  // Bounds the cache of base image bytes on a host that uses a memory server.
  size_t image_cache_size = size_t{256} << 20;
  // Bounds what such a host fetches ahead of the sequential readers of immutable files. Each MiB
  // that is in use has a thread.
  size_t read_ahead_size = size_t{32} << 20;
  // When false, the program calls run_maintenance() itself, about every 100 ms.
  bool has_maintenance_thread = true;
  // Replaces the clocks, randomness and process liveness, for simulation. Not owned.
  Environment* environment = nullptr;
  // For a host that relies on Attributes::is_pinned after the call, as a mount does. If it is
  // fenced, and another host then unpins any directory, all its later calls fail with EIO.
  bool caches_pinned_names = false;
  // Bounds the copies of immutable files on a host that uses a memory server.
  size_t content_cache_size = size_t{32} << 20;
};

// What a publish requires of its name at the commit. It fails with ECANCELED otherwise.
struct PublishCondition {
  bool allows_existing = true;
  bool allows_missing = true;
};

// An open inode. Its content stays readable after its last name is removed on any host.
// Thread-safe. Destruction closes it, and must precede the destruction of its FileSystem.
class File {
 public:
  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;
  ~File();

  // The attributes at the time of opening. Only a created or sealed file's have the times.
  const Attributes& get_initial_attributes() const;
  bool was_created() const;

  // Returns fewer bytes than requested only at the end of the file. Each kMaxAtomicWriteSize
  // bytes are read atomically.
  Result<size_t> read(const Caller& caller, uint64_t offset, std::span<std::byte> buffer);
  // Each kMaxAtomicWriteSize bytes are written atomically, and are saved when the call returns.
  // A short count means that a later part failed. The O_APPEND open flag has no effect here.
  Result<size_t> write(const Caller& caller, uint64_t offset, std::span<const std::byte> data);
  // Like write(), at the end of the file as it is at the commit. Fails with ECANCELED if there is a
  // `required_size` and the file has another.
  Result<size_t> append(const Caller& caller, std::span<const std::byte> data,
                        std::optional<uint64_t> required_size = std::nullopt);

  // Like FileSystem::set_attributes(), but `size` needs a writable handle instead of permission.
  Result<Attributes> set_attributes(const Caller& caller, const AttributeUpdate& update);
  // fallocate(2) with mode 0, FALLOC_FL_KEEP_SIZE or FALLOC_FL_PUNCH_HOLE. The first two reserve
  // the range, so that the first write to each of its blocks succeeds even on a full pool.
  // A hole of up to kMaxAtomicWriteSize bytes is punched atomically.
  Result<void> allocate(const Caller& caller, int mode, uint64_t offset, uint64_t length);
  // lseek(2) with `whence` SEEK_DATA or SEEK_HOLE.
  Result<uint64_t> seek(const Caller& caller, uint64_t offset, int whence);

  // Gives a file of create_unnamed_file() its first name, as if it were renamed there.
  Result<InodeNumber> publish(const Caller& caller, InodeNumber parent, std::string_view name,
                              PublishCondition condition = {});
  // The same for a `path` below `start`, in one atomic step. Its directory must be in a cache tree
  // (EXDEV). The file gets the mode and group that FileSystem::publish_entry() would give it.
  Result<InodeNumber> publish_entry(const Caller& caller, InodeNumber start, std::string_view path,
                                    PublishCondition condition = {});

  // Saves a remote host the round trip of closing. Other hosts then see the file as open until this
  // host's next heartbeat, and cannot free it before. So this has no effect if the initial size or
  // `current_size` exceeds 1 MiB.
  void defer_release(uint64_t current_size = 0);

  // Acquires, converts or releases a lock that excludes across hosts. With `should_wait` it waits
  // behind the holders and earlier waiters; without, a conflicting lock gives EAGAIN. Closing
  // releases the locks set through this handle. After another host has broken one of them, reads
  // and writes fail with EIO. A release that fails with Error::is_outage takes effect when the
  // server is back.
  Result<void> set_lock(const Caller& caller, const FileLock& lock, bool should_wait);
  Result<std::optional<FileLock>> find_conflicting_lock(const Caller& caller, const FileLock& lock);

 private:
  friend class FileSystem;
  friend class LockQueue;
  friend class MountSupport;
  friend class TransferSupport;
  friend class UploadFile;
  explicit File(std::unique_ptr<OpenFile> state);

  std::unique_ptr<OpenFile> state_;
};

struct Listing {
  InodeNumber parent{};
  std::vector<DirectoryEntry> entries;  // Unordered, without "." and "..".
  uint32_t serial_number = 0;
  uint32_t parent_serial_number = 0;  // `serial_number` if the parent has been freed.
};

// What the caller of FileSystem::resolve_paths() will do with the last name of each path.
enum class PathPurpose : uint8_t {
  kLookUp,
  kStat,    // It needs the result of get_attributes().
  kRead,    // The call opens the last path, if that is a regular file that the caller may read.
  kAccess,  // It needs to know whether check_access() succeeds for the last path.
  kRemove,  // It will remove or replace the name. The call fetches cached words for that.
};

struct PathQuery {
  InodeNumber directory = kRootInode;
  std::span<const std::string> paths{};  // Relative to `directory`.
  PathPurpose purpose = PathPurpose::kLookUp;
  int flags = 0;  // For kRead, 0 or O_NOATIME. For kAccess, the mask.
  // The times of an inode may then be from just after its lookup, as if get_attributes() had
  // followed. That saves a round trip if the name and the inode are in different partitions.
  bool accepts_later_times = false;
};

struct PathStep {
  InodeNumber parent{};
  std::string_view name;          // Part of PathQuery::paths.
  Result<Attributes> attributes;  // As from lookup(), or from get_attributes() for kStat.
};

struct ResolvedPaths {
  Attributes directory;
  // One for each name. A path ends after an error, and after anything but a directory.
  std::vector<PathStep> steps;
  std::optional<File> file;
  bool has_access = false;
};

struct FileContent {
  Attributes attributes;  // As from lookup().
  size_t read_size = 0;
};

// One host of a pool. Thread-safe. Every operation is linearizable across all hosts, checks POSIX
// permissions and reports the errno of the matching system call. An inode number whose inode was
// freed gives ESTALE. `Caller::umask` applies to a new `mode`; that of the process does not.
class FileSystem {
 public:
  // Joins the pool as a new host. Destruction leaves it.
  static Result<std::unique_ptr<FileSystem>> join(std::shared_ptr<Pool> pool,
                                                  const FileSystemOptions& options = {});
  FileSystem(const FileSystem&) = delete;
  FileSystem& operator=(const FileSystem&) = delete;
  ~FileSystem();
  // Starts the timeout that destruction has for an unreachable server. It also ends the waits that
  // take no stop token, such as closing a File, so call it before joining threads that use those.
  void begin_leave();

  // Each time in the result is one that the inode had during the call. Unless it is sealed, a
  // directory's times and link count ignore its entries. `name` may be "." or "..".
  Result<Attributes> lookup(const Caller& caller, InodeNumber parent, std::string_view name);
  // Looks up each component of `path`, from the root. Does not follow symbolic links.
  Result<Attributes> lookup_path(const Caller& caller, std::string_view path);
  // Looks up all names at one instant. That takes a remote host one round trip, and at most one
  // more for each further name that it has not seen recently. It fails with E2BIG if the names
  // exceed one batch of the memory server, as a few thousand paths can.
  Result<ResolvedPaths> resolve_paths(const Caller& caller, const PathQuery& query);
  // Finds the regular file at `path`, from the root, and reads the start of its content, at one
  // instant. Counts as a read. `buffer` has at most kMaxWholeFileSize bytes. Fails with EXDEV if
  // `requires_cache_tree` and the file's directory is in none, with ELOOP for a symbolic link, and
  // with EISDIR or ENXIO for another type. If the file exceeds `buffer` or has extended
  // attributes, the same step opens it into `opened_file`.
  Result<FileContent> read_file(const Caller& caller, std::string_view path,
                                std::span<std::byte> buffer, bool requires_cache_tree = false,
                                std::optional<File>* opened_file = nullptr);
  // Returns the size of the file at each of `paths`, or nothing if that is no regular file in a
  // cache tree that the caller may read. The use of each file is in the pool when the call returns.
  // Not atomic across the files. A remote host handles many files in one round trip.
  Result<std::vector<std::optional<uint64_t>>> use_files(const Caller& caller,
                                                         std::span<const std::string> paths);
  Result<Attributes> get_attributes(const Caller& caller, InodeNumber inode);
  // chmod, chown, truncate and utimens. The link count of the result is from the change or later.
  Result<Attributes> set_attributes(const Caller& caller, InodeNumber inode,
                                    const AttributeUpdate& update);
  // `mask` is a combination of R_OK, W_OK and X_OK.
  Result<void> check_access(const Caller& caller, InodeNumber inode, int mask);

  // Extended attributes in the namespaces user, trusted and security, with the rules of xattr(7).
  // Any other `name`, and security.capability, gives EOPNOTSUPP.
  Result<std::string> get_extended_attribute(const Caller& caller, InodeNumber inode,
                                             std::string_view name);
  Result<std::vector<std::string>> list_extended_attributes(const Caller& caller,
                                                            InodeNumber inode);
  // `flags` is 0, XATTR_CREATE or XATTR_REPLACE. Exceeding kMaxExtendedAttributesSize gives E2BIG.
  Result<void> set_extended_attribute(const Caller& caller, InodeNumber inode,
                                      std::string_view name, std::string_view value, int flags = 0);
  Result<void> remove_extended_attribute(const Caller& caller, InodeNumber inode,
                                         std::string_view name);

  // `flags` holds an access mode, and optionally O_TRUNC. kOpenForExecution checks execute
  // permission in place of read permission. O_PATH opens any inode without permission checks, only
  // to keep it allocated. A directory can be opened with O_RDONLY. With O_NOATIME, neither the
  // open nor the reads count as an access or a use.
  static constexpr int kOpenForExecution = 0x20;
  // For a file that the caller has open for writing already: never gives ETXTBSY.
  static constexpr int kOpenForMapping = 0x10;
  Result<File> open(const Caller& caller, InodeNumber inode, int flags);
  // Looks up `name` and opens it in one atomic step. Also accepts O_CREAT and O_EXCL. A symbolic
  // link gives ELOOP without O_PATH.
  Result<File> open_at(const Caller& caller, InodeNumber parent, std::string_view name, int flags,
                       uint32_t mode = 0);
  // Like O_TMPFILE with O_RDWR. Unless File::publish() names the file, it is freed once the handle
  // has closed or this host has expired.
  Result<File> create_unnamed_file(const Caller& caller, InodeNumber directory, uint32_t mode);
  // Creates a file with `content`, of at most kMaxWholeFileSize bytes, and publishes it, all in
  // one atomic step.
  Result<InodeNumber> publish_file(const Caller& caller, InodeNumber parent, std::string_view name,
                                   uint32_t mode, std::span<const std::byte> content,
                                   PublishCondition condition = {});
  // The same for a `path` below `start`. Its directory must be in a cache tree (EXDEV), and gives
  // the file its read and write bits. Returns inode 0 if a concurrent call has already replaced
  // the file.
  Result<InodeNumber> publish_entry(const Caller& caller, InodeNumber start, std::string_view path,
                                    std::span<const std::byte> content,
                                    PublishCondition condition = {});

  Result<Attributes> make_directory(const Caller& caller, InodeNumber parent, std::string_view name,
                                    uint32_t mode);
  // Creates a regular file, FIFO, socket or device node, as the S_IFMT bits of `mode` say.
  Result<Attributes> make_node(const Caller& caller, InodeNumber parent, std::string_view name,
                               uint32_t mode, uint64_t device = 0);
  Result<Attributes> make_symlink(const Caller& caller, InodeNumber parent, std::string_view name,
                                  std::string_view target);
  Result<std::string> read_symlink(const Caller& caller, InodeNumber inode);
  Result<Attributes> link(const Caller& caller, InodeNumber inode, InodeNumber parent,
                          std::string_view name);
  // With a `condition`, fails with ECANCELED unless `name` refers to that inode with those times,
  // and with EBUSY while any host has it open.
  Result<void> unlink(const Caller& caller, InodeNumber parent, std::string_view name,
                      const std::optional<UnlinkCondition>& condition = std::nullopt);
  // Like unlink() with `condition`, and also fails with ECANCELED unless the file is a cache entry
  // below `scope.root`. With `ignores_use`, only the inode number of `condition` must match, and
  // the inode may be open or an empty directory.
  Result<void> unlink_cache_entry(const Caller& caller, InodeNumber parent, std::string_view name,
                                  const UnlinkCondition& condition, const EntryScope& scope,
                                  bool ignores_use);
  Result<DirectoryPosition> get_directory_position(const Caller& caller, InodeNumber directory);
  // The inverse of publish_entry(). Fails with EXDEV outside a cache tree, and with ENXIO for a
  // symbolic link or a special file.
  Result<void> unlink_entry(const Caller& caller, InodeNumber start, std::string_view path);
  // With an `expected_inode`, fails with ESTALE where it would remove another directory.
  Result<void> remove_directory(const Caller& caller, InodeNumber parent, std::string_view name,
                                std::optional<InodeNumber> expected_inode = std::nullopt);
  // Fails with ESTALE if `condition` is false. A target directory's ENOTEMPTY or EBUSY comes first.
  Result<void> rename(const Caller& caller, InodeNumber source_parent, std::string_view source_name,
                      InodeNumber target_parent, std::string_view target_name,
                      RenameMode mode = RenameMode::kReplace,
                      const RenameCondition& condition = {});

  // Returns the entries that `directory` had at one instant. Requires no permission: opening the
  // directory is the check. While an earlier snapshot exists, and for 10 s longer, this copies only
  // the entries that have changed since.
  Result<DirectorySnapshot> take_directory_snapshot(const Caller& caller, InodeNumber directory);
  // Copies all entries of a snapshot.
  Result<Listing> list_directory(const Caller& caller, InodeNumber directory);
  // Returns each selected inode that has a name throughout the call and is the caller's, which for
  // the superuser any is. Also returns the files of others that are known to be below `directory`,
  // without their times. Fails with EOVERFLOW if the inodes or the buckets exceed one page.
  Result<InodeVersionPage> list_inode_versions(const Caller& caller, InodeNumber directory,
                                               const InodeQuery& query);

  // Fixes the name, mode and owner of `directory` and its ancestors. The caller must
  // own each directory that is not pinned yet.
  Result<void> pin_directory(const Caller& caller, InodeNumber directory);
  // Undoes that for `directory` and the pinned directories below it, which the caller must own.
  // Fails with EBUSY if a sealed subtree is below it, and with EUSERS while another host is joined,
  // even an expired one. `drop_cached_names` runs after those checks and before the first change.
  Result<void> unpin_directory(const Caller& caller, InodeNumber directory,
                               const std::function<Result<void>()>& drop_cached_names = {});
  // Makes `directory` the root of a cache tree, unless it is in one, and then adds each unsealed
  // directory below it that is in none, atomically and top down. The caller must own those.
  // Repeating the call completes an interrupted one. A regular file with one link that its owner
  // renames to a cache entry of a tree (docs/guide/cache-trees.md) becomes immutable: every way to
  // change its size or bytes gives EPERM. Moving a directory other than a tree's root into or out
  // of a tree gives EXDEV.
  Result<void> create_cache_tree(const Caller& caller, InodeNumber directory,
                                 const CacheTreeOptions& options = {});
  Result<std::vector<CacheTreeStatus>> get_cache_trees(const Caller& caller);
  // Returns true if `tree` has a budget. Fails with EFBIG if a file of `size` bytes would.
  Result<bool> can_evict_for_file(const Caller& caller, uint16_t tree, uint64_t size);

  Result<SpaceUsage> get_space_usage(const Caller& caller);
  // Frees every orphan that no host has open, without a grace period, and returns this host's
  // reservations.
  Result<void> reclaim_space(ReclaimScope scope = ReclaimScope::kEverything);
  // One round of heartbeat, expiry, recovery of dead hosts, reclamation and eviction.
  Result<void> run_maintenance();

  // The pool time, which all timestamps come from.
  Timestamp get_time() const;
  uint64_t get_counter(Counter counter) const;
  uint32_t get_host_index() const;
  // A random number that mkfs has chosen. Copies of a pool share it.
  uint64_t get_pool_id() const;
  // Returns the name for an Origin::host_id, or "" once other hosts have taken all its records.
  Result<std::string> find_host_name(const Caller& caller, uint32_t host_id);
  // True if operations wait for a network.
  bool is_remote() const;
  // Returns one element for each memory server. Never waits.
  std::vector<ServerStatus> get_server_statuses() const;
  // Sets a line of text that `status` shows for this host, such as its mount point and transport.
  Result<void> set_description(std::string_view description);

 private:
  friend class MountSupport;
  friend class TransferSupport;
  friend class UploadFile;
  explicit FileSystem(std::unique_ptr<JoinedVolume> joined);

  std::unique_ptr<JoinedVolume> joined_;
  Volume* volume_;
};

}  // namespace poolfs
