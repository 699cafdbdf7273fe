// `mkfs --force` on a device. The hosts share the open file of mkfs, so that only their records
// show them, as on another machine.
#include <gmock/gmock.h>

#include "admin/admin.h"
#include "admin/mkfs/make_pool_in_place.h"
#include "host/host_table.h"
#include "support/anonymous_pool.h"
#include "support/manual_environment.h"
#include "support/result_assertions.h"
#include "support/test_host.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

class ReformatTest : public testing::Test {
 protected:
  void SetUp() override {
    REQUIRE(make_pool_in_place(device_, {.max_hosts = 4}));
    environment_.hide_liveness();
  }

  TestHost join_host() {
    return TestHost(REQUIRE(FileSystem::join(device_, environment_.make_host_options())));
  }
  // The new pool has another layout.
  Result<void> reformat_device() const {
    return make_pool_in_place(device_, {.max_hosts = 6, .should_overwrite = true});
  }
  std::string copy_device() const {
    std::string content(device_->get_size(), '\0');
    device_->get_memory().try_read({}, std::as_writable_bytes(std::span(content)));
    return content;
  }
  void set_host_state(const TestHost& host, HostState state) {
    const auto pool_context = REQUIRE(attach_pool(device_, environment_));
    ReconnectingConnection connection(*pool_context);
    const uint32_t index = host->get_host_index();
    const HostWords words = REQUIRE(load_host_table(connection))[index];
    ASSERT_TRUE(REQUIRE(change_host_state(connection, HostIndex{index}, words.record_word, state)));
    environment_.remove_liveness_evidence(words.get_record().incarnation);
  }

  const std::shared_ptr<MappedPool> device_ = REQUIRE(create_anonymous_pool(32 << 20));
  ManualEnvironment environment_;
};

TEST_F(ReformatTest, RefusesAHostWhateverItsClockAndHeartbeat) {
  environment_.advance_time(-std::chrono::hours(3));
  const TestHost host = join_host();
  REQUIRE(host.write_file("file", "content"));
  for (const HostState state : {HostState::kLive, HostState::kExpired}) {
    set_host_state(host, state);
    const std::string content = copy_device();
    const Result<void> result = reformat_device();
    ASSERT_ERRNO(result, EBUSY);
    EXPECT_THAT(result.error().message, HasSubstr("--powered-off"));
    EXPECT_TRUE(copy_device() == content);
  }
  EXPECT_EQ(REQUIRE(host.read_file("file")), "content");
}

TEST_F(ReformatTest, AcceptsAHostThatIsProvablyGone) {
  EXPECT_EXIT(
      {
        const TestHost host = join_host();
        _exit(0);
      },
      testing::ExitedWithCode(0), "");
  ASSERT_EQ(REQUIRE(read_pool_status(device_)).hosts.size(), 1);
  EXPECT_OK(reformat_device());
}

// The operator's promise was wrong.
TEST_F(ReformatTest, FencedHostThatResumesStopsWithoutAStore) {
  std::optional<TestHost> host = join_host();
  std::optional<File> file = REQUIRE(host->open("file", O_RDWR | O_CREAT));
  REQUIRE(write_string(*file, 0, "content"));
  REQUIRE(host->write_file("orphan", "content"));
  REQUIRE(host->unlink("orphan"));
  REQUIRE(fence_host(device_, (*host)->get_host_index(), {.is_powered_off = true}, environment_));
  REQUIRE(reformat_device());

  const std::string content = copy_device();
  const auto result = write_string(*file, 0, "late");
  ASSERT_ERRNO(result, EIO);
  EXPECT_THAT(result.error().message, HasSubstr("another pool"));
  EXPECT_ERRNO((*host)->run_maintenance(), EIO);
  EXPECT_ERRNO(host->write_file("late", "content"), EIO);
  file.reset();
  host.reset();
  EXPECT_TRUE(copy_device() == content);
}

// A joiner can pause between loading a free record and swapping it.
TEST_F(ReformatTest, DelayedClaimFailsInAPoolWithTheSameLayout) {
  const auto pool_context = REQUIRE(attach_pool(device_, environment_));
  ReconnectingConnection connection(*pool_context);
  const Word free_word = REQUIRE(load_host_table(connection))[3].record_word;
  REQUIRE(make_pool_in_place(device_, {.max_hosts = 4, .should_overwrite = true}));
  auto claim = PoolOperation::make_cas(pool_context->layout.get_host_word(HostIndex{3}), free_word,
                                       {.value = 1}, true);
  EXPECT_EQ(REQUIRE(device_->get_memory().execute({&claim, 1})), 0);
}

}  // namespace
}  // namespace poolfs::test
