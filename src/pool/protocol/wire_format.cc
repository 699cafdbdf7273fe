#include "pool/protocol/wire_format.h"

#include <lz4.h>

#include <algorithm>
#include <mutex>

namespace poolfs {
namespace {

constexpr size_t kInitialBufferSize = 4096;
constexpr size_t kBufferGrowthFactor = 8;
// An idle connection keeps at most this much for each direction.
constexpr size_t kMaxRetainedBufferSize = size_t{128} << 10;
constexpr uint8_t kCompressedFlag = 0x80;  // In the type byte.

// The buffers of large frames, which all connections of the process reuse. Allocating one for each
// frame fragments every malloc arena (journal/mount/daemon-memory.md).
class LargeBufferCache {
 public:
  // Holds a mount's largest read or write. Only the pages that were used are resident.
  static constexpr size_t kCapacity = (size_t{1} << 20) + (size_t{64} << 10);

  // Never destroyed, since connections can outlive main().
  static LargeBufferCache& get_instance() {
    static auto* const kInstance = new LargeBufferCache();
    return *kInstance;
  }

  ByteBuffer take_buffer() {
    ByteBuffer buffer;
    if (const std::scoped_lock lock(mutex_); count_ > 0) buffer.swap(buffers_[--count_]);
    buffer.reserve(kCapacity);
    return buffer;
  }

  void offer_buffer(ByteBuffer buffer) {
    const std::scoped_lock lock(mutex_);
    if (buffer.capacity() == kCapacity && count_ < buffers_.size()) buffers_[count_++].swap(buffer);
  }

 private:
  std::mutex mutex_;
  std::array<ByteBuffer, 8> buffers_;
  size_t count_ = 0;
};

// Moves `buffer` to a cached one if doubling it for `size` bytes could make it too large to retain.
void prepare_growth(ByteBuffer& buffer, size_t size) {
  if (size <= buffer.capacity() || size <= kMaxRetainedBufferSize / 2 ||
      size > LargeBufferCache::kCapacity) {
    return;
  }
  ByteBuffer large_buffer = LargeBufferCache::get_instance().take_buffer();
  large_buffer.assign(buffer.begin(), buffer.end());
  buffer.swap(large_buffer);
}

// `bytes` starts with the size of a body.
Result<size_t> read_frame_size(std::span<const std::byte> bytes, size_t max_body_size) {
  const size_t body_size = TRY(FrameReader(bytes).read_value<uint32_t>());
  if (body_size <= max_body_size) return kFrameHeaderSize + body_size;
  return make_error(EPROTO, "frame body of {} bytes exceeds the limit of {}", body_size,
                    max_body_size);
}

Frame split_frame(std::span<const std::byte> bytes, size_t frame_size) {
  return {.type = static_cast<FrameType>(bytes[kFrameHeaderSize - 1]),
          .body = bytes.first(frame_size).subspan(kFrameHeaderSize),
          .trailing_bytes = bytes.subspan(frame_size)};
}

Result<Frame> decompress_frame(const Frame& frame, size_t max_body_size, ByteBuffer& body) {
  FrameReader reader(frame.body);
  const size_t size =
      TRY(read_frame_size(TRY(reader.read_bytes(sizeof(uint32_t))), max_body_size)) -
      kFrameHeaderSize;
  const std::span<const std::byte> block = reader.read_remainder();
  resize_buffer(body, size);
  if (LZ4_decompress_safe(reinterpret_cast<const char*>(block.data()),
                          reinterpret_cast<char*>(body.data()), static_cast<int>(block.size()),
                          static_cast<int>(size)) != static_cast<int>(size)) {
    return make_error(EPROTO, "compressed frame does not expand to its size of {} bytes", size);
  }
  return Frame{static_cast<FrameType>(static_cast<uint8_t>(frame.type) ^ kCompressedFlag), body,
               frame.trailing_bytes, frame.body.size()};
}

}  // namespace

void compress_frame(ByteBuffer& buffer) {
  const auto size = static_cast<int>(buffer.size() - kFrameHeaderSize);
  const int capacity = LZ4_compressBound(size);
  const auto block = std::make_unique_for_overwrite<char[]>(capacity);
  const int block_size = LZ4_compress_default(
      reinterpret_cast<const char*>(buffer.data()) + kFrameHeaderSize, block.get(), size, capacity);
  FrameWriter writer(
      buffer, static_cast<FrameType>(buffer[kFrameHeaderSize - 1] | std::byte{kCompressedFlag}));
  writer.append_value<uint32_t>(size);
  writer.append_bytes(std::as_bytes(std::span(block.get(), block_size)));
  writer.finish_frame();
}

Result<std::optional<Frame>> take_frame(std::span<const std::byte>& bytes) {
  if (bytes.size() < kFrameHeaderSize) return std::nullopt;
  const size_t frame_size = TRY(read_frame_size(bytes, kMaxFrameBodySize));
  if (bytes.size() < frame_size) return std::nullopt;
  return split_frame(std::exchange(bytes, bytes.subspan(frame_size)), frame_size);
}

void resize_buffer(ByteBuffer& buffer, size_t size) {
  prepare_growth(buffer, size);
  buffer.resize(size);
}

void append_to_buffer(ByteBuffer& buffer, std::span<const std::byte> bytes) {
  prepare_growth(buffer, buffer.size() + bytes.size());
  buffer.insert(buffer.end(), bytes.begin(), bytes.end());
}

void FrameWriter::append_bytes(std::span<const std::byte> bytes) {
  append_to_buffer(buffer_, bytes);
}

void FrameWriter::append_varint(uint64_t value) {
  FieldWriter writer(append_space(FieldWriter::kMaxWrittenVarintSize));
  writer.append_varint(value);
  remove_space_from(writer.get_position());
}

std::span<std::byte> FrameWriter::append_space(size_t size) {
  resize_buffer(buffer_, buffer_.size() + size);
  return std::span(buffer_).last(size);
}

size_t FrameWriter::finish_frame() {
  const auto body_size = static_cast<uint32_t>(buffer_.size() - kFrameHeaderSize);
  std::memcpy(buffer_.data(), &body_size, sizeof(body_size));
  return buffer_.size();
}

Result<void> FrameReader::expect_end() const {
  if (is_at_end()) return {};
  return make_error(EPROTO, "frame has {} unexpected bytes at its end", remaining_.size());
}

tl::unexpected<Error> FrameReader::make_truncation_error(uint64_t size) const {
  return make_error(EPROTO, "frame lacks {} bytes of a field", size - remaining_.size());
}

tl::unexpected<Error> FrameReader::make_varint_error() const {
  if (remaining_.size() < kMaxVarintSize) return make_truncation_error(remaining_.size() + 1);
  return make_error(EPROTO, "varint is longer than {} bytes", kMaxVarintSize);
}

Result<void> expect_frame_type(const Frame& frame, FrameType expected_type) {
  if (frame.type == expected_type) return {};
  return make_error(EPROTO, "expected frame type {}, received {}", static_cast<int>(expected_type),
                    static_cast<int>(frame.type));
}

Result<void> check_trailing_size(const Frame& frame, size_t bulk_size) {
  if (frame.trailing_bytes.size() <= bulk_size) return {};
  return make_error(EPROTO, "{} bytes follow a frame that has not been answered",
                    frame.trailing_bytes.size() - bulk_size);
}

void release_buffer(ByteBuffer& buffer) {
  buffer.clear();
  if (buffer.capacity() > kMaxRetainedBufferSize) {
    LargeBufferCache::get_instance().offer_buffer(std::exchange(buffer, {}));
  }
}

std::span<std::byte> FrameAssembler::get_free_space() {
  if (received_size_ == buffer_.size()) {
    const size_t size =
        std::max(kInitialBufferSize, std::min(frame_size_, received_size_ * kBufferGrowthFactor));
    prepare_growth(buffer_, size);
    buffer_.reserve(size);  // Unlike resize(), never allocates more than `size`.
    buffer_.resize(size);
  }
  return std::span(buffer_).subspan(received_size_);
}

Result<std::optional<Frame>> FrameAssembler::add_received_bytes(size_t size, size_t max_body_size) {
  received_size_ += size;
  if (received_size_ < kFrameHeaderSize) return std::nullopt;
  frame_size_ = TRY(read_frame_size(buffer_, max_body_size));
  if (received_size_ < frame_size_) return std::nullopt;
  const Frame frame = split_frame(std::span(buffer_).first(received_size_), frame_size_);
  if ((static_cast<uint8_t>(frame.type) & kCompressedFlag) == 0) return frame;
  return TRY(decompress_frame(frame, max_body_size, decompressed_body_));
}

void FrameAssembler::discard_frame() {
  received_size_ = 0;
  frame_size_ = 0;
  release_buffer(decompressed_body_);
  if (buffer_.capacity() > kMaxRetainedBufferSize) release_buffer(buffer_);
}

}  // namespace poolfs
