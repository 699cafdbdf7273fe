// Serves cache trees over HTTP, from the library. See journal/http-listener.md.
#pragma once

#include "frontend/http/access_control.h"
#include "frontend/http/change_table.h"
#include "frontend/http/connection_table.h"
#include "frontend/http/statistics.h"

namespace poolfs::http {

// The part of a Server that wrong options can fail. It needs no pool and starts no thread.
struct Listener {
  static Result<Listener> open(Options options);

  FileDescriptor socket;
  std::string url;
  AccessControl access_control;
  size_t max_connection_count = 0;
  std::chrono::seconds idle_timeout{};
};

// Opens the listeners that have an address, with the common settings of `options`. The second
// refuses every change.
Result<std::vector<Listener>> open_listeners(const Options& options, Options read_only_options);

// Each connection has a thread, which waits for its client and for the pool.
class Server {
 public:
  // The requests that use the pool at one time. The queues are separate, so that no hit waits
  // behind a burst of uploads. See journal/http-admission.md.
  static constexpr size_t kReadSlotCount = 64;
  static constexpr size_t kChangeSlotCount = 32;
  // The downloads above kMaxWholeFileSize that have buffers of that size. Further ones get small
  // buffers.
  static constexpr size_t kLargeBufferCount = 32;

  // `file_system` and `statistics` must outlive the server. Logs the URL.
  static Result<std::unique_ptr<Server>> start(Listener listener, FileSystem& file_system,
                                               Statistics& statistics);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  // Interrupts the requests in progress.
  ~Server();

  // Leaves new connections to another process, and closes each open one after its next response.
  void stop_accepting();
  // Counts the admitted requests whose response has not been sent completely.
  size_t count_active_requests() { return connections_.count_active_requests(); }

 private:
  Server(const Listener& listener, FileSystem& file_system, Statistics& statistics);

  // Callbacks of libmicrohttpd.
  static void track_connection(void* server, MHD_Connection* connection, void** state,
                               MHD_ConnectionNotificationCode event);
  static MHD_Result handle_request(void* server, MHD_Connection* connection, const char* target,
                                   const char* method_name, const char* version, const char* data,
                                   size_t* data_size, void** state);
  static void complete_request(void* server, MHD_Connection* connection, void** state,
                               MHD_RequestTerminationCode code);

  Result<Request> admit_request(MHD_Connection* connection, const RequestLine& line,
                                std::string_view path_text);
  // For /healthz and /readyz, which need no token.
  Response check_health(Method method, bool requires_pool);

  const CacheStore store_;
  Statistics& statistics_;
  const AccessControl access_control_;
  ConnectionTable connections_;
  ChangeTable changes_;
  AdmissionQueue read_queue_{kReadSlotCount, statistics_.queued_count};
  AdmissionQueue change_queue_{kChangeSlotCount, statistics_.queued_count};
  // Bounds the use of the pool by clients without a token, and keeps a probe from waiting for
  // reads.
  AdmissionQueue probe_queue_{1, statistics_.queued_count};
  AdmissionQueue large_buffers_{kLargeBufferCount, statistics_.queued_count};
  std::stop_source stop_source_;
  MHD_Daemon* daemon_ = nullptr;
  std::atomic<bool> is_accepting_ = true;
  FileDescriptor unused_listener_;  // It must outlive `daemon_`.
};

}  // namespace poolfs::http
