#include "server/session/control_session.h"

#include "server/durable/image_scrub.h"

namespace poolfs {
namespace {

struct RecordPrefix {
  size_t size = 0;
  uint64_t hash_count = 0;
};

// Ends after the first record on which the reads for later ones depend, so that at most one
// record's hashes wait for the disk.
RecordPrefix measure_prefix(std::span<const std::byte> records) {
  for (std::span<const std::byte> remainder = records;;) {
    const std::optional<Frame> record = take_frame(remainder).value_or(std::nullopt);
    if (!record) return {records.size()};
    const size_t size = records.size() - remainder.size();
    if (record->type == FrameType::kLogBegin) return {size};
    if (record->type == FrameType::kLogHashes)
      return {size, record->body.size() / sizeof(ChunkHash)};
  }
}

}  // namespace

ControlSession::ControlSession(ServerProcess& process, ReplicaDriver* replica,
                               uint64_t connection_id, const Waker& waker, const DiskContext& disk)
    : process_(process),
      replica_(replica),
      disk_gate_(disk.log != nullptr ? std::make_unique<DiskGate>(disk, waker) : nullptr),
      add_due_answer_([this, waker] {
        if (disk_gate_) due_answer_position_ = disk_gate_->get_log().get_appended_position();
        ++due_answer_count_;
        waker();
      }),
      add_due_address_([this, waker](const std::string& address) {
        std::unique_lock lock(announcement_mutex_);
        due_addresses_.insert(address);
        lock.unlock();
        waker();
      }) {
  if (replica_ != nullptr) replica_->add_subscriber(connection_id, add_due_answer_);
}

ControlSession::~ControlSession() {
  if (replica_ == nullptr) return;
  replica_->remove_waker(add_due_answer_);
  replica_->remove_address_handler(add_due_address_);
  if (log_id_ != 0) replica_->handle_closed_log(log_id_);
}

Result<void> ControlSession::receive_frames(ByteStream& stream, ByteBuffer& output) {
  std::span<const std::byte>& bytes =
      input_.add_received_bytes(TRY(stream.receive_bytes(input_.get_free_space())));
  while (log_id_ == 0 && deferred_size_ == 0) {
    std::span<const std::byte> remainder = bytes;
    const std::optional<Frame> frame = TRY(take_frame(remainder));
    if (!frame) return {};
    if (frame->type == FrameType::kLogBegin && replica_ != nullptr) break;
    const bool reads_disk = frame->type == FrameType::kScrubRequest && replica_ != nullptr &&
                            disk_gate_ && disk_gate_->has_loader();
    const std::optional<ByteBuffer> reply =
        reads_disk ? TRY(continue_scrub(*frame)) : TRY(handle_request(*frame));
    if (!reply) return {};
    append_to_buffer(output, *reply);
    bytes = remainder;
  }
  if (disk_gate_) return receive_durable_log(bytes, output);
  append_to_buffer(output, TRY(replica_->receive_log(log_id_, bytes)));
  return {};
}

Result<std::optional<ByteBuffer>> ControlSession::continue_scrub(const Frame& request) {
  if (!scrub_)
    scrub_ =
        std::make_shared<PendingScrub>(PendingScrub{TRY(replica_->get_scrub_segment(request))});
  for (; scrub_->part_index < count_scrubbed_parts(scrub_->segment); ++scrub_->part_index) {
    const auto read_part = [scrub = scrub_](const DiskContext& disk) {
      read_scrubbed_part(disk, scrub->segment, scrub->part_index, scrub->image_pages);
    };
    if (!TRY(disk_gate_->run_task(read_part))) return std::nullopt;
  }
  return TRY(replica_->handle_scrub_request(request, std::exchange(scrub_, nullptr)->image_pages));
}

// Records continue to arrive while earlier ones wait for their pages or for their flush.
Result<void> ControlSession::receive_durable_log(std::span<const std::byte>& bytes,
                                                 ByteBuffer& output) {
  for (bool has_more_bytes = !bytes.empty(); has_more_bytes;) {
    if (deferred_size_ == 0)
      deferred_size_ = disk_gate_->has_loader() ? measure_prefix(bytes).size : bytes.size();
    std::span<const std::byte> records = bytes.first(deferred_size_);
    const auto list_regions = [&] {
      const uint64_t hash_count = measure_prefix(records).hash_count;
      return AccessedRegions{
          .read_regions =
              hash_count != 0 ? replica_->list_hashed_regions(hash_count) : std::vector<Region>(),
          .written_regions = list_record_regions(records, replica_->get_chunk_size())};
    };
    if (!TRY(disk_gate_->prepare_access(true, list_regions))) break;
    has_more_bytes = bytes.size() > deferred_size_;
    ByteBuffer acknowledgement = TRY(replica_->receive_log(log_id_, records));
    bytes = bytes.subspan(std::exchange(deferred_size_, 0) - records.size());
    held_output_.emplace_back(disk_gate_->get_log().get_appended_position(),
                              std::move(acknowledgement));
  }
  release_held_output(output);
  return disk_gate_->get_log().get_failure();
}

void ControlSession::release_held_output(ByteBuffer& output) {
  while (!held_output_.empty() && disk_gate_->is_durable(held_output_.front().first) == true) {
    append_to_buffer(output, held_output_.front().second);
    held_output_.pop_front();
  }
}

void ControlSession::append_due_answers(ByteBuffer& output) {
  for (uint64_t count = due_answer_count_.exchange(0); count != 0; --count) {
    append_to_buffer(
        disk_gate_ ? held_output_.emplace_back(due_answer_position_.load(), ByteBuffer()).second
                   : output,
        make_frame(FrameType::kBackupAnswer, BackupAnswer::kApplied));
  }
  release_held_output(output);
  const std::scoped_lock lock(announcement_mutex_);
  for (const std::string& address : std::exchange(due_addresses_, {})) {
    ByteBuffer frame;
    FrameWriter writer(frame, FrameType::kAnnouncement);
    writer.append_bytes(std::as_bytes(std::span(address)));
    writer.finish_frame();
    append_to_buffer(output, frame);
  }
}

Result<ByteBuffer> ControlSession::handle_request(const Frame& request) {
  if (request.type == FrameType::kArbiterRequest) {
    const std::scoped_lock lock(process_.arbiter_mutex);
    return process_.arbiter.handle_request(request);
  }
  if (request.type == FrameType::kMachineRequest) {
    if (process_.handle_machine_request) return process_.handle_machine_request(request);
    return make_frame(FrameType::kRefusal, RefusalCause::kNotPrimary);
  }
  if (replica_ != nullptr) {
    if (request.type == FrameType::kStatusRequest) replica_->add_address_handler(add_due_address_);
    return replica_->handle_request(request, &poll_connection_);
  }
  TRY(expect_frame_type(request, FrameType::kStatusRequest));
  return encode_status({{.process_id = process_.arbiter.get_run_id(),
                         .role = ReplicaRole::kUnreplicated,
                         .is_durable = disk_gate_ != nullptr}});
}

}  // namespace poolfs
