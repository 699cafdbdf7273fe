#include <fcntl.h>

#include <csignal>
#include <iostream>

#include "cli/command.h"
#include "pool/protocol/handshake.h"
#include "tools/go_cache/session.h"

namespace poolfs {
namespace {

struct GoCacheArguments {
  std::string url;
  std::string token_file;
  std::string local_directory;
  uint64_t max_local_size = uint64_t{2} << 30;
  std::chrono::milliseconds timeout = std::chrono::seconds(5);
};

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread exists yet.
std::optional<std::filesystem::path> get_path_variable(const char* name) {
  const char* path = getenv(name);
  return path != nullptr && *path == '/' ? std::optional(path) : std::nullopt;
}
// NOLINTEND(concurrency-mt-unsafe)

Result<std::unique_ptr<go_cache::LocalStore>> open_local_store(const GoCacheArguments& arguments) {
  if (!arguments.local_directory.empty())
    return go_cache::LocalStore::open(arguments.local_directory);
  Result<std::unique_ptr<go_cache::LocalStore>> store =
      make_error(EINVAL, "none of XDG_CACHE_HOME, HOME and GOCACHE is set; pass --local-directory");
  if (const auto directory = get_path_variable("XDG_CACHE_HOME")) {
    store = go_cache::LocalStore::open(*directory);
  } else if (const auto home = get_path_variable("HOME")) {
    store = go_cache::LocalStore::open(*home / ".cache");
  }
  // A container with a numeric user has HOME=/, and Go itself needs only GOCACHE.
  const auto go_cache_directory = get_path_variable("GOCACHE");
  if (!store && go_cache_directory) return go_cache::LocalStore::open(*go_cache_directory);
  return store;
}

// Once there are threads, each doubling of the descriptor table waits for an RCU grace period.
void reserve_descriptors() {
  constexpr int kReservedCount = 255;
  const FileDescriptor highest_descriptor(fcntl(STDIN_FILENO, F_DUPFD, kReservedCount));
}

Result<int> run_go_cache(const GoCacheArguments& arguments) {
  http::Url url = TRY(http::Url::parse(arguments.url));
  if (arguments.timeout.count() == 0) return make_error(EINVAL, "--timeout must be positive");
  http::ClientOptions options{.timeout = arguments.timeout};
  if (!arguments.token_file.empty()) options.token = TRY(read_http_token(arguments.token_file));
  reserve_descriptors();
  // A terminal signals the whole process group, and Go fails if this process exits first.
  for (const int signal_number : {SIGPIPE, SIGINT, SIGQUIT}) std::signal(signal_number, SIG_IGN);
  std::ios::sync_with_stdio(false);
  std::cin.tie(nullptr);

  const auto local_store = TRY(open_local_store(arguments));
  // Go always sets this variable for its children.
  if (const auto path = get_path_variable("GOCACHE")) TRY(local_store->link_into_go_cache(*path));
  go_cache::RemoteStore remote_store(std::move(url), std::move(options), *local_store);
  TRY(go_cache::serve_session(std::cin, std::cout, *local_store, remote_store));
  TRY(local_store->trim_files(arguments.max_local_size));
  return kExitSuccess;
}

void define_go_cache(CLI::App& program) {
  auto arguments = std::make_shared<GoCacheArguments>();
  CLI::App& command = add_command(
      program, "go-cache", "Share the build cache of Go 1.24 or later through an HTTP listener",
      "GOCACHEPROG='poolfs go-cache http://127.0.0.1:7470/cache/go' go build -trimpath ./...");
  command.add_option("URL", arguments->url, "A directory in a cache tree, on an HTTP listener")
      ->required();
  command.add_option("--http-token-file", arguments->token_file, "File with the listener's token")
      ->type_name("FILE");
  command
      .add_option("--local-directory", arguments->local_directory,
                  "Go reads local copies of the entries, which are kept in DIR/poolfs-go-cache "
                  "(default: $XDG_CACHE_HOME or ~/.cache, and $GOCACHE if that is not writable)")
      ->type_name("DIR");
  add_size_option(command, "--max-local-size", arguments->max_local_size,
                  "Remove the least recently used idle local copies above this size");
  add_duration_option(
      command, "--timeout", arguments->timeout,
      "Continue without the shared cache once the listener is silent for this time");
  set_action(command, [arguments] { return run_go_cache(*arguments); });
}

const CommandRegistration kRegistration(define_go_cache);

}  // namespace
}  // namespace poolfs
