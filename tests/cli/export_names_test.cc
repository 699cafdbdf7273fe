// The names of an export, with moves at fixed steps of its walks.
#include "tools/transfer/export_names.h"

#include <gmock/gmock.h>

#include "admin/pool_member.h"
#include "format/words.h"
#include "support/intercepted_pool.h"
#include "support/result_assertions.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

// A walk lists the root, then `upper`, then `upper/lower`. Only the first walk can find `moved` by
// its name, and the file enters `moved` after that listing.
TEST(ExportNamesTest, FindsFileInDirectoryThatLaterWalksMiss) {
  const TestPool pool(Backend::kMapped, {});
  const TestHost host = pool.join_mapped_host();
  const Attributes upper = REQUIRE(host->make_directory({}, kRootInode, "upper", 0755));
  const Attributes lower = REQUIRE(host->make_directory({}, upper.inode, "lower", 0755));
  const InodeNumber moved = REQUIRE(host->make_directory({}, kRootInode, "moved", 0755)).inode;
  const InodeNumber file = REQUIRE(host->publish_file({}, lower.inode, "file", 0644, {}));

  const Layout layout = REQUIRE(attach_pool(pool.open(), get_system_environment()))->layout;
  // A walk reads the times of a directory before it lists it.
  const auto reads_times = [&](std::span<const PoolOperation> batch, const Attributes& directory) {
    const PoolOffset line =
        layout.get_unit(Heap::kLine, directory.serial_number - kFirstOverlaySerialNumber);
    return std::ranges::count(batch, line, &PoolOperation::offset) > 0;
  };
  std::atomic<int> move_count = 0;
  const auto move_name = [&](const char* name, InodeNumber source, InodeNumber target) {
    if (host->rename({}, source, name, target, name)) ++move_count;
  };
  const auto move_names = [&](std::span<const PoolOperation> batch) {
    if (reads_times(batch, upper)) move_name("moved", upper.inode, kRootInode);
    if (!reads_times(batch, lower)) return;
    move_name("file", lower.inode, moved);
    move_name("moved", kRootInode, upper.inode);
  };
  const auto exporter =
      REQUIRE(FileSystem::join(std::make_shared<InterceptedPool>(pool.open(), move_names),
                               {.has_maintenance_thread = false}));

  const SourceNames names = REQUIRE(collect_names(*exporter, /*includes_sealed=*/false));
  EXPECT_GE(move_count, 3);
  EXPECT_THAT(names.omissions, testing::IsEmpty());
  EXPECT_THAT(names.directories.at(moved).children,
              testing::ElementsAre(testing::Field(&DirectoryEntry::inode, file)));
}

}  // namespace
}  // namespace poolfs::test
