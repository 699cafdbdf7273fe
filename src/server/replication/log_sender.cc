#include "server/replication/log_sender.h"

#include "common/bits.h"

namespace poolfs {
namespace {

// A batch waits for at most this many hashes.
constexpr uint64_t kHashesPerRecord = 8;
// Of chunks that are hashed, and not yet known to be equal or appended.
constexpr uint64_t kMaxPendingHashCount = 128;

}  // namespace

LogSender::LogSender(const ReplicaOptions& options, const ReplicaFile& file,
                     ContentChecksum& checksum, ReplicaEnvironment& environment,
                     std::unique_ptr<LogStream> stream, const LogBegin& begin,
                     uint64_t target_process_id)
    : options_(options),
      chunks_(file, options.chunk_size),
      checksum_(checksum),
      environment_(environment),
      stream_(std::move(stream)),
      begin_(begin),
      target_process_id_(target_process_id),
      required_hash_count_(begin.needs_copy != 0 ? chunks_.get_chunk_count() : 0) {
  append_record(FrameType::kLogBegin, get_bytes(begin));
}

bool LogSender::is_copy_complete() const {
  return acknowledged_.size != 0 && acknowledged_.hash_count == required_hash_count_ &&
         requested_chunks_.empty() && acknowledged_.chunk_count == appended_.chunk_count;
}

void LogSender::begin_record(FrameType type, size_t body_size) {
  stream_->append_bytes(get_bytes(static_cast<uint32_t>(body_size)));
  stream_->append_bytes(get_bytes(type));
  appended_.size += kFrameHeaderSize + body_size;
  unacknowledged_.push_back(appended_);
}

void LogSender::append_record(FrameType type, std::span<const std::byte> header,
                              std::span<const std::byte> payload) {
  begin_record(type, header.size() + payload.size());
  stream_->append_bytes(header);
  stream_->append_bytes(payload);
}

void LogSender::append_effects(std::span<const Effect> effects, const LogPoint& point,
                               uint64_t subscriber_id) {
  size_t body_size = sizeof(EffectsHeader);
  for (const Effect& effect : effects) body_size += sizeof(EffectHeader) + effect.bytes.size();
  appended_.point = point;
  begin_record(FrameType::kLogEffects, body_size);
  stream_->append_bytes(get_bytes(EffectsHeader{subscriber_id}));
  for (const Effect& effect : effects) {
    stream_->append_bytes(get_bytes(EffectHeader{effect.offset, effect.bytes.size()}));
    stream_->append_bytes(effect.bytes);
  }
}

void LogSender::append_heartbeat() {
  if (unacknowledged_.empty()) append_effects({}, appended_.point, 0);
}

void LogSender::append_ticket(const Ticket& ticket, uint32_t term) {
  appended_.ticket_id = ticket.id;
  append_record(FrameType::kLogTicket, get_bytes(TicketRecord{ticket.id, term}),
                std::as_bytes(std::span(ticket.arbiter_address)));
}

void LogSender::append_end(const LogEnd& end) { append_record(FrameType::kLogEnd, get_bytes(end)); }

// The target may have the only intact copy of a page that is damaged here.
void LogSender::append_chunk_or_repair_request() {
  const uint64_t chunk_index = requested_chunks_.front();
  const std::vector<Region> pages = checksum_.list_damaged_pages(chunks_.get_region(chunk_index));
  if (repair_state_ != RepairState::kFailed && !pages.empty()) {
    repair_state_ = RepairState::kRequested;
    return append_record(FrameType::kLogRepairRequest, get_bytes(chunk_index));
  }
  for (const Region& page : pages) checksum_.accept_page(page);
  repair_state_ = RepairState::kNone;
  requested_chunks_.pop_front();
  ++appended_.chunk_count;
  append_record(FrameType::kLogChunk, get_bytes(chunk_index), chunks_.get_chunk(chunk_index));
}

Result<void> LogSender::repair_chunk(std::span<const std::byte> target_bytes) {
  if (repair_state_ != RepairState::kRequested ||
      target_bytes.size() != chunks_.get_region(requested_chunks_.front()).size) {
    return make_error(EPROTO, "a repair reply of {} bytes was not requested", target_bytes.size());
  }
  const Region chunk = chunks_.get_region(requested_chunks_.front());
  const std::vector<Region> pages = checksum_.list_damaged_pages(chunk);
  size_t repaired_count = 0;
  for (const Region& page : pages) {
    const auto bytes =
        target_bytes.subspan(to_integer(page.offset) % options_.chunk_size, page.size);
    if (checksum_.repair_page(page, bytes)) ++repaired_count;
  }
  repair_state_ =
      checksum_.list_damaged_pages(chunk).empty() ? RepairState::kNone : RepairState::kFailed;
  environment_.report_event(
      fmt::format("has repaired {} of {} damaged pages in the chunk at offset {} from its peer{}",
                  repaired_count, pages.size(), to_integer(chunk.offset),
                  repaired_count == pages.size() ? "" : "; run `poolfs fsck --data` on the pool"));
  return {};
}

bool LogSender::continue_copy() {
  if (!requested_chunks_.empty() && repair_state_ != RepairState::kRequested &&
      appended_.chunk_count - acknowledged_.chunk_count < options_.max_sent_chunk_count) {
    append_chunk_or_repair_request();
    return true;
  }
  const uint64_t pending_count =
      appended_.hash_count - acknowledged_.hash_count + requested_chunks_.size();
  if (appended_.hash_count == required_hash_count_ || pending_count >= kMaxPendingHashCount) {
    return false;
  }
  std::vector<ChunkHash> hashes;
  while (hashes.size() < kHashesPerRecord && appended_.hash_count < required_hash_count_) {
    hashes.push_back(chunks_.compute_hash(appended_.hash_count++));
  }
  append_record(FrameType::kLogHashes, std::as_bytes(std::span(hashes)));
  return true;
}

Region LogSender::get_next_hashed_region() const {
  const uint64_t count = std::min(kHashesPerRecord, required_hash_count_ - appended_.hash_count);
  if (count == 0) return {};
  return {chunks_.get_region(appended_.hash_count).offset,
          (count - 1) * options_.chunk_size +
              chunks_.get_region(appended_.hash_count + count - 1).size};
}

Result<void> LogSender::handle_acknowledgement(const Frame& frame) {
  if (frame.type == FrameType::kLogRepairReply) return repair_chunk(frame.body);
  TRY(expect_frame_type(frame, FrameType::kLogAcknowledgement));
  FrameReader reader(frame.body);
  const uint64_t applied_size = TRY(reader.read_value<LogAcknowledgement>()).applied_size;
  while (!reader.is_at_end()) {
    const auto chunk_index = TRY(reader.read_value<uint64_t>());
    if (chunk_index >= appended_.hash_count) {
      return make_error(EPROTO, "chunk {} was requested before its hash was sent", chunk_index);
    }
    requested_chunks_.push_back(chunk_index);
  }
  while (!unacknowledged_.empty() && unacknowledged_.front().size <= applied_size) {
    acknowledged_ = unacknowledged_.front();
    unacknowledged_.pop_front();
  }
  silent_tick_count_ = unacknowledged_tick_count_ = 0;
  return {};
}

bool LogSender::handle_tick() {
  return ++silent_tick_count_ <= options_.timeout_tick_count &&
         ++unacknowledged_tick_count_ <= options_.get_long_timeout();
}

}  // namespace poolfs
