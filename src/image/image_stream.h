// Writes a sealed image in one pass, before its tree and its size are known.
//
// The data start at a fixed offset, and the metadata are written last, at offset 0. The bytes
// between them are never written, so the output is a sparse file.
#pragma once

#include "image/image_writer.h"
#include "image/source_directory.h"

namespace poolfs {

// Leaves room for the metadata of 200 million files with names of any length.
inline constexpr uint64_t kStreamedDataOffset = uint64_t{1} << 36;

// Needs one buffer, and 4 bytes for each block of the data. It is unusable after an error.
class ImageStream {
 public:
  // Fills `output` with the bytes from `offset` of one content. The offsets ascend without a gap.
  using ReadContent = std::function<Result<void>(uint64_t offset, std::span<std::byte> output)>;

  // `sink` gets the data in order, in aligned pieces of kMaxAtomicWriteSize, and the header last.
  explicit ImageStream(ImageSink sink) : sink_(std::move(sink)) {}

  // Returns the value for ImageInodeRecord::offset.
  Result<uint64_t> append_content(uint64_t size, const ReadContent& read_content);
  Result<uint64_t> append_bytes(std::string_view bytes);
  // Seals `plan`, whose inodes other than directories must have their offsets from this stream.
  Result<ImageHeader> write_metadata(ImagePlan plan);

 private:
  Result<void> flush_buffer();

  const ImageSink sink_;
  std::vector<std::byte> buffer_ = std::vector<std::byte>(kMaxAtomicWriteSize);
  uint64_t buffer_offset_ = kStreamedDataOffset;
  size_t buffered_size_ = 0;
  std::vector<uint32_t> checksums_;
};

// Copies what mkfs copies of `source_directory`.
Result<ImageHeader> stream_directory_image(const std::filesystem::path& source_directory,
                                           const ImageSink& sink, const ScanOptions& options = {});

}  // namespace poolfs
