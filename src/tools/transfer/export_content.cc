#include "tools/transfer/export_content.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "common/thread/parallel_tasks.h"
#include "fs/transfer_support.h"

namespace poolfs {
namespace {

constexpr size_t kThreadsPerLargeFile = 8;

bool has_same_size_and_time(const Attributes& left, const Attributes& right) {
  return left.size == right.size && left.modify_time == right.modify_time;
}

// Compares the size and the partial last block with one atomic read.
Result<bool> has_same_last_block(File& file, const ArchiveEntry& entry) {
  const size_t size = entry.attributes.size % kBlockSize;
  const uint64_t offset = entry.attributes.size - size;
  std::array<std::byte, kBlockSize> expected{};
  std::array<std::byte, kBlockSize> actual{};
  for (const ContentChunk& chunk : entry.get_chunks()) {
    const uint64_t start = std::max(offset, chunk.offset);
    if (start < chunk.offset + chunk.bytes.size())
      std::ranges::copy(chunk.bytes.subspan(start - chunk.offset), &expected[start - offset]);
  }
  return TRY(file.read({}, offset, actual)) == size &&
         std::ranges::equal(std::span(actual).first(size), std::span(expected).first(size));
}

// With an equal overwrite version, a whole block has changed at most once, from a hole to data.
// So if a second read is equal too, the file had this content during has_same_last_block().
Result<bool> confirm_content(FileSystem& file_system, File& file, const ArchiveEntry& entry,
                             uint64_t overwrite_version) {
  return entry.get_file_size() == entry.attributes.size && TRY(has_same_last_block(file, entry)) &&
         TRY(has_content(file, entry)) &&
         TRY(TransferSupport::get_overwrite_version(file, {})) == overwrite_version &&
         has_same_size_and_time(TRY(file_system.get_attributes({}, entry.attributes.inode)),
                                entry.attributes);
}

Result<std::vector<DataRegion>> find_data_regions(File& file, uint64_t size) {
  const auto seek_from = [&](uint64_t offset, int whence, uint64_t fallback) -> Result<uint64_t> {
    const Result<uint64_t> result = file.seek({}, offset, whence);
    return !result && result.error().code == ENXIO ? fallback : std::min(size, TRY(result));
  };
  std::vector<DataRegion> regions;
  for (uint64_t offset = TRY(seek_from(0, SEEK_DATA, size)); offset < size;) {
    // ENXIO: a truncation has removed the data at `offset`.
    const uint64_t end = TRY(seek_from(offset, SEEK_HOLE, offset));
    // After a concurrent write, regions can be empty or adjacent, which a reader would not
    // return.
    if (!regions.empty() && regions.back().offset + regions.back().size == offset) {
      regions.back().size += end - offset;
    } else if (end > offset) {
      regions.push_back({offset, end - offset});
    }
    offset = TRY(seek_from(end, SEEK_DATA, size));
  }
  regions.push_back({size, 0});
  return regions;
}

// A read is short only if the content version has changed.
Result<void> read_content(File& file, ArchiveEntry& entry) {
  const uint64_t size = entry.attributes.size;
  // Version 1.1 cannot import a sparse entry, so only a file that needs one gets it. Even
  // an allocation that fails takes all free space of $TMPDIR from other programs meanwhile.
  if (entry.is_image || ContentBuffer::exceeds_space_share(size) || !entry.allocate_content(size)) {
    entry.regions = TRY(find_data_regions(file, size));
    // EIO omits only this file.
    if (const Result<void> result = entry.allocate_content(size); !result)
      return make_error(EIO, "{}", describe_error(result.error()));
    if (entry.regions.front().size == size) entry.regions.clear();
  }
  const std::vector<ContentChunk> chunks = entry.get_chunks();
  const size_t thread_count = size > ContentBuffer::kMaxMemorySize ? kThreadsPerLargeFile : 1;
  return run_parallel_tasks(chunks.size(), thread_count, [&](size_t index) -> Result<void> {
    TRY(file.read({}, chunks[index].offset, chunks[index].bytes));
    return {};
  });
}

// Sets the content and the extended attributes of `entry`. Returns false if the file changed
// during every attempt.
Result<bool> read_one_version(FileSystem& file_system, ArchiveEntry& entry) {
  Attributes& attributes = entry.attributes;
  File file = TRY(file_system.open({}, attributes.inode, O_RDONLY | O_NOATIME));
  file.defer_release();
  for (size_t attempt = 0; attempt < kMaxReadAttemptCount; ++attempt) {
    entry.content = {};
    entry.regions.clear();
    std::optional<uint64_t> overwrite_version;
    if (attempt > 0 && attributes.size < kMaxAtomicWriteSize) {
      // One read is atomic, and a short one has reached the end of the file.
      entry.content = TRY(ContentBuffer::create(kMaxAtomicWriteSize));
      const FileContent version = TRY(TransferSupport::read_file_version(
          file_system, {}, attributes.inode, entry.content.get_bytes(),
          &entry.extended_attributes));
      attributes = version.attributes;
      entry.content.shrink_to(version.read_size);
      if (entry.content.get_bytes().size() < kMaxAtomicWriteSize) return true;
      continue;
    }
    if (attempt > 0) overwrite_version = TRY(TransferSupport::get_overwrite_version(file, {}));
    entry.extended_attributes.clear();
    TRY(export_extended_attributes(file_system, entry));
    TRY(read_content(file, entry));
    if (attributes.is_immutable || attributes.is_sealed) return true;
    const Attributes current = TRY(file_system.get_attributes({}, attributes.inode));
    if (current.content_version == attributes.content_version) return true;
    // A link or a chmod changes the version too.
    const bool may_be_unchanged = has_same_size_and_time(current, attributes);
    attributes = current;
    if (may_be_unchanged && overwrite_version &&
        TRY(confirm_content(file_system, file, entry, *overwrite_version))) {
      return true;
    }
  }
  return false;
}

}  // namespace

Result<bool> read_inode(FileSystem& file_system, ArchiveEntry& entry) {
  if (S_ISREG(entry.attributes.mode)) return read_one_version(file_system, entry);
  TRY(export_extended_attributes(file_system, entry));
  if (S_ISLNK(entry.attributes.mode))
    entry.symlink_target = TRY(file_system.read_symlink({}, entry.attributes.inode));
  return true;
}

}  // namespace poolfs
