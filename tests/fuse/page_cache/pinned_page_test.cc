// A direct read into a mapping keeps its data, whatever happens to the mapped file meanwhile. The
// input is on another mount, whose READ runs each action while the kernel has the pages pinned.
#include "fuse/fixtures.h"
#include "support/shared_mapping.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

constexpr off_t kReadSize = 8 * kPageSize;
// The page after the buffer is mapped too, and takes the writes.
constexpr off_t kFileSize = kReadSize + 100;

class PinnedPageTest : public TwoMountTest {
 protected:
  // The parameters are the paths of the mapped file on its own host and on the other one.
  using Action = std::function<void(const Path& local, const Path& remote)>;

  static int read_into_mapping(const Path& input, const Path& output, const std::string& expected) {
    const SharedMapping mapping(open_file(output, O_RDWR), kFileSize);
    check_call(read(open_file(input, O_RDONLY).get(), mapping.get_data(), kReadSize), "read");
    return mapping.get_content().starts_with(expected) ? mapping.try_sync() : EBADMSG;
  }

  void expect_read_survives(const std::map<std::string, Action>& actions) {
    if (!check_shared_mapping_support(first_)) return;
    const std::string content = generate_content(0, kReadSize);
    write_file(second_ / "input", content);
    ObservedMount source(*cluster_, GetParam(), false);
    for (const auto& entry : actions) {
      const std::string& name = entry.first;
      write_file(first_ / name, std::string(kFileSize, '.'));
      int action_count = 0;
      source.set_hook(FUSE_READ, "", [&] {
        entry.second(first_ / name, second_ / name);
        ++action_count;
      });
      EXPECT_EQ(run_in_process([&] {
                  return read_into_mapping(source.get_path() / "input", first_ / name, content);
                }),
                0)
          << name;
      EXPECT_EQ(action_count, 1) << name;
      EXPECT_TRUE(read_file(second_ / name).starts_with(content)) << name;
    }
  }

  static void set_times(const Path& path) {
    check_call(utimensat(AT_FDCWD, path.c_str(), nullptr, 0), "utimensat");
  }

  static std::map<std::string, std::function<void(const Path&)>> get_changes() {
    return {
        {"write", [](const Path& path) { write_range(open_file(path, O_WRONLY), kReadSize, "x"); }},
        {"append", [](const Path& path) { write_all(open_file(path, O_WRONLY | O_APPEND), "x"); }},
        {"chmod", [](const Path& path) { check_call(chmod(path.c_str(), 0600), "chmod"); }},
        {"utimens", set_times},
        {"link", [](const Path& path) { create_hard_link(path, path.native() + ".link"); }},
        {"rename",
         [](const Path& path) {
           rename(path, Path(path.native() + ".new"));
           rename(Path(path.native() + ".new"), path);
         }},
        {"fallocate", [](const Path& path) {
           check_call(fallocate(open_file(path, O_WRONLY).get(), 0, 0, 2 * kFileSize), "fallocate");
         }}};
  }

  // Each change is followed by the call that brings the kernel's cache up to date.
  void expect_read_survives_changes(bool is_remote) {
    std::map<std::string, Action> actions;
    for (const auto& entry : get_changes()) {
      actions[entry.first] = [=](const Path& local, const Path& remote) {
        entry.second(is_remote ? remote : local);
        get_status(local);
      };
    }
    expect_read_survives(actions);
  }
};

TEST_P(PinnedPageTest, ReadSurvivesOpenAndSeek) {
  expect_read_survives(
      {{"open-read-only", [](const Path& local, const Path&) { open_file(local, O_RDONLY); }},
       {"open-read-write", [](const Path& local, const Path&) { open_file(local, O_RDWR); }},
       {"seek", [](const Path& local, const Path&) {
          EXPECT_EQ(lseek(open_file(local, O_RDONLY).get(), 0, SEEK_HOLE), kFileSize);
        }}});
}

TEST_P(PinnedPageTest, ReadSurvivesChangesOfTheSameHost) { expect_read_survives_changes(false); }

TEST_P(PinnedPageTest, ReadSurvivesChangesOfAnotherHost) { expect_read_survives_changes(true); }

TEST_P(PinnedPageTest, ReadSurvivesAnAttributeChangeAfterAnotherHostsAppend) {
  expect_read_survives({{"output", [](const Path& local, const Path& remote) {
                           get_changes().at("append")(remote);
                           set_times(local);
                         }}});
}

TEST_P(PinnedPageTest, StoreIntoAPageThatWasSavedUnchangedIsNotReportedAsLost) {
  if (!check_shared_mapping_support(first_)) return;
  write_file(first_ / "file", "a");
  const FileDescriptor file = open_file(first_ / "file", O_RDWR);
  const SharedMapping mapping(file, 1);
  const auto store_before_drop = [&](char old_value, const std::function<void()>& drop_page) {
    mapping.store_byte(0, old_value);
    EXPECT_EQ(mapping.try_sync(), 0);
    mapping.store_byte(0, static_cast<char>(old_value + 1));
    drop_page();
    EXPECT_EQ(get_call_errno(fsync(file.get())), 0);
  };
  store_before_drop('a', [&] { const SharedMapping other_mapping(file, 1); });
  EXPECT_EQ(read_file(second_ / "file"), "b");
  store_before_drop('b', [&] { check_call(ftruncate(file.get(), 0), "ftruncate"); });
}

POOLFS_INSTANTIATE_MOUNT_TEST(PinnedPageTest);

}  // namespace
}  // namespace poolfs::test
