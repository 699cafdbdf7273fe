// The rotation of docs/operations/memory-server.md, with the servers of a replicated member.
#include "pair_fixture.h"

namespace poolfs::test {
namespace {

class TokenRotationTest : public PairFixture {
 protected:
  using TokenFiles = std::vector<std::string>;

  void SetUp() override {
    run_poolfs_checked({"mkfs", first_.path, "--size=32M"});
    write_file(old_file_, "old-0123456789abcdef");
    write_file(new_file_, "new-0123456789abcdef");
  }

  static void restart_server(TestServer& server, std::vector<std::string> arguments,
                             const TokenFiles& files) {
    // Before the positional argument, which the option must not consume.
    for (auto file = files.rbegin(); file != files.rend(); ++file)
      arguments.insert(arguments.begin() + 1, {"--token-file", *file});
    server.stop_process(SIGTERM);
    server.start_process(std::move(arguments));
  }

  void restart_arbiter(const TokenFiles& files) {
    restart_server(arbiter_, {"arbiter", "--listen", arbiter_port_.get_address()}, files);
  }

  // Restarts one server at a time. `host` stays joined, and must be able to write after each.
  void restart_servers(const TokenFiles& files, const TestHost& host,
                       const std::string& host_file) {
    for (Machine* machine : {&first_, static_cast<Machine*>(nullptr), &second_}) {
      machine != nullptr ? restart_server(machine->server, get_arguments(*machine), files)
                         : restart_arbiter(files);
      wait_for_backup(host_file);
      ASSERT_EQ(REQUIRE(host.read_file("count")), std::to_string(restart_count_));
      ASSERT_OK(host.write_file("count", std::to_string(++restart_count_)));
    }
  }

  void wait_for_backup(const std::string& token_file) const {
    ASSERT_TRUE(wait_until([&] {
      return fetch_member_report(REQUIRE(parse_pool_url(url_)).members[0],
                                 REQUIRE(load_token_key(token_file)))
          .is_redundant();
    }));
  }

  TestHost join_with_token(const std::string& token_file) const {
    return TestHost(
        REQUIRE(FileSystem::join(REQUIRE(open_pool(url_, {.token_file = token_file})))));
  }

  const std::string old_file_ = directory_.get_path() / "old";
  const std::string new_file_ = directory_.get_path() / "new";
  int restart_count_ = 0;
};

TEST_F(TokenRotationTest, ServersAndHostsChangeTheTokenOneAtATime) {
  restart_arbiter({old_file_});
  for (Machine* machine : {&first_, &second_})
    restart_server(machine->server, get_arguments(*machine), {old_file_});
  wait_for_backup(old_file_);
  TestHost host = join_with_token(old_file_);
  ASSERT_OK(host.write_file("count", "0"));
  restart_servers({new_file_, old_file_}, host, old_file_);
  host = join_with_token(new_file_);
  restart_servers({new_file_}, host, new_file_);
  for (const Machine* machine : {&first_, &second_}) {
    EXPECT_ERRNO(ControlClient(machine->port.get_address(), REQUIRE(load_token_key(old_file_)),
                               kCommandTimeout)
                     .fetch_status(),
                 EACCES);
  }
}

TEST_F(TokenRotationTest, RunningHostReloadsItsTokenFile) {
  restart_arbiter({old_file_});
  for (Machine* machine : {&first_, &second_})
    restart_server(machine->server, get_arguments(*machine), {old_file_});
  wait_for_backup(old_file_);
  const std::string host_file = directory_.get_path() / "host";
  write_file(host_file, read_file(old_file_));
  const TestHost host = join_with_token(host_file);
  ASSERT_OK(host.write_file("count", "0"));
  restart_servers({new_file_, old_file_}, host, old_file_);
  write_file(host_file, read_file(new_file_));
  restart_servers({new_file_}, host, new_file_);
}

TEST_F(TokenRotationTest, ServerRefusesAThirdTokenFile) {
  EXPECT_EQ(run_poolfs({"serve", first_.path, "--token-file", old_file_, "--token-file", new_file_,
                        "--token-file", old_file_})
                .exit_status,
            2);
}

}  // namespace
}  // namespace poolfs::test
