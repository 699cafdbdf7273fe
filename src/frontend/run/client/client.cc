#include "frontend/run/client/client.h"

namespace poolfs::run {
namespace {

std::span<std::byte> get_status_bytes(struct stat& status) {
  return std::as_writable_bytes(std::span(&status, 1));
}

int finish_status_call(const RpcCall& call, int64_t result, timespec* birth_time) {
  if (birth_time != nullptr) *birth_time = call.reply.birth_time;
  return std::min<int64_t>(result, 0);
}

}  // namespace

int64_t Client::run_call(RpcCall& call, Path path, bool follows_link) {
  if (path.text.size() > kMaxPathSize) return kFallback;
  call.path = path.text;
  call.request.directory_id = path.node_id;
  call.request.follows_last_link = follows_link;
  return connection_.run_call(call);
}

int64_t Client::run_call(RpcCall call, Handle& handle) {
  call.request.handle_id = handle.id;
  return connection_.run_call(call);
}

int Client::get_status(Path path, bool follows_link, struct stat& status, timespec* birth_time) {
  RpcCall call{.request = {Operation::kGetStatus}, .output = get_status_bytes(status)};
  return finish_status_call(call, run_call(call, path, follows_link), birth_time);
}

int Client::check_access(Path path, int mask) {
  RpcCall call{{.operation = Operation::kCheckAccess, .access_mask = static_cast<uint8_t>(mask)}};
  return run_call(call, path, true);
}

int Client::check_link_free_path(Path path) {
  RpcCall call{{.operation = Operation::kCheckAccess, .falls_back_at_links = 1}};
  return run_call(call, path, true);
}

long Client::read_link(Path path, std::span<char> target) {
  target = target.first(std::min(target.size(), kMaxPathSize));
  RpcCall call{.request = {Operation::kReadLink}, .output = std::as_writable_bytes(target)};
  return run_call(call, path, false);
}

int Client::open_file(Path path, bool follows_link, Handle& handle) {
  RpcCall call{{Operation::kOpen}};
  const int64_t result = run_call(call, path, follows_link);
  handle = {call.reply.handle_id, call.reply.stat_inode_number};
  return result;
}

long Client::read_file(Handle& handle, uint64_t offset, std::span<std::byte> buffer) {
  for (size_t start = 0;;) {
    const int64_t result =
        run_call({.request = {.operation = Operation::kRead, .offset = offset + start},
                  .output = buffer.subspan(start, std::min(buffer.size() - start, kMaxDataSize))},
                 handle);
    if (result < 0) return result;
    start += result;
    if (result != kMaxDataSize || start == buffer.size()) return static_cast<long>(start);
  }
}

int Client::get_status(Handle& handle, struct stat& status, timespec* birth_time) {
  RpcCall call{.request = {.operation = Operation::kGetFileStatus, .handle_id = handle.id},
               .output = get_status_bytes(status)};
  return finish_status_call(call, connection_.run_call(call), birth_time);
}

// As on the mount, other hosts of a mapped pool see the access time once close() has returned.
void Client::close_file(Handle& handle) {
  const Slot* slot = connection_.get_slot();
  if (slot == nullptr) return;
  run_call({.request = {Operation::kClose}, .should_wait = slot->is_pool_remote == 0}, handle);
}

std::optional<Token> Client::prepare_reopen(Handle& handle) {
  const int64_t secret = run_call({{Operation::kPrepareReopen}}, handle);
  if (secret < 0) return std::nullopt;
  return Token{connection_.get_session_id(), static_cast<uint64_t>(secret)};
}

}  // namespace poolfs::run
