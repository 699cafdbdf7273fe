// Calls as sequences of opaque messages. The gRPC library implements them in a module, which is
// loaded on first use and refers to no symbol of the program. See journal/cache/grpc-listener.md.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace poolfs::rpc {

// The numbers are those of the protocol.
enum class StatusCode : uint8_t {
  kOk = 0,
  kCancelled = 1,
  kInvalidArgument = 3,
  kDeadlineExceeded = 4,
  kNotFound = 5,
  kPermissionDenied = 7,
  kResourceExhausted = 8,
  kFailedPrecondition = 9,
  kOutOfRange = 11,
  kUnimplemented = 12,
  kUnavailable = 14,
  kUnauthenticated = 16,
};

struct Status {
  StatusCode code = StatusCode::kOk;
  std::string message{};
};

// The default of every gRPC library, which clients therefore assume.
inline constexpr size_t kMaxRequestSize = size_t{4} << 20;
inline constexpr size_t kMaxResponseSize = size_t{16} << 20;
// What a connection may have in flight, and what the library buffers for a call that does not read.
inline constexpr size_t kReceiveWindowSize = size_t{1536} << 10;

// Used by one thread, which must call finish_call().
class ServerCall {
 public:
  virtual ~ServerCall() = default;

  // "/SERVICE/METHOD".
  virtual std::string_view get_method() const = 0;
  // Equals ServerTransport::get_peer_name() of the connection.
  virtual std::string get_peer_name() const = 0;
  // `key` is in lowercase.
  virtual std::optional<std::string_view> find_metadata(std::string_view key) const = 0;
  // Both return false once the stream has ended or the call is cancelled.
  virtual bool read_message(std::string& message) = 0;
  virtual bool write_message(std::string message) = 0;
  // True once the library knows of a cancellation, a closed connection or an expired deadline. Any
  // thread may call this while no other method runs.
  virtual bool is_cancelled() = 0;
  // `last_message` needs the status kOk.
  virtual void finish_call(const Status& status, std::optional<std::string> last_message) = 0;
};

// In PEM format.
struct KeyPair {
  std::string certificate_chain;
  std::string private_key;
};

struct TransportOptions {
  std::chrono::milliseconds idle_timeout{};  // Of a connection without calls.
  // Called by a call's thread after each second of a wait for the client. False cancels the call.
  std::function<bool(const ServerCall&, std::chrono::seconds wait_duration)> should_keep_waiting{};
  // Called for each connection. Empty serves without TLS.
  std::function<KeyPair()> get_key_pair{};
};

// Thread-safe. Destruction must follow shut_down(), and the end of every accept_call().
class ServerTransport {
 public:
  virtual ~ServerTransport() = default;

  // Returns the numeric HOST:PORT, or "" if `socket` has lost its connection.
  virtual std::string get_peer_name(int socket) const = 0;
  // Takes ownership of the nonblocking `socket`, and keeps it open while it has calls. Must not
  // follow shut_down().
  virtual void add_connection(int socket) = 0;
  // Returns null once shut_down() has begun.
  virtual std::unique_ptr<ServerCall> accept_call() = 0;
  // Asks the clients to reconnect, and returns when every connection and call has ended.
  virtual void shut_down() = 0;
};

struct ChannelOptions {
  std::string address{};  // HOST:PORT.
  bool has_tls = false;
  std::string root_certificates{};  // In PEM format. Empty selects those of the system.
  std::string authorization{};      // The value of that header, unless it is empty.
  std::chrono::milliseconds timeout = std::chrono::seconds(60);  // Of each call.
};

// Has a connection of its own. Thread-safe.
class Channel {
 public:
  // Returns false to cancel the call.
  using ResponseHandler = std::function<bool(std::string_view)>;

  virtual ~Channel() = default;

  // Sends all of `requests`, until the server ends the call, and then reads the responses.
  virtual Status call_method(std::string_view method, std::span<const std::string> requests,
                             const ResponseHandler& handle_response) = 0;
};

struct TransportModule {
  // Returns null after a failure, which the library logs.
  std::unique_ptr<ServerTransport> (*start_server)(TransportOptions options);
  std::unique_ptr<Channel> (*open_channel)(const ChannelOptions& options);
};

// The module's only exported symbol, a TransportModule.
inline constexpr const char* kModuleSymbol = "kPoolfsGrpcModule";

}  // namespace poolfs::rpc
