// Relates requests to the CallResults of their system call.
#include "fuse/pool_handler.h"
#include "fuse/transport/notification.h"

namespace poolfs::fuse {
namespace {

struct PathPosition {
  size_t path_index = 0;
  size_t name_index = 0;
};

// Returns the last position in the first path that has any, or else in the second.
template <typename Predicate>
std::optional<PathPosition> find_position(const PathCall& call, const Predicate& is_match) {
  for (size_t path_index = 0; path_index < call.paths.size(); ++path_index) {
    const std::vector<std::string_view> names = split_path(call.paths[path_index]);
    for (size_t index = names.size(); index-- > 0;) {
      if (is_match(names, index)) return PathPosition{path_index, index};
    }
  }
  return std::nullopt;
}

}  // namespace

void PoolHandler::load_call_results(const Call& call) {
  const fuse_in_header& header = call.request.header;
  call.results = call_results_.take_results(header.pid);
  const bool may_use_results = header.opcode == FUSE_LOOKUP || header.opcode == FUSE_GETATTR ||
                               header.opcode == FUSE_OPEN || header.opcode == FUSE_ACCESS ||
                               header.opcode == FUSE_CREATE;
  if (call.results && !(may_use_results && may_read_path(call) && call.results->is_same_call())) {
    call.results.reset();
  }
}

// Reading a thread's memory waits for its process's munmap(). With a writable mapping, that can
// wait for a lookup of the MountClient in the root, whose lock this request may hold.
bool PoolHandler::may_read_path(const Call& call) {
  const fuse_in_header& header = call.request.header;
  return is_remote_ && header.pid != 0 && !call.node.is_sealed && !is_own_request(call) &&
         !(header.nodeid == FUSE_ROOT_ID && file_cache_.has_mappings());
}

// A request does not say where in the path it is. For a GETATTR, which has no `name`, the names
// that the kernel knows in and above the directory are the evidence.
Result<void> PoolHandler::prefetch_call(const Call& call, std::optional<std::string_view> name) {
  call.results.reset();
  if (!may_read_path(call)) return {};
  const uint64_t node_id = call.request.header.nodeid;
  auto results = std::make_unique<CallResults>(
      call.request.header.pid, CallResults::Origin{call.start_time, call.rename_version});
  const PathCall* path_call = results->read_call();
  if (path_call == nullptr) return {};
  auto position = find_position(*path_call, [&](const auto& names, size_t index) {
    return name ? names[index] == *name : directories_.has_name({node_id, names[index]});
  });
  if (!position && !name) {
    const std::vector<DirectoryTree::Link> chain = directories_.copy_chain(node_id);
    position = find_position(*path_call, [&](const auto& names, size_t index) {
      if (chain.empty()) return index + 1 == names.size();
      return index == 0 || names[index - 1] == chain.front().name;
    });
  }
  if (!position) return {};
  Result<void> result =
      results->resolve_paths(file_system_, call.caller, call.node.inode, position->path_index,
                             position->name_index, has_kernel_permissions_);
  if (result) call.results = std::move(results);
  // Any other error may belong to a later name, or to a wrong guess.
  if (!result && (result.error().code == EINTR || result.error().code == ENOLINK)) return result;
  return {};
}

// The kernel takes a reply for newer than every change that has preceded its request. So it would
// undo a write that has extended the file since the prefetch, and drop the pages beyond that size.
bool PoolHandler::is_overtaken(const Attributes& attributes) {
  const auto file =
      S_ISREG(attributes.mode) ? nodes_.find_file(nodes_.choose_file_id(attributes)) : nullptr;
  return file && (file->copy_size().get_latest() != attributes.size ||
                  !file->has_permissions_of(attributes));
}

Result<std::optional<CallResults::Lookup>> PoolHandler::take_prefetched_lookup(
    const Call& call, const BindingKey& key) {
  const std::string_view name = key.name;
  const auto take_lookup = [&] {
    return call.results ? call.results->take_lookup(call.node.inode, name) : std::nullopt;
  };
  if (auto lookup = take_lookup()) {
    const Attributes child = lookup->child.value_or(Attributes{});
    // If the kernel has the node, it has accepted the first reply, so this is another call.
    const bool is_next_call =
        lookup->is_repeated &&
        invalidate_attributes(device_, nodes_.choose_file_id(child)).has_value();
    if (!is_next_call &&
        !recent_names_.has_contradicting_reply(key, child.inode, call.get_start_time()) &&
        !is_overtaken(child)) {
      return lookup;
    }
  }
  TRY(prefetch_call(call, name));
  auto lookup = take_lookup();
  if (!lookup) call.results.reset();
  return lookup;
}

Result<Attributes> PoolHandler::load_attributes(const Call& call, bool is_file) {
  const auto take_attributes = [&] {
    return call.results ? call.results->take_attributes(call.node.inode) : std::nullopt;
  };
  std::optional<Attributes> attributes = take_attributes();
  if (attributes && is_overtaken(*attributes)) attributes.reset();
  if (!attributes && has_kernel_permissions_ && !is_file) {
    TRY(prefetch_call(call, std::nullopt));
    attributes = take_attributes();
  }
  if (attributes) return *attributes;
  call.results.reset();
  return file_system_.get_attributes(call.caller, call.node.inode);
}

}  // namespace poolfs::fuse
