// The pool time of a partitioned pool, whose hosts and files have different homes.
#include <deque>

#include "remote/member_servers.h"
#include "support/manual_environment.h"
#include "support/result_assertions.h"
#include "support/skewed_environment.h"
#include "support/test_host.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;

class PartitionedTimeTest : public testing::Test {
 protected:
  struct Machine {
    Machine(Environment& base, nanoseconds skew) : environment(base, skew) {}

    SkewedEnvironment environment;
    std::optional<TestHost> host;
  };

  Machine& join_machine(nanoseconds skew) {
    Machine& machine = machines_.emplace_back(true_clock_, skew);
    machine.host.emplace(REQUIRE(
        FileSystem::join(REQUIRE(open_pool(servers_.get_url())),
                         {.has_maintenance_thread = false, .environment = &machine.environment})));
    run_ticks(1);
    return machine;
  }

  // The second round stands for the polling with which a host's thread ends a lag.
  void run_ticks(int count, const Machine* paused_machine = nullptr) {
    while (count-- > 0) {
      true_clock_.advance_time(250ms);
      for (int round = 0; round < 2; ++round) {
        for (const Machine& machine : machines_) {
          if (&machine != paused_machine) REQUIRE((*machine.host)->run_maintenance());
        }
      }
    }
  }

  nanoseconds compute_error(Timestamp time) {
    return abs(nanoseconds(time - true_clock_.get_wall_time()));
  }

  ManualEnvironment true_clock_;
  MemberServers servers_{uint64_t{96} << 20, /*places_inodes_at_random=*/true};
  std::deque<Machine> machines_;
};

TEST_F(PartitionedTimeTest, FirstTimestampAfterClocksStoodStillIsCurrentInEveryPartition) {
  join_machine(0s);
  Machine& paused = join_machine(0s);
  // These names go to the partitions in turn.
  for (const char* name : {"00", "01", "02"}) {
    run_ticks(7, &paused);
    paused.environment.lose_time(7 * 250ms);
    EXPECT_LE(compute_error(REQUIRE(paused.host->make_node(name, S_IFREG | 0644)).modify_time), 1ms)
        << name;
    run_ticks(2);
  }
}

TEST_F(PartitionedTimeTest, StepBackReachesEveryHost) {
  join_machine(std::chrono::years(73));
  join_machine(0s);
  join_machine(0s);
  for (int round = 0; round < 3; ++round) {
    run_ticks(4);
    for (const Machine& machine : machines_)
      EXPECT_LE(compute_error((*machine.host)->get_time()), 1ms);
  }
}

}  // namespace
}  // namespace poolfs::test
