// read() into a mapping pins its pages, and the data is lost if the kernel drops them meanwhile.
#include <sys/uio.h>

#include <thread>

#include "fuse/fixtures.h"
#include "support/shared_mapping.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

// The buffer takes two READs, and shares its first page with other bytes.
constexpr size_t kBufferStart = 100;
constexpr size_t kBufferEnd = kMebibyte + 3 * kPageSize;

class PageRetentionTest : public TwoMountTest {
 protected:
  FileDescriptor create_output(size_t size) {
    FileDescriptor file = open_file(first_ / "output", O_RDWR | O_CREAT | O_TRUNC);
    check_call(ftruncate(file.get(), static_cast<off_t>(size)), "ftruncate");
    return file;
  }

  void lock_and_stat() {
    const FileDescriptor lock_file = open_file(first_ / "lock", O_RDWR | O_CREAT);
    set_lock(lock_file, LockKind::kFlock, F_WRLCK);
    set_lock(lock_file, LockKind::kFlock, F_UNLCK);
    get_status(first_ / "output");
  }

  // `action` makes the kernel drop pages of the output by itself, and runs in a loop.
  void expect_reads_survive(const std::function<void(const FileDescriptor&)>& action) {
    if (!check_shared_mapping_support(first_)) return;
    const FileDescriptor output = create_output(kBufferEnd);
    const SharedMapping mapping(output, kBufferEnd);
    const std::jthread thread([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) action(output);
    });
    for (int round = 0; round < 4; ++round) {
      const std::string content = generate_content(round, kBufferEnd - kBufferStart);
      write_file(second_ / "input", "header" + content);
      const FileDescriptor input = open_file(first_ / "input", O_RDONLY);
      char* const buffer = mapping.get_data() + kBufferStart;
      std::array<char, 5> header{};
      const std::array<iovec, 2> parts{{{header.data(), header.size()}, {buffer, content.size()}}};
      check_call(lseek(input.get(), 1, SEEK_SET), "lseek");
      check_call(round % 2 == 0 ? pread(input.get(), buffer, content.size(), 6)
                                : readv(input.get(), parts.data(), parts.size()),
                 "read");
      ASSERT_TRUE(mapping.get_content().substr(kBufferStart) == content) << "round " << round;
      ASSERT_EQ(mapping.try_sync(), 0);
      ASSERT_TRUE(read_file(second_ / "output").substr(kBufferStart, content.size()) == content)
          << "round " << round;
    }
  }
};

TEST_P(PageRetentionTest, ReadIntoAMappingSurvivesLocksAndStat) {
  if (!check_shared_mapping_support(first_)) return;
  const std::string content(size_t{4} << 20, 'x');
  write_file(first_ / "input", content);
  create_output(0);
  const std::jthread locker([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) lock_and_stat();
  });
  for (int round = 0; round < 10; ++round) {
    const SharedMapping mapping(create_output(content.size()), content.size());
    ASSERT_EQ(read(open_file(first_ / "input", O_RDONLY).get(), mapping.get_data(), content.size()),
              std::ssize(content));
    ASSERT_EQ(mapping.try_sync(), 0);
    ASSERT_EQ(std::ranges::count(read_file(second_ / "output"), 'x'), std::ssize(content));
  }
}

TEST_P(PageRetentionTest, ReadIntoAMappingSurvivesMmap) {
  expect_reads_survive([](const FileDescriptor& output) {
    EXPECT_EQ(Mapping(output, 1, PROT_READ, MAP_SHARED).get_content()[0], 0);
  });
}

TEST_P(PageRetentionTest, ReadIntoAMappingSurvivesGrowth) {
  off_t size = kBufferEnd;
  expect_reads_survive([&](const FileDescriptor& output) {
    check_call(ftruncate(output.get(), ++size), "ftruncate");
  });
}

TEST_P(PageRetentionTest, ReadIntoAMappingSurvivesAWriteToItsFirstPage) {
  expect_reads_survive([](const FileDescriptor& output) { write_range(output, 0, "x"); });
}

POOLFS_INSTANTIATE_MOUNT_TEST(PageRetentionTest);

}  // namespace
}  // namespace poolfs::test
