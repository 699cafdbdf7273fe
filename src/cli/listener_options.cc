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
                  "password. Required for any address but loopback, unless the pool has tokens")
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
  add_duration_option(command, "--http-max-queue-delay", options.max_queue_delay,
                      "Under lasting overload, refuse the HTTP requests that would wait longer "
                      "than this. 0s never refuses");
}

void add_grpc_options(CLI::App& command, rpc::Options& options) {
  CLI::Option* listen =
      command
          .add_option("--grpc-listen", options.listen_address,
                      "Serve the cache trees through the Remote Execution API. An instance name is "
                      "a path from the root of the pool. --http-user, --http-read-only and "
                      "--http-idle-timeout apply too")
          ->type_name("HOST:PORT");
  command
      .add_option("--grpc-token-file", options.token_file,
                  "File with a secret for gRPC clients (default: that of --http-token-file)")
      ->type_name("FILE")
      ->needs(listen);
}

void add_access_options(CLI::App& command, AccessOptions& options) {
  CLI::Option* certificate =
      command
          .add_option("--tls-cert", options.tls_certificate_file,
                      "Serve TLS on every cache listener, with this PEM certificate chain. A "
                      "changed file is reloaded")
          ->type_name("FILE");
  CLI::Option* key =
      command.add_option("--tls-key", options.tls_key_file, "The PEM private key for --tls-cert")
          ->type_name("FILE")
          ->needs(certificate);
  certificate->needs(key);
  command
      .add_option("--access-log", options.access_log_file,
                  "Append a line of JSON for each request of a cache listener. - is stdout")
      ->type_name("FILE");
  command.add_flag("--allow-anonymous", options.should_allow_anonymous,
                   "On a loopback address without a token file, admit clients without a token "
                   "even after the pool's first `poolfs token create`");
}

void add_content_cache_option(CLI::App& command, uint64_t& size) {
  add_size_option(
      command, "--content-cache", size,
      "Memory for a remote pool's cache entries: at least 32M, rounded down to a power of two");
}

}  // namespace poolfs
