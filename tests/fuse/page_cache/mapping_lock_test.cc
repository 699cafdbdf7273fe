// Only one host at a time has pages of a file that it has open for reading and writing.
#include <sys/file.h>
#include <sys/sendfile.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <list>

#include "fs/mount_support.h"
#include "fuse/fixtures.h"
#include "support/result_assertions.h"
#include "support/shared_mapping.h"

namespace poolfs::test {
namespace {

class MappingLockTest : public TwoMountTest {
 protected:
  void SetUp() override {
    TwoMountTest::SetUp();
    if (!IsSkipped()) write_file(first_ / "file", "....");
  }

  // Opens, maps, stores and closes. Returns 0 or SIGBUS.
  static int try_mapped_store(const Path& path, size_t offset, char value) {
    return SharedMapping(open_file(path, O_RDWR), 4).try_store(offset, value);
  }

  static void expect_store_is_visible(const Path& path, const SharedMapping& other_mapping) {
    EXPECT_EQ(try_mapped_store(path, 1, 'X'), 0);
    EXPECT_EQ(other_mapping.load_byte(1), 'X');
  }
};

TEST_P(MappingLockTest, SecondHostTakesOverAndTheFirstContinues) {
  if (!check_shared_mapping_support(first_)) return;
  {
    const FileDescriptor file = open_file(first_ / "file", O_RDWR);
    const SharedMapping mapping(file, 4);
    mapping.store_byte(0, 'a');
    expect_store_is_visible(second_ / "file", mapping);
    mapping.store_byte(2, 'c');
  }
  EXPECT_EQ(try_mapped_store(second_ / "file", 3, 'd'), 0);
  EXPECT_EQ(SharedMapping(open_file(first_ / "file", O_RDWR), 4).load_byte(3), 'd');
  EXPECT_EQ(read_file(first_ / "file"), "aXcd");
}

TEST_P(MappingLockTest, AtomicIncrementsOfTwoHostsAreAllCounted) {
  if (!check_shared_mapping_support(first_)) return;
  constexpr uint64_t kTurnCount = 6;
  write_file(first_ / "file", std::string(1 << 20, '\0'));
  // Word 0 is the sum, 1 and 2 are each host's count, and the last one is the turn.
  const auto increment_until_last_turn = [](const Path& path, uint64_t host_index) {
    const SharedMapping mapping(open_file(path, O_RDWR), 1 << 20);
    const std::span words(reinterpret_cast<std::atomic<uint64_t>*>(mapping.get_data()), 1 << 17);
    for (uint64_t turn = 0; (turn = words.back()) < kTurnCount;) {
      ++words[0];
      ++words[1 + host_index];
      if (turn % 2 == host_index) ++words.back();
    }
    return mapping.try_sync();
  };
  ForkedProcess first([&] { return increment_until_last_turn(first_ / "file", 0); });
  ForkedProcess second([&] { return increment_until_last_turn(second_ / "file", 1); });
  ASSERT_EQ(first.wait_for_exit(), 0);
  ASSERT_EQ(second.wait_for_exit(), 0);
  std::array<uint64_t, 3> counts{};
  std::memcpy(counts.data(), read_file(first_ / "file").data(), sizeof(counts));
  EXPECT_GE(counts[0], kTurnCount);
  EXPECT_EQ(counts[0], counts[1] + counts[2]);
}

// Each host has more waiting faults than the kernel has slots for background requests.
TEST_P(MappingLockTest, HostsThatWaitForEachOthersFilesDoNotDeadlock) {
  if (!check_shared_mapping_support(first_)) return;
  const std::array mounts = {first_, second_};
  for (const size_t size : {1, 1 << 16}) {
    const auto get_path = [&](size_t mount_index, size_t index) {
      return mounts[mount_index % 2] / fmt::format("{}_{}", size, index);
    };
    std::list<SharedMapping> holders;
    std::list<SharedMapping> waiters;
    for (size_t index = 0; index < 40; ++index) {
      write_file(get_path(index, index), std::string(size, '.'));
      holders.emplace_back(open_file(get_path(index, index), O_RDWR), size).store_byte(0, 'a');
      waiters.emplace_back(open_file(get_path(index + 1, index), O_RDWR), size);
    }
    std::list<ForkedProcess> loaders;
    for (const SharedMapping& waiter : waiters) {
      loaders.emplace_back([&] { return waiter.load_byte(0) == 'a' ? 0 : 1; });
    }
    for (ForkedProcess& loader : loaders) EXPECT_EQ(loader.wait_for_exit(), 0);
  }
}

TEST_P(MappingLockTest, MappingLockOutlastsTheDescriptorAndCoversEveryName) {
  if (!check_shared_mapping_support(first_)) return;
  create_hard_link(first_ / "file", first_ / "link");
  const SharedMapping mapping(open_file(first_ / "file", O_RDWR), 4);
  mapping.store_byte(0, 'a');
  EXPECT_EQ(try_mapped_store(first_ / "link", 1, 'b'), 0);
  EXPECT_EQ(mapping.load_byte(1), 'b');
  expect_store_is_visible(second_ / "link", mapping);
}

TEST_P(MappingLockTest, PageThatWasCachedBeforeTheWritableOpenNeedsTheLockToo) {
  if (!check_shared_mapping_support(first_)) return;
  const FileDescriptor reader = open_file(second_ / "file", O_RDONLY);
  const Mapping read_only_mapping(reader, 4, PROT_READ, MAP_SHARED);
  ASSERT_EQ(read_only_mapping.get_content(), "....");
  const SharedMapping mapping(open_file(first_ / "file", O_RDWR), 4);
  ASSERT_EQ(mapping.load_byte(0), '.');
  expect_store_is_visible(second_ / "file", mapping);
}

TEST_P(MappingLockTest, PageThatSendfileCachedNeedsTheLockToo) {
  if (!check_shared_mapping_support(first_)) return;
  const FileDescriptor file = open_file(first_ / "file", O_RDWR);
  const SharedMapping mapping(file, 4);
  const FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
  ASSERT_EQ(sendfile(output.get(), open_file(first_ / "file", O_RDONLY).get(), nullptr, 4), 4);
  mapping.store_byte(0, 'a');
  expect_store_is_visible(second_ / "file", mapping);
}

TEST_P(MappingLockTest, MappingLockBlocksNoReadWriteLockOrReadOnlyMapping) {
  if (!check_shared_mapping_support(first_)) return;
  const SharedMapping mapping(open_file(first_ / "file", O_RDWR), 4);
  mapping.store_byte(0, 'a');
  ASSERT_EQ(mapping.try_sync(), 0);
  EXPECT_EQ(Mapping(open_file(second_ / "file", O_RDONLY), 4, PROT_READ, MAP_SHARED).get_content(),
            "a...");
  const FileDescriptor file = open_file(second_ / "file", O_RDWR);
  EXPECT_EQ(try_flock(file, LOCK_EX), 0);
  EXPECT_EQ(set_record_lock(file, F_SETLK, F_WRLCK), 0);
  write_range(file, 1, "b");
  EXPECT_EQ(read_range(file, 0, 4), "ab..");
}

TEST_P(MappingLockTest, DeathOfTheHostEndsItsMappingLock) {
  if (!check_shared_mapping_support(first_)) return;
  const SharedMapping mapping(open_file(first_ / "file", O_RDWR), 4);
  mapping.store_byte(0, 'a');
  ASSERT_EQ(mapping.try_sync(), 0);
  cluster_->kill_host(0);
  EXPECT_EQ(try_mapped_store(second_ / "file", 2, 'c'), 0);
  EXPECT_EQ(read_file(second_ / "file"), "a.c.");
}

TEST_P(MappingLockTest, HostsThatAlternateLoseNoIncrement) {
  if (!check_shared_mapping_support(first_)) return;
  // These keep each host's kernel inode, and with it the pages of earlier rounds.
  const std::array readers = {open_file(first_ / "file", O_RDONLY),
                              open_file(second_ / "file", O_RDONLY)};
  for (int round = 0; round < 20; ++round) {
    const SharedMapping mapping(open_file((round % 2 == 0 ? first_ : second_) / "file", O_RDWR), 4);
    mapping.store_byte(0, static_cast<char>(mapping.load_byte(0) + 1));
  }
  // Before Linux 6.16, munmap() only starts the write-back.
  if (!is_kernel_at_least(6, 16)) get_status(second_ / "file");
  EXPECT_EQ(read_range(readers[0], 0, 1)[0], '.' + 20);
}

TEST_P(MappingLockTest, EveryIncrementUnderALockIsSaved) {
  if (!check_shared_mapping_support(first_)) return;
  const std::array files = {open_file(first_ / "file", O_RDWR),
                            open_file(second_ / "file", O_RDWR)};
  const std::array mappings = {SharedMapping(files[0], 4), SharedMapping(files[1], 4)};
  for (const int index : {0, 1, 0, 0}) {
    set_lock(files[index], LockKind::kRecord, F_WRLCK);
    mappings[index].store_byte(0, static_cast<char>(mappings[index].load_byte(0) + 1));
    set_lock(files[index], LockKind::kRecord, F_UNLCK);
  }
  EXPECT_EQ(read_range(files[1], 0, 1)[0], '.' + 4);
}

TEST_P(MappingLockTest, HostsThatLockMapAndUnmapInTurnGetNoSigbus) {
  if (!check_shared_mapping_support(first_)) return;
  const std::array files = {open_file(first_ / "file", O_RDWR),
                            open_file(second_ / "file", O_RDWR)};
  for (size_t round = 0; round < 12; ++round) {
    const FileDescriptor& file = files[round % 2];
    set_lock(file, kLockKinds[round / 4], F_WRLCK);
    {
      const SharedMapping mapping(file, 4);
      mapping.store_byte(0, static_cast<char>(mapping.load_byte(0) + 1));
    }
    set_lock(file, kLockKinds[round / 4], F_UNLCK);
  }
  EXPECT_EQ(read_range(files[0], 0, 1)[0], '.' + 12);
}

TEST_P(MappingLockTest, DescriptorWithoutAMappingKeepsNoMappingLock) {
  if (!check_shared_mapping_support(first_)) return;
  const FileDescriptor idle_file = open_file(first_ / "file", O_RDWR);
  EXPECT_EQ(try_mapped_store(first_ / "file", 0, 'a'), 0);
  {
    // Unlike a page fault, a claim that does not wait requests no handover.
    const auto host = REQUIRE(FileSystem::join(REQUIRE(open_pool(cluster_->get_pool_location()))));
    File file = REQUIRE(host->open_at({}, kRootInode, "file", O_RDWR));
    EXPECT_TRUE(wait_until([&] { return MountSupport::claim_mapping(file, {}).has_value(); }));
  }
  EXPECT_EQ(try_mapped_store(second_ / "file", 1, 'b'), 0);
}

// mmap() sends no request, so the daemon cannot tell whether `file` has a mapping. If it has one,
// that can store into a page of the read-only mapping, again without a request.
TEST_P(MappingLockTest, ReadOnlyMappingNeedsTheMappingLockWhileItsHostHasAWritableDescriptor) {
  if (!check_shared_mapping_support(first_)) return;
  const SharedMapping claimer(open_file(first_ / "file", O_RDWR), 4);
  const FileDescriptor file = open_file(second_ / "file", O_RDWR);
  const Mapping reader(open_file(second_ / "file", O_RDONLY), 4, PROT_READ, MAP_SHARED);
  claimer.store_byte(0, 'a');
  EXPECT_TRUE(try_access([&] { EXPECT_EQ(*reader.get_data(), 'a'); }));
}

TEST_P(MappingLockTest, PrivateMappingsOfWritableDescriptorsWorkOnTwoHosts) {
  const Mapping first(open_file(first_ / "file", O_RDWR), 4, PROT_READ, MAP_PRIVATE);
  const Mapping second(open_file(second_ / "file", O_RDWR), 4, PROT_READ, MAP_PRIVATE);
  for (const Mapping* mapping : {&first, &second, &first}) {
    EXPECT_TRUE(try_access([&] { EXPECT_EQ(*mapping->get_data(), '.'); }));
  }
}

POOLFS_INSTANTIATE_MOUNT_TEST(MappingLockTest);

class SqliteTest : public TwoMountTest {
 protected:
  static constexpr int kRowCount = 300;

  // Returns a script that prints a line after each commit, and runs `middle_command` halfway.
  Path write_script(const std::string& name, const std::string& middle_command = "") {
    std::string script = ".timeout 60000\n";
    for (int index = 0; index < kRowCount; ++index) {
      if (index == kRowCount / 2) script += middle_command + "\n";
      script += fmt::format("INSERT INTO rows VALUES ('{}');\n.print committed\n", name);
    }
    write_file(scripts_.get_path() / name, script);
    return scripts_.get_path() / name;
  }

  static std::string format_command(const Path& mount, const Path& script) {
    return fmt::format("prlimit --core=0 stdbuf -oL sqlite3 -bail {}/database <{} >{}.output",
                       mount.native(), script.native(), script.native());
  }

  static std::string run_query(const Path& mount, const std::string& query) {
    return run_shell_checked(R"(sqlite3 "$1/database" "$2")", {mount, query});
  }

  void create_database() {
    ASSERT_EQ(run_query(first_, "PRAGMA journal_mode=WAL; CREATE TABLE rows (name)"), "wal\n");
  }

  // Expects one row for each commit that `script` confirmed. Returns their number.
  int check_confirmed_rows(const Path& script) {
    const int commit_count = std::ranges::count(read_file(script.native() + ".output"), '\n');
    EXPECT_EQ(run_query(second_, fmt::format("PRAGMA integrity_check;"
                                             "SELECT count(*) FROM rows WHERE name = '{}'",
                                             script.filename().native())),
              fmt::format("ok\n{}\n", commit_count))
        << script;
    return commit_count;
  }

  TemporaryDirectory scripts_;
};

TEST_P(SqliteTest, SecondHostOfAnOpenWalDatabaseConfirmsNoRowThatIsLost) {
  if (!check_shared_mapping_support(first_)) return;
  create_database();
  const Path inner = write_script("inner");
  const Path outer = write_script("outer", ".system " + format_command(second_, inner));
  run_shell_checked(format_command(first_, outer));
  EXPECT_EQ(check_confirmed_rows(outer), kRowCount);
  EXPECT_EQ(check_confirmed_rows(inner), kRowCount);
}

TEST_P(SqliteTest, ConcurrentHostsOfAWalDatabaseConfirmNoRowThatIsLost) {
  if (!check_shared_mapping_support(first_)) return;
  create_database();
  const std::array scripts = {write_script("first"), write_script("second")};
  run_shell_checked(fmt::format("{} & {} & wait", format_command(first_, scripts[0]),
                                format_command(second_, scripts[1])));
  EXPECT_GE(check_confirmed_rows(scripts[0]) + check_confirmed_rows(scripts[1]), kRowCount);
}

TEST_P(SqliteTest, ProcessesOfOneHostShareAWalDatabaseAndAnotherHostTakesOver) {
  if (!check_shared_mapping_support(first_)) return;
  create_database();
  const std::array scripts = {write_script("a"), write_script("b"), write_script("c")};
  run_shell_checked(fmt::format("{} & {} & wait; {}", format_command(first_, scripts[0]),
                                format_command(first_, scripts[1]),
                                format_command(second_, scripts[2])));
  for (const Path& script : scripts) EXPECT_EQ(check_confirmed_rows(script), kRowCount);
}

POOLFS_INSTANTIATE_MOUNT_TEST(SqliteTest);

}  // namespace
}  // namespace poolfs::test
