#pragma once

#include "simulation/backend/simulator.h"

namespace poolfs::simulation {

// The simulator's memory as one process sees it.
class SimulatedPool final : public Pool {
 public:
  SimulatedPool(Simulator& simulator, Process& process, uint32_t member_index = 0)
      : simulator_(simulator), process_(process), member_index_(member_index) {}

  const std::string& get_location() const override { return location_; }
  uint64_t get_size() const override { return simulator_.get_memory().size(); }
  bool is_remote() const override { return simulator_.get_options().is_remote; }
  std::unique_ptr<PoolConnection> create_connection(uint64_t incarnation) override;
  Result<void> revoke_incarnation(uint64_t incarnation) override;

 private:
  Simulator& simulator_;
  Process& process_;
  uint32_t member_index_;  // Each member has its own connections.
  std::string location_ = "simulated pool";
};

}  // namespace poolfs::simulation
