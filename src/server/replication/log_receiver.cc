#include "server/replication/log_receiver.h"

#include "common/bits.h"

namespace poolfs {

LogReceiver::LogReceiver(const ReplicaOptions& options, const ReplicaFile& file,
                         ContentChecksum& checksum, ReplicaEnvironment& environment,
                         bool needs_copy)
    : memory_(file.memory),
      chunks_(file, options.chunk_size),
      checksum_(checksum),
      environment_(environment),
      hash_count_(needs_copy ? 0 : chunks_.get_chunk_count()),
      synchronized_bytes_(needs_copy ? 0 : memory_.get_size()) {}

Result<void> LogReceiver::apply_record(const Frame& record) {
  FrameReader reader(record.body);
  if (record.type == FrameType::kLogHashes) return compare_hashes(reader);
  if (record.type == FrameType::kLogChunk) return apply_chunk(reader);
  if (record.type == FrameType::kLogRepairRequest) return handle_repair_request(reader);
  TRY(expect_frame_type(record, FrameType::kLogEffects));
  return apply_effects(reader);
}

Result<void> LogReceiver::apply_effects(FrameReader& reader) {
  const uint64_t subscriber_id = TRY(reader.read_value<EffectsHeader>()).subscriber_id;
  while (!reader.is_at_end()) {
    const auto [offset, size] = TRY(reader.read_value<EffectHeader>());
    // A killed process must not leave half a word.
    const bool is_word = size == sizeof(Word) && to_integer(offset) % sizeof(Word) == 0;
    auto operation = is_word ? PoolOperation::make_store(offset, TRY(reader.read_value<Word>()))
                             : PoolOperation::make_write(offset, TRY(reader.read_bytes(size)));
    const ContentChecksum::Change change(checksum_, {{offset, size}});
    TRY(memory_.execute({&operation, 1}));
  }
  if (subscriber_id != 0) environment_.notify_subscriber(subscriber_id);
  return {};
}

Result<void> LogReceiver::compare_hashes(FrameReader& reader) {
  for (; !reader.is_at_end(); ++hash_count_) {
    if (hash_count_ == chunks_.get_chunk_count()) {
      return make_error(EPROTO, "the log has more than {} hashes", hash_count_);
    }
    if (TRY(reader.read_value<ChunkHash>()) == chunks_.compute_hash(hash_count_)) {
      synchronized_bytes_ += chunks_.get_region(hash_count_).size;
    } else {
      missing_chunks_.push_back(hash_count_);
      unreported_chunks_.push_back(hash_count_);
    }
  }
  return {};
}

Result<void> LogReceiver::apply_chunk(FrameReader& reader) {
  const auto chunk_index = TRY(reader.read_value<uint64_t>());
  const std::span<const std::byte> bytes = reader.read_remainder();
  if (missing_chunks_.empty() || missing_chunks_.front() != chunk_index ||
      bytes.size() != chunks_.get_region(chunk_index).size) {
    return make_error(EPROTO, "chunk {} of {} bytes was not requested", chunk_index, bytes.size());
  }
  missing_chunks_.pop_front();
  const ContentChecksum::Change change(checksum_, {chunks_.get_region(chunk_index)});
  chunks_.write_chunk(chunk_index, bytes);
  synchronized_bytes_ += bytes.size();
  copied_bytes_ += bytes.size();
  return {};
}

Result<void> LogReceiver::handle_repair_request(FrameReader& reader) {
  const auto chunk_index = TRY(reader.read_value<uint64_t>());
  if (missing_chunks_.empty() || missing_chunks_.front() != chunk_index) {
    return make_error(EPROTO, "chunk {} of a repair request is not the next one", chunk_index);
  }
  ByteBuffer frame;
  FrameWriter writer(frame, FrameType::kLogRepairReply);
  writer.append_bytes(chunks_.get_chunk(chunk_index));
  writer.finish_frame();
  append_to_buffer(unsent_replies_, frame);
  return {};
}

ByteBuffer LogReceiver::make_acknowledgement(uint64_t size) {
  applied_size_ += size;
  ByteBuffer frame;
  FrameWriter writer(frame, FrameType::kLogAcknowledgement);
  writer.append_value(LogAcknowledgement{applied_size_});
  writer.append_bytes(std::as_bytes(std::span(unreported_chunks_)));
  writer.finish_frame();
  unreported_chunks_.clear();
  append_to_buffer(unsent_replies_, frame);
  return std::exchange(unsent_replies_, {});
}

}  // namespace poolfs
