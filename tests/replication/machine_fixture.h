// A pool on `serve --machines`, with one server process for each machine.
#pragma once

#include <fmt/format.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "pool/remote/replicas/machine_client.h"
#include "replication_fixture.h"
#include "support/test_pool.h"
#include "tools/cluster/server_set.h"
#include "tools/replicas/machine_change.h"

namespace poolfs::test {

class MachineTest : public testing::Test {
 protected:
  struct Machine {
    void destroy_machine() {
      server.stop_process(SIGKILL);
      run_shell_checked("find $1 -mindepth 1 -delete", {directory.get_path()});
    }
    std::string list_files() const { return run_shell_checked("ls -A $1", {directory.get_path()}); }

    // Consecutive ports cannot be reserved. These are below the kernel's ephemeral range.
    std::string address = generate_loopback_address() + ":27468";
    TemporaryDirectory directory;
    TestServer server;
  };

  void start_machine(size_t index) {
    machines_.resize(std::max(machines_.size(), index + 1));
    Machine& machine = machines_[index];
    machine.server.start_process({"serve", machine.directory.get_path() / "pool",
                                  fmt::format("--machines={}", fmt::join(listed_addresses_, ",")),
                                  "--this-machine=" + machine.address, "--size=128M",
                                  "--max-hosts=4", "--threads=1", "--failover-timeout=1h"});
  }

  // Every machine keeps this list for good, and so does the URL.
  void start_pool(size_t listed_count, size_t further_count) {
    machines_.resize(listed_count);
    for (const Machine& machine : machines_) listed_addresses_.push_back(machine.address);
    url_ = format_member_url(listed_addresses_);
    for (size_t index = 0; index < listed_count; ++index) start_machine(index);
    wait_until_redundant();
    ASSERT_TRUE(wait_until([&] { return fetch_reply(1).pool_id != 0; }));
    for (size_t index = 0; index < further_count; ++index) start_machine(listed_count + index);
  }

  void wait_until_redundant() const { run_poolfs_checked({"status", url_, "--wait-redundant"}); }

  std::vector<std::string> make_command(const std::string& action,
                                        const std::vector<size_t>& indices) const {
    std::vector<std::string> arguments = {"machine", action, url_};
    for (const size_t index : indices) arguments.push_back(machines_[index].address);
    return arguments;
  }
  std::string change_pool(const std::string& action, const std::vector<size_t>& indices) const {
    return run_poolfs_checked(make_command(action, indices));
  }

  MachineMessage fetch_reply(size_t index) const {
    return REQUIRE(exchange_machine_table(machines_[index].address, key_, {}));
  }
  MachineTable load_table() const {
    return REQUIRE(load_machine_table(REQUIRE(parse_pool_url(url_)), key_));
  }

  // Expects that exactly these machines are listed, and that the replicas run where the table says.
  void expect_machines(const std::vector<size_t>& indices) const {
    std::vector<std::string> addresses;
    for (const size_t index : indices) addresses.push_back(machines_[index].address);
    const auto listing =
        nlohmann::json::parse(run_poolfs_checked({"machine", "list", url_, "--json"}));
    std::vector<std::string> listed_addresses;
    for (const auto& machine : listing.at("machines"))
      listed_addresses.push_back(machine.at("machine"));
    EXPECT_THAT(listed_addresses, testing::UnorderedElementsAreArray(addresses));
    for (const MemberAddresses& member : load_table().list_members()) {
      EXPECT_TRUE(wait_until([&] {
        const MemberReport report = fetch_member_report(member, key_);
        return report.is_redundant() && report.replicas.size() == 2;
      }));
    }
  }

  // Like a command that is killed after its first step.
  void publish_move(const ReplicaMove& move) const {
    MachineTable table = load_table();
    begin_move(table, move);
    exchange_machine_tables(table.list_machines(), key_, table);
  }

  void expect_refusal(const std::vector<std::string>& arguments, const std::string& cause) const {
    const ProcessResult result = run_poolfs(arguments);
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.standard_error, HasSubstr(cause));
    EXPECT_FALSE(fetch_reply(0).table.is_recorded());
  }

  const TokenKey key_ = load_token_key({}).value();
  std::deque<Machine> machines_;
  std::vector<std::string> listed_addresses_;
  std::string url_;
};

}  // namespace poolfs::test
