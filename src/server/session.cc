#include "server/session.h"

#include <spdlog/spdlog.h>

#include "pool/batch_codec.h"

namespace poolfs {

bool ServerContext::is_pool_intact() {
  if (history.is_intact() && (!use_mark || use_mark->is_intact())) return true;
  if (!is_overwrite_logged.exchange(true)) {
    spdlog::error(
        "the pool was overwritten with an older copy or another pool while it was served; every "
        "client is refused from now on; restart the server, and mount the pool again");
  }
  return false;
}

Session::Session(ServerContext& context, std::function<void()> on_close, Result<void> admission)
    : context_(context), admission_(std::move(admission)), gate_(std::move(on_close)) {
  encode_message(FrameType::kChallenge, challenge_, output_);
  ++context_.statistics.connection_count;
}

Session::~Session() {
  if (identity_) context_.registry.remove_session(*identity_, gate_);
  --context_.statistics.connection_count;
}

Result<void> Session::handle_received_bytes(size_t size) {
  const size_t max_body_size = is_authenticated() ? kMaxFrameBodySize : kMaxHandshakeBodySize;
  const std::optional<Frame> frame = TRY(assembler_.add_received_bytes(size, max_body_size));
  if (!frame) return {};
  TRY(handle_frame(*frame));
  context_.statistics.received_bytes += kFrameHeaderSize + frame->body.size();
  context_.statistics.sent_bytes += output_.size();
  assembler_.discard_frame();
  return {};
}

void Session::consume_output(size_t size) {
  sent_size_ += size;
  if (sent_size_ < output_.size()) return;
  sent_size_ = 0;
  release_buffer(output_);
}

Result<void> Session::handle_frame(const Frame& frame) {
  if (!is_authenticated()) return handle_hello(frame);
  return frame.type == FrameType::kRevoke ? handle_revoke(frame) : handle_batch(frame);
}

tl::unexpected<Error> Session::refuse_hello(RefusalCause cause, const Error& error) {
  encode_message(FrameType::kRefusal, cause, output_);
  return tl::make_unexpected(error);
}

Result<void> Session::handle_hello(const Frame& frame) {
  const Result<Hello> hello = verify_hello(context_.key, challenge_, frame);
  if (!hello && hello.error().code == EACCES) {
    return refuse_hello(RefusalCause::kWrongToken, hello.error());
  }
  const ConnectionIdentity identity = TRY(hello).identity;
  if (!admission_) return refuse_hello(RefusalCause::kWrongUser, admission_.error());
  if (!context_.is_pool_intact()) {
    return refuse_hello(RefusalCause::kPoolOverwritten, {ECANCELED, {}});
  }
  const uint64_t epoch = TRY(context_.registry.add_session(identity, gate_));
  identity_ = identity;
  const Welcome welcome{
      .pool_size = context_.memory.get_size(),
      .run_id = context_.history.get_run_id(),
      .retained_position = TRY(context_.history.find_last_position(hello->latest_point.run_id)),
      .epoch = epoch};
  if (welcome.retained_position < hello->latest_point.position) {
    spdlog::warn(
        "incarnation {:016x} has seen batch {}, which this pool lacks: the pool is an older copy "
        "or was replaced, and that host must mount it again",
        identity.incarnation, hello->latest_point.position);
  }
  encode_message(FrameType::kWelcome, sign_welcome(context_.key, *hello, welcome), output_);
  return {};
}

Result<void> Session::handle_batch(const Frame& frame) {
  // A decoded batch can take 640 KiB, too much to keep for each connection.
  thread_local std::vector<PoolOperation> batch;
  const auto start_time = std::chrono::steady_clock::now();
  TRY(decode_batch(frame, context_.memory.get_size(), batch));
  if (!context_.is_pool_intact()) return make_error(ECANCELED);
  const Result<void> result = gate_.run_if_open([&]() -> Result<void> {
    TRY(execute_decoded_batch(context_.memory, batch, output_));
    set_result_position(output_, TRY(context_.history.advance_position()));
    return {};
  });
  // The output is sent even after an error.
  if (!result) output_.clear();
  TRY(result);
  context_.statistics.batch_latencies.record_latency(0,
                                                     std::chrono::steady_clock::now() - start_time);
  ++context_.statistics.batch_count;
  context_.statistics.operation_count += batch.size();
  return {};
}

Result<void> Session::handle_revoke(const Frame& frame) {
  const auto incarnation = TRY(decode_message<uint64_t>(FrameType::kRevoke, frame));
  if (incarnation == 0) return make_error(EPROTO, "incarnation 0 cannot be revoked");
  const size_t closed_count = context_.registry.revoke_incarnation(incarnation);
  ++context_.statistics.revocation_count;
  spdlog::info("revoked incarnation {:016x}, which had {} connections", incarnation, closed_count);
  FrameWriter(output_, FrameType::kRevokeResult).finish_frame();
  return {};
}

}  // namespace poolfs
