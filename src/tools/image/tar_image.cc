#include "tools/image/tar_image.h"

#include <archive.h>
#include <archive_entry.h>

#include <charconv>

#include "common/os/access_acl.h"
#include "common/timestamp.h"
#include "image/archive_tree.h"
#include "tools/image/gzip_reader.h"

namespace poolfs {
namespace {

using ArchiveHandle = std::unique_ptr<archive, int (*)(archive*)>;

// An archive_read_callback, whose `context` is a GzipReader.
la_ssize_t read_gzip_input(archive* reader, void* context, const void** bytes) {
  const Result<std::span<const Bytef>> result = static_cast<GzipReader*>(context)->read_bytes();
  if (!result) {
    archive_set_error(reader, result.error().code, "%s", describe_error(result.error()).c_str());
    return ARCHIVE_FATAL;
  }
  *bytes = result->data();
  return std::ssize(*result);
}

tl::unexpected<Error> make_archive_error(archive* reader) {
  const char* cause = archive_error_string(reader);
  return make_error(EBADMSG, "the tar stream is truncated or damaged: {}",
                    cause != nullptr ? cause : "unknown cause");
}

std::string_view view_text(const char* text) { return text != nullptr ? text : ""; }

// Returns null at the end of the archive, which TarInput::check_end() verifies.
Result<archive_entry*> read_header(archive* reader) {
  archive_entry* header = nullptr;
  const int status = archive_read_next_header(reader, &header);
  if (status == ARCHIVE_EOF) return nullptr;
  // EILSEQ reports a name that is not in the locale's character set, whose bytes are kept.
  if (status == ARCHIVE_OK || (status == ARCHIVE_WARN && archive_errno(reader) == EILSEQ))
    return header;
  return make_archive_error(reader);
}

Result<void> read_content(archive* reader, std::span<std::byte> output) {
  while (!output.empty()) {
    const la_ssize_t size = archive_read_data(reader, output.data(), output.size());
    if (size < 0) return make_archive_error(reader);
    if (size == 0) break;
    output = output.subspan(static_cast<size_t>(size));
  }
  // libarchive may omit the hole at the end of a sparse file.
  std::ranges::fill(output, std::byte{});
  return {};
}

// An image has no ACLs, so the group gets the intersection of its entry and the mask.
uint32_t decode_mode(archive_entry* header) {
  uint32_t mode = archive_entry_mode(header) & (S_IFMT | ALLPERMS);
  // After `tar --acls`, libarchive has replaced the group bits with the group's entry.
  archive_entry_acl_reset(header, ARCHIVE_ENTRY_ACL_TYPE_ACCESS);
  int type = 0;
  int permissions = 0;
  int tag = 0;
  int id = 0;
  const char* name = nullptr;
  while (archive_entry_acl_next(header, ARCHIVE_ENTRY_ACL_TYPE_ACCESS, &type, &permissions, &tag,
                                &id, &name) == ARCHIVE_OK) {
    if (tag == ARCHIVE_ENTRY_ACL_MASK)
      mode &= ~uint32_t{S_IRWXG} | static_cast<uint32_t>(permissions) << 3;
  }
  // After `tar --xattrs`, they are still the mask.
  archive_entry_xattr_reset(header);
  const void* value = nullptr;
  size_t size = 0;
  while (archive_entry_xattr_next(header, &name, &value, &size) == ARCHIVE_OK) {
    if (view_text(name) == kAccessAclName)
      mode = apply_group_entry(mode, {static_cast<const char*>(value), size});
  }
  return mode;
}

Result<ImageInodeRecord> decode_attributes(archive_entry* header) {
  const int64_t uid = archive_entry_uid(header);
  const int64_t gid = archive_entry_gid(header);
  if (std::min(uid, gid) < 0 || std::max(uid, gid) >= UINT32_MAX)
    return make_error(EOVERFLOW, "user {} or group {} is out of range", uid, gid);
  const uint32_t mode = decode_mode(header);
  return ImageInodeRecord{
      .mode = mode,
      .uid = static_cast<uint32_t>(uid),
      .gid = static_cast<uint32_t>(gid),
      .device = S_ISCHR(mode) || S_ISBLK(mode) ? archive_entry_rdev(header) : 0,
      .modify_time = make_timestamp(archive_entry_mtime(header), archive_entry_mtime_nsec(header))};
}

Result<void> add_entry(archive* reader, archive_entry* header, std::string_view path,
                       ArchiveTree& tree, ImageStream& stream) {
  if (const char* target = archive_entry_hardlink(header)) return tree.add_hard_link(path, target);
  ImageInodeRecord record = TRY(decode_attributes(header));
  if (S_ISLNK(record.mode)) {
    const std::string_view target = view_text(archive_entry_symlink(header));
    if (target.empty() || target.size() > kMaxSymlinkLength) {
      return make_error(EINVAL, "the link target has {} bytes, but must have 1 to {}",
                        target.size(), kMaxSymlinkLength);
    }
    record.size = target.size();
    record.offset = TRY(stream.append_bytes(target));
  } else {
    record.size = S_ISREG(record.mode) ? static_cast<uint64_t>(archive_entry_size(header)) : 0;
    record.offset =
        TRY(stream.append_content(record.size, [reader](uint64_t, std::span<std::byte> output) {
          return read_content(reader, output);
        }));
  }
  return tree.add_inode(path, record);
}

// The raw format passes the bytes on, so that they can be read beyond the end-of-archive marker.
Result<void> open_decompressor(archive* decompressor, GzipReader& input) {
  // The other filters of libarchive run external programs.
  for (const auto add_support : {archive_read_support_format_raw, archive_read_support_filter_bzip2,
                                 archive_read_support_filter_xz, archive_read_support_filter_zstd,
                                 archive_read_support_filter_lz4}) {
    if (add_support(decompressor) != ARCHIVE_OK) return make_archive_error(decompressor);
  }
  archive_entry* header = nullptr;
  if (archive_read_open(decompressor, &input, nullptr, read_gzip_input, nullptr) != ARCHIVE_OK ||
      archive_read_next_header(decompressor, &header) != ARCHIVE_OK) {
    return make_archive_error(decompressor);
  }
  return {};
}

constexpr size_t kTarBlockSize = 512;

// What libarchive does not report of the tar stream.
struct TarInput {
  // libarchive accepts special headers of up to 1 MiB.
  static constexpr size_t kMinWindowSize = size_t{4} << 20;

  void add_bytes(std::string_view bytes) {
    if (window.size() > 4 * kMinWindowSize) {
      window_offset += window.size() - kMinWindowSize;
      window.erase(0, window.size() - kMinWindowSize);
    }
    if (const size_t index = bytes.find_last_not_of('\0'); index != std::string_view::npos)
      data_end = window_offset + window.size() + index + 1;
    window.append(bytes);
  }

  // Returns the special headers and the header that `reader` has read last.
  std::string_view get_headers(archive* reader) const {
    const auto offset = static_cast<uint64_t>(archive_read_header_position(reader));
    return std::string_view(window).substr(
        std::max(offset, window_offset) - window_offset,
        static_cast<uint64_t>(archive_filter_bytes(reader, 0)) - offset);
  }

  // libarchive ends an archive at any block of zeros, and at the end of its input.
  Result<void> check_end(archive* reader) const {
    const auto end = static_cast<uint64_t>(archive_filter_bytes(reader, 0));
    if (data_end > end) {
      return make_error(EBADMSG,
                        "the tar stream has data after the zeros at offset {}: it is damaged, or "
                        "consists of several archives",
                        archive_read_header_position(reader));
    }
    if (std::cmp_greater(end, archive_read_header_position(reader)) &&
        data_end + kTarBlockSize <= end) {
      return {};
    }
    return make_error(EBADMSG, "the tar stream is truncated: it has no end-of-archive marker");
  }

  archive* decompressor = nullptr;
  std::string window{};  // The latest bytes.
  uint64_t window_offset = 0;
  uint64_t data_end = 0;  // Only zeros follow.
};

// libarchive ignores a global pax header.
Result<void> check_global_header(std::string_view headers) {
  constexpr size_t kTypeOffset = 156;
  if (headers.size() < kTarBlockSize || headers[kTypeOffset] != 'g') return {};
  // Each record has the form "SIZE KEY=VALUE\n", where SIZE counts all its bytes.
  for (std::string_view records = headers.substr(kTarBlockSize);;) {
    size_t size = 0;
    std::from_chars(records.data(), records.data() + records.size(), size);
    const std::string_view record = records.substr(0, size);
    if (!record.ends_with('\n')) return {};
    records.remove_prefix(record.size());
    const std::string_view assignment = record.substr(record.find(' ') + 1);
    const std::string_view key = assignment.substr(0, assignment.find('='));
    if (key == "uid" || key == "gid" || key == "mtime") {
      return make_error(ENOTSUP,
                        "the tar stream sets {:?} in a global pax header, which is not supported; "
                        "set it for each entry, as --pax-option={}:=VALUE does",
                        key, key);
    }
  }
}

// An archive_read_callback, whose `context` is a TarInput.
la_ssize_t read_decompressed_bytes(archive* reader, void* context, const void** bytes) {
  TarInput& input = *static_cast<TarInput*>(context);
  archive* decompressor = input.decompressor;
  size_t size = 0;
  la_int64_t offset = 0;
  const int status = archive_read_data_block(decompressor, bytes, &size, &offset);
  if (status == ARCHIVE_OK) input.add_bytes({static_cast<const char*>(*bytes), size});
  if (status == ARCHIVE_OK || status == ARCHIVE_EOF) return static_cast<la_ssize_t>(size);
  archive_copy_error(reader, decompressor);
  return ARCHIVE_FATAL;
}

// Verifies the trailer of a compressed stream, and spares the writer of a pipe an EPIPE.
Result<void> read_remaining_input(archive* reader, TarInput& input) {
  while (true) {
    const void* bytes = nullptr;
    const la_ssize_t size = read_decompressed_bytes(reader, &input, &bytes);
    if (size < 0) return make_archive_error(reader);
    if (size == 0) return {};
  }
}

Result<ImagePlan> read_entries(int descriptor, ImageStream& stream) {
  GzipReader input(descriptor);
  const ArchiveHandle decompressor(archive_read_new(), archive_read_free);
  TRY(open_decompressor(decompressor.get(), input));
  TarInput tar_input{decompressor.get()};
  const ArchiveHandle owner(archive_read_new(), archive_read_free);
  archive* reader = owner.get();
  if (archive_read_support_format_tar(reader) != ARCHIVE_OK ||
      archive_read_open(reader, &tar_input, nullptr, read_decompressed_bytes, nullptr) !=
          ARCHIVE_OK) {
    return make_archive_error(reader);
  }
  ArchiveTree tree;
  while (archive_entry* header = TRY(read_header(reader))) {
    TRY(check_global_header(tar_input.get_headers(reader)));
    const std::string_view path = view_text(archive_entry_pathname(header));
    if (const Result<void> result = add_entry(reader, header, path, tree, stream); !result)
      return add_error_context(path, result.error());
  }
  TRY(read_remaining_input(reader, tar_input));
  TRY(tar_input.check_end(reader));
  return tree.make_plan();
}

}  // namespace

Result<ImageHeader> stream_tar_image(int descriptor, const ImageSink& sink) {
  ImageStream stream(sink);
  return stream.write_metadata(TRY(read_entries(descriptor, stream)));
}

}  // namespace poolfs
