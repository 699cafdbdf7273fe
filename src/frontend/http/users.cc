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

Result<Caller> find_local_caller(const Options& options, uid_t uid) {
  if (uid == geteuid()) return get_process_caller();
  if (!options.should_allow_other) {
    return make_error(EACCES, "user {} cannot use a mount of user {} without --allow-other", uid,
                      geteuid());
  }
  Caller caller = TRY(load_caller(getpwuid_r, uid));
  caller.has_unknown_groups = true;
  for (auto path = options.mount_point; uid != 0 && path.has_relative_path();) {
    path = path.parent_path();
    if (!check_search_permission(caller, path)) {
      return make_error(EACCES,
                        "an ancestor of the mount point denies user {} access, or has an ACL", uid);
    }
  }
  return caller;
}

}  // namespace poolfs::http
