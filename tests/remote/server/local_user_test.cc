// Which local users a server without a token admits.
#include <sys/fsuid.h>

#include "common/net/local_peer.h"
#include "remote/raw_socket.h"
#include "remote/server_fixture.h"
#include "support/commands.h"
#include "support/paths.h"

namespace poolfs::test {
namespace {

constexpr uid_t kOwner = 60'001;
constexpr uid_t kOtherUser = 60'002;

// A socket belongs to the file system user of the thread that creates it.
template <typename Function>
auto run_as_user(uid_t uid, const Function& function) {
  const auto previous_uid = static_cast<uid_t>(setfsuid(uid));
  auto result = function();
  setfsuid(previous_uid);
  return result;
}

class LocalUserTest : public testing::Test {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "acting as other users needs root";
    REQUIRE(MappedPool::create_file(path_, 1 << 20));
    ASSERT_EQ(chown(path_.c_str(), kOwner, 0), 0);
  }

  static Result<std::shared_ptr<Pool>> open_as_user(uid_t uid, const std::string& url,
                                                    const PoolOptions& options = {}) {
    return run_as_user(uid, [&] { return open_pool(url, options); });
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.get_path() / "pool";
};

TEST_F(LocalUserTest, ServerWithoutATokenAdmitsOnlyRootAndTheOwner) {
  const auto server = spawn_poolfs({"serve", path_, "--listen", "127.0.0.1:0", "--threads", "1"});
  const std::string url = wait_for_server_url(*server);
  EXPECT_OK(open_as_user(0, url));
  EXPECT_OK(open_as_user(kOwner, url));
  const auto refused = open_as_user(kOtherUser, url);
  ASSERT_ERRNO(refused, EACCES);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("owner of its pool"));
  wait_for_match([&] { return server->read_standard_error(); }, "(user 60002 does not own)");

  ASSERT_EQ(chown(path_.c_str(), kOtherUser, 0), 0);
  EXPECT_OK(open_as_user(kOtherUser, url));
  EXPECT_ERRNO(open_as_user(kOwner, url), EACCES);
}

TEST_F(LocalUserTest, TokenAdmitsAnyUser) {
  const std::string token_path = directory_.get_path() / "token";
  write_file(token_path, "0123456789abcdef");
  ASSERT_EQ(chown(token_path.c_str(), kOtherUser, 0), 0);
  ASSERT_EQ(chmod(directory_.get_path().c_str(), 0755), 0);
  const auto server =
      spawn_poolfs({"serve", path_, "--listen", "127.0.0.1:0", "--token-file", token_path});
  EXPECT_OK(open_as_user(kOtherUser, wait_for_server_url(*server), {.token_file = token_path}));
}

TEST_F(LocalUserTest, BothLookupsNameTheOwnerOfAnOpenSocketOnly) {
  const LoopbackListener listener = listen_on_loopback();
  std::optional client = run_as_user(kOtherUser, [&] { return connect_raw_socket(listener.url); });
  SocketAddress peer;
  const FileDescriptor accepted(
      accept4(listener.socket.get(), peer.get_pointer(), &peer.size, SOCK_CLOEXEC));
  const SocketAddress local = REQUIRE(resolve_address(listener.url)).front();
  // ENOENT makes the server search instead, on a kernel without tcp_diag.
  const Result<uid_t> owner = query_socket_owner(peer, local);
  EXPECT_TRUE(owner == kOtherUser || get_errno(owner) == ENOENT);
  EXPECT_EQ(REQUIRE(search_socket_owner(peer, local)), kOtherUser);

  // Without a reset, the kernel keeps an entry for the closed socket.
  REQUIRE(set_socket_option(client->get_descriptor(), SOL_SOCKET, SO_LINGER, linger{}));
  client.reset();
  EXPECT_FALSE(query_socket_owner(peer, local));
  EXPECT_FALSE(search_socket_owner(peer, local));
}

}  // namespace
}  // namespace poolfs::test
