#include "tools/transfer/import_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstring>

#include "common/extended_attributes.h"
#include "common/units.h"
#include "tools/transfer/import_tokens.h"

namespace poolfs {
namespace {

// True if `content` has a whole block of zeros at `offset`.
bool is_hole(std::span<const std::byte> content, size_t offset) {
  static constexpr std::array<std::byte, kBlockSize> kZeros{};
  return content.size() - offset >= kBlockSize &&
         std::memcmp(&content[offset], kZeros.data(), kBlockSize) == 0;
}

uint64_t count_data_blocks(std::span<const std::byte> content) {
  uint64_t count = 0;
  for (size_t offset = 0; offset < content.size(); offset += kBlockSize)
    count += is_hole(content, offset) ? 0 : 1;
  return count;
}

auto get_compared_fields(const Attributes& file) {
  return std::tie(file.mode, file.uid, file.gid, file.modify_time, file.origin, file.is_immutable,
                  file.publish_directory, file.device);
}

Attributes make_attributes(const ArchiveEntry& entry, InodeNumber parent) {
  Attributes attributes = entry.attributes;
  if (entry.is_published) attributes.publish_directory = parent;
  return attributes;
}

class FileImporter {
 public:
  FileImporter(FileSystem& file_system, Restorer& restorer, ImportDirectories& directories,
               const LinkedFile& file, InodeNumber parent, const std::string& path,
               std::span<const std::string> link_paths)
      : file_system_(file_system),
        restorer_(restorer),
        directories_(directories),
        file_(file),
        parent_(parent),
        path_(path),
        link_paths_(link_paths),
        name_(get_entry_name(path)),
        content_(file.entry.content.get_bytes()),
        attributes_(make_attributes(file.entry, parent)) {}

  // Each path that cannot take the file is an omission, and the next one replaces it.
  static Result<void> import_paths(FileSystem& file_system, Restorer& restorer,
                                   ImportDirectories& directories, const LinkedFile& file,
                                   std::span<const std::string> paths) {
    for (; !paths.empty(); paths = paths.subspan(1)) {
      const std::string& path = paths.front();
      if (TRY(is_token_table(file_system, path))) {
        TRY(import_tokens(file_system, directories, file.entry));
        continue;
      }
      Result<void> result =
          FileImporter(file_system, restorer, directories, file,
                       TRY(directories.find_parent_inode(path)), path, paths.subspan(1))
              .import_once();
      if (!is_name_conflict(result)) return result;
      directories.add_omission(describe_error(add_entry_path(path, result).error()));
    }
    return {};
  }

 private:
  Result<void> import_once() {
    const Result<Attributes> existing = file_system_.lookup({}, parent_, name_);
    if (existing && S_ISDIR(existing->mode)) {
      TRY(directories_.remove_base_directory(path_));
    } else if (existing) {
      // A damaged file is replaced.
      const Result<bool> is_equal = is_equal_to(existing->inode);
      if (is_equal.value_or(false)) return keep_existing_file(existing->inode);
    }
    if (S_ISREG(attributes_.mode)) return create_regular_file();
    return create_links(TRY(
        restorer_.create_node(parent_, name_, attributes_, file_.entry.symlink_target,
                              TRY(decode_extended_attributes(file_.entry.extended_attributes)))));
  }

  // An equal file of the base image, or of an interrupted import, needs no second copy.
  Result<bool> is_equal_to(InodeNumber inode) {
    ArchiveEntry existing{.attributes = TRY(file_system_.get_attributes({}, inode))};
    const Attributes& attributes = existing.attributes;
    if (get_compared_fields(attributes) != get_compared_fields(attributes_)) return false;
    TRY(export_extended_attributes(file_system_, existing));
    if (existing.extended_attributes != file_.entry.extended_attributes) return false;
    if (!S_ISREG(attributes.mode)) {
      // Reading a symbolic link is a use, and replacing a node costs no more than comparing it.
      return attributes.is_sealed &&
             (!S_ISLNK(attributes.mode) ||
              TRY(file_system_.read_symlink({}, inode)) == file_.entry.symlink_target);
    }
    if (attributes.size != file_.entry.get_file_size() ||
        (!attributes.is_sealed && attributes.link_count != TRY(count_own_names(inode)))) {
      return false;
    }
    File handle = TRY(file_system_.open({}, inode, O_RDONLY | O_NOATIME));
    return has_content(handle, file_.entry);
  }

  // Returns how many of the stream's names for this file refer to `inode`.
  Result<uint32_t> count_own_names(InodeNumber inode) {
    return 1 + link_paths_.size() - TRY(find_missing_paths(inode)).size();
  }

  Result<std::vector<std::string>> find_missing_paths(InodeNumber inode) {
    std::vector<std::string> paths;
    for (const std::string& path : link_paths_) {
      const auto found =
          file_system_.lookup({}, TRY(directories_.find_parent_inode(path)), get_entry_name(path));
      if (!found || found->inode != inode) paths.push_back(path);
    }
    return paths;
  }

  // A sealed file cannot get a further link.
  Result<void> copy_to_missing_paths(InodeNumber inode) {
    return import_paths(file_system_, restorer_, directories_, file_,
                        TRY(find_missing_paths(inode)));
  }

  Result<void> keep_existing_file(InodeNumber inode) {
    const Attributes existing = TRY(file_system_.get_attributes({}, inode));
    if (existing.is_sealed) return copy_to_missing_paths(inode);
    if (existing.access_time != attributes_.access_time ||
        existing.last_use_time != attributes_.last_use_time) {
      TRY(restorer_.set_node_attributes(inode, attributes_));
    }
    return create_links(inode);
  }

  Result<void> create_regular_file() {
    if (content_.size() <= kMaxWholeFileSize && link_paths_.empty() &&
        file_.entry.extended_attributes.empty() && file_.entry.regions.empty() &&
        count_data_blocks(content_) * kBlockSize >= content_.size()) {
      TRY(restorer_.create_file(parent_, name_, attributes_, content_));
      return {};
    }
    TRY(check_capacity());
    // The handle also prevents eviction until all links exist.
    File handle = TRY(file_system_.create_unnamed_file({}, parent_, 0));
    const InodeNumber inode = handle.get_initial_attributes().inode;
    Result<void> result = write_content(handle);
    if (!result && result.error().code == EFBIG && !TRY(should_drop_oversized_file())) {
      TRY(restorer_.remove_size_limit(inode));
      result = write_content(handle);
    }
    TRY(std::move(result));
    TRY(import_extended_attributes(file_system_, file_.entry, inode));
    TRY(restorer_.publish_file(inode, parent_, name_, attributes_));
    return create_links(inode);
  }

  // No tree must evict for a file that can never fit.
  Result<void> check_capacity() {
    if (content_.size() <= kMaxWholeFileSize) return {};
    const uint64_t capacity = TRY(file_system_.get_space_usage({})).data_blocks.capacity;
    const uint64_t block_count = count_data_blocks(content_);
    if (block_count <= capacity) return {};
    return make_error(EFBIG, "{}: the file has {} of data, and the pool's capacity is {}",
                      describe_error({ENOSPC, {}}), format_size(block_count * kBlockSize),
                      format_size(capacity * kBlockSize));
  }

  // Continues after the bytes that an earlier call has written.
  Result<void> write_content(File& handle) {
    for (const ContentChunk& chunk : file_.entry.get_chunks()) {
      const auto start = static_cast<size_t>(chunk.bytes.data() - content_.data());
      const auto content = content_.first(start + chunk.bytes.size());
      while (written_size_ < content.size()) {
        size_t end = written_size_;
        while (end < content.size() && !is_hole(content, end))
          end = std::min(content.size(), end + kBlockSize);
        written_size_ += end == written_size_
                             ? kBlockSize
                             : TRY(handle.write({}, chunk.offset + written_size_ - start,
                                                content.first(end).subspan(written_size_)));
      }
    }
    TRY(handle.set_attributes({}, {.size = file_.entry.get_file_size()}));
    return {};
  }

  // A cache entry must not evict a smaller pool's other entries, only to fail with ENOSPC.
  Result<bool> should_drop_oversized_file() {
    if (!TRY(is_droppable(restorer_, directories_, file_))) return false;
    const Usage blocks = TRY(file_system_.get_space_usage({})).data_blocks;
    return blocks.used + count_data_blocks(content_.subspan(written_size_)) > blocks.capacity;
  }

  Result<void> create_links(InodeNumber inode) {
    for (const std::string& path : link_paths_) {
      if (TRY(is_token_table(file_system_, path))) {
        TRY(import_tokens(file_system_, directories_, file_.entry));
        continue;
      }
      const InodeNumber parent = TRY(directories_.find_parent_inode(path));
      const auto link_file = [&] {
        return restorer_.link_file(inode, parent, get_entry_name(path));
      };
      Result<void> result = link_file();
      if (!result && result.error().code == EISDIR)
        result = directories_.remove_base_directory(path).and_then(link_file);
      if (!result && result.error().code == EROFS) {
        // A pool with the same base image has the sealed file at its original paths.
        const auto existing = file_system_.lookup({}, parent, get_entry_name(path));
        if (existing && existing->is_sealed && TRY(is_equal_to(existing->inode))) continue;
      }
      result = add_entry_path(path, result);
      if (is_name_conflict(result)) {
        directories_.add_omission(describe_error(result.error()));
      } else {
        TRY(result);
      }
    }
    return {};
  }

  FileSystem& file_system_;
  Restorer& restorer_;
  ImportDirectories& directories_;
  const LinkedFile& file_;
  const InodeNumber parent_;
  const std::string& path_;
  const std::span<const std::string> link_paths_;
  const std::string_view name_;
  const std::span<const std::byte> content_;
  Attributes attributes_;
  size_t written_size_ = 0;
};

}  // namespace

Result<bool> is_droppable(Restorer& restorer, ImportDirectories& directories,
                          const LinkedFile& file) {
  if (!file.link_paths.empty()) return false;
  TRY(directories.restore_removed_parents(file.entry.path));
  const InodeNumber parent = TRY(directories.find_parent_inode(file.entry.path));
  return restorer.is_cache_entry(parent, get_entry_name(file.entry.path),
                                 make_attributes(file.entry, parent));
}

Result<void> import_file(FileSystem& file_system, Restorer& restorer,
                         ImportDirectories& directories, const LinkedFile& file) {
  return retry_after_removal([&](bool is_retry) -> Result<void> {
    if (is_retry) {
      TRY(directories.restore_removed_parents(file.entry.path));
      for (const std::string& path : file.link_paths)
        TRY(directories.restore_removed_parents(path));
    }
    std::vector<std::string> paths{file.entry.path};
    paths.insert(paths.end(), file.link_paths.begin(), file.link_paths.end());
    return FileImporter::import_paths(file_system, restorer, directories, file, paths);
  });
}

}  // namespace poolfs
