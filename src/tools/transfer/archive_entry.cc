#include "tools/transfer/archive_entry.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <cstring>

#include "common/extended_attributes.h"
#include "common/os/temporary_file.h"

namespace poolfs {

bool ContentBuffer::exceeds_space_share(uint64_t size) {
  return size > kMaxMemorySize && size > get_free_temporary_size() / 2;
}

Result<ContentBuffer> ContentBuffer::create(uint64_t size) {
  ContentBuffer buffer;
  if (size <= kMaxMemorySize) {
    buffer.memory_.resize(size);
    buffer.bytes_ = buffer.memory_;
    return buffer;
  }
  const std::string directory = get_temporary_directory();
  const std::string context = fmt::format("cannot buffer {} bytes in TMPDIR={}", size, directory);
  const FileDescriptor file = TRY(create_temporary_file(context));
  errno = posix_fallocate(file.get(), 0, static_cast<off_t>(size));
  if (errno != 0) return make_system_error(context);
  buffer.mapping_ = std::make_unique<MappedMemory>(
      TRY(MappedMemory::create(size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), context)));
  buffer.bytes_ = buffer.mapping_->get_bytes();
  return buffer;
}

Result<void> ArchiveEntry::allocate_content(uint64_t file_size) {
  uint64_t size = regions.empty() ? file_size : 0;
  for (const DataRegion& region : regions) size += region.size;
  content = TRY(ContentBuffer::create(size));
  return {};
}

std::vector<ContentChunk> ArchiveEntry::get_chunks() const {
  std::vector<ContentChunk> chunks;
  std::span<std::byte> rest = content.get_bytes();
  const DataRegion whole_file{0, rest.size()};
  for (const DataRegion& region : regions.empty() ? std::span(&whole_file, 1) : regions) {
    for (uint64_t offset = 0; offset < region.size; offset += kMaxAtomicWriteSize) {
      const size_t size = std::min(kMaxAtomicWriteSize, region.size - offset);
      chunks.push_back({region.offset + offset, rest.first(size)});
      rest = rest.subspan(size);
    }
  }
  return chunks;
}

Result<bool> has_content(File& file, const ArchiveEntry& entry) {
  uint64_t hole_offset = 0;
  for (const DataRegion& region : entry.regions) {
    const Result<uint64_t> offset = file.seek({}, hole_offset, SEEK_DATA);
    if ((offset || offset.error().code != ENXIO) && TRY(offset) < region.offset) return false;
    hole_offset = region.offset + region.size;
  }
  std::vector<std::byte> buffer;
  for (const auto& [offset, bytes] : entry.get_chunks()) {
    buffer.resize(bytes.size());
    if (TRY(file.read({}, offset, buffer)) != bytes.size() ||
        std::memcmp(buffer.data(), bytes.data(), bytes.size()) != 0) {
      return false;
    }
  }
  return true;
}

Result<void> export_extended_attributes(FileSystem& file_system, ArchiveEntry& entry) {
  if (!entry.attributes.has_extended_attributes) return {};
  const InodeNumber inode = entry.attributes.inode;
  ExtendedAttributeMap attributes;
  for (const std::string& name : TRY(file_system.list_extended_attributes({}, inode))) {
    const Result<std::string> value = file_system.get_extended_attribute({}, inode, name);
    if (value || value.error().code != ENODATA) attributes[name] = TRY(value);
  }
  entry.extended_attributes = encode_extended_attributes(attributes);
  // Values from different instants can exceed the limit together, and could not be imported.
  if (entry.extended_attributes.size() <= kMaxExtendedAttributesSize) return {};
  return export_extended_attributes(file_system, entry);
}

Result<void> import_extended_attributes(FileSystem& file_system, const ArchiveEntry& entry,
                                        InodeNumber inode) {
  for (const auto& [name, value] : TRY(decode_extended_attributes(entry.extended_attributes)))
    TRY(file_system.set_extended_attribute({}, inode, name, value));
  return {};
}

std::string_view get_entry_parent(std::string_view path) { return path.substr(0, path.rfind('/')); }

std::string_view get_entry_name(std::string_view path) { return path.substr(path.rfind('/') + 1); }

bool is_entry_path_valid(std::string_view path) {
  for (; path.find('/') != std::string_view::npos; path = get_entry_parent(path)) {
    const std::string_view name = get_entry_name(path);
    if (name.empty() || name == "." || name == "..") return false;
  }
  return path == kRootEntryPath;
}

Result<void> add_entry_path(std::string_view path, const Result<void>& result) {
  if (result) return {};
  return add_error_context(path, result.error());
}

}  // namespace poolfs
