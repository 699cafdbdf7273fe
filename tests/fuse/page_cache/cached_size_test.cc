// Writes while the kernel's size of the file is outdated, because another host has changed it.
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <thread>

#include "fuse/small_pool.h"
#include "support/asynchronous_io.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

// An io_uring write at exactly an outdated end of the file may fail once with EAGAIN.
int64_t write_with_retry(IoInterface interface, const FileDescriptor& file, off_t offset,
                         std::string_view data, int flags = 0) {
  const int64_t result = write_through(interface, file, offset, data, flags);
  if (result != -EAGAIN || interface != IoInterface::kIoUring) return result;
  return write_through(interface, file, offset, data, flags);
}

class CachedSizeTest : public SmallPoolTest {
 protected:
  // Opens a new file with `content` on the first host.
  FileDescriptor open_log(const std::string& name, int flags, std::string_view content = "old;") {
    write_file(second_ / name, content);
    return open_file(first_ / name, O_RDWR | flags);
  }

  void append_remotely(const std::string& name, std::string_view data = "remote;") {
    write_all(open_file(second_ / name, O_WRONLY | O_APPEND), data);
  }

  // Calls `check` for each interface, with and without O_DIRECT, and with a new file name.
  static void for_each_interface(
      const std::function<void(IoInterface, int flags, const std::string& name)>& check) {
    for (const IoInterface interface : kIoInterfaces) {
      for (const int flags : {0, O_DIRECT}) {
        const std::string name =
            get_interface_name(interface) + std::string(flags ? ".direct" : "");
        SCOPED_TRACE(name);
        check(interface, flags, name);
      }
    }
  }
};

TEST_P(CachedSizeTest, WriteThatFailsWithEnospcTruncatesNothing) {
  const std::string content = generate_content(0, kMebibyte);
  std::map<std::string, FileDescriptor> files;
  for_each_interface([&](IoInterface, int flags, const std::string& name) {
    files[name] = open_log(name, flags, "");
    append_remotely(name, content);
  });
  fill_pool();
  for_each_interface([&](IoInterface interface, int, const std::string& name) {
    EXPECT_EQ(write_with_retry(interface, files[name], 2 * kMebibyte, content.substr(0, 100'000)),
              -ENOSPC);
    EXPECT_EQ(file_size(second_ / name), content.size());
    EXPECT_TRUE(read_file(second_ / name) == content);
  });
}

TEST_P(CachedSizeTest, WriteThatFailsWithEfaultChangesNothing) {
  const Mapping inaccessible({}, kPageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS);
  for_each_interface([&](IoInterface interface, int flags, const std::string& name) {
    for (const off_t offset : {0, 4, 100}) {
      SCOPED_TRACE(fmt::format("offset {}", offset));
      const FileDescriptor file = open_log(name, flags);
      append_remotely(name);
      EXPECT_EQ(write_with_retry(interface, file, offset, inaccessible.get_content()), -EFAULT);
      EXPECT_EQ(read_file(second_ / name), "old;remote;");
      get_status(file);
      resize_file(second_ / name, 2);
      EXPECT_EQ(write_with_retry(interface, file, offset, inaccessible.get_content()), -EFAULT);
      EXPECT_EQ(read_file(second_ / name), "ol");
    }
  });
}

// io_uring continues a short transfer at the offset that the file system has left in the request.
TEST_P(CachedSizeTest, ShortReadEndsAtTheEndOfTheFile) {
  for_each_interface([&](IoInterface interface, int flags, const std::string& name) {
    std::string buffer(16, '.');
    EXPECT_EQ(read_through(interface, open_log(name, flags), 1, buffer), 3);
    EXPECT_THAT(buffer, testing::StartsWith("ld;"));
  });
}

TEST_P(CachedSizeTest, ShortWriteStoresExactlyTheBytesThatItReports) {
  const std::string content = generate_content(0, 4 * kMebibyte);
  fill_pool_except(2 * kMebibyte);
  for_each_interface([&](IoInterface interface, int flags, const std::string& name) {
    const FileDescriptor file = open_log(name, flags, "");
    ASSERT_TRUE(wait_until([&] { return get_free_size() >= 3 * kMebibyte / 2; }));
    const int64_t result = write_with_retry(interface, file, 0, content);
    ASSERT_THAT(result, testing::AnyOf(-ENOSPC, testing::Gt(0)));
    const std::string saved = read_file(second_ / name);
    EXPECT_GE(std::ssize(saved), result);
    EXPECT_TRUE(saved.starts_with(content.substr(0, std::max<int64_t>(result, 0))));
    ASSERT_EQ(ftruncate(file.get(), 0), 0);
  });
}

// The kernel does not advance the offset after an io_uring transfer that bypasses the page cache.
TEST_P(CachedSizeTest, TransferAtTheCurrentOffsetAdvancesItOrTheNextOneFails) {
  for_each_interface([&](IoInterface interface, int flags, const std::string& name) {
    if (interface == IoInterface::kAio) return;  // AIO has only explicit offsets.
    const FileDescriptor file = open_log(name, flags);
    std::string buffer(2, '.');
    EXPECT_EQ(read_through(interface, file, -1, buffer), 2);
    const int64_t result = write_with_retry(interface, file, -1, "D");
    if (interface == IoInterface::kIoUring && result == -ESPIPE) {
      EXPECT_EQ(read_file(second_ / name), "old;");
      return;
    }
    EXPECT_EQ(result, 1);
    EXPECT_EQ(lseek(file.get(), 0, SEEK_CUR), 3);
    EXPECT_EQ(read_file(second_ / name), "olD;");
  });
}

TEST_P(CachedSizeTest, IoUringRereadsAfterASeekExactlyIfTheKernelAdvancesTheOffset) {
  const FileDescriptor file = open_log("log", 0);
  std::string buffer(2, '.');
  ASSERT_EQ(read_through(IoInterface::kIoUring, file, -1, buffer), 2);
  const bool has_advanced = lseek(file.get(), 0, SEEK_CUR) == 2;
  check_call(lseek(file.get(), 0, SEEK_SET), "lseek");
  EXPECT_EQ(read_through(IoInterface::kIoUring, file, -1, buffer), has_advanced ? 2 : -ESPIPE);
}

TEST_P(CachedSizeTest, TruncationToTheOutdatedSizeTakesEffect) {
  const FileDescriptor file = open_log("log", 0);
  append_remotely("log");
  EXPECT_EQ(get_call_errno(ftruncate(file.get(), 4)), 0);
  EXPECT_EQ(read_file(second_ / "log"), "old;");
}

TEST_P(CachedSizeTest, PositionalWriteAtTheOutdatedSizeKeepsItsOffset) {
  for_each_interface([&](IoInterface interface, int flags, const std::string& name) {
    const FileDescriptor file = open_log(name, flags);
    append_remotely(name);
    EXPECT_EQ(write_with_retry(interface, file, 4, "RE"), 2);
    EXPECT_EQ(read_file(second_ / name), "old;REmote;");
  });
}

TEST_P(CachedSizeTest, RwfAppendWritesAtTheTrueEnd) {
  for_each_interface([&](IoInterface interface, int flags, const std::string& name) {
    const FileDescriptor file = open_log(name, flags);
    append_remotely(name);
    EXPECT_EQ(write_with_retry(interface, file, 0, "local;", RWF_APPEND), 6);
    EXPECT_EQ(read_file(second_ / name), "old;remote;local;");
    resize_file(second_ / name, 2);
    EXPECT_EQ(write_with_retry(interface, file, 0, "local;", RWF_APPEND), 6);
    EXPECT_EQ(read_file(second_ / name), "ollocal;");
  });
}

// The kernel splits such a write into several requests.
TEST_P(CachedSizeTest, LargeRwfAppendOverwritesNothing) {
  const std::string remote_data = generate_content(0, kMebibyte + 7);
  const std::string local_data = generate_content(1, 2 * kMebibyte + 11);
  for_each_interface([&](IoInterface interface, int flags, const std::string& name) {
    const FileDescriptor file = open_log(name, flags);
    append_remotely(name, remote_data);
    EXPECT_EQ(write_with_retry(interface, file, 0, local_data, RWF_APPEND), local_data.size());
    EXPECT_TRUE(read_file(second_ / name) == "old;" + remote_data + local_data);
  });
}

// The kernel gets the new size while the append's parts, which have the old one, are on their way.
TEST_P(CachedSizeTest, LargeRwfAppendOverwritesNothingBesideStat) {
  const std::string remote_data(3 * kMebibyte + 7, 'r');
  const std::string local_data(2 * kMebibyte + 11, 'l');
  for_each_interface([&](IoInterface interface, int flags, const std::string& name) {
    const FileDescriptor file = open_log(name, flags);
    append_remotely(name, remote_data);
    const std::jthread observer([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) get_status(file);
    });
    EXPECT_EQ(write_with_retry(interface, file, 0, local_data, RWF_APPEND), local_data.size());
    EXPECT_TRUE(read_file(second_ / name) == "old;" + remote_data + local_data);
    ASSERT_EQ(ftruncate(file.get(), 0), 0);
    ASSERT_TRUE(wait_until([&] { return get_free_size() > kPoolSize / 2; }));
  });
}

// The kernel can send the requests of one asynchronous write at the same time.
TEST_P(CachedSizeTest, LargeAppendOfASingleHostKeepsItsOrder) {
  const std::string data = generate_content(0, 8 * kMebibyte);
  for_each_interface([&](IoInterface interface, int flags, const std::string& name) {
    for (const auto& [open_flags, write_flags] : {std::pair{O_APPEND, 0}, {0, RWF_APPEND}}) {
      const FileDescriptor file = open_log(name, flags | open_flags);
      EXPECT_EQ(write_through(interface, file, 0, data, write_flags), data.size());
      EXPECT_TRUE(read_file(second_ / name) == "old;" + data) << "open flags " << open_flags;
      ASSERT_EQ(ftruncate(file.get(), 0), 0);
      ASSERT_TRUE(wait_until([&] { return get_free_size() > kPoolSize / 2; }));
    }
  });
}

TEST_P(CachedSizeTest, ConcurrentRwfAppendsLoseNoRecord) {
  constexpr int kRecordCount = 200;
  for (const IoInterface interface : {IoInterface::kSystemCall, IoInterface::kAio}) {
    write_file(first_ / "log", "");
    const auto append_records = [&](const Path& mount, std::string_view record) {
      const FileDescriptor file = open_file(mount / "log", O_WRONLY);
      for (int index = 0; index < kRecordCount; ++index) {
        ASSERT_EQ(write_through(interface, file, 0, record, RWF_APPEND), 1);
      }
    };
    {
      const std::jthread first_writer(append_records, first_, "a");
      const std::jthread second_writer(append_records, second_, "b");
    }
    std::string records = read_file(first_ / "log");
    std::ranges::sort(records);
    EXPECT_EQ(records, std::string(kRecordCount, 'a') + std::string(kRecordCount, 'b'))
        << get_interface_name(interface);
  }
}

TEST_P(CachedSizeTest, RwfNoappendKeepsItsOffset) {
  for_each_interface([&](IoInterface interface, int flags, const std::string& name) {
    // Offset 4 is the outdated end of the file.
    for (const off_t offset : {0, 4, 6}) {
      SCOPED_TRACE(fmt::format("offset {}", offset));
      const FileDescriptor file = open_log(name, flags | O_APPEND);
      append_remotely(name);
      const int64_t result = write_with_retry(interface, file, offset, "XX", kRwfNoAppend);
      std::string expected = "old;remote;";
      if (result != -EOPNOTSUPP || is_kernel_at_least(6, 9)) {
        EXPECT_EQ(result, 2);
        expected.replace(offset, 2, "XX");
      }
      EXPECT_EQ(read_file(second_ / name), expected);
    }
  });
}

TEST_P(CachedSizeTest, OAppendWritesAtTheTrueEndThroughEveryInterface) {
  for_each_interface([&](IoInterface interface, int flags, const std::string& name) {
    const FileDescriptor file = open_log(name, flags);
    ASSERT_EQ(fcntl(file.get(), F_SETFL, flags | O_APPEND), 0);
    append_remotely(name);
    EXPECT_EQ(write_with_retry(interface, file, 0, "local;"), 6);
    EXPECT_EQ(read_file(second_ / name), "old;remote;local;");
  });
}

TEST_P(CachedSizeTest, OffsetAfterAnAppendUnderALockIsExact) {
  for (const LockKind kind : kLockKinds) {
    for (const auto& [open_flags, write_flags] : {std::pair{O_APPEND, 0}, {0, RWF_APPEND}}) {
      SCOPED_TRACE(fmt::format("{}, open flags {}", get_lock_name(kind), open_flags));
      const FileDescriptor file = open_log("log", open_flags);
      const auto append_under_lock = [&, flags = write_flags] {
        set_lock(file, kind, F_WRLCK);
        EXPECT_EQ(write_through(IoInterface::kSystemCall, file, -1, "local;", flags), 6);
        const off_t offset = lseek(file.get(), 0, SEEK_CUR);
        set_lock(file, kind, F_UNLCK);
        return offset;
      };
      append_remotely("log");
      EXPECT_EQ(append_under_lock(), 17);
      EXPECT_EQ(read_file(second_ / "log"), "old;remote;local;");
      resize_file(second_ / "log", 2);
      EXPECT_EQ(append_under_lock(), 8);
      EXPECT_EQ(read_file(second_ / "log"), "ollocal;");
    }
  }
}

TEST_P(CachedSizeTest, SeekToTheEndFindsTheTrueSize) {
  const FileDescriptor file = open_log("log", 0);
  append_remotely("log");
  EXPECT_EQ(lseek(file.get(), 0, SEEK_END), 11);
  resize_file(second_ / "log", 2);
  EXPECT_EQ(lseek(file.get(), 0, SEEK_END), 2);
}

POOLFS_INSTANTIATE_MOUNT_TEST(CachedSizeTest);

}  // namespace
}  // namespace poolfs::test
