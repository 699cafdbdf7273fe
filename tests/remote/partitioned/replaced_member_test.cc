// A partitioned pool whose URL or servers have the wrong members.
#include <fmt/format.h>

#include "admin/pool_member.h"
#include "remote/fault_proxy.h"
#include "remote/file_system_fixture.h"
#include "remote/member_servers.h"
#include "support/commands.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

class MemberListTest : public FileSystemFixture {
 protected:
  // The member with `file_member_index` has the file.
  explicit MemberListTest(uint32_t file_member_index = 2) : servers_("file", file_member_index) {}

  static std::string get_open_error(const std::string& url) {
    const auto status = open_pool(url).and_then(read_pool_status);
    return status ? "no error" : describe_error(status.error());
  }

  std::string list_members(std::initializer_list<uint32_t> member_indices) const {
    std::vector<std::string> addresses;
    for (const uint32_t index : member_indices) addresses.push_back(servers_.get_address(index));
    return fmt::format("tcp://{}", fmt::join(addresses, ","));
  }

  void write_content() const {
    REQUIRE(join_host(servers_.get_url()).write_file("file", content_));
  }
  void expect_content() const {
    EXPECT_TRUE(REQUIRE(join_host(servers_.get_url()).read_file("file")) == content_);
  }

  MemberServers servers_;
  std::string content_ = generate_content(1, 50'000);
};

TEST_F(MemberListTest, WrongListNamesItsCause) {
  EXPECT_THAT(
      get_open_error(list_members({0, 2, 1})),
      HasSubstr(servers_.get_address(2) + " is member 2, but the URL lists it as member 1"));
  EXPECT_THAT(get_open_error(list_members({0, 2})), HasSubstr("the URL lacks member 1"));
  EXPECT_THAT(get_open_error(list_members({0, 1, 2, 1})), HasSubstr("are both member 1"));
  EXPECT_THAT(get_open_error(list_members({0})), HasSubstr("only member 0 of a pool on 3 servers"));
  EXPECT_THAT(get_open_error(servers_.get_path(1)), HasSubstr("only member 1 of a pool on 3"));
  EXPECT_THAT(get_open_error(servers_.get_url() + ","), HasSubstr("a server of the list is empty"));
  EXPECT_THAT(get_open_error(servers_.make_url(1, server_->get_address())),
              HasSubstr(server_->get_address() + ": not a member of a partitioned pool"));
  const MemberServers other_pool;
  EXPECT_THAT(get_open_error(servers_.make_url(1, other_pool.get_address(1))),
              HasSubstr("are members of different pools"));
}

TEST_F(MemberListTest, ListMayRepeatTheSchemeAndHaveSpaces) {
  EXPECT_OK(open_pool(fmt::format("tcp://{} , tcp://{}, {}/", servers_.get_address(0),
                                  servers_.get_address(1), servers_.get_address(2))));
}

TEST_F(MemberListTest, TruncatedMemberIsRefused) {
  const std::filesystem::path path = directory_.get_path() / "truncated";
  write_file(path, servers_.copy_member(1).substr(0, 8192));
  const auto server = spawn_poolfs({"serve", path, "--listen=127.0.0.1:0"});
  EXPECT_THAT(get_open_error(servers_.make_url(1, wait_for_server_url(*server))),
              HasSubstr("corrupt or truncated"));
}

TEST_F(MemberListTest, RecreatedMemberIsRefused) {
  write_content();
  servers_.stop_server(2);
  const Superblock superblock =
      REQUIRE(fetch_unchecked_superblock(*REQUIRE(open_pool(list_members({0})))));
  REQUIRE(make_empty_member(servers_.get_path(2), superblock, 2, true));
  servers_.start_server(2);
  EXPECT_THAT(get_open_error(servers_.get_url()),
              HasSubstr("member 2 is an older copy or was created again"));
}

TEST_F(MemberListTest, CopiesOfAllMembersAreAPool) {
  write_content();
  const std::array copies{servers_.copy_member(0), servers_.copy_member(1),
                          servers_.copy_member(2)};
  REQUIRE(join_host(servers_.get_url()).write_file("file", generate_content(2, 90'000)));
  for (uint32_t index = 0; index < copies.size(); ++index)
    servers_.restore_member(index, copies[index]);
  expect_content();
}

class ReplacedMemberTest : public MemberListTest, public testing::WithParamInterface<uint32_t> {
 protected:
  ReplacedMemberTest() : MemberListTest(GetParam()) {}
};

TEST_P(ReplacedMemberTest, OlderCopyIsRefusedUntilTheLatestFileReturns) {
  const TestHost host = join_host(servers_.get_url());
  const std::string older_copy = servers_.copy_member(GetParam());
  write_content();
  const std::string latest_copy = servers_.copy_member(GetParam());
  servers_.restore_member(GetParam(), older_copy);
  // This host has seen none of the lost batches.
  EXPECT_ERRNO(host.read_file("file"), EIO);
  // Each attempt advances the batch count of the copy, which must not hide the loss.
  for (int attempt = 0; attempt < 50; ++attempt) {
    ASSERT_THAT(get_open_error(servers_.get_url()),
                HasSubstr(fmt::format("member {} is an older copy", GetParam())));
  }
  servers_.restore_member(GetParam(), latest_copy);
  expect_content();
}

TEST_P(ReplacedMemberTest, CopyOfAServedMemberNeedsAcceptance) {
  write_content();
  const std::filesystem::path path = servers_.get_path(GetParam());
  const std::filesystem::path copy_path = path.string() + ".copy";
  copy_file(path, copy_path);
  REQUIRE(join_host(servers_.get_url()).write_file("later", content_));
  for (uint32_t index = 0; index < MemberServers::kMemberCount; ++index)
    servers_.stop_server(index);
  rename(copy_path, path);
  EXPECT_THAT([&] { servers_.start_server(GetParam()); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("fsck --accept")));
  EXPECT_THAT(run_poolfs({"fsck", "--accept", path}).standard_error,
              HasSubstr("cannot be checked alone"));
  for (uint32_t index = 0; index < MemberServers::kMemberCount; ++index) {
    run_poolfs_checked({"fsck", "--accept", "--force", servers_.get_path(index)});
    servers_.start_server(index);
  }
  EXPECT_THAT(run_poolfs_checked({"fsck", servers_.get_url()}), HasSubstr(": consistent"));
  expect_content();
}

// The member returns without the batch whose outcome the host is waiting for.
TEST_P(ReplacedMemberTest, RollbackInsideAWriteStopsEveryHost) {
  size_t cut_index = 0;
  for (;; ++cut_index) {
    SCOPED_TRACE(fmt::format("cut point {}", cut_index));
    MemberServers servers("file", GetParam());
    const std::string other_name = servers.find_name(kRootInode, "other", GetParam());
    const TestHost observer = join_host(servers.get_url());
    FaultProxy proxy(servers.get_address(GetParam()));
    const TestHost host = join_host(servers.make_url(GetParam(), proxy.get_url()));
    File file = REQUIRE(host.open("file", O_WRONLY | O_CREAT));
    REQUIRE(observer.write_file(other_name, content_));
    const std::string copy = servers.copy_member(GetParam());
    REQUIRE(host.read_file(other_name));  // Replaces the connection that the copy has broken.
    proxy.arm_fault({.kind = FaultKind::kExecutePrefix,
                     .cut_index = cut_index,
                     .min_size = kBlockSize,
                     .on_injection = [&] { servers.restore_member(GetParam(), copy); }});
    const auto result = append_string(file, content_);
    if (proxy.get_fault_status() != FaultStatus::kInjected) break;
    ASSERT_ERRNO(result, EIO);
    EXPECT_ERRNO(observer.read_file(other_name), EIO);
    EXPECT_ERRNO(open_pool(servers.get_url()), ESTALE);
  }
  EXPECT_GT(cut_index, 10);
}

INSTANTIATE_TEST_SUITE_P(, ReplacedMemberTest, testing::Range(0U, MemberServers::kMemberCount));

}  // namespace
}  // namespace poolfs::test
