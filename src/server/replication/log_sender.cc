#include "server/replication/log_sender.h"

#include <array>

#include "common/bits.h"

namespace poolfs {
namespace {

// A batch waits for at most this many hashes.
constexpr uint64_t kHashesPerRecord = 8;
// Of chunks that are hashed, and not yet known to be equal or appended.
constexpr uint64_t kMaxPendingHashCount = 128;
constexpr uint64_t kProbesPerLongTimeout = 4;

}  // namespace

LogSender::LogSender(const ReplicaOptions& options, const ReplicaFile& file,
                     ContentChecksum& checksum, std::unique_ptr<LogStream> stream,
                     const LogBegin& begin, const ReplicaStatusFields& target,
                     uint64_t max_staged_size)
    : options_(options),
      memory_(file.memory),
      chunks_(file, checksum, options.chunk_size, begin),
      checksum_(checksum),
      stream_(std::move(stream)),
      begin_(begin),
      target_process_id_(target.process_id),
      target_level_(target.highest_level),
      required_hash_count_(begin.copy_mode != CopyMode::kNone ? chunks_.get_chunk_count() : 0),
      remaining_staged_size_(max_staged_size),
      target_size_(target.get_allocated_size()) {
  if (target_level_ < kCopyEndLevel) {
    append_record(FrameType::kLogBegin, get_bytes(begin));
    return;
  }
  appended_.is_staged = max_staged_size != 0;
  append_record(FrameType::kLogBegin, get_bytes(begin),
                get_bytes(LogFlags{.is_staged = appended_.is_staged}));
  append_probe();
}

bool LogSender::is_copy_complete() const {
  return acknowledged_.size != 0 && acknowledged_.hash_count == required_hash_count_ &&
         !has_pending_chunks();
}

void LogSender::reserve_staged_size(uint64_t size) {
  if (!appended_.is_staged) return;
  if (size > remaining_staged_size_) return end_staging();
  remaining_staged_size_ -= size;
}

void LogSender::end_staging() {
  appended_.is_staged = false;
  begin_record(FrameType::kLogStagingEnd, 0);
}

void LogSender::release_records() {
  if (is_held()) stream_->append_bytes(*std::exchange(held_bytes_, {}));
}

void LogSender::append_bytes(std::span<const std::byte> bytes) {
  if (is_held()) return append_to_buffer(*held_bytes_, bytes);
  stream_->append_bytes(bytes);
}

void LogSender::begin_record(FrameType type, size_t body_size) {
  append_bytes(get_bytes(static_cast<uint32_t>(body_size)));
  append_bytes(get_bytes(type));
  appended_.size += kFrameHeaderSize + body_size;
  unacknowledged_.push_back(appended_);
}

void LogSender::append_record(FrameType type, std::span<const std::byte> header,
                              std::span<const std::byte> payload) {
  begin_record(type, header.size() + payload.size());
  append_bytes(header);
  append_bytes(payload);
}

void LogSender::append_effects(std::span<const Effect> effects, const LogPoint& point,
                               uint64_t subscriber_id) {
  size_t body_size = sizeof(EffectsHeader);
  for (const Effect& effect : effects) body_size += sizeof(EffectHeader) + effect.bytes.size();
  reserve_staged_size(body_size);
  appended_.point = point;
  begin_record(FrameType::kLogEffects, body_size);
  append_bytes(get_bytes(EffectsHeader{subscriber_id}));
  for (const Effect& effect : effects) {
    append_bytes(get_bytes(EffectHeader{effect.offset, effect.bytes.size()}));
    append_bytes(effect.bytes);
  }
}

void LogSender::append_heartbeat() {
  if (unacknowledged_.empty()) append_effects({}, appended_.point, 0);
}

// Heartbeats and statuses also pass a link that drops large packets. Behind a probe that does not
// pass, no acknowledgement arrives, and the log times out.
void LogSender::append_probe() {
  static constexpr std::array<std::byte, kProbeSize> kPadding{};
  if (target_level_ >= kCopyEndLevel) append_record(FrameType::kLogProbe, kPadding);
}

// The copy has given the target the damaged bytes, which it must not take for intact.
void LogSender::append_marks() {
  for (const auto& [page_index, mark_id] : checksum_.get_marks()) {
    append_record(FrameType::kLogPage,
                  get_bytes(PageRecord{page_index, checksum_.get_page_sum(page_index)}));
  }
}

void LogSender::append_due_copy_end(uint32_t term) {
  if (target_level_ < kCopyEndLevel || appended_.has_copy_end || !is_copy_complete()) return;
  append_marks();
  appended_.is_staged = false;
  appended_.has_copy_end = true;
  append_record(FrameType::kLogCopyEnd, get_bytes(LogCopyEnd{term}));
}

void LogSender::append_ticket(const Ticket& ticket, uint32_t term) {
  if (begin_.copy_mode != CopyMode::kNone && !has_appended_ticket()) append_marks();
  appended_.ticket_id = ticket.id;
  append_record(FrameType::kLogTicket, get_bytes(TicketRecord{.id = ticket.id, .term = term}),
                std::as_bytes(std::span(ticket.arbiter_address)));
}

void LogSender::append_end(const LogEnd& end) { append_record(FrameType::kLogEnd, get_bytes(end)); }

void LogSender::append_page_requests() {
  while (const auto page_index = page_requests_.begin_request(has_appended_ticket())) {
    append_record(FrameType::kLogPageRequest, get_bytes(*page_index));
  }
}

void LogSender::append_page(FrameType type, uint64_t page_index) {
  const Region page = checksum_.verify_page(page_index) ? checksum_.get_page(page_index) : Region();
  append_record(type, get_bytes(PageRecord{page_index, checksum_.get_page_sum(page_index)}),
                memory_.get_bytes(page));
}

// No batch has changed the page since the request, unless that has ended its mark.
Result<std::optional<uint64_t>> LogSender::handle_page_reply(const Frame& frame) {
  const auto [header, bytes] = TRY(decode_page(frame, checksum_));
  const auto request = TRY(page_requests_.finish_request(header.page_index));
  if (bytes.empty() || !checksum_.find_marked_page(request.mark_id)) return std::nullopt;
  // The expected sum may be damaged itself, or stem from a change of the damaged page as a backup.
  if (request.is_peer_current &&
      checksum_.compute_page_sum(header.page_index, bytes) == header.expected_sum) {
    checksum_.set_page_sum(header.page_index, header.expected_sum);
  }
  if (!checksum_.repair_page(header.page_index, bytes)) return std::nullopt;
  return header.page_index;
}

// The target may have the only intact copy of a page that is damaged here.
bool LogSender::append_chunk(const std::function<bool(uint64_t mark_id)>& is_mark_final) {
  const uint64_t chunk_index = requested_chunks_.front();
  // The next acknowledgement, at the latest that of a heartbeat, causes another call.
  if (!chunks_.prefetch_chunk(chunk_index)) return false;
  PageIndexes pages;
  checksum_.append_pages(chunks_.get_region(chunk_index), pages);
  const auto awaits_repair = [&](uint64_t page_index) {
    const auto mark = checksum_.get_marks().find(page_index);
    return mark != checksum_.get_marks().end() && !is_mark_final(mark->second);
  };
  if (std::ranges::none_of(pages, awaits_repair)) checksum_.verify_pages(pages);
  if (std::ranges::any_of(pages, awaits_repair)) return false;
  requested_chunks_.pop_front();
  reserve_staged_size(chunks_.get_region(chunk_index).size);
  ++appended_.chunk_count;
  append_record(FrameType::kLogChunk, get_bytes(chunk_index), chunks_.get_chunk(chunk_index));
  return true;
}

bool LogSender::continue_copy(const std::function<bool(uint64_t mark_id)>& is_mark_final) {
  if (!requested_chunks_.empty() && !are_chunks_withheld() &&
      appended_.chunk_count - acknowledged_.chunk_count < options_.max_sent_chunk_count &&
      append_chunk(is_mark_final)) {
    return true;
  }
  const uint64_t pending_count = appended_.hash_count - acknowledged_.hash_count +
                                 (are_chunks_withheld() ? 0 : requested_chunks_.size());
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
  if (count == 0 || chunks_.is_hashed_by_sums(appended_.hash_count)) return {};
  return {chunks_.get_region(appended_.hash_count).offset,
          (count - 1) * options_.chunk_size +
              chunks_.get_region(appended_.hash_count + count - 1).size};
}

Result<void> LogSender::handle_acknowledgement(const Frame& frame) {
  if (frame.type == FrameType::kLogPageRequest) {
    append_page(FrameType::kLogPageReply, TRY(decode_page_request(frame, checksum_)));
    return {};
  }
  if (frame.type == FrameType::kLogProbe) return {};
  TRY(expect_frame_type(frame, FrameType::kLogAcknowledgement));
  FrameReader reader(frame.body);
  const uint64_t applied_size = TRY(reader.read_value<LogAcknowledgement>()).applied_size;
  while (!reader.is_at_end()) {
    const auto chunk_index = TRY(reader.read_value<uint64_t>());
    if (chunk_index >= appended_.hash_count) {
      return make_error(EPROTO, "chunk {} was requested before its hash was sent", chunk_index);
    }
    requested_chunks_.push_back(chunk_index);
    chunks_.prefetch_chunk(chunk_index);
  }
  if (appended_.is_staged &&
      requested_chunks_.size() * options_.chunk_size > remaining_staged_size_)
    end_staging();
  while (!unacknowledged_.empty() && unacknowledged_.front().size <= applied_size) {
    acknowledged_ = unacknowledged_.front();
    unacknowledged_.pop_front();
  }
  load_.record_round_trip(appended_.batch_count - acknowledged_.batch_count);
  silent_tick_count_ = unacknowledged_tick_count_ = 0;
  return {};
}

bool LogSender::handle_tick() {
  if (is_held()) return true;
  if (++tick_count_ % (options_.get_long_timeout() / kProbesPerLongTimeout) == 0) append_probe();
  if (has_pending_chunks() && !are_chunks_withheld()) ++transfer_tick_count_;
  load_.handle_tick();
  stream_->set_busy(load_.is_busy());
  return ++silent_tick_count_ <= options_.timeout_tick_count &&
         ++unacknowledged_tick_count_ <= options_.get_long_timeout();
}

}  // namespace poolfs
