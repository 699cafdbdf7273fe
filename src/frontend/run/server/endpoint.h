#pragma once

#include "common/os/file_descriptor.h"
#include "common/os/mapped_memory.h"
#include "common/thread/task_runner.h"
#include "frontend/run/authorization/quota.h"
#include "frontend/run/client/control_name.h"
#include "frontend/run/server/process_session.h"

namespace poolfs::run {

// What the sessions of one user share. A user's requests wait only for that user's threads.
struct UserResources {
  static constexpr size_t kMaxThreadCount = 256;

  UserQuotas quotas;
  size_t connected_count = 0;          // Of sessions. The Server's mutex guards it.
  std::atomic<size_t> task_count = 0;  // Queued or running.
  TaskRunner threads{"direct", kMaxThreadCount};
};

// The daemon's end of a session: its socket and its shared memory. Thread-safe.
class Endpoint {
 public:
  // `caller` is the identity that the kernel reports for `socket`.
  Endpoint(FileSystem& file_system, KernelFiles& kernel, Caller caller, UserResources& user,
           FileDescriptor socket, uint64_t session_id);

  // Returns the file that the process must map. Fails with EUSERS beyond the user's quota.
  Result<FileDescriptor> create_memory();

  int get_socket() const { return socket_.get(); }
  const Token& get_token() const { return token_; }
  UserResources& get_user() const { return user_; }
  ProcessSession& get_session() { return session_; }

  // Returns when the slot is idle, and at once if it has a thread already.
  void serve_slot();
  // Ends serve_slot(), and the wait of its request.
  void stop_threads() { stop_source_.request_stop(); }

 private:
  // Returns false after it has given up the slot.
  bool wait_for_request(Spinner& spinner);

  UserResources& user_;
  QuotaCharge session_charge_;
  const FileDescriptor socket_;
  const Token token_;
  MappedMemory memory_;  // Holds one Slot.
  std::stop_source stop_source_;
  ProcessSession session_;
  std::mutex mutex_;  // Guards `has_thread_`.
  bool has_thread_ = false;
};

}  // namespace poolfs::run
