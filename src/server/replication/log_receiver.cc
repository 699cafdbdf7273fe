#include "server/replication/log_receiver.h"

#include <malloc.h>

#include <array>

#include "common/bits.h"

namespace poolfs {

// The allocator would keep the memory of this many staged bytes.
constexpr uint64_t kMinTrimmedSize = uint64_t{16} << 20;

std::vector<Region> list_record_regions(std::span<const std::byte> bytes, uint64_t chunk_size) {
  std::vector<Region> regions;
  std::ignore = [&]() -> Result<void> {
    while (const std::optional<Frame> record = TRY(take_frame(bytes))) {
      FrameReader reader(record->body);
      if (record->type == FrameType::kLogChunk)
        regions.push_back(
            {PoolOffset{TRY(reader.read_value<uint64_t>()) * chunk_size}, chunk_size});
      if (record->type != FrameType::kLogEffects) continue;
      TRY(reader.read_value<EffectsHeader>());
      while (!reader.is_at_end()) {
        const auto [offset, size] = TRY(reader.read_value<EffectHeader>());
        TRY(reader.read_bytes(size));
        regions.push_back({offset, size});
      }
    }
    return {};
  }();
  return regions;
}

LogReceiver::LogReceiver(const ReplicaOptions& options, const ReplicaFile& file,
                         ContentChecksum& checksum, ReplicaEnvironment& environment,
                         const LogBegin& begin, bool is_staging)
    : begin_(begin),
      memory_(file.memory),
      chunks_(file, checksum, options.chunk_size, begin),
      checksum_(checksum),
      environment_(environment),
      is_staging_(is_staging),
      hash_count_(begin.copy_mode != CopyMode::kNone ? 0 : chunks_.get_chunk_count()),
      synchronized_bytes_(begin.copy_mode != CopyMode::kNone ? 0 : chunks_.get_size()) {}

Result<void> LogReceiver::apply_record(const Frame& record) {
  FrameReader reader(record.body);
  if (record.type == FrameType::kLogHashes) return compare_hashes(reader);
  if (record.type == FrameType::kLogPageRequest) return handle_page_request(record);
  if (record.type == FrameType::kLogProbe) {
    append_to_buffer(unsent_replies_, make_frame(record.type, std::array<char, kProbeSize>()));
    return {};
  }
  if (record.type == FrameType::kLogChunk) TRY(count_chunk(reader));
  if (!is_staging_) return store_record(record);
  staged_records_.emplace_back(record.type, ByteBuffer(record.body.begin(), record.body.end()));
  return {};
}

// A chunk whose hash was equal differs from the primary's only by the effects after that hash. The
// effects before the hash end with the bytes that it has already.
Result<void> LogReceiver::store_staged_records() {
  is_staging_ = false;
  for (; !staged_records_.empty(); staged_records_.pop_front()) {
    const auto& [type, body] = staged_records_.front();
    TRY(store_record({type, body}));
  }
  if (copied_bytes_ >= kMinTrimmedSize) malloc_trim(0);
  return {};
}

Result<void> LogReceiver::store_record(const Frame& record) {
  FrameReader reader(record.body);
  if (record.type == FrameType::kLogChunk) return apply_chunk(reader);
  if (record.type == FrameType::kLogPageReply || record.type == FrameType::kLogPage)
    return apply_page(record);
  TRY(expect_frame_type(record, FrameType::kLogEffects));
  return apply_effects(reader);
}

Result<void> LogReceiver::apply_effects(FrameReader& reader) {
  const uint64_t subscriber_id = TRY(reader.read_value<EffectsHeader>()).subscriber_id;
  std::vector<PoolOperation> operations;
  std::vector<Region> regions;
  PageIndexes pages;
  while (!reader.is_at_end()) {
    const auto [offset, size] = TRY(reader.read_value<EffectHeader>());
    // A killed process must not leave half a word.
    const bool is_word = size == sizeof(Word) && to_integer(offset) % sizeof(Word) == 0;
    operations.push_back(is_word ? PoolOperation::make_store(offset, TRY(reader.read_value<Word>()))
                                 : PoolOperation::make_write(offset, TRY(reader.read_bytes(size))));
    checksum_.append_boundary_pages(regions.emplace_back(Region{offset, size}), pages);
  }
  // A damaged page is changed too, and the primary's reply then replaces it.
  checksum_.remove_intact_pages(pages);
  checksum_.verify_pages(pages);
  {
    const ContentChecksum::Change change(checksum_, std::move(regions));
    TRY(memory_.execute(operations));
  }
  if (subscriber_id != 0) environment_.notify_subscriber(subscriber_id);
  return {};
}

std::vector<Region> LogReceiver::list_hashed_regions(uint64_t hash_count) const {
  std::vector<Region> regions;
  const uint64_t end_index = std::min(hash_count_ + hash_count, chunks_.get_chunk_count());
  for (uint64_t index = hash_count_; index < end_index; ++index) {
    if (!chunks_.is_hashed_by_sums(index)) regions.push_back(chunks_.get_region(index));
  }
  return regions;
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

Result<void> LogReceiver::count_chunk(FrameReader& reader) {
  const auto chunk_index = TRY(reader.read_value<uint64_t>());
  const std::span<const std::byte> bytes = reader.read_remainder();
  if (missing_chunks_.empty() || missing_chunks_.front() != chunk_index ||
      bytes.size() != chunks_.get_region(chunk_index).size) {
    return make_error(EPROTO, "chunk {} of {} bytes was not requested", chunk_index, bytes.size());
  }
  missing_chunks_.pop_front();
  synchronized_bytes_ += bytes.size();
  copied_bytes_ += bytes.size();
  return {};
}

Result<void> LogReceiver::apply_chunk(FrameReader& reader) {
  const auto chunk_index = TRY(reader.read_value<uint64_t>());
  const ContentChecksum::Change change(checksum_, {chunks_.get_region(chunk_index)});
  chunks_.write_chunk(chunk_index, reader.read_remainder());
  return {};
}

Result<void> LogReceiver::handle_page_request(const Frame& record) {
  const uint64_t page_index = TRY(decode_page_request(record, checksum_));
  checksum_.verify_page(page_index);
  // The primary may find the bytes intact although this replica's expected sum is of an older page.
  ByteBuffer frame;
  FrameWriter writer(frame, FrameType::kLogPageReply);
  writer.append_value(PageRecord{page_index, checksum_.get_page_sum(page_index)});
  writer.append_bytes(memory_.get_bytes(checksum_.get_page(page_index)));
  writer.finish_frame();
  append_to_buffer(unsent_replies_, frame);
  return {};
}

// The record describes the page at this position of the log.
Result<void> LogReceiver::apply_page(const Frame& record) {
  const auto [header, bytes] = TRY(decode_page(record, checksum_));
  if (record.type == FrameType::kLogPageReply)
    TRY(page_requests_.finish_request(header.page_index));
  checksum_.set_page_sum(header.page_index, header.expected_sum);
  if (!bytes.empty()) checksum_.repair_page(header.page_index, bytes);
  return {};
}

ByteBuffer LogReceiver::make_acknowledgement(uint64_t size) {
  applied_size_ += size;
  // Until then, the chunks of the copy replace damaged pages.
  while (is_copy_complete() && !is_staging_) {
    const std::optional<uint64_t> page_index = page_requests_.begin_request(true);
    if (!page_index) break;
    append_to_buffer(unsent_replies_, make_frame(FrameType::kLogPageRequest, *page_index));
  }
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
