// The memory servers of a partitioned pool.
//
// The simulator's memory has every byte at its pool offset, so that observers need not know of
// members. The header pages of the members follow.
#pragma once

#include <chrono>
#include <vector>

#include "pool/member_label.h"
#include "pool/partitioned/partition_map.h"

namespace poolfs::simulation {

class Process;
class Simulator;

uint64_t compute_partitioned_memory_size(const PartitionMap& map);

class SimulatedServer {
 public:
  SimulatedServer(Simulator& simulator, uint32_t member_index);

  void count_request() { ++request_count_; }
  uint64_t get_request_count() const { return request_count_; }
  uint32_t get_member_index() const { return member_index_; }
  uint64_t get_size() const { return partitions_.member_size; }
  // Converts an offset of this member to one of the simulator's memory.
  PoolOffset translate_offset(PoolOffset offset) const;

  // As in BatchHistory.
  uint64_t get_run_id() const { return run_id_; }
  uint64_t find_last_position(uint64_t run_id) const;
  uint64_t advance_position() { return ++get_run_word(run_id_).value; }

  // New batches and connections wait for `duration`.
  void pause_for(std::chrono::nanoseconds duration);
  void wait_until_available(Process& process) const;
  // Breaks every connection. The batches in flight continue.
  void cut_off();
  // Kills the server, which ends the batches in flight, and starts a new run.
  void restart();
  std::vector<std::byte> copy_member() const;
  // Restarts on a result of copy_member().
  void roll_back(std::span<const std::byte> copy);

 private:
  Word& get_run_word(uint64_t run_id) const;
  std::vector<std::span<std::byte>> list_member_ranges() const;
  std::span<std::byte> get_page(uint64_t offset) const;

  Simulator& simulator_;
  const PartitionMap& partitions_;
  uint32_t member_index_;
  uint64_t run_id_ = 0;
  uint64_t request_count_ = 0;
  std::chrono::nanoseconds resume_time_{};
};

// Returns the real partitioned pool over the simulator's servers, as `process` sees them.
std::shared_ptr<Pool> make_simulated_server_pool(Simulator& simulator, Process& process);

}  // namespace poolfs::simulation
