// The local files that Go reads outputs from. Any number of processes share one directory:
//
//   ACTION.action  A symbolic link whose target is the Entry, in hexadecimal.
//   OUTPUT.output  The content.
//   RANDOM.partial An output that is being written.
//   usage          A counter of the bytes stored, so that only a full directory is scanned.
//
// Invariants:
// 1. An output gets its name only when it is complete, and never replaces another file.
// 2. A process pins each output that it returns with a shared flock, until it exits. Removing a
//    file takes an exclusive flock. So no path disappears during a build.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "common/os/file_descriptor.h"
#include "common/os/mapped_memory.h"
#include "common/result.h"
#include "tools/go_cache/entry.h"

namespace poolfs::go_cache {

// Thread-safe.
class LocalStore {
 public:
  // Removes its file on destruction, unless add_entry() has taken it.
  struct PartialOutput {
    ~PartialOutput();
    Result<void> append_bytes(std::span<const std::byte> bytes);

    std::string path;
    FileDescriptor file;
    uint64_t size = 0;
  };

  // Creates `directory` if it is absent.
  static Result<std::unique_ptr<LocalStore>> open(const std::filesystem::path& directory);

  // These two pin the entry's output.
  std::optional<Entry> find_entry(const Digest& action_id);
  Result<void> add_entry(const Digest& action_id, const Entry& entry, PartialOutput& output);

  Result<std::unique_ptr<PartialOutput>> create_output();
  std::string get_output_path(const Entry& entry) const;

  // Above `max_size`, removes the least recently used files that no process has pinned.
  Result<void> trim_files(uint64_t max_size);

 private:
  LocalStore(std::string directory, MappedMemory usage)
      : directory_(std::move(directory)), usage_(std::move(usage)) {}

  std::string get_action_path(const Digest& action_id) const;
  // Fails with ENOENT if the output is absent.
  Result<void> pin_output(const Entry& entry);
  void add_pin(const Entry& entry, FileDescriptor file);

  const std::string directory_;
  const MappedMemory usage_;  // A shared mapping of the file "usage".
  std::mutex mutex_;
  std::map<Digest, FileDescriptor> pinned_outputs_;
};

}  // namespace poolfs::go_cache
