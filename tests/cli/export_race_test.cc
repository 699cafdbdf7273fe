// Exports beside changes at fixed steps.
#include <gmock/gmock.h>
#include <sys/mman.h>

#include "admin/pool_member.h"
#include "common/os/file_descriptor.h"
#include "format/words.h"
#include "support/intercepted_pool.h"
#include "support/result_assertions.h"
#include "support/test_pool.h"
#include "tools/transfer/archive_stream.h"
#include "tools/transfer/export_names.h"
#include "tools/transfer/export_pool.h"

namespace poolfs::test {
namespace {

// A walk lists the root, then `upper`, then `upper/lower`. Only the first walk can find `moved` by
// its name, and the file enters `moved` after that listing.
TEST(ExportRaceTest, FindsFileInDirectoryThatLaterWalksMiss) {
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

// The first change causes a second attempt, and the second one outdates its choice of a buffer.
TEST(ExportRaceTest, ExportsOneVersionOfFileThatGrowsAtAnyStep) {
  constexpr uint64_t kLargeSize = kMaxAtomicWriteSize + kBlockSize;
  constexpr int kMaxStepDistance = 16;
  const TestPool pool(Backend::kMapped, {.size = uint64_t{32} << 20});
  const TestHost host = pool.join_mapped_host();
  const InodeNumber file = REQUIRE(host->publish_file({}, kRootInode, "file", 0644, {}));
  std::atomic<int> step_count = 0;
  std::map<int, uint64_t> sizes_by_step;
  const auto resize_file = [&] {
    if (const auto size = sizes_by_step.find(++step_count); size != sizes_by_step.end())
      REQUIRE(host->set_attributes({}, file, {.size = size->second}));
  };
  const auto exporter =
      REQUIRE(FileSystem::join(std::make_shared<InterceptedPool>(pool.open(), resize_file),
                               {.has_maintenance_thread = false}));
  const auto export_file_size = [&] {
    REQUIRE(host->set_attributes({}, file, {.size = 1}));
    const FileDescriptor stream(memfd_create("stream", MFD_CLOEXEC));
    step_count = 0;
    EXPECT_THAT(REQUIRE(export_pool(*exporter, stream.get(), false)).omissions, testing::IsEmpty());
    lseek(stream.get(), 0, SEEK_SET);
    ArchiveReader reader = REQUIRE(ArchiveReader::open(stream.get()));
    REQUIRE(reader.read_entry());
    return REQUIRE(reader.read_entry()).get_file_size();
  };
  ASSERT_EQ(export_file_size(), 1);
  for (int step = step_count; step > 0; --step) {
    for (int distance = 1; distance <= kMaxStepDistance; ++distance) {
      sizes_by_step = {{step, 2}, {step + distance, kLargeSize}};
      ASSERT_THAT(export_file_size(), testing::AnyOf(1, 2, kLargeSize)) << step << '+' << distance;
    }
  }
  sizes_by_step.clear();
}

}  // namespace
}  // namespace poolfs::test
