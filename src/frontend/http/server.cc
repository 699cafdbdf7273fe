#include "frontend/http/server.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "common/net/http_connection.h"
#include "frontend/http/methods/tool_paths.h"
#include "frontend/http/methods/url_path.h"

namespace poolfs::http {
namespace {

constexpr std::string_view kHealthPath = "/healthz";
constexpr std::string_view kReadinessPath = "/readyz";
constexpr std::chrono::hours kMaxIdleTimeout{24 * 365};

// A request to a remote pool sleeps for most of its time, so it needs a thread of its own.
size_t get_concurrency(const FileSystem& file_system) {
  return file_system.is_remote() ? SIZE_MAX : count_usable_cpus();
}

std::function<TlsSession()> make_session_factory(const Listener& listener) {
  if (!listener.tls_acceptor) return {};
  return std::bind_front(&TlsAcceptor::create_session, listener.tls_acceptor);
}

}  // namespace

Result<Listener> Listener::open(Options options, AccessServices& services) {
  CertificateSource* const certificates = services.get_certificate_source();
  const std::string_view scheme = certificates != nullptr ? "https://" : "http://";
  if (options.listen_address.starts_with(scheme)) options.listen_address.erase(0, scheme.size());
  if (options.listen_address.starts_with("http://") ||
      options.listen_address.starts_with("https://")) {
    return make_error(EINVAL,
                      "cannot serve {}: a listener uses https:// exactly if --tls-cert is set",
                      options.listen_address);
  }
  if (options.idle_timeout < std::chrono::seconds(1) || options.idle_timeout > kMaxIdleTimeout)
    return make_error(EINVAL, "--http-idle-timeout must be between 1 s and 365 days");
  const auto addresses = resolve_address(options.listen_address);
  if (!addresses) {
    return make_error(addresses.error().code, "cannot serve HTTP on '{}': {}",
                      options.listen_address, addresses.error().message);
  }
  SocketAddress address = addresses->front();
  AccessControl access_control = TRY(AccessControl::create(options, address, services));
  std::shared_ptr<TlsAcceptor> tls_acceptor;
  if (certificates != nullptr) tls_acceptor = TRY(TlsAcceptor::create(*certificates));
  FileDescriptor socket = TRY(open_listener(address));
  // The mount needs descriptors too.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return Listener{std::move(socket),
                  fmt::format("{}{}", scheme, address.format_text()),
                  std::move(access_control),
                  std::min<size_t>(options.max_connection_count, limit.rlim_cur / 4),
                  std::chrono::ceil<std::chrono::seconds>(options.idle_timeout),
                  options.max_queue_delay,
                  std::move(tls_acceptor),
                  services.get_access_log()};
}

Result<std::vector<Listener>> open_listeners(const Options& options, Options read_only_options,
                                             AccessServices& services) {
  std::vector<Listener> listeners;
  if (!options.listen_address.empty()) listeners.push_back(TRY(Listener::open(options, services)));
  if (!read_only_options.listen_address.empty()) {
    Options second_options = options;
    second_options.listen_address = std::move(read_only_options.listen_address);
    second_options.token_file = std::move(read_only_options.token_file);
    second_options.token_option = "--http-read-only-token-file";
    second_options.is_read_only = true;
    // Both listeners together must leave hazard slots to the mount.
    second_options.max_connection_count /= 2;
    listeners.push_back(TRY(Listener::open(std::move(second_options), services)));
  }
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
      state_{statistics, listener.access_control, listener.access_log},
      read_queue_(kReadSlotCount, statistics.queued_count, listener.max_queue_delay),
      change_queue_(kChangeSlotCount, statistics.queued_count, listener.max_queue_delay),
      socket_server_({"http", get_concurrency(file_system), listener.max_connection_count,
                      listener.idle_timeout, statistics.connection_count,
                      std::bind_front(&Server::make_handler, this),
                      make_session_factory(listener)}) {}

Result<std::unique_ptr<Server>> Server::start(Listener listener, FileSystem& file_system,
                                              Statistics& statistics) {
  std::unique_ptr<Server> server(new Server(listener, file_system, statistics));
  if (auto result = server->socket_server_.start_accepting(std::move(listener.socket)); !result)
    return add_error_context("cannot serve " + listener.url, result.error());
  spdlog::info("serving cache trees on {}{}", listener.url,
               listener.access_control.is_read_only() ? " (read-only)" : "");
  return server;
}

Server::~Server() { stop_source_.request_stop(); }

Response Server::check_health(Method method, bool requires_pool) {
  if (method != Method::kGet && method != Method::kHead) {
    Response response = make_text_response(status::kMethodNotAllowed, "use GET or HEAD\n");
    response.add_header("Allow", "GET, HEAD");
    return response;
  }
  if (requires_pool) {
    if (!socket_server_.is_accepting())
      return make_text_response(status::kServiceUnavailable, "stopping\n");
    const AdmissionQueue::Slot slot = probe_queue_.acquire_slot();
    // The error would name the memory servers to a client without a token.
    if (!store_.check_availability({.stop_token = stop_token_}))
      return make_text_response(status::kServiceUnavailable, "the pool is unavailable\n");
  }
  return make_text_response(status::kOk, "ok\n");
}

std::unique_ptr<RequestHandler> Server::make_handler(const RequestHead& head, Client& client) {
  Admission admission{.method = parse_method(head.method)};
  std::string_view path = get_target_path(head.target);
  if (path == kHealthPath || path == kReadinessPath)
    return std::make_unique<FixedResponse>(check_health(admission.method, path == kReadinessPath));
  admission.should_miss_on_outage = path.starts_with(kMissOnOutagePrefix);
  if (admission.should_miss_on_outage) path.remove_prefix(kMissOnOutagePrefix.size() - 1);
  Result<Request> request = admit_request(head, client, path, admission);
  return std::make_unique<Exchange>(state_, head, client, std::move(admission), std::move(request));
}

Result<Request> Server::admit_request(const RequestHead& head, Client& client,
                                      std::string_view path_text, Admission& admission) {
  const Method method = admission.method;
  Result<ObjectPath> parsed_path =
      parse_url_path(path_text).and_then(std::bind_front(add_turborepo_team, head.query));
  AccessDecision decision = state_.access_control.authorize_request(
      head, method, parsed_path ? &*parsed_path : nullptr, stop_token_);
  admission.token_name = std::move(decision.token_name);
  TRY(std::move(decision.result));
  if (!client.caller) {
    client.caller = TRY(state_.access_control.identify_peer(client.stream.get_socket()));
    client.caller->stop_token = stop_token_;
  }
  client.caller->token_id = decision.token_id;
  admission.is_client_admitted = true;
  ObjectPath path = TRY(std::move(parsed_path));
  if (method == Method::kPut && path.get_depth() > 0 && path_text.ends_with('/'))
    return make_error(EISDIR, "the path of a PUT must not end with a slash");
  PublishCondition condition;
  if (is_change(method)) condition = TRY(parse_change_preconditions(head));
  AdmissionQueue& queue = is_change(method) ? change_queue_ : read_queue_;
  // Nx fails its build for a refusal.
  if (!is_nx_entry(path) && queue.should_refuse_request()) {
    ++statistics_.overload_refusal_count;
    return make_error(kOverloaded, "the listener is overloaded; repeat the request later");
  }
  return Request{{store_, *client.caller, std::move(path), queue, condition},
                 large_buffers_,
                 state_.access_control.is_read_only()};
}

}  // namespace poolfs::http
