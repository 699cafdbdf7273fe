#include <future>

#include "access_fixture.h"
#include "common/text.h"
#include "common/token_file_attributes.h"
#include "frontend/access/access_services.h"

namespace poolfs::test {
namespace {

using enum AccessMode;

class AuthorizerTest : public AccessFixture {
 protected:
  // Refreshes the table until the decision needs no wait, since a loaded machine may be slow.
  AccessDecision authorize_path(std::string_view credential, std::string_view path,
                                AccessMode mode = kRead) {
    std::vector<std::string> components;
    while (!path.empty()) components.emplace_back(take_name(path));
    while (true) {
      REQUIRE(tokens_->refresh_table(*host_));
      AccessDecision decision =
          authorizer_.authorize_request({credential, components, mode, /*may_wait=*/false});
      if (get_errno(decision.result) != EWOULDBLOCK) return decision;
    }
  }

  Result<void> check_access(std::string_view credential, std::string_view path = "cache/a",
                            AccessMode mode = kRead) {
    return authorize_path(credential, path, mode).result;
  }

  void use_policy(const ListenerPolicy& policy, bool should_allow_anonymous = false) {
    authorizer_ = REQUIRE(Authorizer::create(policy, tokens_, should_allow_anonymous));
  }

  std::shared_ptr<TokenCache> tokens_ = std::make_shared<TokenCache>();
  Authorizer authorizer_ = REQUIRE(Authorizer::create({.is_loopback = true}, tokens_));
};

TEST_F(AuthorizerTest, LimitsATokenToItsTreesAndMode) {
  const std::string writer = add_token("writer", kWrite, {"/cache/web", "/other"});
  const std::string reader = add_token("reader", kRead, {"/"});
  for (const char* path : {"cache/web", "cache/web/a/b", "other/a"}) {
    EXPECT_OK(check_access(writer, path, kWrite)) << path;
    EXPECT_OK(check_access(writer, path, kRead)) << path;
    EXPECT_OK(check_access(reader, path, kRead)) << path;
    EXPECT_ERRNO(check_access(reader, path, kWrite), EACCES) << path;
  }
  for (const char* path : {"", "cache", "cache/web2/a", "cache/we", "web", "x/cache/web"})
    EXPECT_ERRNO(check_access(writer, path), EACCES) << path;
  EXPECT_ERRNO(check_access(reader, kTokenFileName), EACCES);
  EXPECT_ERRNO(check_access(writer + "0", "other"), ENOKEY);
  const AccessDecision refusal = authorize_path(reader, "cache", kWrite);
  EXPECT_EQ(refusal.token_name, "reader");
  EXPECT_EQ(refusal.token_id, compute_token_id("reader"));
  use_policy({.is_read_only = true});
  EXPECT_ERRNO(check_access(writer, "other/a", kWrite), EROFS);
}

TEST_F(AuthorizerTest, RefusesRevokedAndExpiredTokens) {
  const std::string old_secret = add_token("ci");
  EXPECT_ERRNO(create_token(*host_, {.name = "ci", .trees = {"/"}}), EEXIST);
  ASSERT_OK(check_access(old_secret));
  ASSERT_OK(revoke_token(*host_, "ci"));
  EXPECT_OK(revoke_token(*host_, "ci"));
  EXPECT_ERRNO(revoke_token(*host_, "unknown"), ENOENT);
  EXPECT_OK(check_access(add_token("ci")));
  EXPECT_ERRNO(check_access(old_secret), ENOKEY);
  const auto create_until = [&](const char* name, Timestamp time) {
    return REQUIRE(create_token(*host_, {.name = name, .trees = {"/"}, .expiry_time = time}));
  };
  EXPECT_ERRNO(check_access(create_until("past", host_->get_time() - 1'000'000'000)), ENOKEY);
  EXPECT_OK(check_access(create_until("future", INT64_MAX)));
}

TEST_F(AuthorizerTest, FirstTokenEndsAnonymousAccessForGood) {
  EXPECT_TRUE(authorize_path("placeholder", "cache/a", kWrite).is_anonymous);
  EXPECT_ERRNO(check_access(generate_token_secret()), ENOKEY);
  const std::string secret = add_token("only");
  EXPECT_ERRNO(check_access(""), ENOKEY);
  ASSERT_OK(revoke_token(*host_, "only"));
  tokens_ = std::make_shared<TokenCache>();
  use_policy({.is_loopback = true});
  EXPECT_ERRNO(check_access(""), ENOKEY);
  ASSERT_OK(host_.unlink(kTokenFileName));
  EXPECT_ERRNO(check_access(""), ENOKEY);
  use_policy({.is_loopback = true}, /*should_allow_anonymous=*/true);
  EXPECT_OK(check_access(""));
  EXPECT_ERRNO(check_access(secret), ENOKEY);
  use_policy({.is_loopback = false}, /*should_allow_anonymous=*/true);
  EXPECT_ERRNO(check_access(""), ENOKEY);
}

TEST_F(AuthorizerTest, FullPoolRevokesEveryToken) {
  // The revocations fill several blocks.
  std::map<std::string, std::string> secrets;
  for (int index = 0; index < 150; ++index) {
    const std::string name = fmt::format("{:064}", index);
    secrets[name] = add_token(name);
  }
  use_all_blocks(host_);
  for (const auto& [name, secret] : secrets) {
    ASSERT_OK(revoke_token(*host_, name));
    ASSERT_OK(revoke_token(*host_, name));
    EXPECT_ERRNO(check_access(secret), ENOKEY);
    use_all_blocks(host_);
  }
}

TEST_F(AuthorizerTest, FailedFirstCreationKeepsAnonymousAccess) {
  use_all_blocks(host_);
  ASSERT_ERRNO(create_token(*host_, {.name = "ci", .trees = {"/"}}), ENOSPC);
  EXPECT_OK(check_access(""));
}

TEST_F(AuthorizerTest, TokenFileIsValidBesideThePoolsTokens) {
  const std::filesystem::path path = directory_.get_path() / "token";
  write_file(path, "0123456789abcdef\n");
  use_policy({.is_loopback = true, .token_file = path}, /*should_allow_anonymous=*/true);
  EXPECT_ERRNO(check_access(""), ENOKEY);
  EXPECT_OK(check_access(add_token("ci")));
  EXPECT_OK(check_access("0123456789abcdef", "any/tree", kWrite));
}

TEST_F(AuthorizerTest, PublicListenerNeedsSomeToken) {
  const auto services = REQUIRE(AccessServices::open());
  REQUIRE(services->create_authorizer({.address = "0.0.0.0:1"}));
  EXPECT_ERRNO(services->start_polling(*host_), EACCES);
  add_token("ci");
  EXPECT_OK(services->start_polling(*host_));
}

TEST_F(AuthorizerTest, UnconfirmedTableAdmitsNoToken) {
  const std::string secret = add_token("ci");
  ASSERT_OK(check_access(secret));
  ASSERT_OK(revoke_token(*host_, "ci"));
  std::this_thread::sleep_for(TokenCache::kMaxAge);
  EXPECT_ERRNO(authorizer_.authorize_request({.credential = secret, .may_wait = false}).result,
               EWOULDBLOCK);
  std::stop_source stop_source;
  stop_source.request_stop();
  EXPECT_ERRNO(
      authorizer_.authorize_request({.credential = secret, .stop_token = stop_source.get_token()})
          .result,
      EINTR);
  const std::jthread poller(
      [&](const auto& stop_token) { tokens_->poll_table(*host_, stop_token); });
  EXPECT_ERRNO(authorizer_.authorize_request({.credential = secret}).result, ENOKEY);
}

TEST_F(AuthorizerTest, OutageFailsRequestsUntilTheServerIsBack) {
  const std::string secret = add_token("ci");
  const TestHost remote = join_host(url_, {.reconnect_timeout = std::chrono::milliseconds(500)});
  const auto services = REQUIRE(AccessServices::open());
  const Authorizer authorizer = REQUIRE(services->create_authorizer({}));
  const std::jthread poller = REQUIRE(services->start_polling(*remote));
  const auto is_admitted = [&] {
    return authorizer.authorize_request({secret}).result.has_value();
  };
  ASSERT_TRUE(wait_until(is_admitted));
  server_.reset();
  std::this_thread::sleep_for(TokenCache::kMaxAge);
  const Result<void> result = authorizer.authorize_request({secret}).result;
  ASSERT_ERRNO(result, EIO);
  EXPECT_TRUE(result.error().is_outage);
  restart_server();
  EXPECT_TRUE(wait_until(is_admitted));
}

TEST_F(AuthorizerTest, InvalidTableAdmitsNobody) {
  const std::string secret = add_token("ci");
  File file = REQUIRE(host_.open(kTokenFileName, O_WRONLY));
  REQUIRE(append_string(file, "unknown\n"));
  const auto services = REQUIRE(AccessServices::open());
  const Authorizer authorizer = REQUIRE(services->create_authorizer({.is_loopback = true}));
  const std::jthread poller = REQUIRE(services->start_polling(*host_));
  EXPECT_ERRNO(authorizer.authorize_request({secret}).result, EIO);
  EXPECT_ERRNO(authorizer.authorize_request({""}).result, ENOKEY);
}

TEST_F(AuthorizerTest, PollTakesOneRoundTripAndARequestNone) {
  const TestHost remote = join_host(url_);
  const auto refresh_table = [&] { REQUIRE(tokens_->refresh_table(*remote)); };
  refresh_table();
  EXPECT_EQ(count_round_trips(refresh_table), 1U);
  std::string secret;
  for (int index = 0; index < 200; ++index) secret = add_token(fmt::format("ci-{}", index));
  refresh_table();
  EXPECT_EQ(count_round_trips(refresh_table), 1U);
  EXPECT_EQ(count_round_trips([&] { EXPECT_OK(check_access(secret)); }), 0U);
}

TEST_F(AuthorizerTest, ConcurrentChangesAreAllKept) {
  std::vector<std::future<std::vector<std::string>>> results;
  for (int index = 0; index < 4; ++index) {
    results.push_back(std::async(std::launch::async, [&, index] {
      std::vector<std::string> secrets;
      for (int count = 0; count < 20; ++count) {
        auto secret = create_token(*host_, {.name = std::to_string(count), .trees = {"/cache"}});
        if (get_errno(secret) != EEXIST) secrets.push_back(REQUIRE(std::move(secret)));
        secrets.push_back(add_token(fmt::format("{}-{}", index, count)));
      }
      return secrets;
    }));
  }
  size_t secret_count = 0;
  for (auto& result : results) {
    for (const std::string& secret : result.get()) {
      EXPECT_OK(check_access(secret));
      ++secret_count;
    }
  }
  EXPECT_EQ(secret_count, 100U);
}

TEST_F(AuthorizerTest, OwnerOfTheRootDirectoryCannotReadOrChangeTheTable) {
  REQUIRE(host_.set_attributes("", {.mode = 0777, .uid = 1000}));
  const TestHost user = host_.switch_user(1000, 1000);
  const AccessToken forged{
      .name = "forged", .hash = compute_token_hash("pfs_forged"), .trees = {"/"}};
  const std::string forged_text = REQUIRE(TokenTable().format_creation(forged));
  REQUIRE(user.write_file(kTokenFileName, forged_text, kTokenFileMode));
  EXPECT_ERRNO(check_access("pfs_forged"), ENOKEY);
  EXPECT_ERRNO(create_token(*host_, {.name = "ci", .trees = {"/"}}), EEXIST);
  REQUIRE(user.rename(kTokenFileName, "forged"));

  const std::string secret = add_token("ci");
  EXPECT_THAT(REQUIRE(host_.read_file(kTokenFileName)), Not(HasSubstr(secret.substr(4))));
  EXPECT_ERRNO(user.read_file(kTokenFileName), EACCES);
  EXPECT_ERRNO(user.write_file(kTokenFileName, forged_text), EACCES);
  EXPECT_ERRNO(user.unlink(kTokenFileName), EPERM);
  EXPECT_ERRNO(user.rename(kTokenFileName, "old"), EPERM);
  EXPECT_ERRNO(user.rename("forged", kTokenFileName), EPERM);
  EXPECT_ERRNO(user.rename("forged", kTokenFileName, RenameMode::kExchange), EPERM);
  EXPECT_OK(check_access(secret));
}

TEST_F(AuthorizerTest, TableIsNoCacheEntryOfAnIndependentRoot) {
  REQUIRE(host_->create_cache_tree({}, kRootInode, {.is_independent = true}));
  const std::string first_secret = add_token("first");
  run_poolfs_checked({"prune", "--pool", url_, "/", "--created-by", "0"});
  EXPECT_OK(check_access(add_token("second")));
  EXPECT_OK(check_access(first_secret));
}

}  // namespace
}  // namespace poolfs::test
