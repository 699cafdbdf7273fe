#include <gmock/gmock.h>

#include <random>

#include "frontend/access/authorizer.h"
#include "fuzz/access_fuzzer.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

// The stored format. Every later version must parse it.
const std::string kTableText = fmt::format(
    "poolfs tokens 1\ncreate\told\t{:064}\tread\t1\t0\t/a/b\t/c d\nrevoke\told\n"
    "create\tweb-ci\t{:064}\twrite\t5\t7\t/\n",
    1, 2);

TEST(AccessParserTest, ParsesTheStoredFormat) {
  const TokenTable table = REQUIRE(TokenTable::parse(kTableText));
  TokenHash hash{};
  hash.back() = 1;
  EXPECT_EQ(table.find_token(hash), nullptr);
  hash.back() = 2;
  ASSERT_NE(table.find_token(hash), nullptr);
  EXPECT_TRUE(*table.find_token(hash) ==
              (AccessToken{"web-ci", hash, AccessMode::kWrite, {"/"}, 5, 7}));
  EXPECT_EQ(compute_token_id("web-ci"), 3820460489U);  // Origins store it.
}

TEST(AccessParserTest, RefusesATableWithAnInvalidLine) {
  for (const std::string& suffix :
       {std::string("revoke\tweb-ci"), std::string("revoke\tother\n"), std::string("rename\ta\n"),
        std::string("\n"), fmt::format("create\tweb-ci\t{:064}\tread\t1\t0\t/\n", 3),
        fmt::format("create\tnew\t{:064}\tread\t1\t0\n", 3),
        fmt::format("create\tnew\t{:064}\tread\t1\tx\t/\n", 3),
        fmt::format("create\tnew\t{:064}\tread\t1\t0\t/a/..\n", 3),
        fmt::format("create\tnew\t{:064}\tread\t1\t0\t\t/a\n", 3),
        fmt::format("create\tnew\t{:063}g\tread\t1\t0\t/\n", 3)}) {
    EXPECT_TRUE(is_corruption(TokenTable::parse(kTableText + suffix))) << suffix;
  }
}

TEST(AccessParserTest, RefusesANameWithTheIdOfAnother) {
  std::map<uint32_t, std::string> names;
  std::string name;
  for (int index = 0; names.emplace(compute_token_id(name = std::to_string(index)), name).second;)
    ++index;
  const AccessToken token{.name = names.at(compute_token_id(name)), .trees = {"/"}};
  const TokenTable table = REQUIRE(TokenTable::parse(REQUIRE(TokenTable().format_creation(token))));
  EXPECT_ERRNO(table.format_creation({.name = name, .hash = {1}, .trees = {"/"}}), EEXIST);
  EXPECT_ERRNO(table.format_revocation(name), ENOENT);
}

TEST(AccessParserTest, ParsesAuthorizationHeaders) {
  EXPECT_EQ(parse_authorization("bearer   secret"), "secret");
  EXPECT_EQ(parse_authorization("Basic dXNlcjpwYXNzOndvcmQ="), "pass:word");
  for (const char* value : {"", "Bearer", "Bearersecret", "Basic !", "Basic dXNlcg==", "Digest a"})
    EXPECT_EQ(parse_authorization(value), "") << value;
}

TEST(AccessParserTest, MutatedInputsKeepTheInvariants) {
  std::mt19937 random(1);
  const std::array<std::string, 3> seeds = {kTableText, "Basic dXNlcjpwYXNz", "//cache/./web/"};
  for (size_t index = 0; index < 30'000; ++index) {
    std::string text = seeds[index % seeds.size()];
    for (size_t count = random() % 4; count > 0; --count) {
      text.replace(random() % text.size(), random() % 3, 1 + random() % 2,
                   random() % 2 == 0 ? text[random() % text.size()] : static_cast<char>(random()));
    }
    ASSERT_EQ(LLVMFuzzerTestOneInput(reinterpret_cast<const uint8_t*>(text.data()), text.size()),
              0);
  }
}

}  // namespace
}  // namespace poolfs::test
