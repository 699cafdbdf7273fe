// Extended attributes through the kernel, and the requests that supporting them adds.
#include <sys/xattr.h>

#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

using namespace std::string_literals;

int set_attribute(const Path& path, const char* name, std::string_view value, int flags = 0) {
  return get_call_errno(setxattr(path.c_str(), name, value.data(), value.size(), flags));
}

std::string list_attributes(const Path& path) {
  std::string names(check_call(listxattr(path.c_str(), nullptr, 0), "listxattr"), 'x');
  names.resize(check_call(listxattr(path.c_str(), names.data(), names.size()), "listxattr"));
  return names;
}

using AttributeCallTest = MultiUserTest;
POOLFS_INSTANTIATE_MOUNT_TEST(AttributeCallTest);

TEST_P(AttributeCallTest, CallsReachAnotherHost) {
  const Path local = first_ / "file";
  const Path remote = second_ / "file";
  write_file(local, "content");
  check_call(chmod(local.c_str(), 0644), "chmod");
  std::string value(3, 'x');
  EXPECT_EQ(get_call_errno(getxattr(remote.c_str(), "user.a", nullptr, 0)), ENODATA);
  EXPECT_EQ(set_attribute(local, "user.a", "a\0b"s), 0);
  EXPECT_EQ(set_attribute(local, "trusted.a", ""), 0);
  EXPECT_EQ(set_attribute(remote, "user.a", "", XATTR_CREATE), EEXIST);
  EXPECT_EQ(set_attribute(remote, "user.b", std::string(65536, 'x')), E2BIG);
  EXPECT_EQ(getxattr(remote.c_str(), "user.a", nullptr, 0), 3);
  EXPECT_EQ(get_call_errno(getxattr(remote.c_str(), "user.a", value.data(), 2)), ERANGE);
  EXPECT_EQ(getxattr(remote.c_str(), "user.a", value.data(), 3), 3);
  EXPECT_EQ(value, "a\0b"s);
  EXPECT_EQ(list_attributes(remote), "trusted.a\0user.a\0"s);
  EXPECT_EQ(run_as_user({}, [&] { return list_attributes(remote) == "user.a\0"s ? 0 : 1; }), 0);
  EXPECT_EQ(run_as_user({}, [&] { return set_attribute(remote, "user.a", ""); }), EACCES);
  const auto list_in_user_namespace = [&] {
    check_call(unshare(CLONE_NEWUSER), "unshare");
    return list_attributes(remote) == "user.a\0"s ? 0 : 1;
  };
  EXPECT_EQ(run_in_process(list_in_user_namespace), 0);
  EXPECT_EQ(removexattr(remote.c_str(), "trusted.a"), 0);
  run_shell_checked(R"(cp -a "$1" "$2")", {local, first_ / "copy"});
  EXPECT_EQ(list_attributes(second_ / "copy"), "user.a\0"s);
}

using AttributeRequestTest = ObservedMountTest;
POOLFS_INSTANTIATE_MOUNT_TEST(AttributeRequestTest);

TEST_P(AttributeRequestTest, PublishAndFetchQueryNoAttribute) {
  start_hosts();
  const Path path = local_ / "object";
  const auto publish_and_fetch = [&] {
    publish_file(path, "first");
    publish_file(path, "second");
    check_call(utimensat(AT_FDCWD, path.c_str(), nullptr, 0), "utimensat");
    return read_file(path) == "second" ? 0 : 1;
  };
  ASSERT_EQ(run_in_process(publish_and_fetch), 0);
  EXPECT_EQ(observed_->take_request_counts()["getxattr"], 0);
  // The kernel queries security.capability before a truncation.
  ASSERT_EQ(run_in_process([&] { return get_call_errno(truncate(path.c_str(), 1)); }), 0);
  EXPECT_EQ(observed_->take_request_counts()["getxattr"], 1);
}

}  // namespace
}  // namespace poolfs::test
