// Permission checks that only the kernel can make, on a mount with --allow-other alone.
#include <sys/file.h>

#include "fuse/fixtures.h"
#include "support/shared_mapping.h"

namespace poolfs::test {
namespace {

// Sets a machine-wide sysctl for its lifetime. The lock keeps the tests of another build directory
// from taking the temporary value for the original one.
class ScopedSysctl {
 public:
  ScopedSysctl(const Path& path, const std::string& value) : file_(open_file(path, O_RDWR)) {
    check_call(flock(file_.get(), LOCK_EX), path);
    if (const std::string current_value = read_file(path); current_value != value) {
      write_range(file_, 0, value);
      original_value_ = current_value;
    }
  }
  ScopedSysctl(const ScopedSysctl&) = delete;
  ScopedSysctl& operator=(const ScopedSysctl&) = delete;
  ~ScopedSysctl() {
    if (original_value_.empty()) return;
    EXPECT_EQ(pwrite(file_.get(), original_value_.data(), original_value_.size(), 0),
              std::ssize(original_value_));
  }

 private:
  FileDescriptor file_;
  std::string original_value_;  // Empty if the sysctl is unchanged.
};

class ProtectionTest : public MultiUserTest {
 protected:
  static constexpr uid_t kOtherUser = 1001;

  // Sets fs.protected_`name` to Debian's default until the end of the test.
  void enable_protection(const std::string& name) {
    protection_.emplace("/proc/sys/fs/protected_" + name, name == "regular" ? "2\n" : "1\n");
  }

  // `mode` includes the file type.
  void create_node(const std::string& name, mode_t mode, uid_t owner) {
    const Path path = second_ / name;
    if (S_ISLNK(mode)) {
      create_symlink(first_ / "target", path);
    } else {
      check_call(S_ISDIR(mode) ? mkdir(path.c_str(), 0) : mknod(path.c_str(), mode, 0), path);
    }
    check_call(lchown(path.c_str(), owner, owner), path);
    if (!S_ISLNK(mode)) set_mode(name, mode);
  }

  // Changes are made by the second host, so that the first host's kernel does not see them.
  void set_mode(const std::string& name, mode_t mode) {
    check_call(chmod((second_ / name).c_str(), mode & ALLPERMS), name);
  }

  int try_open_as_user(const std::string& name, int flags) {
    return run_as_user({}, [&] { return try_open(first_ / name, flags | O_NONBLOCK); });
  }

  // Expects O_CREAT to open an existing node of `type` unless it is another user's in a sticky
  // directory.
  void expect_sticky_protection(mode_t type) {
    create_node("directory", S_IFDIR | 0777, 0);
    for (const uid_t owner : {uid_t{0}, kUser, kOtherUser}) {
      create_node(fmt::format("directory/{}", owner), type | 0666, owner);
    }
    for (const mode_t mode : {0777, 01777, 0777}) {
      set_mode("directory", mode);
      for (const uid_t owner : {kOtherUser, kUser, uid_t{0}}) {
        SCOPED_TRACE(fmt::format("directory mode {:o}, owner {}", mode, owner));
        const std::string name = fmt::format("directory/{}", owner);
        EXPECT_EQ(try_open_as_user(name, O_RDWR | O_CREAT),
                  mode == 01777 && owner == kOtherUser ? EACCES : 0);
        EXPECT_EQ(try_open_as_user(name, O_RDWR), 0);
      }
    }
  }

 private:
  std::optional<ScopedSysctl> protection_;
};

TEST_P(ProtectionTest, HardLinkNeedsOwnershipOrReadAndWritePermission) {
  enable_protection("hardlinks");
  set_mode(".", 0777);
  for (const auto& [mode, code] :
       std::initializer_list<std::pair<mode_t, int>>{{S_IFREG | 0600, EPERM},
                                                     {S_IFREG | 0644, EPERM},
                                                     {S_IFREG | 0622, EPERM},
                                                     {S_IFREG | 04666, EPERM},
                                                     {S_IFREG | 02676, EPERM},
                                                     {S_IFIFO | 0666, EPERM},
                                                     {S_IFLNK | 0777, EPERM},
                                                     {S_IFREG | 0666, 0}}) {
    for (const uid_t owner : {kOtherUser, kUser}) {
      const std::string name = fmt::format("{:o}.{}", mode, owner);
      create_node(name, mode, owner);
      const Path source = first_ / name;
      const Path target = first_ / (name + ".link");
      EXPECT_EQ(
          run_as_user({}, [&] { return get_call_errno(link(source.c_str(), target.c_str())); }),
          owner == kUser ? 0 : code)
          << name;
    }
  }
}

TEST_P(ProtectionTest, HardLinkThroughADescriptorNeedsTheCurrentPermission) {
  enable_protection("hardlinks");
  set_mode(".", 0777);
  create_node("file", S_IFREG | 0666, kOtherUser);
  EXPECT_EQ(run_in_process([&] {
              const FileDescriptor file = open_file(first_ / "file", O_PATH);
              set_mode("file", 0600);
              check_call(setuid(kUser), "setuid");
              const std::string source = fmt::format("/proc/self/fd/{}", file.get());
              return get_call_errno(linkat(AT_FDCWD, source.c_str(), AT_FDCWD,
                                           (first_ / "link").c_str(), AT_SYMLINK_FOLLOW));
            }),
            EPERM);
}

TEST_P(ProtectionTest, SymlinkOfAnotherUserInAStickyDirectoryIsNotFollowed) {
  enable_protection("symlinks");
  create_node("target", S_IFREG | 0644, 0);
  create_node("own", S_IFLNK, kUser);
  create_node("foreign", S_IFLNK, kOtherUser);
  // No lookup refreshes the attributes of the root directory.
  for (const mode_t mode : {0777, 01777, 0777}) {
    set_mode(".", mode);
    EXPECT_EQ(try_open_as_user("foreign", O_RDONLY), mode == 01777 ? EACCES : 0) << mode;
    EXPECT_EQ(try_open_as_user("own", O_RDONLY), 0);
  }
}

TEST_P(ProtectionTest, CreateDoesNotOpenAnotherUsersFifoInAStickyDirectory) {
  enable_protection("fifos");
  expect_sticky_protection(S_IFIFO);
}

TEST_P(ProtectionTest, CreateDoesNotOpenAnotherUsersFileInAStickyDirectory) {
  enable_protection("regular");
  expect_sticky_protection(S_IFREG);
}

// The other host can create the file between the kernel's LOOKUP and its CREATE.
TEST_P(ProtectionTest, CreateThatLosesARaceDoesNotOpenAnotherUsersFile) {
  enable_protection("regular");
  set_mode(".", 01777);
  const ForkedProcess competitor([&] {
    umask(0);
    check_call(setuid(kOtherUser), "setuid");
    const Path path = second_ / "file";
    while (true) {
      if (try_open(path, O_WRONLY | O_CREAT | O_EXCL, 0666) == 0) unlink(path.c_str());
    }
    return 0;
  });
  const auto count_foreign_opens = [&] {
    const Path path = first_ / "file";
    int foreign_count = 0;
    for (int contended_count = 0; contended_count < 200;) {
      const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT, 0666));
      if (!file.is_valid()) {
        ++contended_count;
      } else if (get_status(file).st_uid == kUser) {
        unlink(path.c_str());
      } else {
        ++contended_count;
        ++foreign_count;
      }
    }
    return foreign_count;
  };
  EXPECT_EQ(run_as_user({}, count_foreign_opens), 0);
}

TEST_P(ProtectionTest, ReadableFifoCannotBeReopenedForWriting) {
  create_node("fifo", S_IFIFO | 0644, 0);
  for (const int flags : {O_RDONLY | O_NONBLOCK, O_PATH}) {
    EXPECT_EQ(run_as_user({},
                          [&] {
                            const FileDescriptor fifo = open_file(first_ / "fifo", flags);
                            return try_open(fmt::format("/proc/self/fd/{}", fifo.get()), O_RDWR);
                          }),
              EACCES)
        << "flags " << flags;
  }
}

TEST_P(ProtectionTest, DotAndDotDotNeedSearchPermission) {
  create_node("private", S_IFDIR | 0744, 0);
  EXPECT_EQ(try_open_as_user("private", O_RDONLY), 0);
  EXPECT_EQ(try_open_as_user("private/.", O_RDONLY), EACCES);
  EXPECT_EQ(try_open_as_user("private/..", O_RDONLY), EACCES);
}

TEST_P(ProtectionTest, NewOwnerMayChangeAFileThatIsMapped) {
  if (!check_shared_mapping_support(first_)) return;
  write_file(first_ / "file", "content");
  const SharedMapping mapping(open_file(first_ / "file", O_RDWR), 1);
  mapping.store_byte(0, 'C');
  check_call(chown((second_ / "file").c_str(), kUser, kUser), "chown");
  EXPECT_EQ(run_as_user({}, [&] { return get_call_errno(chmod((first_ / "file").c_str(), 0600)); }),
            0);
}

POOLFS_INSTANTIATE_MOUNT_TEST(ProtectionTest);

}  // namespace
}  // namespace poolfs::test
