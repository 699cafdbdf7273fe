// What counts as use, through the mount.
#include "prune/prune_fixture.h"
#include "support/skewed_environment.h"
#include "support/test_host.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;

using PruneUseTest = PruneFixture;
POOLFS_INSTANTIATE_MOUNT_TEST_ON(PruneUseTest, get_pool_transports());

TEST_P(PruneUseTest, ReadAndExecutionUpdateAccessTimeUnlessNoAtime) {
  start_cache();
  const std::string output = run_shell_checked(R"(
      cd "$1"
      for name in read executed no_atime unused; do cp /bin/true $name; done
      touch -a -d @7 read executed no_atime unused
      cat read > /dev/null
      dd if=no_atime iflag=noatime of=/dev/null status=none
      ./executed
      find executed -amin -600)",
                                               {get_cache(0)});
  EXPECT_EQ(output, "executed\n");
  cluster_->wait_for_open_file_count(0);  // A remote host saves an access at the RELEASE.
  EXPECT_EQ(run_shell_checked(R"(cd "$1"; find read no_atime unused -amin -600)", {get_cache(1)}),
            "read\n");
}

TEST_P(PruneUseTest, FilesThatWereOnlyReadAreKept) {
  start_cache();
  create_objects(10, 4096);
  for (const int index : {0, 1}) read_file(get_cache() / get_object_name(index));
  prune_cache({"--max-size", "12k"});
  EXPECT_EQ(list_files(), (Names{"d0/0", "d1/1", "d2/9"}));
}

TEST_P(PruneUseTest, ExplicitTimeDoesNotDecideTheOrder) {
  start_cache();
  run_shell_checked(R"(
      cd "$1"
      echo x > future && touch -d 2100-01-01 future
      echo x > middle
      echo x > past && touch -d 1980-01-01 past)",
                    {get_cache()});
  prune_cache({"--max-size", "8k"});
  EXPECT_EQ(list_files(), (Names{"middle", "past"}));
  prune_cache({"--max-size", "4k"});
  EXPECT_EQ(list_files(), Names{"past"});
}

TEST_P(PruneUseTest, HitsOfHostWithLateClockAreKept) {
  start_cache();
  for (const char* name : {"hit", "unused"}) write_file(get_cache() / name, "content");
  SkewedEnvironment environment(get_system_environment(), -3h);
  const TestHost late(REQUIRE(FileSystem::join(REQUIRE(open_pool(cluster_->get_pool_location())),
                                               {.environment = &environment})));
  REQUIRE(late.set_attributes("cache/hit", {.access_time = kTimeNow, .modify_time = kTimeNow}));
  prune_cache({"--max-size", "4k"});
  EXPECT_EQ(list_files(), Names{"hit"});
}

TEST_P(PruneUseTest, MissingOrFutureLastUseMakesNoFileImmortal) {
  start_cache();
  run_shell_checked(R"(
      cd "$1"
      for name in format1_old format1_future new stepped_back; do echo x > $name; done
      touch -d 1980-01-01 format1_old
      touch -d 2100-01-01 format1_future
      touch new)",
                    {get_cache()});
  for (const char* name : {"format1_old", "format1_future"})
    set_last_use_time(get_cache() / name, 0);
  set_age(get_cache() / "stepped_back", -std::chrono::years(73));
  prune_cache({"--max-age", "1d"});
  EXPECT_EQ(list_files(), (Names{"format1_future", "new"}));
  prune_cache({"--max-size", "4k"});
  EXPECT_EQ(list_files(), Names{"new"});
}

TEST_P(PruneUseTest, OpenFileIsKept) {
  start_cache();
  create_objects(3, 4096);
  const FileDescriptor file(open((get_cache() / "d0/0").c_str(), O_WRONLY | O_CLOEXEC));
  cluster_->wait_for_open_file_count(1);
  const ProcessResult result = run_poolfs(make_command({"--max-size", "0"}, 1));
  EXPECT_THAT(result.standard_error, testing::HasSubstr("the remaining files are open"));
  EXPECT_EQ(list_files(), Names{"d0/0"});
}

}  // namespace
}  // namespace poolfs::test
