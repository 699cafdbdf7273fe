#pragma once

#include "frontend/access/authorizer.h"
#include "frontend/cache/bazel_path.h"
#include "frontend/grpc/peer_table.h"
#include "frontend/grpc/protocol/message.h"
#include "frontend/grpc/protocol/resource_name.h"
#include "frontend/grpc/transport/transport.h"

namespace poolfs::rpc {

// What the calls of one listener share.
struct CallServices {
  const CacheStore& store;
  const Authorizer& authorizer;
  AdmissionQueue& read_queue;
  AdmissionQueue& change_queue;
  PeerTable& peers;
};

// A call whose client has been admitted to one instance name. Thread-safe.
class Instance {
 public:
  Instance(const CacheStore& store, Caller caller, ObjectPath root, AdmissionQueue& queue)
      : root_{store, std::move(caller), std::move(root), queue, {}},
        cache_{root_.path.format_text()} {}

  // Its path is the instance name.
  const CacheRequest& get_root() const { return root_; }
  const BazelCache& get_cache() const { return cache_; }
  // `kind` is kActionDirectory or kBlobDirectory.
  Result<CacheRequest> make_request(std::string_view kind, const Digest& digest) const;

  // Fails with ENOENT also if the blob has another size. `buffer` takes the prefix. The caller must
  // hold a slot of the queue, and handle the empty blob.
  Result<ObjectReader> open_blob(const Digest& digest, std::span<std::byte> buffer) const;
  Result<std::string> read_blob(const Digest& digest) const;
  // Records a use of each blob, and returns whether it exists.
  Result<std::vector<bool>> use_blobs(std::span<const Digest> digests) const;
  // The number of threads for independent accesses to the pool.
  size_t get_thread_count() const { return root_.store.is_remote() ? kMaxThreadCount : 1; }

 private:
  static constexpr size_t kMaxThreadCount = 16;

  CacheRequest root_;
  BazelCache cache_;
};

// One call, as its method sees it.
class Call {
 public:
  Call(ServerCall& transport, const CallServices& services, Caller caller, AccessMode mode);

  // Checks the credential for the method, and for `root` unless that is null.
  Result<void> check_access(const ObjectPath* root, bool accesses_pool = true);
  // Also fails while the listener is overloaded.
  Result<Instance> open_instance(ObjectPath root);
  // For a request of the Remote Execution API.
  Result<Instance> open_instance(const MessageReader& request);
  // For a call that does not access the pool.
  bool may_write(const ObjectPath& root) const;
  // True if the client has given up. Any thread may call this, except during a read or write.
  bool is_abandoned() const;

  // Returns nothing at the end of the stream. The next read invalidates the result.
  Result<std::optional<MessageReader>> read_next_request();
  Result<MessageReader> read_request();
  // For a response that is not the last.
  Result<void> write_response(std::string message);

  // For the access log and the metrics.
  std::string token_name;
  std::string path;
  uint64_t received_size = 0;
  uint64_t sent_size = 0;

 private:
  ServerCall& transport_;
  const CallServices& services_;
  Caller caller_;
  const AccessMode mode_;
  const std::string credential_;
  std::string request_;
};

Status convert_to_status(const Error& error);

}  // namespace poolfs::rpc
