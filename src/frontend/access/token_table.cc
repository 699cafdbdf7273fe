#include "frontend/access/token_table.h"

#include <fmt/format.h>
#include <sodium.h>
#include <xxhash.h>

#include "common/text.h"

namespace poolfs {
namespace {

constexpr std::string_view kHeader = "poolfs tokens 1\n";
constexpr char kSeparator = '\t';
constexpr size_t kMaxTokenNameLength = 64;

Result<AccessToken> parse_creation(std::string_view fields) {
  AccessToken token{.name = std::string(take_field(fields, kSeparator))};
  const std::string_view hash = take_field(fields, kSeparator);
  if (hash.size() != 2 * token.hash.size() ||
      sodium_hex2bin(token.hash.data(), token.hash.size(), hash.data(), hash.size(), nullptr,
                     nullptr, nullptr) != 0) {
    return make_error(EINVAL, "the hash is not 64 hexadecimal digits");
  }
  const std::string_view mode = take_field(fields, kSeparator);
  if (mode != "read" && mode != "write") return make_error(EINVAL, "unknown access mode");
  token.mode = mode == "read" ? AccessMode::kRead : AccessMode::kWrite;
  token.creation_time = parse_integer<Timestamp>(take_field(fields, kSeparator));
  token.expiry_time = parse_integer<Timestamp>(take_field(fields, kSeparator));
  while (!fields.empty()) token.trees.emplace_back(take_field(fields, kSeparator));
  return token;
}

}  // namespace

bool AccessToken::covers_path(std::span<const std::string> components,
                              bool includes_ancestors) const {
  return std::ranges::any_of(trees, [=](std::string_view tree) {
    for (const std::string& component : components) {
      const std::string_view name = take_name(tree);
      if (name.empty()) return true;
      if (name != component) return false;
    }
    return includes_ancestors || take_name(tree).empty();
  });
}

Result<TokenTable> TokenTable::parse(std::string_view text) {
  TokenTable table;
  if (text.empty()) return table;
  if (!text.starts_with(kHeader) || !text.ends_with('\n'))
    return make_corruption_error("the token table has an unknown header or an incomplete line");
  text.remove_prefix(kHeader.size());
  if (text.empty()) return make_corruption_error("the token table ends after its header");
  for (size_t line_number = 2; !text.empty(); ++line_number) {
    if (const Result<void> result = table.apply_line(take_field(text, '\n')); !result) {
      return make_corruption_error("line {} of the token table is invalid: {}", line_number,
                                   describe_error(result.error()));
    }
  }
  return table;
}

Result<void> TokenTable::apply_line(std::string_view line) {
  const std::string_view operation = take_field(line, kSeparator);
  if (operation == "revoke") {
    TRY(check_revocation(line));
    AccessToken& token = tokens_.at(compute_token_id(line));
    token.is_revoked = true;
    token_ids_.erase(token.hash);
    revoked_hashes_.insert(token.hash);
    return {};
  }
  if (operation != "create") return make_error(EINVAL, "unknown operation");
  AccessToken token = TRY(parse_creation(line));
  TRY(check_creation(token));
  const uint32_t id = compute_token_id(token.name);
  token_ids_[token.hash] = id;
  tokens_[id] = std::move(token);
  return {};
}

Result<void> TokenTable::check_creation(const AccessToken& token) const {
  TRY(check_token_name(token.name));
  if (token.creation_time < 0 || token.expiry_time < 0)
    return make_error(EINVAL, "a token's times must not be negative");
  if (token.trees.empty()) return make_error(EINVAL, "a token needs at least one tree");
  for (const std::string& tree : token.trees) {
    if (TRY(normalize_tree_path(tree)) != tree)
      return make_error(EINVAL, "the tree {:?} is not normalized", tree);
  }
  if (token_ids_.contains(token.hash)) return make_error(EEXIST, "another token has this secret");
  const auto existing = tokens_.find(compute_token_id(token.name));
  if (existing == tokens_.end()) return {};
  if (existing->second.name != token.name) {
    return make_error(EEXIST, "the names {:?} and {:?} have the same token ID; choose another name",
                      token.name, existing->second.name);
  }
  if (existing->second.is_revoked) return {};
  return make_error(EEXIST, "a token named {:?} exists; revoke it, or choose another name",
                    token.name);
}

Result<void> TokenTable::check_revocation(std::string_view name) const {
  TRY(check_token_name(name));
  const auto existing = tokens_.find(compute_token_id(name));
  if (existing == tokens_.end() || existing->second.name != name)
    return make_error(ENOENT, "the pool has no token named {:?}", name);
  return {};
}

Result<std::string> TokenTable::format_creation(const AccessToken& token) const {
  TRY(check_creation(token));
  return fmt::format("{}create\t{}\t{:02x}\t{}\t{}\t{}\t{}\n", tokens_.empty() ? kHeader : "",
                     token.name, fmt::join(token.hash, ""), get_access_mode_name(token.mode),
                     token.creation_time, token.expiry_time, fmt::join(token.trees, "\t"));
}

Result<std::string> TokenTable::format_revocation(std::string_view name) const {
  TRY(check_revocation(name));
  return format_revocation_line(name);
}

Result<TokenMerge> TokenTable::format_merge(const TokenTable& other) const {
  TokenMerge merge;
  TokenTable table = *this;
  const auto append_line = [&](std::string_view line) {
    merge.text += line;
    if (line.starts_with(kHeader)) line.remove_prefix(kHeader.size());
    return table.apply_line(take_field(line, '\n'));
  };
  for (const TokenHash& hash : other.revoked_hashes_) {
    if (const AccessToken* token = find_token(hash)) {
      TRY(append_line(format_revocation_line(token->name)));
      merge.revoked_names.push_back(token->name);
    }
  }
  for (const auto& [id, token] : other.tokens_) {
    if (token_ids_.contains(token.hash) || revoked_hashes_.contains(token.hash)) continue;
    // A revoked token is added too, so that its entries have an origin and its secret stays
    // invalid.
    const Result<std::string> line = table.format_creation(token);
    if (line) TRY(append_line(*line));
    if (line && token.is_revoked) TRY(append_line(format_revocation_line(token.name)));
    if (!token.is_revoked)
      (line ? merge.added_names : merge.conflicting_names).push_back(token.name);
  }
  // A secret whose name was reused takes a name of its own, since a line revokes only a name.
  for (const TokenHash& hash : other.revoked_hashes_) {
    if (table.revoked_hashes_.contains(hash)) continue;
    const std::string name =
        fmt::format("revoked-{:02x}", fmt::join(std::span(hash).first(16), ""));
    TRY(append_line(TRY(table.format_creation({.name = name, .hash = hash, .trees = {"/"}}))));
    TRY(append_line(format_revocation_line(name)));
  }
  return merge;
}

std::string TokenTable::format_revocation_line(std::string_view name) {
  return fmt::format("revoke\t{}\n", name);
}

const AccessToken* TokenTable::find_token(const TokenHash& hash) const {
  const auto id = token_ids_.find(hash);
  return id == token_ids_.end() ? nullptr : &tokens_.at(id->second);
}

std::string generate_token_secret() {
  std::array<uint8_t, 24> bytes{};
  randombytes_buf(bytes.data(), bytes.size());
  return fmt::format("{}{:02x}", kTokenSecretPrefix, fmt::join(bytes, ""));
}

TokenHash compute_token_hash(std::string_view secret) {
  TokenHash hash{};
  crypto_hash_sha256(hash.data(), reinterpret_cast<const uint8_t*>(secret.data()), secret.size());
  return hash;
}

uint32_t compute_token_id(std::string_view name) {
  return kFirstTokenId +
         static_cast<uint32_t>(XXH3_64bits(name.data(), name.size()) % kTokenIdCount);
}

uint64_t hash_token_name(std::string_view name) {
  return XXH3_64bits(name.data(), name.size()) >> 8;
}

Result<void> check_token_name(std::string_view name) {
  const auto is_alphanumeric = [](unsigned char character) { return std::isalnum(character) != 0; };
  const auto is_allowed = [&](char character) {
    return is_alphanumeric(character) || character == '-' || character == '_' || character == '.';
  };
  if (!name.empty() && name.size() <= kMaxTokenNameLength && is_alphanumeric(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return make_error(EINVAL,
                    "a token's name must have 1 to {} letters, digits, '-', '_' or '.', and start "
                    "with a letter or a digit",
                    kMaxTokenNameLength);
}

Result<std::string> normalize_tree_path(std::string_view path) {
  if (path.empty()) return make_error(EINVAL, "a tree's path is empty; the root of the pool is /");
  if (std::ranges::any_of(path, [](unsigned char character) { return std::iscntrl(character); }))
    return make_error(EINVAL, "a tree's path must not contain a control character");
  std::string result;
  for (auto name = take_name(path); !name.empty(); name = take_name(path)) {
    if (name == "." || name == ".." || name.size() > kMaxNameLength) {
      return make_error(EINVAL, "no component of a tree's path may be . or .., or exceed {} bytes",
                        kMaxNameLength);
    }
    result.append("/").append(name);
  }
  return result.empty() ? "/" : result;
}

const char* get_access_mode_name(AccessMode mode) {
  return mode == AccessMode::kRead ? "read" : "write";
}

}  // namespace poolfs
