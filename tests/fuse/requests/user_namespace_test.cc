// Root of a user namespace has its capabilities over the files whose IDs the namespace maps.
#include "fuse/user_namespace.h"

#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

class UserNamespaceTest : public MultiUserTest {
 protected:
  static constexpr uid_t kFirstId = 100000;

  // Runs `script` in `directory` as root of a new user namespace. Returns its exit status.
  static int run_in_namespace(const Path& directory, const std::string& script) {
    return run_in_user_namespace(kFirstId, [&] {
      check_call(chdir(directory.c_str()), directory);
      return execute_script(script);
    });
  }
};

TEST_P(UserNamespaceTest, RootExtractsAnArchiveWithItsOwners) {
  run_shell_checked(R"(cd "$1"; mkdir -p source/private job; echo content >source/private/file
      chown 5:6 source/private; chown 7:8 source/private/file
      chmod 1700 source/private; chmod 6750 source/private/file; touch -d @1000 source/private/file
      tar --numeric-owner -C source -cf job/archive.tar private; chown -R 100000:100000 job)",
                    {second_});
  ASSERT_EQ(run_in_namespace(first_ / "job", "tar -xf archive.tar"), 0);
  const struct stat status = get_status(second_ / "job/private/file");
  EXPECT_EQ(status.st_uid, kFirstId + 7);
  EXPECT_EQ(status.st_gid, kFirstId + 8);
  EXPECT_EQ(status.st_mode, S_IFREG | 06750);
  EXPECT_EQ(status.st_mtime, 1000);
  EXPECT_EQ(run_in_namespace(first_ / "job", "ln private/file link; echo >>link; rm -r private"),
            0);
}

TEST_P(UserNamespaceTest, CapabilitiesNeedMappedIds) {
  run_shell_checked(R"(cd "$1"; umask 077; touch mapped unmapped_user unmapped_group
      chown 100999:100999 mapped; chown 101000:100001 unmapped_user
      chown 100001:99999 unmapped_group)",
                    {second_});
  EXPECT_EQ(run_in_namespace(first_, R"(cat mapped; chown 1:1 mapped
      for name in unmapped_user unmapped_group; do
        if cat $name || chown 1:1 $name; then exit 1; fi
      done
      if chmod 644 unmapped_user; then exit 1; fi
      chmod 2644 unmapped_group)"),
            0);
  // CAP_FOWNER needs a mapping only for the user, and CAP_FSETID for the group too.
  EXPECT_EQ(get_status(second_ / "unmapped_group").st_mode, S_IFREG | 0644);
}

POOLFS_INSTANTIATE_MOUNT_TEST(UserNamespaceTest);

}  // namespace
}  // namespace poolfs::test
