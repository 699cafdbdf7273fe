#include "frontend/grpc/methods/call.h"

#include "common/thread/parallel_tasks.h"

namespace poolfs::rpc {
namespace {

// FileSystem::use_files() looks up this many paths in one round trip.
constexpr size_t kBlobsPerLookup = 128;
// Clients limit the trailers to 8 KiB, and each byte may take three there.
constexpr size_t kMaxStatusMessageSize = 1024;

StatusCode get_status_code(int error_code) {
  switch (error_code) {
    case EINVAL:
    case ENAMETOOLONG:
    case EFBIG:  // Clients would repeat the upload after RESOURCE_EXHAUSTED.
      return StatusCode::kInvalidArgument;
    case ENOKEY:
      return StatusCode::kUnauthenticated;
    case EACCES:
    case EPERM:
    case EROFS:
      return StatusCode::kPermissionDenied;
    case ENOENT:
      return StatusCode::kNotFound;
    case ENOTDIR:
    case EISDIR:
      return StatusCode::kFailedPrecondition;
    case ERANGE:
      return StatusCode::kOutOfRange;
    case ENOSYS:
      return StatusCode::kUnimplemented;
    case ENOSPC:
    case E2BIG:
      return StatusCode::kResourceExhausted;
    case ECONNABORTED:
      return StatusCode::kCancelled;
    default:
      return StatusCode::kUnavailable;
  }
}

}  // namespace

Result<CacheRequest> Instance::make_request(std::string_view kind, const Digest& digest) const {
  std::vector<std::string> components = root_.path.get_components();
  components.emplace_back(kind);
  components.push_back(digest.hash);
  CacheRequest request = root_;
  request.path = TRY(ObjectPath::create(std::move(components)));
  return request;
}

Result<ObjectReader> Instance::open_blob(const Digest& digest, std::span<std::byte> buffer) const {
  auto blob = root_.store.open_object(root_.caller, cache_.format_path(kBlobDirectory, digest.hash),
                                      buffer);
  if (blob ? blob->get_size() == digest.size : blob.error().code != ENOENT) return blob;
  return make_error(ENOENT, "the cache has no blob {}/{}", digest.hash, digest.size);
}

Result<std::string> Instance::read_blob(const Digest& digest) const {
  if (digest.size == 0) return "";
  std::vector<std::byte> prefix(std::min<uint64_t>(digest.size, kMaxWholeFileSize));
  const AdmissionQueue::Slot slot = root_.queue.acquire_slot();
  return root_.store.check_blob_read(root_.caller, cache_.format_path(kBlobDirectory, digest.hash),
                                     open_blob(digest, prefix).and_then([&](ObjectReader&& blob) {
                                       return blob.read_all(root_.caller);
                                     }));
}

Result<std::vector<bool>> Instance::use_blobs(std::span<const Digest> digests) const {
  std::vector<std::optional<uint64_t>> sizes(digests.size());
  const auto use_group = [&](size_t group_index) -> Result<void> {
    const size_t start = group_index * kBlobsPerLookup;
    std::vector<std::string> paths;
    for (const Digest& digest :
         digests.subspan(start, std::min(kBlobsPerLookup, digests.size() - start))) {
      paths.push_back(cache_.format_path(kBlobDirectory, digest.hash));
    }
    const AdmissionQueue::Slot slot = root_.queue.acquire_slot();
    std::ranges::copy(TRY(root_.store.record_uses(root_.caller, paths)), &sizes[start]);
    return {};
  };
  TRY(run_parallel_tasks((digests.size() + kBlobsPerLookup - 1) / kBlobsPerLookup,
                         get_thread_count(), use_group));
  std::vector<bool> exists(digests.size());
  for (size_t index = 0; index < digests.size(); ++index)
    exists[index] = digests[index].size == 0 || sizes[index] == digests[index].size;
  return exists;
}

Call::Call(ServerCall& transport, const CallServices& services, Caller caller, AccessMode mode)
    : transport_(transport),
      services_(services),
      caller_(std::move(caller)),
      mode_(mode),
      credential_(parse_authorization(transport.find_metadata("authorization").value_or(""))) {}

Result<void> Call::check_access(const ObjectPath* root, bool accesses_pool) {
  AccessRequest request{.credential = credential_,
                        .mode = mode_,
                        .stop_token = caller_.stop_token,
                        .accesses_pool = accesses_pool};
  if (root != nullptr) request.path = root->get_components();
  AccessDecision decision = services_.authorizer.authorize_request(request);
  token_name = std::move(decision.token_name);
  caller_.token_id = decision.token_id;
  return decision.result;
}

Result<Instance> Call::open_instance(ObjectPath root) {
  path = root.format_text();
  TRY(check_access(&root));
  AdmissionQueue& queue =
      mode_ == AccessMode::kWrite ? services_.change_queue : services_.read_queue;
  if (queue.should_refuse_request()) return make_error(EBUSY, "{}", kOverloadMessage);
  Caller caller = caller_;
  if (mode_ == AccessMode::kWrite) {
    caller.check_admission = [this, root](bool may_wait) {
      return services_.authorizer
          .authorize_request(
              {credential_, root.get_components(), mode_, may_wait, caller_.stop_token})
          .result;
    };
  }
  return Instance(services_.store, std::move(caller), std::move(root), queue);
}

Result<Instance> Call::open_instance(const MessageReader& request) {
  return open_instance(TRY(parse_instance_name(request.get_bytes(kRequestInstanceName))));
}

bool Call::may_write(const ObjectPath& root) const {
  const AccessRequest request{.credential = credential_,
                              .path = root.get_components(),
                              .mode = AccessMode::kWrite,
                              .stop_token = caller_.stop_token,
                              .accesses_pool = false};
  return services_.authorizer.authorize_request(request).result.has_value();
}

bool Call::is_abandoned() const {
  return transport_.is_cancelled() || services_.peers.has_ended(transport_.get_peer_name());
}

Result<std::optional<MessageReader>> Call::read_next_request() {
  if (!transport_.read_message(request_)) return std::nullopt;
  received_size += request_.size();
  return TRY(MessageReader::parse(request_));
}

Result<MessageReader> Call::read_request() {
  const std::optional<MessageReader> request = TRY(read_next_request());
  if (!request) return make_error(ECONNABORTED, "the call has ended without a request");
  return *request;
}

Result<void> Call::write_response(std::string message) {
  sent_size += message.size();
  if (transport_.write_message(std::move(message))) return {};
  return make_error(ECONNABORTED, "the client has cancelled the call, or has stopped reading");
}

Status convert_to_status(const Error& error) {
  // The prefix tells the user of a build tool that the connection itself has not failed.
  return {get_status_code(error.code),
          "poolfs: " + describe_error(error).substr(0, kMaxStatusMessageSize)};
}

}  // namespace poolfs::rpc
