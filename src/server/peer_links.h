// A replica's outgoing connections. Each has a thread, so that a slow peer or name resolution
// delays no other.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "pool/remote/replicas/control_client.h"

namespace poolfs {

// All functions of a link require the mutex that was passed to its constructor, except destruction,
// which must not hold it. Callbacks run on the link's threads, and hold it.
class PeerLink {
 public:
  virtual ~PeerLink() = default;

  // Does not wait. No callback follows.
  void close_link();
  // If true, destruction does not wait for the network.
  bool is_finished() const { return is_finished_; }

 protected:
  explicit PeerLink(std::mutex& mutex) : mutex_(mutex) {}
  bool is_closed() const { return stop_source_.stop_requested(); }

  std::mutex& mutex_;
  std::condition_variable work_added_;
  std::stop_source stop_source_;
  bool is_finished_ = false;
};

// Sends requests one at a time, and reconnects as needed.
class RequestLink final : public PeerLink {
 public:
  using ReplyHandler = std::function<void(const Result<Frame>&)>;

  RequestLink(std::mutex& mutex, const std::string& address, const TokenKey& key,
              ReplyHandler handle_reply);

  // Drops the oldest request if too many are waiting.
  void add_request(ByteBuffer request);
  // The highest level that both ends support, or 0 unless the latest request was answered.
  uint32_t get_level() const { return level_; }
  // Has the link reconnect if its name now resolves to other addresses. That delays its requests,
  // and happens at most once in 2 s.
  void request_resolution() { needs_resolution_ = true; }

 private:
  void send_requests();
  // Must not hold the mutex.
  void close_outdated_socket();

  const std::string address_;
  ControlClient client_;
  const ReplyHandler handle_reply_;
  std::deque<ByteBuffer> requests_;
  uint32_t level_ = 0;
  bool needs_resolution_ = false;
  std::chrono::steady_clock::time_point resolution_time_ = std::chrono::steady_clock::now();
  std::jthread thread_;
};

// Sends one log, and receives its acknowledgements.
class LogLink final : public PeerLink {
 public:
  struct Callbacks {
    std::function<bool()> may_produce_bytes;
    std::function<bool()> produce_bytes;  // Returns false if it has nothing to append for now.
    std::function<Result<void>(const Frame&)> handle_frame;
    std::function<void()> handle_close;
    std::function<void()> prepare_bytes;  // Precedes produce_bytes(), and does not hold the mutex.
  };

  LogLink(std::mutex& mutex, const std::string& address, const TokenKey& key, Callbacks callbacks);

  // If this returns true, call wake_sender() or flush_and_unlock().
  [[nodiscard]] bool append_bytes(std::span<const std::byte> bytes);
  // Does not require the mutex.
  void wake_sender() { work_added_.notify_one(); }
  // Sends a few bytes on this thread, which saves the sender's wake-up. Does not wait for the peer.
  void flush_and_unlock(std::unique_lock<std::mutex>& lock);
  // A paced link sends a few bytes only after the peer has answered the previous ones.
  void set_paced(bool is_paced) { is_paced_ = is_paced; }

 private:
  bool has_due_bytes() const;
  // Takes `unsent_bytes_`, and sets `is_sending_`. The result is valid while that is set.
  std::span<const std::byte> begin_send();
  Result<void> send_log(const std::string& address, const TokenKey& key);
  Result<void> receive_frames(int socket);
  void report_close();

  const Callbacks callbacks_;
  ByteBuffer unsent_bytes_;
  ByteBuffer outgoing_bytes_;
  // One thread sends `outgoing_bytes_` without the mutex. `socket_` stays open meanwhile.
  bool is_sending_ = false;
  int socket_ = -1;
  bool is_paced_ = false;
  bool awaits_answer_ = false;  // The backup answers all bytes that it receives.
  std::jthread thread_;
};

}  // namespace poolfs
