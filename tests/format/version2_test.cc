// Every later version of poolfs must open the pools that the first release of format 2 wrote.
#include <gmock/gmock.h>

#include <cstring>

#include "admin/pool_member.h"
#include "format/superblock.h"
#include "pool/mapped/file_lock.h"
#include "poolfs/admin.h"
#include "support/commands.h"
#include "support/paths.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

class FormatVersion2Test : public testing::Test {
 protected:
  void SetUp() override { create_directory(mount_point_); }
  void TearDown() override { run_shell(R"(fusermount3 -uqz "$1")", {mount_point_}); }

  void extract_fixture(const std::string& name) const {
    run_shell_checked(R"(tar --no-same-owner -xf "$1" -C "$2")",
                      {source_directory_ / (name + ".tar.gz"), directory_.get_path()});
  }

  ProcessResult run_in_mount(const std::string& script) const {
    return run_shell(R"(export LC_ALL=C; cd "$1"; )" + script, {mount_point_});
  }

  void expect_intact_pool(const std::string& location, const std::string& name,
                          const std::vector<std::string>& immutable_paths = {
                              "cache/leased/object", "cache/put/object"}) const {
    run_poolfs_checked({"fsck", location});
    const auto daemon = spawn_poolfs({"mount", "--foreground", location, mount_point_});
    wait_for_match([&] { return daemon->read_standard_error(); }, "(mounted) ");
    EXPECT_EQ(run_shell_checked(R"("$@")", {source_directory_ / "describe-tree", mount_point_}),
              read_file(source_directory_ / (name + ".manifest")));

    for (const std::string& path : immutable_paths) {
      EXPECT_THAT(run_in_mount("echo >" + path).standard_error, HasSubstr("not permitted")) << path;
    }
    EXPECT_THAT(run_in_mount("rmdir pinned/inner").standard_error, HasSubstr("busy"));
    const ProcessResult changes = run_in_mount(R"(
      flock --nonblock files/locked true
      echo >cache/mutable
      mv cache/leased cache/moved
      rm -r base cache files)");
    EXPECT_EQ(changes.exit_status, 0) << changes.standard_error;

    run_shell_checked(R"(fusermount3 -u "$1")", {mount_point_});
    EXPECT_EQ(REQUIRE(daemon->wait_for_exit(kCommandTimeout)).exit_status, 0);
    run_poolfs_checked({"fsck", location});
  }

  // Returns the pool's URL.
  std::string serve_members(uint32_t member_count) {
    std::string url;
    for (uint32_t index = 0; index < member_count; ++index) {
      servers_.push_back(
          spawn_poolfs({"serve", get_member_path(pool_path_, index), "--listen=127.0.0.1:0"}));
      url += (url.empty() ? "" : ",") + wait_for_server_url(*servers_.back());
    }
    return url;
  }

  TemporaryDirectory directory_;
  std::vector<std::unique_ptr<ChildProcess>> servers_;
  const std::string pool_path_ = directory_.get_path() / "pool";
  const std::filesystem::path mount_point_ = directory_.get_path() / "mount";
  const std::filesystem::path source_directory_ = get_source_directory() / "tests/format";
};

TEST_F(FormatVersion2Test, MappedPoolOpensUnchanged) {
  extract_fixture("version2.mapped");
  expect_intact_pool(pool_path_, "version2.mapped");
}

// Version 1.0 refuses a pool with an unknown feature bit, and names that bit only if the checksum
// is right. In the later rounds, a host has died between its two changes of the superblock.
TEST_F(FormatVersion2Test, FirstHostSetsTheFeatureBit) {
  for (const uint64_t features : {uint64_t{0}, kExtendedRecordsFeature,
                                  kExtendedRecordsFeature | kPathGuardFeature, kHostFeatures}) {
    extract_fixture("version2.mapped");
    std::string bytes = read_file(pool_path_);
    ASSERT_EQ(bytes[offsetof(Superblock, features)], 0);
    std::memcpy(&bytes[offsetof(Superblock, features)], &features, sizeof(features));
    write_file(pool_path_, bytes);
    run_shell_checked(R"("$1" export "$2" >/dev/null)", {get_poolfs_binary(), pool_path_});
    Superblock superblock;
    read_file(pool_path_).copy(reinterpret_cast<char*>(&superblock), sizeof(superblock));
    EXPECT_EQ(superblock.features, kHostFeatures);
    EXPECT_EQ(superblock.checksum, compute_superblock_checksum(superblock));
  }
}

TEST(SuperblockTest, ChecksumMayLackTheLatestOfTwoFeatures) {
  for (const uint64_t latest_feature :
       {kMountMarkFeature, kImageChecksumFileFeature, kAttachedImageFeature}) {
    Superblock superblock;
    superblock.features =
        (kHostFeatures | kImageChecksumFileFeature | kAttachedImageFeature) & ~latest_feature;
    superblock.checksum = compute_superblock_checksum(superblock);
    superblock.features |= latest_feature;
    EXPECT_TRUE(has_valid_checksum(superblock)) << latest_feature;
    superblock.checksum = compute_superblock_checksum(superblock);
    superblock.features &= ~latest_feature;
    EXPECT_FALSE(has_valid_checksum(superblock)) << latest_feature;
  }
}

// A fenced host of an older version could rejoin through that server. Version 1.1 locks only
// kServer, and version 1.2 one more byte.
TEST_F(FormatVersion2Test, FirstHostRefusesToJoinBesideAnOlderServer) {
  extract_fixture("version2.mapped");
  const auto join_pool = [&] {
    return run_shell(R"("$1" export "$2" >/dev/null)", {get_poolfs_binary(), pool_path_});
  };
  {
    const FileDescriptor file(open(pool_path_.c_str(), O_RDWR | O_CLOEXEC));
    ASSERT_TRUE(REQUIRE(try_set_file_lock(file, F_WRLCK, LockByte::kServer)));
    EXPECT_THAT(join_pool().standard_error, HasSubstr("memory server runs an older version"));
    ASSERT_TRUE(REQUIRE(try_set_file_lock(file, F_RDLCK, LockByte::kVersion12Server)));
    EXPECT_THAT(join_pool().standard_error, HasSubstr("memory server runs an older version"));
    EXPECT_EQ(read_file(pool_path_)[offsetof(Superblock, features)], 0);
  }
  const auto server = spawn_poolfs({"serve", pool_path_, "--listen=127.0.0.1:0"});
  wait_for_server_url(*server);
  EXPECT_EQ(join_pool().exit_status, 0);
}

// From `write-mounted-fixture POOLFS version2.partitioned --partitions 3 --max-hosts 3` of 1.3.0.
TEST_F(FormatVersion2Test, PartitionedPoolOpensAfterItsKilledHostIsFenced) {
  extract_fixture("version2.partitioned");
  const std::string url = serve_members(3);
  const PoolStatus status = REQUIRE(open_pool(url).and_then(read_pool_status));
  ASSERT_EQ(status.hosts.size(), 1);
  run_poolfs_checked({"fence", url, std::to_string(status.hosts[0].index)});
  // In that version, a rename makes only a cache entry immutable.
  expect_intact_pool(url, "version2.partitioned", {"cache/put/object"});
}

}  // namespace
}  // namespace poolfs::test
