#include "frontend/fuse/bypass_handler.h"

#include "frontend/caller/mount_id_maps.h"
#include "frontend/fuse/requests/reply_encoding.h"

namespace poolfs::fuse {
namespace {

// No alias has both bits.
constexpr uint64_t kFirstControlNodeId = uint64_t{3} << 62;

// The service applies no ID map, so it must not recognize a thread that has one.
BypassService::Requester get_requester(const Request& request) {
  if (request.id_map != nullptr) return {kUnmappedId, kUnmappedId, request.header.pid};
  return {request.header.uid, request.header.gid, request.header.pid};
}

}  // namespace

Reply BypassHandler::handle_request(Request& request) {
  const std::span<const std::byte> payload = request.payload;
  if (std::optional<Reply> reply = intercept_request(request)) return *std::move(reply);
  request.payload = payload;
  return handler_.handle_request(request);
}

std::optional<Reply> BypassHandler::intercept_request(Request& request) {
  const fuse_in_header& header = request.header;
  if (header.opcode == FUSE_OPEN) return intercept_open(request);
  if (header.nodeid >= kFirstControlNodeId) return make_error(EACCES);
  if (header.opcode == FUSE_LOOKUP) return intercept_lookup(request);
  if (header.opcode != FUSE_IOCTL) return std::nullopt;
  const auto output = service_.answer_ioctl(request.take_arguments<fuse_ioctl_in>().cmd);
  if (!output) return std::nullopt;
  const size_t header_size = request.write_reply(fuse_ioctl_out{});
  std::memcpy(&request.reply_buffer[header_size], output->data(), output->size());
  return header_size + output->size();
}

std::optional<Reply> BypassHandler::intercept_lookup(Request& request) {
  const std::string_view name = request.take_name();
  if (name.size() <= kMaxNameLength) return std::nullopt;
  const InodeNumber directory = handler_.get_inode(request.header.nodeid);
  const auto node = service_.look_up_control_name(get_requester(request), directory, name);
  if (!node && node.error().code == ENAMETOOLONG) return std::nullopt;
  if (!node) return tl::make_unexpected(node.error());
  const auto timeout = node->is_name_cacheable ? kUnlimitedNameTimeout : std::chrono::nanoseconds{};
  return request.write_reply(
      encode_entry(kFirstControlNodeId + node->index, node->attributes, timeout));
}

std::optional<Reply> BypassHandler::intercept_open(Request& request) {
  const uint64_t node_id = request.header.nodeid;
  if (node_id < kFirstControlNodeId) return std::nullopt;
  const uint32_t flags = request.take_arguments<fuse_open_in>().flags;
  return make_error(
      service_.open_control_node(get_requester(request), node_id - kFirstControlNodeId, flags));
}

}  // namespace poolfs::fuse
