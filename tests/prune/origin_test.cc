// Who created a file and when: `poolfs origin`, statx(2), and the selection of `prune`.
#include "host/host_name.h"
#include "poolfs/restorer.h"
#include "prune/prune_fixture.h"
#include "support/system_calls.h"

namespace poolfs::test {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

constexpr Timestamp kSecond = 1'000'000'000;

class OriginTest : public PruneFixture {
 protected:
  void restore_files(const std::map<std::string, Origin>& origins) const {
    const auto restorer =
        REQUIRE(Restorer::join(REQUIRE(open_pool(cluster_->get_pool_location()))));
    const InodeNumber cache =
        REQUIRE(fuse::get_entry_state(open_file(get_cache(), O_RDONLY).get(), ".")).inode;
    for (const auto& [name, origin] : origins)
      REQUIRE(restorer->create_file(cache, name, {.mode = 0644, .origin = origin}, {}));
  }
};
POOLFS_INSTANTIATE_MOUNT_TEST_ON(OriginTest, get_pool_transports());

TEST_P(OriginTest, IsUnchangedByChownTouchAndRename) {
  start_cache();
  const Path path = get_cache(1) / "file";
  const timespec birth_time =
      get_status(open_file(get_cache() / "new", O_WRONLY | O_CREAT)).st_ctim;
  run_shell_checked(R"(cd "$1"; echo >new; chown 7 new; touch -d @1 new; mv new file)",
                    {get_cache()});
  EXPECT_THAT(run_poolfs_checked({"origin", path}),
              EndsWith(fmt::format("Z {} 0 {}\n", get_own_host_name(), path.native())));

  const timespec expected = is_kernel_at_least(6, 6) ? birth_time : timespec{};
  const std::string output = run_shell_checked(R"(stat -c '%.9W %s %u' "$1")", {path});
  EXPECT_EQ(output, fmt::format("{}.{:09} 1 7\n", expected.tv_sec, expected.tv_nsec));
  EXPECT_EQ(run_shell_checked(R"(stat -c %W "$1")", {get_cache()}) != "0\n", expected.tv_sec != 0);
}

TEST_P(OriginTest, PruneRemovesTheEntriesThatMatchAllOptions) {
  start_cache();
  const uint32_t host = compute_host_id("build7");
  restore_files({{"early", {9 * kSecond, 5, host}},
                 {"match", {10 * kSecond, 5, host}},
                 {"late", {20 * kSecond, 5, host}},
                 {"other_user", {10 * kSecond, 0, host}},
                 {"other_host", {10 * kSecond, 5, 0xabc}},
                 {"unknown", {}}});
  EXPECT_EQ(run_shell_checked(R"(cd "$2"; "$1" origin other_host unknown)",
                              {get_poolfs_binary(), get_cache()}),
            "1970-01-01T00:00:10Z id:00000abc 5 other_host\n- - - unknown\n");
  FileDescriptor open_entry = open_file(get_cache() / "match", O_RDONLY);
  run_poolfs_checked({"prune", get_cache(1), "--created-on=build7", "--created-by=5",
                      "--created-since=1970-01-01T01:00:10+01:00",
                      "--created-before=1970-01-01T00:00:20Z"});
  EXPECT_EQ(list_files(), (Names{"early", "late", "other_user", "other_host", "unknown"}));
  open_entry.reset();
  prune_cache({"--created-on=id:00000abc"});
  prune_cache({"--created-by=root"});
  EXPECT_EQ(list_files(), (Names{"early", "late", "unknown"}));
}

TEST(OriginUsageTest, InvalidArgumentsAreNamed) {
  const TemporaryDirectory directory;
  const Path& path = directory.get_path();
  for (const char* option : {"--created-on", "--created-by", "--created-since"})
    EXPECT_THAT(run_poolfs({"prune", path, option, "id:x"}).standard_error, HasSubstr("'id:x' is"));
  EXPECT_THAT(run_poolfs({"prune", path, "--created-by=0", "--max-size=1G"}).standard_error,
              HasSubstr("exclude"));
  EXPECT_THAT(run_poolfs({"origin", path}).standard_error, HasSubstr("not on a poolfs mount"));
}

}  // namespace
}  // namespace poolfs::test
