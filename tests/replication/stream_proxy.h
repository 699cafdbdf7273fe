#pragma once

#include <atomic>
#include <thread>

#include "common/net/socket_address.h"

namespace poolfs::test {

// Forwards TCP connections on loopback, and can hold their bytes as a partition does.
class StreamProxy {
 public:
  explicit StreamProxy(std::string server_address, bool admits_this_process = true);

  const std::string& get_address() const { return address_; }
  void set_partition(bool holds_requests, bool holds_replies) {
    holds_requests_ = holds_requests;
    holds_replies_ = holds_replies;
  }
  // Limits the bandwidth of each connection.
  void set_byte_delay(std::chrono::microseconds delay) { byte_delay_ = delay; }
  // The bytes that clients have sent.
  uint64_t get_request_size() const { return request_size_; }

 private:
  void accept_connections(const std::stop_token& stop_token);
  void relay_bytes(const std::stop_token& stop_token, FileDescriptor client) const;

  const std::string server_address_;
  const bool admits_this_process_;
  FileDescriptor listener_;
  std::string address_;
  std::atomic<bool> holds_requests_ = false;
  std::atomic<bool> holds_replies_ = false;
  std::atomic<std::chrono::microseconds> byte_delay_{};
  mutable std::atomic<uint64_t> request_size_ = 0;
  std::jthread acceptor_;
};

}  // namespace poolfs::test
