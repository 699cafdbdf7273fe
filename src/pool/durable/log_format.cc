#include "pool/durable/log_format.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/bits.h"
#include "pool/integrity/dirty_flag.h"

namespace poolfs {
namespace {

Result<Word> read_word(DiskFile& file, uint64_t offset) {
  Word word;
  TRY(file.read_bytes(offset, get_writable_bytes(word)));
  return word;
}

uint64_t compute_header_checksum(const LogHeader& header) {
  return compute_group_checksum(get_bytes(header), 0);
}

}  // namespace

uint64_t compute_group_checksum(std::span<const std::byte> group, uint64_t seed) {
  const std::span<const std::byte> bytes = group.subspan(sizeof(GroupHeader::checksum));
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

Result<DurableFiles> DurableFiles::attach_files(std::unique_ptr<DiskFile> image,
                                                std::unique_ptr<DiskFile> log,
                                                std::unique_ptr<DiskFile> sums) {
  DurableFiles files;
  files.trailer_reference_ = TRY(read_word(*image, to_integer(kTrailerReferenceOffset)));
  files.image_ = std::move(image);
  files.log_ = std::move(log);
  files.sums_ = std::move(sums);
  return files;
}

Result<LogHeader> DurableFiles::read_header(uint64_t log_id) const {
  LogBlocks blocks(kLogHeaderCount);
  if (TRY(read_available_blocks(*log_, 0, std::as_writable_bytes(std::span(blocks)))).size() ==
      kLogHeaderCount) {
    return make_error(EIO, "neither header of its log can be read");
  }
  std::optional<LogHeader> latest;
  for (const LogBlock& block : blocks) {
    LogHeader header;
    copy_bytes(std::span(block.bytes).first(sizeof(header)), get_writable_bytes(header));
    if (header.checksum != compute_header_checksum(header) || header.log_id != log_id) continue;
    if (header.version != LogHeader().version) {
      return make_error(ENOTSUP, "its log has version {}, which needs a later release of poolfs",
                        header.version);
    }
    if (!latest || header.tail > latest->tail) latest = header;
  }
  if (latest) return *latest;
  return make_error(EUCLEAN, "its log has a damaged header, or belongs to another start");
}

Result<void> DurableFiles::write_header(LogHeader header) const {
  header.checksum = compute_header_checksum(header);
  LogBlocks blocks(1);
  copy_bytes(get_bytes(header), blocks[0].bytes);
  for (uint64_t index = 0; index < kLogHeaderCount; ++index) {
    TRY(log_->write_bytes(index * kLogBlockSize, blocks[0].bytes));
    TRY(log_->sync_file());
  }
  return {};
}

Result<Word> DurableFiles::read_flag() const {
  return read_word(*image_, to_integer(kDirtyFlagOffset));
}

Result<void> DurableFiles::write_flag(uint64_t position, uint64_t log_id) const {
  return image_->write_bytes(to_integer(kDirtyFlagOffset),
                             get_bytes(make_dirty_flag(position / kLogBlockSize, log_id)));
}

Result<uint64_t> DurableFiles::read_trailer_position() const {
  if (trailer_reference_ == Word{}) return 0;
  const Word trailer = TRY(read_word(*image_, trailer_reference_.value));
  if (trailer.tag == trailer_reference_.tag) return trailer.value * kLogBlockSize;
  return make_error(EUCLEAN, "the file is an incomplete copy");
}

Result<void> DurableFiles::write_trailer(uint64_t position) const {
  if (trailer_reference_ == Word{}) return {};
  if (sums_ && TRY(image_->load_size()) > trailer_reference_.value + sizeof(Word))
    image_->raise_stamp(position);
  return image_->overwrite_bytes(trailer_reference_.value,
                                 get_bytes(Word{position / kLogBlockSize, trailer_reference_.tag}));
}

Result<bool> DurableFiles::has_had_later_trailer() const {
  return image_->load_stamp() > TRY(read_trailer_position());
}

Result<void> DurableFiles::check_image_size(uint64_t min_size) const {
  const uint64_t size = TRY(image_->load_size());
  if (size >= min_size) return {};
  return make_error(ENODATA, "the file is truncated: it has {} of at least {} bytes", size,
                    min_size);
}

Result<void> DurableFiles::write_content(uint64_t address, std::span<const std::byte> bytes) const {
  if (address >= kSumsAddress)
    return sums_ ? sums_->write_bytes(address - kSumsAddress, bytes) : Result<void>();
  for (const uint64_t stamp_address : {to_integer(kDirtyFlagOffset), trailer_reference_.value}) {
    const uint64_t stamp_end = stamp_address + sizeof(Word);
    if (stamp_address == 0 || stamp_end <= address || address + bytes.size() <= stamp_address)
      continue;
    if (address < stamp_address)
      TRY(image_->overwrite_bytes(address, bytes.first(stamp_address - address)));
    bytes = bytes.subspan(std::min(stamp_end - address, bytes.size()));
    address = stamp_end;
  }
  return image_->overwrite_bytes(address, bytes);
}

Result<std::vector<uint64_t>> DurableFiles::read_stored_content(uint64_t address,
                                                                std::span<std::byte> output) const {
  image_->drop_cache(address, output.size());
  Result<std::vector<uint64_t>> result = read_available_blocks(*image_, address, output);
  image_->drop_cache(address, output.size());
  return result;
}

bool DurableFiles::is_same_content(uint64_t address, std::span<std::byte> stored,
                                   std::span<const std::byte> current) const {
  for (const uint64_t stamp_address : {to_integer(kDirtyFlagOffset), trailer_reference_.value}) {
    const uint64_t offset = stamp_address - address;
    if (stamp_address != 0 && offset < stored.size())
      copy_bytes(current.subspan(offset, sizeof(Word)), stored.subspan(offset));
  }
  return std::memcmp(stored.data(), current.data(), stored.size()) == 0;
}

bool DurableFiles::has_unreadable_content(uint64_t address, uint64_t size) const {
  std::vector<std::byte> bytes(size);
  return address < kSumsAddress && !image_->read_bytes(address, bytes);
}

Result<void> DurableFiles::write_back_content() const {
  if (sums_) TRY(sums_->write_back());
  return image_->write_back();
}

Result<void> DurableFiles::sync_content() const {
  if (sums_) TRY(sums_->sync_file());
  return image_->sync_file();
}

Result<void> DurableFiles::detach_log(uint64_t end_position) const {
  TRY(write_trailer(end_position));
  TRY(sync_content());
  TRY(write_flag(end_position, 0));
  return image_->sync_file();
}

}  // namespace poolfs
