// Breaks the batch of a first read_file() at every cut point. Meanwhile, another host replaces the
// file and reuses its blocks.
#include <spdlog/spdlog.h>

#include "remote/fault_proxy.h"
#include "remote/file_system_fixture.h"
#include "remote/member_servers.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

// The parameter is true for member 0 of a partitioned pool.
class BrokenDependentReadTest : public FileSystemFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::err);
    if (GetParam()) {
      members_.emplace().stop_server(0);
      serve_pool(members_->get_path(0));
    } else {
      create_pool({.size = uint64_t{6} << 20, .max_hosts = 4});
    }
    proxy_.emplace(server_->get_address());
    writer_ = join_host(make_url(server_->get_url()));
    reader_ = join_host(make_url(proxy_->get_url()));
    REQUIRE(writer_.create_cache_tree("d"));
  }

  std::string make_url(const std::string& url) const {
    return members_ ? members_->make_url(0, url) : url;
  }

  // The path is on the member behind the proxy.
  std::string make_path(const std::string& name) const {
    return "d/" +
           (members_ ? members_->find_name(REQUIRE(writer_.find_inode("d")), name, 0) : name);
  }

  void publish_file(const std::string& path) {
    content_ = generate_content(++publish_count_, 10'000);
    REQUIRE(writer_.write_file(make_path("tmp"), content_));
    REQUIRE(writer_.rename(make_path("tmp"), path));
    REQUIRE(writer_->reclaim_space());
  }

  void sweep_cut_points(FaultKind kind, bool should_restart_server = false) {
    Fault fault{.kind = kind, .needs_dependent_read = true};
    for (; !HasFailure(); ++fault.cut_index) {
      const std::string path = make_path(std::to_string(fault.cut_index));
      publish_file(path);
      REQUIRE(reader_->lookup_path({}, "d"));
      fault.on_injection = [&] {
        publish_file(path);
        publish_file(path);
        if (should_restart_server) restart_server();
      };
      proxy_->arm_fault(fault);
      std::string buffer(content_.size(), '\0');
      EXPECT_OK(reader_->read_file({}, path, std::as_writable_bytes(std::span(buffer))));
      proxy_->disarm_fault();
      EXPECT_TRUE(buffer == content_) << "cut point " << fault.cut_index;
      if (proxy_->get_fault_status() != FaultStatus::kInjected) break;
      REQUIRE(writer_.unlink(path));
    }
    EXPECT_GE(fault.cut_index, kind == FaultKind::kLoseReply ? 2 : 30);
  }

  std::optional<MemberServers> members_;
  std::optional<FaultProxy> proxy_;
  TestHost writer_;
  TestHost reader_;
  std::string content_;
  uint64_t publish_count_ = 0;
};

TEST_P(BrokenDependentReadTest, RequestIsCut) { sweep_cut_points(FaultKind::kCutRequest); }

TEST_P(BrokenDependentReadTest, PrefixHasExecuted) { sweep_cut_points(FaultKind::kExecutePrefix); }

TEST_P(BrokenDependentReadTest, ReplyIsLostInAServerRestart) {
  sweep_cut_points(FaultKind::kLoseReply, true);
}

INSTANTIATE_TEST_SUITE_P(, BrokenDependentReadTest, testing::Bool(), [](const auto& instance) {
  return instance.param ? "Partitioned" : "Single";
});

}  // namespace
}  // namespace poolfs::test
