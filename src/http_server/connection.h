#pragma once

#include <atomic>
#include <chrono>

#include "http_server/request_handler.h"

namespace poolfs::http {

// The HTTP/1.1 protocol on one socket. One thread at a time calls handle_events(), which never
// waits for the client. Any thread may call the const methods.
class Connection {
 public:
  using Clock = std::chrono::steady_clock;

  // In the order in which a new connection displaces them.
  enum class Phase : uint8_t { kUnadmitted, kIdle, kActive };

  // While `is_accepting` is false, each response closes the connection.
  Connection(FileDescriptor socket, TlsSession session, const HandlerFactory& make_handler,
             const std::atomic<bool>& is_accepting)
      : make_handler_(make_handler),
        is_accepting_(is_accepting),
        client_{Stream(std::move(socket), std::move(session))} {}

  // Proceeds until the socket would block. Fails once the connection has ended.
  Result<void> handle_events(uint32_t events);
  // True if each of the last kBusyWaitCount waits for the client took less than kBusyInterval.
  // Only the caller of handle_events() may call these two.
  bool is_busy() const { return short_wait_count_ >= kBusyWaitCount; }
  // Returns the argument for handle_events(), or 0 after kBusyInterval or a signal.
  uint32_t wait_for_events();

  int get_socket() const { return client_.stream.get_socket(); }
  Phase get_phase() const { return phase_.load(std::memory_order_relaxed); }
  Clock::time_point get_phase_time() const { return phase_time_.load(std::memory_order_relaxed); }
  // True if it has waited for its client for too long.
  bool has_timed_out(Clock::time_point now, Clock::duration idle_timeout) const;

 private:
  enum class State : uint8_t { kHead, kBody, kResponse, kDraining };

  static constexpr std::chrono::milliseconds kBusyInterval{100};
  // A connection for a single request has fewer waits.
  static constexpr uint64_t kBusyWaitCount = 8;

  // Each of these returns false if the socket would block.
  Result<bool> run_step();
  Result<bool> receive_input();
  Result<bool> receive_head();
  Result<bool> receive_body();
  Result<bool> send_output();
  Result<bool> send_response();

  void start_request();
  void start_response(Response response, bool should_close);
  bool refuse_request(const Error& error);
  void set_phase(Phase phase);

  const HandlerFactory& make_handler_;
  const std::atomic<bool>& is_accepting_;
  std::atomic<Phase> phase_ = Phase::kUnadmitted;
  std::atomic<Clock::time_point> phase_time_ = Clock::now();
  // Clock::time_point::max() during handle_events().
  std::atomic<Clock::time_point> wait_start_time_ = Clock::now();
  std::atomic<Clock::time_point> drain_deadline_ = Clock::time_point::max();

  uint64_t short_wait_count_ = 0;
  State state_ = State::kHead;
  Client client_;
  RequestParser parser_;
  std::unique_ptr<char[]> input_buffer_;  // Has kMaxHeadSize bytes. An idle connection has none.
  std::string_view input_;                // The received bytes that are not parsed yet.
  std::unique_ptr<RequestHandler> handler_;
  Response response_;
  // What remains to be sent, in this order. The rest of the body comes from `response_.source`.
  std::string output_head_;
  std::span<const char> output_body_;
  uint64_t unread_body_size_ = 0;
};

}  // namespace poolfs::http
