#include "image/image_stream.h"

#include <algorithm>

namespace poolfs {

Result<uint64_t> ImageStream::append_content(uint64_t size, const ReadContent& read_content) {
  // The checksums that follow the data take a thousandth of their size.
  constexpr uint64_t kMaxDataEnd = kMaxFileSize - kMaxFileSize / (kBlockSize / sizeof(uint32_t));
  const uint64_t content_offset = buffer_offset_ + buffered_size_;
  if (size > kMaxDataEnd - content_offset) {
    return make_error(EFBIG, "a content of {} bytes exceeds the limit of {} bytes for an image",
                      size, kMaxDataEnd - kStreamedDataOffset);
  }
  for (uint64_t offset = 0; offset < size;) {
    const size_t piece_size = std::min(size - offset, buffer_.size() - buffered_size_);
    TRY(read_content(offset, std::span(buffer_).subspan(buffered_size_, piece_size)));
    offset += piece_size;
    buffered_size_ += piece_size;
    if (buffered_size_ == buffer_.size()) TRY(flush_buffer());
  }
  return content_offset;
}

Result<uint64_t> ImageStream::append_bytes(std::string_view bytes) {
  return append_content(bytes.size(), [&](uint64_t offset, std::span<std::byte> output) {
    bytes.copy(reinterpret_cast<char*>(output.data()), output.size(), offset);
    return Result<void>();
  });
}

Result<void> ImageStream::flush_buffer() {
  if (buffered_size_ == 0) return {};
  const auto data = std::span(buffer_).first(std::exchange(buffered_size_, 0));
  std::ranges::copy(compute_image_data_checksums(data, checksums_.size()),
                    std::back_inserter(checksums_));
  return sink_(std::exchange(buffer_offset_, buffer_offset_ + data.size()), data);
}

Result<ImageHeader> ImageStream::write_metadata(ImagePlan plan) {
  // An image without data would end with its hole, and its file would be shorter than the image.
  if (buffer_offset_ + buffered_size_ == kStreamedDataOffset) buffer_[buffered_size_++] = {};
  TRY(flush_buffer());
  TRY(plan.seal_subtree("/"));
  TRY(plan.assign_metadata_offsets(kStreamedDataOffset, buffer_offset_));
  plan.add_data_checksums();
  TRY(sink_(plan.get_header().data_checksum_offset, std::as_bytes(std::span(checksums_))));
  TRY(write_image_metadata(plan, sink_));
  return plan.get_header();
}

Result<ImageHeader> stream_directory_image(const std::filesystem::path& source_directory,
                                           const ImageSink& sink, const ScanOptions& options) {
  ImagePlan plan = TRY(scan_source_directory(source_directory, options));
  ImageStream stream(sink);
  for (uint32_t number = 1; number <= plan.get_inode_count(); ++number) {
    const PlannedInode& inode = plan.get_inode(number);
    if (S_ISDIR(inode.record.mode)) continue;
    const auto read_content = std::bind_front(read_source_file, std::cref(plan), number);
    plan.set_content_offset(number, TRY(S_ISREG(inode.record.mode)
                                            ? stream.append_content(inode.record.size, read_content)
                                            : stream.append_bytes(inode.content)));
  }
  return stream.write_metadata(std::move(plan));
}

}  // namespace poolfs
