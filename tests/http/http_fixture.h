#pragma once

#include "frontend/http/server.h"
#include "http_client.h"
#include "remote/file_system_fixture.h"
#include "support/commands.h"

namespace poolfs::test {

// An HTTP server in this process, on a remote host. `other_` is a mapped host of the same pool, in
// which "cache" is a cache tree.
class HttpTest : public FileSystemFixture {
 protected:
  void SetUp() override {
    create_pool(pool_options_);
    host_ = join_host(server_->get_url());
    other_ = join_mapped_host();
    REQUIRE(other_.make_directory("cache", 0777));
    REQUIRE(other_.create_cache_tree("cache"));
    start_http_server({});
  }

  void TearDown() override {
    stop_http_server();
    if (!IsSkipped()) expect_consistent_pool();
  }

  void stop_http_server() {
    http_server_.reset();
    token_poller_ = {};
    access_.reset();
  }

  void start_http_server(http::Options options, AccessOptions access_options = {}) {
    stop_http_server();
    if (options.listen_address.empty())
      options.listen_address =
          access_options.tls_key_file.empty() ? "http://127.0.0.1:0/" : "https://127.0.0.1:0/";
    // Otherwise each request would wait for a poll that confirms the absence of a token table.
    access_options.should_allow_anonymous |= !should_poll_tokens_;
    access_ = REQUIRE(AccessServices::open(access_options));
    http::Listener listener = REQUIRE(http::Listener::open(options, *access_));
    if (should_poll_tokens_) token_poller_ = REQUIRE(access_->start_polling(*host_.operator->()));
    url_ = listener.url;
    http_server_ =
        REQUIRE(http::Server::start(std::move(listener), *host_.operator->(), statistics_));
  }

  HttpResponse send_request(std::string_view request, std::string_view body = {},
                            std::string_view headers = {}) const {
    return HttpClient(url_, uid_).execute_request(request, body, headers);
  }

  MakePoolOptions pool_options_{.size = uint64_t{64} << 20, .max_hosts = 4};
  TestHost host_;
  TestHost other_;
  http::Statistics statistics_;
  // The polls would disturb the tests that count or intercept accesses to the pool.
  bool should_poll_tokens_ = false;
  std::unique_ptr<AccessServices> access_;
  std::jthread token_poller_;
  std::unique_ptr<http::Server> http_server_;
  std::string url_;
  uid_t uid_ = geteuid();  // Of the client.
};

}  // namespace poolfs::test
