// The real ReplicaDriver on the simulated network, in place of server/peer_links.h.
#pragma once

#include "replication_simulation/simulator/server_machine.h"
#include "server/replica_driver.h"

namespace poolfs::replication_simulation {

class SimulatedDriver final : public ReplicaDriver {
 public:
  // Adds each event that it handles to `step_count`.
  SimulatedDriver(const ReplicaConfiguration& configuration, Network& network,
                  ServerMachines& machines, const Node& node, uint64_t& step_count);

  void run_step(const std::function<void(Replica&)>& step);
  // No request or event leaves the driver from now on.
  void disable_output() { is_output_disabled_ = true; }

 private:
  class SocketStream;

  void schedule_copy_step();

  uint64_t generate_id() override { return network_.generate_id(); }
  void send_request(const std::string& address, ByteBuffer request) override;
  std::unique_ptr<LogStream> open_log(const std::string& address, uint64_t log_id) override;
  void report_event(const std::string& description) override;

  Network& network_;
  ServerMachines& machines_;
  const Node& node_;
  uint64_t& step_count_;
  const std::shared_ptr<void> callback_owner_ = std::make_shared<int>();
  bool is_output_disabled_ = false;
  bool is_copy_step_scheduled_ = false;
};

}  // namespace poolfs::replication_simulation
