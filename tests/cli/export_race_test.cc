// Exports beside changes at fixed steps.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <thread>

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

// A walk lists one directory of the chain `d/d/d/...` after the other. The link `twice` moves ahead
// of it, and the link `missed` behind it.
class RenamedLinkTest : public testing::Test {
 protected:
  RenamedLinkTest() {
    while (directories_.size() < 4) {
      directories_.push_back(
          REQUIRE(host_->make_directory({}, directories_.back().inode, "d", 0755)));
    }
    file_ = REQUIRE(host_->publish_file({}, kRootInode, "twice", 0644, {}));
    REQUIRE(host_->link({}, file_, directories_[3].inode, "missed"));
  }

  void move_link(const char* name, size_t source_depth, size_t target_depth) {
    REQUIRE(host_->rename({}, directories_[source_depth].inode, name,
                          directories_[target_depth].inode, name));
  }

  void change_suffix(std::string& name, size_t depth) {
    const std::string old_name = name;
    name = fmt::format("{}.{}", name.substr(0, name.find('.')), ++rename_count_);
    const InodeNumber directory = directories_[depth].inode;
    REQUIRE(host_->rename({}, directory, old_name, directory, name));
  }

  // Calls `change_links` once per walk, when the collector reads the times of `inode` after it has
  // reached `d/d`. For `file_`, that is between the walk and the verification.
  SourceNames collect_beside(InodeNumber inode, const std::function<void()>& change_links) {
    const Layout layout = REQUIRE(attach_pool(pool_.open(), get_system_environment()))->layout;
    const auto get_times_offset = [&](InodeNumber number) {
      return layout.get_unit(Heap::kLine, REQUIRE(host_->get_attributes({}, number)).serial_number -
                                              kFirstOverlaySerialNumber);
    };
    const PoolOffset directory_offset = get_times_offset(directories_[2].inode);
    const PoolOffset inode_offset = get_times_offset(inode);
    std::atomic<bool> has_walked = false;
    const auto intercept_batch = [&](std::span<const PoolOperation> batch) {
      if (std::ranges::count(batch, directory_offset, &PoolOperation::offset) > 0)
        has_walked = true;
      if (std::ranges::count(batch, inode_offset, &PoolOperation::offset) > 0 &&
          has_walked.exchange(false)) {
        change_links();
      }
    };
    const auto exporter =
        REQUIRE(FileSystem::join(std::make_shared<InterceptedPool>(pool_.open(), intercept_batch),
                                 {.has_maintenance_thread = false}));
    return REQUIRE(collect_names(*exporter, /*includes_sealed=*/false));
  }

  std::vector<std::string> get_link_names(const SourceNames& source) const {
    std::vector<std::string> names;
    for (const auto& [inode, directory] : source.directories) {
      for (const DirectoryEntry& child : directory.children)
        if (child.inode == file_) names.push_back(child.name);
    }
    return names;
  }

  const TestPool pool_{Backend::kMapped, {}};
  const TestHost host_ = pool_.join_mapped_host();
  std::vector<Attributes> directories_{Attributes{.inode = kRootInode}};
  InodeNumber file_{};
  std::string first_name_ = "twice";
  std::string second_name_ = "missed";
  int rename_count_ = 0;
};

TEST_F(RenamedLinkTest, FindsLinkThatFirstWalkMisses) {
  bool has_moved = false;
  const SourceNames source = collect_beside(directories_[2].inode, [&] {
    if (std::exchange(has_moved, true)) return;
    move_link("twice", 0, 3);
    move_link("missed", 3, 0);
  });
  EXPECT_THAT(source.omissions, testing::IsEmpty());
  EXPECT_THAT(get_link_names(source), testing::UnorderedElementsAre("twice", "missed"));
}

TEST_F(RenamedLinkTest, KeepsNameThatIsReplacedAfterWalk) {
  bool has_replaced = false;
  const SourceNames source = collect_beside(file_, [&] {
    if (std::exchange(has_replaced, true)) return;
    REQUIRE(host_->publish_file({}, kRootInode, "replacement", 0644, {}));
    REQUIRE(host_->rename({}, kRootInode, "replacement", kRootInode, "twice"));
  });
  EXPECT_TRUE(has_replaced);
  EXPECT_THAT(source.omissions, testing::IsEmpty());
  EXPECT_THAT(get_link_names(source), testing::UnorderedElementsAre("twice", "missed"));
}

TEST_F(RenamedLinkTest, AcceptsFileThatIsLinkedDuringEveryWalk) {
  int link_count = 0;
  const SourceNames source = collect_beside(
      file_, [&] { REQUIRE(host_->link({}, file_, kRootInode, std::to_string(++link_count))); });
  EXPECT_THAT(source.omissions, testing::IsEmpty());
  EXPECT_THAT(get_link_names(source), testing::IsSupersetOf({"twice", "missed"}));
}

TEST_F(RenamedLinkTest, ReportsLinksThatAreRenamedDuringEveryWalk) {
  const SourceNames source = collect_beside(file_, [&] {
    change_suffix(first_name_, 0);
    change_suffix(second_name_, 3);
  });
  EXPECT_THAT(source.omissions, testing::ElementsAre(testing::HasSubstr("hard link of ./twice")));
}

TEST_F(RenamedLinkTest, AcceptsOneLinkThatIsRenamedDuringEveryWalk) {
  const SourceNames source = collect_beside(file_, [&] { change_suffix(first_name_, 0); });
  EXPECT_THAT(source.omissions, testing::IsEmpty());
  EXPECT_THAT(get_link_names(source), testing::IsSupersetOf({"twice", "missed"}));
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

// When the exporter first reads `log`, that is written and rotated to `log.1`. Between two later
// steps, the file is named `scratch`, and has a size that `log.1` never has.
class RotatedFileTest : public testing::Test {
 protected:
  static constexpr uint64_t kRotatedSize = 2;
  static constexpr uint64_t kScratchSize = 3;

  // Returns the size of each regular file of the stream, by path.
  std::map<std::string, uint64_t> export_files() {
    rename_file("log");
    resize_file(1);
    const FileDescriptor stream(memfd_create("stream", MFD_CLOEXEC));
    step_count_ = 0;
    is_exporting_ = true;
    omissions_ = REQUIRE(export_pool(*exporter_, stream.get(), false)).omissions;
    is_exporting_ = false;
    lseek(stream.get(), 0, SEEK_SET);
    ArchiveReader reader = REQUIRE(ArchiveReader::open(stream.get()));
    std::map<std::string, uint64_t> sizes;
    while (true) {
      const ArchiveEntry entry = REQUIRE(reader.read_entry());
      if (entry.is_trailer) return sizes;
      if (S_ISREG(entry.attributes.mode)) sizes[entry.path] = entry.get_file_size();
    }
  }

  void resize_file(uint64_t size) { REQUIRE(host_->set_attributes({}, file_, {.size = size})); }

  void rename_file(const std::string& name) {
    REQUIRE(host_->rename({}, kRootInode, std::exchange(name_, name), kRootInode, name));
  }

  void rotate_file() {
    // The write must follow the start of the export by the clock of the exporter too.
    const Timestamp time = exporter_->get_time();
    while (host_->get_time() <= time) std::this_thread::yield();
    resize_file(kRotatedSize);
    rename_file("log.1");
    REQUIRE(host_->publish_file({}, kRootInode, "log", 0644, {}));
  }

  void intercept_batch(std::span<const PoolOperation> batch) {
    if (!is_exporting_) return;
    if (step_count_ == 0 && std::ranges::count(batch, times_offset_, &PoolOperation::offset) == 0)
      return;
    const int step = ++step_count_;
    if (step == 1) rotate_file();
    if (step == first_scratch_step_) {
      rename_file("scratch");
      resize_file(kScratchSize);
    }
    if (step == last_scratch_step_) {
      resize_file(kRotatedSize);
      rename_file("log.1");
    }
  }

  const TestPool pool_{Backend::kMapped, {.size = uint64_t{32} << 20}};
  const TestHost host_ = pool_.join_mapped_host();
  std::string name_ = "log";
  const InodeNumber file_ = REQUIRE(host_->publish_file({}, kRootInode, name_, 0644, {}));
  const PoolOffset times_offset_ =
      REQUIRE(attach_pool(pool_.open(), get_system_environment()))
          ->layout.get_unit(Heap::kLine, REQUIRE(host_->get_attributes({}, file_)).serial_number -
                                             kFirstOverlaySerialNumber);
  std::atomic<bool> is_exporting_ = false;
  std::atomic<int> step_count_ = 0;  // From the rotation on.
  int first_scratch_step_ = 0;
  int last_scratch_step_ = 0;
  std::vector<std::string> omissions_;
  const std::unique_ptr<FileSystem> exporter_ = REQUIRE(FileSystem::join(
      std::make_shared<InterceptedPool>(
          pool_.open(), [this](std::span<const PoolOperation> batch) { intercept_batch(batch); }),
      {.has_maintenance_thread = false}));
};

TEST_F(RotatedFileTest, ExportsFileUnderNewName) {
  EXPECT_THAT(export_files(), testing::ElementsAre(testing::Pair("./log", 0),
                                                   testing::Pair("./log.1", kRotatedSize)));
  EXPECT_THAT(omissions_, testing::IsEmpty());
}

TEST_F(RotatedFileTest, GivesNewNameNoContentOfAnotherName) {
  export_files();
  const int max_step = step_count_;
  for (first_scratch_step_ = 2; first_scratch_step_ <= max_step; ++first_scratch_step_) {
    for (int distance = 1; distance <= max_step; distance *= 2) {
      last_scratch_step_ = first_scratch_step_ + distance;
      SCOPED_TRACE(fmt::format("steps {} to {}", first_scratch_step_, last_scratch_step_));
      const std::map<std::string, uint64_t> sizes = export_files();
      ASSERT_THAT(sizes, testing::Contains(testing::Pair("./log", 0)));
      ASSERT_THAT(sizes, testing::Not(testing::Contains(testing::Pair("./log.1", kScratchSize))));
      ASSERT_EQ(sizes.size() + omissions_.size(), 2);
    }
  }
}

// Without $TMPDIR, only the data of the file can be buffered, and not its holes.
TEST(ExportRaceTest, BuffersNoHoleOfFileThatIsTruncatedPeriodically) {
  constexpr uint64_t kFileSize = 2 * ContentBuffer::kMaxMemorySize;
  // With a shorter period, the exporter requests priority, and the changes wait for it.
  constexpr int kMinPeriod = 18;
  constexpr int kMaxPeriod = 32;
  constexpr int kMaxStepCount = 1000;
  const TestPool pool(Backend::kMapped, {});
  const TestHost host = pool.join_mapped_host();
  const InodeNumber inode = REQUIRE(host->publish_file({}, kRootInode, "file", 0644, {}));
  File file = REQUIRE(host->open({}, inode, O_RDWR));
  const auto restore_file = [&] {
    REQUIRE(file.set_attributes({}, {.size = kFileSize}));
    REQUIRE(file.write({}, 0, std::array{std::byte{1}}));
  };
  std::atomic<int> step_count = kMaxStepCount;
  int period = 0;
  int truncated_step_count = 0;
  const auto change_file = [&] {
    const int step = ++step_count;
    if (step > kMaxStepCount) return;
    if (step % period == 0) REQUIRE(file.set_attributes({}, {.size = 0}));
    if (step % period == truncated_step_count) restore_file();
  };
  const auto exporter =
      REQUIRE(FileSystem::join(std::make_shared<InterceptedPool>(pool.open(), change_file),
                               {.has_maintenance_thread = false}));
  const char* variable = getenv("TMPDIR");
  const std::string original_directory = variable != nullptr ? variable : "/tmp";
  setenv("TMPDIR", "/proc/missing", 1);
  for (period = kMinPeriod; period <= kMaxPeriod; ++period) {
    for (truncated_step_count = 1; truncated_step_count < period; truncated_step_count *= 2) {
      restore_file();
      const FileDescriptor stream(memfd_create("stream", MFD_CLOEXEC));
      step_count = 0;
      EXPECT_THAT(REQUIRE(export_pool(*exporter, stream.get(), false)).omissions,
                  testing::Each(testing::Not(testing::HasSubstr("TMPDIR"))))
          << period << ' ' << truncated_step_count;
    }
  }
  step_count = kMaxStepCount;
  setenv("TMPDIR", original_directory.c_str(), 1);
}

}  // namespace
}  // namespace poolfs::test
