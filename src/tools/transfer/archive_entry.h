// One entry of the stream that `poolfs export` writes.
#pragma once

#include <vector>

#include "common/os/mapped_memory.h"
#include "poolfs/file_system.h"

namespace poolfs {

inline constexpr std::string_view kRootEntryPath = ".";
// Hides the round trips of a remote host. A mapped one is limited by its processors.
constexpr size_t get_transfer_thread_count(bool is_remote) { return is_remote ? 64 : 8; }

// The content of one file. Above kMaxMemorySize, it is in an unnamed file in $TMPDIR.
class ContentBuffer {
 public:
  static constexpr uint64_t kMaxMemorySize = uint64_t{16} << 20;

  static Result<ContentBuffer> create(uint64_t size);
  // True if such a buffer would take more than half of the free space of $TMPDIR.
  static bool exceeds_space_share(uint64_t size);
  std::span<std::byte> get_bytes() const { return bytes_; }
  void shrink_to(size_t size) { bytes_ = bytes_.first(size); }

 private:
  std::vector<std::byte> memory_;
  std::unique_ptr<MappedMemory> mapping_;
  std::span<std::byte> bytes_;
};

struct DataRegion {
  uint64_t offset = 0;
  uint64_t size = 0;
};

struct ContentChunk {
  uint64_t offset = 0;  // In the file.
  std::span<std::byte> bytes;
};

struct ArchiveEntry {
  uint64_t get_file_size() const {
    return regions.empty() ? content.get_bytes().size() : regions.back().offset;
  }
  // Creates `content` for `regions`, or if there are none, for `file_size` bytes.
  Result<void> allocate_content(uint64_t file_size);
  // Splits `content` into chunks of at most kMaxAtomicWriteSize bytes, in ascending order.
  std::vector<ContentChunk> get_chunks() const;

  std::string path{};  // kRootEntryPath, or its parent's path, "/" and a name.
  Attributes attributes{};
  bool is_published = false;  // Attributes::publish_directory is the parent of `path`.
  bool is_tree_root = false;
  bool replaces_base_entry = false;  // A directory whose path has another inode in the base image.
  uint64_t max_size = 0;             // This and `label` are those of the cache tree, for its root.
  std::string label{};
  std::string symlink_target{};
  std::string extended_attributes{};  // From encode_extended_attributes().
  bool is_hard_link = false;          // A further name of the previous entry.
  bool has_repeated_path = false;     // It or one of its hard links replaces an earlier entry.
  bool is_image = false;              // A regular file whose content is an attached image.
  bool is_trailer = false;            // The last entry, which repeats the root.
  ContentBuffer content{};
  // Unless it is empty, `content` has only these regions. The last is the empty one at the end.
  std::vector<DataRegion> regions{};
};

// True if `file`, which has the size of `entry`, has its content, and no data outside its regions.
Result<bool> has_content(File& file, const ArchiveEntry& entry);

// Sets `entry.extended_attributes` from the inode of `entry.attributes`.
Result<void> export_extended_attributes(FileSystem& file_system, ArchiveEntry& entry);
Result<void> import_extended_attributes(FileSystem& file_system, const ArchiveEntry& entry,
                                        InodeNumber inode);

inline bool has_vanished(const auto& result) {
  return !result && (result.error().code == ENOENT || result.error().code == ESTALE);
}

// True for the EIO of one call, as after a fence of this host. A repeated call can succeed.
inline bool is_transient_io_error(const auto& result) {
  return !result && result.error().code == EIO && !result.error().is_outage &&
         !is_corruption(result) && !has_error_kind(result, ErrorKind::kPoolReplaced);
}

constexpr size_t kMaxTransientErrorCount = 6;

std::string_view get_entry_parent(std::string_view path);
std::string_view get_entry_name(std::string_view path);
// False if `path` is absolute, or has a component after the first that is empty, "." or "..".
bool is_entry_path_valid(std::string_view path);
// Starts the message of an error with `path`.
Result<void> add_entry_path(std::string_view path, const Result<void>& result);

}  // namespace poolfs
