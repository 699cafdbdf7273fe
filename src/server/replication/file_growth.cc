// The steps of a Replica for `poolfs grow` (rule 26 of docs/operations/replication.md).
//
// Invariants:
// 1. The memory of a replica is at least as large as its size word says, and never shrinks.
// 2. The same holds for the target of each open log, and the size word of its primary.
// 3. Hosts access no byte beyond a size word, so the memory has only zeros there.
#include "pool/size_word.h"
#include "server/replication/replica.h"

namespace poolfs {

// The whole memory takes the place of a damaged word.
uint64_t Replica::load_required_size() const {
  const PoolMemory& memory = file_.memory;
  if (memory.get_size() == memory.get_initial_size())
    return std::max(memory.get_size(), file_.identity.file_size);
  const std::optional<uint64_t> size =
      decode_size_word(memory.load_word(file_.size_word_address).value_or(Word{}));
  // Zeros are also the word of a file that has never grown.
  if (size == 0 && !find_suspect_pages(Region{file_.size_word_address, sizeof(Word)}).empty())
    return memory.get_size();
  return std::clamp(size.value_or(UINT64_MAX), memory.get_initial_size(), memory.get_size());
}

uint64_t Replica::get_due_size() const {
  if (!has_file()) return 0;
  uint64_t size = requested_size_;
  for (const Peer& peer : peers_.get_peers()) {
    if (peer.status && peer.status->identity == file_.identity)
      size = std::max(size, peer.status->required_size);
  }
  return size > file_.memory.get_size() && size <= file_.memory.get_max_size() ? size : 0;
}

void Replica::record_growth_failure(int error_code) {
  requested_size_ = 0;
  growth_error_code_ = error_code;
}

Result<ByteBuffer> Replica::handle_growth_request(const Frame& frame) {
  const uint64_t size = TRY(decode_message<GrowthRequest>(frame.type, frame)).file_size;
  if (has_file() && (size > file_.memory.get_max_size() || size % sizeof(Word) != 0)) {
    growth_error_code_ = EFBIG;
  } else if (has_file()) {
    requested_size_ = std::max(requested_size_, size);
    TRY(raise_size_word(size));
  }
  ReplicaStatus status = get_status();
  status.growth_error_code = std::exchange(growth_error_code_, 0);
  return encode_status(status);
}

// Does nothing until this replica serves, and it and the targets of its logs have `size` bytes.
Result<void> Replica::raise_size_word(uint64_t size) {
  if (!run_ || tickets_.is_claiming() || run_->awaits_partner_ || !run_->history_.is_intact() ||
      size <= load_required_size() || size > file_.memory.get_size()) {
    return {};
  }
  for (const LogSender* log : {run_->backup_log_.get(), run_->join_log_.get()}) {
    if (log != nullptr && log->get_target_size() < size) return {};
  }
  const Region word{file_.size_word_address, sizeof(Word)};
  if (verify_region(word) || !ensure_run_stored()) return {};
  PoolOperation store = PoolOperation::make_store(word.offset, encode_size_word(size));
  const auto execute_store = [&] { return file_.memory.execute({&store, 1}).map([](size_t) {}); };
  if (!TRY(execute_batch({&store, 1}, {word}, {}, execute_store)).refusal)
    environment_.report_event(fmt::format("has grown to {} bytes", size));
  return {};
}

}  // namespace poolfs
