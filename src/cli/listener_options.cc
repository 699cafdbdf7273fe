#include "cli/listener_options.h"

namespace poolfs {

void add_http_options(CLI::App& command, http::Options& options, http::Options& read_only_options) {
  CLI::Option* listen =
      command
          .add_option(
              "--http-listen", options.listen_address,
              "Serve the cache trees over HTTP, to build tools. A URL's path is the path from "
              "the root of the pool")
          ->type_name("HOST:PORT");
  command
      .add_option("--http-token-file", options.token_file,
                  "File with the secret that HTTP clients must send, as Bearer token or as "
                  "password. Required for any address but loopback")
      ->type_name("FILE")
      ->needs(listen);
  command
      .add_option("--http-user", options.remote_user,
                  "The user that HTTP clients on other machines act as (default: the daemon's, "
                  "or nobody if that is root). A local client always acts as its own user")
      ->type_name("USER");
  command
      .add_flag("--http-read-only", options.is_read_only,
                "Refuse every change over HTTP. Hits still count as use")
      ->needs(listen);
  CLI::Option* read_only_listen =
      command
          .add_option("--http-read-only-listen", read_only_options.listen_address,
                      "A further HTTP address, for untrusted jobs, that refuses every change. "
                      "--http-listen then needs a token")
          ->type_name("HOST:PORT");
  command
      .add_option("--http-read-only-token-file", read_only_options.token_file,
                  "Like --http-token-file, for --http-read-only-listen")
      ->type_name("FILE")
      ->needs(read_only_listen);
  add_duration_option(command, "--http-idle-timeout", options.idle_timeout,
                      "Close an HTTP connection after this time without traffic. Keep it above a "
                      "load balancer's idle timeout");
}

void add_content_cache_option(CLI::App& command, uint64_t& size) {
  add_size_option(command, "--content-cache", size,
                  "Memory for copies of cache entries from a memory server, rounded down to a "
                  "power of two, and at least 32M");
}

}  // namespace poolfs
