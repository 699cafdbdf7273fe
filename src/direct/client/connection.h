#pragma once

#include "direct/client/control_name.h"
#include "direct/client/shared_memory.h"

namespace poolfs::direct {

// The process's end of a session. Results are as for Client. Thread-safe, apart from connect() and
// disconnect().
class Connection {
 public:
  int connect(int directory_fd, int min_fd);
  int grant_directory(int directory_fd) const;
  void disconnect();

  int get_descriptor() const { return socket_; }
  pid_t get_daemon_pid() const { return daemon_pid_; }
  uint64_t get_session_id() const { return token_.session_id; }
  // Null unless connected.
  SharedMemory* get_memory() const { return memory_; }

  int64_t run_call(Call& call);
  // Answers a kRead of an immutable file from the content that its kOpen has left in a slot.
  int64_t read_slot_content(const Call& call, uint64_t file_size);

 private:
  bool open_socket(int directory_fd, int min_fd);
  // Returns false if the slot is in use.
  bool try_use_slot(size_t index, const auto& function);
  int64_t run_in_slot(size_t index, Call& call);
  // These return false if the daemon is gone.
  bool wake_daemon(size_t index);
  bool wait_until_idle(size_t index);

  int socket_ = -1;
  pid_t daemon_pid_ = 0;
  Token token_;
  SharedMemory* memory_ = nullptr;
  std::atomic<bool> is_daemon_gone_ = false;
  std::atomic<uint64_t> used_slot_mask_ = 0;
  std::array<Spinner, kSlotCount> spinners_{};
  std::array<std::atomic<uint64_t>, kSlotCount> content_handle_ids_{};
};

}  // namespace poolfs::direct
