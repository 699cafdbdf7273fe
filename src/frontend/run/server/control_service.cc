#include "frontend/run/server/control_service.h"

#include <fcntl.h>

#include "common/text.h"
#include "frontend/run/authorization/sandbox_check.h"

namespace poolfs::run {
namespace {

// Every other control node is a grant node, whose index is the ID of its session.
constexpr uint64_t kAddressNodeIndex = 0;
// The owner of root's grant node. Any user but root would do.
constexpr uint32_t kForeignUid = 1;

Token parse_token(std::string_view text) {
  return {parse_integer<uint64_t>(text.substr(0, kHexDigitCount), 16),
          parse_integer<uint64_t>(text.substr(kHexDigitCount, kHexDigitCount), 16)};
}

}  // namespace

std::shared_ptr<Endpoint> ControlService::find_endpoint(const Requester& requester,
                                                        uint64_t session_id) {
  std::shared_ptr<Endpoint> endpoint = server_.find_endpoint(session_id);
  if (!endpoint) return nullptr;
  const Caller& caller = endpoint->get_session().get_caller();
  return caller.uid == requester.uid && caller.gid == requester.gid ? endpoint : nullptr;
}

Result<BypassService::ControlNode> ControlService::look_up_control_name(const Requester& requester,
                                                                        InodeNumber directory,
                                                                        std::string_view name) {
  if (name.size() != kControlNameSize || !name.starts_with(kControlPrefix)) {
    return make_error(ENAMETOOLONG);
  }
  const ControlKind kind{name[kControlPrefix.size()]};
  Attributes attributes{.mode = S_IFREG, .uid = geteuid(), .gid = getegid(), .is_sealed = true};
  if (kind == ControlKind::kAddress) {
    attributes.size = TRY(server_.start_listening());
    return ControlNode{kAddressNodeIndex, attributes, true};
  }
  const Token token = parse_token(name.substr(kControlPrefix.size() + 1));
  const std::shared_ptr<Endpoint> endpoint = find_endpoint(requester, token.session_id);
  if (!endpoint) return make_error(ENOKEY);
  if (token.secret != endpoint->get_token().secret || directory != kRootInode) {
    return make_error(ENOKEY);
  }
  // The library lets user 0 read everything, whereas the kernel requires a capability for that.
  attributes.mode |= S_IRUSR;
  attributes.uid =
      requester.uid == 0 && mount_.has_kernel_permissions ? kForeignUid : requester.uid;
  return ControlNode{token.session_id, attributes};
}

// The kernel has let the process read a new file in the root. A Landlock rule applies to everything
// below its directory, so the process's domain lets it read every file of the pool.
int ControlService::open_control_node(const Requester& requester, uint64_t index, uint32_t flags) {
  const std::shared_ptr<Endpoint> endpoint = find_endpoint(requester, index);
  if (!endpoint || (flags & O_ACCMODE) != O_RDONLY ||
      is_thread_sandboxed(requester.thread_id, mount_.device)) {
    return EACCES;
  }
  endpoint->get_session().grant_access();
  return kAcceptedErrno;
}

std::optional<std::string> ControlService::answer_ioctl(uint32_t command) {
  if (command != kCallCountsIoctl) return std::nullopt;
  const CallCounts counts = get_call_counts();
  return std::string(reinterpret_cast<const char*>(&counts), sizeof(counts));
}

}  // namespace poolfs::run
