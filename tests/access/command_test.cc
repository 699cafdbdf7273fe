// `token`, and `prune` and `origin` with --pool.
#include <csignal>
#include <nlohmann/json.hpp>

#include "access_fixture.h"
#include "admin/request_revocation.h"
#include "frontend/access/token_cache.h"
#include "fs/cache_store/cache_store.h"
#include "support/test_cluster.h"

namespace poolfs::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AccessCommandTest : public AccessFixture {
 protected:
  static void store_object(const TestHost& host, const std::string& name, const char* token_name,
                           size_t size = 4096) {
    const Caller caller{.token_id = token_name != nullptr ? compute_token_id(token_name) : 0};
    const std::string content(size, 'x');
    const ObjectPath path = REQUIRE(ObjectPath::create({"cache", "team", name}));
    REQUIRE(CacheStore(*host)
                .begin_upload(caller, path)
                .commit_object(std::as_bytes(std::span(content))));
  }

  std::string prune_cache(const auto&... options) const {
    return run_poolfs_checked({"prune", "--pool", url_, "cache", options...});
  }

  std::vector<std::string> list_objects() const { return REQUIRE(host_.list_names("cache/team")); }
};

TEST_F(AccessCommandTest, CreatesListsAndRevokesTokens) {
  const std::string output =
      run_poolfs_checked({"token", "create", url_, "--tree", "cache/web/", "web-ci", "--tree=/b",
                          "--access", "write", "--expires", "90d"});
  ASSERT_THAT(output, testing::MatchesRegex("pfs_[0-9a-f]{48}\n"));
  const TokenHash hash = compute_token_hash(output.substr(0, output.size() - 1));
  const TokenTable table = REQUIRE(load_token_table(*host_));
  const AccessToken* token = table.find_token(hash);
  ASSERT_NE(token, nullptr);
  EXPECT_EQ(std::chrono::round<std::chrono::days>(
                std::chrono::nanoseconds(token->expiry_time - token->creation_time))
                .count(),
            90);
  EXPECT_THAT(run_poolfs_checked({"token", "list", url_}),
              testing::ContainsRegex("web-ci +write +valid .*Z +/cache/web /b\n"));
  EXPECT_EQ(
      nlohmann::json::parse(run_poolfs_checked({"token", "list", url_, "--json"}))[0]["trees"],
      nlohmann::json({"/cache/web", "/b"}));

  TokenCache tokens;
  REQUIRE(tokens.refresh_table(*host_));
  run_poolfs_checked({"token", "revoke", url_, "web-ci"});
  EXPECT_ERRNO(tokens.get_current_table(/*may_wait=*/false, {}), EWOULDBLOCK);
  EXPECT_EQ(REQUIRE(load_token_table(*host_)).find_token(hash), nullptr);
  EXPECT_EQ(run_poolfs_checked({"token", "list", url_, "--json"}), "[]\n");
}

TEST_F(AccessCommandTest, NamesTheCauseOfWrongUsage) {
  add_token("ci");
  const auto create = [&](const char* name, const char* tree, const char* lifetime = "1d") {
    return std::vector<std::string>{"token", "create",        url_,        name,    "--tree",
                                    tree,    "--access=read", "--expires", lifetime};
  };
  const std::vector<std::pair<std::vector<std::string>, const char*>> cases = {
      {create("ci", "/"), "exists; revoke it"},
      {create("a b", "/"), "a token's name"},
      {create("a", ""), "is empty"},
      {create("a", "cache/../b"), ". or .."},
      {create("a", "a\nb"), "control character"},
      {create("a", "/", "90"), "with a unit"},
      {create("a", "/", "0s"), "with a unit"},
      {create("a", "/", "200000d"), "with a unit"},
      {{"token", "revoke", url_, "other"}, "no token named"},
      {{"prune", "--pool", url_, "cache", "--created-by-token", "other"}, "no token named"},
      {{"prune", "--pool", url_, "cache", "--created-by-token=ci", "--created-by=0"}, "excludes"},
      {{"prune", "--pool", url_, "", "--max-size", "0"}, "is empty"},
      {{"prune", "--pool", url_, "missing", "--max-size", "0"}, "No such file"},
      {{"origin", "--pool", url_, "cache/missing"}, "No such file"}};
  for (const auto& [arguments, message] : cases) {
    const ProcessResult result = run_poolfs(arguments);
    EXPECT_NE(result.exit_status, 0) << message;
    EXPECT_THAT(result.standard_error, HasSubstr(message));
  }
}

TEST_F(AccessCommandTest, PrunesTheEntriesOfARevokedToken) {
  add_token("bad");
  add_token("good");
  store_object(host_, "small", "bad");
  store_object(host_, "large", "bad", kMaxWholeFileSize + 1);
  store_object(host_, "other", "good");
  store_object(host_, "plain", nullptr);
  REQUIRE(revoke_token(*host_, "bad"));
  EXPECT_THAT(
      run_poolfs_checked(
          {"origin", "--pool", url_, "cache/team/small", "/cache/team/large", "cache/team/plain"}),
      AllOf(HasSubstr(" token:bad cache/team/small\n"), HasSubstr(" token:bad /cache/team/large\n"),
            HasSubstr(" 0 cache/team/plain\n")));
  EXPECT_THAT(prune_cache("--created-by-token", "bad", "--dry-run"),
              AllOf(HasSubstr("cache/team/small\n"), HasSubstr("would remove 2 files")));
  EXPECT_THAT(prune_cache("--created-by-token", "bad"), HasSubstr("removed 2 files"));
  EXPECT_THAT(list_objects(), ElementsAre("other", "plain"));
}

TEST_F(AccessCommandTest, RecordingTheTokenTakesNoRoundTrip) {
  const TestHost remote = join_host(url_);
  const auto count_fewest_round_trips = [&](const char* token_name) {
    uint64_t count = UINT64_MAX;
    for (int index = 0; index < 8; ++index) {
      const std::string name = fmt::format("{}-{}", token_name != nullptr, index);
      count = std::min(count, count_round_trips([&] { store_object(remote, name, token_name); }));
    }
    return count;
  };
  EXPECT_EQ(count_fewest_round_trips("ci"), count_fewest_round_trips(nullptr));
}

TEST_F(AccessCommandTest, PrunesToEachTargetWithoutAMount) {
  constexpr size_t kSize = size_t{1} << 20;
  for (int index = 10; index < 40; ++index)
    store_object(host_, std::to_string(index), nullptr, kSize);
  EXPECT_THAT(prune_cache("--max-age", "1d"), HasSubstr("removed 0 files"));
  EXPECT_THAT(prune_cache("--max-size", "28M", "--verbose", "--jobs", "2"),
              AllOf(HasSubstr("cache/team/10\n"), HasSubstr("cache/team/11\n"),
                    HasSubstr("removed 2 files")));
  prune_cache("--min-free", "60%");
  const Usage blocks = REQUIRE(host_->get_space_usage({})).data_blocks;
  EXPECT_LE(blocks.used, blocks.capacity * 2 / 5);
  EXPECT_THAT(list_objects(), testing::Contains("39"));
  prune_cache("--max-age", "0");
  EXPECT_THAT(host_.list_names("cache/team").value_or(std::vector<std::string>()), IsEmpty());
  EXPECT_EQ(REQUIRE(read_pool_status(memory_)).hosts.size(), 1U);
}

TEST_F(AccessCommandTest, WatchingPrunerOutlastsARestartAndLeavesAtTermination) {
  REQUIRE(host_.write_file("cache/first", "x"));
  const auto pruner = spawn_poolfs(
      {"prune", "--pool", url_, "/cache", "--max-size", "0", "--watch", "--interval", "10ms"});
  const auto is_empty = [&] { return REQUIRE(host_.list_names("cache")).empty(); };
  EXPECT_TRUE(wait_until(is_empty));
  restart_server();
  REQUIRE(host_.write_file("cache/second", "x"));
  EXPECT_TRUE(wait_until(is_empty));
  pruner->send_signal(SIGTERM);
  EXPECT_EQ(REQUIRE(pruner->wait_for_exit(kCommandTimeout)).exit_status, 0);
  EXPECT_EQ(REQUIRE(read_pool_status(memory_)).hosts.size(), 1U);
}

TEST_F(AccessCommandTest, UnansweredRevocationRequestSparesALaterToken) {
  EXPECT_ERRNO(request_revocation(memory_, hash_token_name("ci"), std::chrono::seconds(1)),
               ETIMEDOUT);
  const std::string secret = add_token("ci");
  ASSERT_OK(serve_revocation_request(*host_, {}));
  EXPECT_NE(REQUIRE(load_token_table(*host_)).find_token(compute_token_hash(secret)), nullptr);
}

TEST_F(AccessCommandTest, ExportKeepsTokensAndOrigins) {
  const std::string secret = add_token("ci");
  store_object(host_, "object", "ci");
  const std::string copy = directory_.get_path() / "copy";
  run_poolfs_checked({"mkfs", copy, "--size=64M"});
  run_shell_checked(R"("$1" export "$2" | "$1" import "$3")", {get_poolfs_binary(), url_, copy});
  EXPECT_THAT(run_poolfs_checked({"origin", "--pool", copy, "cache/team/object"}),
              HasSubstr(" token:ci "));
  const TestHost file_system(REQUIRE(FileSystem::join(REQUIRE(open_pool(copy)))));
  EXPECT_NE(REQUIRE(load_token_table(*file_system)).find_token(compute_token_hash(secret)),
            nullptr);
  use_all_blocks(file_system);
  EXPECT_OK(revoke_token(*file_system, "ci"));
}

TEST(TokenOriginTest, MountNamesTheTokenOfAnEntry) {
  const TestCluster cluster({}, {.host_count = 1});
  const TestHost host(REQUIRE(FileSystem::join(REQUIRE(open_pool(cluster.get_pool_location())))));
  REQUIRE(host.create_cache_tree("cache"));
  REQUIRE(create_token(*host, {.name = "ci", .trees = {"/cache"}}));
  REQUIRE(host->publish_entry({.token_id = compute_token_id("ci")}, kRootInode, "cache/a", {}));
  REQUIRE(host->publish_entry({}, kRootInode, "cache/b", {}));
  const std::filesystem::path cache = cluster.get_mount(0) / "cache";
  EXPECT_THAT(run_poolfs_checked({"origin", cache / "a"}), HasSubstr(" token:ci "));
  run_poolfs_checked({"prune", cache, "--created-by-token", "ci"});
  EXPECT_THAT(REQUIRE(host.list_names("cache")), ElementsAre("b"));
}

}  // namespace
}  // namespace poolfs::test
