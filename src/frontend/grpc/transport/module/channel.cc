#include <grpcpp/create_channel.h>
#include <grpcpp/security/credentials.h>
#include <grpcpp/support/sync_stream.h>

#include "frontend/grpc/transport/module/module.h"

namespace poolfs::rpc {
namespace {

constexpr int kReconnectDelayMilliseconds = 100;

class LibraryChannel final : public Channel {
 public:
  explicit LibraryChannel(const ChannelOptions& options) : options_(options) {
    grpc::ChannelArguments arguments;
    arguments.SetMaxReceiveMessageSize(kMaxResponseSize);
    arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
    arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
    arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
    arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, kReconnectDelayMilliseconds);
    arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, kReconnectDelayMilliseconds);
    // Despite its name, this is the timeout of a connection attempt.
    arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, static_cast<int>(options.timeout.count()));
    channel_ = grpc::CreateCustomChannel(
        "dns:///" + options.address,
        options.has_tls ? grpc::SslCredentials({options.root_certificates, "", ""})
                        : grpc::InsecureChannelCredentials(),
        arguments);
  }

  Status call_method(std::string_view method, std::span<const std::string> requests,
                     const ResponseHandler& handle_response) override {
    using grpc::ByteBuffer;
    grpc::ClientContext context;
    context.set_deadline(std::chrono::system_clock::now() + options_.timeout);
    if (!options_.authorization.empty())
      context.AddMetadata("authorization", options_.authorization);
    // The headers then share a packet with the first request.
    context.set_initial_metadata_corked(!requests.empty());
    const std::string name(method);
    const std::unique_ptr<grpc::ClientReaderWriter<ByteBuffer, ByteBuffer>> stream(
        grpc::internal::ClientReaderWriterFactory<ByteBuffer, ByteBuffer>::Create(
            channel_.get(), {name.c_str(), grpc::internal::RpcMethod::BIDI_STREAMING}, &context));
    if (requests.empty()) stream->WritesDone();
    for (const std::string& request : requests) {
      grpc::WriteOptions write_options;
      if (&request == &requests.back()) write_options.set_last_message();
      if (!stream->Write(make_buffer(request), write_options)) break;
    }
    std::string response;
    for (ByteBuffer buffer; stream->Read(&buffer);) {
      copy_buffer(buffer, response);
      if (handle_response(response)) continue;
      context.TryCancel();
      break;
    }
    const grpc::Status status = stream->Finish();
    return {static_cast<StatusCode>(status.error_code()), status.error_message()};
  }

 private:
  const ChannelOptions options_;
  std::shared_ptr<grpc::Channel> channel_;
};

}  // namespace

std::unique_ptr<Channel> open_channel(const ChannelOptions& options) {
  return std::make_unique<LibraryChannel>(options);
}

}  // namespace poolfs::rpc
