// Writes a file only under a name that had the content that was read. There are two proofs, and
// neither depends on a time:
//
// 1. The content is unchanged since a moment before the name was seen. That moment is the initial
//    table scan for a listed name, and otherwise the lookup of the name.
// 2. The name version is equal before and after the read. This also holds for a growing log.
#pragma once

#include <functional>

#include "fs/transfer_support.h"
#include "tools/transfer/export_stream.h"

namespace poolfs {

// Thread-safe. It exports any file type but directories and sockets.
class FileExporter {
 public:
  FileExporter(FileSystem& file_system, const SourceNames& source, ExportStream& stream,
               bool includes_sealed)
      : file_system_(file_system),
        source_(source),
        stream_(stream),
        includes_sealed_(includes_sealed) {}

  // All `names` referred to one inode when they were listed. Each name without a proof for that
  // inode is exported with the file that it has now.
  Result<void> export_listed_names(const std::vector<SourceName>& names);
  // Exports the inode that all `names` referred to in a later listing, if that gives it more names
  // than the stream has for it. Returns false if it has been omitted with a message.
  Result<bool> export_new_names(const std::vector<SourceName>& names);

 private:
  struct ResolvedName {
    SourceName name;
    NamedInode target;
  };

  Result<bool> run_or_omit(std::span<const SourceName> names,
                           const std::function<Result<void>()>& step);
  Result<std::vector<SourceName>> export_listed_inode(std::vector<SourceName>& names);
  Result<void> export_current_file(const SourceName& name, InodeNumber written_inode);
  Result<void> omit_base_paths(std::vector<SourceName>& names);
  Result<NamedInode> look_up_name(const SourceName& name);
  Result<std::vector<ResolvedName>> resolve_names(std::span<const SourceName> names);
  Result<std::vector<SourceName>> export_resolved_names(std::span<const ResolvedName> names,
                                                        size_t min_name_count);
  std::unique_lock<std::mutex> reserve_buffer(const Attributes& attributes);
  Result<std::vector<SourceName>> write_file(ArchiveEntry& entry, std::vector<SourceName> names);

  FileSystem& file_system_;
  const SourceNames& source_;
  ExportStream& stream_;
  const bool includes_sealed_;
  std::mutex temporary_file_mutex_;  // Limits the use of $TMPDIR to one file.
};

}  // namespace poolfs
