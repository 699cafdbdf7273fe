#include <grpc/grpc_security.h>
#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/resource_quota.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>
#include <netdb.h>

#include <mutex>

#include "frontend/grpc/transport/module/module.h"

namespace poolfs::rpc {
namespace {

// Near this limit, the library cancels calls. It has one request and one window for each of 1,024
// calls.
constexpr size_t kMaxReceiveMemory = 1024 * (kMaxRequestSize + kReceiveWindowSize);
constexpr int kMaxStreamsPerConnection = 128;
constexpr int kHandshakeTimeoutMilliseconds = 20'000;

void drain_queue(grpc::CompletionQueue& queue) {
  queue.Shutdown();
  void* tag = nullptr;
  for (bool is_ok = false; queue.Next(&tag, &is_ok);) {
  }
}

// Omits brackets, an IPv6 zone, and the prefix of an IPv4 address that is mapped to IPv6.
std::string format_peer_name(std::string_view host, std::string_view port) {
  for (const std::string_view prefix : {"ipv4:", "ipv6:", "%5B", "[", "::ffff:"}) {
    if (host.starts_with(prefix)) host.remove_prefix(prefix.size());
  }
  host = host.substr(0, host.find_first_of("%]"));
  const bool is_ipv6 = host.find(':') != std::string_view::npos;
  return (is_ipv6 ? '[' + std::string(host) + ']' : std::string(host)) + ':' + std::string(port);
}

// The library's own reloading provider takes a certificate without checking that it fits the key.
class ReloadingCredentials final : public grpc::ServerCredentials {
 public:
  explicit ReloadingCredentials(std::function<KeyPair()> get_key_pair)
      : get_key_pair_(std::move(get_key_pair)) {}

  void SetAuthMetadataProcessor(const std::shared_ptr<grpc::AuthMetadataProcessor>&) override {}

 private:
  int AddPortToServer(const std::string& address, grpc_server* server) override {
    grpc_server_credentials* credentials = grpc_ssl_server_credentials_create_with_options(
        grpc_ssl_server_credentials_create_options_using_config_fetcher(
            GRPC_SSL_DONT_REQUEST_CLIENT_CERTIFICATE, fetch_configuration, this));
    const int port = grpc_server_add_http2_port(server, address.c_str(), credentials);
    grpc_server_credentials_release(credentials);
    return port;
  }

  static grpc_ssl_certificate_config_reload_status fetch_configuration(
      void* credentials, grpc_ssl_server_certificate_config** configuration) {
    auto& self = *static_cast<ReloadingCredentials*>(credentials);
    const KeyPair keys = self.get_key_pair_();
    const std::lock_guard lock(self.mutex_);
    if (keys.certificate_chain == self.certificate_chain_)
      return GRPC_SSL_CERTIFICATE_CONFIG_RELOAD_UNCHANGED;
    self.certificate_chain_ = keys.certificate_chain;
    const grpc_ssl_pem_key_cert_pair pair{keys.private_key.c_str(), keys.certificate_chain.c_str()};
    // Debian's build aborts without root certificates, although no client has a certificate.
    *configuration = grpc_ssl_server_certificate_config_create(pair.cert_chain, &pair, 1);
    return GRPC_SSL_CERTIFICATE_CONFIG_RELOAD_NEW;
  }

  const std::function<KeyPair()> get_key_pair_;
  std::mutex mutex_;
  std::string certificate_chain_;  // That the library has.
};

class LibraryCall final : public ServerCall {
 public:
  // `accept_queue` gets this object as the tag.
  LibraryCall(grpc::AsyncGenericService& service, grpc::ServerCompletionQueue& accept_queue,
              const TransportOptions& options)
      : options_(options) {
    context_.AsyncNotifyWhenDone(&is_done_);
    service.RequestCall(&context_, &stream_, &queue_, &accept_queue, this);
  }
  ~LibraryCall() override { drain_queue(queue_); }

  std::string_view get_method() const override { return context_.method(); }

  std::string get_peer_name() const override {
    const std::string peer = context_.peer();
    const size_t separator = peer.rfind(':');
    return format_peer_name(peer.substr(0, separator), peer.substr(separator + 1));
  }

  std::optional<std::string_view> find_metadata(std::string_view key) const override {
    const auto entry = context_.client_metadata().find({key.data(), key.size()});
    if (entry == context_.client_metadata().end()) return std::nullopt;
    return std::string_view(entry->second.data(), entry->second.size());
  }

  bool read_message(std::string& message) override {
    grpc::ByteBuffer buffer;
    stream_.Read(&buffer, this);
    if (!wait_for_operation()) return false;
    copy_buffer(buffer, message);
    return true;
  }

  bool write_message(std::string message) override {
    const grpc::ByteBuffer buffer = make_buffer(std::move(message));
    stream_.Write(buffer, this);
    return wait_for_operation();
  }

  bool is_cancelled() override {
    const std::lock_guard lock(mutex_);
    if (!is_done_) std::ignore = wait_for_tag(gpr_inf_past(GPR_CLOCK_MONOTONIC));
    return is_done_ || context_.deadline() <= std::chrono::system_clock::now();
  }

  void finish_call(const Status& status, std::optional<std::string> last_message) override {
    const grpc::Status library_status(static_cast<grpc::StatusCode>(status.code), status.message);
    if (last_message) {
      stream_.WriteAndFinish(make_buffer(std::move(*last_message)), {}, library_status, this);
    } else {
      stream_.Finish(library_status, this);
    }
    wait_for_operation();
  }

 private:
  // Returns the result of the pending operation, or nothing at `deadline`.
  std::optional<bool> wait_for_tag(gpr_timespec deadline) {
    void* tag = nullptr;
    bool is_ok = false;
    while (queue_.AsyncNext(&tag, &is_ok, deadline) == grpc::CompletionQueue::GOT_EVENT) {
      if (tag == this) return is_ok;
      is_done_ = true;
    }
    return std::nullopt;
  }

  bool wait_for_operation() {
    std::chrono::seconds wait_duration{};
    do {
      const gpr_timespec deadline =
          gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC), gpr_time_from_seconds(1, GPR_TIMESPAN));
      if (const std::optional<bool> is_ok = wait_for_tag(deadline)) return *is_ok;
    } while (options_.should_keep_waiting(*this, ++wait_duration));
    context_.TryCancel();
    std::ignore = wait_for_tag(gpr_inf_future(GPR_CLOCK_MONOTONIC));
    return false;
  }

  const TransportOptions& options_;
  std::mutex mutex_;      // Of is_cancelled().
  bool is_done_ = false;  // Before finish_call(), only a cancellation sets this.
  grpc::CompletionQueue queue_;
  grpc::GenericServerContext context_;
  grpc::GenericServerAsyncReaderWriter stream_{&context_};
};

class LibraryServer final : public ServerTransport {
 public:
  explicit LibraryServer(TransportOptions options)
      : options_(std::move(options)),
        credentials_(options_.get_key_pair
                         ? std::make_shared<ReloadingCredentials>(options_.get_key_pair)
                         : grpc::InsecureServerCredentials()) {
    grpc::ServerBuilder builder;
    acceptor_ = builder.experimental().AddExternalConnectionAcceptor(
        grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD, credentials_);
    builder.RegisterAsyncGenericService(&service_);
    accept_queue_ = builder.AddCompletionQueue();
    builder.SetMaxReceiveMessageSize(kMaxRequestSize);
    builder.SetResourceQuota(grpc::ResourceQuota().Resize(kMaxReceiveMemory));
    // The library would inflate a whole message before it checks the size.
    builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_DEFLATE, false);
    builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_GZIP, false);
    builder.AddChannelArgument(GRPC_ARG_MAX_CONCURRENT_STREAMS, kMaxStreamsPerConnection);
    builder.AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, kHandshakeTimeoutMilliseconds);
    builder.AddChannelArgument(
        GRPC_ARG_MAX_CONNECTION_IDLE_MS,
        static_cast<int>(std::min<int64_t>(options_.idle_timeout.count(), INT_MAX)));
    // By default, the library disconnects a client that has --grpc_keepalive_time below 5 minutes.
    builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);
    builder.AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0);
    server_ = builder.BuildAndStart();
  }
  ~LibraryServer() override {
    server_.reset();
    drain_queue(*accept_queue_);
  }

  bool is_started() const { return server_ != nullptr; }

  std::string get_peer_name(int socket) const override {
    sockaddr_storage storage{};
    auto* address = reinterpret_cast<sockaddr*>(&storage);
    socklen_t size = sizeof(storage);
    std::array<char, NI_MAXHOST> host{};
    std::array<char, NI_MAXSERV> port{};
    if (getpeername(socket, address, &size) != 0 ||
        getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                    NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
      return "";
    }
    return format_peer_name(host.data(), port.data());
  }

  void add_connection(int socket) override {
    grpc::experimental::ExternalConnectionAcceptor::NewConnectionParameters parameters;
    parameters.fd = socket;
    acceptor_->HandleNewConnection(&parameters);
  }

  // Each waiting thread adds one request, and takes whichever request completes.
  std::unique_ptr<ServerCall> accept_call() override {
    void* tag = new LibraryCall(service_, *accept_queue_, options_);
    bool is_ok = false;
    accept_queue_->Next(&tag, &is_ok);
    std::unique_ptr<ServerCall> call(static_cast<LibraryCall*>(tag));
    return is_ok ? std::move(call) : nullptr;
  }

  void shut_down() override { server_->Shutdown(); }

 private:
  const TransportOptions options_;
  const std::shared_ptr<grpc::ServerCredentials> credentials_;
  grpc::AsyncGenericService service_;
  std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> acceptor_;
  std::unique_ptr<grpc::ServerCompletionQueue> accept_queue_;
  std::unique_ptr<grpc::Server> server_;
};

}  // namespace

std::unique_ptr<ServerTransport> start_server(TransportOptions options) {
  set_fixed_receive_window();
  auto server = std::make_unique<LibraryServer>(std::move(options));
  return server->is_started() ? std::move(server) : nullptr;
}

}  // namespace poolfs::rpc
