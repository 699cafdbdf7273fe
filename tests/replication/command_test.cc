// What the commands show of replicas, and what they refuse.
#include <nlohmann/json.hpp>
#include <set>

#include "pair_fixture.h"
#include "pool/member_label.h"
#include "pool/ring_placement.h"

namespace poolfs::test {
namespace {

using testing::ElementsAre;

void expect_refusal(const std::vector<std::string>& arguments, const std::string& cause) {
  const ProcessResult result = run_poolfs(arguments);
  EXPECT_NE(result.exit_status, 0);
  EXPECT_THAT(result.standard_error, HasSubstr(cause));
}

class ReplicaCommandTest : public PairFixture {
 protected:
  void expect_second_refused(const std::string& cause) {
    // A server sets and clears the dirty flag, at both ends of a valid file.
    const auto read_content = [&] { return read_file(second_.path).substr(4096, 1 << 20); };
    const std::string superblock = read_file(second_.path).substr(0, 512);
    const std::string content = read_content();
    expect_refusal(get_arguments(second_), cause);
    EXPECT_TRUE(read_file(second_.path).starts_with(superblock) && read_content() == content);
    remove(second_.path);
  }
};

TEST_F(ReplicaCommandTest, WrongFileIsNotOverwritten) {
  start_pair();
  second_.server.stop_process(SIGTERM);
  run_poolfs_checked({"mkfs", second_.path, "--size=32M", "--force"});
  expect_second_refused("has another pool");
  run_shell_checked("head -c 32M /dev/urandom >$1", {second_.path});
  expect_second_refused("not a poolfs pool");
  run_shell_checked("truncate -s 16M $1", {second_.path});
  expect_second_refused("has a size of 16777216 bytes, but the member has 33554432");
  EXPECT_TRUE(fetch_status(first_).is_serving());
}

TEST_F(ReplicaCommandTest, WrongPeerIsNamed) {
  const std::string own_address = first_.port.get_address();
  const auto make_arguments = [&](const std::string& peer_address) -> std::vector<std::string> {
    return {"serve",  first_.path,  "--listen",  own_address,
            "--peer", peer_address, "--arbiter", arbiter_port_.get_address()};
  };
  expect_refusal(make_arguments(own_address), "is this process itself");
  expect_refusal(make_arguments("127.0.0.1"), "HOST:PORT");
  expect_refusal(make_arguments(arbiter_port_.get_address()), "is not a replica");
  expect_refusal({"serve", first_.path, "--peer", own_address}, "--arbiter");
  expect_refusal({"serve", first_.path, "--machines", own_address + "," + own_address}, "needs 3");

  second_.server.start_process({"serve", second_.path, "--listen", second_.port.get_address(),
                                "--peer", own_address, "--arbiter", arbiter_port_.get_address()});
  second_.server.wait_for_message("Connection refused");
  std::vector<std::string> arguments = make_arguments(second_.port.get_address());
  arguments.insert(arguments.end(), {"--token-file", directory_.get_path() / "token"});
  write_file(arguments.back(), "0123456789abcdef");
  expect_refusal(arguments, "refused the token");
  // The file has not become a replica.
  join_pool(first_.path);
}

TEST_F(ReplicaCommandTest, OnlyItsServerUsesAReplicaUntilItIsAccepted) {
  start_pair();
  const uint64_t file_count = Workload(url_).finish_workload();
  second_.server.stop_process(SIGTERM);
  ASSERT_ERRNO(FileSystem::join(REQUIRE(open_pool(second_.path))), EINVAL);
  expect_refusal({"serve", second_.path, "--listen=127.0.0.1:0"}, "one copy of a replicated pool");
  run_poolfs_checked({"fsck", "--accept", second_.path});
  expect_files(second_.path, file_count);
}

TEST_F(ReplicaCommandTest, StatusAndMetricsShowTheCopies) {
  const ReservedPort metrics_port;
  std::vector<std::string> arguments = get_arguments(first_);
  arguments.push_back("--metrics-listen=" + metrics_port.get_address());
  first_.server.start_process(arguments);
  start_machine(second_);
  wait_for_redundancy(url_);
  const auto read_metrics = [&] {
    return run_shell_checked("curl -fsS http://$1/metrics", {metrics_port.get_address()});
  };
  wait_for_match(read_metrics, R"((poolfs_server_replica_copies\{member="0"\} 2))");
  // `status` reports a server that takes a second to answer as unreachable.
  nlohmann::json member;
  const auto has_primary = [&](const std::string& url) {
    member = nlohmann::json::parse(run_poolfs_checked({"status", url, "--json"}))["members"][0];
    return member["replicas"][0]["role"] == "primary";
  };
  // One address suffices while that server runs.
  EXPECT_TRUE(wait_until([&] { return has_primary("tcp://" + first_.port.get_address()); }));

  second_.server.stop_process(SIGTERM);
  wait_for_match(read_metrics, R"((poolfs_server_replica_copies\{member="0"\} 1))");
  EXPECT_THAT(read_metrics(),
              HasSubstr(R"(poolfs_server_replica_role{member="0",role="primary"} 1)"));
  wait_for_match(
      [&] {
        return run_poolfs_checked({"status", url_});
      },
      "(member 0 has only one copy)");
  EXPECT_THAT(
      run_poolfs_checked({"top", url_}),
      HasSubstr("server " + url_.substr(url_.find('+') + 1) + " of member 0 does not answer"));
  ASSERT_TRUE(wait_until([&] { return has_primary(url_); }));
  EXPECT_EQ(member["copy_count"], 1);
  EXPECT_EQ(member["replicas"][1]["role"], "unreachable");
}

TEST(ReplicatedClusterTest, ExistingPoolGainsACopyAndSurvivesTheLossOfItsFile) {
  const TestCluster cluster({.pool = "tcp"}, {.should_check_pool = false});
  const std::string directory = cluster.get_directory();
  write_file(cluster.get_mount(0) / "file", "content");
  for (const char* option : {"--replicas=2", "--hosts=2"}) {
    run_poolfs_checked({"cluster", "down", directory});
    run_poolfs_checked(
        {"cluster", "up", directory, option, "--server-option=--failover-timeout=1h"});
  }
  for (const int replica_index : {0, 1}) {
    cluster.kill_server(0, replica_index);
    ASSERT_TRUE(remove(cluster.get_directory() / (replica_index == 0 ? "pool" : "pool.1")));
    EXPECT_EQ(read_file(cluster.get_mount(replica_index) / "file"), "content");
    run_poolfs_checked({"cluster", "restart", directory, "--server", "--member=0", "--replica",
                        std::to_string(replica_index)});
  }
}

TEST(ReplicatedClusterTest, StartFailsIfAReplicaExitsBeforeItHasCaughtUp) {
  const TestCluster cluster({.pool = "tcp"},
                            {.host_count = 1, .replica_count = 2, .should_check_pool = false});
  cluster.kill_server(0, 1);
  write_file(cluster.get_directory() / "pool.1", "another file");
  expect_refusal({"cluster", "restart", cluster.get_directory(), "--server", "--replica=1"},
                 "has a size of 12 bytes");
}

TEST(PoolUrlTest, SixMachinesHaveTheirBackupsOnThePrecedingMachine) {
  std::vector<std::string> members;
  std::ranges::transform(REQUIRE(parse_pool_url("tcp://a:1+b:1+c:1+d:1+e:1+f:1")).members,
                         std::back_inserter(members),
                         [](const auto& member) { return member[0] + "+" + member[1]; });
  EXPECT_THAT(members,
              ElementsAre("a:1+f:2", "b:1+a:2", "c:1+b:2", "d:1+c:2", "e:1+d:2", "f:1+e:2"));
}

TEST(RingPlacementTest, PartitionsAreSpreadEvenlyAlsoAfterAFailover) {
  for (size_t count = kMinRingSize; count <= kMaxMemberCount; ++count) {
    for (size_t partition_count = count; partition_count <= kMaxMemberCount; ++partition_count) {
      SCOPED_TRACE(fmt::format("{} machines, {} partitions", count, partition_count));
      const std::vector<MemberPlacement> members = compute_ring_placement(count, partition_count);
      ASSERT_EQ(members.size(), partition_count);
      EXPECT_EQ(members[0][1].machine_index, compute_ring_placement(count, 1)[0][1].machine_index);
      std::set<std::pair<size_t, uint32_t>> files;
      std::map<std::pair<size_t, size_t>, size_t> pair_counts;
      std::array replica_counts = {std::vector<size_t>(count), std::vector<size_t>(count)};
      for (const MemberPlacement& member : members) {
        ASSERT_NE(member[0].machine_index, member[1].machine_index);
        const size_t pair_count = ++pair_counts[{member[0].machine_index, member[1].machine_index}];
        EXPECT_LE(pair_count, divide_up(divide_up(partition_count, count), count - 1));
        for (const size_t role : {0, 1}) {
          EXPECT_TRUE(files.emplace(member[role].machine_index, member[role].file_index).second);
          ++replica_counts[role].at(member[role].machine_index);
        }
      }
      for (const std::vector<size_t>& counts : replica_counts)
        EXPECT_LE(std::ranges::max(counts) - std::ranges::min(counts), 1);
    }
  }
}

TEST(PoolUrlTest, ExpandsPairsAndRings) {
  EXPECT_THAT(REQUIRE(parse_pool_url("tcp://a:1 + tcp://b:2, c:3/")).members,
              ElementsAre(ElementsAre("a:1", "b:2"), ElementsAre("c:3")));
  EXPECT_THAT(REQUIRE(parse_pool_url("tcp://a+b:9000+[::1]")).members,
              ElementsAre(ElementsAre("a:7468", "b:9001"), ElementsAre("b:9000", "[::1]:7469"),
                          ElementsAre("[::1]:7468", "a:7469")));
  for (const char* url : {"tcp://a:1+", "tcp://a+b+c,d:1", "tcp://a+b+a", "tcp://a+b+c:65535"}) {
    EXPECT_ERRNO(parse_pool_url(url), EINVAL) << url;
  }
}

}  // namespace
}  // namespace poolfs::test
