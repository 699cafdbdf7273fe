#include "image/image_reader.h"

#include <sys/stat.h>

#include <algorithm>
#include <cstring>

#include "common/bits.h"
#include "image/chunk_cache.h"
#include "image/extent_reader.h"
#include "image/image_format.h"
#include "image/image_validation.h"

namespace poolfs {
namespace {

// Holds any bucket of up to three names of the maximum length, and nearly all others.
constexpr size_t kStackBucketSize = 1024;

bool is_range_inside(uint64_t offset, uint64_t size, uint64_t begin, uint64_t end) {
  return offset >= begin && offset <= end && size <= end - offset;
}

tl::unexpected<Error> make_inode_error(InodeNumber inode, std::string_view cause) {
  return make_corruption_error("base image inode {} is damaged: {}", static_cast<uint64_t>(inode),
                               cause);
}

Result<void> validate_header(const ImageHeader& header, uint64_t region_size) {
  if (header.magic != kImageMagic) {
    return make_corruption_error("base image header is damaged: wrong magic number");
  }
  if (header.checksum != compute_image_record_checksum(header, 0)) {
    return make_corruption_error("base image header is damaged: checksum mismatch");
  }
  if (header.version != kImageVersion) {
    return make_corruption_error("base image version {} differs from supported version {}",
                                 header.version, kImageVersion);
  }
  if (header.inode_count > kMaxImageInodeCount) {
    return make_corruption_error("the base image has {} inodes, but at most {} are supported",
                                 header.inode_count, kMaxImageInodeCount);
  }
  if (header.inode_count == 0 ||
      get_image_inode_offset(uint64_t{header.inode_count} + 1) > header.data_offset ||
      header.data_offset > header.size || header.size > region_size) {
    return make_corruption_error(
        "base image header is damaged: {} inodes, data offset {} and size {} do not "
        "fit into a region of {} bytes",
        header.inode_count, header.data_offset, header.size, region_size);
  }
  const uint64_t data_end = header.data_checksum_offset;
  if (data_end != 0 &&
      !is_range_inside(data_end,
                       divide_up(data_end - header.data_offset, kBlockSize) * sizeof(uint32_t),
                       header.data_offset, header.size)) {
    return make_corruption_error(
        "base image header is damaged: the checksums at offset {} do not fit", data_end);
  }
  return {};
}

// Returns what is wrong with `record`, or nullptr.
const char* find_inode_defect(const ImageHeader& header, uint64_t number,
                              const ImageInodeRecord& record) {
  if (record.checksum != compute_image_record_checksum(record, number)) return "checksum mismatch";
  if (!is_valid_image_file_type(record.mode & ~uint32_t{ALLPERMS})) return "invalid mode";
  if (record.link_count == 0) return "link count is 0";
  if (S_ISDIR(record.mode)) {
    const uint64_t table_end = get_image_inode_offset(uint64_t{header.inode_count} + 1);
    if (!is_range_inside(record.offset, record.size, table_end, header.data_offset) ||
        get_image_index_size(record.entry_count) > record.size) {
      return "entries are out of range";
    }
    const bool has_valid_parent =
        number == 1 ? record.parent == 1 : record.parent >= 1 && record.parent < number;
    return has_valid_parent ? nullptr : "invalid parent";
  }
  if (number == 1) return "the root is not a directory";
  if (!is_range_inside(record.offset, record.size, header.data_offset, header.get_data_end())) {
    return "content is out of range";
  }
  const uint64_t max_size = S_ISREG(record.mode)   ? kMaxFileSize
                            : S_ISLNK(record.mode) ? kMaxSymlinkLength
                                                   : 0;
  if (record.size > max_size || (S_ISLNK(record.mode) && record.size == 0)) return "invalid size";
  return nullptr;
}

// Calls `visit(name, entry)` for each entry in `bytes`, the content of one bucket.
template <typename Visitor>
Result<void> decode_bucket(const ImageHeader& header, const ImageInode& directory,
                           uint64_t bucket_index, uint32_t checksum,
                           std::span<const std::byte> bytes, const Visitor& visit) {
  const InodeNumber number = directory.attributes.inode;
  if (checksum != compute_image_checksum(bytes, bucket_index)) {
    return make_inode_error(number, "checksum mismatch in a directory bucket");
  }
  while (!bytes.empty()) {
    ImageEntryHeader entry;
    if (bytes.size() < sizeof(entry)) return make_inode_error(number, "truncated directory entry");
    std::memcpy(&entry, bytes.data(), sizeof(entry));
    bytes = bytes.subspan(sizeof(entry));
    const uint32_t type = uint32_t{entry.type} << kTypeShift;
    const uint64_t min_inode = S_ISDIR(type) ? static_cast<uint64_t>(number) + 1 : 2;
    if (entry.name_length > bytes.size() || entry.inode < min_inode ||
        entry.inode > header.inode_count || !is_valid_image_file_type(type)) {
      return make_inode_error(number, "invalid directory entry");
    }
    visit(std::string_view(reinterpret_cast<const char*>(bytes.data()), entry.name_length),
          ImageEntry{InodeNumber{entry.inode}, type});
    bytes = bytes.subspan(entry.name_length);
  }
  return {};
}

}  // namespace

struct ImageReader::State {
  // Metadata has a cache of its own, so that reading a large file evicts no directory.
  State(Region image_region, const ImageHeader& image_header, size_t cache_size)
      : region(image_region),
        header(image_header),
        metadata_cache({region.offset, header.data_offset}, get_metadata_capacity(cache_size)),
        data_cache(region, cache_size - get_metadata_capacity(cache_size)),
        checksum_file_cache({PoolOffset{0}, get_checksums_size()}, cache_size / 64) {}

  uint64_t get_checksums_size() const {
    return divide_up(header.get_data_end() - header.data_offset, kBlockSize) * sizeof(uint32_t);
  }

  // `offset` is relative to the first checksum.
  Result<void> read_checksums(PoolReader& reader, uint64_t offset, std::span<std::byte> output) {
    if (header.data_checksum_offset != 0)
      return data_cache.read_bytes(reader, header.data_checksum_offset + offset, output);
    ExtentReader file_reader(reader, checksum_extents);
    return checksum_file_cache.read_bytes(file_reader, offset, output);
  }

  size_t get_metadata_capacity(size_t cache_size) const {
    return std::min(cache_size / 2, header.data_offset + ChunkCache::kChunkSize);
  }

  // Returns the image offset of a range of the entries of `directory`.
  Result<uint64_t> locate_entries(const ImageInode& directory, uint64_t begin, uint64_t end) const {
    const uint64_t offset = to_integer(directory.data_offset) - to_integer(region.offset) + begin;
    const uint64_t max_end = get_image_index_size(directory.entry_count) +
                             directory.entry_count * (sizeof(ImageEntryHeader) + kMaxNameLength);
    if (begin > end || end > max_end ||
        !is_range_inside(offset, end - begin, 0, header.data_offset)) {
      return make_inode_error(directory.attributes.inode, "a directory bucket is out of range");
    }
    return offset;
  }

  Result<void> read_buckets(PoolReader& reader, const ImageInode& directory, uint64_t first_index,
                            std::span<ImageBucket> buckets) {
    const uint64_t begin = first_index * sizeof(ImageBucket);
    const uint64_t offset = TRY(locate_entries(directory, begin, begin + buckets.size_bytes()));
    return metadata_cache.read_bytes(reader, offset, std::as_writable_bytes(buckets));
  }

  Result<void> check_checksum_extents(std::span<const Extent> extents) const {
    uint64_t block_count = 0;
    for (const Extent& extent : extents) {
      if (extent.first_block != block_count || extent.is_unwritten()) break;
      block_count = extent.get_end_block();
    }
    if (!extents.empty() && block_count * kBlockSize < get_checksums_size())
      return make_corruption_error("the checksum file of the base image lacks block {}",
                                   block_count);
    return {};
  }

  // Returns the image offset of `size` bytes at `offset`.
  Result<uint64_t> locate_data(PoolOffset offset, size_t size) const {
    const uint64_t begin = to_integer(region.offset);
    if (!is_range_inside(to_integer(offset), size, begin, begin + region.size)) {
      return make_corruption_error("{} bytes at pool offset {} are outside the base image", size,
                                   to_integer(offset));
    }
    return to_integer(offset) - begin;
  }

  // `offset` is relative to the image. Unless `extents` is empty, it locates the checksums.
  Result<void> read_verified_data(PoolReader& reader, uint64_t offset, std::span<std::byte> output,
                                  std::span<const Extent> extents = {}) {
    if (output.empty()) return {};
    if (!is_range_inside(offset, output.size(), header.data_offset, header.get_data_end())) {
      return make_corruption_error("{} bytes at offset {} are outside the data of the base image",
                                   output.size(), offset);
    }
    const uint64_t first_block = (offset - header.data_offset) / kBlockSize;
    const uint64_t begin = header.data_offset + first_block * kBlockSize;
    std::vector<uint32_t> checksums(divide_up(offset + output.size() - begin, kBlockSize));
    const size_t size = std::min(checksums.size() * kBlockSize, header.get_data_end() - begin);
    const auto storage = std::make_unique_for_overwrite<std::byte[]>(size);
    const std::span blocks(storage.get(), size);
    TRY(data_cache.read_bytes(reader, begin, blocks));
    const uint64_t checksum_offset = first_block * sizeof(uint32_t);
    const auto checksum_bytes = std::as_writable_bytes(std::span(checksums));
    if (extents.empty()) {
      TRY(read_checksums(reader, checksum_offset, checksum_bytes));
    } else {
      TRY(ExtentReader(reader, extents).read_bytes(PoolOffset{checksum_offset}, checksum_bytes));
    }
    if (compute_image_data_checksums(blocks, first_block) != checksums) {
      return make_corruption_error("a data block of the base image has a wrong checksum");
    }
    std::memcpy(output.data(), &blocks[offset - begin], output.size());
    return {};
  }

  const Region region;
  const ImageHeader header;
  ChunkCache metadata_cache;
  ChunkCache data_cache;
  ChunkCache checksum_file_cache;
  std::vector<Extent> checksum_extents;
};

ImageReader::ImageReader(std::unique_ptr<State> state) : state_(std::move(state)) {}
ImageReader::~ImageReader() = default;

Result<std::unique_ptr<ImageReader>> ImageReader::open(PoolReader& reader, Region region,
                                                       size_t cache_size) {
  ImageHeader header;
  if (region.size < sizeof(header)) {
    return make_corruption_error("base image region of {} bytes is smaller than a header",
                                 region.size);
  }
  TRY(reader.read_bytes(region.offset, std::as_writable_bytes(std::span(&header, 1))));
  TRY(validate_header(header, region.size));
  return std::unique_ptr<ImageReader>(
      new ImageReader(std::make_unique<State>(region, header, cache_size)));
}

uint64_t ImageReader::get_inode_count() const { return state_->header.inode_count; }

Result<ImageInode> ImageReader::read_inode(PoolReader& reader, InodeNumber inode) const {
  const auto number = static_cast<uint64_t>(inode);
  if (number == 0 || number > get_inode_count()) return make_error(ESTALE);
  ImageInodeRecord record;
  TRY(state_->metadata_cache.read_bytes(reader, get_image_inode_offset(number),
                                        std::as_writable_bytes(std::span(&record, 1))));
  if (const char* defect = find_inode_defect(state_->header, number, record)) {
    return make_inode_error(inode, defect);
  }
  const bool is_directory = S_ISDIR(record.mode);
  return ImageInode{
      .attributes = {.inode = inode,
                     .serial_number = get_base_serial_number(inode),
                     .mode = record.mode,
                     .link_count = record.link_count,
                     .uid = record.uid,
                     .gid = record.gid,
                     .size = is_directory ? kBlockSize : record.size,
                     .block_count = is_directory ? 0 : divide_up(record.size, kBlockSize),
                     .device = record.device,
                     .access_time = record.modify_time,
                     .modify_time = record.modify_time,
                     .change_time = record.modify_time,
                     .is_sealed = (record.flags & kImageInodeSealed) != 0,
                     .is_pinned = is_directory && (record.flags & kImageInodePinned) != 0},
      .parent = InodeNumber{is_directory ? record.parent : 0},
      .entry_count = is_directory ? record.entry_count : 0,
      .data_offset = state_->region.offset + record.offset,
      .is_traversed = (record.flags & kImageInodeTraversed) != 0};
}

Result<std::optional<ImageEntry>> ImageReader::find_entry(PoolReader& reader,
                                                          const ImageInode& directory,
                                                          std::string_view name) const {
  std::optional<ImageEntry> match;
  if (directory.entry_count == 0) return match;
  const uint64_t bucket_index = get_image_bucket_index(name, directory.entry_count);
  std::array<ImageBucket, 2> bounds;
  TRY(state_->read_buckets(reader, directory, bucket_index, bounds));
  const uint64_t offset =
      TRY(state_->locate_entries(directory, bounds[0].offset, bounds[1].offset));

  const size_t size = bounds[1].offset - bounds[0].offset;
  std::array<std::byte, kStackBucketSize> stack_buffer;
  std::vector<std::byte> heap_buffer(size > kStackBucketSize ? size : 0);
  const std::span bytes(heap_buffer.empty() ? stack_buffer.data() : heap_buffer.data(), size);
  TRY(state_->metadata_cache.read_bytes(reader, offset, bytes));
  TRY(decode_bucket(state_->header, directory, bucket_index, bounds[0].checksum, bytes,
                    [&](std::string_view entry_name, const ImageEntry& entry) {
                      if (entry_name == name) match = entry;
                    }));
  return match;
}

Result<std::vector<DirectoryEntry>> ImageReader::list_entries(PoolReader& reader,
                                                              const ImageInode& directory) const {
  std::vector<DirectoryEntry> entries;
  if (directory.entry_count == 0) return entries;
  const InodeNumber number = directory.attributes.inode;
  std::vector<ImageBucket> buckets(get_image_bucket_count(directory.entry_count) + 1);
  TRY(state_->read_buckets(reader, directory, 0, buckets));
  const uint32_t begin = buckets.front().offset;
  const uint32_t end = buckets.back().offset;
  const uint64_t offset = TRY(state_->locate_entries(directory, begin, end));
  std::vector<std::byte> bytes(end - begin);
  TRY(state_->metadata_cache.read_bytes(reader, offset, bytes));

  entries.reserve(directory.entry_count);
  bool has_valid_names = true;
  for (size_t index = 0; index + 1 < buckets.size(); ++index) {
    const ImageBucket& bucket = buckets[index];
    const uint32_t bucket_end = buckets[index + 1].offset;
    if (bucket_end < bucket.offset || bucket_end > end) {
      return make_inode_error(number, "directory buckets are out of order");
    }
    TRY(decode_bucket(state_->header, directory, index, bucket.checksum,
                      std::span(bytes).subspan(bucket.offset - begin, bucket_end - bucket.offset),
                      [&](std::string_view name, const ImageEntry& entry) {
                        has_valid_names &=
                            is_valid_image_name(name) &&
                            get_image_bucket_index(name, directory.entry_count) == index;
                        entries.push_back({std::string(name), entry.inode, entry.type,
                                           get_base_serial_number(entry.inode)});
                      }));
  }
  if (!has_valid_names) return make_inode_error(number, "an entry has an invalid name or bucket");
  if (entries.size() != directory.entry_count) return make_inode_error(number, "wrong entry count");
  return entries;
}

Region ImageReader::get_data_region() const {
  const ImageHeader& header = state_->header;
  return {state_->region.offset + header.data_offset, header.get_data_end() - header.data_offset};
}

bool ImageReader::has_data_checksums() const {
  return state_->header.data_checksum_offset != 0 || uses_checksum_file();
}

bool ImageReader::uses_checksum_file() const { return !state_->checksum_extents.empty(); }

Result<void> ImageReader::set_checksum_extents(std::vector<Extent> extents) {
  TRY(state_->check_checksum_extents(extents));
  state_->checksum_extents = std::move(extents);
  return {};
}

Result<void> ImageReader::read_data(PoolReader& reader, PoolOffset offset,
                                    std::span<std::byte> output) const {
  const uint64_t image_offset = TRY(state_->locate_data(offset, output.size()));
  if (has_data_checksums()) return state_->read_verified_data(reader, image_offset, output);
  return state_->data_cache.read_bytes(reader, image_offset, output);
}

Result<void> ImageReader::read_data_with_extents(PoolReader& reader, PoolOffset offset,
                                                 std::span<std::byte> output,
                                                 std::span<const Extent> extents) const {
  const uint64_t image_offset = TRY(state_->locate_data(offset, output.size()));
  if (extents.empty()) return state_->data_cache.read_bytes(reader, image_offset, output);
  TRY(state_->check_checksum_extents(extents));
  return state_->read_verified_data(reader, image_offset, output, extents);
}

Result<void> ImageReader::validate(PoolReader& reader) const {
  // A private cache makes the sequential pass take few round trips, whatever this reader caches.
  constexpr size_t kValidationCacheSize = size_t{16} << 20;
  const auto cached_image = TRY(open(reader, state_->region, kValidationCacheSize));
  return validate_image_tree(*cached_image, reader);
}

}  // namespace poolfs
