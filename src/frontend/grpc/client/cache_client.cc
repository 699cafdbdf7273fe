#include "frontend/grpc/client/cache_client.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include "common/net/socket_address.h"
#include "common/text.h"
#include "frontend/grpc/protocol/message.h"
#include "frontend/grpc/transport/load_module.h"

namespace poolfs::rpc {
namespace {

constexpr std::string_view kTlsScheme = "grpcs://";
constexpr size_t kChunkSize = size_t{256} << 10;

std::string compute_hash(std::string_view content) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const uint8_t*>(content.data()), content.size(), hash.data());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

std::string format_digest(std::string_view hash, int64_t size) {
  return MessageWriter()
      .add_bytes(kDigestHash, hash)
      .add_integer(kDigestSizeBytes, size)
      .take_message();
}

MessageWriter start_action_request(std::string_view instance, Field field, std::string_view key) {
  MessageWriter request;
  request.add_bytes(kRequestInstanceName, instance)
      .add_bytes(field, format_digest(compute_hash(key), std::ssize(key)));
  return request;
}

int get_error_code(const Status& status) {
  const StatusCode code = status.code;
  if (status.message.ends_with(kOverloadMessage)) return EBUSY;
  if (code == StatusCode::kNotFound) return ENOENT;
  if (code == StatusCode::kResourceExhausted) return ENOSPC;
  return code == StatusCode::kUnavailable ? EIO : EPROTO;
}

}  // namespace

BlobDigest compute_blob_digest(std::string_view content) {
  return {compute_hash(content), content.size()};
}

std::string format_action_result(std::span<const BlobDigest> outputs) {
  MessageWriter result;
  for (size_t index = 0; index < outputs.size(); ++index) {
    const BlobDigest& digest = outputs[index];
    MessageWriter file;
    file.add_bytes(kOutputFilePath, fmt::format("output-{}", index))
        .add_bytes(kOutputFileDigest,
                   format_digest(digest.hash, static_cast<int64_t>(digest.size)));
    result.add_bytes(kActionResultOutputFiles, file.take_message());
  }
  return result.take_message();
}

bool CacheClient::is_url(std::string_view text) {
  return text.starts_with("grpc://") || text.starts_with(kTlsScheme);
}

Result<CacheClient> CacheClient::open(std::string_view url, ChannelOptions options) {
  options.has_tls = url.starts_with(kTlsScheme);
  take_name(url);
  options.address = take_name(url);
  TRY(split_address(options.address));
  CacheClient client;
  client.instance_ = url.substr(0, url.find_last_not_of('/') + 1);
  client.channel_ = TRY(load_transport_module())->open_channel(options);
  return client;
}

std::string CacheClient::compute_action_hash(std::string_view key) { return compute_hash(key); }

Result<std::string> CacheClient::call_method(std::string_view method,
                                             std::span<const std::string> requests) const {
  std::string text;
  const Status status = channel_->call_method(method, requests, [&](std::string_view response) {
    const auto message = MessageReader::parse(response);
    if (message) text += method == kRead ? message->get_bytes(kReadResponseData) : response;
    return message.has_value();
  });
  if (status.code == StatusCode::kOk) return text;
  return make_error(get_error_code(status), "gRPC status {}: {}", static_cast<int>(status.code),
                    status.message);
}

Result<void> CacheClient::query_capabilities() const {
  const auto request = MessageWriter().add_bytes(kRequestInstanceName, instance_).take_message();
  TRY(call_method(kGetCapabilities, {&request, 1}));
  return {};
}

Result<void> CacheClient::write_blob(std::string_view hash, std::string_view content,
                                     bool is_finished) const {
  MessageWriter request;
  request.add_bytes(
      kRequestResourceName,
      fmt::format("{}{}uploads/{}/blobs/{}/{}", instance_, instance_.empty() ? "" : "/",
                  "00000000-0000-4000-8000-000000000000", hash, content.size()));
  std::vector<std::string> requests;
  for (size_t offset = 0; offset < content.size() || offset == 0; offset += kChunkSize) {
    request.add_integer(kWriteOffset, static_cast<int64_t>(offset))
        .add_bytes(kWriteData, content.substr(offset, kChunkSize));
    if (is_finished && offset + kChunkSize >= content.size())
      request.add_integer(kWriteFinishWrite, 1);
    requests.push_back(request.take_message());
  }
  const std::string response = TRY(call_method(kWrite, requests));
  const int64_t size = TRY(MessageReader::parse(response)).get_integer(kWriteResponseCommittedSize);
  if (size == std::ssize(content)) return {};
  return make_error(EPROTO, "the server has committed {} of {} bytes", size, content.size());
}

void CacheClient::abandon_upload(std::string_view content) const {
  std::ignore = write_blob(compute_hash(content), content, /*is_finished=*/false);
}

Result<void> CacheClient::store_blob(const BlobDigest& digest, std::string_view content) const {
  return write_blob(digest.hash, content, /*is_finished=*/true);
}

Result<void> CacheClient::store_result(std::string_view key, std::string_view result) const {
  const std::string request = start_action_request(instance_, kUpdateActionResultActionDigest, key)
                                  .add_bytes(kUpdateActionResultActionResult, result)
                                  .take_message();
  TRY(call_method(kUpdateActionResult, {&request, 1}));
  return {};
}

Result<void> CacheClient::store_entry(std::string_view key, std::string_view content) const {
  const BlobDigest digest = compute_blob_digest(content);
  TRY(store_blob(digest, content));
  return store_result(key, format_action_result({&digest, 1}));
}

Result<std::string> CacheClient::fetch_result(std::string_view key) const {
  const std::string request =
      start_action_request(instance_, kGetActionResultActionDigest, key).take_message();
  return call_method(kGetActionResult, {&request, 1});
}

Result<std::string> CacheClient::fetch_blob(const BlobDigest& digest) const {
  const std::string name = fmt::format("{}{}blobs/{}/{}", instance_, instance_.empty() ? "" : "/",
                                       digest.hash, digest.size);
  const std::string request = MessageWriter().add_bytes(kRequestResourceName, name).take_message();
  return call_method(kRead, {&request, 1});
}

Result<std::string> CacheClient::fetch_entry(std::string_view key) const {
  const std::string result = TRY(fetch_result(key));
  MessageReader digest = TRY(MessageReader::parse(result));
  for (const Field field : {kActionResultOutputFiles, kOutputFileDigest})
    digest = TRY(MessageReader::parse(digest.get_bytes(field)));
  return fetch_blob({std::string(digest.get_bytes(kDigestHash)),
                     static_cast<uint64_t>(digest.get_integer(kDigestSizeBytes))});
}

}  // namespace poolfs::rpc
