#include "tools/transfer/archive_stream.h"

#include <archive.h>
#include <archive_entry.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <charconv>
#include <map>

#include "common/timestamp.h"

namespace poolfs {
namespace {

constexpr int kStreamBlockSize = 64 << 10;
constexpr const char* kChecksumKey = "poolfs.checksum";
constexpr const char* kLabelKey = "poolfs.label";
// libarchive 3.6 truncates the path of a sparse entry if it is not in the locale's character set.
constexpr const char* kSparsePathKey = "poolfs.path";
// A hint outside the checksum, which a reader may ignore.
constexpr const char* kReplacesBaseKey = "poolfs.replaces_base";
// Version 1.2 can import two entries of one path in the wrong order. The checksum covers this key
// if it is present, so that version stops at such an entry.
constexpr const char* kRepeatedPathKey = "poolfs.repeated_path";
// The checksum covers this key likewise, so a version without images stops at such an entry.
constexpr const char* kImageKey = "poolfs.image";
// One record holds them all, since the key of a pax record cannot hold every name.
constexpr const char* kExtendedAttributesKey = "poolfs.xattrs";

using Header = std::unique_ptr<archive_entry, decltype(&archive_entry_free)>;
using ExtendedAttributes = std::map<std::string, std::string>;

// Calls `visit(key, field)` for each number or flag that tar has no field for.
void visit_extra_fields(auto& entry, const auto& visit) {
  visit("poolfs.last_use", entry.attributes.last_use_time);
  visit("poolfs.birth_time", entry.attributes.origin.birth_time);
  visit("poolfs.creator_uid", entry.attributes.origin.uid);
  visit("poolfs.creator_host", entry.attributes.origin.host_id);
  visit("poolfs.immutable", entry.attributes.is_immutable);
  visit("poolfs.pinned", entry.attributes.is_pinned);
  visit("poolfs.independent", entry.attributes.is_independent);
  visit("poolfs.published", entry.is_published);
  visit("poolfs.cache_tree", entry.is_tree_root);
  visit("poolfs.max_size", entry.max_size);
  visit("poolfs.trailer", entry.is_trailer);
}

// The previous checksum is the seed, which detects missing and reordered entries.
uint64_t compute_checksum(const ArchiveEntry& entry, uint64_t previous_checksum) {
  const Attributes& attributes = entry.attributes;
  std::string text = entry.path + '\0' + entry.symlink_target + '\0' + entry.label + '\0';
  text += fmt::format("{} {} {} {} {} {} {:d}", attributes.mode, attributes.uid, attributes.gid,
                      attributes.device, attributes.access_time, attributes.modify_time,
                      entry.is_hard_link);
  visit_extra_fields(entry, [&](const char*, auto value) { text += fmt::format(" {:d}", value); });
  if (entry.has_repeated_path) text += kRepeatedPathKey;
  if (entry.is_image) text += kImageKey;
  text += entry.extended_attributes;
  for (const auto& [offset, size] : entry.regions) text += fmt::format(" {} {}", offset, size);
  const std::span content = entry.content.get_bytes();
  return XXH3_64bits_withSeed(content.data(), content.size(),
                              XXH3_64bits_withSeed(text.data(), text.size(), previous_checksum));
}

// libarchive warns of a name that is not in the locale's character set, and keeps its bytes.
bool is_success(int status) { return status == ARCHIVE_OK || status == ARCHIVE_WARN; }

tl::unexpected<Error> make_write_error(archive* handle) {
  const int code = archive_errno(handle) > 0 ? archive_errno(handle) : EIO;
  return make_error(EIO, "cannot write the stream: {}", describe_error({code, {}}));
}

tl::unexpected<Error> make_read_error(archive* handle) {
  const char* cause = archive_error_string(handle);
  return make_error(EBADMSG, "the stream is truncated or damaged: {}",
                    cause != nullptr ? cause : "it ends before its trailer");
}

// libarchive also takes the zeros of a hole, and discards them.
bool write_content(archive* handle, const ArchiveEntry& entry) {
  static const std::vector<std::byte> kZeros(kMaxAtomicWriteSize);
  uint64_t offset = 0;
  const auto write_bytes = [&](std::span<const std::byte> bytes) {
    offset += bytes.size();
    return archive_write_data(handle, bytes.data(), bytes.size()) == std::ssize(bytes);
  };
  const auto write_hole = [&](uint64_t end) {
    while (offset < end) {
      if (!write_bytes({kZeros.data(), std::min(kZeros.size(), end - offset)})) return false;
    }
    return true;
  };
  for (const ContentChunk& chunk : entry.get_chunks()) {
    if (!write_hole(chunk.offset) || !write_bytes(chunk.bytes)) return false;
  }
  return write_hole(entry.get_file_size());
}

// The checksum verifies the regions.
Result<void> read_content(archive* handle, archive_entry* header, ArchiveEntry& entry) {
  const auto file_size = static_cast<uint64_t>(archive_entry_size(header));
  int64_t offset = 0;
  if (archive_entry_sparse_reset(header) > 0) {
    for (int64_t size = 0; archive_entry_sparse_next(header, &offset, &size) == ARCHIVE_OK;) {
      if (size > 0)
        entry.regions.push_back({static_cast<uint64_t>(offset), static_cast<uint64_t>(size)});
    }
    entry.regions.push_back({file_size, 0});
  }
  TRY(entry.allocate_content(file_size));
  for (std::span rest = entry.content.get_bytes(); !rest.empty();) {
    const void* block = nullptr;
    size_t size = 0;
    if (archive_read_data_block(handle, &block, &size, &offset) != ARCHIVE_OK || size > rest.size())
      return make_read_error(handle);
    std::copy_n(static_cast<const std::byte*>(block), size, rest.begin());
    rest = rest.subspan(size);
  }
  return {};
}

void set_header_time(archive_entry* header, Timestamp time, const auto& set_time) {
  const int64_t remainder = time % kNanosecondsPerSecond;
  const int64_t borrow = remainder < 0 ? 1 : 0;
  set_time(header, time / kNanosecondsPerSecond - borrow,
           remainder + borrow * kNanosecondsPerSecond);
}

// Unlike make_timestamp(), this returns every value exactly. An overflow fails the checksum.
Timestamp decode_time(int64_t seconds, int64_t nanoseconds) {
  return static_cast<Timestamp>(static_cast<uint64_t>(seconds) * kNanosecondsPerSecond +
                                static_cast<uint64_t>(nanoseconds));
}

Header encode_header(const ArchiveEntry& entry, uint64_t checksum) {
  Header owner(archive_entry_new(), archive_entry_free);
  archive_entry* header = owner.get();
  const Attributes& attributes = entry.attributes;
  archive_entry_set_pathname(header, entry.path.c_str());
  archive_entry_set_mode(header, attributes.mode);
  archive_entry_set_uid(header, attributes.uid);
  archive_entry_set_gid(header, attributes.gid);
  archive_entry_set_rdev(header, attributes.device);
  archive_entry_set_size(header, static_cast<int64_t>(entry.get_file_size()));
  for (const auto& [offset, size] : entry.regions) {
    archive_entry_sparse_add_entry(header, static_cast<int64_t>(offset),
                                   static_cast<int64_t>(size));
  }
  set_header_time(header, attributes.access_time, archive_entry_set_atime);
  set_header_time(header, attributes.modify_time, archive_entry_set_mtime);
  if (S_ISLNK(attributes.mode)) archive_entry_set_symlink(header, entry.symlink_target.c_str());
  const auto add_attribute = [header](const char* key, const std::string& value) {
    archive_entry_xattr_add_entry(header, key, value.data(), value.size());
  };
  add_attribute(kChecksumKey, std::to_string(checksum));
  if (!entry.label.empty()) add_attribute(kLabelKey, entry.label);
  if (!entry.regions.empty()) add_attribute(kSparsePathKey, entry.path);
  if (entry.replaces_base_entry) add_attribute(kReplacesBaseKey, "1");
  if (entry.has_repeated_path) add_attribute(kRepeatedPathKey, "1");
  if (entry.is_image) add_attribute(kImageKey, "1");
  if (!entry.extended_attributes.empty())
    add_attribute(kExtendedAttributesKey, entry.extended_attributes);
  visit_extra_fields(entry, [&](const char* key, auto value) {
    if (value != decltype(value){}) add_attribute(key, fmt::format("{:d}", value));
  });
  return owner;
}

ExtendedAttributes get_extended_attributes(archive_entry* header) {
  ExtendedAttributes values;
  const char* key = nullptr;
  const void* value = nullptr;
  size_t size = 0;
  archive_entry_xattr_reset(header);
  while (archive_entry_xattr_next(header, &key, &value, &size) == ARCHIVE_OK) {
    if (size != 0) values[key].assign(static_cast<const char*>(value), size);
  }
  return values;
}

ArchiveEntry decode_header(archive_entry* header, ExtendedAttributes& values) {
  const auto copy_text = [](const char* text) { return std::string(text != nullptr ? text : ""); };
  ArchiveEntry entry{.path = copy_text(archive_entry_pathname(header)),
                     .replaces_base_entry = values.contains(kReplacesBaseKey),
                     .label = values[kLabelKey],
                     .symlink_target = copy_text(archive_entry_symlink(header)),
                     .extended_attributes = values[kExtendedAttributesKey],
                     .is_hard_link = archive_entry_hardlink(header) != nullptr,
                     .has_repeated_path = values.contains(kRepeatedPathKey),
                     .is_image = values.contains(kImageKey)};
  if (values.contains(kSparsePathKey)) entry.path = values[kSparsePathKey];
  if (entry.path.ends_with('/')) entry.path.pop_back();
  Attributes& attributes = entry.attributes;
  attributes.mode = entry.is_hard_link ? archive_entry_perm(header) : archive_entry_mode(header);
  attributes.uid = static_cast<uint32_t>(archive_entry_uid(header));
  attributes.gid = static_cast<uint32_t>(archive_entry_gid(header));
  attributes.device = archive_entry_rdev(header);
  attributes.access_time =
      decode_time(archive_entry_atime(header), archive_entry_atime_nsec(header));
  attributes.modify_time =
      decode_time(archive_entry_mtime(header), archive_entry_mtime_nsec(header));
  visit_extra_fields(entry, [&]<typename Field>(const char* key, Field& field) {
    const std::string& text = values[key];
    // A missing or malformed number is 0, which the checksum verifies.
    std::conditional_t<std::is_same_v<Field, bool>, int, Field> number = 0;
    std::from_chars(text.data(), text.data() + text.size(), number);
    field = static_cast<Field>(number);
  });
  return entry;
}

}  // namespace

// libarchive writes a pax header of any size, but reads at most 1 MiB.
bool is_path_size_supported(size_t size) {
  constexpr size_t kMaxHeaderSize = size_t{1} << 20;
  constexpr size_t kMaxOtherFieldsSize = size_t{16} << 10;
  return size <= kMaxHeaderSize - kMaxOtherFieldsSize;
}

Result<ArchiveWriter> ArchiveWriter::open(int descriptor) {
  ArchiveHandle handle(archive_write_new(), archive_write_free);
  // GNU tar warns of libarchive's own encoding of extended attributes.
  if (archive_write_set_format_pax(handle.get()) != ARCHIVE_OK ||
      archive_write_set_options(handle.get(), "xattrheader=SCHILY") != ARCHIVE_OK ||
      archive_write_set_bytes_per_block(handle.get(), kStreamBlockSize) != ARCHIVE_OK ||
      archive_write_set_bytes_in_last_block(handle.get(), 1) != ARCHIVE_OK ||
      archive_write_open_fd(handle.get(), descriptor) != ARCHIVE_OK) {
    return make_write_error(handle.get());
  }
  return ArchiveWriter(std::move(handle));
}

Result<void> ArchiveWriter::write_entry(const ArchiveEntry& entry) {
  TRY(status_);
  archive* handle = handle_.get();
  checksum_ = compute_checksum(entry, checksum_);
  const Header header = encode_header(entry, checksum_);
  if (entry.is_hard_link) {
    archive_entry_set_hardlink(header.get(), link_target_.c_str());
  } else {
    link_target_ = entry.path;
  }
  if (!is_success(archive_write_header(handle, header.get())) || !write_content(handle, entry) ||
      (entry.is_trailer && archive_write_close(handle) != ARCHIVE_OK)) {
    status_ = make_write_error(handle);
  }
  return status_;
}

Result<ArchiveReader> ArchiveReader::open(int descriptor) {
  ArchiveHandle handle(archive_read_new(), archive_read_free);
  // The checksums reveal a zeroed header, which this option skips.
  if (archive_read_support_format_tar(handle.get()) != ARCHIVE_OK ||
      archive_read_set_options(handle.get(), "read_concatenated_archives") != ARCHIVE_OK ||
      archive_read_open_fd(handle.get(), descriptor, kStreamBlockSize) != ARCHIVE_OK) {
    return make_read_error(handle.get());
  }
  return ArchiveReader(std::move(handle));
}

Result<ArchiveEntry> ArchiveReader::read_entry() {
  archive* handle = handle_.get();
  archive_entry* header = nullptr;
  if (!is_success(archive_read_next_header(handle, &header))) return make_read_error(handle);
  ExtendedAttributes values = get_extended_attributes(header);
  ArchiveEntry entry = decode_header(header, values);
  // The checksum of a hard link covers the device number, which tar stores only for the first name.
  if (entry.is_hard_link) entry.attributes.device = device_;
  device_ = entry.attributes.device;
  if (!is_entry_path_valid(entry.path)) {
    return make_error(EBADMSG, R"({}: a path must start with "./" and contain no "..")",
                      entry.path);
  }
  if (!values.contains(kChecksumKey)) {
    return make_error(EBADMSG,
                      "{} has no checksum: the stream is damaged, or is not from `poolfs export`",
                      entry.path);
  }
  TRY(read_content(handle, header, entry));
  checksum_ = compute_checksum(entry, checksum_);
  if (values[kChecksumKey] != std::to_string(checksum_)) {
    return make_error(EBADMSG, "the stream is damaged: {} has a wrong checksum", entry.path);
  }
  return entry;
}

bool ArchiveReader::has_further_entry() {
  archive_entry* header = nullptr;
  const int status = archive_read_next_header(handle_.get(), &header);
  return status != ARCHIVE_EOF && status != ARCHIVE_FATAL;
}

}  // namespace poolfs
