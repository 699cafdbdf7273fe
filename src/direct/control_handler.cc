#include "direct/control_handler.h"

#include <fcntl.h>

#include <charconv>

#include "fuse/reply_encoding.h"

namespace poolfs::direct {
namespace {

// The ID of a control node is {3: 2, session ID: 54, candidate index: 8}. No alias has both bits.
constexpr uint64_t kAddressNodeId = uint64_t{3} << 62;
// The owner of root's grant node. Any user but root would do.
constexpr uint32_t kForeignUid = 1;

uint64_t parse_hex(std::string_view text) {
  uint64_t value = 0;
  std::from_chars(text.data(), text.data() + kHexDigitCount, value, 16);
  return value;
}

int get_access_mask(uint32_t access_mode) {
  return (access_mode != O_WRONLY ? R_OK : 0) | (access_mode != O_RDONLY ? W_OK : 0);
}

// Returns what `take` reads from `request`, and leaves it there.
auto peek_request(fuse::Request& request, const auto& take) {
  const std::span<const std::byte> payload = request.payload;
  const auto value = std::invoke(take, request);
  request.payload = payload;
  return value;
}

}  // namespace

fuse::Reply ControlHandler::handle_request(fuse::Request& request) {
  const fuse_in_header& header = request.header;
  if (header.nodeid >= kAddressNodeId) return handle_control_node(request);
  if (header.opcode == FUSE_LOOKUP && request.payload.size() >= kControlNameSize) {
    const std::string_view name = peek_request(request, &fuse::Request::take_name);
    if (name.size() == kControlNameSize && name.starts_with(kControlPrefix)) {
      return look_up_control_name(request, name.substr(kControlPrefix.size()));
    }
  } else if (header.opcode == FUSE_OPEN && has_pending_reopens_) {
    if (const auto file = take_pending_reopen(header)) return finish_reopen(request, *file);
  } else if (header.opcode == FUSE_IOCTL) {
    const auto arguments = peek_request(request, &fuse::Request::take_arguments<fuse_ioctl_in>);
    if (arguments.cmd == kCallCountsIoctl) {
      return request.write_reply(fuse_ioctl_out{}, get_call_counts());
    }
  }
  return handler_.handle_request(request);
}

std::shared_ptr<Endpoint> ControlHandler::find_endpoint(const fuse::Request& request,
                                                        uint64_t session_id) {
  std::shared_ptr<Endpoint> endpoint = server_.find_endpoint(session_id);
  if (!endpoint) return nullptr;
  const Caller& caller = endpoint->get_session().get_caller();
  return caller.uid == request.header.uid && caller.gid == request.header.gid ? endpoint : nullptr;
}

fuse::Reply ControlHandler::look_up_control_name(fuse::Request& request, std::string_view name) {
  const ControlKind kind{name.front()};
  if (kind == ControlKind::kAddress) {
    return request.write_reply(TRY(describe_control_node(request, kAddressNodeId)));
  }
  const Token token{parse_hex(name.substr(1)), parse_hex(name.substr(1 + kHexDigitCount))};
  const std::shared_ptr<Endpoint> endpoint = find_endpoint(request, token.session_id);
  if (!endpoint) return make_error(ENOKEY);
  if (kind == ControlKind::kReopen) {
    return request.write_reply(TRY(begin_reopen(request, endpoint->get_session(), token.secret)));
  }
  if (token.secret != endpoint->get_token().secret) return make_error(ENOKEY);
  const auto index = endpoint->add_candidate(handler_.get_inode(request.header.nodeid));
  if (!index) return make_error(EMFILE);
  const uint64_t node_id =
      kAddressNodeId + token.session_id * Endpoint::kMaxCandidateCount + *index;
  return request.write_reply(TRY(describe_control_node(request, node_id)));
}

// The library lets user 0 do everything, whereas the kernel's checks depend on capabilities. So
// opening root's grant node takes CAP_DAC_OVERRIDE, and its O_NOATIME takes CAP_FOWNER.
Result<fuse_entry_out> ControlHandler::describe_control_node(const fuse::Request& request,
                                                             uint64_t node_id) {
  Attributes attributes{.mode = S_IFREG, .uid = geteuid(), .gid = getegid(), .is_sealed = true};
  if (node_id == kAddressNodeId) {
    attributes.size = TRY(server_.start_listening());
    return fuse::encode_entry(node_id, attributes, fuse::kUnlimitedNameTimeout);
  }
  attributes.mode |= S_IRUSR | S_IWUSR;
  attributes.uid = request.header.uid;
  if (attributes.uid == 0 && has_kernel_permissions_) attributes.uid = kForeignUid;
  return fuse::encode_entry(node_id, attributes);
}

// The kernel sends an OPEN with O_RDWR only through a writable mount.
fuse::Reply ControlHandler::handle_control_node(fuse::Request& request) {
  if (request.header.opcode != FUSE_OPEN) return make_error(EACCES);
  const uint64_t number = request.header.nodeid - kAddressNodeId;
  const auto endpoint = find_endpoint(request, number / Endpoint::kMaxCandidateCount);
  const auto directory =
      endpoint ? endpoint->find_candidate(number % Endpoint::kMaxCandidateCount) : std::nullopt;
  const uint32_t flags = request.take_arguments<fuse_open_in>().flags;
  if (!directory || (flags & O_NOATIME) == 0) return make_error(EACCES);
  TRY(sandbox_check_.check_grant(request.header.pid, *directory, request.stop_token));
  endpoint->get_session().get_grants().add_grant(*directory, (flags & O_ACCMODE) == O_RDWR);
  return make_error(kGrantedErrno);
}

// A name in another directory could be on a writable mount, although the handle's is read-only.
Result<fuse_entry_out> ControlHandler::begin_reopen(const fuse::Request& request, Session& session,
                                                    uint64_t secret) {
  const fuse_in_header& header = request.header;
  const std::shared_ptr<SessionFile> file = session.find_reopened_file(secret);
  if (!file || file->start_directory != handler_.get_inode(header.nodeid))
    return make_error(ENOKEY);
  Caller caller = session.get_caller();
  caller.stop_token = request.stop_token;
  const fuse_entry_out entry =
      TRY(handler_.add_node_for_handle(caller, file->inode, get_access_mask(file->access_mode)));
  const std::scoped_lock lock(mutex_);
  std::erase_if(pending_reopens_, [&](const PendingReopen& reopen) {
    return reopen.file.expired() ||
           (!reopen.file.owner_before(file) && !file.owner_before(reopen.file));
  });
  pending_reopens_.push_back({header.pid, header.uid, entry.nodeid, file});
  has_pending_reopens_ = true;
  return entry;
}

std::shared_ptr<SessionFile> ControlHandler::take_pending_reopen(const fuse_in_header& header) {
  std::shared_ptr<SessionFile> file;
  const std::scoped_lock lock(mutex_);
  std::erase_if(pending_reopens_, [&](const PendingReopen& reopen) {
    const bool is_match = !file && reopen.thread_id == header.pid && reopen.uid == header.uid &&
                          reopen.node_id == header.nodeid;
    if (is_match) file = reopen.file.lock();
    return is_match || reopen.file.expired();
  });
  has_pending_reopens_ = !pending_reopens_.empty();
  return file;
}

fuse::Reply ControlHandler::finish_reopen(fuse::Request& request, SessionFile& file) {
  const uint32_t flags = request.take_arguments<fuse_open_in>().flags;
  if ((flags & (O_ACCMODE | O_TRUNC | FileSystem::kOpenForExecution)) != file.access_mode) {
    return make_error(EACCES);
  }
  if (file.is_busy.exchange(true)) return make_error(EBUSY);
  file.reopen_secret = 0;
  return request.write_reply(TRY(handler_.adopt_file(request, std::move(*file.file), flags)));
}

}  // namespace poolfs::direct
