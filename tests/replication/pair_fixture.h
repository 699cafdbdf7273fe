#pragma once

#include "common/bits.h"
#include "format/superblock.h"
#include "pool/mapped/mapped_pool.h"
#include "pool/remote/replicas/control_client.h"
#include "replication_fixture.h"
#include "stream_proxy.h"
#include "tools/replicas/replica_service.h"

namespace poolfs::test {

// One member with `serve --peer`, and an arbiter. Hosts and the peer reach each replica through
// separate proxies.
class PairFixture : public testing::Test {
 protected:
  struct Machine {
    std::filesystem::path path;
    ReservedPort port{};
    StreamProxy host_link{port.get_address()};
    StreamProxy peer_link{port.get_address(), false};
    TestServer server{};
  };

  void SetUp() override {
    run_poolfs_checked({"mkfs", first_.path, "--size=32M"});
    start_arbiter();
  }

  void start_arbiter() {
    arbiter_.start_process({"arbiter", "--listen", arbiter_port_.get_address()});
  }

  std::vector<std::string> get_arguments(Machine& machine) {
    return {"serve",
            machine.path,
            "--threads=2",
            "--listen=" + machine.port.get_address(),
            "--advertise=" + machine.peer_link.get_address(),
            "--peer=" + get_partner(machine).peer_link.get_address(),
            "--arbiter=" + arbiter_port_.get_address(),
            fmt::format("--busy-rate={}", busy_rate_),
            fmt::format("--failover-timeout={}s", failover_timeout_.count())};
  }
  void start_machine(Machine& machine) { machine.server.start_process(get_arguments(machine)); }

  void start_pair() {
    start_machine(first_);
    start_machine(second_);
    wait_for_redundancy(url_);
  }

  Machine& get_partner(const Machine& machine) { return &machine == &first_ ? second_ : first_; }

  static ReplicaStatus fetch_status(const Machine& machine) {
    return REQUIRE(ControlClient(machine.port.get_address(), derive_token_key(""), kCommandTimeout)
                       .fetch_status());
  }

  static std::filesystem::path get_sums_path(const Machine& machine) {
    return machine.path.parent_path() / ("." + machine.path.filename().string() + ".sums");
  }

  static Superblock load_superblock(const Machine& machine) {
    Superblock superblock;
    REQUIRE(MappedPool::open_path(machine.path))
        ->get_memory()
        .try_read({}, get_writable_bytes(superblock));
    return superblock;
  }

  static void clear_features(const Machine& machine, uint64_t features) {
    Superblock superblock = load_superblock(machine);
    superblock.features &= ~features;
    superblock.checksum = compute_superblock_checksum(superblock);
    copy_bytes(get_bytes(superblock),
               REQUIRE(MappedPool::open_path(machine.path))->get_mapped_bytes());
  }

  // Waits for redundancy first.
  Machine& find_primary() {
    wait_for_redundancy(url_);
    return fetch_status(first_).is_serving() ? first_ : second_;
  }

  void set_peer_partition(bool is_partitioned) {
    first_.peer_link.set_partition(is_partitioned, is_partitioned);
    second_.peer_link.set_partition(is_partitioned, is_partitioned);
  }

  TemporaryDirectory directory_;
  std::chrono::seconds failover_timeout_ = std::chrono::hours(1);  // A kill needs no timeout.
  uint64_t busy_rate_ = ReplicaServiceOptions().busy_batch_rate;
  ReservedPort arbiter_port_;
  TestServer arbiter_;
  Machine first_{directory_.get_path() / "first"};
  Machine second_{directory_.get_path() / "second"};
  const std::string url_ =
      format_member_url({first_.host_link.get_address(), second_.host_link.get_address()});
};

}  // namespace poolfs::test
