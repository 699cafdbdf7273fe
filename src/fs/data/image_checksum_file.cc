#include "fs/data/image_checksum_file.h"

#include <fcntl.h>

#include "format/checksums.h"
#include "fs/data/extent_tree.h"
#include "fs/data/file_data.h"
#include "fs/directory/unnamed_file.h"
#include "fs/lock/load_open_file.h"
#include "host/pool_features.h"
#include "image/image_format.h"

namespace poolfs {
namespace {

Result<std::optional<Inode>> load_checksum_file(Context& context) {
  const InodeNumber number{TRY(context.txn.load(context.layout.get_image_checksum_word()))};
  if (number == kNoInode) return std::nullopt;
  const Result<Inode> inode = load_inode(context, number);
  if (!inode && inode.error().code == ESTALE) return std::nullopt;
  if (TRY(inode).record.is_orphan()) return std::nullopt;
  return *inode;
}

Result<std::vector<Extent>> find_checksum_extents(Context& context) {
  const std::optional<Inode> inode = TRY(load_checksum_file(context));
  if (!inode) return {};
  const auto extents = TRY(find_extents(context, *inode, get_block_range(0, inode->record.size)));
  return std::vector(extents.begin(), extents.end());
}

// Returns the content that block `index` of the file has for the current image data.
Result<std::vector<std::byte>> compute_checksum_block(Context& context, uint64_t index) {
  constexpr uint64_t kCoveredSize = kBlockSize / sizeof(uint32_t) * kBlockSize;
  const Region region = context.get_image().get_data_region();
  const uint64_t offset = std::min(index * kCoveredSize, region.size);
  std::vector<std::byte> data(std::min(kCoveredSize, region.size - offset));
  TRY(context.get_image().read_data_with_extents(context.worker.connection, region.offset + offset,
                                                 data, {}));
  const auto checksums = compute_image_data_checksums(data, offset / kBlockSize);
  std::vector<std::byte> block(kBlockSize);
  std::ranges::copy(std::as_bytes(std::span(checksums)), block.begin());
  return block;
}

// Returns true if it has rewritten block `index` of the file.
Result<bool> restore_checksum_block(Context& context, uint64_t index) {
  std::optional<Inode> inode = TRY(load_checksum_file(context));
  if (!inode) return false;
  const auto extents = TRY(find_extents(context, *inode, {index, index + 1}));
  if (extents.empty()) return false;
  const std::optional<uint64_t> first_unit = find_data_unit(context.layout, extents.front());
  if (!first_unit) return false;
  const uint64_t unit = *first_unit + index - extents.front().first_block;
  std::vector<std::byte> stored(kBlockSize);
  BlockChecksum checksum{};
  ReconnectingConnection& connection = context.worker.connection;
  TRY(connection.read_bytes(context.layout.get_unit(Heap::kData, unit), stored));
  TRY(connection.read_bytes(context.layout.get_block_checksum(unit),
                            std::as_writable_bytes(std::span(&checksum, 1))));
  if (matches_checksum(stored, checksum)) return false;
  const std::vector<std::byte> computed = TRY(compute_checksum_block(context, index));
  const size_t size = std::min(kBlockSize, inode->record.size - index * kBlockSize);
  if (!matches_checksum(computed, checksum) &&
      !std::ranges::equal(std::span(computed).first(size), std::span(stored).first(size))) {
    return false;
  }
  TRY(replace_block(context, *inode, index, std::span(computed).first(size)));
  TRY(store_inode(context, *inode));
  return true;
}

Result<void> append_checksums(OpenFile& file) {
  constexpr size_t kWriteSize = 16 * kBlockSize;
  Volume& volume = file.volume;
  const ImageReader& image = volume.get_image();
  const Region data = image.get_data_region();
  std::vector<std::byte> buffer(kMaxAtomicWriteSize);
  std::vector<uint32_t> checksums;
  for (uint64_t offset = 0; offset < data.size;) {
    buffer.resize(std::min(buffer.size(), data.size - offset));
    TRY(volume.run_with_connection({}, [&](ReconnectingConnection& connection) {
      return image.read_data_with_extents(connection, data.offset + offset, buffer, {});
    }));
    std::ranges::copy(compute_image_data_checksums(buffer, offset / kBlockSize),
                      std::back_inserter(checksums));
    offset += buffer.size();
    const auto bytes = std::as_bytes(std::span(checksums));
    if (offset < data.size && bytes.size() < kWriteSize) continue;
    TRY(volume.run({}, Access::kWrite, [&](Context& context) -> Result<void> {
      Inode inode = TRY(load_open_file(context, file));
      TRY(write_data(context, inode, inode.record.size, bytes));
      return store_inode(context, inode);
    }));
    checksums.clear();
  }
  return {};
}

}  // namespace

Result<std::vector<Extent>> load_image_checksum_extents(Volume& volume) {
  return volume.run({}, Access::kRead,
                    [](Context& context) { return find_checksum_extents(context); });
}

Result<void> read_image_data(Context& context, PoolOffset offset, std::span<std::byte> output) {
  const ImageReader& image = context.get_image();
  Result<void> result = image.read_data(context.worker.connection, offset, output);
  if (!is_corruption(result) || !image.uses_checksum_file()) return result;
  const std::vector<Extent> extents = TRY(find_checksum_extents(context));
  return image.read_data_with_extents(context.worker.connection, offset, output, extents);
}

Result<uint64_t> restore_image_checksum_blocks(Volume& volume) {
  const std::vector<Extent> extents = TRY(load_image_checksum_extents(volume));
  uint64_t restored_count = 0;
  for (uint64_t index = 0; !extents.empty() && index < extents.back().get_end_block(); ++index) {
    const bool is_restored = TRY(volume.run({}, Access::kWrite, [&](Context& context) {
      context.priority = Priority::kEmergency;
      return restore_checksum_block(context, index);
    }));
    restored_count += is_restored ? 1 : 0;
  }
  return restored_count;
}

Result<bool> create_image_checksum_file(Volume& volume) {
  OpenFile file(volume, O_RDWR);
  // It has no directory: the root may be sealed, or be a cache tree.
  TRY(volume.run({}, Access::kWrite, [&](Context& context) -> Result<void> {
    Inode inode = TRY(create_inode(context, PartitionIndex{0}, S_IFREG, 0));
    return store_unnamed_file(context, inode, file);
  }));
  TRY(append_checksums(file));
  TRY(volume.run_with_connection({}, [](ReconnectingConnection& connection) -> Result<void> {
    while (TRY(enable_features(connection, kImageChecksumFileFeature))) continue;
    return {};
  }));
  return volume.run({}, Access::kWrite, [&](Context& context) -> Result<bool> {
    if (TRY(load_checksum_file(context))) return false;
    Inode inode = TRY(load_open_file(context, file));
    TRY(add_first_link(context, inode));
    inode.record.set_flag(kImmutable);
    TRY(store_inode(context, inode));
    TRY(context.txn.store(context.layout.get_image_checksum_word(),
                          to_integer(inode.record.number)));
    return true;
  });
}

}  // namespace poolfs
