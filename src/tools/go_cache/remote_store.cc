#include "tools/go_cache/remote_store.h"

#include <cstring>

#include "common/os/mapped_memory.h"

namespace poolfs::go_cache {
namespace {

// A new connection is cheaper than receiving more bytes than this of an output that is pinned.
constexpr uint64_t kMaxDiscardedSize = uint64_t{1} << 20;

// A status concerns only its request: a damaged object gives 503 too, and a proxy may limit
// uploads.
bool is_outage(const Error& error) { return error.code == ENOTCONN; }

// Few directories, because a host's first request in each takes further round trips.
std::string get_object_path(const Digest& action_id) {
  const std::string name = format_hex(action_id);
  return fmt::format("{}/{}", name.front(), name);
}

std::string get_successors_path(const Digest& action_id) {
  return get_object_path(action_id) + ".next";
}

// The pages belong to the page cache, so the kernel can reclaim them.
Result<MappedMemory> map_output(const std::string& path, const Entry& entry) {
  const FileDescriptor file = TRY(open_verified_output(path, entry));
  if (entry.output_size == 0) return MappedMemory();
  return MappedMemory::create(entry.output_size, PROT_READ, MAP_SHARED, file.get(), path);
}

// Copies the start of `source` to `destination`, and removes the copied bytes from both spans.
void transfer_bytes(std::span<const std::byte>& source, std::span<std::byte>& destination) {
  const size_t size = std::min(source.size(), destination.size());
  std::memcpy(destination.data(), source.data(), size);
  source = source.subspan(size);
  destination = destination.subspan(size);
}

}  // namespace

std::optional<Entry> RemoteStore::download_entry(const Digest& action_id) {
  bool has_object = false;
  const Result<Entry> entry = try_download_entry(action_id, has_object);
  if (entry) return *entry;
  report_failure(entry.error());
  const int code = entry.error().code;
  // A refusal, such as for overload or a revoked token, does not confirm the local entry.
  if (!has_object && (code == ENOTCONN || code == EIO)) return local_store_.find_entry(action_id);
  std::optional<Entry> refused_entry = local_store_.find_entry(action_id, EntryKind::kRefused);
  if (!refused_entry && (code == ENOENT || code == EBADMSG)) local_store_.remove_entry(action_id);
  return refused_entry;
}

void RemoteStore::upload_entry(const Digest& action_id, const Entry& entry) {
  const auto content = map_output(local_store_.get_output_path(entry), entry);
  if (!content) return report_failure(content.error());
  if (upload_object(get_object_path(action_id),
                    {std::as_bytes(std::span(&entry, 1)), content->get_bytes()}))
    return;
  const Result<void> result = local_store_.add_entry(action_id, entry, EntryKind::kRefused);
  if (!result) report_failure(result.error());
}

std::vector<Digest> RemoteStore::download_successors(const Digest& action_id) {
  std::vector<Digest> successors(kMaxSuccessorCount);
  std::span<std::byte> unused_bytes = std::as_writable_bytes(std::span(successors));
  const Result<void> result =
      send_request("GET", get_successors_path(action_id), {}, [&](Connection::Bytes part) {
        transfer_bytes(part, unused_bytes);
        return Result<void>();
      });
  if (!result) report_failure(result.error());
  successors.resize(kMaxSuccessorCount - unused_bytes.size() / sizeof(Digest));
  return successors;
}

void RemoteStore::upload_successors(const Digest& action_id, std::span<const Digest> successors) {
  upload_object(get_successors_path(action_id), {std::as_bytes(successors)});
}

Result<Entry> RemoteStore::try_download_entry(const Digest& action_id, bool& has_object) {
  Entry entry;
  std::span<std::byte> missing_header = std::as_writable_bytes(std::span(&entry, 1));
  std::unique_ptr<LocalStore::PartialOutput> output;
  bool is_pinned = false;
  uint64_t output_size = 0;
  const auto is_cancelled = [&] { return is_pinned && entry.output_size > kMaxDiscardedSize; };
  const auto receive_part = [&](Connection::Bytes part) -> Result<void> {
    transfer_bytes(part, missing_header);
    if (!missing_header.empty() || entry.magic != Entry::kMagic) return {};
    output_size += part.size();
    is_pinned = is_pinned || (!output && local_store_.pin_output(entry));
    if (is_cancelled()) return make_error(ECANCELED);
    if (is_pinned) return {};
    if (!output) output = TRY(local_store_.create_output());
    return output->append_bytes(part);
  };
  Result<void> local_result;
  const Result<void> result =
      send_request("GET", get_object_path(action_id), {}, [&](Connection::Bytes part) {
        has_object = true;
        return local_result = receive_part(part);
      });
  if (!is_cancelled()) {
    // `result` would report a failure of the local store as an outage.
    TRY(local_result);
    TRY(result);
    if ((!output && !is_pinned) || entry.output_size != output_size) {
      return make_error(EBADMSG, "{}/{} is not an entry of Go's cache", url_.path,
                        get_object_path(action_id));
    }
  }
  if (output) TRY(local_store_.add_output(entry, *output));
  TRY(local_store_.add_entry(action_id, entry));
  return entry;
}

bool RemoteStore::upload_object(const std::string& path,
                                std::initializer_list<Connection::Bytes> body_parts) {
  if (!is_writable_) return false;
  Result<void> result = send_request("PUT", path, body_parts);
  if (result) return true;
  if (result.error().code == ENOENT)
    result = make_error(EINVAL, "PUT {}/{}: status 404", url_.path, path);
  if (result.error().code == EACCES) is_writable_ = false;
  report_failure(result.error());
  return is_outage(result.error()) || result.error().code == EIO || result.error().code == EBUSY;
}

Result<void> RemoteStore::send_request(std::string_view method, const std::string& path,
                                       std::initializer_list<Connection::Bytes> body_parts,
                                       const Connection::BodyHandler& on_body) {
  if (!is_available_) return make_error(ENOTCONN);
  std::unique_ptr<Connection> connection;
  if (const std::scoped_lock lock(mutex_); !idle_connections_.empty()) {
    connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
  }
  if (!connection) connection = std::make_unique<Connection>(url_, options_);
  Result<void> result = connection->send_request(method, path, body_parts, on_body);
  const std::scoped_lock lock(mutex_);
  idle_connections_.push_back(std::move(connection));
  return result;
}

void RemoteStore::report_failure(const Error& error) {
  if (error.code == ENOENT) return;
  if (is_outage(error) && !is_available_.exchange(false)) return;
  const std::scoped_lock lock(mutex_);
  if (!reported_error_codes_.insert(error.code).second) return;
  std::fprintf(stderr, "poolfs go-cache: warning: %s%s\n", describe_error(error).c_str(),
               is_outage(error) ? "; continuing without the shared cache" : "");
}

}  // namespace poolfs::go_cache
