// Adds to a sequence of operations the calls without which two mounts may differ from tmpfs.
//
// 1. Stores through a shared mapping reach other hosts at msync, close, an unlock, or a lookup of
//    the file on their host.
// 2. Only one host at a time may fault pages while it has the file open O_RDWR.
// 3. The kernel's cached size and pages follow another host's change after open, fstat or taking a
//    lock. Mappings, asynchronous reads, copies and the offset after an append use them.
// 4. An io_uring write at an outdated end of the file may fail once with EAGAIN.
// 5. The write-back of a page that another host has changed since its fault fails with EIO. An
//    extension changes the page in which the file has ended, but its stores are still saved.
//
// A call is added only if the operation uses the very bytes that the rule concerns, and is chosen
// at random among those that the rule names. The model reads its facts from tmpfs, because a system
// call on a mount could update the state under test.
#pragma once

#include <set>

#include "library/descriptor_operations.h"

namespace poolfs::test {

class VisibilityModel {
 public:
  // Runs an operation on tmpfs and on the mounts. Returns true if it succeeded.
  using Run = std::function<bool(const Operation&)>;

  VisibilityModel(Path tmpfs, const SystemCallFiles& tmpfs_handles, Run run)
      : tmpfs_(std::move(tmpfs)), handles_(tmpfs_handles), run_(std::move(run)) {}

  // Adapts `operation` to the open handles, and runs it after the calls that it requires.
  void run_operation(Operation operation);
  // Makes all stores visible to `host_index`.
  void flush_dirty_pages_for(size_t host_index);

 private:
  static constexpr uint64_t kNoEnd = UINT64_MAX;

  struct ByteRange {
    uint64_t start = 0;
    uint64_t end = 0;

    bool overlaps(const ByteRange& other) const {
      return std::max(start, other.start) < std::min(end, other.end);
    }
    bool overlaps_any(const std::vector<ByteRange>& others) const;
    ByteRange align_to_pages() const;
  };

  // A change of the size counts as a change of all bytes from the smaller size on.
  struct FileState {
    std::vector<ByteRange> unsaved_ranges;
    size_t storing_handle_index = 0;  // Open if `unsaved_ranges` is not empty.
    std::array<std::vector<ByteRange>, kHostCount> outdated_ranges;
    std::array<uint64_t, kHostCount> known_sizes{};  // Valid while the host's size is outdated.
    std::set<uint64_t> former_sizes;
    ByteRange latest_change;
    std::optional<size_t> faulting_host_index;
  };

  // What an operation does to one file.
  struct Access {
    ByteRange range{};
    bool is_change = false;
    bool uses_cache = false;
  };

  static Access get_access(const Operation& operation, uint64_t size);
  static bool may_extend_file(const Operation& operation, uint64_t size);
  struct stat get_handle_status(size_t handle_index) const;
  std::optional<struct stat> find_file_status(const Operation& operation) const;
  std::vector<size_t> list_handles(ino_t inode, size_t host_index) const;
  bool is_size_outdated(ino_t inode, size_t host_index);

  bool should_extend_dirty_page(const Operation& operation, const struct stat& status);
  void save_extended_page(ino_t inode);

  void fit_to_handles(Operation& operation);
  void fit_copy(Operation& operation) const;
  void fit_write(Operation& operation, const struct stat& status);

  void run_and_record(const Operation& operation);
  void record_change(const Operation& operation, const struct stat& old_status);
  void record_save(ino_t inode, size_t host_index);
  void record_refresh(ino_t inode, size_t host_index);

  void prepare_access(const Operation& operation, ino_t inode, const Access& access);
  void prepare_fault(ino_t inode, size_t host_index);
  void flush_dirty_pages(ino_t inode, uint64_t seed);
  void run_on_handle(OperationKind kind, size_t handle_index, int flags = 0);

  Path tmpfs_;
  const SystemCallFiles& handles_;
  Run run_;
  std::array<size_t, kHandleCount> host_indices_{};  // By handle index.
  std::map<ino_t, FileState> files_;                 // tmpfs does not reuse inode numbers.
};

}  // namespace poolfs::test
