// The local files that Go reads outputs from. Any number of processes share one directory:
//
//   ACTION.action      A symbolic link whose target is the Entry, in hexadecimal.
//   ACTION.refused     The same, for an entry whose upload the listener has refused.
//   OUTPUT-d           The content. go/packages ignores a source file with another extension.
//   usage              A counter of the bytes stored, so that only a full directory is scanned.
//   commands/RANDOM    Locked by one process until it exits.
//   commands/RANDOM.d/ That process's partial outputs, and its pins: hard links to outputs.
//
// Invariants:
// 1. An output gets its name only after its digest was verified, and never replaces another file.
// 2. A process verifies and pins each output that it returns. Only a damaged output is removed
//    although it is pinned. So no path disappears during a build.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>

#include "tools/go_cache/locked_file.h"

namespace poolfs::go_cache {

enum class EntryKind : uint8_t { kAny, kRefused };

// Thread-safe.
class LocalStore {
 public:
  // Removes its file on destruction.
  struct PartialOutput {
    ~PartialOutput();
    Result<void> append_bytes(std::span<const std::byte> bytes);

    std::string path;
    FileDescriptor file;
  };

  // Creates `directory` if it is absent.
  static Result<std::unique_ptr<LocalStore>> open(const std::filesystem::path& directory);
  ~LocalStore();

  // These three pin the entry's output. pin_output() fails with ENOENT if it is absent or damaged.
  // add_output() fails if `output` does not match `entry`.
  std::optional<Entry> find_entry(const Digest& action_id, EntryKind kind = EntryKind::kAny);
  Result<void> pin_output(const Entry& entry);
  Result<void> add_output(const Entry& entry, const PartialOutput& output);

  Result<void> add_entry(const Digest& action_id, const Entry& entry,
                         EntryKind kind = EntryKind::kAny);
  void remove_entry(const Digest& action_id) const;

  Result<std::unique_ptr<PartialOutput>> create_output();
  std::string get_output_path(const Entry& entry) const;

  // Go renames an output to the target of `go build -o`, unless its path starts with GOCACHE. This
  // makes get_path_for_go() use a symbolic link in that directory. Not thread-safe.
  Result<void> link_into_go_cache(const std::string& go_cache_directory);
  std::string get_path_for_go(const Entry& entry) const;

  // Above `max_size`, removes the least recently used files that no process has pinned.
  Result<void> trim_files(uint64_t max_size);

 private:
  explicit LocalStore(std::string directory) : directory_(std::move(directory)) {}

  Result<void> create_command_directory();
  std::string make_temporary_path();
  std::string get_action_path(const Digest& action_id, EntryKind kind) const;
  Result<void> add_pin(const Entry& entry);
  // Stores `update(usage)` under the lock of the file "usage". `usage` includes `added_size_`.
  Result<void> update_usage(const std::function<Result<uint64_t>(uint64_t usage)>& update);

  const std::string directory_;
  std::string directory_for_go_ = directory_;
  FileDescriptor command_lock_;
  std::string command_lock_path_;
  std::string command_directory_;
  std::atomic<uint64_t> temporary_path_count_ = 0;
  std::atomic<uint64_t> added_size_ = 0;
  std::mutex mutex_;
  std::set<std::pair<Digest, uint64_t>> pinned_outputs_;  // With their sizes.
};

}  // namespace poolfs::go_cache
