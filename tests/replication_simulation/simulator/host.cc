#include "replication_simulation/simulator/host.h"

#include "pool/protocol/batch_codec.h"

namespace poolfs::replication_simulation {
namespace {

constexpr Duration kReplyTimeout = 5s;
constexpr Duration kBackupAnswerTimeout = 300ms;
constexpr Duration kMaxRetryDelay = 40ms;
constexpr uint64_t kRevocationPeriod = 16;

}  // namespace

Host::Host(Network& network, ServerMachines& machines, Workload& workload,
           const std::vector<std::string>& addresses, const HostOptions& options)
    : network_(network),
      workload_(workload),
      options_(options),
      index_(workload.epochs.size()),
      node_{fmt::format("host{}", index_)},
      locator_(network, machines, node_, addresses, [this] { drop_connection(); }) {
  workload.epochs.push_back(0);
}

void Host::set_state(State state, Duration timeout, Callback on_timeout) {
  state_ = state;
  timer_owner_ = std::make_shared<int>();
  network_.start_timer(node_, timer_owner_, timeout, std::move(on_timeout));
}

void Host::send_to_primary(std::span<const std::byte> request, State next_state) {
  socket_->send_all(request);
  set_state(next_state, kReplyTimeout, [this] { drop_connection(); });
}

void Host::schedule_call(bool follows_success) {
  const Duration max_delay = follows_success ? options_.max_idle_time : kMaxRetryDelay;
  set_state(State::kIdle, network_.choose_duration(max_delay),
            [this, follows_success] { handle_outcome(begin_call(follows_success)); });
}

void Host::drop_connection() {
  if (state_ >= State::kResult) network_.count_event("call has an unknown outcome");
  if (state_ == State::kBackupAnswers) locator_.record_backup_failure();
  socket_.reset();
  backup_socket_.reset();
  schedule_call(false);
}

// Any other error, such as ESTALE, would end a mount for good.
void Host::handle_outcome(const Result<void>& result) {
  if (result) return;
  if (result.error().code != ECONNRESET && result.error().code != kNotPrimary) {
    network_.record_check(make_error(EIO, "{}: {}", node_.name, describe_error(result.error())));
  }
  drop_connection();
}

Result<void> Host::begin_call(bool may_revoke) {
  Random& random = network_.get_random();
  locator_.begin_wait();
  revoked_group_.reset();
  const size_t victim_index = random.generate_below(workload_.epochs.size());
  if (may_revoke && !options_.is_read_only && victim_index != index_ &&
      random.is_one_in(kRevocationPeriod)) {
    // RemotePool::revoke_incarnation() opens a connection for this purpose.
    revoked_group_ = {victim_index + 1, workload_.epochs[victim_index]};
    socket_.reset();
  }
  if (socket_) return send_batch();
  if (locator_.get_primary() == nullptr) return {};
  socket_ = locator_.get_primary()->accept_connection(node_);
  socket_->set_handler([this] { handle_outcome(receive_from_primary()); });
  send_to_primary({}, State::kChallenge);
  return {};
}

Result<void> Host::send_batch() {
  Random& random = network_.get_random();
  const size_t register_index =
      options_.is_read_only ? 0 : random.generate_below(workload_.usable_count);
  if (register_index >= workload_.layout.register_count - workload_.layout.added_count)
    network_.count_event(kAddedRegisterEvent);
  std::optional<Word> expected;
  if (!options_.is_read_only && random.is_one_in(2)) {
    expected = random.is_one_in(8) ? Word{} : workload_.checker.get_latest_head(register_index);
  }
  call_ = workload_.checker.begin_call({get_incarnation(), workload_.epochs[index_]},
                                       register_index, expected);
  call_time_ = network_.get_time();
  batch_.emplace(workload_.layout, register_index, call_.expected, call_.desired);
  update_backup_socket();
  answer_count_ = 0;
  send_to_primary(TRY(batch_->encode_request(backup_socket_ ? &route_ : nullptr)), State::kResult);
  if (backup_socket_ && !batch_->is_write()) {
    backup_socket_->send_all(make_frame(FrameType::kBackupQuery, route_.log_id));
  }
  return {};
}

void Host::update_backup_socket() {
  if (route_.log_id != locator_.get_backup_log_id()) backup_socket_.reset();
  if (backup_socket_ || !options_.uses_backup || locator_.get_backup() == nullptr) return;
  route_ = {locator_.get_backup_log_id(), network_.generate_id()};
  backup_socket_ = locator_.get_backup()->accept_connection(node_, route_.subscriber_id);
  backup_socket_->set_handler([this] { handle_outcome(receive_from_backup()); });
}

Result<void> Host::receive_from_primary() {
  const std::optional<Frame> frame = TRY(socket_->receive_frame());
  if (!frame) return {};
  switch (state_) {
    case State::kChallenge:
      client_hello_ =
          make_client_hello({}, TRY(decode_challenge(*frame)),
                            {get_incarnation(), network_.generate_id(), welcomed_connection_id_},
                            history_.get_latest_point());
      send_to_primary(make_frame(FrameType::kClientHello, client_hello_), State::kServerHello);
      return {};
    case State::kServerHello:
      return handle_server_hello(*frame);
    case State::kResult:
      return handle_result(*frame);
    case State::kEmptyBatchResult:
      TRY(expect_frame_type(*frame, FrameType::kBatchResult));
      return complete_call();
    case State::kRevocationResult:
      TRY(expect_frame_type(*frame, FrameType::kRevokeResult));
      workload_.checker.complete_revocation(*revoked_group_);
      network_.count_event("revocation is confirmed");
      locator_.record_progress();
      schedule_call(false);
      return {};
    default:
      return make_error(EPROTO, "the primary has sent a frame without a request");
  }
}

Result<void> Host::handle_server_hello(const Frame& frame) {
  const ServerHello server_hello = TRY(verify_server_hello({}, client_hello_, frame));
  TRY(history_.accept_run(client_hello_.latest_point, server_hello.run_id,
                          server_hello.retained_position));
  welcomed_connection_id_ = client_hello_.identity.connection_id;
  if (std::exchange(run_id_, server_hello.run_id) != server_hello.run_id &&
      workload_.epochs[index_] == server_hello.epoch) {
    return make_error(EIO, "a new run has the previous run's epoch");
  }
  workload_.epochs[index_] = server_hello.epoch;
  if (!revoked_group_) return send_batch();
  send_to_primary(make_frame(FrameType::kRevoke, revoked_group_->first), State::kRevocationResult);
  return {};
}

Result<void> Host::handle_result(const Frame& frame) {
  if (frame.type == FrameType::kBatchRefusal) {
    const bool is_final = TRY(decode_message<BatchRefusal>(frame.type, frame)).is_final != 0;
    network_.count_event(is_final ? "batch is refused for good" : "batch is refused for a repair");
    workload_.checker.refuse_call(call_);
    backup_socket_.reset();
    locator_.record_progress();
    schedule_call(false);
    return {};
  }
  result_position_ = TRY(batch_->decode_result(frame));
  if (frame.type == FrameType::kBatchResult) {
    result_description_ = "result is confirmed by the primary";
    if (std::exchange(backup_socket_, nullptr)) locator_.record_backup_failure();
    return complete_call();
  }
  const bool is_clean = frame.type == FrameType::kCleanResult;
  result_description_ = is_clean             ? "clean read is confirmed by the backup"
                        : batch_->is_write() ? "write is confirmed by the backup"
                                             : "logged read is confirmed by the backup";
  required_answer_count_ = !is_clean && !batch_->is_write() ? 2 : 1;
  if (!backup_socket_) return confirm_through_primary();
  if (answer_count_ == required_answer_count_) return complete_call();
  set_state(State::kBackupAnswers, kBackupAnswerTimeout,
            [this] { handle_outcome(confirm_through_primary()); });
  return {};
}

Result<void> Host::receive_from_backup() {
  const Result<std::optional<Frame>> frame = backup_socket_->receive_frame();
  if (frame && !*frame) return {};
  if (!frame || TRY(decode_message<BackupAnswer>(FrameType::kBackupAnswer, **frame)) ==
                    BackupAnswer::kObsolete) {
    if (state_ == State::kBackupAnswers) return confirm_through_primary();
    backup_socket_.reset();
    locator_.record_backup_failure();
    return {};
  }
  const bool is_confirmed =
      ++answer_count_ == required_answer_count_ && state_ == State::kBackupAnswers;
  return is_confirmed ? complete_call() : Result<void>();
}

Result<void> Host::confirm_through_primary() {
  backup_socket_.reset();
  locator_.record_backup_failure();
  result_description_ = "result is confirmed by an empty batch";
  ByteBuffer request;
  TRY(encode_batch({}, request));
  send_to_primary(request, State::kEmptyBatchResult);
  return {};
}

Result<void> Host::complete_call() {
  if (!history_.record_reply({run_id_, result_position_})) return make_error(ECONNRESET);
  const Word observed = TRY(batch_->get_observed_head());
  if (network_.is_tracing()) {
    const bool has_written = batch_->is_write() && observed == call_.expected;
    const Word& head = has_written ? call_.desired : observed;
    network_.write_trace(
        node_.name, fmt::format("{} {}/{} in register {}: {}", has_written ? "wrote" : "found",
                                head.value, head.tag, call_.register_index, result_description_));
  }
  TRY(workload_.checker.complete_call(call_, observed, result_position_));
  network_.count_event(result_description_);
  last_success_time_ = call_time_;
  locator_.record_progress();
  schedule_call(true);
  return {};
}

}  // namespace poolfs::replication_simulation
