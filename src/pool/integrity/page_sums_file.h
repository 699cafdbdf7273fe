// The *sums file* of a replica: `.NAME.sums` in the directory of the replica's file NAME. It keeps
// the expected sums of the pages for the next process, and shows whether the replica's file was
// restored from a copy. See journal/bugs/restored-replicas-serve-without-notice.md.
//
// Before a process changes the replica's content, it creates the empty *start file* `.NAME.start`
// anew, and records its birth time and the replica's generation in the sums file. An older copy of
// the replica has a lower generation, and an older copy of the sums file has another birth time.
// While a server replaces the start file, the header names `.NAME.start2`, so that a kill or a
// power loss leaves the file that the header names. A durable server also replaces the start file
// when it stops, since a copy from during its run is otherwise a valid replica.
#pragma once

#include "pool/mapped/mapped_pool.h"

namespace poolfs {

// Must not outlive the replica's MappedPool.
class PageSumsFile {
 public:
  static constexpr uint64_t kStorageOffset = 24;

  // Creates the file if it is absent. The caller holds the server lock of `replica`, and has not
  // stored to it yet. `is_expected` says that an earlier server has had a sums file.
  static Result<std::unique_ptr<PageSumsFile>> open_file(const MappedPool& replica,
                                                         bool is_expected);
  // Overwrites each block that gives EIO with zeros. The sums then no longer match the replica's
  // checksum, and are computed again.
  static Result<void> erase_unreadable_blocks(const MappedPool& replica);
  // False if the sums file has exactly the sums of a replica of `replica_size`.
  static Result<bool> may_have_added_sums(const MappedPool& replica, uint64_t initial_size,
                                          uint64_t replica_size);
  // For a replica whose log has been replayed. If it has grown, and counts as restored or
  // `is_overwritten`, reads the blocks after its trailer, and fails with EUCLEAN unless each has
  // its expected sum.
  static Result<void> check_added_blocks(const MappedPool& replica, bool is_overwritten);

  PageSumsFile(const MappedPool& replica, std::span<uint64_t> mapping, std::string start_path,
               FileDescriptor file)
      : replica_(replica),
        file_(std::move(file)),
        mapping_(mapping),
        start_path_(std::move(start_path)) {}
  PageSumsFile(const PageSumsFile&) = delete;
  PageSumsFile& operator=(const PageSumsFile&) = delete;
  ~PageSumsFile();

  std::span<const std::byte> get_mapped_bytes() const { return std::as_bytes(mapping_); }
  // For the ContentChecksum.
  std::span<uint64_t> get_storage() const { return mapping_.subspan(kHeaderCount); }
  // Precedes the replica's growth to `replica_size`.
  Result<void> extend_file(uint64_t replica_size) const;
  // True if the replica's file may be older than the one that its latest server has left. Later
  // processes see that too, until one calls confirm_replica().
  bool is_replica_restored() const { return is_replica_restored_; }
  // The caller holds the dirty flag, and has not changed the replica's content yet. Later calls do
  // nothing.
  Result<void> confirm_replica();
  // For a durable server that stops. Makes each earlier copy of a confirmed replica count as
  // restored, and does nothing otherwise.
  Result<void> invalidate_copies();
  // Also rewrites the header, so that damage during this run does not count as a restore.
  Result<void> sync_files() const;

 private:
  enum HeaderIndex : size_t { kStartTime, kFileId, kGeneration, kHeaderCount };
  static_assert(kStorageOffset == kHeaderCount * sizeof(uint64_t));

  static size_t compute_file_size(const MappedPool& replica, uint64_t replica_size);
  static bool has_matching_header(const MappedPool& replica, std::span<const uint64_t> header,
                                  const std::string& start_path);
  // Opens `path`, and makes the stored header name it.
  Result<void> record_start_file(const std::string& path, int open_flags);
  Result<void> replace_start_file();

  const MappedPool& replica_;
  const FileDescriptor file_;
  const std::span<uint64_t> mapping_;
  const std::string start_path_;
  FileDescriptor start_file_;  // Invalid until confirm_replica().
  std::array<uint64_t, kHeaderCount> confirmed_header_{};
  bool is_replica_restored_ = false;
  bool is_confirmed_ = false;
};

}  // namespace poolfs
