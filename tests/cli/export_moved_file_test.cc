// Files that are both moved and written between the listings of an export and their reads.
#include <gmock/gmock.h>
#include <sys/mman.h>

#include "admin/pool_member.h"
#include "common/os/file_descriptor.h"
#include "support/intercepted_pool.h"
#include "support/result_assertions.h"
#include "support/test_pool.h"
#include "tools/transfer/archive_stream.h"
#include "tools/transfer/export_pool.h"
#include "tools/transfer/import_pool.h"

namespace poolfs::test {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

constexpr size_t kLargeFileSize = 256 << 10;  // Exceeds the buffer of the stream.

class ExportMovedFileTest : public testing::Test {
 protected:
  // Calls `change_files` before the export first reads the file at `path`, and imports the stream.
  void copy_pool_beside(const std::string& path, const std::function<void()>& change_files,
                        size_t omission_count = 0) {
    const uint32_t serial_number = REQUIRE(source_.get_attributes(path)).serial_number;
    const PoolOffset times_offset =
        REQUIRE(attach_pool(source_pool_.open(), get_system_environment()))
            ->layout.get_unit(Heap::kLine, serial_number - kFirstOverlaySerialNumber);
    // The verification of a file's links reads its times twice before that.
    std::atomic<int> remaining_count = REQUIRE(source_.get_attributes(path)).link_count > 1 ? 3 : 1;
    const auto intercept_batch = [&](std::span<const PoolOperation> batch) {
      const bool reads_times = std::ranges::any_of(batch, [&](const PoolOperation& operation) {
        return operation.offset == times_offset && operation.kind == PoolOperation::Kind::kLoad;
      });
      if (reads_times && --remaining_count == 0) change_files();
      if (lseek(stream_.get(), 0, SEEK_CUR) > 0 && after_first_write_)
        std::exchange(after_first_write_, nullptr)();
    };
    const auto exporter = REQUIRE(
        FileSystem::join(std::make_shared<InterceptedPool>(source_pool_.open(), intercept_batch),
                         {.has_maintenance_thread = false}));
    EXPECT_THAT(REQUIRE(export_pool(*exporter, stream_.get(), false)).omissions,
                testing::SizeIs(omission_count));
    EXPECT_LE(remaining_count, 0);
    import_stream();
  }

  void import_stream() {
    lseek(stream_.get(), 0, SEEK_SET);
    const auto importer = REQUIRE(FileSystem::join(target_pool_.open()));
    const auto restorer = REQUIRE(Restorer::join(target_pool_.open()));
    EXPECT_THAT(REQUIRE(import_pool(*importer, *restorer, stream_.get())).omissions, ElementsAre());
  }

  std::vector<std::string> list_repeated_paths() const {
    lseek(stream_.get(), 0, SEEK_SET);
    ArchiveReader reader = REQUIRE(ArchiveReader::open(stream_.get()));
    std::vector<std::string> paths;
    while (true) {
      const ArchiveEntry entry = REQUIRE(reader.read_entry());
      if (entry.is_trailer) return paths;
      if (entry.has_repeated_path) paths.push_back(entry.path);
    }
  }

  const TestPool source_pool_{Backend::kMapped, {}};
  const TestPool target_pool_{Backend::kMapped, {}};
  const TestHost source_ = source_pool_.join_mapped_host();
  const TestHost target_ = target_pool_.join_mapped_host();
  const FileDescriptor stream_{memfd_create("stream", MFD_CLOEXEC)};
  // Called once the stream has its first block. The export must have only one thread then.
  std::function<void()> after_first_write_;
};

TEST_F(ExportMovedFileTest, FollowsFileIntoNewDirectories) {
  REQUIRE(source_.write_file("draft", "old"));
  copy_pool_beside("draft", [&] {
    for (const char* path : {"new", "new/inner", "unrelated"})
      REQUIRE(source_.make_directory(path));
    REQUIRE(source_.rename("draft", "new/inner/final"));
    REQUIRE(source_.write_file("new/inner/final", "new"));
  });
  EXPECT_THAT(REQUIRE(target_.list_names("")), ElementsAre("new"));
  EXPECT_EQ(REQUIRE(target_.read_file("new/inner/final")), "new");
  EXPECT_THAT(list_repeated_paths(), ElementsAre());
}

class RecreatedDirectoryTest : public ExportMovedFileTest {
 protected:
  // Replaces `output` by a new directory with `mode`, and moves a written file to `path`.
  void copy_pool_beside_move(const std::string& path, uint32_t mode, size_t omission_count) {
    REQUIRE(source_.make_directory("output"));
    REQUIRE(source_.set_attributes("output", {.mode = 0755}));
    REQUIRE(source_.write_file("output/taken", "earlier"));
    REQUIRE(source_.write_file("draft", "old"));
    const auto change_files = [&] {
      REQUIRE(source_.rename("output", "previous"));
      for (const char* directory : {"output", "output/inner"})
        REQUIRE(source_.make_directory(directory));
      REQUIRE(source_.set_attributes("output", {.mode = mode}));
      REQUIRE(source_.rename("draft", path));
      REQUIRE(source_.write_file(path, "new"));
    };
    copy_pool_beside("draft", change_files, omission_count);
    EXPECT_EQ(REQUIRE(target_.read_file("output/taken")), "earlier");
  }
};

TEST_F(RecreatedDirectoryTest, ExportsFileUnderFreeName) {
  copy_pool_beside_move("output/inner/final", 0755, /*omission_count=*/0);
  EXPECT_EQ(REQUIRE(target_.read_file("output/inner/final")), "new");
}

TEST_F(RecreatedDirectoryTest, ReportsFileWhoseNameIsTaken) {
  copy_pool_beside_move("output/taken", 0755, /*omission_count=*/1);
}

TEST_F(RecreatedDirectoryTest, ReportsFileThatWouldBecomeAccessible) {
  copy_pool_beside_move("output/secret", 0700, /*omission_count=*/1);
  EXPECT_THAT(REQUIRE(target_.list_names("output")), ElementsAre("taken"));
}

TEST_F(ExportMovedFileTest, RestoredModificationTimeHidesNoWrite) {
  REQUIRE(source_.write_file("release", "complete"));
  copy_pool_beside("release", [&] {
    REQUIRE(source_.rename("release", "work"));
    REQUIRE(source_.write_file("release", "second"));
    REQUIRE(source_.write_file("work", "unfinished"));
    REQUIRE(source_.set_attributes("work", {.modify_time = 1}));
  });
  EXPECT_EQ(REQUIRE(target_.read_file("release")), "second");
  EXPECT_EQ(REQUIRE(target_.read_file("work")), "unfinished");
}

TEST_F(ExportMovedFileTest, FollowsChainOfRotatedLogs) {
  constexpr int kLogCount = 4;
  const auto get_name = [](int index) { return fmt::format("log.{}", index); };
  for (int index = 0; index < kLogCount; ++index)
    REQUIRE(source_.write_file(get_name(index), std::to_string(index)));
  copy_pool_beside(get_name(0), [&] {
    REQUIRE(source_.write_file(get_name(0), "0"));
    for (int index = kLogCount; index > 0; --index)
      REQUIRE(source_.rename(get_name(index - 1), get_name(index)));
  });
  for (int index = 0; index < kLogCount; ++index)
    EXPECT_EQ(REQUIRE(target_.read_file(get_name(index + 1))), std::to_string(index));
}

// A file with several links is exported after the others.
TEST_F(ExportMovedFileTest, FollowsDisplacedLogWithNewLink) {
  REQUIRE(source_.write_file("log", "new"));
  REQUIRE(source_.write_file("log.1", std::string(kLargeFileSize, 'x')));
  REQUIRE(source_.link("log.1", "archived"));
  after_first_write_ = [&] {
    REQUIRE(source_.link("log.1", "new-link"));
    REQUIRE(source_.rename("log.1", "log.2"));
    REQUIRE(source_.rename("rotating", "log.1"));
  };
  copy_pool_beside("log", [&] {
    REQUIRE(source_.write_file("log", "written"));
    REQUIRE(source_.rename("log", "rotating"));
  });
  EXPECT_EQ(REQUIRE(target_.read_file("log.1")), "written");
  EXPECT_EQ(REQUIRE(target_.get_attributes("log.2")).size, kLargeFileSize);
}

// A file that moves between the listings is listed under two names too, and has one link.
TEST_F(ExportMovedFileTest, ExportsFileOnceThatMovesBackToListedName) {
  REQUIRE(source_.write_file("first", std::string(kLargeFileSize, 'x')));
  REQUIRE(source_.link("first", "second"));
  after_first_write_ = [&] { REQUIRE(source_.rename("first", "second")); };
  copy_pool_beside("first", [&] { REQUIRE(source_->unlink({}, kRootInode, "second")); });
  EXPECT_FALSE(after_first_write_);
  EXPECT_THAT(REQUIRE(target_.list_names("")), ElementsAre("first"));
}

TEST_F(ExportMovedFileTest, KeepsRenamedHardLinkOfWrittenFile) {
  REQUIRE(source_.write_file("first", "old"));
  REQUIRE(source_.link("first", "second"));
  copy_pool_beside("first", [&] {
    REQUIRE(source_.rename("second", "renamed"));
    REQUIRE(source_.write_file("renamed", "new"));
  });
  EXPECT_THAT(REQUIRE(target_.list_names("")), UnorderedElementsAre("first", "renamed"));
  EXPECT_EQ(REQUIRE(target_.read_file("first")), "new");
  EXPECT_EQ(REQUIRE(target_.get_attributes("first")).link_count, 2);
  EXPECT_THAT(list_repeated_paths(), ElementsAre("./first"));
}

// Version 1.2 ignores the record of a repeated path, as this version ignores a renamed record.
TEST_F(ExportMovedFileTest, ReaderThatIgnoresRepeatedPathRefusesEntry) {
  ArchiveWriter writer = REQUIRE(ArchiveWriter::open(stream_.get()));
  REQUIRE(writer.write_entry({.path = "./log",
                              .attributes = {.mode = S_IFREG | 0644},
                              .has_repeated_path = true,
                              .is_trailer = true}));
  std::string bytes(4096, '\0');
  ASSERT_GT(pread(stream_.get(), bytes.data(), bytes.size(), 0), 0);
  const size_t key_offset = bytes.find("repeated_path");
  ASSERT_NE(key_offset, std::string::npos);
  ASSERT_EQ(pwrite(stream_.get(), "x", 1, static_cast<off_t>(key_offset)), 1);
  lseek(stream_.get(), 0, SEEK_SET);
  EXPECT_FALSE(REQUIRE(ArchiveReader::open(stream_.get())).read_entry());
}

// The earlier entry of each path takes longer to import than the later one.
TEST_F(ExportMovedFileTest, ImportAppliesRepeatedPathsInOrder) {
  constexpr int kPathCount = 8;
  const Attributes root = REQUIRE(source_.get_attributes(""));
  ArchiveWriter writer = REQUIRE(ArchiveWriter::open(stream_.get()));
  REQUIRE(writer.write_entry({.path = ".", .attributes = root}));
  for (int index = 0; index < kPathCount; ++index) {
    for (const uint64_t size : {1 << 20, 1}) {
      ArchiveEntry entry{.path = fmt::format("./{}", index),
                         .attributes = {.mode = S_IFREG | 0644, .size = size}};
      REQUIRE(entry.allocate_content(size));
      std::ranges::fill(entry.content.get_bytes(), std::byte{1});
      REQUIRE(writer.write_entry(entry));
    }
  }
  REQUIRE(writer.write_entry({.path = ".", .attributes = root, .is_trailer = true}));
  import_stream();
  for (int index = 0; index < kPathCount; ++index)
    EXPECT_EQ(REQUIRE(target_.get_attributes(std::to_string(index))).size, 1) << index;
}

}  // namespace
}  // namespace poolfs::test
