#pragma once

#include <atomic>
#include <map>
#include <set>

#include "poolfs/file_system.h"

namespace poolfs {

class TrafficMeter;

struct DirectoryState {
  Attributes attributes;
  // See MountSupport::get_directory_rename_version(). Empty for a sealed inode, which cannot move.
  std::optional<uint64_t> rename_version;
};

struct ContentState {
  InodeNumber inode{};
  std::optional<uint64_t> content_version{};  // Empty if the inode could not be loaded.
  uint64_t size = 0;
  // The word that every change of the inode writes, and its transaction ID.
  uint64_t word_address = 0;
  uint64_t word_transaction_id = 0;
};

// The state of MountSupport::update_mount_marks().
struct MountMarks {
  // For each directory that may have a mark of this host, the incarnation that has set it.
  std::map<InodeNumber, uint64_t> incarnations;
};

// The operations of FileSystem and File that only the FUSE front end needs.
class MountSupport {
 public:
  // True if both names lead to one inode at one instant. Fails with ENOENT if one does not exist.
  static Result<bool> is_same_inode(FileSystem& file_system, const Caller& caller,
                                    InodeNumber first_parent, std::string_view first_name,
                                    InodeNumber second_parent, std::string_view second_name);
  // Each element has only its `inode`, or is an earlier result. Thousands of unchanged files share
  // one round trip.
  static Result<void> update_content_states(FileSystem& file_system, const Caller& caller,
                                            std::span<ContentState> states);
  // Returns a value that changes whenever any directory is renamed.
  static Result<uint64_t> get_directory_rename_version(FileSystem& file_system,
                                                       const Caller& caller);
  static uint32_t get_partition_count(const FileSystem& file_system);
  // Of the record of `inode`. Needs no pool access.
  static uint32_t get_home_partition(const FileSystem& file_system, InodeNumber inode);
  // Returns once every partition has answered.
  static Result<void> probe_partitions(FileSystem& file_system, const Caller& caller);
  // True if the pool is partitioned, and every path to `directory` needs one fixed partition.
  static Result<bool> needs_fixed_partition(FileSystem& file_system, const Caller& caller,
                                            InodeNumber directory);
  // Returns the attributes of `directory` and the rename version, in the round trips of
  // FileSystem::get_attributes().
  static Result<DirectoryState> get_directory_state(FileSystem& file_system, const Caller& caller,
                                                    InodeNumber directory);
  // About the cost of FileSystem::get_space_usage(), in units of that of a pool for 256 hosts, and
  // at least 1.
  static uint32_t get_space_sample_cost(const FileSystem& file_system);
  // Makes this host publish its traffic for `poolfs top`. The front ends record their requests in
  // the result, which lives as long as `file_system`.
  static TrafficMeter& start_traffic_recording(FileSystem& file_system);
  // The caller has read `prefix`, the start of `file`, and will read the rest in order.
  static void start_read_ahead(File& file, std::span<std::byte> prefix);
  // Counts a request that has failed outside a transaction as an error of the cache tree `tree`.
  static void record_tree_error(FileSystem& file_system, uint16_t tree);
  // FileSystem::get_space_usage() for each partition. A pool without partitions has one.
  static Result<std::vector<SpaceUsage>> load_partition_spaces(FileSystem& file_system,
                                                               const Caller& caller);
  // Every record that is not free counts as used.
  static Result<Usage> load_host_record_usage(FileSystem& file_system, const Caller& caller);
  // The time without a heartbeat after which a host expires, and others can break its locks.
  static std::chrono::milliseconds get_lease(const FileSystem& file_system);
  // The time since the start of the latest heartbeat that has succeeded.
  static std::chrono::nanoseconds get_heartbeat_age(const FileSystem& file_system);
  // After an outage, another host may be about to expire this one. True if none can for half a
  // lease. False until the next heartbeat otherwise.
  static Result<bool> confirm_lease(FileSystem& file_system, const Caller& caller);
  // Returns false if no token has `name_hash`. Fails if that was created after `max_creation_time`.
  using RevokeToken = std::function<Result<bool>(uint64_t name_hash, Timestamp max_creation_time)>;
  // Passes a pending RevocationRequest to `revoke_token`, unless this host is read-only.
  static Result<void> answer_revocation_request(FileSystem& file_system, const Caller& caller,
                                                const RevokeToken& revoke_token);
  // Afterwards, no change of a path from the root commits on any host, unless it has called
  // Caller::check_admission since the start of this call. Succeeds on a full pool.
  static Result<void> repeat_admission_checks(FileSystem& file_system, const Caller& caller);
  // True after FileSystem::begin_leave().
  static bool is_leaving(const FileSystem& file_system);
  // Changes FileSystemOptions::is_read_only for later calls.
  static void set_read_only(FileSystem& file_system, bool is_read_only);
  // Changes with each rejoin after a fence, which ends this host's locks and marks. Needs no round
  // trip.
  static Result<uint64_t> get_incarnation(FileSystem& file_system, const Caller& caller);
  // Leaves this host's mount marks on exactly `directories`. Other hosts get EBUSY from renaming or
  // removing those while this host is live. A repeated call restores what an error or a fence has
  // left out, and otherwise does not access the pool.
  static Result<void> update_mount_marks(FileSystem& file_system, const Caller& caller,
                                         const std::set<InodeNumber>& directories,
                                         MountMarks& marks);

  // From now on, a write, allocation or attribute change through this handle advances `version`
  // if it is the only change since that version. An append at an unknown offset does not.
  // A handle can track several versions.
  static void track_content_version(File& file, std::atomic<uint64_t>& version);
  // Sets or clears O_NOATIME for later reads, as fcntl(2) can.
  static void set_no_access_time(File& file, bool is_set);
  // Makes the times of this host's opens and reads visible to other hosts. Closing does the same,
  // and so does the maintenance, half a second after the access.
  static void save_access_times(File& file, const Caller& caller);

  // Returns false if reads and writes fail because a lock of this handle has been broken.
  static Result<bool> has_intact_locks(File& file, const Caller& caller);
  // For a caller that learns of the last close late: while this is set, a request that conflicts
  // with a lock of this handle waits up to 2 s for the handle to close before it reports that.
  static Result<void> set_closing(File& file, const Caller& caller, bool is_closing);

  // Until the handle closes, other hosts get ETXTBSY from opening the file for writing and from
  // truncating it without a handle. While it has an execute bit, the same holds for a write,
  // allocation or truncation through an earlier handle.
  static Result<void> mark_running(File& file, const Caller& caller);
  // Until the handle closes, mark_running() of other hosts fails with ETXTBSY, and vice versa.
  // After set_closing() or another host's mark_writing(), a host whose heartbeat has stopped for
  // 1.5 s no longer keeps the program from starting.
  static Result<void> mark_writing(File& file, const Caller& caller);
  // True if the mark of `file` is not from `incarnation`. Repeating its call sets it again.
  static bool has_lost_mark(const File& file, uint64_t incarnation);

  // Takes the lock of a writable memory mapping until the handle closes. With `should_wait` it
  // requests the lock from its holder, and waits behind earlier waiters; without, either gives
  // EBUSY.
  static Result<void> claim_mapping(File& file, const Caller& caller, bool should_wait = false);
  // True if this handle has the mapping lock, and another has requested it. The request changes the
  // file's content version.
  static Result<bool> is_mapping_requested(File& file, const Caller& caller);
  // Reads up to kMaxAtomicWriteSize bytes, and reserves their blocks without setting the mtime.
  // Also fails with EIO if a lock of `lock_holder`, another handle of the file, has been broken.
  static Result<size_t> read_mapped_range(File& file, const Caller& caller, uint64_t offset,
                                          std::span<std::byte> buffer,
                                          const File* lock_holder = nullptr);
  // Writes the bytes that the stores have changed, and no others. Never changes the size. Commits
  // only while the locks of `lock_holders`, other handles of the file, are intact.
  static Result<void> save_mapped_stores(File& file, const Caller& caller,
                                         const MappedStores& stores,
                                         std::span<const std::shared_ptr<File>> lock_holders = {});
};

}  // namespace poolfs
