#include "fs/cache_store/object_reader.h"

#include <xxhash.h>

#include <algorithm>

#include "fs/cache_store/object_location.h"
#include "fs/mount_support.h"

namespace poolfs {
namespace {

std::array<uint64_t, 2> compute_hash(std::span<const std::byte> bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.low64, hash.high64};
}

}  // namespace

Result<ObjectReader> ObjectReader::open(FileSystem& file_system, const Caller& caller,
                                        std::string_view path, size_t prefix_size) {
  auto buffer = std::make_unique_for_overwrite<std::byte[]>(prefix_size);
  ObjectReader reader = TRY(open(file_system, caller, path, {buffer.get(), prefix_size}));
  reader.prefix_buffer_ = std::move(buffer);
  return reader;
}

Result<ObjectReader> ObjectReader::open(FileSystem& file_system, const Caller& caller,
                                        std::string_view path, std::span<std::byte> prefix_buffer) {
  ObjectReader reader;
  reader.file_system_ = &file_system;
  reader.prefix_ = prefix_buffer.data();
  const auto content = file_system.read_file(caller, path, prefix_buffer,
                                             /*requires_cache_tree=*/true,
                                             prefix_buffer.empty() ? nullptr : &reader.file_);
  if (!content && is_missing_object(content.error())) return make_error(ENOENT);
  reader.content_ = TRY(content);
  if (!reader.file_) return reader;
  reader.file_->defer_release();
  if (!reader.content_.attributes.is_immutable)
    reader.digests_.push_back({0, reader.content_.read_size, compute_hash(reader.get_prefix())});
  return reader;
}

void ObjectReader::start_read_ahead() {
  if (file_ && content_.read_size < get_size())
    MountSupport::start_read_ahead(*file_, get_prefix());
}

std::string ObjectReader::format_version_tag() const {
  const Attributes& attributes = content_.attributes;
  // The hash seed of the pool stays secret. An immutable file keeps its tag when it is linked.
  const uint64_t pool_id = file_system_->get_pool_id();
  // Only an unchanged base file has the content version 0.
  const uint64_t immutable_version = is_base_inode(attributes.inode) ? UINT64_MAX : 0;
  return fmt::format("{:x}-{:x}-{:x}", XXH3_64bits(&pool_id, sizeof(pool_id)) >> 32,
                     static_cast<uint64_t>(attributes.inode),
                     attributes.is_immutable ? immutable_version : attributes.content_version);
}

Result<std::string> ObjectReader::read_signature(const Caller& caller) const {
  if (!content_.attributes.has_extended_attributes) return "";
  auto signature =
      file_system_->get_extended_attribute(caller, content_.attributes.inode, kSignatureAttribute);
  if (!signature && signature.error().code == ENODATA) return "";
  return signature;
}

Result<std::string> ObjectReader::read_all(const Caller& caller) {
  std::string text(get_size(), '\0');
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(text));
  std::ranges::copy(get_prefix(), bytes.begin());
  for (size_t offset = content_.read_size; offset < get_size();) {
    const size_t size = std::min<uint64_t>(get_size() - offset, kMaxWholeFileSize);
    offset += TRY(read_open_file(caller, offset, bytes.subspan(offset, size)));
  }
  return text;
}

Result<void> ObjectReader::hash_range(const Caller& caller, uint64_t offset, uint64_t end_offset,
                                      std::span<std::byte> buffer) {
  limit_to_range(end_offset);
  if (content_.attributes.is_immutable || end_offset <= content_.read_size) return {};
  discard_prefix();
  digests_.clear();
  while (offset < end_offset) offset += TRY(read_part(caller, offset, buffer));
  for (const PartDigest& digest : std::exchange(digests_, {}))
    range_hashes_[digest.offset] = digest.hash;
  return {};
}

Result<size_t> ObjectReader::read_part(const Caller& caller, uint64_t offset,
                                       std::span<std::byte> output) {
  if (range_end_) output = output.first(std::min<uint64_t>(output.size(), *range_end_ - offset));
  if (offset < content_.read_size) {
    const size_t count = std::min(output.size(), content_.read_size - offset);
    std::copy_n(&prefix_[offset], count, output.begin());
    return count;
  }
  discard_prefix();
  return read_open_file(caller, offset, output);
}

Result<size_t> ObjectReader::read_open_file(const Caller& caller, uint64_t offset,
                                            std::span<std::byte> output) {
  const size_t count = TRY(file_->read(caller, offset, output));
  if (count == 0) return make_error(ESTALE);
  if (content_.attributes.is_immutable) return count;
  const auto hash = compute_hash(output.first(count));
  if (!range_hashes_.empty()) {
    if (range_hashes_[offset] != hash) return make_error(ESTALE);
    TRY(check_attributes(caller));
    return count;
  }
  digests_.push_back({offset, count, hash});
  TRY(check_attributes(caller));
  if (offset + count >= get_size()) TRY(check_digests(caller));
  return count;
}

Result<void> ObjectReader::check_attributes(const Caller& caller) {
  Attributes& known = content_.attributes;
  const Attributes current = TRY(file_system_->get_attributes(caller, known.inode));
  if (std::tie(current.size, current.mode, current.uid, current.gid) !=
      std::tie(known.size, known.mode, known.uid, known.gid)) {
    return make_error(ESTALE);
  }
  if (!range_hashes_.empty()) return {};
  if (current.content_version != known.content_version) {
    if (range_end_ ||
        (current.modify_time != known.modify_time && current.link_count == known.link_count))
      return make_error(ESTALE);
    has_new_version_ = true;
  }
  known.content_version = current.content_version;
  known.link_count = current.link_count;
  known.modify_time = current.modify_time;
  return {};
}

// The body of a file that is written in place must not mix two versions, even if the writer
// restores its time. But each store of the inode changes the version, so only the content can tell.
Result<void> ObjectReader::check_digests(const Caller& caller) {
  if (!std::exchange(has_new_version_, false)) return {};
  std::vector<std::byte> bytes;
  for (const PartDigest& digest : digests_) {
    bytes.resize(digest.size);
    bytes.resize(TRY(file_->read(caller, digest.offset, bytes)));
    if (compute_hash(bytes) != digest.hash) return make_error(ESTALE);
  }
  return check_attributes(caller);
}

}  // namespace poolfs
