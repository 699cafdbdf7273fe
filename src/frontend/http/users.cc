#include "frontend/http/users.h"

#include <fmt/format.h>
#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <vector>

#include "common/caller.h"
#include "common/net/local_peer.h"
#include "frontend/caller/thread_status.h"

namespace poolfs::http {
namespace {

// The user nobody, and its group.
constexpr uint32_t kNobodyId = 65534;

Caller get_process_caller() {
  std::vector<gid_t> groups(getgroups(0, nullptr));
  groups.resize(std::max(getgroups(std::ssize(groups), groups.data()), 0));
  return make_caller(geteuid(), getegid(), std::move(groups));
}

std::vector<gid_t> load_groups(const passwd& user) {
  std::vector<gid_t> groups(64);
  int count = std::ssize(groups);
  while (getgrouplist(user.pw_name, user.pw_gid, groups.data(), &count) < 0) groups.resize(count);
  groups.resize(count);
  return groups;
}

// `look_up_user` is getpwuid_r or getpwnam_r.
template <typename Key>
Result<Caller> load_caller(const auto& look_up_user, Key key) {
  passwd entry{};
  passwd* user = nullptr;
  std::vector<char> buffer(1024);
  while (look_up_user(key, &entry, buffer.data(), buffer.size(), &user) == ERANGE) {
    buffer.resize(2 * buffer.size());
  }
  if (user == nullptr) return make_error(EACCES, "user {} is not in the user database", key);
  return make_caller(user->pw_uid, user->pw_gid, load_groups(*user));
}

Result<void> check_search_permission(const Caller& caller, const std::filesystem::path& directory) {
  struct stat status {};
  if (stat(directory.c_str(), &status) != 0) return make_error(EACCES);
  // An ACL can deny what the mode grants.
  if (status.st_uid != caller.uid &&
      getxattr(directory.c_str(), "system.posix_acl_access", nullptr, 0) > 0) {
    return make_error(EACCES);
  }
  if (!is_access_permitted(caller, status.st_mode, status.st_uid, status.st_gid, X_OK)) {
    return make_error(EACCES);
  }
  return {};
}

bool has_matching_entry(const std::filesystem::path& directory, const auto& matches) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (matches(entry->path())) return true;
  }
  return false;
}

}  // namespace

Result<Caller> find_remote_caller(const Options& options) {
  const std::string_view name = options.remote_user;
  if (name.empty())
    return geteuid() == 0 ? make_caller(kNobodyId, kNobodyId, {}) : get_process_caller();
  uid_t uid = 0;
  const auto [end, error] = std::from_chars(name.begin(), name.end(), uid);
  return error == std::errc() && end == name.end() ? load_caller(getpwuid_r, uid)
                                                   : load_caller(getpwnam_r, name.data());
}

bool is_socket_open_without_group(uint64_t socket_inode, uid_t uid, gid_t gid) {
  const std::string socket_name = fmt::format("socket:[{}]", socket_inode);
  return has_matching_entry("/proc", [&](const std::filesystem::path& process) {
    struct stat status {};
    const uint32_t process_id = std::strtoul(process.filename().c_str(), nullptr, 10);
    // The descriptors come last, because a process that has exited shows no groups.
    return process_id != 0 && stat(process.c_str(), &status) == 0 && status.st_uid == uid &&
           status.st_gid != gid && !has_supplementary_group(process_id, gid) &&
           has_matching_entry(process / "fd", [&](const std::filesystem::path& descriptor) {
             std::error_code error;
             return read_symlink(descriptor, error) == socket_name;
           });
  });
}

Result<Caller> find_local_caller(const Options& options, uid_t uid,
                                 std::function<bool(uint32_t)> lacks_group) {
  if (uid == geteuid()) return get_process_caller();
  if (!options.should_allow_other) {
    return make_error(EACCES, "user {} cannot use a daemon of user {} without --allow-other", uid,
                      geteuid());
  }
  Caller caller = TRY(load_caller(getpwuid_r, uid));
  caller.has_unknown_groups = true;
  caller.lacks_group = std::move(lacks_group);
  for (auto path = options.mount_point; uid != 0 && path.has_relative_path();) {
    path = path.parent_path();
    if (!check_search_permission(caller, path)) {
      return make_error(EACCES,
                        "an ancestor of the mount point denies user {} access, or has an ACL", uid);
    }
  }
  return caller;
}

Result<Caller> identify_peer(const Options& options, const Caller& remote_caller, int socket) {
  auto [peer, local, is_peer_local] = TRY(get_connection_addresses(socket));
  // The address decides first, since a local client can close its socket before the query.
  if (!is_peer_local) return remote_caller;
  const uid_t owner = TRY(find_socket_owner(peer, local));
  // After a reset, the two addresses may belong to a new connection of another user.
  if (getpeername(socket, peer.get_pointer(), &peer.size) != 0) {
    return make_system_error("cannot identify the peer");
  }
  return find_local_caller(options, owner, [peer = peer, local = local, owner](uint32_t gid) {
    const Result<uint64_t> inode = search_socket_inode(peer, local);
    return inode && is_socket_open_without_group(*inode, owner, gid);
  });
}

}  // namespace poolfs::http
