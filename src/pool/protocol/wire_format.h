// Frames of the memory server's protocol, which docs/internals/replication.md specifies.
//
// The peers strictly alternate: nobody sends a frame before the previous one has been answered.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "common/result.h"
#include "pool/pool.h"

namespace poolfs {

using ByteBuffer = std::vector<std::byte>;

enum class FrameType : uint8_t {
  kChallenge = 1,
  kClientHello,
  kServerHello,
  kRefusal,
  kBatch,
  kBatchResult,
  kRevoke,
  kRevokeResult,
  // Between a host and a replica: pool/protocol/replica_protocol.h.
  kStatusRequest,
  kStatus,
  kPromotion,
  kRoutedBatch,
  kCleanResult,
  kLoggedResult,
  kBackupQuery,
  kBackupAnswer,
  // Between servers: server/replication/messages.h.
  kArbiterRequest,
  kArbiterReply,
  kLogBegin,
  kLogEffects,
  kLogHashes,
  kLogChunk,
  kLogTicket,
  kLogEnd,
  kLogAcknowledgement,
  kLogPageRequest,
  kLogPageReply,
  kAnnouncement,  // From a replica, without a request: pool/protocol/replica_protocol.h.
  // Between fsck and a replica: pool/protocol/replica_protocol.h.
  kScrubRequest,
  kScrubReply,
  kLogPage,       // Between servers.
  kBatchRefusal,  // From a replica to a host.
  kBusyResult,    // From level 1 on. See BackupRoute.
  // From level 1 on: pool/protocol/machine_protocol.h.
  kMachineRequest,
  kMachineReply,
  kGrowthRequest,  // From level 1 on: pool/protocol/replica_protocol.h.
  // From level 2 on: server/replication/messages.h.
  kLogStagingEnd,
  kLogCopyEnd,
  kLogProbe,
};

inline constexpr size_t kFrameHeaderSize = 5;  // The body size as 32 bits, then the type.
inline constexpr size_t kMaxHandshakeBodySize = 128;
// An operation takes at most 46 bytes besides its data.
inline constexpr size_t kMaxFrameBodySize = kMaxBatchBytes + 48 * kMaxBatchOperations;

struct Frame {
  FrameType type{};
  std::span<const std::byte> body;
  std::span<const std::byte> trailing_bytes{};  // Received after the frame.
  size_t compressed_size = 0;                   // Of the body, or 0 if it was not compressed.
};

// A type whose bytes can be sent as they are. poolfs runs only on little-endian CPUs.
template <typename T>
concept WireValue = std::has_unique_object_representations_v<T>;

inline constexpr size_t kMaxVarintSize = 9;
inline constexpr unsigned kVarintPayloadBits = 7;
inline constexpr uint64_t kVarintContinuation = 0x80;

// Builds one frame in `buffer`, replacing its content.
class FrameWriter {
 public:
  FrameWriter(ByteBuffer& buffer, FrameType type) : buffer_(buffer) {
    buffer_.assign(kFrameHeaderSize, static_cast<std::byte>(type));
  }

  void append_bytes(std::span<const std::byte> bytes);
  template <WireValue T>
  void append_value(const T& value) {
    append_bytes(std::as_bytes(std::span(&value, 1)));
  }
  void append_varint(uint64_t value);
  // The result is valid until the next append.
  std::span<std::byte> append_space(size_t size);
  void remove_space_from(const std::byte* position) { buffer_.resize(position - buffer_.data()); }
  // Returns the size of the frame.
  size_t finish_frame();

 private:
  ByteBuffer& buffer_;
};

// Fills the result of FrameWriter::append_space() without a check for each field. The caller
// reserves the maximum size, and then gives back the rest with FrameWriter::remove_space_from().
class FieldWriter {
 public:
  // Of any 64-bit value, although a reader accepts only kMaxVarintSize.
  static constexpr size_t kMaxWrittenVarintSize = 10;

  explicit FieldWriter(std::span<std::byte> space) : position_(space.data()) {}

  const std::byte* get_position() const { return position_; }
  void append_bytes(const void* bytes, size_t size) {
    position_ = std::copy_n(static_cast<const std::byte*>(bytes), size, position_);
  }
  template <WireValue T>
  void append_value(const T& value) {
    std::memcpy(std::exchange(position_, position_ + sizeof(T)), &value, sizeof(T));
  }
  void append_varint(uint64_t value) {
    for (; value >= kVarintContinuation; value >>= kVarintPayloadBits)
      *position_++ = static_cast<std::byte>(value | kVarintContinuation);
    *position_++ = static_cast<std::byte>(value);
  }

 private:
  std::byte* position_;
};

// Consumes a frame body. Every read past its end fails with EPROTO.
class FrameReader {
 public:
  explicit FrameReader(std::span<const std::byte> body) : remaining_(body) {}

  bool is_at_end() const { return remaining_.empty(); }
  Result<void> expect_end() const;
  Result<std::span<const std::byte>> read_bytes(uint64_t size) {
    if (size > remaining_.size()) [[unlikely]]
      return make_truncation_error(size);
    return std::exchange(remaining_, remaining_.subspan(size)).first(size);
  }
  std::span<const std::byte> read_remainder() { return std::exchange(remaining_, {}); }
  Result<uint64_t> read_varint() {
    uint64_t value = 0;
    for (size_t index = 0; index < std::min(remaining_.size(), kMaxVarintSize); ++index) {
      const auto byte = static_cast<uint64_t>(remaining_[index]);
      value |= (byte & ~kVarintContinuation) << (index * kVarintPayloadBits);
      if (byte >= kVarintContinuation) continue;
      remaining_ = remaining_.subspan(index + 1);
      return value;
    }
    return make_varint_error();
  }
  template <WireValue T>
  Result<T> read_value() {
    T value;
    std::memcpy(&value, TRY(read_bytes(sizeof(T))).data(), sizeof(T));
    return value;
  }

 private:
  [[gnu::cold]] tl::unexpected<Error> make_truncation_error(uint64_t size) const;
  [[gnu::cold]] tl::unexpected<Error> make_varint_error() const;

  std::span<const std::byte> remaining_;
};

Result<void> expect_frame_type(const Frame& frame, FrameType expected_type);
// Fails with EPROTO if the peer has sent more than `frame` and its `bulk_size` bytes of bulk data.
Result<void> check_trailing_size(const Frame& frame, size_t bulk_size = 0);

// Encodes a frame whose body is `message`, followed by `text`. A message that can have a text
// starts with its `message_size`.
template <WireValue T>
void encode_message(FrameType type, const T& message, ByteBuffer& buffer,
                    std::string_view text = {}) {
  FrameWriter writer(buffer, type);
  writer.append_value(message);
  writer.append_bytes(std::as_bytes(std::span(text)));
  writer.finish_frame();
}

template <WireValue T>
ByteBuffer make_frame(FrameType type, const T& message, std::string_view text = {}) {
  ByteBuffer buffer;
  encode_message(type, message, buffer, text);
  return buffer;
}

// Both forms skip the fields that a later level has appended to a structure. An earlier level may
// omit the fields after `min_size`, which then keep their default values.
template <WireValue T>
Result<T> decode_message(FrameType expected_type, const Frame& frame, std::string& text,
                         size_t min_size = sizeof(T)) {
  TRY(expect_frame_type(frame, expected_type));
  const auto size = TRY(FrameReader(frame.body).read_value<decltype(T::message_size)>());
  if (size < min_size)
    return make_error(EPROTO, "message_size is {}, but must be at least {}", size, min_size);
  FrameReader reader(frame.body);
  T message;
  std::memcpy(static_cast<void*>(&message), TRY(reader.read_bytes(size)).data(),
              std::min(size, sizeof(T)));
  message.message_size = sizeof(T);
  const std::span<const std::byte> bytes = reader.read_remainder();
  text.assign(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  return message;
}

template <WireValue T>
Result<T> decode_message(FrameType expected_type, const Frame& frame) {
  TRY(expect_frame_type(frame, expected_type));
  FrameReader reader(frame.body);
  const T message = TRY(reader.read_value<T>());
  if constexpr (!std::is_class_v<T>) TRY(reader.expect_end());
  return message;
}

// Compresses the body of the frame in `buffer`. A FrameAssembler restores it.
void compress_frame(ByteBuffer& buffer);

// Removes the first frame from `bytes`, if it is complete. Fails with EPROTO for a body over
// kMaxFrameBodySize.
Result<std::optional<Frame>> take_frame(std::span<const std::byte>& bytes);

// These two take a large buffer from a cache of the process, to which release_buffer() returns it.
void resize_buffer(ByteBuffer& buffer, size_t size);
void append_to_buffer(ByteBuffer& buffer, std::span<const std::byte> bytes);
// Empties `buffer`, and gives up its memory if a large frame made it grow.
void release_buffer(ByteBuffer& buffer);

// Assembles a frame from a byte stream. Its memory grows with the bytes that have arrived, not with
// the size that the header claims.
class FrameAssembler {
 public:
  // Returns the memory to receive into. Never empty.
  std::span<std::byte> get_free_space();
  // Accounts for `size` bytes stored there. Returns the frame once it is complete, valid until
  // discard_frame(). Fails with EPROTO for a body over `max_body_size`.
  Result<std::optional<Frame>> add_received_bytes(size_t size, size_t max_body_size);
  void discard_frame();

 private:
  ByteBuffer buffer_;
  ByteBuffer decompressed_body_;
  size_t received_size_ = 0;
  size_t frame_size_ = 0;  // 0 until the header has arrived.
};

}  // namespace poolfs
