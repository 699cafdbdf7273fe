// Go's entries on an HTTP listener. One object holds an entry and its output, so a hit is one
// request, and eviction cannot separate the two.
#pragma once

#include <atomic>
#include <set>

#include "common/net/http_connection.h"
#include "tools/go_cache/local_store.h"

namespace poolfs::go_cache {

inline constexpr size_t kMaxSuccessorCount = 64;

// No failure reaches the build: each kind is printed once. After a request without a
// response, no further request is sent. Thread-safe.
class RemoteStore {
 public:
  RemoteStore(http::Url url, http::ClientOptions options, LocalStore& local_store)
      : url_(std::move(url)), options_(std::move(options)), local_store_(local_store) {
    // A miss removes the local entry, so an outage must not look like one.
    if ((url_.path + "/").starts_with(http::kMissOnOutagePrefix))
      url_.path.erase(0, http::kMissOnOutagePrefix.size() - 1);
  }

  // Adds the entry to the local store. An absent object may have been pruned as poisoned, so a
  // local entry stands in only in an outage, or if the listener has refused its upload.
  std::optional<Entry> download_entry(const Digest& action_id);

  // The local store must have pinned the entry's output.
  void upload_entry(const Digest& action_id, const Entry& entry);

  // See downloader.h. An absent list is empty.
  std::vector<Digest> download_successors(const Digest& action_id);
  void upload_successors(const Digest& action_id, std::span<const Digest> successors);

 private:
  using Connection = http::ClientConnection;

  // Sets `has_object` once the listener has begun to send one.
  Result<Entry> try_download_entry(const Digest& action_id, bool& has_object);
  // Returns false if the listener refuses the object.
  bool upload_object(const std::string& path, std::initializer_list<Connection::Bytes> body_parts);
  Result<void> send_request(std::string_view method, const std::string& path,
                            std::initializer_list<Connection::Bytes> body_parts = {},
                            const Connection::BodyHandler& on_body = {});
  // Ignores ENOENT.
  void report_failure(const Error& error);

  http::Url url_;
  const http::ClientOptions options_;
  LocalStore& local_store_;
  std::atomic<bool> is_available_ = true;
  std::atomic<bool> is_writable_ = true;

  std::mutex mutex_;
  std::vector<std::unique_ptr<Connection>> idle_connections_;
  std::set<int> reported_error_codes_;
};

}  // namespace poolfs::go_cache
