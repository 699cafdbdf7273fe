// The pax encoding of ArchiveEntry. docs/operations/export.md describes it.
#pragma once

#include "tools/transfer/archive_entry.h"

struct archive;

namespace poolfs {

using ArchiveHandle = std::unique_ptr<archive, int (*)(archive*)>;

// False if ArchiveReader refuses an entry whose header has paths of `size` bytes in total. A hard
// link also has the path of its file, and a sparse file has its own path three times.
bool is_path_size_supported(size_t size);

class ArchiveWriter {
 public:
  static Result<ArchiveWriter> open(int descriptor);
  // The trailer also flushes and ends the stream.
  Result<void> write_entry(const ArchiveEntry& entry);
  bool has_failed() const { return !status_; }

 private:
  explicit ArchiveWriter(ArchiveHandle handle) : handle_(std::move(handle)) {}

  ArchiveHandle handle_;
  uint64_t checksum_ = 0;  // Of the previous entry.
  std::string link_target_;
  Result<void> status_;  // libarchive must not be called after a failure.
};

class ArchiveReader {
 public:
  static Result<ArchiveReader> open(int descriptor);
  // Returns only an entry whose path and checksum are valid. The end of the stream is an error, so
  // the caller stops at the trailer.
  Result<ArchiveEntry> read_entry();
  // Call it after the trailer. It consumes tar's end marker, so the writer of a pipe gets no EPIPE.
  bool has_further_entry();

 private:
  explicit ArchiveReader(ArchiveHandle handle) : handle_(std::move(handle)) {}

  ArchiveHandle handle_;
  uint64_t checksum_ = 0;  // Of the previous entry.
  uint64_t device_ = 0;    // Of the previous entry.
};

}  // namespace poolfs
