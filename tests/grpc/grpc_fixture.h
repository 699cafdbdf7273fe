#pragma once

#include "grpc_client.h"
#include "remote/file_system_fixture.h"
#include "support/test_pool.h"

namespace poolfs::test {

// `poolfs gateway` on a memory server. `other_` is a mapped host of the same pool, in which "cache"
// is a cache tree.
class GrpcFixture : public FileSystemFixture {
 protected:
  void SetUp() override {
    create_pool({.size = uint64_t{256} << 20, .max_hosts = 4});
    other_ = join_mapped_host();
    REQUIRE(other_.make_directory("cache", 0777));
    REQUIRE(other_.create_cache_tree("cache"));
  }

  void TearDown() override {
    client_.reset();
    if (gateway_) stop_gateway();
    expect_consistent_pool();
  }

  void start_gateway(const auto&... options) {
    gateway_ =
        spawn_poolfs({"gateway", server_->get_url(), "--grpc-listen=127.0.0.1:0", options...});
    url_ = wait_for_log("Remote Execution API on (\\S+)\n");
    client_.emplace(url_);
  }

  void stop_gateway() {
    gateway_->send_signal(SIGTERM);
    const ProcessResult result = REQUIRE(gateway_->wait_for_exit(kCommandTimeout));
    EXPECT_EQ(result.exit_status, 0) << result.standard_error;
    gateway_.reset();
  }

  std::string wait_for_log(const char* pattern) {
    return wait_for_match([&] { return gateway_->read_standard_error(); }, pattern);
  }

  static std::string get_blob_path(std::string_view blob) {
    return "cache/cas/" + compute_digest(blob).hash();
  }

  // As a mount would.
  void store_blob(std::string_view blob) {
    std::ignore = other_.make_directory("cache/cas", 0777);
    REQUIRE(other_.write_file(get_blob_path(blob), blob));
  }

  TestHost other_;
  std::unique_ptr<ChildProcess> gateway_;
  std::string url_;
  std::optional<GrpcClient> client_;
};

class GrpcTest : public GrpcFixture {
 protected:
  void SetUp() override {
    GrpcFixture::SetUp();
    start_gateway();
  }
};

}  // namespace poolfs::test
