// Serves cache trees over HTTP, from the library. See journal/cache/http-listener.md.
#pragma once

#include "frontend/http/access_control.h"
#include "frontend/http/methods/exchange.h"
#include "frontend/http/tls_acceptor.h"
#include "http_server/socket_server.h"

namespace poolfs::http {

// The part of a Server that wrong options can fail. It needs no pool and starts no thread.
struct Listener {
  // `services` must outlive the server.
  static Result<Listener> open(Options options, AccessServices& services);

  FileDescriptor socket;
  std::string url;
  AccessControl access_control;
  size_t max_connection_count = 0;
  std::chrono::seconds idle_timeout{};
  std::chrono::milliseconds max_queue_delay{};
  std::shared_ptr<TlsAcceptor> tls_acceptor;  // Null without TLS.
  AccessLog* access_log = nullptr;
};

// Opens the listeners that have an address, with the common settings of `options`. The second
// refuses every change.
Result<std::vector<Listener>> open_listeners(const Options& options, Options read_only_options,
                                             AccessServices& services);

class Server {
 public:
  // The requests that use the pool at one time. The queues are separate, so that no hit waits
  // behind a burst of uploads. See journal/cache/http-admission.md.
  static constexpr size_t kReadSlotCount = 64;
  static constexpr size_t kChangeSlotCount = 32;
  // The downloads above kMaxWholeFileSize that keep a buffer of that size. Further ones get small
  // buffers, which leaves the rest of the BufferBudget to shorter ones.
  static constexpr size_t kLargeBufferCount = 32;

  // `file_system` and `statistics` must outlive the server. Logs the URL.
  static Result<std::unique_ptr<Server>> start(Listener listener, FileSystem& file_system,
                                               Statistics& statistics);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  // Interrupts the requests in progress.
  ~Server();

  // Leaves new connections to another process, and closes each open one after its next response.
  void stop_accepting() { socket_server_.stop_accepting(); }
  // Counts the admitted requests whose response has not been sent completely.
  size_t count_active_requests() { return socket_server_.count_active_requests(); }

 private:
  Server(const Listener& listener, FileSystem& file_system, Statistics& statistics);

  std::unique_ptr<RequestHandler> make_handler(const RequestHead& head, Client& client);
  Result<Request> admit_request(const RequestHead& head, Client& client, std::string_view path_text,
                                Admission& admission);
  // For /healthz and /readyz, which need no token.
  Response check_health(Method method, bool requires_pool);

  const CacheStore store_;
  Statistics& statistics_;
  ListenerState state_;
  AdmissionQueue read_queue_;
  AdmissionQueue change_queue_;
  // Bounds the use of the pool by clients without a token, and keeps a probe from waiting for
  // reads.
  AdmissionQueue probe_queue_{1, statistics_.queued_count};
  AdmissionQueue large_buffers_{kLargeBufferCount, statistics_.queued_count};
  std::stop_source stop_source_;
  const std::stop_token stop_token_ = stop_source_.get_token();
  SocketServer socket_server_;
};

}  // namespace poolfs::http
