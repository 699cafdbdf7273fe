#include "frontend/grpc/server.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "common/net/socket_address.h"
#include "frontend/grpc/transport/load_module.h"
#include "frontend/http/users.h"

namespace poolfs::rpc {
namespace {

constexpr std::chrono::milliseconds kAcceptRetryDelay{10};
// While every worker has a call, this replaces the idle timeout.
constexpr std::chrono::seconds kSaturatedIdleTimeout{5};
// Traffic on a connection may belong to other calls, so it extends a wait only to this many idle
// timeouts.
constexpr int kMaxIdleTimeoutCount = 10;

size_t get_max_connection_count(const http::Options& options) {
  // The mount and the HTTP listeners need descriptors too.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<size_t>(options.max_connection_count, limit.rlim_cur / 4);
}

Result<std::string> call_method(const Method* method, const ServerCall& transport_call,
                                Call& call) try {
  // A web page must not act as the user of the browser. It can reach a listener with TLS.
  if (transport_call.find_metadata("origin"))
    return make_error(EACCES, "requests of web browsers are refused");
  // No request of a client without a token is buffered.
  TRY(call.check_access(nullptr));
  if (method == kMethods.end())
    return make_error(ENOSYS, "this cache has no method {:?}", transport_call.get_method());
  return method->serve_call(call);
} catch (const std::exception& error) {
  spdlog::error("ending a gRPC call after an exception: {}", error.what());
  return make_error(EIO, "{}", error.what());
}

}  // namespace

Result<std::optional<Listener>> Listener::open(const Options& grpc_options, http::Options options,
                                               const http::Options& read_only_options,
                                               AccessServices& access) {
  if (grpc_options.listen_address.empty()) return std::nullopt;
  options.listen_address = grpc_options.listen_address;
  if (!grpc_options.token_file.empty() || options.token_file.empty()) {
    options.token_file = grpc_options.token_file;
    options.token_option = "--grpc-token-file";
  }
  std::string_view text = options.listen_address;
  const std::string_view scheme = access.get_certificate_source() ? "grpcs://" : "grpc://";
  if (text.starts_with(scheme)) text.remove_prefix(scheme.size());
  if (options.idle_timeout < std::chrono::seconds(1))
    return make_error(EINVAL, "--http-idle-timeout must be at least 1 s");
  const auto addresses = resolve_address(text);
  if (!addresses)
    return add_error_context(fmt::format("cannot serve gRPC on '{}'", text), addresses.error());
  SocketAddress address = addresses->front();
  Authorizer authorizer = TRY(access.create_authorizer({.address = options.listen_address,
                                                        .is_loopback = address.is_loopback(),
                                                        .is_read_only = options.is_read_only,
                                                        .token_file = options.token_file,
                                                        .token_option = options.token_option}));
  if (!read_only_options.listen_address.empty() &&
      authorizer.admits_changes_from(
          TRY(Authorizer::create({.token_file = read_only_options.token_file}, nullptr)))) {
    return make_error(EINVAL,
                      "the clients of --http-read-only-listen could write through --grpc-listen; "
                      "set --grpc-token-file to a token that they do not have");
  }
  Caller remote_caller = TRY(http::find_remote_caller(options));
  const TransportModule* module = TRY(load_transport_module());
  FileDescriptor socket = TRY(open_listener(address));
  return Listener{options,
                  &access,
                  module,
                  std::move(socket),
                  fmt::format("{}{}", scheme, address.format_text()),
                  std::move(authorizer),
                  std::move(remote_caller)};
}

Server::Server(Listener listener, FileSystem& file_system, Statistics& statistics)
    : listener_(std::move(listener)),
      store_(file_system),
      statistics_(statistics),
      peers_(get_max_connection_count(listener_.options)) {}

Result<std::unique_ptr<Server>> Server::start(Listener listener, FileSystem& file_system,
                                              Statistics& statistics) {
  std::unique_ptr<Server> server(new Server(std::move(listener), file_system, statistics));
  TransportOptions options{
      .idle_timeout = server->listener_.options.idle_timeout,
      .should_keep_waiting = std::bind_front(&Server::should_keep_waiting, server.get())};
  if (CertificateSource* source = server->listener_.access->get_certificate_source()) {
    options.get_key_pair = [source] {
      const std::shared_ptr<const Certificate> certificate = source->get_certificate();
      return KeyPair{certificate->chain, certificate->private_key};
    };
  }
  server->transport_ = server->listener_.module->start_server(std::move(options));
  if (!server->transport_)
    return make_error(EIO, "the gRPC library cannot serve {}", server->listener_.url);
  {
    const std::lock_guard lock(server->worker_mutex_);
    TRY(server->start_worker());
  }
  TRY(server->acceptor_.spawn_thread("grpc-accept",
                                     std::bind_front(&Server::accept_connections, server.get())));
  spdlog::info("serving the Remote Execution API on {}", server->listener_.url);
  return server;
}

Server::~Server() {
  if (!transport_) return;
  stop_accepting();
  // In this order, the client of an interrupted call gets UNAVAILABLE from its own library.
  peers_.shut_down_sockets();
  stop_source_.request_stop();
  drainer_.join();
  workers_.stop_threads();
}

void Server::stop_accepting() {
  if (drainer_.joinable()) return;
  acceptor_.stop_threads();
  listener_.socket.reset();
  drainer_ = std::jthread([this] {
    transport_->shut_down();
    is_drained_ = true;
  });
}

// The socket may be nonblocking, and shared with another daemon.
void Server::accept_connections() {
  while (!acceptor_.is_stopping()) {
    FileDescriptor socket(
        accept4(listener_.socket.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
    if (socket.is_valid()) {
      add_connection(std::move(socket));
    } else if (errno != EINTR) {
      std::this_thread::sleep_for(kAcceptRetryDelay);
    }
  }
}

// A client whose user is refused still gets a connection, so that its calls can name the cause.
void Server::add_connection(FileDescriptor socket) {
  // The library cannot cancel a call whose data waits for a client that has stopped reading.
  const auto timeout = std::min<int64_t>(listener_.options.idle_timeout.count(), INT_MAX);
  std::ignore =
      set_socket_option(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(timeout));
  const std::string name = transport_->get_peer_name(socket.get());
  Result<Caller> caller =
      http::identify_peer(listener_.options, listener_.remote_caller, socket.get());
  if (caller) caller->stop_token = stop_source_.get_token();
  if (!name.empty() && peers_.add_peer(name, socket.get(), std::move(caller)))
    transport_->add_connection(socket.release());
}

// The caller holds `worker_mutex_`.
Result<void> Server::start_worker() {
  TRY(workers_.spawn_thread("grpc", std::bind_front(&Server::run_worker, this)));
  ++worker_count_;
  ++idle_worker_count_;
  return {};
}

void Server::run_worker() {
  while (std::unique_ptr<ServerCall> call = transport_->accept_call()) {
    std::unique_lock lock(worker_mutex_);
    // After a failure, the next call waits for one of the existing workers.
    if (--idle_worker_count_ == 0 && worker_count_ < kMaxCallCount) std::ignore = start_worker();
    lock.unlock();
    serve_call(*call);
    call.reset();
    lock.lock();
    if (idle_worker_count_ == kMaxIdleWorkerCount) {
      --worker_count_;
      return;
    }
    ++idle_worker_count_;
  }
}

bool Server::is_saturated() {
  const std::lock_guard lock(worker_mutex_);
  return idle_worker_count_ == 0 && worker_count_ == kMaxCallCount;
}

// Each waiting call reports once a second, so the reports of one second count the calls.
size_t Server::count_stalled_call(const std::string& peer_name) {
  const auto now = std::chrono::steady_clock::now();
  const std::lock_guard lock(worker_mutex_);
  if (now - stall_count_time_ >= std::chrono::seconds(1)) {
    stall_count_time_ = now;
    stall_counts_.clear();
  }
  return ++stall_counts_[peer_name.substr(0, peer_name.rfind(':'))];
}

// The library reports only whole messages, so the connection's traffic stands for partial ones.
bool Server::should_keep_waiting(const ServerCall& call, std::chrono::seconds wait_duration) {
  const std::string peer_name = call.get_peer_name();
  const auto idle_duration =
      std::min<std::chrono::milliseconds>(wait_duration, peers_.get_idle_duration(peer_name));
  const auto idle_timeout = listener_.options.idle_timeout;
  if (!is_saturated())
    return idle_duration < idle_timeout && wait_duration / kMaxIdleTimeoutCount < idle_timeout;
  const bool is_dominant_client =
      wait_duration >= kSaturatedIdleTimeout && count_stalled_call(peer_name) > kMaxCallCount / 2;
  if (idle_duration < kSaturatedIdleTimeout && !is_dominant_client)
    return wait_duration < idle_timeout;
  // A cancellation would wait for the pending write, and would leave the connection's queued calls.
  peers_.shut_down_socket(peer_name);
  return false;
}

void Server::serve_call(ServerCall& transport_call) {
  const auto start_time = std::chrono::steady_clock::now();
  const Method* method = std::ranges::find(kMethods, transport_call.get_method(), &Method::path);
  const bool is_known = method != kMethods.end();
  const std::string peer_name = transport_call.get_peer_name();
  const Result<Caller> caller = peers_.find_caller(peer_name);
  Call call(transport_call, services_, caller.value_or(Caller()),
            is_known ? method->mode : AccessMode::kRead);
  Result<std::string> response =
      caller.and_then([&](const Caller&) { return call_method(method, transport_call, call); });
  // An aborted call has one status, whether it was waiting for its client or for the pool.
  if (!response && stop_source_.stop_requested())
    response = make_error(ECONNABORTED, "the listener has stopped");
  const Status status = response ? Status() : convert_to_status(response.error());
  if (response) call.sent_size += response->size();
  const auto duration = std::chrono::steady_clock::now() - start_time;
  statistics_.record_call(method - kMethods.begin(), status.code, call, duration);
  if (AccessLog* log = listener_.access->get_access_log()) {
    log->add_record({.protocol = "grpc",
                     .client_address = peer_name,
                     .token_name = call.token_name,
                     .method = is_known ? method->get_name() : transport_call.get_method(),
                     .path = call.path,
                     .status = static_cast<int>(status.code),
                     .received_bytes = call.received_size,
                     .sent_bytes = call.sent_size,
                     .duration = duration});
  }
  transport_call.finish_call(status, response ? std::optional(std::move(*response)) : std::nullopt);
}

}  // namespace poolfs::rpc
