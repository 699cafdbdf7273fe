#include "access_fuzzer.h"

#include "common/text.h"
#include "frontend/access/authorizer.h"

namespace poolfs {
namespace {

void require_condition(bool condition, const char* description) {
  if (condition) return;
  fmt::print(stderr, "violated: {}\n", description);
  std::abort();
}

void check_table(std::string_view text) {
  const Result<TokenTable> table = TokenTable::parse(text);
  if (!table) return require_condition(is_corruption(table), "an invalid table is a corruption");
  for (const auto& [id, token] : table->get_tokens()) {
    require_condition(Origin{.uid = id}.has_token(), "an ID is in the range of the tokens");
    require_condition((table->find_token(token.hash) == &token) != token.is_revoked,
                      "exactly the unrevoked tokens are found");
    const auto revoked =
        TokenTable::parse(std::string(text) + *table->format_revocation(token.name));
    require_condition(revoked && revoked->get_tokens().at(id).is_revoked, "a token can be revoked");
    AccessToken copy =
        TokenTable::parse(TokenTable().format_creation(token).value()).value().get_tokens().at(id);
    copy.is_revoked = token.is_revoked;
    require_condition(copy == token, "formatting and parsing keep a token");
  }
}

void check_tree_path(std::string_view text) {
  const Result<std::string> tree = normalize_tree_path(text);
  if (!tree) return;
  require_condition(normalize_tree_path(*tree) == *tree, "normalization is idempotent");
  const AccessToken token{.name = "name", .trees = {*tree}};
  std::vector<std::string> components;
  for (auto name = take_name(text); !name.empty(); name = take_name(text)) {
    require_condition(!token.covers_path(components), "a token covers no ancestor of its tree");
    components.emplace_back(name);
  }
  require_condition(token.covers_path(components), "a token covers its tree");
  if (components.empty()) return;
  components.back() += "x";
  require_condition(!token.covers_path(components), "a token covers no sibling of its tree");
}

}  // namespace
}  // namespace poolfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  poolfs::check_table(text);
  poolfs::check_tree_path(text);
  poolfs::require_condition(poolfs::parse_authorization(text).size() <= size,
                            "a credential is no longer than its header");
  return 0;
}
