#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "poolfs/types.h"

namespace poolfs {

struct SnapshotState;

// `name` is valid as long as the DirectorySnapshot that it came from.
struct DirectoryEntryView {
  std::string_view name;
  InodeNumber inode{};
  uint32_t type = 0;  // The S_IFMT bits of the mode.
  uint32_t serial_number = 0;
};

// What "." and ".." refer to.
struct DotEntries {
  InodeNumber parent{};
  uint32_t serial_number = 0;
  uint32_t parent_serial_number = 0;  // `serial_number` if the parent has been freed.
};

// The entries that a directory had at one instant, unordered, without "." and "..". Immutable and
// thread-safe. It holds nothing in the pool, and the snapshots of one directory share the memory of
// the entries that did not change between them.
class DirectorySnapshot {
 public:
  const DotEntries& get_dot_entries() const { return dot_entries_; }
  size_t get_entry_count() const;
  // Calls `visit_entry` for each entry from `first_index` on, until it returns false.
  void visit_entries(size_t first_index,
                     const std::function<bool(const DirectoryEntryView&)>& visit_entry) const;

 private:
  friend class FileSystem;
  DirectorySnapshot(const DotEntries& dot_entries, std::shared_ptr<const SnapshotState> state)
      : dot_entries_(dot_entries), state_(std::move(state)) {}

  DotEntries dot_entries_;
  std::shared_ptr<const SnapshotState> state_;
};

}  // namespace poolfs
