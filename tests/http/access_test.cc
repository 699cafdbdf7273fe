#include <netinet/tcp.h>
#include <sched.h>

#include <future>

#include "http_fixture.h"
#include "support/system_calls.h"

namespace poolfs::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(HttpTest, ServesNothingOutsideCacheTrees) {
  REQUIRE(other_.make_directory("plain", 0777));
  REQUIRE(other_.write_file("cache/file", "secret"));
  REQUIRE(other_.link("cache/file", "plain/file"));
  REQUIRE(other_.make_symlink("cache/to_directory", "../plain"));
  REQUIRE(other_.make_symlink("cache/to_file", "../plain/file"));
  REQUIRE(other_.make_node("cache/fifo", S_IFIFO | 0666));
  for (const char* method : {"GET", "HEAD", "PROPFIND"}) {
    for (const char* path : {"/", "/plain", "/plain/file", "/cache/to_directory/file",
                             "/cache/to_file", "/cache/fifo"}) {
      const std::string request = fmt::format("{} {}", method, path);
      EXPECT_EQ(send_request(request, "", "Depth: 0\r\n").status, 404) << request;
    }
  }
  for (const char* method : {"GET", "PUT", "DELETE"}) {
    for (const char* path : {"/cache/../plain/file", "/cache/%2e%2E/plain/file",
                             "/cache/..%2fplain%2ffile", "/cache/file%00", "cache/file"}) {
      EXPECT_EQ(send_request(fmt::format("{} {}", method, path)).status, 400) << method << path;
    }
  }
  for (const char* request :
       {"PUT /plain/file", "PUT /new/file", "PUT /", "DELETE /plain/file", "MKCOL /plain/new"}) {
    const HttpResponse response = send_request(request);
    EXPECT_EQ(response.status, 403) << request;
    EXPECT_THAT(response.body, HasSubstr("poolfs cache create"));
  }
  EXPECT_EQ(send_request("PUT /cache/to_directory/new").status, 409);
  EXPECT_EQ(send_request("PUT /cache/to_file").status, 201);
  EXPECT_THAT(REQUIRE(other_.list_names("plain")), ElementsAre("file"));
  EXPECT_EQ(REQUIRE(other_.read_file("plain/file")), "secret");

  REQUIRE(other_.write_file("plain/older", "content"));
  REQUIRE(other_.create_cache_tree("plain"));
  EXPECT_EQ(send_request("GET /plain/older").body, "content");
}

TEST_F(HttpTest, RefusesBrowsers) {
  for (const char* header : {"Origin: null\r\n", "sec-fetch-site: cross-site\r\n",
                             "Host: rebound.invalid:80\r\n", "Host: 127.0.0.1.invalid\r\n"}) {
    EXPECT_EQ(send_request("GET /cache/object", "", header).status, 403) << header;
  }
  for (const char* header : {"Host: 127.0.0.2:80\r\n", "Host: [::1]\r\n", "Host: LocalHost\r\n"}) {
    EXPECT_EQ(send_request("GET /cache/object", "", header).status, 404) << header;
  }
}

TEST_F(HttpTest, TakesTokenAsBearerOrPassword) {
  const auto token_file = directory_.get_path() / "token";
  write_file(token_file, "0123456789abcdef\r\n");
  start_http_server({.token_file = token_file});
  for (const char* header :
       {"", "Authorization: Bearer\r\n", "Authorization: Basic !\r\n",
        "Authorization: Bearer 0123456789abcde\r\n", "Authorization: Basic dTp3cm9uZw==\r\n"}) {
    const HttpResponse response =
        send_request("PUT /cache/object", std::string(1 << 21, 'x'), header);
    EXPECT_EQ(response.status, 401) << header;
    EXPECT_THAT(response.headers, HasSubstr("WWW-Authenticate: Basic"));
  }
  EXPECT_ERRNO(other_.find_inode("cache/object"), ENOENT);
  for (const char* header : {"Host: any.invalid\r\nAuthorization: bearer 0123456789abcdef\r\n",
                             "Authorization: Basic dTowMTIzNDU2Nzg5YWJjZGVm\r\n"}) {
    EXPECT_EQ(send_request("PUT /cache/object", "x", header).status, 201) << header;
  }
}

TEST_F(HttpTest, ReadOnlyListenerRefusesChanges) {
  REQUIRE(other_.write_file("cache/object", "content"));
  start_http_server({.is_read_only = true});
  for (const char* request : {"PUT /cache/object", "DELETE /cache/object", "MKCOL /cache/new"}) {
    EXPECT_EQ(send_request(request).status, 403) << request;
  }
  EXPECT_EQ(send_request("GET /cache/object").body, "content");
}

class HttpUserTest : public HttpTest {
 protected:
  static constexpr uid_t kUser = 1;  // In every user database, with group 1.

  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "acting as other users needs root";
    HttpTest::SetUp();
    uid_ = kUser;
  }
};

TEST_F(HttpUserTest, OtherUserNeedsAllowOtherEvenWithTheToken) {
  EXPECT_THAT(send_request("GET /cache/object").body, HasSubstr("--allow-other"));
  const auto token_file = directory_.get_path() / "token";
  write_file(token_file, "0123456789abcdef");
  start_http_server({.token_file = token_file});
  EXPECT_EQ(send_request("PUT /cache/x", "", "Authorization: Bearer 0123456789abcdef\r\n").status,
            403);
}

// The listener and its clients are in a network namespace that has two addresses of each family.
TEST_F(HttpUserTest, LocalClientKeepsItsUserWithAnyAddressInterfaceOrHalfClose) {
  const auto token_file = directory_.get_path() / "token";
  write_file(token_file, "0123456789abcdef");
  REQUIRE(other_.write_file("cache/private", "secret", 0600));
  REQUIRE(other_.write_file("cache/public", "content"));
  const auto get_status = [&](const char* name, const char* source, std::string_view mode) {
    HttpClient client(url_, kUser, [&](int socket) {
      if (mode == "device") REQUIRE(set_socket_option(socket, SOL_SOCKET, SO_BINDTODEVICE, "lo"));
      // The request then arrives together with the FIN.
      if (mode == "half-close") REQUIRE(set_socket_option(socket, SOL_TCP, TCP_CORK, 1));
      const SocketAddress address = REQUIRE(resolve_address(source)).front();
      check_call(bind(socket, address.get_pointer(), address.size), source);
    });
    client.send_headers(fmt::format("GET /cache/{}", name),
                        "Authorization: Bearer 0123456789abcdef\r\n");
    if (mode == "half-close") shutdown(client.get_socket(), SHUT_WR);
    return client.receive_headers().status;
  };
  const auto run_in_namespace = [&] {
    check_call(unshare(CLONE_NEWNET), "unshare");
    run_shell_checked(R"(ip link set lo up && for index in 1 2; do
      ip address add 192.0.2.$index/32 dev lo && ip address add 2001:db8::$index/128 dev lo nodad || exit
    done)");
    for (const auto& [listen_address, source] : {std::pair("192.0.2.1:0", "192.0.2.2:0"),
                                                 {"[::ffff:192.0.2.1]:0", "[::ffff:192.0.2.2]:0"},
                                                 {"[2001:db8::1]:0", "[2001:db8::2]:0"},
                                                 {"127.0.0.1:0", "127.0.0.2:0"}}) {
      start_http_server({.listen_address = listen_address,
                         .token_file = token_file,
                         .remote_user = "root",
                         .should_allow_other = true});
      for (const char* mode : {"plain", "device", "half-close"}) {
        EXPECT_EQ(get_status("private", source, mode), 403) << source << ' ' << mode;
        EXPECT_EQ(get_status("public", source, mode), 200) << source << ' ' << mode;
      }
    }
  };
  std::async(std::launch::async, run_in_namespace).get();
}

TEST_F(HttpUserTest, UserMustReachTheMountPoint) {
  start_http_server({.mount_point = directory_.get_path() / "mount", .should_allow_other = true});
  ASSERT_EQ(chmod(directory_.get_path().c_str(), 0750), 0);
  EXPECT_EQ(send_request("PUT /cache/object").status, 403);
  ASSERT_EQ(chmod(directory_.get_path().c_str(), 0711), 0);
  EXPECT_EQ(send_request("PUT /cache/object").status, 201);
  run_shell_checked(R"(setfacl -m user:1:- "$1")", {directory_.get_path()});
  EXPECT_EQ(send_request("GET /cache/object").status, 403);
}

TEST_F(HttpUserTest, FilePermissionsApply) {
  start_http_server({.should_allow_other = true});
  REQUIRE(other_.set_attributes("cache", {.mode = 03777, .gid = 50}));
  REQUIRE(other_.make_directory("cache/private", 0700));
  REQUIRE(other_.write_file("cache/private/file", "secret", 0666));
  REQUIRE(other_.write_file("cache/owner_only", "secret", 0600));
  // The process may be in group 50, whatever the user database says.
  REQUIRE(other_.write_file("cache/group_denied", "secret", 0604));
  for (const char* method : {"GET", "HEAD", "PUT", "DELETE"}) {
    for (const char* path : {"private/file", "owner_only", "group_denied"}) {
      const std::string request = fmt::format("{} /cache/{}", method, path);
      // A hit of root must not leave the content in a cache that skips the check.
      EXPECT_EQ(HttpClient(url_).execute_request(fmt::format("GET /cache/{}", path)).status, 200);
      EXPECT_EQ(send_request(request).status, 403) << request;
    }
  }
  ASSERT_EQ(send_request("PUT /cache/new/object").status, 201);
  EXPECT_EQ(REQUIRE(other_.get_attributes("cache/new")).mode, S_IFDIR | 03777);
  const Attributes object = REQUIRE(other_.get_attributes("cache/new/object"));
  EXPECT_EQ(std::tuple(object.mode, object.uid, object.gid),
            std::tuple(S_IFREG | 0666U, kUser, 50U));
  uid_ = 60'002;
  EXPECT_THAT(send_request("GET /cache/new/object").body, HasSubstr("not in the user database"));
}

}  // namespace
}  // namespace poolfs::test
