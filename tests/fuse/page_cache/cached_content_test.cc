// The kernel's cached size, pages and times follow the changes of other hosts.
#include <sys/mman.h>
#include <sys/sendfile.h>

#include <list>

#include "fuse/fixtures.h"
#include "support/asynchronous_io.h"
#include "support/shared_mapping.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

constexpr size_t kInitialSize = kPageSize + 100;
// More than any file here holds, and no more than a pipe does.
constexpr size_t kReadSize = 8 * kPageSize;

// Returns the whole content of `file`. It calls nothing else that refreshes the kernel's cache.
using Reader = std::function<std::string(const FileDescriptor& file)>;
using Change = std::function<void(const FileDescriptor& file)>;
using Refresh = std::function<void(const Path& path, const FileDescriptor& file)>;

std::string read_with_interface(IoInterface interface, const FileDescriptor& file) {
  std::string content(kReadSize, '\0');
  const int64_t size = read_through(interface, file, 0, content);
  EXPECT_GE(size, 0);
  return content.substr(0, size);
}

std::string read_with_copy_file_range(const Path& target_path, const FileDescriptor& file) {
  const FileDescriptor target = open_file(target_path, O_RDWR | O_CREAT | O_TRUNC);
  off_t offset = 0;
  check_call(copy_file_range(file.get(), &offset, target.get(), nullptr, kReadSize, 0),
             "copy_file_range");
  return read_range(target, 0, kReadSize);
}

std::string read_with_sendfile(const FileDescriptor& file) {
  const FileDescriptor target(memfd_create("target", MFD_CLOEXEC));
  off_t offset = 0;
  check_call(sendfile(target.get(), file.get(), &offset, kReadSize), "sendfile");
  return read_range(target, 0, kReadSize);
}

std::string read_with_splice(const FileDescriptor& file) {
  std::array<int, 2> ends{};
  check_call(pipe2(ends.data(), O_CLOEXEC), "pipe2");
  const FileDescriptor read_end(ends[0]);
  const FileDescriptor write_end(ends[1]);
  off_t offset = 0;
  std::string content(
      check_call(splice(file.get(), &offset, write_end.get(), nullptr, kReadSize, 0), "splice"),
      '\0');
  check_call(read(read_end.get(), content.data(), content.size()), "read");
  return content;
}

void overwrite_and_restore_times(const FileDescriptor& file) {
  const struct stat status = get_status(file);
  write_range(file, 1, "overwritten");
  const std::array times = {status.st_atim, status.st_mtim};
  check_call(futimens(file.get(), times.data()), "futimens");
}

std::map<std::string, Change> get_changes() {
  return {
      {"append",
       [](const auto& file) {
         write_range(file, kInitialSize, generate_content(1, kInitialSize));
       }},
      {"overwrite", [](const auto& file) { write_range(file, 1, "overwritten"); }},
      {"overwrite-with-equal-times", overwrite_and_restore_times},
      {"truncate", [](const auto& file) { check_call(ftruncate(file.get(), 100), "ftruncate"); }},
  };
}

class CachedContentTest : public TwoMountTest {
 protected:
  // A file that the first host has open and has read, before the second host changed it.
  struct ChangedFile {
    std::string name;
    FileDescriptor file;
    std::function<bool()> is_current;
  };

  std::map<std::string, std::pair<Reader, int>> get_readers_and_flags() const {
    const Reader aio = std::bind_front(read_with_interface, IoInterface::kAio);
    const Reader io_uring = std::bind_front(read_with_interface, IoInterface::kIoUring);
    return {{"aio", {aio, 0}},
            {"direct-aio", {aio, O_DIRECT}},
            {"io_uring", {io_uring, 0}},
            {"direct-io_uring", {io_uring, O_DIRECT}},
            {"copy_file_range", {std::bind_front(read_with_copy_file_range, first_ / "copy"), 0}},
            {"sendfile", {read_with_sendfile, 0}},
            {"splice", {read_with_splice, 0}}};
  }

  ChangedFile& open_new_file(const std::string& name, int flags) {
    write_file(second_ / name, generate_content(0, kInitialSize));
    return files_.emplace_back(name, open_file(first_ / name, flags), nullptr);
  }

  // Returns the new content.
  std::string apply_change(const std::string& name, const Change& change) {
    const FileDescriptor file = open_file(second_ / name, O_RDWR);
    change(file);
    return read_range(file, 0, kReadSize);
  }

  void add_read_files(const std::string& change_name, const Change& change, int access_mode) {
    for (const auto& [reader_name, reader_and_flags] : get_readers_and_flags()) {
      const Reader reader = reader_and_flags.first;
      ChangedFile& entry =
          open_new_file(fmt::format("{}.{}.{}", change_name, reader_name, access_mode),
                        access_mode | reader_and_flags.second);
      EXPECT_TRUE(reader(entry.file) == generate_content(0, kInitialSize)) << entry.name;
      entry.is_current = [&entry, reader, expected = apply_change(entry.name, change)] {
        return reader(entry.file) == expected;
      };
    }
  }

  void add_mapped_file(const std::string& change_name, const Change& change, int access_mode,
                       int flags) {
    ChangedFile& entry =
        open_new_file(fmt::format("{}.mmap{}.{}", change_name, flags, access_mode), access_mode);
    const auto mapping = std::make_shared<Mapping>(entry.file, kReadSize, PROT_READ, flags);
    EXPECT_TRUE(mapping->get_content().starts_with(generate_content(0, kInitialSize)));
    // The rest of the last page reads as zeros.
    std::string expected = apply_change(entry.name, change);
    expected.resize((expected.size() + kPageSize - 1) / kPageSize * kPageSize);
    entry.is_current = [mapping, expected] {
      // write() fails with EFAULT where a load would raise SIGBUS.
      const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
      return write(copy.get(), mapping->get_data(), kReadSize) >= 0 &&
             read_range(copy, 0, kReadSize) == expected;
    };
  }

  // Prepares one file for each combination of a change, an access mode and a way to read.
  void change_open_files() {
    const bool has_shared_mappings = check_shared_mapping_support(first_);
    for (const auto& [change_name, change] : get_changes()) {
      for (const int access_mode : {O_RDONLY, O_RDWR}) {
        add_read_files(change_name, change, access_mode);
        add_mapped_file(change_name, change, access_mode, MAP_PRIVATE);
        if (has_shared_mappings) add_mapped_file(change_name, change, access_mode, MAP_SHARED);
        if (refresh_) check_refreshed_files();
      }
    }
  }

  void expect_current_content_after(const Refresh& refresh) {
    refresh_ = refresh;
    change_open_files();
  }

  std::list<ChangedFile> files_;

 private:
  void check_refreshed_files() {
    for (const ChangedFile& entry : files_) {
      refresh_(first_ / entry.name, entry.file);
      EXPECT_TRUE(entry.is_current()) << entry.name;
    }
    files_.clear();
  }

  Refresh refresh_;
};

TEST_P(CachedContentTest, IsCurrentAfterFstat) {
  expect_current_content_after([](const Path&, const FileDescriptor& file) { get_status(file); });
}

TEST_P(CachedContentTest, IsCurrentAfterAnOpen) {
  expect_current_content_after(
      [](const Path& path, const FileDescriptor&) { open_file(path, O_RDONLY); });
}

TEST_P(CachedContentTest, IsCurrentAfterTakingALock) {
  for (const LockKind kind : kLockKinds) {
    SCOPED_TRACE(get_lock_name(kind));
    expect_current_content_after(
        [kind](const Path&, const FileDescriptor& file) { set_lock(file, kind, F_RDLCK); });
  }
}

TEST_P(CachedContentTest, BecomesCurrentWithoutAnyOtherCall) {
  change_open_files();
  std::ignore = wait_until([&] {
    files_.remove_if([](const ChangedFile& entry) { return entry.is_current(); });
    return files_.empty();
  });
  for (const ChangedFile& entry : files_) ADD_FAILURE() << entry.name << " stays outdated";
}

TEST_P(CachedContentTest, NewDescriptorReadsTheCurrentContent) {
  for (const auto& [change_name, change] : get_changes()) {
    for (const auto& [reader_name, reader_and_flags] : get_readers_and_flags()) {
      const auto& [reader, flags] = reader_and_flags;
      const ChangedFile& entry = open_new_file(change_name + "." + reader_name, O_RDONLY | flags);
      reader(entry.file);
      const std::string expected = apply_change(entry.name, change);
      // No lookup precedes an open through /proc.
      const Path path = fmt::format("/proc/self/fd/{}", entry.file.get());
      EXPECT_TRUE(reader(open_file(path, O_RDONLY | flags)) == expected) << entry.name;
    }
  }
}

// The rest of the last cached page holds zeros, which a larger size must not expose.
TEST_P(CachedContentTest, LookupAfterAnAppendExposesNoZeros) {
  for (const int access_mode : {O_RDONLY, O_RDWR}) {
    const ChangedFile& entry = open_new_file(std::to_string(access_mode), access_mode);
    read_with_sendfile(entry.file);
    const std::string content = apply_change(entry.name, get_changes().at("append"));
    open_file(first_ / entry.name, O_PATH);
    EXPECT_TRUE(content.starts_with(read_with_sendfile(entry.file))) << entry.name;
  }
}

// `stat --cached=always` shows what the last reply gave the kernel.
TEST_P(CachedContentTest, CachedAttributesAreThoseOfTheFile) {
  write_file(second_ / "file", "content");
  create_directory(second_ / "directory");
  create_symlink("file", second_ / "symlink");
  const auto read_attributes = [](const Path& mount, const char* cache_mode) {
    return run_shell_checked(
        R"(cd "$1"; stat --cached="$2" -c '%n %i %f %h %u %g %s %b %x %y %z' file directory symlink)",
        {mount, cache_mode});
  };
  const std::string cached_attributes = read_attributes(first_, "always");
  EXPECT_EQ(cached_attributes, read_attributes(second_, "never"));
}

TEST_P(CachedContentTest, CachedTimesOfANewFileAreThoseOfTheFile) {
  const FileDescriptor file = open_file(first_ / "file", O_WRONLY | O_CREAT);
  struct statx cached {};
  ASSERT_EQ(statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &cached),
            0);
  const struct stat status = get_status(second_ / "file");
  EXPECT_EQ(cached.stx_atime.tv_sec, status.st_atime);
  EXPECT_EQ(cached.stx_mtime.tv_sec, status.st_mtime);
  EXPECT_EQ(cached.stx_ctime.tv_sec, status.st_ctime);
}

POOLFS_INSTANTIATE_MOUNT_TEST(CachedContentTest);

}  // namespace
}  // namespace poolfs::test
