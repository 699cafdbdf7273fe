#include "tools/bench/target.h"

#include <xxhash.h>

#include <cstring>
#include <fstream>
#include <sstream>

#include "common/net/http_connection.h"
#include "frontend/grpc/client/cache_client.h"

namespace poolfs::bench {
namespace {

class DirectoryTarget final : public Target {
 public:
  DirectoryTarget(std::string root, const AccessPattern& pattern)
      : root_(std::move(root)), pattern_(pattern) {}

  Result<void> open_root(const std::string& required_name) override {
    return directory_.open_root(root_, required_name);
  }
  Result<void> ensure_directory(const std::string& path) override {
    return directory_.ensure_directory(path);
  }
  Result<void> store_entry(const Entry& entry, Operation operation,
                           const EntryName& temporary_name) override {
    return pattern_.store_entry(directory_, entry, operation, temporary_name);
  }
  Result<void> fetch_entry(Entry& entry) override {
    return pattern_.fetch_entry(directory_, entry);
  }
  Result<void> probe_entry(Entry& entry) override {
    return pattern_.probe_entry(directory_, entry);
  }
  bool has_file(const std::string& path) override {
    return directory_.get_size(path, 0).has_value();
  }
  Result<void> remove_file(const std::string& path) override {
    return directory_.remove_file(path);
  }

 private:
  std::string root_;
  const AccessPattern& pattern_;
  CacheDirectory directory_;
};

// An entry is one file. The server creates the directories of a PUT.
class HttpTarget final : public Target {
 public:
  explicit HttpTarget(std::vector<http::ClientConnection> shards) : shards_(std::move(shards)) {}

  // Connects, so that no measured operation has to. The next operation reports a failure.
  Result<void> open_root(const std::string& /*required_name*/) override {
    for (http::ClientConnection& shard : shards_) std::ignore = shard.send_request("HEAD", "");
    return {};
  }

  Result<void> store_entry(const Entry& entry, Operation /*operation*/,
                           const EntryName& /*temporary_name*/) override {
    const EntryFile& file = entry.front();
    return select_shard(file.path).send_request("PUT", file.path, {file.content});
  }

  Result<void> fetch_entry(Entry& entry) override {
    EntryFile& file = entry.front();
    size_t size = 0;
    const auto append_part = [&](std::span<const std::byte> part) -> Result<void> {
      const size_t part_size = std::min(part.size(), file.content.size() - size);
      std::memcpy(file.content.data() + size, part.data(), part_size);
      size += part_size;
      return {};
    };
    TRY(select_shard(file.path).send_request("GET", file.path, {}, append_part));
    file.content = file.content.first(size);
    file.is_fetched = true;
    return {};
  }

  Result<void> probe_entry(Entry& entry) override { return fetch_entry(entry); }
  bool has_file(const std::string& path) override {
    return select_shard(path).send_request("HEAD", path).has_value();
  }
  Result<void> remove_file(const std::string& path) override {
    return select_shard(path).send_request("DELETE", path);
  }

 private:
  http::ClientConnection& select_shard(const std::string& path) {
    return shards_[XXH3_64bits(path.data(), path.size()) % shards_.size()];
  }

  std::vector<http::ClientConnection> shards_;
};

// An entry is an action result and its blob, so a store and a hit each take two calls.
class GrpcTarget final : public Target {
 public:
  GrpcTarget(std::string url, const std::string& token)
      : url_(std::move(url)), authorization_(token.empty() ? "" : "Bearer " + token) {}

  // The gRPC library must start after the fork. The next operation reports a failure to connect.
  Result<void> open_root(const std::string& /*required_name*/) override {
    rpc::ChannelOptions options{.authorization = authorization_};
    // As for https://.
    if (const char* path = getenv("SSL_CERT_FILE"))
      std::getline(std::ifstream(path), options.root_certificates, '\0');
    client_ = TRY(rpc::CacheClient::open(url_, options));
    std::ignore = client_.query_capabilities();
    return {};
  }

  Result<void> store_entry(const Entry& entry, Operation /*operation*/,
                           const EntryName& /*temporary_name*/) override {
    const EntryFile& file = entry.front();
    return client_.store_entry(
        file.path, {reinterpret_cast<const char*>(file.content.data()), file.content.size()});
  }

  Result<void> fetch_entry(Entry& entry) override {
    EntryFile& file = entry.front();
    const std::string content = TRY(client_.fetch_entry(file.path));
    file.content = file.content.first(std::min(content.size(), file.content.size()));
    std::memcpy(file.content.data(), content.data(), file.content.size());
    file.is_fetched = true;
    return {};
  }

  Result<void> probe_entry(Entry& entry) override { return fetch_entry(entry); }
  bool has_file(const std::string& path) override { return client_.fetch_entry(path).has_value(); }
  Result<void> remove_file(const std::string& path) override {
    return make_error(ENOTSUP, "{}: gRPC cannot remove an entry", path);
  }

 private:
  const std::string url_;
  const std::string authorization_;
  rpc::CacheClient client_;
};

}  // namespace

Result<std::unique_ptr<Target>> make_target(const std::string& location, const Workload& workload,
                                            const AccessPattern& pattern) {
  const bool is_grpc = rpc::CacheClient::is_url(location);
  if (!is_grpc && workload.has_grpc_target() && !workload.are_directories_separate) {
    return make_error(EINVAL, "gRPC URLs have other names for the objects than {}; use --separate",
                      location);
  }
  if (!is_grpc && !http::Url::is_url(location))
    return std::make_unique<DirectoryTarget>(location, pattern);
  if (workload.pattern != Workload().pattern) {
    return make_error(EINVAL, "--pattern {} selects system calls, and needs a directory, not {}",
                      workload.pattern, location);
  }
  if (workload.fill_percent != 0) {
    return make_error(EINVAL, "--fill needs a directory, not {}; use --working-set", location);
  }
  if (is_grpc && location.find(',') != std::string::npos) {
    return make_error(
        EINVAL, "{}: only HTTP URLs can form a list; pass each gRPC URL as a separate argument",
        location);
  }
  if (is_grpc) return std::make_unique<GrpcTarget>(location, workload.http_token);
  std::vector<http::ClientConnection> shards;
  std::istringstream urls(location);
  for (std::string url; std::getline(urls >> std::ws, url, ',');) {
    shards.emplace_back(TRY(http::Url::parse(url)), http::ClientOptions{workload.http_token});
  }
  return std::make_unique<HttpTarget>(std::move(shards));
}

}  // namespace poolfs::bench
