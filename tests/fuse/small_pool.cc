#include "fuse/small_pool.h"

#include <sys/statvfs.h>

namespace poolfs::test {

TestClusterOptions SmallPoolTest::get_cluster_options() {
  return {.size = std::to_string(kPoolSize), .extra_arguments = {"--max-entries=256"}};
}

off_t SmallPoolTest::get_free_size() const {
  struct statvfs status {};
  check_call(statvfs(first_.c_str(), &status), "statvfs");
  return status.f_bavail * status.f_frsize;
}

void SmallPoolTest::fill_data_heap() {
  const std::string data(kMebibyte, 'F');
  for (const Path& mount : {first_, second_}) {
    const FileDescriptor file = open_file(mount / "filler", O_WRONLY | O_CREAT | O_APPEND);
    for (const off_t size : {kMebibyte, 16 * kPageSize, kPageSize}) {
      while (write(file.get(), data.data(), size) > 0) continue;
      EXPECT_EQ(errno, ENOSPC);
    }
  }
}

void SmallPoolTest::fill_pool() {
  fill_data_heap();
  for (const Path& mount : {first_, second_}) {
    int code = 0;
    while (code == 0) {
      code = try_open(mount / fmt::format("filler{}", filler_count_++), O_WRONLY | O_CREAT);
    }
    EXPECT_EQ(code, ENOSPC);
  }
  // ENOSPC leaves the reservation of a worker that the maintenance thread is using at that moment.
  for (off_t previous_size = -1, size = 0; size != previous_size;) {
    previous_size = get_status(second_ / "filler").st_size;
    fill_data_heap();
    size = get_status(second_ / "filler").st_size;
  }
}

void SmallPoolTest::fill_pool_except(off_t free_size) {
  write_file(first_ / "placeholder", std::string(free_size, 'P'));
  fill_data_heap();
  remove(first_ / "placeholder");
  EXPECT_TRUE(wait_until([&] { return get_free_size() >= free_size; }));
}

}  // namespace poolfs::test
