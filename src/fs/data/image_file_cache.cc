#include "fs/data/image_file_cache.h"

#include "fs/data/file_data.h"
#include "image/image_stream.h"

namespace poolfs {
namespace {

// Validates each fetch before the cache stores it (R3).
class ValidatingFileReader final : public PoolReader {
 public:
  ValidatingFileReader(Context& context, InodeNumber file) : context_(context), file_(file) {}

  Result<void> read_bytes(PoolOffset offset, std::span<std::byte> output) override {
    const Inode inode = TRY(load_inode(context_, file_));
    for (size_t start = 0; start < output.size(); start += kMaxAtomicWriteSize) {
      const auto part = output.subspan(start, std::min(output.size() - start, kMaxAtomicWriteSize));
      zero_bytes(part.subspan(TRY(read_data(context_, inode, to_integer(offset) + start, part))));
    }
    return context_.txn.validate();
  }

 private:
  Context& context_;
  const InodeNumber file_;
};

}  // namespace

Result<void> ImageFileCache::read_bytes(Context& context, const ImageRecord& image, uint64_t offset,
                                        std::span<std::byte> output) {
  ValidatingFileReader reader(context, image.file);
  ChunkCache& cache = offset < kStreamedDataOffset ? metadata_cache_ : data_cache_;
  return cache.read_bytes(reader, offset, output, static_cast<uint32_t>(image.index));
}

}  // namespace poolfs
