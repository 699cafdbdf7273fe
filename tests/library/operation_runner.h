// Runs one operation on TestHosts or on SystemCallHosts, and describes the outcome as text.
#pragma once

#include <linux/falloc.h>

#include <map>

#include "library/descriptor_operations.h"
#include "support/result_assertions.h"
#include "support/test_pool.h"

namespace poolfs::test {

// Times below this were set explicitly. Later ones come from a clock, and are not compared.
inline constexpr Timestamp kMaxExplicitTime = 1'000'000'000'000;

inline std::string describe_attributes(const Attributes& inode) {
  return fmt::format(
      "mode {:o} links {} owner {}:{} size {} mtime {}", inode.mode, inode.link_count, inode.uid,
      inode.gid, S_ISDIR(inode.mode) ? 0 : inode.size,
      inode.modify_time < kMaxExplicitTime ? std::to_string(inode.modify_time) : "recent");
}

template <typename Host>
class OperationRunner {
 public:
  using Handle = typename decltype(std::declval<Host>().open("", 0))::value_type;

  explicit OperationRunner(std::vector<Host> hosts) : hosts_(std::move(hosts)) {}

  // Returns what the operation read, if anything.
  Result<std::string> run_operation(const Operation& operation) {
    const Host host = get_host(operation.host_index).switch_user(operation.user, operation.user);
    if (operation.kind == OperationKind::kOpen) {
      handles_.erase(operation.handle_index);
      handles_.emplace(operation.handle_index,
                       TRY(host.open(operation.path, operation.flags, operation.mode)));
      return "";
    }
    if (operation.kind == OperationKind::kGetAttributes) {
      return describe_attributes(TRY(host.get_attributes(operation.path)));
    }
    if (!uses_handle(operation.kind)) {
      TRY(run_on_path(host, operation));
      return "";
    }
    if (!handles_.contains(operation.handle_index)) return "no handle";
    return run_on_handle(host.get_caller(), operation);
  }

  // Returns one line for `path` and for everything below it.
  std::string describe_tree(size_t host_index, const std::string& path = ".") const {
    const Host& host = get_host(host_index);
    const Attributes inode = REQUIRE(host.get_attributes(path));
    std::string description = fmt::format("{}: {}", path, describe_attributes(inode));
    if (S_ISLNK(inode.mode)) description += " target " + REQUIRE(host.read_symlink(path));
    if (S_ISREG(inode.mode)) {
      Handle file = REQUIRE(host.open(path, O_RDONLY));
      description += " " + REQUIRE(describe_content(file, 0, inode.size + 1));
    }
    description += "\n";
    if (!S_ISDIR(inode.mode)) return description;
    for (const std::string& name : REQUIRE(host.list_names(path))) {
      description += describe_tree(host_index, path + "/" + name);
    }
    return description;
  }

  const std::map<size_t, Handle>& get_handles() const { return handles_; }

 private:
  const Host& get_host(size_t host_index) const { return hosts_[host_index % hosts_.size()]; }

  static Result<std::string> describe_content(Handle& file, uint64_t offset, uint64_t length) {
    std::string content(length, '\xAA');
    content.resize(TRY(file.read({}, offset, std::as_writable_bytes(std::span(content)))));
    return describe_bytes(content);
  }

  Result<std::string> run_on_handle(const Caller& caller, const Operation& operation) {
    Handle& file = handles_.at(operation.handle_index);
    const std::string content = generate_content(operation.seed, operation.length);
    const auto data = std::as_bytes(std::span(content));
    switch (operation.kind) {
      case OperationKind::kRead:
        return describe_content(file, operation.offset, operation.length);
      case OperationKind::kWrite:
        return std::to_string(TRY(file.write(caller, operation.offset, data)));
      case OperationKind::kAppend:
        return std::to_string(TRY(file.append(caller, data)));
      case OperationKind::kTruncateHandle:
        TRY(file.set_attributes(caller, {.size = operation.offset}));
        return "";
      case OperationKind::kAllocate:
        TRY(file.allocate(caller, 0, operation.offset, operation.length));
        return "";
      case OperationKind::kPunchHole:
        TRY(file.allocate(caller, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, operation.offset,
                          operation.length));
        return "";
      case OperationKind::kClose:
        handles_.erase(operation.handle_index);
        return "";
      default:
        if constexpr (std::is_same_v<Handle, SystemCallFile>) {
          return run_on_descriptor(caller, operation, handles_);
        }
        return make_error(ENOSYS);
    }
  }

  static Result<void> run_on_path(const Host& host, const Operation& operation) {
    const std::string& path = operation.path;
    const auto set_attributes = [&](const AttributeUpdate& update) -> Result<void> {
      TRY(host.set_attributes(path, update));
      return {};
    };
    switch (operation.kind) {
      case OperationKind::kMakeDirectory:
        TRY(host.make_directory(path, operation.mode & (ACCESSPERMS | S_ISVTX)));
        return {};
      case OperationKind::kMakeSymlink:
        TRY(host.make_symlink(path, std::string(1 + operation.length % 400, 't')));
        return {};
      case OperationKind::kLink:
        TRY(host.link(path, operation.target_path));
        return {};
      case OperationKind::kUnlink:
        return host.unlink(path);
      case OperationKind::kRemoveDirectory:
        return host.remove_directory(path);
      case OperationKind::kRename:
        // The library takes both parents resolved, so which of two bad paths fails first is set
        // here.
        for (const std::string& each : {path, operation.target_path}) {
          TRY(host.check_access(each.substr(0, each.rfind('/') + 1) + ".", F_OK));
        }
        return host.rename(path, operation.target_path, static_cast<RenameMode>(operation.flags));
      case OperationKind::kTruncate:
        return set_attributes({.size = operation.offset});
      case OperationKind::kChangeMode:
        return set_attributes({.mode = operation.mode});
      case OperationKind::kChangeOwner:
        return set_attributes({.uid = operation.flags / 3, .gid = operation.flags % 3});
      case OperationKind::kSetTime:
        return set_attributes({.modify_time = operation.offset});
      case OperationKind::kTouch:
        return set_attributes({.access_time = kTimeNow, .modify_time = kTimeNow});
      default:
        return host.check_access(path, operation.flags);
    }
  }

  std::vector<Host> hosts_;
  std::map<size_t, Handle> handles_;
};

}  // namespace poolfs::test
