#include "frontend/http/server.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "common/net/http_connection.h"
#include "common/net/release_listener.h"
#include "frontend/http/methods/exchange.h"
#include "frontend/http/methods/tool_paths.h"
#include "frontend/http/methods/url_path.h"

namespace poolfs::http {
namespace {

constexpr std::string_view kScheme = "http://";
constexpr std::string_view kHealthPath = "/healthz";
constexpr std::string_view kReadinessPath = "/readyz";
// libmicrohttpd takes 32 bits of seconds.
constexpr std::chrono::hours kMaxIdleTimeout{24 * 365};

ConnectionTable::Handle get_handle(MHD_Connection* connection) {
  return *static_cast<ConnectionTable::Handle*>(
      MHD_get_connection_info(connection, MHD_CONNECTION_INFO_SOCKET_CONTEXT)->socket_context);
}

// parse_url_path() decodes the path.
size_t keep_percent_encoding(void*, MHD_Connection*, char* text) { return strlen(text); }

}  // namespace

Result<Listener> Listener::open(Options options) {
  if (options.listen_address.starts_with(kScheme)) options.listen_address.erase(0, kScheme.size());
  if (options.idle_timeout < std::chrono::seconds(1) || options.idle_timeout > kMaxIdleTimeout)
    return make_error(EINVAL, "--http-idle-timeout must be between 1 s and 365 days");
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
                  std::min<size_t>(options.max_connection_count, limit.rlim_cur / 4),
                  std::chrono::ceil<std::chrono::seconds>(options.idle_timeout)};
}

Result<std::vector<Listener>> open_listeners(const Options& options, Options read_only_options) {
  std::vector<Listener> listeners;
  if (!options.listen_address.empty()) listeners.push_back(TRY(Listener::open(options)));
  if (!read_only_options.listen_address.empty()) {
    Options second_options = options;
    second_options.listen_address = std::move(read_only_options.listen_address);
    second_options.token_file = std::move(read_only_options.token_file);
    second_options.token_option = "--http-read-only-token-file";
    second_options.is_read_only = true;
    // Both listeners together must leave hazard slots to the mount.
    second_options.max_connection_count /= 2;
    listeners.push_back(TRY(Listener::open(std::move(second_options))));
  }
  if (listeners.empty() && !options.remote_user.empty())
    return make_error(EINVAL, "--http-user requires --http-listen or --http-read-only-listen");
  if (listeners.size() == 2 &&
      listeners[0].access_control.admits_changes_from(listeners[1].access_control)) {
    return make_error(EINVAL,
                      "the clients of --http-read-only-listen could write through --http-listen; "
                      "set --http-token-file to a token that they do not have");
  }
  return listeners;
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
      MHD_OPTION_CONNECTION_TIMEOUT, static_cast<unsigned>(listener.idle_timeout.count()),
      MHD_OPTION_NOTIFY_CONNECTION, &track_connection, server.get(),
      MHD_OPTION_NOTIFY_COMPLETED, &complete_request, server.get(),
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

void Server::complete_request(void* server, MHD_Connection* connection, void** state,
                              MHD_RequestTerminationCode) {
  delete static_cast<Exchange*>(std::exchange(*state, nullptr));
  static_cast<Server*>(server)->connections_.record_completion(get_handle(connection));
}

Response Server::check_health(Method method, bool requires_pool) {
  if (method != Method::kGet && method != Method::kHead) {
    Response response = make_text_response(MHD_HTTP_METHOD_NOT_ALLOWED, "use GET or HEAD\n");
    response.add_header(MHD_HTTP_HEADER_ALLOW, "GET, HEAD");
    return response;
  }
  if (requires_pool) {
    if (!is_accepting_) return make_text_response(MHD_HTTP_SERVICE_UNAVAILABLE, "stopping\n");
    const AdmissionQueue::Slot slot = probe_queue_.acquire_slot();
    // The error would name the memory servers to a client without a token.
    if (!store_.check_availability({.stop_token = stop_source_.get_token()}))
      return make_text_response(MHD_HTTP_SERVICE_UNAVAILABLE, "the pool is unavailable\n");
  }
  return make_text_response(MHD_HTTP_OK, "ok\n");
}

// Runs once for the headers, then for each part of the body, and last with `*data_size` 0. A
// request that is cut off never gets that last call.
MHD_Result Server::handle_request(void* server, MHD_Connection* connection, const char* target,
                                  const char* method_name, const char* version, const char* data,
                                  size_t* data_size, void** state) try {
  Server& self = *static_cast<Server*>(server);
  auto* exchange = static_cast<Exchange*>(*state);
  const RequestLine line{method_name, target, version};
  std::string_view path = get_target_path(target);
  // libmicrohttpd closes the connection after a response in the first call, and reads no body.
  if (path == kHealthPath || path == kReadinessPath) {
    const Response response = self.check_health(parse_method(method_name), path == kReadinessPath);
    return MHD_queue_response(connection, response.status, response.body.get());
  }
  const bool should_miss_on_outage = path.starts_with(kMissOnOutagePrefix);
  if (should_miss_on_outage) path.remove_prefix(kMissOnOutagePrefix.size() - 1);
  if (exchange == nullptr) {
    *state = exchange = new Exchange(connection, parse_method(method_name),
                                     self.admit_request(connection, line, path), self.changes_);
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
  if (exchange->is_action_lookup()) self.statistics_.record_action_lookup(response);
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
                                      std::string_view path_text) {
  const Method method = parse_method(line.method);
  TRY(check_framing(connection, line));
  TRY(access_control_.check_request(connection, method));
  const ConnectionTable::Handle handle = get_handle(connection);
  if (!handle->caller) {
    handle->caller = TRY(access_control_.identify_peer(handle->socket));
    handle->caller->stop_token = stop_source_.get_token();
  }
  connections_.record_admission(handle);
  ObjectPath path = TRY(add_turborepo_team(connection, TRY(parse_url_path(path_text))));
  if (method == Method::kPut && path.get_depth() > 0 && path_text.ends_with('/'))
    return make_error(EISDIR, "the path of a PUT must not end with a slash");
  PublishCondition condition;
  if (is_change(method)) condition = TRY(parse_change_preconditions(connection));
  AdmissionQueue& queue = is_change(method) ? change_queue_ : read_queue_;
  return Request{{store_, *handle->caller, std::move(path), queue, condition},
                 large_buffers_,
                 access_control_.is_read_only()};
}

}  // namespace poolfs::http
