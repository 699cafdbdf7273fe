#include "frontend/http/server.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "common/net/http_connection.h"
#include "common/net/release_listener.h"
#include "frontend/http/methods/exchange.h"
#include "frontend/http/methods/url_path.h"

namespace poolfs::http {
namespace {

constexpr std::string_view kScheme = "http://";
constexpr unsigned kIdleTimeoutSeconds = 120;

void delete_exchange(void*, MHD_Connection*, void** state, MHD_RequestTerminationCode) {
  delete static_cast<Exchange*>(std::exchange(*state, nullptr));
}

// parse_url_path() decodes the path.
size_t keep_percent_encoding(void*, MHD_Connection*, char* text) { return strlen(text); }

}  // namespace

Result<Listener> Listener::open(Options options) {
  if (options.listen_address.starts_with(kScheme)) options.listen_address.erase(0, kScheme.size());
  const auto addresses = resolve_address(options.listen_address);
  if (!addresses) {
    return make_error(addresses.error().code, "cannot serve HTTP on '{}': {}",
                      options.listen_address, addresses.error().message);
  }
  SocketAddress address = addresses->front();
  AccessControl access_control = TRY(AccessControl::create(options, address));
  FileDescriptor socket = TRY(open_listener(address));
  // The mount needs descriptors too.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return Listener{std::move(socket), fmt::format("{}{}", kScheme, address.format_text()),
                  std::move(access_control),
                  std::min<size_t>(options.max_connection_count, limit.rlim_cur / 4)};
}

Server::Server(const Listener& listener, FileSystem& file_system, Statistics& statistics)
    : store_(file_system),
      statistics_(statistics),
      access_control_(listener.access_control),
      connections_(listener.max_connection_count) {}

Result<std::unique_ptr<Server>> Server::start(Listener listener, FileSystem& file_system,
                                              Statistics& statistics) {
  std::unique_ptr<Server> server(new Server(listener, file_system, statistics));
  // This limit also counts the connections that ConnectionTable has shut down.
  const auto connection_limit = static_cast<unsigned>(listener.max_connection_count + 256);
  // clang-format off
  server->daemon_ = MHD_start_daemon(
      MHD_USE_THREAD_PER_CONNECTION | MHD_USE_POLL_INTERNAL_THREAD | MHD_USE_ITC,
      0, nullptr, nullptr, &handle_request, server.get(),
      MHD_OPTION_LISTEN_SOCKET, listener.socket.release(),
      MHD_OPTION_CONNECTION_LIMIT, connection_limit,
      MHD_OPTION_CONNECTION_TIMEOUT, kIdleTimeoutSeconds,
      MHD_OPTION_NOTIFY_CONNECTION, &track_connection, server.get(),
      MHD_OPTION_NOTIFY_COMPLETED, &delete_exchange, nullptr,
      MHD_OPTION_UNESCAPE_CALLBACK, &keep_percent_encoding, nullptr,
      MHD_OPTION_END);
  // clang-format on
  if (server->daemon_ == nullptr) return make_system_error("cannot serve " + listener.url);
  spdlog::info("serving cache trees on {}{}", listener.url,
               listener.access_control.is_read_only() ? " (read-only)" : "");
  return server;
}

Server::~Server() {
  stop_source_.request_stop();
  if (daemon_ != nullptr) MHD_stop_daemon(daemon_);
}

void Server::stop_accepting() {
  if (is_accepting_.exchange(false))
    unused_listener_ = release_listener(MHD_quiesce_daemon(daemon_));
}

void Server::track_connection(void* server, MHD_Connection* connection, void** state,
                              MHD_ConnectionNotificationCode event) {
  Server& self = *static_cast<Server*>(server);
  if (event == MHD_CONNECTION_NOTIFY_STARTED) {
    *state = new ConnectionTable::Handle(self.connections_.add_connection(
        MHD_get_connection_info(connection, MHD_CONNECTION_INFO_CONNECTION_FD)->connect_fd));
    ++self.statistics_.connection_count;
  } else {
    const std::unique_ptr<ConnectionTable::Handle> handle(
        static_cast<ConnectionTable::Handle*>(*state));
    self.connections_.remove_connection(*handle);
    --self.statistics_.connection_count;
  }
}

// Runs once for the headers, then for each part of the body, and last with `*data_size` 0. A
// request that is cut off never gets that last call.
MHD_Result Server::handle_request(void* server, MHD_Connection* connection, const char* target,
                                  const char* method_name, const char* version, const char* data,
                                  size_t* data_size, void** state) try {
  Server& self = *static_cast<Server*>(server);
  auto* exchange = static_cast<Exchange*>(*state);
  const RequestLine line{method_name, target, version};
  const bool should_miss_on_outage = std::string_view(target).starts_with(kMissOnOutagePrefix);
  if (should_miss_on_outage) target += kMissOnOutagePrefix.size() - 1;
  if (exchange == nullptr) {
    *state = exchange = new Exchange(connection, parse_method(method_name),
                                     self.admit_request(connection, line, target), self.changes_);
    if (!exchange->should_refuse_body()) return MHD_YES;
  } else if (data != nullptr) {
    // libmicrohttpd 0.9.75 passes 0 bytes if a request follows "100 Continue" for an empty body.
    self.statistics_.received_bytes += *data_size;
    exchange->receive_data(std::as_bytes(std::span(data, std::exchange(*data_size, 0))));
    return MHD_YES;
  }
  const Response response = exchange->make_response(version);
  self.statistics_.record_response(exchange->get_method(), response,
                                   std::chrono::steady_clock::now() - exchange->get_start_time());
  if (!self.is_accepting_)
    MHD_add_response_header(response.body.get(), MHD_HTTP_HEADER_CONNECTION, "close");
  const bool is_miss =
      should_miss_on_outage && response.status == MHD_HTTP_SERVICE_UNAVAILABLE &&
      (exchange->get_method() == Method::kGet || exchange->get_method() == Method::kHead);
  return MHD_queue_response(connection, is_miss ? MHD_HTTP_NOT_FOUND : response.status,
                            response.body.get());
} catch (const std::exception& error) {
  spdlog::error("closing an HTTP connection after an exception: {}", error.what());
  return MHD_NO;
}

Result<Request> Server::admit_request(MHD_Connection* connection, const RequestLine& line,
                                      const char* path_text) {
  const Method method = parse_method(line.method);
  TRY(check_framing(connection, line));
  TRY(access_control_.check_request(connection, method));
  const auto handle = *static_cast<ConnectionTable::Handle*>(
      MHD_get_connection_info(connection, MHD_CONNECTION_INFO_SOCKET_CONTEXT)->socket_context);
  if (!handle->caller) {
    handle->caller = TRY(access_control_.identify_peer(handle->socket));
    handle->caller->stop_token = stop_source_.get_token();
  }
  connections_.record_admission(handle);
  ObjectPath path = TRY(parse_url_path(path_text));
  const PublishCondition condition = TRY(parse_preconditions(connection, is_change(method)));
  AdmissionQueue& queue = is_change(method) ? change_queue_ : read_queue_;
  return Request{{store_, *handle->caller, std::move(path), queue, condition},
                 access_control_.is_read_only()};
}

}  // namespace poolfs::http
