#include "go_cache/remote_store.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <cstring>

namespace poolfs::go_cache {
namespace {

// Few directories, because a host's first request in each takes further round trips.
std::string get_object_path(const Digest& action_id) {
  const std::string name = format_hex(action_id);
  return fmt::format("{}/{}", name.front(), name);
}

}  // namespace

std::optional<Entry> RemoteStore::download_entry(const Digest& action_id) {
  if (!is_available_) return std::nullopt;
  const Result<Entry> entry = try_download_entry(action_id);
  if (entry) return *entry;
  if (entry.error().code != ENOENT) report_failure(entry.error());
  return std::nullopt;
}

void RemoteStore::upload_entry(const Digest& action_id, const Entry& entry) {
  if (!is_available_ || !is_writable_) return;
  const Result<void> result = try_upload_entry(action_id, entry);
  if (result) return;
  if (result.error().code == EACCES) is_writable_ = false;
  report_failure(result.error());
}

void RemoteStore::refresh_entry(const Digest& action_id, const Entry& entry) {
  if (!is_available_) return;
  const Result<void> result = send_request("HEAD", action_id);
  if (result) return;
  if (result.error().code == ENOENT) return upload_entry(action_id, entry);
  report_failure(result.error());
}

Result<Entry> RemoteStore::try_download_entry(const Digest& action_id) {
  Entry entry;
  std::span<std::byte> missing_header = std::as_writable_bytes(std::span(&entry, 1));
  std::unique_ptr<LocalStore::PartialOutput> output;
  TRY(send_request("GET", action_id, {}, [&](Connection::Bytes part) -> Result<void> {
    const size_t header_size = std::min(part.size(), missing_header.size());
    std::memcpy(missing_header.data(), part.data(), header_size);
    missing_header = missing_header.subspan(header_size);
    if (!missing_header.empty()) return {};
    if (!output) output = TRY(local_store_.create_output());
    return output->append_bytes(part.subspan(header_size));
  }));
  if (!output || entry.magic != Entry::kMagic || entry.output_size != output->size) {
    return make_error(EBADMSG, "{}/{} is not an entry of Go's cache", url_.path,
                      get_object_path(action_id));
  }
  TRY(local_store_.add_entry(action_id, entry, *output));
  return entry;
}

Result<void> RemoteStore::try_upload_entry(const Digest& action_id, const Entry& entry) {
  const std::string path = local_store_.get_output_path(entry);
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) return make_system_error(path);
  const size_t mapping_size = std::max<size_t>(entry.output_size, 1);
  const MappedMemory content = TRY(
      MappedMemory::create(mapping_size, PROT_READ, MAP_SHARED | MAP_POPULATE, file.get(), path));
  return send_request(
      "PUT", action_id,
      {std::as_bytes(std::span(&entry, 1)), content.get_bytes().first(entry.output_size)});
}

Result<void> RemoteStore::send_request(std::string_view method, const Digest& action_id,
                                       std::initializer_list<Connection::Bytes> body_parts,
                                       const Connection::BodyHandler& on_body) {
  std::unique_ptr<Connection> connection;
  if (const std::scoped_lock lock(mutex_); !idle_connections_.empty()) {
    connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
  }
  if (!connection) connection = std::make_unique<Connection>(url_, options_);
  Result<void> result =
      connection->send_request(method, get_object_path(action_id), body_parts, on_body);
  const std::scoped_lock lock(mutex_);
  idle_connections_.push_back(std::move(connection));
  return result;
}

void RemoteStore::report_failure(const Error& error) {
  const bool is_outage = error.code == ENOTCONN || error.code == EIO;
  if (is_outage && !is_available_.exchange(false)) return;
  const std::scoped_lock lock(mutex_);
  if (!reported_error_codes_.insert(error.code).second) return;
  std::fprintf(stderr, "poolfs go-cache: warning: %s%s\n", describe_error(error).c_str(),
               is_outage ? "; continuing without the shared cache" : "");
}

}  // namespace poolfs::go_cache
