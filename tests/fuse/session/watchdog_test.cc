#include <gtest/gtest.h>
#include <poll.h>

#include "frontend/fuse/loopback/page_invalidator.h"
#include "frontend/fuse/session/kernel_mount.h"
#include "fuse/fixtures.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

// The kernel gives each mount the lowest free device number.
TEST(WatchdogTest, LateStartAbortsNoMountWithTheSameDeviceNumber) {
  const TemporaryDirectory directory;
  const auto create_mount = [&](int index) {
    const std::filesystem::path path = directory.get_path() / std::to_string(index);
    create_directory(path);
    return REQUIRE(fuse::KernelMount::create(path, {.source = "watchdog"}));
  };
  const auto old_mount = create_mount(0);
  std::vector<std::unique_ptr<fuse::KernelMount>> new_mounts;
  {
    fuse::PageInvalidator invalidator(*old_mount);
    old_mount->unmount();
    for (int index = 1; index <= 8; ++index) new_mounts.push_back(create_mount(index));
    std::ignore = invalidator.invalidate_name(1, "name", {});
  }
  for (const auto& mount : new_mounts) {
    pollfd connection{.fd = mount->get_device(), .events = 0, .revents = 0};
    EXPECT_EQ(poll(&connection, 1, 0), 0) << mount->get_mount_point();
  }
}

}  // namespace
}  // namespace poolfs::test
