#pragma once

#include "frontend/grpc/protocol/schema.h"
#include "frontend/grpc/transport/transport.h"
#include "remote_cache.pb.h"

namespace poolfs::test {

using rpc::StatusCode;

// With SHA-256.
pb::Digest compute_digest(std::string_view blob);
// Returns HASH/SIZE.
std::string format_digest(std::string_view blob);
std::string compress_text(std::string_view text);
// Returns "invalid" unless `frame` is one whole frame that states its size.
std::string decompress_text(std::string_view frame);

template <typename Response>
struct Reply {
  const Response* operator->() const { return &responses.at(0); }

  StatusCode code{};
  std::string message{};
  std::vector<Response> responses{};
};

// A client of the instance "cache", unless an argument names another.
class GrpcClient {
 public:
  // `url` is SCHEME://HOST:PORT.
  explicit GrpcClient(std::string_view url, rpc::ChannelOptions options = {});

  template <typename Response>
  Reply<Response> call_stream(std::string_view method,
                              std::span<const std::string> requests) const {
    Reply<Response> reply;
    const rpc::Status status = channel_->call_method(method, requests, [&](std::string_view bytes) {
      return reply.responses.emplace_back().ParseFromString(std::string(bytes));
    });
    return {status.code, status.message, std::move(reply.responses)};
  }
  template <typename Response>
  Reply<Response> call_method(std::string_view method,
                              const google::protobuf::Message& request) const {
    return call_stream<Response>(method, std::array{request.SerializeAsString()});
  }
  rpc::Channel& get_channel() const { return *channel_; }

  Reply<pb::ServerCapabilities> get_capabilities(const std::string& instance = "cache") const;
  // The action's digest is that of `key`.
  Reply<pb::ActionResult> get_action(std::string_view key) const;
  Reply<pb::ActionResult> update_action(std::string_view key, const pb::ActionResult& result) const;
  Reply<pb::FindMissingBlobsResponse> find_missing(std::span<const std::string> blobs) const;

  static std::vector<pb::WriteRequest> split_upload(const std::string& name, std::string_view data,
                                                    size_t chunk_size = size_t{64} << 10);
  Reply<pb::WriteResponse> send_upload(const std::vector<pb::WriteRequest>& requests) const;
  Reply<pb::WriteResponse> write_blob(std::string_view blob,
                                      const std::string& instance = "cache") const;
  // Joins the data in one response.
  Reply<pb::ReadResponse> read_resource(const std::string& name, int64_t offset = 0,
                                        int64_t limit = 0) const;
  Reply<pb::ReadResponse> read_blob(std::string_view blob) const {
    return read_resource("cache/blobs/" + format_digest(blob));
  }

 private:
  std::unique_ptr<rpc::Channel> channel_;
};

}  // namespace poolfs::test
