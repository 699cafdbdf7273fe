#include "http_server/connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>

#include <cstring>

namespace poolfs::http {
namespace {

// For how long input is discarded after the last response, since a reset could overtake that.
constexpr std::chrono::seconds kDrainTimeout{5};

std::span<const char> convert_bytes(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// A socket becomes writable only once a third of its buffer is free, so a slow download has traffic
// without events. A stopped reader gets no data, and an unreachable one acknowledges nothing.
bool has_delivered_data(int socket, Connection::Clock::duration interval) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  return getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         std::chrono::milliseconds(std::max(info.tcpi_last_data_sent, info.tcpi_last_ack_recv)) <
             interval;
}

}  // namespace

Result<void> Connection::handle_events(uint32_t events) {
  const Clock::duration wait_duration =
      Clock::now() - wait_start_time_.exchange(Clock::time_point::max(), std::memory_order_relaxed);
  short_wait_count_ = wait_duration < kBusyInterval ? short_wait_count_ + 1 : 0;
  client_.stream.record_events(events);
  while (TRY(run_step())) {
  }
  if (input_.empty()) {
    input_ = {};
    input_buffer_.reset();
  }
  wait_start_time_.store(Clock::now(), std::memory_order_relaxed);
  return {};
}

uint32_t Connection::wait_for_events() {
  static_assert(POLLIN == EPOLLIN && POLLRDHUP == EPOLLRDHUP && POLLHUP == EPOLLHUP &&
                POLLERR == EPOLLERR);
  pollfd request{get_socket(), POLLIN | POLLRDHUP, 0};
  if (client_.stream.is_output_blocked()) request.events = POLLOUT;
  if (poll(&request, 1, kBusyInterval.count()) > 0) return request.revents;
  short_wait_count_ = 0;
  return 0;
}

bool Connection::has_timed_out(Clock::time_point now, Clock::duration idle_timeout) const {
  return drain_deadline_.load() <= now ||
         (wait_start_time_.load(std::memory_order_relaxed) <= now - idle_timeout &&
          !has_delivered_data(get_socket(), idle_timeout));
}

Result<bool> Connection::run_step() {
  switch (state_) {
    case State::kHead:
      return receive_head();
    case State::kBody:
      // The output is "100 Continue".
      return TRY(send_output()) ? receive_body() : false;
    case State::kResponse:
      return send_response();
    case State::kDraining:
      break;
  }
  if (Clock::now() >= drain_deadline_.load()) return make_error(ETIMEDOUT);
  input_ = {};
  return receive_input();
}

Result<bool> Connection::receive_input() {
  if (!input_buffer_) input_buffer_ = std::make_unique_for_overwrite<char[]>(kMaxHeadSize);
  const std::span buffer(input_buffer_.get(), kMaxHeadSize);
  if (!input_.empty()) std::memmove(buffer.data(), input_.data(), input_.size());
  const size_t size = TRY(client_.stream.receive_bytes(buffer.subspan(input_.size())));
  input_ = {buffer.data(), input_.size() + size};
  return size > 0;
}

Result<bool> Connection::receive_head() {
  const Result<bool> is_complete = parser_.parse_head(input_);
  if (!is_complete) return refuse_request(is_complete.error());
  if (!*is_complete) return receive_input();
  start_request();
  return true;
}

void Connection::start_request() {
  const RequestHead& head = parser_.get_head();
  state_ = State::kBody;
  client_.sent_body_size = 0;
  handler_ = make_handler_(head, client_);
  if (handler_->is_admitted()) set_phase(Phase::kActive);
  if (head.is_http_1_0 ||
      !equals_ignoring_case(head.find_header("Expect").value_or(""), "100-continue")) {
    return;
  }
  if (!handler_->needs_body()) return start_response(handler_->make_response(), true);
  output_head_ = "HTTP/1.1 100 Continue\r\n\r\n";
}

Result<bool> Connection::receive_body() {
  if (parser_.is_request_complete()) {
    start_response(handler_->make_response(), !parser_.get_head().allows_keep_alive);
    return true;
  }
  std::string_view direct_input;
  if (input_.empty()) {
    std::span<std::byte> buffer = handler_->get_body_buffer();
    buffer = buffer.first(std::min<uint64_t>(buffer.size(), parser_.get_pending_content_size()));
    // A short part is cheaper to copy than to receive apart from what follows it.
    if (buffer.size() < kMaxHeadSize) return receive_input();
    char* const data = reinterpret_cast<char*>(buffer.data());
    direct_input = {data, TRY(client_.stream.receive_bytes({data, buffer.size()}))};
    if (direct_input.empty()) return false;
  }
  std::string_view& input = input_.empty() ? direct_input : input_;
  const size_t input_size = input.size();
  const Result<std::string_view> content = parser_.parse_body(input);
  if (!content) return refuse_request(content.error());
  if (!content->empty()) handler_->receive_data(std::as_bytes(std::span(*content)));
  if (input.size() < input_size) return true;
  if (input_size < kMaxHeadSize) return receive_input();
  return refuse_request(
      make_error(EBADMSG, "a chunk's header or the trailer exceeds {} bytes", kMaxHeadSize)
          .value());
}

bool Connection::refuse_request(const Error& error) {
  handler_.reset();
  start_response(
      make_text_response(error.code == EMSGSIZE ? status::kHeadTooLarge : status::kBadRequest,
                         error.message + '\n'),
      /*should_close=*/true);
  return true;
}

void Connection::start_response(Response response, bool should_close) {
  const RequestHead& head = parser_.get_head();
  state_ = State::kResponse;
  response_ = std::move(response);
  // Refusals cost least if few threads send all of them.
  if (response_.status == status::kServiceUnavailable) short_wait_count_ = 0;
  response_.should_close |= should_close || !is_accepting_;
  if (response_.should_close || head.is_http_1_0)
    response_.add_header("Connection", response_.should_close ? "close" : "Keep-Alive");
  response_.format_head(output_head_);
  // Without a handler, `head` may be invalid.
  if (!response_.has_body() || (handler_ && head.method == "HEAD")) return;
  output_body_ = response_.source ? convert_bytes(response_.source->get_first_part())
                                  : std::span<const char>(response_.text);
  unread_body_size_ = response_.size - output_body_.size();
}

Result<bool> Connection::send_output() {
  while (!output_head_.empty() || !output_body_.empty()) {
    const size_t size = TRY(client_.stream.send_bytes(output_head_, output_body_));
    if (size == 0) return false;
    const size_t head_size = std::min(size, output_head_.size());
    output_head_.erase(0, head_size);
    output_body_ = output_body_.subspan(size - head_size);
    client_.sent_body_size += size - head_size;
  }
  return true;
}

Result<bool> Connection::send_response() {
  if (!TRY(send_output())) return false;
  if (unread_body_size_ > 0) {
    output_body_ = convert_bytes(TRY(response_.source->read_next_part()));
    unread_body_size_ -= output_body_.size();
    return true;
  }
  const bool should_close = std::exchange(response_, {}).should_close;
  handler_.reset();
  if (get_phase() == Phase::kActive) set_phase(Phase::kIdle);
  state_ = should_close ? State::kDraining : State::kHead;
  if (should_close) {
    client_.stream.end_output();
    drain_deadline_ = Clock::now() + kDrainTimeout;
  }
  return true;
}

void Connection::set_phase(Phase phase) {
  phase_time_.store(Clock::now(), std::memory_order_relaxed);
  phase_.store(phase, std::memory_order_relaxed);
}

}  // namespace poolfs::http
