#include <fcntl.h>
#include <gmock/gmock.h>

#include "image/source_directory.h"
#include "support/anonymous_pool.h"
#include "support/commands.h"
#include "support/paths.h"
#include "support/test_image.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

class ImageBuilderTest : public testing::Test {
 protected:
  std::filesystem::path get_source(const std::string& path = "") const {
    return directory_.get_path() / path;
  }
  void run_in_source(const std::string& script) const {
    run_shell_checked("cd \"$1\"; " + script, {get_source()});
  }
  Result<ImagePlan> scan_source(std::vector<std::string> sealed_paths = {}) const {
    return scan_source_directory(get_source(),
                                 {.sealed_paths = std::move(sealed_paths), .thread_count = 4});
  }

  void expect_same_inode(TestImage& image, const ImageReader& reader,
                         const std::string& path) const {
    SCOPED_TRACE(path);
    struct stat status {};
    ASSERT_EQ(lstat(get_source(path).c_str(), &status), 0);
    const Attributes actual = REQUIRE(image.resolve_path(reader, path)).attributes;
    EXPECT_EQ(
        std::tie(actual.mode, actual.uid, actual.gid, actual.link_count, actual.device),
        std::tie(status.st_mode, status.st_uid, status.st_gid, status.st_nlink, status.st_rdev));
    EXPECT_EQ(actual.modify_time, status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec);
    if (S_ISREG(status.st_mode)) {
      EXPECT_TRUE(image.read_content(reader, path) == read_file(get_source(path)));
    } else if (S_ISLNK(status.st_mode)) {
      EXPECT_EQ(image.read_content(reader, path), read_symlink(get_source(path)));
    }
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(ImageBuilderTest, KeepsEveryKindOfInode) {
  run_in_source(R"sh(mkdir -p a/b empty many; echo text >a/file; ln a/file a/b/link; : >zero
      ln -s /absent/target dangling; ln -s a directory_link; mkfifo fifo; touch many/{1..3000}
      if ((EUID == 0)); then chown 12:34 a/file; mknod device c 300 70000; fi; chmod 4751 a/file
      chmod 1777 empty; touch -d '1960-01-01 00:00:00.123456789' zero; truncate -s 3M sparse
      echo x >$'new\nline\xff'; echo y >"$(printf 'n%.0s' {1..255})")sh");
  for (const size_t size : {1, 4095, (1 << 20) - 1, 1 << 20, (1 << 20) + 1, 5'000'000}) {
    write_file(get_source(fmt::format("a/{}", size)), generate_content(size, size));
  }
  TestImage image(REQUIRE(scan_source()), 4);
  const auto reader = REQUIRE(image.open_reader());
  REQUIRE(reader->validate(image));
  expect_same_inode(image, *reader, "");
  uint64_t name_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(get_source())) {
    expect_same_inode(image, *reader, entry.path().lexically_relative(get_source()));
    ++name_count;
  }
  // The root has no name, and one file has two.
  EXPECT_EQ(reader->get_inode_count(), name_count);
  EXPECT_EQ(REQUIRE(image.resolve_path(*reader, "a/file")).attributes.inode,
            REQUIRE(image.resolve_path(*reader, "a/b/link")).attributes.inode);
}

TEST_F(ImageBuilderTest, OutputDoesNotDependOnThreadCount) {
  run_in_source("mkdir -p {1..40}/{1..40}; for path in */1*; do echo $path >$path/file; done");
  TestImage serial(REQUIRE(scan_source_directory(get_source())), 1);
  TestImage parallel(REQUIRE(scan_source()), 4);
  EXPECT_TRUE(serial.get_bytes() == parallel.get_bytes());
}

TEST_F(ImageBuilderTest, SealsSubtreeAndPinsAncestorsForEverySpelling) {
  run_in_source("mkdir -p usr/lib/gcc usr/local; echo x >usr/lib/gcc/cc1; ln usr/lib/gcc/cc1 cc1");
  for (const std::string& spelling : std::vector<std::string>{
           "usr/lib", "/usr/lib", "./usr//lib/", "usr/local/../lib", get_source("usr/lib")}) {
    TestImage image(REQUIRE(scan_source({spelling})));
    const auto reader = REQUIRE(image.open_reader());
    REQUIRE(reader->validate(image));
    std::string flags;
    for (const char* path : {"", "usr", "usr/local", "usr/lib", "usr/lib/gcc", "cc1"}) {
      const Attributes attributes = REQUIRE(image.resolve_path(*reader, path)).attributes;
      flags +=
          fmt::format("{}{} ", attributes.is_pinned ? 'p' : '-', attributes.is_sealed ? 's' : '-');
    }
    EXPECT_EQ(flags, "p- p- -- ps ps -s ") << spelling;
  }
}

TEST_F(ImageBuilderTest, RefusesSealOutsideTheImage) {
  run_in_source("mkdir -p usr/lib; ln -s /absent lib");
  EXPECT_THAT(scan_source({"usr/lob"}).error().message, HasSubstr("cannot seal usr/lob: no such"));
  EXPECT_THAT(scan_source({"lib/gcc"}).error().message, HasSubstr("lib is a symbolic link"));
  ASSERT_FALSE(scan_source({"lib/"}));
  EXPECT_THAT(scan_source({"lib/"}).error().message, HasSubstr("lib is a symbolic link"));
  EXPECT_EQ(scan_source({"../usr"}).error().code, ENOENT);
}

TEST_F(ImageBuilderTest, RefusesSourcePathThroughSymbolicLink) {
  run_in_source("mkdir -p usr/lib/gcc; ln -s usr/lib lib");
  const std::string source = get_source();
  EXPECT_OK(scan_source({source + "/lib"}));
  EXPECT_OK(scan_source({source + "/usr/lib/"}));
  for (const char* path : {"/lib/", "/lib/.", "/lib/gcc"}) {
    const auto plan = scan_source({source + path});
    ASSERT_FALSE(plan) << path;
    EXPECT_THAT(plan.error().message, HasSubstr("lib is a symbolic link"));
  }
}

TEST_F(ImageBuilderTest, FailsIfSourceFileChangesAfterTheScan) {
  for (const char* change :
       {"echo more >>file", ": >file", "rm file", "rm file; mkfifo file", "echo x >empty",
        "cp -p file copy; mv copy file", "sleep 0.02; echo TEXT >file; touch -d @1 file"}) {
    run_in_source("rm -f ./*; echo text >file; touch -d @1 file empty");
    const ImagePlan plan = REQUIRE(scan_source());
    run_in_source(change);
    const auto pool = REQUIRE(create_anonymous_pool(plan.get_size()));
    const Result<void> result = write_image(plan, *pool, {{}, plan.get_size()});
    ASSERT_FALSE(result) << change;
    EXPECT_THAT(result.error().message, HasSubstr(get_source())) << change;
  }
}

TEST(ImagePlanTest, RefusesInconsistentDescription) {
  const auto get_error_code = [](std::vector<ImageItem> items) {
    const auto plan = plan_image(items);
    return plan ? 0 : plan.error().code;
  };
  EXPECT_EQ(get_error_code({{.path = "a"}, {.path = "b", .hard_link_to = "a"}}), 0);
  EXPECT_EQ(get_error_code({{.path = "a/b"}}), ENOENT);
  EXPECT_EQ(get_error_code({{.path = "a"}, {.path = "a/b"}}), ENOTDIR);
  EXPECT_EQ(get_error_code({{.path = "a"}, {.path = "a"}}), EEXIST);
  EXPECT_EQ(get_error_code({{.path = "a", .mode = 0644}}), EINVAL);
  EXPECT_EQ(get_error_code({{.path = "a", .hard_link_to = "/"}}), EPERM);
  EXPECT_EQ(get_error_code({{.path = std::string(256, 'n')}}), ENAMETOOLONG);
}

}  // namespace
}  // namespace poolfs::test
