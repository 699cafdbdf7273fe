// The lower bound for a mount's latency: the transports and cache flags of poolfs, in front of a
// private table of names and sizes. File content is discarded, and reads return arbitrary bytes.
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <unordered_map>

#include "daemon/daemon_process.h"
#include "frontend/fuse/requests/reply_encoding.h"
#include "frontend/fuse/session/kernel_session.h"

namespace poolfs::fuse {
namespace {

class FloorHandler final : public RequestHandler {
 public:
  explicit FloorHandler(bool is_pinned) : is_pinned_(is_pinned) {
    nodes_[FUSE_ROOT_ID].mode = S_IFDIR | ACCESSPERMS;
  }

  bool can_block(uint32_t /*opcode*/) const override { return false; }

  Reply handle_request(Request& request) override {
    const std::scoped_lock lock(mutex_);
    Node& node = nodes_[request.header.nodeid];
    switch (request.header.opcode) {
      case FUSE_LOOKUP: {
        const auto child = node.children.find(std::string(request.take_name()));
        if (child == node.children.end()) return make_error(ENOENT);
        return request.write_reply(make_entry(child->second));
      }
      case FUSE_MKDIR: {
        const uint32_t mode = S_IFDIR | request.take_arguments<fuse_mkdir_in>().mode;
        return request.write_reply(make_entry(add_child(node, request.take_name(), mode)));
      }
      case FUSE_CREATE: {
        const auto arguments = request.take_arguments<fuse_create_in>();
        const uint64_t node_id = add_child(node, request.take_name(), arguments.mode);
        return request.write_reply(make_entry(node_id), make_open_reply());
      }
      case FUSE_OPEN:
        return request.write_reply(make_open_reply());
      case FUSE_READ: {
        const auto arguments = request.take_arguments<fuse_read_in>();
        return std::min<size_t>(arguments.size, node.size - std::min(node.size, arguments.offset));
      }
      case FUSE_WRITE: {
        const auto arguments = request.take_arguments<fuse_write_in>();
        node.size = std::max(node.size, arguments.offset + arguments.size);
        return request.write_reply(fuse_write_out{.size = arguments.size, .padding = 0});
      }
      case FUSE_GETATTR:
      case FUSE_SETATTR:
        return request.write_reply(encode_attributes(get_attributes(request.header.nodeid)));
      case FUSE_RENAME: {
        Node& target = nodes_[request.take_arguments<fuse_rename_in>().newdir];
        const auto source = node.children.extract(std::string(request.take_name()));
        if (source.empty()) return make_error(ENOENT);
        target.children[std::string(request.take_name())] = source.mapped();
        return 0;
      }
      case FUSE_UNLINK:
      case FUSE_RMDIR:
        node.children.erase(std::string(request.take_name()));
        return 0;
      case FUSE_OPENDIR:
        return request.write_reply(fuse_open_out{});
      case FUSE_STATFS:
        return request.write_reply(encode_space_usage({}));
      case FUSE_READDIR:
      case FUSE_FLUSH:
      case FUSE_RELEASE:
      case FUSE_RELEASEDIR:
        return 0;
      default:
        return make_error(ENOSYS);
    }
  }

 private:
  // Never freed: a run is short.
  struct Node {
    uint32_t mode = 0;
    uint64_t size = 0;
    std::unordered_map<std::string, uint64_t> children;
  };

  static fuse_open_out make_open_reply() {
    fuse_open_out reply{};
    reply.open_flags = choose_open_flags(false);
    return reply;
  }

  uint64_t add_child(Node& parent, std::string_view name, uint32_t mode) {
    const uint64_t node_id = ++last_node_id_;
    nodes_[node_id].mode = mode;
    parent.children[std::string(name)] = node_id;
    return node_id;
  }

  Attributes get_attributes(uint64_t node_id) {
    const Node& node = nodes_[node_id];
    return {.inode = InodeNumber{node_id},
            .serial_number = static_cast<uint32_t>(node_id),
            .mode = node.mode,
            .link_count = 1,
            .size = node.size};
  }

  fuse_entry_out make_entry(uint64_t node_id) {
    const Attributes attributes = get_attributes(node_id);
    return encode_entry(node_id, attributes,
                        is_pinned_ && S_ISDIR(attributes.mode) ? kUnlimitedNameTimeout
                                                               : std::chrono::nanoseconds(0));
  }

  const bool is_pinned_;
  std::mutex mutex_;
  std::unordered_map<uint64_t, Node> nodes_;
  uint64_t last_node_id_ = FUSE_ROOT_ID;
};

Result<void> serve_floor(const std::string& mount_point, TransportChoice choice, bool is_pinned) {
  prepare_daemon_process();
  const KernelMountOptions options{.source = "floor"};
  const auto path = TRY(prepare_mount_point(mount_point, options));
  const auto mount = TRY(KernelMount::create(path, options));
  FloorHandler handler(is_pinned);
  const auto session = TRY(KernelSession::start(*mount, handler, choice));
  session->wait_for_end(TRY(open_termination_event()).get());
  return {};
}

int run_program(int argument_count, char** arguments) {
  CLI::App program("Mounts a file system that does no work, until SIGTERM", "poolfs-fuse-floor");
  std::string mount_point;
  std::string transport = "auto";
  bool is_pinned = false;
  program.add_option("MOUNTPOINT", mount_point)->required();
  program.add_option("--fuse-transport", transport)->check(CLI::IsMember(get_transport_choices()));
  program.add_flag("--pinned", is_pinned, "Let the kernel cache the names of directories");
  CLI11_PARSE(program, argument_count, arguments);
  const auto result = serve_floor(mount_point, get_transport_choices().at(transport), is_pinned);
  if (!result) fmt::print(stderr, "poolfs-fuse-floor: {}\n", describe_error(result.error()));
  return result ? 0 : 1;
}

}  // namespace
}  // namespace poolfs::fuse

int main(int argc, char** argv) {
  try {
    return poolfs::fuse::run_program(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "poolfs-fuse-floor: %s\n", error.what());
    return 1;
  }
}
