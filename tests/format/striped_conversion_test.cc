// Follows docs/operations/upgrades.md for the frozen striped pools of every release.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "admin/pool_member.h"
#include "pool/integrity/dirty_flag.h"
#include "support/commands.h"
#include "support/paths.h"
#include "support/result_assertions.h"
#include "support/test_pool.h"
#include "tools/cluster/server_set.h"

namespace poolfs::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr const char* kRingFiles = "old/*/pool old/*/pool.[0-9]";

class StripedConversionTest : public testing::Test {
 protected:
  void TearDown() override {
    run_script("fusermount3 -uqz mount");
    if (exists(directory_.get_path() / "new"))
      remove_host_state_files(directory_.get_path() / "new");
  }

  ProcessResult run_script(const std::string& script) const {
    return run_shell(
        R"(set -euo pipefail; export LC_ALL=C; cd "$1"; poolfs=$2 tests=$3; )" + script,
        {directory_.get_path(), get_poolfs_binary(), source_directory_});
  }
  std::string run_script_checked(const std::string& script) const {
    const ProcessResult result = run_script(script);
    EXPECT_EQ(result.exit_status, 0) << script << '\n' << result.standard_error;
    return result.standard_output;
  }

  void extract_fixture(const std::string& name) const {
    run_script_checked(
        fmt::format(R"(mkdir -p old; tar --no-same-owner -xf "$tests/{}.tar.gz" -C old)", name));
  }
  std::string hash_old_files() const {
    return run_script_checked("find old -type f | sort | xargs cksum");
  }
  ProcessResult export_files(const std::string& arguments) const {
    return run_script(fmt::format(
        R"("$poolfs" export --include-sealed --striped {} | "$tests/describe-export")", arguments));
  }

  // Returns the URL of a partitioned pool with the content of `files`.
  std::string convert_pool(const std::string& files, bool has_seal = true) {
    const std::string hashes = hash_old_files();
    run_script_checked(fmt::format(R"(mkdir base
      "$poolfs" export --include-sealed --striped {} |
        tar -xp --delay-directory-restore -C base --no-recursion ./ {}
      "$poolfs" mkfs new --size 48M --partitions 3 --base base {})",
                                   files, has_seal ? "--recursion ./sealed" : "",
                                   has_seal ? "--seal sealed" : ""));
    std::vector<std::string> urls;
    for (uint32_t index = 0; index < 3; ++index) {
      servers_.push_back(
          spawn_poolfs({"serve", get_member_path(directory_.get_path() / "new", index),
                        "--listen=127.0.0.1:0"}));
      urls.push_back(wait_for_server_url(*servers_.back()));
    }
    std::string url = fmt::to_string(fmt::join(urls, ","));
    run_script_checked(fmt::format(
        R"("$poolfs" export --include-sealed --striped {} | "$poolfs" import {})", files, url));
    run_poolfs_checked({"fsck", url});
    EXPECT_EQ(hash_old_files(), hashes);
    return url;
  }

  std::string describe_pool(const std::string& url) const {
    return run_script_checked(
        fmt::format(R"("$poolfs" export --include-sealed {} | "$tests/describe-export")", url));
  }

  TemporaryDirectory directory_;
  std::vector<std::unique_ptr<ChildProcess>> servers_;
  const std::filesystem::path source_directory_ = get_source_directory() / "tests/format";
};

// The fixtures have files of root.
class StripedConversionAsRootTest : public StripedConversionTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "only root can extract the sealed files with their owner";
  }
};

// It has five members, and a killed host with a lock.
TEST_F(StripedConversionAsRootTest, PoolOfVersion10) {
  extract_fixture("version2.striped");
  const std::string url = convert_pool("old/pool*");
  EXPECT_EQ(describe_pool(url), export_files("old/pool*").standard_output);

  // An export keeps neither inode numbers, change times nor the positions of holes.
  const std::string filter = R"(sed -E 's/ (inode|blocks)=\S+//g; s/,[0-9.]+ target/ target/')";
  EXPECT_EQ(run_script_checked(fmt::format(R"(mkdir mount; "$poolfs" mount {} mount --read-only
              "$tests/describe-tree" mount | {}; fusermount3 -u mount)",
                                           url, filter)),
            run_script_checked(filter + R"( "$tests/version2.striped.manifest")"));
  run_script_checked(fmt::format(R"("$poolfs" mount {} mount)", url));
  for (const char* path : {"cache/leased/object", "cache/put/object"}) {
    EXPECT_THAT(run_script(fmt::format("echo >mount/{}", path)).standard_error,
                HasSubstr("not permitted"));
  }
  EXPECT_NE(run_script("echo >mount/sealed/header").exit_status, 0);
  EXPECT_THAT(run_script("rmdir mount/pinned/inner").standard_error, HasSubstr("busy"));
  run_script_checked(R"(cd mount; flock --nonblock files/locked true; echo >cache/mutable
    mv cache/leased cache/moved; rm -r base cache files; cd ..; fusermount3 -u mount)");
}

// Its replicas have neither a check code nor a content checksum.
TEST_F(StripedConversionTest, RingOfVersion11) {
  extract_fixture("version2.replicated");
  run_script_checked(fmt::format(R"(mkdir files; "$poolfs" export {} | tar -x -C files)",
                                 convert_pool(kRingFiles, /*has_seal=*/false)));
  for (const size_t size : {0, 3, 700, 9000, 300000}) {
    std::string expected;
    for (size_t index = 0; index < size; ++index)
      expected += fmt::format("{:07}:", size + index / 512);
    EXPECT_TRUE(read_file(directory_.get_path() / fmt::format("files/file{}", size)) == expected);
  }
  EXPECT_EQ(run_script_checked("ls files | wc -l"), "5\n");
}

// From `write-ring-fixture POOLFS version2.ring-1.2 6`. Its member 0 has no stripes.
TEST_F(StripedConversionAsRootTest, RingOfVersion12) {
  extract_fixture("version2.ring-1.2");
  EXPECT_EQ(describe_pool(convert_pool(kRingFiles)),
            read_file(source_directory_ / "version2.ring-1.2.manifest"));
}

// From `write-ring-fixture POOLFS version2.ring-1.3 3`.
TEST_F(StripedConversionAsRootTest, RingOfVersion13) {
  extract_fixture("version2.ring-1.3");
  const std::string url = convert_pool(kRingFiles);
  EXPECT_EQ(describe_pool(url), read_file(source_directory_ / "version2.ring-1.3.manifest"));
  EXPECT_THAT(run_poolfs_checked({"token", "list", url}), HasSubstr("builder"));
  EXPECT_THAT(run_poolfs_checked({"image", "list", url}), HasSubstr("pinned/images/tools"));
}

TEST_F(StripedConversionTest, FilesThatMayLackChangesAreRefused) {
  extract_fixture("version2.ring-1.3");
  const std::string manifest = read_file(source_directory_ / "version2.ring-1.3.manifest");
  const auto expect_refusal = [&](const std::string& files, const char* cause) {
    const ProcessResult result = export_files(files);
    EXPECT_NE(result.exit_status, 0) << files;
    EXPECT_THAT(result.standard_error, HasSubstr(cause));
  };
  // Machine 1 has stale copies of the members 0 and 1.
  EXPECT_EQ(export_files("old/machine1/* old/machine[02]/*").standard_output, manifest);
  expect_refusal("old/machine1/* old/machine2/*", "member 0, and the other is missing");
  expect_refusal("old/machine0/*", "no file is a complete member 1");
  run_script_checked(R"("$poolfs" mkfs plain --size 16M; mkdir other
    tar --no-same-owner -xf "$tests/version2.striped.tar.gz" -C other)");
  expect_refusal("old/machine0/* plain", "plain: not a member of a striped pool");
  expect_refusal("old/machine0/* other/pool1", "are members of different pools");

  const auto change_word = [&](const char* path, PoolOffset address, const auto& change) {
    const auto pool = REQUIRE(MappedPool::open_path(directory_.get_path() / path));
    const Word word = REQUIRE(pool->get_memory().load_word(address));
    REQUIRE(pool->get_memory().swap_word(address, word, change(word)));
  };
  constexpr PoolOffset kMarkOfMemberOne{1024 + sizeof(Word)};
  change_word("old/machine0/pool", kMarkOfMemberOne, [](Word word) {
    return Word{word.value + 1'000'000, word.tag};
  });
  expect_refusal(kRingFiles, "is an older copy");
  change_word("old/machine0/pool", kDirtyFlagOffset, [](Word word) {
    return Word{word.value | 1, 1};
  });
  expect_refusal(kRingFiles, "was in use when it was copied");
  EXPECT_EQ(export_files(std::string(kRingFiles) + " --force").standard_output, manifest);

  run_script_checked("truncate --size 1M old/machine2/pool");
  expect_refusal(std::string(kRingFiles) + " --force", "is truncated");
}

TEST_F(StripedConversionTest, EveryCommandNamesTheProcedureAndChangesNoFile) {
  extract_fixture("version2.ring-1.2");
  run_script_checked(R"(tar --no-same-owner -xf "$tests/version2.striped.tar.gz" -C old)");
  const std::string hashes = hash_old_files();
  const auto expect_refusal = [&](const std::string& arguments) {
    const ProcessResult result = run_script(R"("$poolfs" )" + arguments);
    EXPECT_NE(result.exit_status, 0) << arguments;
    EXPECT_THAT(result.standard_error,
                AllOf(HasSubstr("striped pool"), HasSubstr("--include-sealed --striped FILE...")))
        << arguments;
  };
  for (const char* path : {"old/pool", "old/pool3", "old/machine0/pool"}) {
    for (const char* command : {"status", "fsck", "fsck --accept --force", "export", "upgrade",
                                "serve --listen 127.0.0.1:0"}) {
      expect_refusal(fmt::format("{} {} >/dev/null", command, path));
    }
    expect_refusal(fmt::format("mount {} .", path));
  }
  std::vector<std::string> machines;
  while (machines.size() < 6) machines.push_back(generate_loopback_address() + ":27468");
  for (size_t index = 0; index < machines.size(); ++index) {
    expect_refusal(
        fmt::format("serve old/machine{}/pool --size 96M --machines {} --this-machine {}", index,
                    fmt::join(machines, ","), machines[index]));
  }
  expect_refusal(fmt::format("serve old/machine1/pool --listen {} --peer {} --arbiter {}",
                             machines[0], machines[1], machines[2]));
  EXPECT_EQ(hash_old_files(), hashes);
}

}  // namespace
}  // namespace poolfs::test
