#include "fs/data/image_checksum_file.h"

#include <fcntl.h>

#include "fs/data/extent_tree.h"
#include "fs/data/file_data.h"
#include "fs/inode/open_file.h"
#include "fs/ops/publish.h"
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
      return image.read_data(connection, data.offset + offset, buffer);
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
  return volume.run({}, Access::kRead, [&](Context& context) -> Result<std::vector<Extent>> {
    const std::optional<Inode> inode = TRY(load_checksum_file(context));
    if (!inode) return {};
    const auto extents = TRY(find_extents(context, *inode, get_block_range(0, inode->record.size)));
    return std::vector(extents.begin(), extents.end());
  });
}

Result<bool> create_image_checksum_file(Volume& volume) {
  OpenFile file(volume, O_RDWR);
  // It has no directory: the root may be sealed, or be a cache tree.
  TRY(volume.run({}, Access::kWrite, [&](Context& context) {
    Inode inode = create_inode(context, S_IFREG, 0);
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
