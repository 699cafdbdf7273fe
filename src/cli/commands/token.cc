#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "admin/request_revocation.h"
#include "cli/command.h"
#include "cli/report_output.h"
#include "common/units.h"
#include "frontend/access/token_file.h"
#include "tools/prune/origin_filter.h"

namespace poolfs {
namespace {

constexpr std::chrono::days kMaxLifetime{100 * 365};
constexpr std::chrono::seconds kAnswerTimeout{15};

struct TokenArguments {
  PoolArguments pool;
  std::string name;
  std::vector<std::string> trees;
  std::string access;
  std::chrono::milliseconds lifetime{};  // 0 means unlimited.
  bool should_print_json = false;
};

Result<std::unique_ptr<FileSystem>> join_pool(const TokenArguments& arguments, bool is_read_only) {
  return FileSystem::join(TRY(open_pool_with_timeout(arguments.pool)),
                          {.is_read_only = is_read_only});
}

// True if `tree` is a directory, or if a PUT can create it.
bool is_usable_tree(FileSystem& file_system, std::filesystem::path tree) {
  for (bool is_ancestor = false;; is_ancestor = true, tree = tree.parent_path()) {
    const Result<Attributes> attributes = file_system.lookup_path({}, tree.native());
    if (attributes)
      return S_ISDIR(attributes->mode) && (!is_ancestor || attributes->cache_tree != 0);
    if (!tree.has_relative_path()) return false;
  }
}

Result<int> run_creation(const TokenArguments& arguments) {
  TRY(check_token_name(arguments.name));
  AccessToken token{.name = arguments.name,
                    .mode = arguments.access == "write" ? AccessMode::kWrite : AccessMode::kRead};
  for (const std::string& tree : arguments.trees)
    token.trees.push_back(TRY(normalize_tree_path(tree)));
  const auto file_system = TRY(join_pool(arguments, /*is_read_only=*/false));
  if (arguments.lifetime.count() > 0) {
    token.expiry_time =
        file_system->get_time() + std::chrono::nanoseconds(arguments.lifetime).count();
  }
  const bool is_first_token = TRY(load_token_file_version(*file_system)) == TokenFileVersion{};
  const std::string secret = TRY(create_token(*file_system, token));
  for (const std::string& tree : token.trees) {
    if (!is_usable_tree(*file_system, tree))
      spdlog::warn("{:?} is no directory of the pool; see `poolfs cache create`", tree);
  }
  if (is_first_token) {
    spdlog::info(
        "this is the pool's first token: every listener now requires a token, unless it has "
        "--allow-anonymous");
  }
  if (const Result<void> result = wait_for_listeners(*file_system); !result) {
    return add_error_context(
        fmt::format("cannot activate the token; revoke {:?}, and create it again", token.name),
        result.error());
  }
  fmt::print("{}\n", secret);
  if (std::fflush(stdout) != 0)
    return make_system_error(fmt::format("cannot print the token; revoke {:?}", token.name));
  return kExitSuccess;
}

// For a pool without a free host record.
Result<void> revoke_through_listener(const TokenArguments& arguments) {
  const Result<bool> is_revoked = request_revocation(
      TRY(open_pool_with_timeout(arguments.pool)), hash_token_name(arguments.name), kAnswerTimeout);
  if (!is_revoked) {
    return add_error_context(
        fmt::format("{:?} may still be valid; all host records are in use, so stop one gateway or "
                    "mount, and repeat this command",
                    arguments.name),
        is_revoked.error());
  }
  if (!*is_revoked) return make_error(ENOENT, "the pool has no token named {:?}", arguments.name);
  return {};
}

Result<int> run_revocation(const TokenArguments& arguments) {
  TRY(check_token_name(arguments.name));
  const auto file_system = join_pool(arguments, /*is_read_only=*/false);
  if (!file_system && file_system.error().code != EUSERS)
    return tl::make_unexpected(file_system.error());
  if (!file_system) return revoke_through_listener(arguments).map([] { return kExitSuccess; });
  TRY(revoke_token(**file_system, arguments.name));
  TRY(wait_for_listeners(**file_system));
  return kExitSuccess;
}

Result<int> print_tokens(const TokenArguments& arguments) {
  const auto file_system = TRY(join_pool(arguments, /*is_read_only=*/true));
  const TokenTable table = TRY(load_token_table(*file_system));
  std::map<std::string_view, const AccessToken*> tokens;
  size_t name_width = std::string_view("NAME").size();
  for (const auto& [id, token] : table.get_tokens()) {
    if (token.is_revoked) continue;
    tokens[token.name] = &token;
    name_width = std::max(name_width, token.name.size());
  }
  const auto print_row = [&](std::string_view name, const auto&... columns) {
    if (arguments.should_print_json) return;
    fmt::print("{:{}}  {:6}  {:7}  {:20}  {:20}  {}\n", name, name_width, columns...);
  };
  print_row("NAME", "ACCESS", "STATE", "CREATED", "EXPIRES", "TREES");
  auto rows = nlohmann::ordered_json::array();
  for (const auto& [name, token] : tokens) {
    const char* access = get_access_mode_name(token->mode);
    const char* state = token->is_expired(file_system->get_time()) ? "expired" : "valid";
    const std::string creation_time = prune::format_birth_time(token->creation_time);
    const std::string expiry_time =
        token->expiry_time == 0 ? "never" : prune::format_birth_time(token->expiry_time);
    print_row(name, access, state, creation_time, expiry_time,
              fmt::to_string(fmt::join(token->trees, " ")));
    rows.push_back({{"name", name},
                    {"access", access},
                    {"state", state},
                    {"created", creation_time},
                    {"expires", expiry_time},
                    {"trees", token->trees}});
  }
  if (arguments.should_print_json) print_json_line(rows);
  return kExitSuccess;
}

std::string check_lifetime(const std::string& text) {
  const auto lifetime = parse_duration(text);
  const bool is_valid =
      lifetime && has_unit(text) && lifetime->count() > 0 && *lifetime <= kMaxLifetime;
  return is_valid ? ""
                  : fmt::format("'{}' is no duration with a unit from 1ms to {}d", text,
                                kMaxLifetime.count());
}

void define_token(CLI::App& program) {
  const std::string example =
      "poolfs token create /dev/shm/pool web-ci --tree cache/web --access write --expires 90d";
  CLI::App& token =
      add_command(program, "token", "Manage the tokens of the cache listeners' clients", example);
  token.require_subcommand(1);
  auto arguments = std::make_shared<TokenArguments>();

  CLI::App& create = add_command(
      token, "create",
      "Print a new token, which every listener of the pool accepts. The pool stores only its hash. "
      "After the first one, a listener admits no client without a token",
      example);
  add_pool_arguments(create, arguments->pool);
  create.add_option("NAME", arguments->name, "What logs and `origin` call the token")->required();
  create
      .add_option("--tree", arguments->trees,
                  "The token is valid at and below this path from the root of the pool. Repeatable")
      ->type_name("PATH")
      ->allow_extra_args(false)
      ->required();
  create.add_option("--access", arguments->access, "A token that may write may also read")
      ->check(CLI::IsMember({"read", "write"}))
      ->required();
  add_duration_option(
      create, "--expires", arguments->lifetime,
      "The token is valid for this long, such as 90d (default: until it is revoked)")
      ->check(check_lifetime);
  set_action(create, [arguments] { return run_creation(*arguments); });

  CLI::App& list = add_command(token, "list", "List the tokens that have not been revoked",
                               "poolfs token list /dev/shm/pool");
  add_pool_arguments(list, arguments->pool);
  list.add_flag("--json", arguments->should_print_json, "Print one line of JSON");
  set_action(list, [arguments] { return print_tokens(*arguments); });

  CLI::App& revoke =
      add_command(token, "revoke", "Revoke a token. Once this returns, every listener refuses it",
                  "poolfs token revoke /dev/shm/pool web-ci");
  add_pool_arguments(revoke, arguments->pool);
  revoke.add_option("NAME", arguments->name, "The name of the token")->required();
  set_action(revoke, [arguments] { return run_revocation(*arguments); });
}

const CommandRegistration kRegistration(define_token);

}  // namespace
}  // namespace poolfs
