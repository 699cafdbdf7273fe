#include "tools/transfer/export_pool.h"

#include <sys/stat.h>

#include <random>

#include "common/thread/parallel_tasks.h"
#include "format/image_record.h"
#include "tools/transfer/export_moved_files.h"
#include "tools/transfer/image_entry.h"

namespace poolfs {

Result<ExportReport> export_pool(FileSystem& file_system, int descriptor, bool includes_sealed) {
  ArchiveWriter writer = TRY(ArchiveWriter::open(descriptor));
  const SourceNames source = TRY(collect_names(file_system, includes_sealed));
  ExportStream stream(source, std::move(writer));
  std::vector<SourceName> single_names;
  std::map<InodeNumber, std::vector<SourceName>> linked_names;
  for (const InodeNumber inode : source.directory_order) {
    const SourceDirectory& directory = source.directories.at(inode);
    if (get_image_index(inode) != 0) {
      TRY(export_image(file_system, directory, stream));
      continue;
    }
    if (directory.entry.attributes.is_sealed && !includes_sealed && inode != kRootInode) {
      stream.add_sealed_count(1);
      continue;
    }
    TRY(stream.write_single_entry(directory.entry));
    for (const DirectoryEntry& child : directory.children) {
      if (S_ISDIR(child.type) || S_ISSOCK(child.type)) continue;
      const bool is_linked = source.get_name_count(child.inode) > 1;
      (is_linked ? linked_names[child.inode] : single_names).push_back({&directory, &child});
    }
  }

  FileExporter exporter(file_system, source, stream, includes_sealed);
  const size_t thread_count = get_transfer_thread_count(file_system.is_remote());
  // Interleaves the directories, since concurrent imports into one directory conflict.
  std::ranges::shuffle(single_names, std::minstd_rand(single_names.size()));
  TRY(run_parallel_tasks(single_names.size(), thread_count, [&](size_t index) {
    return exporter.export_listed_names({single_names[index]});
  }));
  std::vector<std::vector<SourceName>> groups;
  groups.reserve(linked_names.size());
  for (auto& [inode, names] : linked_names) groups.push_back(std::move(names));
  TRY(run_parallel_tasks(groups.size(), thread_count, [&](size_t index) {
    return exporter.export_listed_names(groups[index]);
  }));
  stream.finish_listed_files();
  TRY(export_moved_files(file_system, source, stream, exporter));
  // The root never vanishes, so the loss of the pool is an error here at the latest.
  return stream.write_trailer(TRY(file_system.get_attributes({}, kRootInode)));
}

}  // namespace poolfs
