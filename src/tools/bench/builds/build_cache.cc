#include "tools/bench/builds/build_cache.h"

#include "common/net/http_connection.h"

namespace poolfs::bench {
namespace {

class HttpBuildCache final : public BuildCache {
 public:
  HttpBuildCache(http::Url url, http::ClientOptions options)
      : connection_(std::move(url), std::move(options)) {
    std::ignore = connection_.send_request("HEAD", "");
  }

  Result<std::string> fetch_result(std::string_view key) override {
    std::string result;
    TRY(fetch_file(get_result_path(key), result));
    return result;
  }
  Result<void> store_result(std::string_view key, std::string_view result) override {
    return store_file(get_result_path(key), result);
  }
  Result<void> fetch_blob(const rpc::BlobDigest& digest, std::string& content) override {
    return fetch_file("cas/" + digest.hash, content);
  }
  Result<void> store_blob(const rpc::BlobDigest& digest, std::string_view content) override {
    return store_file("cas/" + digest.hash, content);
  }

 private:
  static std::string get_result_path(std::string_view key) {
    return "ac/" + rpc::CacheClient::compute_action_hash(key);
  }

  Result<void> fetch_file(const std::string& path, std::string& content) {
    content.clear();
    const auto append_part = [&](std::span<const std::byte> part) -> Result<void> {
      content.append(reinterpret_cast<const char*>(part.data()), part.size());
      return {};
    };
    return connection_.send_request("GET", path, {}, append_part);
  }
  Result<void> store_file(const std::string& path, std::string_view content) {
    return connection_.send_request("PUT", path, {std::as_bytes(std::span(content))});
  }

  http::ClientConnection connection_;
};

class GrpcBuildCache final : public BuildCache {
 public:
  explicit GrpcBuildCache(rpc::CacheClient client) : client_(std::move(client)) {
    std::ignore = client_.query_capabilities();
  }

  Result<std::string> fetch_result(std::string_view key) override {
    return client_.fetch_result(key);
  }
  Result<void> store_result(std::string_view key, std::string_view result) override {
    return client_.store_result(key, result);
  }
  Result<void> fetch_blob(const rpc::BlobDigest& digest, std::string& content) override {
    content = TRY(client_.fetch_blob(digest));
    return {};
  }
  Result<void> store_blob(const rpc::BlobDigest& digest, std::string_view content) override {
    return client_.store_blob(digest, content);
  }

 private:
  rpc::CacheClient client_;
};

}  // namespace

Result<std::unique_ptr<BuildCache>> BuildCache::open(const std::string& url,
                                                     const Workload& workload) {
  const std::string& token = workload.http_token;
  if (rpc::CacheClient::is_url(url)) {
    const rpc::ChannelOptions options{.authorization = token.empty() ? "" : "Bearer " + token,
                                      .timeout = workload.stall_timeout};
    return std::make_unique<GrpcBuildCache>(TRY(rpc::CacheClient::open(url, options)));
  }
  if (!http::Url::is_url(url) || url.find(',') != std::string::npos) {
    return make_error(EINVAL, "--builds needs one HTTP or gRPC URL for each host, not {}", url);
  }
  return std::make_unique<HttpBuildCache>(TRY(http::Url::parse(url)),
                                          http::ClientOptions{token, workload.stall_timeout});
}

}  // namespace poolfs::bench
