#include "replication_simulation/simulator/register_batch.h"

#include "pool/protocol/batch_codec.h"

namespace poolfs::replication_simulation {
namespace {

constexpr uint64_t kHeaderSize = 4096;
constexpr uint64_t kPageSize = 512;  // The chunk size of ClusterOptions.
enum WordIndex : size_t { kHead, kHeadCopy, kRaisedVersion, kPayload };

}  // namespace

PoolOffset RegisterLayout::get_offset(size_t register_index) const {
  const size_t initial_count = register_count - added_count;
  const uint64_t register_size = kPayload * sizeof(Word) + payload_size;
  return PoolOffset{added_count == 0 || register_index < initial_count
                        ? kHeaderSize + register_index * register_size
                        : get_file_size() + (register_index - initial_count) * register_size};
}

uint64_t RegisterLayout::get_file_size() const {
  const uint64_t size = kHeaderSize +
                        (register_count - added_count) * (kPayload * sizeof(Word) + payload_size) +
                        sizeof(Word);
  return added_count == 0 ? size : round_up(size + sizeof(Word), kPageSize);
}

uint64_t RegisterLayout::get_grown_size() const { return to_integer(get_offset(register_count)); }

RegisterBatch::RegisterBatch(const RegisterLayout& layout, size_t register_index,
                             const Word& expected, const Word& desired)
    : words_(kPayload + layout.payload_size / sizeof(Word), desired) {
  const auto get_address = [&](size_t word_index) {
    return layout.get_offset(register_index) + word_index * sizeof(Word);
  };
  const std::span words(words_);
  if (desired.value == 0) {
    const size_t loaded_count = words.size() / 2;
    operations_ = {PoolOperation::make_load(get_address(kHead), words.first(loaded_count)),
                   PoolOperation::make_read(get_address(loaded_count),
                                            std::as_writable_bytes(words.subspan(loaded_count)))};
  } else {
    const bool has_retag = desired.value % 2 != 0;
    operations_ = {
        PoolOperation::make_cas(get_address(kHead), expected, desired, true),
        PoolOperation::make_write(get_address(kPayload), std::as_bytes(words.subspan(kPayload))),
        PoolOperation::make_store(get_address(kHeadCopy),
                                  {desired.value, has_retag ? 0 : desired.tag}),
        PoolOperation::make_raise(get_address(kRaisedVersion), {.value = desired.value})};
    if (has_retag) {
      operations_.push_back(PoolOperation::make_retag(get_address(kHeadCopy), desired, 0));
    }
  }
}

Result<ByteBuffer> RegisterBatch::encode_request(const BackupRoute* route) const {
  ByteBuffer request;
  TRY(encode_batch(operations_, request, route));
  const size_t bulk_size = get_bulk_size(operations_, PoolOperation::Kind::kWrite);
  append_to_buffer(request, std::as_bytes(std::span(words_)).last(bulk_size));
  return request;
}

Result<uint64_t> RegisterBatch::decode_result(Frame frame) {
  frame.type = FrameType::kBatchResult;
  return decode_batch_result(frame, operations_);
}

Result<Word> RegisterBatch::get_observed_head() const {
  if (is_write()) return operations_.front().observed;
  const Word& head = words_[kHead];
  for (size_t index = 0; index < words_.size(); ++index) {
    if (words_[index] == (index == kRaisedVersion ? Word{.value = head.value} : head)) continue;
    return make_error(EIO, "word {} of a register with version {} is from another write", index,
                      head.value);
  }
  return head;
}

}  // namespace poolfs::replication_simulation
