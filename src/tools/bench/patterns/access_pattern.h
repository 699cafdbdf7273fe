// How a build tool lays out a cache, and the system calls with which it uses one entry.
// journal/speed/benchmark-patterns.md has the traces that the patterns follow.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tools/bench/patterns/cache_directory.h"
#include "tools/bench/patterns/object_content.h"
#include "tools/bench/workload.h"

namespace poolfs::bench {

struct EntryName {
  uint64_t key = 0;  // Selects the subdirectories.
  std::string stem;  // At most 32 characters.
};

// One file of a cache entry. Exactly one holds the object, and the others hold metadata.
struct EntryFile {
  std::string path;
  size_t metadata_size = 0;  // Below kMaxMetadataSize. 0 for the file that holds the object.
  // The data of a store, or the buffer of a fetch, which truncates it to the bytes read.
  std::span<std::byte> content{};

  // Set by a fetch, for the calls that it made on this file.
  bool is_fetched = false;
  std::optional<uint64_t> lstat_size{};
  std::optional<uint64_t> fstat_size{};
};

// Fails with EBADMSG unless a fetch returned correct content and sizes. A name that `is_shared` may
// be replaced between lstat and open, so its `lstat_size` is not checked.
Result<Writer> verify_file(const EntryFile& file, bool is_shared);

inline constexpr size_t kMaxMetadataSize = size_t{16} << 10;
inline constexpr size_t kMaxEntryFileCount = 4;

// In the order of a store.
using Entry = std::vector<EntryFile>;

// Has no mutable state, so all clients share one instance.
class AccessPattern {
 public:
  virtual ~AccessPattern() = default;

  // The directories below the cache directory, each after its parent.
  virtual std::vector<std::string> list_directories() const = 0;
  virtual Entry make_entry(const EntryName& name) const = 0;

  // `operation` is kPublish, kRace or kCreate. No other store uses `temporary_name`.
  virtual Result<void> store_entry(const CacheDirectory& directory, const Entry& entry,
                                   Operation operation, const EntryName& temporary_name) const = 0;
  // Reads the last file, then the object's if that is another. Fails with ENOENT if one is absent.
  virtual Result<void> fetch_entry(const CacheDirectory& directory, Entry& entry) const = 0;
  // The calls of a miss. Fails with ENOENT if all of them report an absent file.
  virtual Result<void> probe_entry(const CacheDirectory& directory, Entry& entry) const {
    return fetch_entry(directory, entry);
  }
};

std::unique_ptr<AccessPattern> make_minimal_pattern(const Workload& workload);
// Reads the umask by setting it, so no other thread may create files meanwhile.
std::unique_ptr<AccessPattern> make_ccache_pattern(const Workload& workload);
std::unique_ptr<AccessPattern> make_bazel_pattern(const Workload& workload);

std::vector<std::string> list_pattern_names();
// Returns the pattern that workload.pattern names.
Result<std::unique_ptr<AccessPattern>> make_access_pattern(const Workload& workload);

// The subdirectories that a tool names by the first byte of a digest: 00, 01, ..., ff.
class DigestDirectories {
 public:
  DigestDirectories(std::string parent_path, const Workload& workload);

  std::vector<std::string> list_paths() const;
  // The files of an entry have unrelated digests, so `role` selects the directory too. It is the
  // last of the `name_length` characters of the file's name.
  std::string get_file_path(const EntryName& name, char role, size_t name_length) const;

 private:
  std::string parent_path_;
  uint32_t count_;
};

}  // namespace poolfs::bench
