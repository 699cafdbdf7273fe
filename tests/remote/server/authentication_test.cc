#include "common/net/socket_address.h"
#include "pool/protocol/batch_codec.h"
#include "remote/raw_socket.h"
#include "remote/server_fixture.h"
#include "support/commands.h"
#include "support/paths.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

constexpr std::string_view kToken = "0123456789abcdef0123";

class AuthenticationTest : public ServerFixture {
 protected:
  void SetUp() override {
    options_.token_file = write_token_file("server", kToken);
    restart_server();
  }

  std::filesystem::path write_token_file(const std::string& name, std::string_view content) {
    write_file(directory_.get_path() / name, content);
    return directory_.get_path() / name;
  }

  Result<std::shared_ptr<Pool>> open_with_token(std::string_view content) {
    return open_pool(server_->get_url(), {.token_file = write_token_file("client", content)});
  }

  TemporaryDirectory directory_;
};

// Sends `greeting` to the first client, and answers its first frame with `reply`.
Result<std::shared_ptr<Pool>> open_mock_server(const ByteBuffer& greeting,
                                               const ByteBuffer& reply) {
  const LoopbackListener listener = listen_on_loopback();
  const std::jthread server([&] {
    const FileDescriptor client(accept4(listener.socket.get(), nullptr, nullptr, SOCK_CLOEXEC));
    FrameAssembler assembler;
    if (send_all(client.get(), greeting) &&
        receive_frame(client.get(), assembler, kMaxFrameBodySize)) {
      EXPECT_OK(send_all(client.get(), reply));
      EXPECT_TRUE(wait_for_close(client.get()));
    }
  });
  return open_pool(listener.url);
}

TEST_F(AuthenticationTest, AcceptsTheTokenAsEditorsSaveIt) {
  for (const std::string& content : {std::string(kToken), fmt::format("{}\n", kToken),
                                     fmt::format("\xEF\xBB\xBF {}\r\n", kToken)}) {
    EXPECT_OK(open_with_token(content));
  }
}

TEST_F(AuthenticationTest, RefusesAWrongOrMissingToken) {
  const auto pool = open_with_token("0123456789abcdef0124");
  ASSERT_ERRNO(pool, EACCES);
  EXPECT_THAT(pool.error().message, HasSubstr("--token-file"));
  EXPECT_ERRNO(open_pool(server_->get_url()), EACCES);
}

TEST_F(AuthenticationTest, RefusesUnusableTokenFiles) {
  EXPECT_ERRNO(open_with_token(""), EINVAL);
  EXPECT_ERRNO(open_with_token("short\n"), EINVAL);
  EXPECT_ERRNO(open_with_token(std::string(5000, 'x')), EINVAL);
  EXPECT_ERRNO(load_token_key(directory_.get_path() / "missing"), ENOENT);
  EXPECT_ERRNO(load_token_key(directory_.get_path()), EISDIR);
}

TEST_F(AuthenticationTest, BatchWithoutValidHandshakeChangesNothing) {
  const auto store = PoolOperation::make_store({}, {1, 1});
  ByteBuffer request;
  REQUIRE(encode_batch({&store, 1}, request));

  ClientSocket without_client_hello = connect_raw_socket(server_->get_address());
  REQUIRE(without_client_hello.exchange_frames({}, kMaxHandshakeBodySize, {}));
  EXPECT_ERRNO(without_client_hello.exchange_frames(request, kMaxFrameBodySize, {}), ECONNRESET);

  ClientSocket refused = connect_raw_socket(server_->get_address());
  EXPECT_ERRNO(refused.authenticate(REQUIRE(load_token_key({})), {}, {}), EACCES);
  EXPECT_FALSE(refused.exchange_frames(request, kMaxFrameBodySize, {}));

  EXPECT_TRUE(is_pool_zero());
  EXPECT_EQ(server_->get_statistics().rejected_connection_count, 2);
}

TEST_F(AuthenticationTest, ProofCoversTheIdentity) {
  ClientSocket socket = connect_raw_socket(server_->get_address());
  const Challenge challenge =
      REQUIRE(socket.exchange_frames({}, kMaxHandshakeBodySize, {}).and_then(decode_challenge));
  ClientHello client_hello =
      make_client_hello(REQUIRE(load_token_key(options_.token_file)), challenge, {});
  client_hello.identity.incarnation = 7;
  const ByteBuffer request = make_frame(FrameType::kClientHello, client_hello);
  EXPECT_EQ(REQUIRE(socket.exchange_frames(request, kMaxHandshakeBodySize, {})).type,
            FrameType::kRefusal);
}

TEST_F(AuthenticationTest, ClientRefusesAServerWithoutTheToken) {
  EXPECT_ERRNO(
      open_mock_server(make_frame(FrameType::kChallenge, Challenge{}),
                       make_frame(FrameType::kServerHello, ServerHello{.pool_size = 4096})),
      EACCES);
}

TEST_F(AuthenticationTest, ClientNamesAnotherVersionOrProtocol) {
  const auto older =
      open_mock_server(make_frame(FrameType::kChallenge, Challenge{.version = 4}), {});
  ASSERT_ERRNO(older, EPROTONOSUPPORT);
  EXPECT_THAT(older.error().message, HasSubstr("version 4"));

  const auto newer =
      open_mock_server(make_frame(FrameType::kChallenge, Challenge{.version = 99}),
                       make_frame(FrameType::kRefusal, RefusalCause::kUnsupportedVersion));
  ASSERT_ERRNO(newer, EPROTONOSUPPORT);
  EXPECT_THAT(newer.error().message, HasSubstr("upgrade this poolfs"));

  const auto banner = std::as_bytes(std::span("220 another service\r\n"));
  const auto foreign = open_mock_server({banner.begin(), banner.end()}, {});
  ASSERT_ERRNO(foreign, EPROTO);
  EXPECT_THAT(foreign.error().message, HasSubstr("not a poolfs memory server"));
}

TEST_F(AuthenticationTest, ServerRequiresATokenOutsideLoopback) {
  // The fixture's server holds the pool, so that not even a defective check can lead to a listener.
  for (const char* address : {"0.0.0.0:0", "[::]:0"}) {
    const auto server = MemoryServer::start(memory_, {.listen_address = address});
    ASSERT_ERRNO(server, EACCES);
    EXPECT_THAT(server.error().message, HasSubstr("--token-file"));
  }
}

TEST(SocketAddressTest, ParsesAddressesAsPeopleTypeThem) {
  for (const char* text : {"127.0.0.1:7468", "tcp://127.0.0.1:7468", "tcp://127.0.0.1:7468/"}) {
    EXPECT_EQ(REQUIRE(resolve_address(text)).front().format_text(), "127.0.0.1:7468");
  }
  const SocketAddress address = REQUIRE(resolve_address("tcp://[::1]:80")).front();
  EXPECT_EQ(address.format_text(), "[::1]:80");
  EXPECT_TRUE(address.is_loopback());
  for (const char* text : {"", "tcp://", "127.0.0.1", ":80", "127.0.0.1:", "127.0.0.1:65536",
                           "127.0.0.1:-1", "127.0.0.1:80x", "[::1]"}) {
    EXPECT_ERRNO(resolve_address(text), EINVAL) << text;
  }
}

}  // namespace
}  // namespace poolfs::test
