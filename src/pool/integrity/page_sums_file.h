// The *sums file* of a replica: `.NAME.sums` in the directory of the replica's file NAME. It keeps
// the expected sums of the pages for the next process, and shows whether another program has
// changed or replaced the replica's file since its server stopped. See journal/page-repair.md.
#pragma once

#include "pool/mapped/mapped_pool.h"

namespace poolfs {

// Must not outlive the replica's MappedPool.
class PageSumsFile {
 public:
  // Creates the file if it is absent. The caller holds the server lock of `replica`, and has not
  // stored to it yet. `is_expected` says that an earlier server has had a sums file.
  static Result<std::unique_ptr<PageSumsFile>> open_file(const MappedPool& replica,
                                                         bool is_expected);

  PageSumsFile(const MappedPool& replica, std::span<uint64_t> mapping)
      : replica_(replica), mapping_(mapping) {}
  PageSumsFile(const PageSumsFile&) = delete;
  PageSumsFile& operator=(const PageSumsFile&) = delete;
  ~PageSumsFile();

  std::span<const std::byte> get_mapped_bytes() const { return std::as_bytes(mapping_); }
  // For the ContentChecksum.
  std::span<uint64_t> get_storage() const { return mapping_.subspan(1); }
  // True if the replica's file is not the one that its latest server has left. Later processes see
  // that too, until one calls confirm_replica().
  bool is_replica_restored() const { return is_replica_restored_; }
  // Precedes the first change of the replica's content by this process.
  void confirm_replica();
  // Follows the last store to the replica's file.
  Result<void> record_stop();

 private:
  uint64_t& get_stop_time() const { return mapping_[0]; }

  const MappedPool& replica_;
  const std::span<uint64_t> mapping_;
  bool is_replica_restored_ = false;
};

}  // namespace poolfs
