// Cuts the batches that a call in a cache tree sends to member 0, which has the name. At the cut,
// the member with the name's inode and blocks fails.
#include <spdlog/spdlog.h>

#include "remote/fault_proxy.h"
#include "remote/file_system_fixture.h"
#include "remote/member_servers.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;

enum class Call : uint8_t { kPublish, kFirstRead };
enum class MemberFault : uint8_t { kKill, kPause, kCutOff, kRollback };

constexpr auto kShortStallTimeout = 100ms;

std::string generate_version(uint64_t version) { return generate_content(version, 30'000); }

Result<InodeNumber> publish_version(const TestHost& host, const std::string& name,
                                    uint64_t version) {
  const std::string content = generate_version(version);
  return host->publish_file({}, TRY(host.find_inode("d")), name, 0644,
                            std::as_bytes(std::span(content)));
}

// A publication stores version 3, and a read must return version 2. Returns the errno.
int execute_call(Call call, const TestHost& host, const std::string& name) {
  if (call == Call::kPublish) return get_errno(publish_version(host, name, 3));
  const std::string expected = generate_version(2);
  std::string buffer(expected.size(), '\0');
  const auto result = host->read_file({}, "d/" + name, std::as_writable_bytes(std::span(buffer)));
  EXPECT_TRUE(!result || buffer == expected);
  return get_errno(result);
}

// The returned thread restores the link after `duration`.
std::jthread interrupt_link(FaultProxy& proxy, LinkState state,
                            std::chrono::milliseconds duration) {
  proxy.set_link_state(state);
  return std::jthread([&proxy, duration] {
    std::this_thread::sleep_for(duration);
    proxy.set_link_state(LinkState::kConnected);
  });
}

class CacheTreeMemberFaultTest : public FileSystemFixture,
                                 public testing::WithParamInterface<std::tuple<Call, uint32_t>> {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }

  static FaultStatus run_case(MemberFault member_fault, Fault cut) {
    const Call call = std::get<Call>(GetParam());
    const uint32_t member_index = std::get<uint32_t>(GetParam());
    MemberServers servers;
    const TestHost writer = join_host(servers.get_url());
    REQUIRE(writer.create_cache_tree("d"));
    const InodeNumber directory = REQUIRE(writer.find_inode("d"));
    const std::string name = servers.find_name(directory, "object", 0);
    const std::string temporary_name = servers.find_name(directory, "tmp", member_index);
    REQUIRE(publish_version(writer, name, 1));
    const std::string older_copy = servers.copy_member(member_index);
    REQUIRE(publish_version(writer, temporary_name, 2));
    REQUIRE(writer.rename("d/" + temporary_name, "d/" + name));
    const TestHost observer = join_host(servers.get_url());

    FaultProxy link(servers.get_address(member_index));
    std::jthread link_timer;
    FaultStatus status = FaultStatus::kBatchNotReached;
    std::atomic<bool> is_injected = false;
    cut.needs_dependent_read = call == Call::kFirstRead;
    cut.on_injection = [&] {
      is_injected = true;
      if (member_fault == MemberFault::kKill) {
        servers.stop_server(member_index);
        servers.start_server(member_index);
      } else if (member_fault == MemberFault::kPause) {
        link_timer = interrupt_link(link, LinkState::kSilent, 2 * kShortStallTimeout);
      } else if (member_fault == MemberFault::kCutOff) {
        link_timer = interrupt_link(link, LinkState::kResetting, 5ms);
      } else {
        servers.restore_member(member_index, older_copy);
      }
    };
    int error_code = 0;
    {
      const auto get_address = [&](uint32_t index) {
        return index == member_index ? link.get_url().substr(strlen("tcp://"))
                                     : servers.get_address(index);
      };
      FaultProxy cutter(get_address(0));
      RemotePoolOptions options;
      if (member_fault == MemberFault::kPause) options.stall_timeout = kShortStallTimeout;
      const TestHost host = join_host(
          fmt::format("{},tcp://{},tcp://{}", cutter.get_url(), get_address(1), get_address(2)),
          options);
      REQUIRE(host->lookup_path({}, "d"));
      cutter.arm_fault(std::move(cut));
      error_code = execute_call(call, host, name);
      cutter.disarm_fault();
      status = cutter.get_fault_status();
    }
    if (link_timer.joinable()) link_timer.join();

    if (is_injected && member_fault == MemberFault::kRollback) {
      EXPECT_THAT(error_code, testing::AnyOf(0, EIO));
      // Only the new version is entirely on member 0.
      const Result<std::string> content = observer.read_file("d/" + name);
      EXPECT_TRUE(get_errno(content) == EIO ||
                  (member_index != 0 && content == generate_version(3)));
      EXPECT_ERRNO(observer.read_file("d/" + temporary_name), EIO);
      EXPECT_ERRNO(open_pool(servers.get_url()), ESTALE);
    } else {
      EXPECT_EQ(error_code, 0);
      EXPECT_TRUE(REQUIRE(observer.read_file("d/" + name)) ==
                  generate_version(call == Call::kPublish ? 3 : 2));
      expect_consistent_pool(REQUIRE(open_pool(servers.get_url())));
    }
    return is_injected ? FaultStatus::kInjected : status;
  }

  static void sweep_cut_points(MemberFault member_fault, size_t stride = 1) {
    size_t injected_count = 0;
    for (Fault cut{.kind = FaultKind::kExecutePrefix}; !HasFailure();) {
      SCOPED_TRACE(fmt::format("batch {}, cut point {}", cut.batch_index, cut.cut_index));
      const FaultStatus status = run_case(member_fault, cut);
      if (status == FaultStatus::kBatchNotReached) break;
      if (status == FaultStatus::kInjected) {
        ++injected_count;
        cut.cut_index += stride;
      } else {
        cut = {.kind = cut.kind, .batch_index = cut.batch_index + 1};
      }
    }
    EXPECT_GE(injected_count * stride, 30);
    fmt::print("injected {} faults\n", injected_count);
  }
};

TEST_P(CacheTreeMemberFaultTest, Killed) { sweep_cut_points(MemberFault::kKill); }

// Each case waits for a timeout, so only a sample of the cut points runs.
TEST_P(CacheTreeMemberFaultTest, Paused) { sweep_cut_points(MemberFault::kPause, 7); }

TEST_P(CacheTreeMemberFaultTest, CutOff) { sweep_cut_points(MemberFault::kCutOff); }

TEST_P(CacheTreeMemberFaultTest, RolledBack) { sweep_cut_points(MemberFault::kRollback); }

INSTANTIATE_TEST_SUITE_P(, CacheTreeMemberFaultTest,
                         testing::Combine(testing::Values(Call::kPublish, Call::kFirstRead),
                                          testing::Range(0U, MemberServers::kMemberCount)),
                         [](const auto& instance) {
                           const Call call = std::get<Call>(instance.param);
                           const uint32_t member_index = std::get<uint32_t>(instance.param);
                           return fmt::format("{}Member{}",
                                              call == Call::kPublish ? "Publish" : "FirstRead",
                                              member_index);
                         });

}  // namespace
}  // namespace poolfs::test
