#include "grpc_client.h"

#include <fmt/format.h>
#include <sodium.h>
#include <zstd.h>

#include "frontend/grpc/transport/load_module.h"
#include "support/result_assertions.h"

namespace poolfs::test {

pb::Digest compute_digest(std::string_view blob) {
  std::array<uint8_t, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(hash.data(), reinterpret_cast<const uint8_t*>(blob.data()), blob.size());
  pb::Digest digest;
  digest.set_hash(fmt::format("{:02x}", fmt::join(hash, "")));
  digest.set_size_bytes(std::ssize(blob));
  return digest;
}

std::string format_digest(std::string_view blob) {
  return fmt::format("{}/{}", compute_digest(blob).hash(), blob.size());
}

std::string compress_text(std::string_view text) {
  std::string frame(ZSTD_compressBound(text.size()), '\0');
  frame.resize(ZSTD_compress(frame.data(), frame.size(), text.data(), text.size(), 3));
  return frame;
}

std::string decompress_text(std::string_view frame) {
  if (ZSTD_findFrameCompressedSize(frame.data(), frame.size()) != frame.size()) return "invalid";
  std::string text(ZSTD_getFrameContentSize(frame.data(), frame.size()), '\0');
  const size_t size = ZSTD_decompress(text.data(), text.size(), frame.data(), frame.size());
  return size == text.size() ? text : "invalid";
}

GrpcClient::GrpcClient(std::string_view url, rpc::ChannelOptions options) {
  options.has_tls = url.starts_with("grpcs:");
  options.address = url.substr(url.rfind('/') + 1);
  options.timeout = std::chrono::minutes(5);
  channel_ = REQUIRE(rpc::load_transport_module())->open_channel(options);
}

Reply<pb::ServerCapabilities> GrpcClient::get_capabilities(const std::string& instance) const {
  pb::GetCapabilitiesRequest request;
  request.set_instance_name(instance);
  return call_method<pb::ServerCapabilities>(
      "/build.bazel.remote.execution.v2.Capabilities/GetCapabilities", request);
}

Reply<pb::ActionResult> GrpcClient::get_action(std::string_view key) const {
  pb::GetActionResultRequest request;
  request.set_instance_name("cache");
  *request.mutable_action_digest() = compute_digest(key);
  return call_method<pb::ActionResult>(rpc::kGetActionResult, request);
}

Reply<pb::ActionResult> GrpcClient::update_action(std::string_view key,
                                                  const pb::ActionResult& result) const {
  pb::UpdateActionResultRequest request;
  request.set_instance_name("cache");
  *request.mutable_action_digest() = compute_digest(key);
  *request.mutable_action_result() = result;
  return call_method<pb::ActionResult>(rpc::kUpdateActionResult, request);
}

Reply<pb::FindMissingBlobsResponse> GrpcClient::find_missing(
    std::span<const std::string> blobs) const {
  pb::FindMissingBlobsRequest request;
  request.set_instance_name("cache");
  for (const std::string& blob : blobs) *request.add_blob_digests() = compute_digest(blob);
  return call_method<pb::FindMissingBlobsResponse>(rpc::kFindMissingBlobs, request);
}

std::vector<pb::WriteRequest> GrpcClient::split_upload(const std::string& name,
                                                       std::string_view data, size_t chunk_size) {
  std::vector<pb::WriteRequest> requests;
  for (size_t offset = 0; offset < data.size() || offset == 0; offset += chunk_size) {
    requests.emplace_back().set_write_offset(static_cast<int64_t>(offset));
    requests.back().set_data(std::string(data.substr(offset, chunk_size)));
  }
  requests.front().set_resource_name(name);
  requests.back().set_finish_write(true);
  return requests;
}

Reply<pb::WriteResponse> GrpcClient::send_upload(
    const std::vector<pb::WriteRequest>& requests) const {
  std::vector<std::string> messages;
  messages.reserve(requests.size());
  for (const pb::WriteRequest& request : requests) messages.push_back(request.SerializeAsString());
  return call_stream<pb::WriteResponse>(rpc::kWrite, messages);
}

Reply<pb::WriteResponse> GrpcClient::write_blob(std::string_view blob,
                                                const std::string& instance) const {
  return send_upload(split_upload(instance + "/uploads/id/blobs/" + format_digest(blob), blob));
}

Reply<pb::ReadResponse> GrpcClient::read_resource(const std::string& name, int64_t offset,
                                                  int64_t limit) const {
  pb::ReadRequest request;
  request.set_resource_name(name);
  request.set_read_offset(offset);
  request.set_read_limit(limit);
  auto reply = call_method<pb::ReadResponse>(rpc::kRead, request);
  pb::ReadResponse whole;
  for (const pb::ReadResponse& part : reply.responses) *whole.mutable_data() += part.data();
  reply.responses = {whole};
  return reply;
}

}  // namespace poolfs::test
